//! What a gateway writes in its log.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::Latches;
use baton_lease::{Closure, Rejection, Turn};
use baton_model::{Action, ActionId, CopyId, Cut, Epoch, LocalTime};

/// One line of the log. The holder is always the epoch's owner, except in a rejection.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are those of the log's format")]
pub enum Record {
    /// An accepted command that was computed from a scan, with the outputs that it led to.
    /// It `is_approximate` if control began again with it, having lost its memory.
    Cycle {
        epoch: Epoch,
        cycle: u64,
        input_age: Duration,
        values: Vec<f32>,
        latches: Latches,
        is_approximate: bool,
    },
    /// An accepted command that only kept the outputs where they were. It ends no gap.
    Hold { epoch: Epoch, cycle: u64, input_age: Duration, values: Vec<f32> },
    /// An accepted one-shot action.
    Action { epoch: Epoch, action: Action },
    /// The end of an action, on time or not.
    ActionEnded { id: ActionId, ran: Duration, cut: Option<Cut> },
    /// An action has ended on time by our own clock, for which no copy has vouched. A later end overrules this.
    ActionUnconfirmed { id: ActionId, ran: Duration },
    /// An action that will never run, since its actuator was not free.
    ActionRefused { id: ActionId },
    /// An action that will never run, since it came too late.
    ActionExpired { id: ActionId },
    /// The log has turned out not to reach back to the gateway's first action.
    LogGap,
    /// With these ids, which the copies have remembered, the log has no gap any more.
    LogRefilled { ids: Vec<ActionId> },
    /// The end of a window.
    WindowClosed { epoch: Epoch, why: Closure },
    /// Commands that were not obeyed.
    Rejected { epoch: Epoch, holder: CopyId, why: Rejection, count: u64 },
    /// Commands have stopped, and the outputs are being held. A later life must know for how long they were.
    Uncommanded,
    /// Commands have stopped for so long that the outputs go to their safe state.
    SafeState,
    /// A pair's writer has heard of a later turn, and writes no more.
    StoodDown { turn: Turn },
}

const SUMMED_OVER: Duration = Duration::from_secs(1);

/// Logs the first rejection of a kind at once, and sums the flood that may follow.
#[derive(Debug, Default)]
pub(super) struct Rejections {
    unlogged: BTreeMap<(Epoch, CopyId, Rejection), u64>,
    pub deadline: Option<LocalTime>,
}

impl Rejections {
    pub fn count(
        &mut self,
        now: LocalTime,
        epoch: Epoch,
        holder: CopyId,
        why: Rejection,
    ) -> Option<Record> {
        self.deadline.get_or_insert(now + SUMMED_OVER);
        let unlogged =
            self.unlogged.entry((epoch, holder, why)).and_modify(|n| *n += 1).or_default();
        (*unlogged == 0).then_some(Record::Rejected { epoch, holder, why, count: 1 })
    }

    pub fn sums(&mut self, now: LocalTime) -> impl Iterator<Item = Record> + use<> {
        let due = self.deadline.take_if(|deadline| now >= *deadline);
        let sums = due.map(|_| std::mem::take(&mut self.unlogged)).into_iter().flatten();
        sums.filter(|&(_, count)| count > 0).map(|((epoch, holder, why), count)| Record::Rejected {
            epoch,
            holder,
            why,
            count,
        })
    }
}
