//! The number by which a pair names its turn to a device, which refuses any below the highest that it has seen.
//!
//! That may be another pair's, if the device has been moved. So the bits above the epoch count *laps*. A gateway that is refused
//! goes to the device's lap, which keeps the order of its pair's turns. Only one that a revision has given the device begins a new lap.
//! For any other, a person states the lap in the line's file.

use std::time::Duration;

use baton_model::modbus::{LAST_LAP, TURN_REGISTERS};
use baton_model::{Deadline, Epoch};
use baton_os::clock::{moment, since};

const EPOCH_BITS: u32 = Epoch::of_generation(Epoch::LAST_GENERATION).0.ilog2() + 1;
const LAP_SHIFT: u32 = EPOCH_BITS + u32::BITS;
const _: () = assert!(LAST_LAP as u64 == u64::MAX >> EPOCH_BITS);

#[derive(Default)]
pub struct Laps {
    lap: u128,
    /// Whether a revision has added the device, and it has taken no turn of ours since.
    pub is_newcomer: bool,
    /// The number that it showed when it last refused one, and since when it has.
    shown: Option<(u128, Deadline)>,
}

impl Laps {
    pub fn stated(lap: u16) -> Self {
        Self { lap: lap.into(), ..Self::default() }
    }

    /// No number of ours is in a lower lap than the file states.
    pub fn begin_at(&mut self, stated: u16) {
        self.lap = self.lap.max(stated.into());
    }

    pub fn words(&self, turn: (Epoch, u32)) -> [u16; TURN_REGISTERS as usize] {
        [80, 64, 48, 32, 16, 0].map(|shift| (self.number(turn) >> shift) as u16)
    }

    fn number(&self, (epoch, turn): (Epoch, u32)) -> u128 {
        self.lap << LAP_SHIFT | u128::from(epoch.0) << u32::BITS | u128::from(turn)
    }

    /// The device has refused a command's `turn`, and shows these `words`. They cannot be
    /// our successor's if we are still commanded `long` after they first showed. Returns whether a new lap is yet to come.
    pub fn note_refusal(
        &mut self,
        turn: (Epoch, u32),
        words: &[u16],
        given_at: Deadline,
        long: Duration,
    ) -> bool {
        let highest = words.iter().fold(0, |high, &low| high << u16::BITS | u128::from(low));
        self.lap = self.lap.max(highest >> LAP_SHIFT);
        self.shown.take_if(|it| it.0 != highest);
        let (_, shown_at) = *self.shown.get_or_insert((highest, moment()));
        let needs_a_lap = self.is_newcomer && highest > self.number(turn);
        if needs_a_lap && since(shown_at) > since(given_at) + long {
            (self.lap, self.is_newcomer) = (self.lap + 1, false);
        }
        needs_a_lap && self.is_newcomer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newcomer_that_is_commanded_long_after_a_refusal_begins_a_lap() {
        let (ours, long) = ((Epoch(8), 1), Duration::from_secs(5));
        let theirs = Laps { lap: 1, ..Laps::default() }.words((Epoch(8), 2));
        let is_above = |(is_newcomer, later)| {
            let mut laps = Laps { is_newcomer, ..Laps::default() };
            laps.note_refusal(ours, &theirs, moment(), long);
            for it in laps.shown.iter_mut() {
                it.1 = it.1.earlier_by(later);
            }
            laps.note_refusal(ours, &theirs, moment(), long);
            laps.words(ours) > theirs
        };
        let cases = [(true, long * 2), (true, Duration::ZERO), (false, long * 2)];
        assert_eq!(cases.map(is_above), [true, false, false]);
    }
}
