//! Keeps the records of a run. `baton_audit` judges the guarantees from them, and a few more things
//! are checked here that only a simulator can see.

mod calls;
mod control;
mod devices;
mod forces;
mod halts;
mod logs;
mod machinery;
mod pairs;
mod prefix;
mod reference;
mod scrutiny;
mod two_writers;
mod units;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use baton_audit::{Call, Fault, FaultKind, Name, Records, Report, Run, State, Time};
use baton_lease::Terms;
use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, NodeId, PointId, PointKind};

use self::calls::Exchange;
pub use self::calls::{Answer, CallId};
pub(crate) use self::calls::{Asked, Dose};
use self::control::Control;
pub use self::control::{Accepted, Compared};
use self::scrutiny::Scrutiny;
use crate::setup::Tank;
use crate::{Damage, FaultId, Tally};

/// Of a long recipe, only this many points are read.
const MOST_WATCHED: usize = 6;

/// How a run went.
#[derive(Debug)]
pub struct Verdict {
    /// Everything that was wrong, in words.
    pub violations: Vec<String>,
    /// The audit's findings.
    pub report: Report,
    /// How often each path was reached.
    pub tally: Tally,
    /// What was compared with the reference controller.
    pub compared: Compared,
    /// The run in words, in the detail that was asked for.
    pub trace: String,
    /// When it ended.
    pub lasted: Time,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}{}", self.trace, self.report)?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION {violation}"))
    }
}

pub(crate) struct Judge {
    line: Arc<Line>,
    records: Records,
    violations: Vec<(Time, String)>,
    two_writers: two_writers::TwoWriters,
    watched: Vec<PointId>,
    names: BTreeMap<PointId, Name>,
    exchanges: Vec<Exchange>,
    /// Every force that was asked for, and when.
    forces: Vec<(Time, baton_model::Force)>,
    control: Control,
    units: units::Units,
    halted: halts::Halted,
    scrutiny: Option<Scrutiny>,
    outages: BTreeMap<NodeId, FaultId>,
    windows: BTreeMap<GatewayId, Epoch>,
    /// Each pair's last command, by section.
    written: BTreeMap<GatewayId, pairs::Written>,
    /// When each life of a gateway first told a copy that it was ready.
    readied: BTreeMap<(GatewayId, baton_model::BootId), Time>,
    pulses: BTreeMap<GatewayId, devices::Pulse>,
    /// Those that were on time by their gateway's clock, and have been judged so.
    unconfirmed_doses: BTreeSet<baton_model::ActionId>,
    /// By gateway.
    machinery: Vec<machinery::Machinery>,
    /// Each token's epoch, with each gateway that it leaves out.
    left_out: BTreeSet<(Epoch, GatewayId)>,
    /// Disks that have been damaged, and not yet been made good by their nodes.
    damaged: BTreeMap<NodeId, Damage>,
    /// Those of them that are old, as every gateway's disk shows. They excuse no more than lost ones.
    known_old: BTreeSet<NodeId>,
    /// From when on a saved write may rightly be gone.
    beyond_assumptions: Option<Time>,
    /// From when on an old disk may have passed for a sound one, or the disks that knew of a token are lost.
    misled_since: Time,
    /// When a reseed may have given up writes, each time with the last call that had begun.
    given_up: Vec<(Time, CallId)>,
    /// Until when a token may reseed the line.
    reseeds_until: Time,
    voters: Vec<baton_audit::Voters>,
}

impl Judge {
    pub fn new(line: Arc<Line>, tanks: &[Tank], scrutinises: bool) -> Self {
        let watched = tanks.iter().flat_map(|tank| {
            let recipe = tank.recipe.iter().step_by(tank.recipe.len().div_ceil(MOST_WATCHED));
            [&tank.station, &tank.temperature, &tank.valve_output].into_iter().chain(recipe)
        });
        let watched: Vec<_> = watched.copied().collect();
        Self {
            records: Records::new(line.name.as_str()),
            violations: Vec::new(),
            two_writers: Default::default(),
            names: watched.iter().map(|&id| (id, Name::new(line.catalog.point(id).name))).collect(),
            watched,
            exchanges: Vec::new(),
            forces: Vec::new(),
            control: Control::new(&line, tanks),
            units: units::Units::default(),
            halted: halts::Halted::new(&line),
            scrutiny: scrutinises.then(Scrutiny::default),
            outages: BTreeMap::new(),
            windows: BTreeMap::new(),
            written: BTreeMap::new(),
            readied: BTreeMap::new(),
            pulses: BTreeMap::new(),
            unconfirmed_doses: BTreeSet::new(),
            machinery: tanks.iter().map(|_| machinery::Machinery::default()).collect(),
            left_out: BTreeSet::new(),
            damaged: BTreeMap::new(),
            known_old: BTreeSet::new(),
            beyond_assumptions: None,
            misled_since: Time::NEVER,
            given_up: Vec::new(),
            reseeds_until: Time(0),
            voters: Vec::new(),
            line,
        }
    }

    pub fn accuse(&mut self, t: Time, what: String) {
        self.violations.push((t, what));
    }

