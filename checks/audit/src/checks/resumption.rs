//! G4: output resumes within 2 s.
//!
//! It is broken if a gateway logged no cycle during 2 s in which nothing new went wrong, and one
//! majority of copies reached each other and the gateways throughout. One must have caught up,
//! and the rest may be restarting with sound disks.

mod pairs;

use std::time::Duration;

use super::Verdicts;
use crate::conditions::{Conditions, majority};
use crate::output::Output;
use crate::{Fault, FaultKind, GatewayLog, LogRecord, Name, Promise, Records, Run, Time};

const LIMIT: Duration = Duration::from_secs(2);

pub(super) fn check(
    records: &Records,
    run: &Run,
    output: &Output<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    let conditions = verdicts.conditions;
    let no_log = GatewayLog::default();
    for section in records.sections_of(&run.gateways) {
        if section.gateways.len() > 1 {
            pairs::check(records, run, &section, verdicts);
            continue;
        }
        let gateway = section.name();
        let log = records.logs.get(gateway).unwrap_or(&no_log);
        for silence in silences(log, run, |start| conditions.two_leases_after(run, gateway, start))
        {
            let Silence { from, until, .. } = silence;
            if let Some(start) = first_fair_chance(records, conditions, run, gateway, silence) {
                verdicts.fail(Promise::G4, start + LIMIT, || {
                    let ms = (until - from).as_millis();
                    format!(
                        "{gateway} accepted no computed command for {ms} ms from {from}, \
                         though a majority could drive it from {start}"
                    )
                });
            }
        }
    }
    for fault in
        records.faults.iter().filter(|it| output.strikes_holder(it) || output.strikes_a_pair(it))
    {
        let chance = Chance::new(records, conditions, run, fault.surely().0);
        if chance.until <= run.until && run.gateways.iter().any(|g| chance.is_fair(g)) {
            verdicts.pass(Promise::G4);
        }
    }
}

/// A span in which a gateway that was fit to accept cycles accepted none.
#[derive(Clone, Copy)]
struct Silence {
    from: Time,
    until: Time,
    /// Whether it had accepted none since it started.
    is_first: bool,
}

/// The silences of over 2 s. A starting gateway is silent for a lease and then asks around, so its
/// first begins only when it should be `ready`.
fn silences(log: &GatewayLog, run: &Run, ready: impl Fn(Time) -> Time) -> Vec<Silence> {
    let lives = log.lives();
    let mut silences = Vec::new();
    if lives.is_empty() {
        silences.push(Silence { from: ready(run.from), until: run.until, is_first: true });
    }
    for (index, life) in lives.iter().enumerate() {
        let end = lives.get(index + 1).map_or(run.until, |next| next[0].t);
        let mut last = ready(life[0].t);
        let cycles = life.iter().filter(|record| record.is_cycle()).map(|record| record.t);
        for (number, until) in cycles.chain([end]).enumerate() {
            let from = std::mem::replace(&mut last, until);
            silences.push(Silence { from, until, is_first: number == 0 });
        }
    }
    let error = log.clock_error;
    let clip = |silence: Silence| Silence {
        from: run.from.max(silence.from + error),
        until: run.until.min(silence.until - error),
        ..silence
    };
    silences.into_iter().map(clip).filter(|silence| silence.until - silence.from > LIMIT).collect()
}

/// The earliest time in a silence from which output was owed before the silence ended.
fn first_fair_chance(
    records: &Records,
    conditions: &Conditions<'_>,
    run: &Run,
    gateway: &Name,
    silence @ Silence { is_first, .. }: Silence,
) -> Option<Time> {
    let starts = starts_of_chances(conditions, silence);
    (starts.into_iter().map(|start| Chance::new(records, conditions, run, start)))
        .find(|chance| chance.is_fair(gateway) && (!is_first || chance.can_begin(gateway)))
        .map(|chance| chance.from)
}

/// The times in a silence at which the conditions may have come to hold, in order.
fn starts_of_chances(
    conditions: &Conditions<'_>,
    Silence { from, until, .. }: Silence,
) -> Vec<Time> {
    let latest = until - LIMIT;
    let edges = conditions.faults.iter().flat_map(|fault| [fault.surely().0, fault.until]);
    let mut starts: Vec<_> = edges.filter(|t| (from..latest).contains(t)).collect();
    starts.extend(conditions.sighted_within(from, latest).chain([from]));
    // Conditions that end some time after their fault have no edge above.
    starts.push(latest - Duration::from_nanos(1));
    starts.sort_unstable();
    starts
}

