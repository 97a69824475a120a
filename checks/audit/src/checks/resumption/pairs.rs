//! G4 for a pair: output is owed as long as either gateway could give it.

use super::{Chance, LIMIT, Silence, starts_of_chances};
use crate::checks::Verdicts;
use crate::{Cycles, Name, Promise, Records, Run, Section};

pub(super) fn check(records: &Records, run: &Run, pair: &Section<'_>, verdicts: &mut Verdicts<'_>) {
    let conditions = verdicts.conditions;
    for Cycles { times, clock_error } in pair.cycles() {
        let edges = [&[run.from], &*times, &[run.until]].concat();
        let silences = edges.array_windows().map(|&[last, next]| Silence {
            from: run.from.max(last + clock_error),
            until: run.until.min(next - clock_error),
            is_first: true,
        });
        for silence @ Silence { from, until, .. } in
            silences.filter(|it| it.until - it.from > LIMIT)
        {
            let is_fair = |&start: &_| {
                let chance = Chance::new(records, conditions, run, start);
                pair.gateways.iter().any(|gateway| could_write(&chance, pair, gateway))
            };
            if let Some(start) = starts_of_chances(conditions, silence).into_iter().find(is_fair) {
                verdicts.fail(Promise::G4, start + LIMIT, || {
                    let (name, ms) = (pair.name(), (until - from).as_millis());
                    format!(
                        "{name} and its partner gave no computed command for {ms} ms from {from}, \
                         though a majority could drive one of them from {start}"
                    )
                });
            }
        }
    }
}

fn could_write(chance: &Chance<'_>, pair: &Section<'_>, gateway: &Name) -> bool {
    let lives = chance.records.logs.get(gateway).map(|log| log.lives()).unwrap_or_default();
    let started = lives.iter().map(|life| life[0].t).rfind(|&start| start < chance.until);
    let ready = started.map(|start| chance.conditions.two_leases_after(chance.run, gateway, start));
    ready.is_some_and(|ready| ready <= chance.from)
        && pair.devices().all(|(device, _)| chance.are_linked(gateway, device))
        && chance.is_fair(gateway)
        && chance.can_begin(gateway)
}