    pub fn watched(&self) -> &[PointId] {
        &self.watched
    }

    pub fn fault_begins(&mut self, t: Time, what: FaultKind) -> FaultId {
        self.record_fault(t, Time::NEVER, what)
    }

    pub fn fault_ends(&mut self, t: Time, id: FaultId) {
        self.records.faults[id.0].until = t;
    }

    /// A clog passes for a cut, unless it delivers the words of a sender that has since been halted.
    /// The audit would take that sender to have been unheard throughout.
    pub fn was_only_a_delay(&mut self, clog: FaultId) {
        let what = &mut self.records.faults[clog.0].what;
        if matches!(what, FaultKind::Cut { .. }) {
            *what = FaultKind::Network { severe: true };
        }
    }

    pub fn node_stopped(&mut self, t: Time, node: NodeId) {
        let outage = self.fault_begins(t, FaultKind::Down(self.name(node)));
        self.outages.insert(node, outage);
    }

    pub fn node_rebooted(&mut self, t: Time, node: NodeId) {
        self.record_fault(t, t, FaultKind::Rebooted(self.name(node)));
    }

    pub fn node_started(&mut self, t: Time, node: NodeId, boot: BootId) {
        if let Some(outage) = self.outages.remove(&node) {
            self.fault_ends(t, outage);
        }
        match node {
            NodeId::Copy(copy) => {
                for scrutiny in self.scrutiny.iter_mut() {
                    scrutiny.started(copy);
                }
                self.records.statuses.push((self.call(copy, t, t), State::CatchingUp))
            }
            NodeId::Gateway(gateway) => self.log_start(t, gateway, boot),
        }
    }

    pub fn state_seen(&mut self, t: Time, copy: CopyId, state: State) {
        self.records.statuses.push((self.call(copy, t, t), state));
        if state == State::Serving {
            self.disk_mended(copy.into());
        }
    }

    /// Whether there is one that the gateways' disks do not show to be old.
    pub fn has_a_copy_with_an_old_disk(&self) -> bool {
        let is_old = |(node, damage)| matches!((node, damage), (&NodeId::Copy(_), &Damage::Old));
        self.damaged.iter().filter(|(node, _)| !self.known_old.contains(node)).any(is_old)
    }

    pub fn clock_stepped(&mut self, t: Time, node: NodeId, ms: i64) {
        self.record_fault(t, t, FaultKind::ClockStep { node: self.name(node), ms });
    }

    /// A gateway's silent start does not run while its host sleeps, so it may begin only now.
    pub fn woke_while_starting(&mut self, t: Time, node: NodeId) {
        self.record_fault(t, t + self.line.timing.lease * 2, FaultKind::Stalled(self.name(node)));
    }

    pub fn voters_proposed(&mut self, from: Time, voters: baton_model::Copies) {
        let copies = voters.iter().map(|it| self.name(it)).collect();
        self.voters.push(baton_audit::Voters { from, until: Time::NEVER, copies });
    }

    pub fn voters_retired(&mut self, t: Time, number: u32) {
        self.voters[number as usize].until = t;
    }

    pub fn handover_ordered(&mut self, t: Time, copy: CopyId) {
        self.record_fault(t, t, FaultKind::Handover(self.name(copy)));
    }

    /// Returns whether this takes the run beyond the guarantees' assumptions.
    pub fn token_granted(&mut self, t: Time, terms: &Terms) -> bool {
        let named = |gateway| terms.stamps.iter().any(|&(named, _)| named == gateway);
        let left_out = self.line.roster().gateway_ids().filter(|&gateway| !named(gateway));
        self.left_out.extend(left_out.clone().map(|gateway| (terms.epoch, gateway)));
        let token = FaultKind::Token {
            survivor: self.name(terms.epoch.owner()),
            without: left_out.map(|gateway| self.name(gateway)).collect(),
            reseed: terms.reseed,
        };
        self.record_fault(t, t + terms.duration, token);
        if terms.reseed {
            self.reseeds_until = self.reseeds_until.max(t + terms.duration);
            self.give_up_writes(t);
        }
        terms.reseed && self.leave_assumptions(t)
    }

    /// Returns whether this takes the run beyond the guarantees' assumptions.
    pub fn disk_damaged(
        &mut self,
        t: Time,
        node: NodeId,
        damage: Damage,
        is_known_old: bool,
    ) -> bool {
        let is_allowed = self.may_damage(node);
        let may_pass = damage == Damage::Old && !is_known_old;
        let kind = if may_pass { FaultKind::DiskRolledBack } else { FaultKind::DiskLost };
        self.record_fault(t, t, kind(self.name(node)));
        if is_known_old {
            self.known_old.insert(node);
        } else if may_pass || matches!(node, NodeId::Gateway(_)) {
            // The gateways' disks may no longer show it.
            for copy in std::mem::take(&mut self.known_old) {
                self.record_fault(t, t, FaultKind::DiskRolledBack(self.name(copy)));
            }
        }
        // A changed byte does not make an old disk any less old.
        let earlier = self.damaged.get(&node).filter(|_| damage == Damage::Corrupt);
        self.damaged.insert(node, earlier.copied().unwrap_or(damage));
        let is_only_lost = matches!(node, NodeId::Copy(_)) && !self.has_a_copy_with_an_old_disk();
        if !is_allowed && !is_only_lost {
            self.misled_since = self.misled_since.min(t);
        }
        if t < self.reseeds_until {
            self.give_up_writes(t);
        }
        !is_allowed && self.leave_assumptions(t)
    }

