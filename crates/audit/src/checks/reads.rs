//! G5 and G6: what a read may show.

use std::collections::HashMap;

use super::Verdicts;
use super::write_index::{PointWrites, WriteIndex, describe};
use crate::{Call, Origin, Promise, Read, Reading, Records, State, Time, WriteAnswer};

pub(super) fn check(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    for read in &records.reads {
        if read.state == State::CatchingUp {
            let copy = &read.call.copy;
            verdicts
                .fail(Promise::G5, read.call.ended, || format!("{copy} read while catching up"));
        }
        let owed_from = saved_writes_owed_from(read, verdicts);
        for reading in &read.points {
            let Some(writes) = index.of_point(&reading.point) else { continue };
            was_written(&read.call, reading, writes, verdicts);
            if let Some(t) = owed_from.filter(|_| reading.origin == Origin::Written) {
                shows_saved_writes(&read.call, reading, writes, t, verdicts);
            }
        }
    }
    never_go_backward(records, verdicts);
}

/// Replication is asynchronous, so a read owes only the writes saved before its copy started,
/// or once things have settled, all of them. A survivor owes none.
fn saved_writes_owed_from(read: &Read, verdicts: &Verdicts<'_>) -> Option<Time> {
    match read.state {
        State::Survivor => None,
        _ if read.settled => Some(read.call.begun),
        _ => verdicts.conditions.last_start(&read.call.copy, read.call.begun),
    }
}

fn shows_saved_writes(
    call: &Call,
    shown: &Reading,
    writes: &PointWrites<'_>,
    t: Time,
    verdicts: &mut Verdicts<'_>,
) {
    let Some(saved) = writes.saved_before(t) else { return };
    verdicts.test(Promise::G5, call.ended, shown.version.as_ref() >= saved.version, || {
        format!(
            "{} showed version {} of {}, but {} was saved at {}",
            call.copy,
            describe(shown.version.as_ref()),
            shown.point,
            describe(saved.version),
            saved.write.call.ended
        )
    });
}

/// A value is one that a client had sent and that was not refused, or is older than the history.
fn was_written(
    call: &Call,
    reading: &Reading,
    writes: &PointWrites<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let Reading { point, version: Some(version), value, .. } = reading else { return };
    let was_sent = |begun: Time| begun <= call.ended;
    let is_explained = match (writes.with_version(version), *value) {
        (_, None) => false,
        (Some(source), Some(value)) => source.value == value && was_sent(source.write.call.begun),
        (None, Some(value)) if writes.with_value(value).next().is_some() => {
            writes.with_value(value).any(|source| {
                was_sent(source.write.call.begun)
                    && match source.write.answer {
                        WriteAnswer::InDoubt | WriteAnswer::Unsaved => true,
                        // A copy may have stamped it twice, but answers with the last version.
                        WriteAnswer::Saved => Some(version) < source.version,
                        WriteAnswer::Refused => false,
                    }
            })
        }
        (None, Some(_)) => writes.lowest_saved.is_none_or(|lowest| version < lowest),
    };
    verdicts.test(Promise::G5, call.ended, is_explained, || {
        let copy = &call.copy;
        format!("{copy} showed {point} = {value:?} at version {version}, which nobody wrote")
    });
}

/// Sweeps through the reads in the order in which they began. Each is held against the highest
/// versions in the reads of its copy that had ended by then.
fn never_go_backward(records: &Records, verdicts: &mut Verdicts<'_>) {
    let mut by_beginning: Vec<_> = records.reads.iter().collect();
    let mut by_end = by_beginning.clone();
    by_beginning.sort_by_key(|read| read.call.begun);
    by_end.sort_by_key(|read| read.call.ended);
    let mut ended = by_end.into_iter().peekable();
    // What binds less is kept apart, so that it cannot hide what binds more.
    let mut highest = HashMap::new();
    for read in by_beginning {
        while let Some(earlier @ Read { call, points, .. }) =
            ended.next_if(|r| r.call.ended < read.call.begun)
        {
            for reading in points {
                let floors: &mut [Option<Floor<'_>>; 3] =
                    highest.entry((&call.copy, &reading.point)).or_default();
                let high = &mut floors[match reading.origin {
                    Origin::Unsaved => 2,
                    _ => usize::from(earlier.state == State::Survivor),
                }];
                if reading.version.is_some() && high.is_none_or(|h| reading.version >= h.0.version)
                {
                    *high = Some((reading, earlier));
                }
            }
        }
        for reading in &read.points {
            let key = (&read.call.copy, &reading.point);
            for &floor in highest.get(&key).into_iter().flatten().flatten() {
                is_no_older(read, reading, floor, verdicts);
            }
        }
    }
}

/// A reading that later ones must not fall below, and the read that showed it.
type Floor<'a> = (&'a Reading, &'a Read);

fn is_no_older(
    read: &Read,
    shown: &Reading,
    (floor, earlier): Floor<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let Call { copy, ended, .. } = &read.call;
    let has_restarted = || verdicts.conditions.was_down(copy, earlier.call.begun, *ended);
    let is_exempt = match shown.origin {
        Origin::Live if shown.version.is_none() => true,
        // No majority has an unsaved value, so it binds only until its copy restarts.
        Origin::Unsaved => has_restarted(),
        _ if floor.origin == Origin::Unsaved => has_restarted(),
        // A survivor shows a gateway's new life without a majority to remember that it did.
        Origin::Live if earlier.state == State::Survivor => has_restarted(),
        // A survivor need not have caught up since it started.
        Origin::Live | Origin::Written => read.state == State::Survivor && has_restarted(),
    };
    if !is_exempt {
        verdicts.test(Promise::G6, *ended, shown.version >= floor.version, || {
            let (point, version) = (&shown.point, describe(shown.version.as_ref()));
            let floor = describe(floor.version.as_ref());
            format!(
                "{copy} showed version {version} of {point} after {floor} at {}",
                earlier.call.ended
            )
        });
    }
}
