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
    /// Counts a change. A flood stays beyond the pace for as long as it lasts, and for under a minute more.
    pub fn admit(&mut self, now: Instant) -> bool {
        let (due, most) = (self.0.map_or(now, |due| due.max(now)) + EVERY, now + EVERY * BURST);
        self.0 = Some(due.min(most + EVERY));
        due <= most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_flood_passes_for_a_person_only_at_first_and_its_token_does_again_soon_after() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        assert_eq!((0..100_000).filter(|nth| pace.admit(at(nth * 20))).count(), 200);
        assert!(pace.admit(at(2_060_000)));
    }
}
