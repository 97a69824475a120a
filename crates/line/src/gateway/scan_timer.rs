//! When a gateway scans.
//!
//! A line's gateways drift toward one phase of the wall clock, so that control sees the whole line
//! at one moment, and so that they all miss a dead holder together. Different lines take different
//! phases. Nothing depends on it: with wrong wall clocks a takeover is at most one cycle slower.

use std::time::Duration;

use baton_model::{Line, LocalTime};

#[derive(Debug)]
pub(super) struct ScanTimer {
    cycle: Duration,
    /// Where in the wall clock's cycle this line scans, in microseconds.
    phase: u128,
    pub due: LocalTime,
    /// How many cycles have begun, scanned or missed.
    pub number: u64,
    /// The last one's number by the wall clock, on which the line's gateways agree.
    pub shared_number: u64,
}

impl ScanTimer {
    pub fn new(line: &Line, now: LocalTime) -> Self {
        // Lines that were made one by one all have the first name. An identity is drawn at random.
        let name = line.name.bytes().fold(0u32, |n, b| n.wrapping_mul(10).wrapping_add(b.into()));
        let number = line.identity.map_or(name, |identity| identity.0 as u32);
        // Multiples of the golden ratio spread numbers that differ by one evenly round the cycle.
        let turn = u128::from(number.wrapping_mul(0x9E37_79B9));
        let cycle = line.timing.cycle;
        Self {
            cycle,
            phase: (cycle.as_micros() * turn) >> 32,
            due: now,
            number: 0,
            shared_number: 0,
        }
    }

    /// Sets the next scan. While actuators are being driven, it moves toward the phase only gently.
    pub fn tick(&mut self, now: LocalTime, wall: Duration, gently: bool) {
        let cycle = self.cycle.as_micros();
        let missed = ((now - self.due).as_micros() / cycle) as u64;
        let began = self.due + Duration::from_micros(missed * cycle as u64);
        self.number += missed + 1;

        let wall_at_beginning = wall.saturating_sub(now - began).as_micros();
        self.shared_number = ((wall_at_beginning + cycle * 3 / 2 - self.phase) / cycle) as u64;
        let behind =
            Duration::from_micros(((wall_at_beginning + cycle - self.phase) % cycle) as u64);
        let most = if gently { self.cycle / 50 } else { self.cycle };
        let due = if behind < self.cycle / 2 {
            began + (self.cycle - behind.min(most))
        } else {
            began + (self.cycle + (self.cycle - behind).min(most))
        };
        // After a stall that may have passed already. A stamp names its scan, so no two may share one.
        self.due = due.max(now + self.cycle / 100);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_started_apart_come_into_step_without_a_jolt() {
        let line = baton_model::example(3);
        let ms = Duration::from_millis;
        let phases = [ms(7), ms(41), ms(93)].map(|started| {
            let wall = |now: LocalTime| ms(1_000_000) + started + (now - LocalTime::default());
            let mut scan_timer = ScanTimer::new(&line, LocalTime::default());
            for _ in 0..30 {
                let now = scan_timer.due;
                scan_timer.tick(now, wall(now), true);
                assert!((scan_timer.due - now).abs_diff(ms(100)) <= ms(2));
            }
            wall(scan_timer.due).as_micros() % 100_000
        });
        assert_eq!(phases, [phases[0]; 3]);
    }

    #[test]
    fn lines_of_one_name_scan_at_different_times() {
        let mut line = baton_model::example(3);
        let mut dice = fastrand::Rng::with_seed(1);
        let mut in_each_tenth = [0; 10];
        for _ in 0..1_000 {
            line.identity = Some(baton_model::Identity(dice.u64(..)));
            in_each_tenth[ScanTimer::new(&line, LocalTime::default()).phase as usize / 10_000] += 1;
        }
        assert!(in_each_tenth.iter().all(|lines| (60..140).contains(lines)), "{in_each_tenth:?}");
    }
}
