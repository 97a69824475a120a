//! A holder that is called late, and hears of it, is alive. It may only have waited for a core.
//!
//! Its gateways' complaints then end once it has answered them, and so does the campaign. So it holds its own
//! vote back for a while. That matters when the others are no majority: after a machine's loss, when cores are shortest.

use std::collections::BTreeMap;

use baton_model::{CopyId, LocalTime, Stamp};

use super::Elector;
use crate::figures;
use crate::message::PreVote;

/// Each candidate's last attempt, and when we first heard of that.
#[derive(Debug, Default)]
pub(super) struct Reprieve(BTreeMap<CopyId, (Stamp, LocalTime)>);

impl Elector {
    /// Whether this pre-vote is against us, and is to have no answer yet.
    pub(super) fn takes_its_reprieve(
        &mut self,
        now: LocalTime,
        from: CopyId,
        pre_vote: PreVote,
    ) -> bool {
        let PreVote { attempt, suspect, is_for_lateness, overdue, .. } = pre_vote;
        if !is_for_lateness || overdue || self.leased_epoch(now) != Some(suspect) {
            return false;
        }
        let last = self.reprieve.0.entry(from).or_insert((attempt, now));
        if !(attempt == last.0 || attempt.precedes(last.0)) {
            *last = (attempt, now);
        }
        now - last.1 < figures::detection_cycle(self.out.timing.cycle) * figures::REPRIEVE_CYCLES
    }
}
