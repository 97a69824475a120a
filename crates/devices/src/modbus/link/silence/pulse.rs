//! Whether a heartbeat register is being written by a gateway.
//!
//! A device may clear it, count it, toggle it or keep a clock in it. Only a gateway steps it along [the sequence](Beat).

use std::time::Duration;

use baton_model::SHOWN_WITHIN;

use crate::modbus::heartbeat::Beat;

/// So it takes four readings to show a gateway.
const STRIDES_OF_A_GATEWAY: u32 = 3;
/// A gateway writes no more often than this, at the shortest cycle, but for a few beats in a row.
const SHORTEST_STEP: Duration = Duration::from_millis(5);
const STEPS_IN_A_ROW: u128 = 8;
/// After a longer pause in the readings, too many numbers would fit.
const LONGEST_STRIDE: u128 = 1_000;

#[derive(Default)]
pub struct Pulse {
    last: Option<u16>,
    /// The time since that was first read.
    unchanged_for: Duration,
    /// How often in a row it has moved on along the sequence, and in how many readings a next step has been overdue.
    strides: u32,
    still_for: u32,
    /// The time since the first reading.
    watched_for: Duration,
}

impl Pulse {
    /// Takes a round's reading, if it had one, so long after the last round.
    /// A run of strides ends with any other change, or once it has [stood still](Self::has_stood_still).
    pub fn note(&mut self, word: Option<u16>, elapsed: Duration, patience: u32) {
        self.unchanged_for += elapsed;
        if self.last.is_some() {
            self.watched_for += elapsed;
        }
        let Some(word) = word.filter(|&word| Some(word) != self.last) else {
            if self.unchanged_for > SHOWN_WITHIN {
                self.still_for = self.still_for.saturating_add(1);
            }
            if self.has_stood_still(patience) {
                self.strides = 0;
            }
            return;
        };
        self.strides = if self.is_a_stride_to(word) { self.strides + 1 } else { 0 };
        (self.last, self.unchanged_for, self.still_for) = (Some(word), Duration::ZERO, 0);
    }

    fn is_a_stride_to(&self, word: u16) -> bool {
        let (Some(from), Some(to)) = (self.last.and_then(Beat::of), Beat::of(word)) else {
            return false;
        };
        let most = self.unchanged_for.as_millis() / SHORTEST_STEP.as_millis() + STEPS_IN_A_ROW;
        u128::from(to.steps_since(from)) <= most.min(LONGEST_STRIDE)
    }

    /// Whether it has not changed for so many rounds, beyond the time that a device may take to show a write.
    /// A bridge may answer from an image that it renews only so often.
    pub fn has_stood_still(&self, rounds: u32) -> bool {
        self.still_for >= rounds
    }

    pub fn may_be_a_gateways(&self) -> bool {
        self.strides > 0
    }

    /// Until they must all have shown, the strides may be the last of this gateway's own earlier life.
    pub fn is_a_gateways(&self) -> bool {
        let last_stride_after = self.watched_for.saturating_sub(self.unchanged_for);
        self.strides >= STRIDES_OF_A_GATEWAY && last_stride_after > SHOWN_WITHIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CYCLE: Duration = Duration::from_millis(100);

    /// Each word stays for so many cycles.
    fn shown_for(cycles: usize, words: impl Iterator<Item = u16>) -> impl Iterator<Item = u16> {
        words.flat_map(move |word| std::iter::repeat_n(word, cycles))
    }

    fn shows_a_gateway(words: impl Iterator<Item = u16>) -> bool {
        let mut pulse = Pulse::default();
        for word in words {
            pulse.note(Some(word), CYCLE, 3);
            if pulse.is_a_gateways() {
                return true;
            }
        }
        false
    }

    #[test]
    fn no_count_of_a_devices_own_passes_for_a_gateways_wherever_it_begins() {
        for step in (1..=20).chain([50, 100, 200, 256, 1_000]) {
            for step in [step, 0_u16.wrapping_sub(step)] {
                let words = (0..=u16::MAX).map(|n| n.wrapping_mul(step));
                assert!(!shows_a_gateway(words.clone()), "{step}");
                assert!(!shows_a_gateway(words.map(|word| word.wrapping_add(1))), "{step}");
            }
        }
    }

    #[test]
    fn nor_does_a_slow_one() {
        for (cycles, step) in [(5, 1), (10, 1), (10, 10), (10, 1_000), (13, 1)] {
            for step in [step, 0_u16.wrapping_sub(step)] {
                let words = (0..=u16::MAX).map(|n| n.wrapping_mul(step));
                assert!(!shows_a_gateway(shown_for(cycles, words)), "{cycles}, {step}");
            }
        }
    }

    #[test]
    fn a_gateway_shows_through_an_image_that_is_renewed_once_a_second() {
        for cycles in 1..=11 {
            let beats = std::iter::successors(Some(Beat::any()), |beat| Some(beat.next()));
            let words =
                beats.step_by(cycles).take(4.max(12_usize.div_ceil(cycles) + 1)).map(Beat::word);
            assert!(shows_a_gateway(shown_for(cycles, words)), "{cycles}");
        }
    }

    #[test]
    fn nor_does_noise() {
        let mut random = fastrand::Rng::with_seed(1);
        assert!(!shows_a_gateway((0..1_000_000).map(|_| random.u16(..))));
    }

    #[test]
    fn a_gateway_shows_at_any_pace_once_an_earlier_lifes_beats_must_have_ended() {
        for steps in 1..=20 {
            let beats = std::iter::successors(Some(Beat::any()), |beat| Some(beat.next()));
            let words = beats.step_by(steps).map(Beat::word);
            assert!(shows_a_gateway(words.clone().take(12)), "{steps}");
            let last = words.clone().nth(10).unwrap();
            assert!(!shows_a_gateway(words.take(11).chain([last; 30])), "{steps}");
        }
    }
}
