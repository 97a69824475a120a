//! G6: reads from one copy never go backward.

use std::collections::HashMap;
use std::time::Duration;

use super::Verdicts;
use super::write_index::describe;
use crate::conditions::Conditions;
use crate::{Call, Origin, Promise, Read, Reading, Records, State};

/// A reading that later ones must not fall below.
#[derive(Clone, Copy)]
struct Floor<'a> {
    reading: &'a Reading,
    call: &'a Call,
    /// Whether a majority remembers it. None does what a survivor took, from a client or from a
    /// gateway's new life.
    is_with_majority: bool,
    /// Whether the copy's own disk could take it.
    is_on_own_disk: bool,
}

/// Sweeps through the reads in the order in which they began. Each is held against the highest
/// versions in the reads of its copy that had ended by then.
pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    let mut by_beginning: Vec<_> = records.reads.iter().collect();
    let mut by_end = by_beginning.clone();
    by_beginning.sort_by_key(|read| read.call.begun);
    by_end.sort_by_key(|read| read.call.ended);
    let mut ended = by_end.into_iter().peekable();
    let mut highest = HashMap::<_, [Option<Floor<'_>>; 4]>::new();
    for read in by_beginning {
        while let Some(earlier) = ended.next_if(|r| r.call.ended < read.call.begun) {
            for floor in floors_of(earlier, verdicts.conditions) {
                let floors = highest.entry((&floor.call.copy, &floor.reading.point)).or_default();
                let high = &mut floors[floor.kind()];
                if high.is_none_or(|high| floor.reading.version >= high.reading.version) {
                    *high = Some(floor);
                }
            }
        }
        for reading in &read.points {
            let key = (&read.call.copy, &reading.point);
            for floor in highest.get(&key).into_iter().flatten().flatten() {
                is_no_older(read, reading, floor, verdicts);
            }
        }
    }
}

fn floors_of<'a>(
    read: &'a Read,
    conditions: &Conditions<'_>,
) -> impl Iterator<Item = Floor<'a>> + use<'a> {
    let is_on_own_disk = conditions.disk_kept_up(&read.call);
    read.points.iter().filter(|reading| reading.version.is_some()).map(move |reading| {
        let is_with_majority = match reading.origin {
            Origin::Written => true,
            Origin::Unsaved => false,
            Origin::Live => read.state != State::Survivor,
        };
        Floor { reading, call: &read.call, is_with_majority, is_on_own_disk }
    })
}

impl Floor<'_> {
    /// What binds less is kept apart, so that it cannot hide what binds more.
    fn kind(&self) -> usize {
        2 * usize::from(self.is_with_majority) + usize::from(self.is_on_own_disk)
    }

    /// Whether the copy has restarted, and nothing that it could reach remembered this reading.
    fn is_forgotten_by(&self, read: &Read, conditions: &Conditions<'_>) -> bool {
        let (copy, from, until) = (&self.call.copy, self.call.begun, read.call.ended);
        // The copy has since answered for a majority that never had it.
        let was_written_off = || {
            let caught_up = conditions.last_caught_up(copy, until);
            !self.is_with_majority
                && from < caught_up
                && conditions.was_damaged(copy, from, caught_up)
        };
        let is_gone_from_disk = || match read.state {
            _ if !self.is_on_own_disk => true,
            // It must notice any other loss, and then show nothing that might be older.
            State::Survivor => conditions.was_rolled_back(copy, from, until) || was_written_off(),
            _ => conditions.was_damaged(copy, from, until),
        };
        (!self.is_with_majority || read.state == State::Survivor)
            && conditions.was_down(copy, from, until)
            && is_gone_from_disk()
    }
}

fn is_no_older(read: &Read, shown: &Reading, floor: &Floor<'_>, verdicts: &mut Verdicts<'_>) {
    let Call { copy, ended, .. } = &read.call;
    let conditions = verdicts.conditions;
    let has_lost_track = || {
        // A simulated restart can fall in the very instant of the earlier read.
        let shown_at = floor.call.begun - Duration::from_nanos(1);
        conditions.was_down(copy, shown_at, *ended)
            && conditions.was_damaged(copy, conditions.last_caught_up(copy, shown_at), *ended)
    };
    let may_lack_value =
        || shown.origin == Origin::Live || (read.state == State::Survivor && has_lost_track());
    let is_kept = shown.version >= floor.reading.version;
    if !is_kept
        && ((shown.version.is_none() && may_lack_value())
            || floor.is_forgotten_by(read, conditions))
    {
        return;
    }
    verdicts.test(Promise::G6, *ended, is_kept, || {
        let (point, version) = (&shown.point, describe(shown.version.as_ref()));
        let (before, at) = (describe(floor.reading.version.as_ref()), floor.call.ended);
        format!("{copy} showed version {version} of {point} after {before} at {at}")
    });
}
