//! What a disk holds of points and actuators that the line's file no longer has.
//!
//! The file may simply be the wrong one, and the disk still counts toward the majority that saved
//! these values. So they are kept, unshown, until a file names them again.

use std::collections::{BTreeMap, BTreeSet};

use super::names::Counts;
use crate::Version;
use crate::record::Record;
use crate::registers::{Batch, Register};

/// Parts records into those within the `configured` ids, and what is worth keeping of the rest. A
/// batch may go in part to each.
pub(super) fn split(
    records: impl Iterator<Item = Record>,
    configured: Counts,
) -> (Vec<Record>, Vec<Record>) {
    let (mut ours, mut retired) = (Vec::new(), Vec::new());
    let is_retired = |at: Register| at.0 as usize >= configured.registers;
    for mut record in records {
        let goes_whole = match &record {
            Record::Shown(at, ..) | Record::Inherited(at, ..) => is_retired(*at),
            Record::Action(_, entry, _) => {
                entry.action().is_some_and(|it| it.actuator.index() >= configured.actuators)
            }
            Record::Pending(_)
            | Record::Unsaved(_)
            | Record::Saved(_)
            | Record::Withdrawn(_)
            | Record::Bound(_) => false,
        };
        if record.batch().is_some_and(|batch| batch.values.iter().any(|&(at, _)| is_retired(at))) {
            retired.push(only(record.clone(), is_retired));
            record = only(record, |at| !is_retired(at));
        }
        if goes_whole { retired.push(record) } else { ours.push(record) }
    }
    let is_saved = |record: &Record| if let Record::Saved(it) = record { Some(*it) } else { None };
    let saved = ours.iter().filter_map(is_saved).collect();
    (ours, compact(retired, &saved))
}

fn only(mut record: Record, is_kept: impl Fn(Register) -> bool) -> Record {
    record.batch_mut().into_iter().for_each(|batch| batch.values.retain(|&(at, _)| is_kept(at)));
    record
}

/// Leaves each register's newest saved value, the batches that may yet beat one, and the actions.
fn compact(records: Vec<Record>, saved: &BTreeSet<Version>) -> Vec<Record> {
    let mut shown = BTreeMap::<Register, (Version, f64)>::new();
    let mut show = |at, version, value| {
        let newest = shown.entry(at).or_insert((version, value));
        if version > newest.0 {
            *newest = (version, value);
        }
    };
    let mut rest = Vec::new();
    for record in records {
        match record {
            Record::Shown(at, version, value) => show(at, version, value),
            Record::Pending(Batch { version, values }) if saved.contains(&version) => {
                values.into_iter().for_each(|(at, value)| show(at, version, value));
            }
            other => rest.push(other),
        }
    }
    let is_beaten = |Batch { version, values }: &Batch| {
        values.iter().all(|(at, _)| shown.get(at).is_some_and(|(newest, _)| newest >= version))
    };
    rest.retain(|record| !record.batch().is_some_and(is_beaten));
    let shown = shown.into_iter().map(|(at, (version, value))| Record::Shown(at, version, value));
    shown.chain(rest).collect()
}

/// Puts retired records back before a file's others. A replica takes only the first batch of each
/// version, so the parts of one that was split are joined again.
pub(super) fn rejoin(mut retired: Vec<Record>, mut records: Vec<Record>) -> Vec<Record> {
    let parts = retired.iter().filter_map(Record::batch);
    let parts: BTreeMap<_, _> = parts.map(|part| (part.version, part.values.clone())).collect();
    let mut joined = BTreeSet::new();
    for batch in records.iter_mut().filter_map(Record::batch_mut) {
        if let Some(part) = parts.get(&batch.version) {
            batch.values.extend(part);
            joined.insert(batch.version);
        }
    }
    retired.retain(|record| !record.batch().is_some_and(|part| joined.contains(&part.version)));
    retired.extend(records);
    retired
}