    pub fn has_seen_a_reseed(&self) -> bool {
        self.reseeds_until > Time(0)
    }

    pub fn disk_mended(&mut self, node: NodeId) {
        self.damaged.remove(&node);
        self.known_old.remove(&node);
    }

    pub fn damage_of(&self, node: NodeId) -> Option<Damage> {
        self.damaged.get(&node).copied()
    }

    /// The guarantees allow for a minority of the copies' disks, and one gateway's. They allow for no gateway's
    /// between a token that opens a generation and a majority's next command.
    pub fn may_damage(&self, node: NodeId) -> bool {
        let is_copy = |node: &NodeId| matches!(node, NodeId::Copy(_));
        let others = self.damaged.keys().filter(|&n| *n != node && is_copy(n) == is_copy(&node));
        let roster = self.line.roster();
        // Copies that come and go may be three at any time.
        let most = if is_copy(&node) && self.voters.is_empty() {
            roster.copies.len() - roster.copies.majority()
        } else {
            1
        };
        others.count() < most
    }

    pub fn is_beyond_assumptions(&self) -> bool {
        self.beyond_assumptions.is_some()
    }

    /// Everything that was wrong, and the audit's report.
    pub fn conclude(mut self, until: Time) -> (Vec<String>, Report) {
        self.check_setpoints();
        self.check_replies(until);
        self.record_exchanges(until);
        let (roster, timing) = (self.line.roster(), self.line.timing);
        let partners =
            self.line.pairs().map(|[first, second]| (self.name(second), self.name(first)));
        self.records.partners = partners.collect();
        self.records.run = Some(Run {
            from: Time(0),
            until,
            copies: roster.copy_ids().map(|copy| self.name(copy)).collect(),
            gateways: roster.gateway_ids().map(|gateway| self.name(gateway)).collect(),
            lease_ms: timing.lease.as_millis() as u64,
            action_deadline_ms: timing.action_deadline.as_millis() as u64,
            max_settings_age_ms: timing.max_settings_age.as_millis() as u64,
            restarts_count: self.restarts_count(),
            voters: std::mem::take(&mut self.voters),
        });
        let report = self.records.judge();
        let broken = report.verdicts.iter().flat_map(|(promise, verdict)| {
            verdict.evidence.iter().map(move |evidence| format!("{promise:?} {evidence}"))
        });
        let mut violations = Vec::from_iter(broken.chain(report.flaws.clone()));
        for (t, what) in &self.violations {
            if !self.two_writers.explain(*t, what, timing.lease) {
                violations.push(format!("{t}: {what}"));
            }
        }
        (violations, report)
    }

    fn restarts_count(&self) -> bool {
        let Line { catalog, catch_up_rate, timing, .. } = &*self.line;
        let written = catalog.range_of(PointKind::Written).len() as f64;
        let fetching = catch_up_rate.map_or(0.0, |rate| written / f64::from(rate));
        fetching <= timing.lease.as_secs_f64() / 2.0
    }

    fn leave_assumptions(&mut self, t: Time) -> bool {
        let is_first = self.beyond_assumptions.is_none();
        self.beyond_assumptions.get_or_insert(t);
        is_first
    }

    /// Whether a copy's clock has been too fast, or a gateway's too slow, within the life of a lease.
    fn may_have_unsafe_clock(&self, t: Time) -> bool {
        let is_copy = |node: &Name| self.line.copies.iter().any(|copy| copy.name == *node);
        let timing = self.line.timing;
        let (bound, lease) =
            (f64::from(timing.drift_percent), timing.on_another_clock(timing.lease));
        let is_within = |fault: &Fault, span| t <= fault.until || t - fault.until <= span;
        self.records.faults.iter().any(|fault| match &fault.what {
            FaultKind::ClockStep { node, ms } => {
                (*ms > 0) == is_copy(node)
                    && is_within(fault, lease + crate::ms(ms.min(&0).unsigned_abs()))
            }
            FaultKind::ClockRate { node, percent } => {
                (if is_copy(node) { *percent > bound } else { *percent < -bound })
                    && is_within(fault, lease)
            }
            _ => false,
        })
    }

    fn record_fault(&mut self, from: Time, until: Time, what: FaultKind) -> FaultId {
        self.records.faults.push(Fault { from, until, slack_ms: 0, what });
        FaultId(self.records.faults.len() - 1)
    }

    fn call(&self, copy: CopyId, begun: Time, ended: Time) -> Call {
        Call { copy: self.name(copy), begun, ended }
    }

    fn name(&self, node: impl Into<NodeId>) -> Name {
        Name::new(self.line.name_of(node))
    }
}
