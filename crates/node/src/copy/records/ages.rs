//! How old the times in a ledger are. A wall clock may have been wrong then, or may step later. So each time is
//! compared with ours once, when it is first seen, and ages by the steady clock from there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_api::CLOCKS_AGREE_MS;

use super::unix_ms;

/// By wall time. It is `None` before the first look.
#[derive(Default)]
pub struct Ages(Option<BTreeMap<u64, Sighting>>);

/// When we first saw a time, by both our clocks, and its age then.
#[derive(Clone, Copy)]
struct Sighting {
    at: Instant,
    at_ms: u64,
    age: Duration,
}

impl Ages {
    /// Takes all the times that the ledger now has.
    pub fn follow(&mut self, times: impl Iterator<Item = u64>) {
        self.0 = Some(times.map(|time| (time, self.sighting(time, unix_ms()))).collect());
    }

    pub fn of(&self, time: u64) -> Duration {
        let Sighting { at, age, .. } = self.sighting(time, unix_ms());
        age.saturating_add(at.elapsed())
    }

    /// A time in the future is new if it has come since the last look, and of any age if it was there at our start.
    /// If our own clock then steps past it, ours was the wrong one.
    fn sighting(&self, time: u64, now_ms: u64) -> Sighting {
        let is_future = time > now_ms + CLOCKS_AGREE_MS;
        let was_misjudged = |it: &Sighting| {
            let has_stepped =
                now_ms > it.at_ms + it.at.elapsed().as_millis() as u64 + CLOCKS_AGREE_MS;
            it.age == Duration::MAX && has_stepped && !is_future
        };
        let age = match self.0.as_ref().map(|known| known.get(&time)) {
            Some(Some(known)) if !was_misjudged(known) => return *known,
            None if is_future => Duration::MAX,
            _ => Duration::from_millis(now_ms.saturating_sub(time)),
        };
        Sighting { at: Instant::now(), at_ms: now_ms, age }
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

    #[test]
    fn a_time_that_only_our_slow_clock_had_put_in_the_future_gets_its_age() {
        let time = unix_ms() - 30_000;
        let first = Ages::default().sighting(time, time - 3_600_000);
        let age = Ages(Some([(time, first)].into())).of(time);
        assert!((30..600).contains(&age.as_secs()), "{age:?}");
    }
}
