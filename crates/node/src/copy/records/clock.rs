//! The time of day by which records are dated: this host's, unless most of the line's copies say otherwise.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use baton_api::CLOCKS_AGREE_MS;
use baton_model::{CopyId, LocalTime};
use baton_os::clock;

/// What to add to this host's clock. A process is one copy, and all its threads date records.
static CORRECTION_MS: AtomicI64 = AtomicI64::new(0);

/// Copies tell each other the time twice a second.
const HEARD_WITHIN: Duration = Duration::from_secs(3);

/// Since 1970.
pub fn unix_ms() -> u64 {
    hosts_ms().saturating_add_signed(CORRECTION_MS.load(Ordering::Relaxed))
}

pub fn time_of_day() -> Duration {
    Duration::from_millis(unix_ms())
}

/// What this host's own clock says, right or wrong.
pub fn hosts_ms() -> u64 {
    clock::time_of_day().as_millis() as u64
}

pub(super) fn correct_by(ms: i64) {
    CORRECTION_MS.store(ms, Ordering::Relaxed);
}

/// What each other copy's clock last said, and when we heard that.
#[derive(Default)]
pub struct Clocks(BTreeMap<CopyId, (u64, LocalTime)>);

impl Clocks {
    pub fn hear(&mut self, now: LocalTime, from: CopyId, unix_ms: u64) {
        self.0.insert(from, (unix_ms, now));
    }

    /// What the clocks of the copies that are still heard say now.
    pub fn lately_heard(&self, now: LocalTime) -> Vec<u64> {
        let heard = self.0.values().filter(|&&(_, heard_at)| now - heard_at < HEARD_WITHIN);
        heard.map(|&said| gone_on(said, now)).collect()
    }

    /// How far the middle one of these copies' clocks is ahead of ours. Of two in the middle, the nearer counts, so
    /// one other clock never outvotes ours.
    pub fn correction(
        &self,
        now: LocalTime,
        own_ms: u64,
        copies: impl Iterator<Item = CopyId>,
    ) -> i64 {
        let mut ahead = vec![0];
        for &said in copies.filter_map(|copy| self.0.get(&copy)) {
            ahead.push(gone_on(said, now).wrapping_sub(own_ms) as i64);
        }
        ahead.sort_unstable();
        let middle = 0.clamp(ahead[(ahead.len() - 1) / 2], ahead[ahead.len() / 2]);
        if middle.unsigned_abs() > CLOCKS_AGREE_MS { middle } else { 0 }
    }
}

fn gone_on((said_ms, heard_at): (u64, LocalTime), now: LocalTime) -> u64 {
    said_ms.saturating_add((now - heard_at).as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn correction(own_ms: u64, others: &[u64]) -> i64 {
        let (mut clocks, start) = (Clocks::default(), LocalTime::default());
        for (copy, &said_ms) in (1..).zip(others) {
            clocks.hear(start, CopyId(copy), said_ms);
        }
        clocks.correction(start + Duration::from_secs(1), own_ms + 1_000, (0..5).map(CopyId))
    }

    #[test]
    fn only_a_clock_that_most_others_contradict_is_corrected() {
        assert_eq!(correction(10_000, &[90_000, 90_020]), 80_000);
        assert_eq!(correction(90_000, &[10_000, 10_020]), -79_980);
        assert_eq!(correction(10_000, &[10_020, 90_000]), 0);
        assert_eq!(correction(10_000, &[90_000]), 0);
        assert_eq!(correction(10_000, &[10_020, 90_000, 90_000]), 0);
    }
}