/// Two seconds, and the faults that bear on them.
struct Chance<'a> {
    records: &'a Records,
    conditions: &'a Conditions<'a>,
    run: &'a Run,
    from: Time,
    until: Time,
    faults: Vec<&'a Fault>,
}

impl<'a> Chance<'a> {
    fn new(records: &'a Records, conditions: &'a Conditions<'a>, run: &'a Run, from: Time) -> Self {
        let until = from + LIMIT;
        let bears = |fault: &&Fault| match fault.what {
            FaultKind::Token { .. } => fault.from < until && from < conditions.end_of_token(fault),
            _ => fault.overlaps(from, until),
        };
        let faults = conditions.faults.iter().filter(bears).collect();
        Self { records, conditions, run, from, until, faults }
    }

    /// Whether G4's conditions held throughout, for this gateway.
    fn is_fair(&self, gateway: &Name) -> bool {
        self.is_calm_for(gateway) && self.has_majority_for(gateway)
    }

    /// Whether this gateway was fit throughout, and nothing new went wrong.
    fn is_calm_for(&self, gateway: &Name) -> bool {
        !self.conditions.wrong_clocks.overlaps(self.from, self.until)
            && !self.faults.iter().any(|fault| self.is_upset_by(fault))
            && self.is_fit(gateway)
            && !self.settings_may_have_lapsed()
    }

    /// Output stops on purpose once no majority has confirmed the settings for long enough.
    fn settings_may_have_lapsed(&self) -> bool {
        let faults_of = |ago: u64| -> Vec<_> {
            let until = self.until - Duration::from_secs(ago);
            let strikes = |fault: &&Fault| fault.overlaps(until - Duration::from_secs(1), until);
            self.conditions.faults.iter().filter(strikes).collect()
        };
        let is_troubled = |faults: &[&Fault]| {
            self.parts_points_of_copies(faults) && !self.spares_points_of_a_majority(faults)
        };
        // While the point plane still has no majority, it does not matter which faults came before.
        let is_still_so = is_troubled(&self.faults);
        let oldest = self.run.settings_lapse_after().as_secs().max(LIMIT.as_secs() + 1);
        (LIMIT.as_secs()..oldest).map(faults_of).all(|faults| {
            is_troubled(&faults) || is_still_so && !self.spares_points_of_a_majority(&faults)
        })
    }

    /// A gateway that has just started has no state. Unless its holder has kept it, control must not
    /// begin without the saved settings.
    fn can_begin(&self, gateway: &Name) -> bool {
        self.has_kept_its_holder(gateway) || !self.parts_points_of_copies(&self.faults)
    }

    /// Whether the epoch that computed for it last is still obeyed elsewhere.
    fn has_kept_its_holder(&self, gateway: &Name) -> bool {
        let logs = &self.records.logs;
        let mut earlier = logs.get(gateway).into_iter().flat_map(|log| &log.records).rev();
        let last = earlier.find(|record| record.t < self.from && record.is_cycle());
        last.and_then(LogRecord::command).is_some_and(|last| {
            let mut commands = logs.values().flat_map(GatewayLog::commands);
            commands.any(|command| command.epoch == last.epoch && command.t > self.until)
        })
    }

    /// Whether a fault of the point plane alone comes between two copies.
    fn parts_points_of_copies(&self, faults: &[&Fault]) -> bool {
        let copies = &self.run.copies;
        let parts =
            |what: &FaultKind| copies.iter().any(|a| copies.iter().any(|b| what.blocks(a, b)));
        faults.iter().any(|fault| matches!(&fault.what, FaultKind::Points(what) if parts(what)))
    }

    /// Whether a majority hear each other on that plane, and could drive every gateway.
    fn spares_points_of_a_majority(&self, faults: &[&Fault]) -> bool {
        let Run { copies, gateways, .. } = self.run;
        let is_parted = |a: &Name, b: &Name, blocks: fn(&FaultKind, &Name, &Name) -> bool| {
            faults.iter().any(|fault| blocks(&fault.what, a, b) || blocks(&fault.what, b, a))
        };
        let is_cut = |a: &Name, b: &Name| is_parted(a, b, FaultKind::blocks_points);
        let drives =
            |copy: &Name| !gateways.iter().any(|it| is_parted(copy, it, FaultKind::blocks));
        let able = Vec::from_iter(copies.iter().filter(|it| drives(it) && !is_cut(it, it)));
        self.has_clique(&[], &able, &|a, b| !is_cut(a, b))
    }

