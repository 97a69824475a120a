//! G7: the order of writes respects real time, batches appear whole, and copies converge.

use std::collections::{BTreeSet, HashMap};

use super::Verdicts;
use super::write_index::{Attempt, PointWrites, WriteIndex, describe};
use crate::{Origin, Promise, Read, Reading, Records, State};

pub(super) fn check(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    // Point by point, because a peak's millions of attempts do not fit in any cache together.
    for (point, writes) in index.by_point() {
        for attempt in writes.attempts.iter() {
            has_its_place(point, attempt, writes, verdicts);
        }
    }
    for read in records.reads.iter().filter(|read| read.state != State::Survivor) {
        batches_are_whole(records, read, index, verdicts);
    }
    settled_reads_agree(records, index, verdicts);
}

fn has_its_place(
    point: &str,
    attempt: &Attempt<'_>,
    writes: &PointWrites<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let call = &attempt.write.call;
    let Some(version) = attempt.version else {
        if attempt.write.is_saved() {
            verdicts.fail(Promise::G7, call.ended, || format!("{point} was saved with no version"));
        }
        return;
    };
    if writes.with_version(version).is_some_and(|first| first.number != attempt.number) {
        verdicts.fail(Promise::G7, call.ended, || format!("two writes of {point} got {version}"));
    } else if let Some(earlier) = writes.saved_before(call.begun) {
        verdicts.test(Promise::G7, call.ended, Some(version) > earlier.version, || {
            format!(
                "a write of {point} at {} got version {version}, but began after {} was saved",
                call.copy,
                describe(earlier.version)
            )
        });
    }
}

/// A read that shows part of a batch shows the rest of it, or something later.
fn batches_are_whole(
    records: &Records,
    read: &Read,
    index: &WriteIndex<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let written = || read.points.iter().filter(|reading| reading.origin == Origin::Written);
    let source = |r: &Reading| index.of_point(&r.point)?.with_version(r.version.as_ref()?);
    let is_batch = |attempt: &&Attempt<'_>| attempt.write.points.len() > 1;
    let batches: BTreeSet<_> =
        written().filter_map(source).filter(is_batch).map(|a| a.number).collect();
    if batches.is_empty() {
        return;
    }
    let shown: HashMap<_, _> = written().map(|reading| (&reading.point, reading)).collect();
    for number in batches {
        let batch = &records.writes[number];
        let is_missing = |reading: &&&Reading| {
            let writes =
                index.of_point(&reading.point).expect("every written point is in the index");
            match writes.part_of(number).version {
                Some(version) => reading.version.as_ref() < Some(version),
                // Its version was never seen, but lies above all that was saved before it began.
                None => {
                    let floor = writes.saved_before(batch.call.begun).and_then(|a| a.version);
                    reading.version.as_ref() <= floor
                }
            }
        };
        let missing = batch.points.iter().filter_map(|w| shown.get(&w.point)).find(is_missing);
        verdicts.test(Promise::G7, read.call.ended, missing.is_none(), || {
            let point = missing.map_or("", |reading| &reading.point);
            format!("{} showed the batch of {} without {point}", read.call.copy, batch.call.begun)
        });
    }
}

fn settled_reads_agree(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    let is_settled = |read: &&Read| read.settled && read.state != State::Survivor;
    let mut reads: Vec<_> = records.reads.iter().filter(is_settled).collect();
    reads.sort_by_key(|read| read.call.begun);
    let mut last_shown = HashMap::new();
    for Read { call, points, .. } in reads {
        for reading in points.iter().filter(|reading| reading.origin != Origin::Live) {
            let Some((other_call, other)) = last_shown.insert(&reading.point, (call, reading))
            else {
                continue;
            };
            let between = other_call.begun..=call.ended.max(other_call.ended);
            let was_written = || {
                let attempts = index.of_point(&reading.point).into_iter().flat_map(|p| &p.attempts);
                attempts.into_iter().any(|attempt| between.contains(&attempt.write.call.begun))
            };
            let agree = (&reading.version, reading.value) == (&other.version, other.value);
            let was_renewed = || {
                reading.value == other.value
                    && reading.version > other.version
                    && verdicts.conditions.may_have_new_unit(
                        &reading.point,
                        other_call.begun,
                        call.ended,
                    )
            };
            if !agree && !was_written() && was_renewed() {
                verdicts.allow_a_new_unit(Promise::G7);
            } else if agree || !was_written() {
                verdicts.test(Promise::G7, call.ended, agree, || {
                    format!(
                        "{} settled on version {} at {}, but on {} at {}",
                        reading.point,
                        describe(reading.version.as_ref()),
                        call.copy,
                        describe(other.version.as_ref()),
                        other_call.copy
                    )
                });
            }
        }
    }
}
