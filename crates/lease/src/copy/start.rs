//! When a starting copy knows enough to vote.

use baton_model::{Epoch, Roster};

use crate::message::Memory;
use crate::recall::Recall;

/// The epoch to take as promised, once the other copies' answers and our own disk allow.
///
/// `settle` allows a bare majority of disks to do, which is right unless one of them is old and
/// nobody noticed.
pub(super) fn recalled(
    recall: &Recall,
    ours: Memory,
    roster: Roster,
    settle: bool,
) -> Option<Epoch> {
    let live = recall.answers().filter(|memory| matches!(memory, Memory::Live(_)));
    // One of these was in every majority that we were in, so no ceiling need be taken as promised.
    if live.clone().count() >= roster.witnesses() {
        return live.filter_map(Memory::epoch).max();
    }
    let all = recall.answers().chain([ours]);
    let readable = all.clone().filter(|memory| memory.epoch().is_some());
    let sound = readable.clone().filter(|m| !matches!(m, Memory::Disk { caught_up: false, .. }));
    let is_cold_start =
        all.count() == roster.copies.into() && readable.clone().count() >= roster.majority();
    let is_bare_majority = settle && ours.epoch().is_some() && sound.count() >= roster.majority();
    readable.filter_map(Memory::epoch).max().filter(|_| is_cold_start || is_bare_majority)
}