    fn has_obeyed(&self, gateway: &Name, from: Time, until: Time) -> bool {
        let log = self.records.logs.get(gateway);
        log.is_some_and(|log| log.commands().any(|command| (from..until).contains(&command.t)))
    }

    /// A second failure restarts the count. A node's return does not, and nor does a handover.
    fn is_upset_by(&self, fault: &Fault) -> bool {
        let begins = fault.surely().0 > self.from;
        match &fault.what {
            FaultKind::Token { .. } | FaultKind::Network { severe: true } => true,
            FaultKind::Down(_) | FaultKind::Stalled(_) | FaultKind::Cut { .. } => begins,
            _ => false,
        }
    }

    fn is_fit(&self, node: &Name) -> bool {
        // A gateway obeys nothing that it cannot log. A copy needs its disk only in order to start.
        let is_gateway = self.run.gateways.contains(node);
        !self.faults.iter().any(|fault| {
            fault.what.halts(node)
                || is_gateway && matches!(&fault.what, FaultKind::DiskFull(n) if n == node)
        })
    }

    fn has_working_disk(&self, copy: &Name) -> bool {
        !self.faults.iter().any(|fault| {
            matches!(&fault.what, FaultKind::DiskStalled(of) | FaultKind::DiskFull(of) if of == copy)
        })
    }

    fn are_linked(&self, a: &Name, b: &Name) -> bool {
        !self.faults.iter().any(|fault| fault.what.blocks(a, b) || fault.what.blocks(b, a))
    }

    /// Whether a copy is running on a disk that lacks nothing, with half the gateways there to say
    /// so, and nothing keeps it from fetching the saved writes.
    fn restarts_soundly(&self, copy: &Name) -> bool {
        let hinders = |fault: &&Fault| matches!(fault.what, FaultKind::Points(_));
        // A simulated disk can be lost in the very instant of an answer.
        let last_served = self.conditions.last_served(copy, self.from) - Duration::from_nanos(1);
        // Its silence does not run while its host sleeps.
        let slept = |f: &Fault| f.what.halts(copy) && f.overlaps(self.from, self.until);
        // A gateway with a new disk must have heard the copy serve, and copies report once a second.
        let vouches = |gateway: &&Name| {
            self.are_linked(copy, gateway)
                && !self.conditions.was_damaged(gateway, last_served - self.run.lease(), self.until)
        };
        self.run.restarts_count
            && self.can_stand_in(copy)
            && 2 * self.run.gateways.iter().filter(vouches).count() >= self.run.gateways.len()
            && self.conditions.was_running(copy, self.from, self.until)
            && !self.conditions.faults.iter().any(slept)
            && !self.conditions.was_damaged(copy, last_served, self.until)
            && !self.faults.iter().any(hinders)
    }

    /// On a strict line every gateway must tell a restarting copy the epoch. Its vote is of use only
    /// while the settings in use were confirmed lately, and follows a survivor only with enough that have caught up.
    fn can_stand_in(&self, copy: &Name) -> bool {
        let lapse = self.until - self.run.settings_lapse_after();
        let bears_witness = |gateway: &Name| {
            let is_hindered = |fault: &Fault| {
                let what = &fault.what;
                fault.overlaps(self.from, self.until)
                    && (what.halts(gateway)
                        || what.blocks(copy, gateway)
                        || what.blocks(gateway, copy))
            };
            !self.conditions.faults.iter().any(is_hindered)
                && self.confirmed_cycles(gateway, lapse).next().is_some()
        };
        let follows_token = |fault: &Fault| {
            matches!(&fault.what, FaultKind::Token { survivor, .. } if !self.can_make_up_for(survivor))
                && fault.from < self.until
                && self.run.gateways.iter().any(|gateway| {
                    self.confirmed_cycles(gateway, self.conditions.end_of_token(fault))
                        .next()
                        .is_none()
                })
        };
        !self.conditions.was_running(copy, lapse, self.until)
            && self.run.gateways.iter().all(bears_witness)
            && !self.conditions.faults.iter().any(follows_token)
    }

