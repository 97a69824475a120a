//! G6: reads from one copy never go backward.

use std::collections::HashMap;
use std::time::Duration;

use super::Verdicts;
use super::write_index::{WriteIndex, describe};
use crate::{Call, Origin, Promise, Read, Reading, Records, State, Time};

/// A reading that later ones must not fall below.
#[derive(Clone, Copy)]
struct Floor<'a> {
    reading: &'a Reading,
    call: &'a Call,
    /// When its write began, as far as is known.
    written: Time,
}

/// Sweeps through the reads in the order in which they began. Each is held against the highest
/// versions in the reads of its copy that had ended by then.
pub(super) fn check(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    let mut by_beginning: Vec<_> = records.reads.iter().collect();
    let mut by_end = by_beginning.clone();
    by_beginning.sort_by_key(|read| read.call.begun);
    by_end.sort_by_key(|read| read.call.ended);
    let mut ended = by_end.into_iter().peekable();
    let mut highest = HashMap::<_, Floor<'_>>::new();
    for read in by_beginning {
        while let Some(earlier) = ended.next_if(|r| r.call.ended < read.call.begun) {
            for reading in earlier.points.iter().filter(|reading| reading.version.is_some()) {
                let floor = Floor {
                    reading,
                    call: &earlier.call,
                    written: written_at(earlier, reading, index),
                };
                let high = highest.entry((&earlier.call.copy, &reading.point)).or_insert(floor);
                let is_given_up =
                    || verdicts.conditions.may_be_given_up(high.written, earlier.call.ended);
                if reading.version >= high.reading.version || is_given_up() {
                    *high = floor;
                }
            }
        }
        for reading in &read.points {
            if let Some(floor) = highest.get(&(&read.call.copy, &reading.point)) {
                is_no_older(read, reading, floor, verdicts);
            }
        }
    }
}

/// A copy that was away shows what a reseed gave up until it hears of that. So a written value dates from
/// its write, and one whose write is not on record may be of any age.
fn written_at(read: &Read, reading: &Reading, index: &WriteIndex<'_>) -> Time {
    if reading.origin == Origin::Live {
        return read.call.begun;
    }
    let writes = index.of_point(&reading.point).zip(reading.value);
    let begun = writes.and_then(|(writes, value)| {
        let by_version = reading.version.as_ref().and_then(|version| writes.with_version(version));
        Some(by_version.or_else(|| writes.with_value(value).next())?.write.call.begun)
    });
    begun.unwrap_or(Time(0))
}

fn is_no_older(read: &Read, shown: &Reading, floor: &Floor<'_>, verdicts: &mut Verdicts<'_>) {
    let Call { copy, ended, .. } = &read.call;
    // A simulated restart can fall in the very instant of the earlier read.
    let shown_at = floor.call.begun - Duration::from_nanos(1);
    let has_restarted = || verdicts.conditions.was_down(copy, shown_at, *ended);
    let awaits_its_unit = || {
        shown.origin == Origin::Live
            && shown.value.is_none()
            && verdicts.conditions.may_have_new_unit(&shown.point, floor.call.begun, *ended)
    };
    let may_lack_version = || match shown.origin {
        Origin::Live => has_restarted() || verdicts.conditions.has_had_token(copy, *ended),
        _ => read.state == State::Survivor && has_restarted(),
    };
    if shown.version.is_none() && may_lack_version() {
        return;
    }
    if shown.version.is_none() && awaits_its_unit() {
        return verdicts.allow_a_new_unit(Promise::G6);
    }
    let is_kept = shown.version >= floor.reading.version;
    if !is_kept && verdicts.conditions.may_be_given_up(floor.written, *ended) {
        return verdicts.excuse(Promise::G6);
    }
    verdicts.test(Promise::G6, *ended, is_kept, || {
        let (point, version) = (&shown.point, describe(shown.version.as_ref()));
        let (before, at) = (describe(floor.reading.version.as_ref()), floor.call.ended);
        format!("{copy} showed version {version} of {point} after {before} at {at}")
    });
}
