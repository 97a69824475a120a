//! How often a file's synced length is noted beside it. A note costs a fifth of the processor time of a save.
//!
//! Every save of a burst is noted, and under a steady load the note is less than [`PERIOD`] behind.

use std::time::Duration;

/// The gateways' memory of a disk is as far behind.
const PERIOD: Duration = Duration::from_millis(250);
const BURST: u32 = 32;

#[derive(Debug, Default)]
pub(super) struct Ration {
    time: Option<Duration>,
    /// One period for each note, less the time that has passed.
    debt: Duration,
}

impl Ration {
    /// A clock that is set back cancels the debt.
    pub fn set_time(&mut self, time: Duration) {
        let passed = self.time.replace(time).and_then(|last| time.checked_sub(last));
        self.debt = self.debt.saturating_sub(passed.unwrap_or(Duration::MAX));
    }

    pub fn take_one(&mut self) -> bool {
        let is_allowed = self.debt < PERIOD * BURST;
        self.debt += PERIOD * u32::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_noted_whole_and_a_steady_load_once_in_each_period() {
        let mut ration = Ration::default();
        let mut is_noted = |&ms: &u64| {
            ration.set_time(Duration::from_millis(ms));
            ration.take_one()
        };
        let noted = Vec::from_iter((0..1_000).filter(&mut is_noted));
        assert_eq!(noted, Vec::from_iter((0..=32).chain([251, 501, 751])));
        assert!(is_noted(&0));
    }
}
