//! How old the times in a ledger are. A wall clock may have been wrong then, or may step later. So each time is
//! compared with ours once, when it is first seen, and ages by the steady clock from there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_api::CLOCKS_AGREE_MS;

use super::unix_ms;

/// By wall time: when we first saw it, and its age then. It is `None` before the first look.
#[derive(Default)]
pub struct Ages(Option<BTreeMap<u64, (Instant, Duration)>>);

impl Ages {
    /// Takes all the times that the ledger now has.
    pub fn follow(&mut self, times: impl Iterator<Item = u64>) {
        self.0 = Some(times.map(|time| (time, self.sighting(time))).collect());
    }

    pub fn of(&self, time: u64) -> Duration {
        let (seen, age) = self.sighting(time);
        age.saturating_add(seen.elapsed())
    }

    /// A time in the future is new if it has come since the last look, and of any age if it was there at our start.
    fn sighting(&self, time: u64) -> (Instant, Duration) {
        let (now, now_ms) = (Instant::now(), unix_ms());
        match &self.0 {
            Some(known) if known.contains_key(&time) => known[&time],
            None if time > now_ms + CLOCKS_AGREE_MS => (now, Duration::MAX),
            _ => (now, Duration::from_millis(now_ms.saturating_sub(time))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_in_the_future_ages_from_when_it_came() {
        let (mut ages, [before, since]) =
            (Ages::default(), [1, 2].map(|h| unix_ms() + h * 3_600_000));
        ages.follow([before].into_iter());
        ages.follow([before, since].into_iter());
        std::thread::sleep(Duration::from_millis(5));
        assert_eq!(ages.of(before), Duration::MAX);
        assert!((5..3_600_000).contains(&ages.of(since).as_millis()));
    }
}
