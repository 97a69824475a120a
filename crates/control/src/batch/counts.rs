//! Keeps a count that a dose's logic has made for itself, and would start again because control has shut its feed.
//!
//! Nothing says which variables are such a count. But a scan has no effect until it is kept, so control can try when the
//! feed would end with each of its changes, and without.

use baton_logic::Moment;
use baton_model::BatchState;

use super::phase::PhaseBlock;
use super::readings::{DONE, FAILED, Shown, WEEK};
use crate::scan::{Millis, Scan};

/// No more variables are tried one by one. The others stay as they were.
const MOST_TRIALS: usize = 16;

impl PhaseBlock {
    /// The variables that a scan has `kept`. Those whose change would prolong the feed stay as `before`, if `is_suspect`
    /// says of their offset that the shut feed may have changed them.
    pub(super) fn with_count_put_back(
        &self,
        scan: &Scan<'_>,
        [before, kept]: [&[u64]; 2],
        moment: Moment,
        is_suspect: impl Fn(usize) -> bool,
    ) -> Vec<u64> {
        let suspects = (0..kept.len()).filter(|&at| kept[at] != before[at] && is_suspect(at));
        let suspects = Vec::from_iter(suspects);
        let mut whole = kept.to_vec();
        for &at in &suspects {
            // A count may be kept as the time of its start, which must then move on while it stands.
            let is_a_start = kept[at] == moment.clock_ms;
            whole[at] = before[at].wrapping_add(if is_a_start { moment.elapsed_ms } else { 0 });
        }
        let ends_within = |variables: &[u64], span| self.ends_a_feed(scan, variables, moment, span);
        if suspects.is_empty() || !ends_within(&whole, WEEK) {
            return kept.to_vec();
        }
        let (mut early, mut late) = (0, WEEK);
        while late - early > scan.timing.cycle.as_millis() as Millis {
            let middle = early.midpoint(late);
            *(if ends_within(&whole, middle) { &mut late } else { &mut early }) = middle;
        }
        if ends_within(kept, late) {
            return kept.to_vec();
        }
        for &at in suspects.iter().take(MOST_TRIALS) {
            let needed = std::mem::replace(&mut whole[at], kept[at]);
            if !ends_within(&whole, late) {
                whole[at] = needed;
            }
        }
        whole
    }

    /// Whether logic that goes on from these variables would cease to ask for a feed, after so much more of it.
    fn ends_a_feed(&self, scan: &Scan<'_>, variables: &[u64], now: Moment, span: Millis) -> bool {
        let (mut kept, mut clock_ms) = (variables.to_vec(), now.clock_ms);
        // The first scan may start its timers, and a sequence shows that it has moved on only in the last.
        for elapsed_ms in [0, span, 0] {
            clock_ms = clock_ms.saturating_add(elapsed_ms);
            self.put(&mut kept, "VAR_GLOBAL.State", BatchState::Running as u64);
            self.put(&mut kept, DONE, 0);
            self.put(&mut kept, FAILED, 0);
            let moment = Moment { clock_ms, elapsed_ms, has_lost_memory: false };
            let Ok(finished) = self.run_on(scan, Shown::Past, &kept, moment) else { return true };
            kept = finished.run.kept();
            let mut asked = self.clock.feeds.iter().filter(|feed| scan.get(feed.is_asked));
            if self.says(&finished, DONE)
                || asked.any(|feed| !self.wants(scan, feed, &finished.assigned, &kept))
            {
                return true;
            }
        }
        false
    }
}
