//! G6 at a survivor: while its disk is sound, a restart takes back nothing that it had shown.

use std::collections::HashMap;

use super::Verdicts;
use super::write_index::{Attempt, PointWrites, WriteIndex};
use crate::{Origin, Promise, Read, Reading, Records, State, Time, WriteAnswer};

/// Holds each reading of a survivor against the last that its copy gave of that point.
pub(super) fn check(records: &Records, index: &WriteIndex<'_>, verdicts: &mut Verdicts<'_>) {
    let mut reads: Vec<_> = records.reads.iter().collect();
    reads.sort_by_key(|read| read.call.begun);
    let (mut last, mut first_shown) = (HashMap::new(), HashMap::new());
    for read in reads {
        for reading in read.points.iter().filter(|reading| reading.origin == Origin::Written) {
            let shown_at = reading.value.map(|value| {
                let (copy, now) = (&read.call.copy, read.call.ended);
                let at = first_shown.entry((copy, &reading.point, value.to_bits())).or_insert(now);
                if verdicts.conditions.was_damaged(copy, *at, now) {
                    *at = now;
                }
                *at
            });
            let before = last.insert((&read.call.copy, &reading.point), (read, reading));
            let before = before.filter(|(earlier, _)| earlier.call.ended < read.call.begun);
            if let (State::Survivor, Some((_, before)), Some(writes)) =
                (read.state, before, index.of_point(&reading.point))
            {
                keeps_what_it_showed(read, (reading, shown_at), before, writes, verdicts);
            }
        }
    }
}

/// With the reading comes when its copy first gave that saved value, from its present disk.
fn keeps_what_it_showed(
    read: &Read,
    (reading, shown_at): (&Reading, Option<Time>),
    before: &Reading,
    writes: &PointWrites<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let copy = &read.call.copy;
    let Some(latest) = reading.unsaved.or(reading.value).or(reading.last_known) else { return };
    let own = before.unsaved.and_then(|value| only_write_of(writes, value));
    // One that got no answer may be from before the token, and is dropped if a majority finds that it failed.
    let own = own.filter(|it| {
        it.write.call.copy == *copy
            && (matches!(it.write.answer, WriteAnswer::Unsaved | WriteAnswer::Saved)
                || reading.value.is_none())
    });
    let saved = before.version.as_ref().and_then(|version| writes.with_version(version));
    let Some(shown) = own.or(saved) else { return };
    let (since, until) = (shown.write.call.begun, read.call.ended);
    let conditions = verdicts.conditions;
    if conditions.was_damaged(copy, since, until) || conditions.may_be_given_up(since, until) {
        return;
    }
    // Its own write rightly gives way to a saved one that it had missed.
    let was_missed = shown_at.is_some_and(|at| at > since);
    let is_replaced =
        own.is_some() && !was_missed && Some(latest) == before.value.or(before.last_known);
    let is_older = saved.is_some_and(|saved| match only_write_of(writes, latest) {
        Some(write) => write.version.is_some_and(|version| Some(version) < saved.version),
        None => writes.with_value(latest).next().is_none(),
    });
    let goes_back = latest != shown.value && (is_replaced || is_older);
    verdicts.test(Promise::G6, until, !goes_back, || {
        format!("the survivor {copy} has {} = {latest}, after {}", reading.point, shown.value)
    });
}

fn only_write_of<'a>(writes: &'a PointWrites<'a>, value: f64) -> Option<&'a Attempt<'a>> {
    let mut all = writes.with_value(value);
    all.next().filter(|_| all.next().is_none())
}
