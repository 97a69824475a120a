//! Whether a token changes things at a person's pace. A program's writes would push people's out of the records.

use std::time::{Duration, Instant};

/// A person makes a change this often at most, over hours.
const EVERY: Duration = Duration::from_secs(20);
/// But may make so many in a row.
const BURST: u32 = 200;

/// By when the changes so far would have been made at that pace.
#[derive(Debug, Default)]
pub(super) struct Pace(Option<Instant>);

impl Pace {
    pub fn has_room(&self, now: Instant) -> bool {
        self.with_one_more(now) <= now + EVERY * BURST
    }

    /// Counts a change. A flood stays beyond the pace for as long as it lasts, and for under a minute more.
    pub fn count(&mut self, now: Instant) {
        self.0 = Some(self.with_one_more(now).min(now + EVERY * (BURST + 1)));
    }

    fn with_one_more(&self, now: Instant) -> Instant {
        self.0.map_or(now, |due| due.max(now)) + EVERY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_flood_passes_for_a_person_only_at_first_and_its_token_does_again_soon_after() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let mut admit = |ms| {
            let now = start + Duration::from_millis(ms);
            let has_room = pace.has_room(now);
            pace.count(now);
            has_room
        };
        assert_eq!((0..100_000).filter(|nth| admit(nth * 20)).count(), 200);
        assert!(admit(2_060_000));
    }
}
