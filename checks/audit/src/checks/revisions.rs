//! G11: gateways go from revision to revision, forward, and run what each revision says.

use std::collections::BTreeMap;

use super::Verdicts;
use crate::{Apply, ApplyAnswer, GatewayLog, LogEvent, Name, Promise, Records, Time};

/// One accepted cycle that names its revision.
struct Cycle<'a> {
    t: Time,
    revision: u64,
    actuators: &'a [Name],
    values: &'a [f32],
}

pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    let mut candidates = BTreeMap::<u64, Vec<&Apply>>::new();
    for apply in &records.applies {
        let possible = Some(apply).filter(|apply| apply.answer != ApplyAnswer::Refused);
        candidates.entry(apply.revision).or_default().extend(possible);
    }
    candidates.values_mut().for_each(|rivals| keep_the_winner(rivals, verdicts));
    for (gateway, log) in &records.logs {
        revisions_never_fall(gateway, log, verdicts);
        nothing_older_runs_afterwards(gateway, log, &records.applies, verdicts);
        for cycle in cycles(log) {
            if let Some(rivals) = candidates.get_mut(&cycle.revision) {
                was_computed_by_one_of(rivals, gateway, &cycle, verdicts);
            }
        }
    }
}

/// Goes by the order of the log, across the gateway's lives.
fn revisions_never_fall(gateway: &Name, log: &GatewayLog, verdicts: &mut Verdicts<'_>) {
    for (last, next) in cycles(log).zip(cycles(log).skip(1)) {
        let (old, new) = (last.revision, next.revision);
        if old != new {
            verdicts.test(Promise::G11, next.t, new > old, || {
                format!("{gateway} accepted revision {new} after revision {old}")
            });
        }
    }
}

/// Of several who ask for one number, at most one is told that the line runs it.
fn keep_the_winner(rivals: &mut Vec<&Apply>, verdicts: &mut Verdicts<'_>) {
    let winners: Vec<_> =
        rivals.iter().copied().filter(|a| a.answer == ApplyAnswer::Running).collect();
    if let [.., last] = winners[..] {
        verdicts.test(Promise::G11, last.ended, winners.len() == 1, || {
            format!(
                "{} applies were each told that they made revision {}",
                winners.len(),
                last.revision
            )
        });
        *rivals = winners;
    }
}

fn nothing_older_runs_afterwards(
    gateway: &Name,
    log: &GatewayLog,
    applies: &[Apply],
    verdicts: &mut Verdicts<'_>,
) {
    let cycles: Vec<_> = cycles(log).collect();
    for apply in applies.iter().filter(|apply| apply.answer == ApplyAnswer::Running) {
        let after = cycles.partition_point(|cycle| cycle.t - log.clock_error <= apply.ended);
        if let Some(Cycle { t, revision, .. }) = cycles.get(after) {
            verdicts.test(Promise::G11, *t, *revision >= apply.revision, || {
                let told = apply.revision;
                format!("{gateway} accepted revision {revision} after a client was told of {told}")
            });
        }
    }
}

/// Each cycle narrows down whose revision has this number, so two that differ cannot both pass.
fn was_computed_by_one_of(
    rivals: &mut Vec<&Apply>,
    gateway: &Name,
    cycle: &Cycle<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let fits = |apply: &&Apply| {
        let mut outputs = cycle.actuators.iter().zip(cycle.values);
        outputs.all(|(name, value)| apply.marks.get(name).is_none_or(|mark| mark == value))
    };
    let fitting: Vec<_> = rivals.iter().copied().filter(fits).collect();
    verdicts.test(Promise::G11, cycle.t, !fitting.is_empty(), || {
        let why = if rivals.is_empty() { "was refused" } else { "gives other outputs" };
        format!("{gateway} accepted a cycle of revision {}, which {why}", cycle.revision)
    });
    if !fitting.is_empty() {
        *rivals = fitting;
    }
}

fn cycles(log: &GatewayLog) -> impl Iterator<Item = Cycle<'_>> {
    let mut actuators = &[][..];
    log.records.iter().filter_map(move |record| match &record.event {
        LogEvent::Start { actuators: names, .. } => {
            actuators = names;
            None
        }
        LogEvent::Cycle { revision, values, .. } => {
            Some(Cycle { t: record.t, revision: (*revision)?, actuators, values })
        }
        _ => None,
    })
}
