//! Time that comes to a dose at one stroke, as after a gateway's restart.
//!
//! Its feeds stood as they were throughout, so the logic may count it only for as long as it would have left them so.

use baton_logic::Moment;

use super::phase::PhaseBlock;
use super::readings::Shown;
use crate::scan::{Millis, Scan};

/// Each cycle of a gap is tried, since a feed may have begun and ended within it. The rest of a longer one is put off.
const MOST_TRIALS: Millis = 32;

impl PhaseBlock {
    /// Shows the next scan its time only up to where a feed begins or ends. What lies beyond would be taken from a
    /// feed that has not had it.
    pub(super) fn stop_at_a_change_of_feeds(&self, scan: &mut Scan<'_>, before: &[u64]) {
        let unseen = self.clock.unseen(scan);
        let cycle = scan.timing.cycle.as_millis() as Millis;
        let has_a_shut_feed = self.clock.feeds.iter().any(|feed| !scan.get(feed.is_asked));
        if unseen < cycle.saturating_mul(2) || self.clock.feeds.len() < 2 && !has_a_shut_feed {
            return;
        }
        let cycles = unseen.div_ceil(cycle);
        let changes_within = |&cycles: &Millis| {
            self.changes_its_feeds(scan, before, cycles.saturating_mul(cycle).min(unseen))
        };
        let early = match (1..=cycles.min(MOST_TRIALS)).find(changes_within) {
            Some(late) => late - 1,
            None if cycles > MOST_TRIALS => MOST_TRIALS,
            None => return,
        };
        // The scan that changes them sees just one cycle, which it may add to the count of the feed that begins.
        self.clock.put_off(scan, unseen.saturating_sub(early.max(1).saturating_mul(cycle)));
    }

    /// Whether the logic would ask for other feeds, if it were shown so much of the gap. A sequence that moves on in
    /// one scan shows that only in the next.
    fn changes_its_feeds(&self, scan: &Scan<'_>, before: &[u64], elapsed_ms: Millis) -> bool {
        let clock_ms = self.clock.time(scan) - (self.clock.unseen(scan) - elapsed_ms);
        let mut kept = before.to_vec();
        for elapsed_ms in [elapsed_ms, 0] {
            let moment = Moment { clock_ms, elapsed_ms, has_lost_memory: false };
            let Ok(finished) = self.run_on(scan, Shown::Past, &kept, moment) else { return false };
            kept = finished.run.kept();
            for feed in &self.clock.feeds {
                if self.wants(scan, feed, &finished.assigned, &kept) != scan.get(feed.is_asked) {
                    return true;
                }
            }
        }
        false
    }
}
