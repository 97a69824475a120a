//! G5: what a read may show.

use super::Verdicts;
use super::new_versions::{Cause, NewVersions};
use super::write_index::{PointWrites, WriteIndex, describe};
use crate::{Call, Origin, Promise, Read, Reading, Records, State, Time, WriteAnswer};

pub(super) fn check(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    let new_versions = NewVersions::of(records, index, verdicts.conditions);
    for read in &records.reads {
        if read.state == State::CatchingUp {
            let copy = &read.call.copy;
            verdicts
                .fail(Promise::G5, read.call.ended, || format!("{copy} read while catching up"));
        }
        let owed_from = saved_writes_owed_from(read, verdicts);
        for reading in &read.points {
            let Some(writes) = index.of_point(&reading.point) else { continue };
            was_written(&read.call, reading, writes, &new_versions, verdicts);
            unsaved_was_written(&read.call, reading, writes, verdicts);
            if let Some(t) = owed_from.filter(|_| reading.origin == Origin::Written) {
                shows_saved_writes(&read.call, reading, writes, t, verdicts);
            }
        }
    }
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
    let is_shown = shown.version.as_ref() >= saved.version;
    if !is_shown && verdicts.conditions.may_be_given_up(saved.write.call.begun, call.ended) {
        return verdicts.excuse(Promise::G5);
    }
    verdicts.test(Promise::G5, call.ended, is_shown, || {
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

fn unsaved_was_written(
    call: &Call,
    reading: &Reading,
    writes: &PointWrites<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let Some(value) = reading.unsaved else { return };
    let mut sources = writes.with_value(value).map(|source| source.write);
    let was_sent = sources.any(|w| w.call.begun <= call.ended && w.answer != WriteAnswer::Refused);
    verdicts.test(Promise::G5, call.ended, was_sent, || {
        format!("{} showed {} = {value} as unsaved, which nobody wrote", call.copy, reading.point)
    });
}

/// A value is one that a client had sent and that was not refused, or is older than the history.
fn was_written(
    call: &Call,
    reading: &Reading,
    writes: &PointWrites<'_>,
    new_versions: &NewVersions<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let Reading { point, version: Some(version), value, .. } = reading else { return };
    match value.and_then(|value| new_versions.cause(point, version, value)) {
        Some(Cause::NewUnit(_)) => return verdicts.pass(Promise::G5),
        Some(Cause::Reseed(_) | Cause::Unrecorded) => return verdicts.excuse(Promise::G5),
        None => {}
    }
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