    /// Whether a survivor and other copies that have caught up meet every majority. They must reach every
    /// node that runs, so that any majority can have them in it. Otherwise see the limit `a-restart-waits-for-a-copy-that-is-in-sync`.
    fn can_make_up_for(&self, survivor: &Name) -> bool {
        let Run { copies, gateways, .. } = self.run;
        let is_at_hand = |copy: &&Name| {
            *copy != survivor
                && self.is_fit(copy)
                && self.is_caught_up(copy)
                && self.has_working_disk(copy)
                && copies
                    .iter()
                    .chain(gateways)
                    .all(|it| !self.is_fit(it) || self.are_linked(copy, it))
        };
        self.run
            .voters_in(self.from, self.until)
            .all(|set| set.iter().filter(is_at_hand).count() + majority(set) >= set.len())
    }

    /// The cycles of a gateway's present life, from that time on, for which a majority had caught
    /// up and no fault of the point plane came between them.
    fn confirmed_cycles(&self, gateway: &Name, since: Time) -> impl Iterator<Item = Time> {
        let records = self.records.logs.get(gateway).into_iter().flat_map(|log| &log.records);
        let cycles = records.rev().filter(|record| record.is_cycle()).map(|record| record.t);
        let is_confirmed = |&t: &Time| {
            let before = t - Duration::from_secs(1);
            let faults: Vec<_> =
                self.conditions.faults.iter().filter(|fault| fault.overlaps(before, t)).collect();
            self.run.is_majority((t, t), |copy| self.conditions.was_caught_up(copy, t, t))
                && !self.parts_points_of_copies(&faults)
        };
        cycles
            .skip_while(|&t| t > self.from)
            .take_while(move |&t| t >= since && !self.conditions.was_down(gateway, t, self.until))
            .filter(is_confirmed)
    }

    fn has_majority_for(&self, gateway: &Name) -> bool {
        let Run { copies, gateways, .. } = self.run;
        // A gateway that no possible holder reaches is as good as dead, and the others must carry on.
        // One that is still driven at the end has a holder, perhaps through a link that came back.
        let is_driven = |g: &Name| self.has_obeyed(g, self.until - LIMIT / 10, self.until);
        let could_drive = |g: &Name, c: &Name| {
            self.are_linked(c, g) && (self.could_be_elected(c) || is_driven(g))
        };
        let is_needed = |g: &&Name| *g == gateway || copies.iter().any(|c| could_drive(g, c));
        let is_able = |copy: &&Name| {
            self.is_fit(copy)
                && (self.is_caught_up(copy) || self.restarts_soundly(copy))
                && gateways.iter().filter(is_needed).all(|g| self.are_linked(copy, g))
        };
        let able = || copies.iter().filter(is_able);
        // A majority that has a restarting copy in it must sync a new ceiling.
        self.has_majority_among(able().filter(|copy| self.is_caught_up(copy)).collect())
            || self.has_majority_among(able().filter(|copy| self.has_working_disk(copy)).collect())
    }

    fn is_caught_up(&self, copy: &Name) -> bool {
        self.conditions.was_caught_up(copy, self.from, self.until)
    }

    fn has_majority_among(&self, able: Vec<&Name>) -> bool {
        // If all of them are restarting, it is a blackout, and they wait a little for the rest.
        able.iter().filter(|copy| self.is_caught_up(copy)).any(|first| {
            let others = able.iter().filter(|c| c != &first && self.are_linked(first, c));
            self.has_clique(&[first], &Vec::from_iter(others.copied()), &|a, b| {
                self.are_linked(a, b)
            })
        })
    }

    fn could_be_elected(&self, copy: &Name) -> bool {
        self.is_majority(|voter| self.are_linked(copy, voter))
    }

    fn is_majority(&self, has: impl Fn(&Name) -> bool) -> bool {
        self.run.is_majority((self.from, self.until), has)
    }

    /// Whether some of these copies are all linked with one another, and make a majority with those `chosen`.
    fn has_clique(
        &self,
        chosen: &[&Name],
        copies: &[&Name],
        are_linked: &dyn Fn(&Name, &Name) -> bool,
    ) -> bool {
        self.is_majority(|it| chosen.contains(&it))
            || copies.iter().enumerate().any(|(index, first)| {
                let linked = copies[index + 1..].iter().filter(|c| are_linked(first, c));
                self.has_clique(
                    &[chosen, &[first]].concat(),
                    &Vec::from_iter(linked.copied()),
                    are_linked,
                )
            })
    }
}
