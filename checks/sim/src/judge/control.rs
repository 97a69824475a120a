//! Checks of what holders compute and send, which no record shows.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use baton_audit::{FaultKind, Time};
use baton_line::{Command, Record, Scan, StateId, Trace};
use baton_model::{BootId, Epoch, GatewayId, Gateways, Line, Now, PointId};
use baton_points::Version;

use super::calls::Exchange;
use super::reference::Reference;
use super::{Asked, CallId, Judge};
use crate::setup::{MOTOR, PUMP, SPAN, STATION, Tank, VALVE};

/// How far a takeover or an approximate start may move a loop's output, in percent of span.
const MOST_BUMP: f32 = 1.0;
/// How fast the integral moves that output, with the flow ten percent below its setpoint.
const CREEP_PER_S: f32 = 1.0;

/// A pair's state is promised to a new holder while it is under a second old. That counts from its scan, on other clocks.
const YOUNG_STATE: Duration = Duration::from_millis(600);
/// A switch may be under way for so long.
const LONGEST_SWITCH: Duration = Duration::from_secs(2);

/// A stamp counts whole microseconds, and an input's age does not.
const STAMP_RESOLUTION: Duration = Duration::from_micros(1);

/// A computed command that a gateway accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Accepted {
    /// When.
    pub t: Time,
    /// In which epoch, which names the holder.
    pub epoch: Epoch,
    /// By which gateway of a pair.
    pub writer: GatewayId,
    /// The value of the gateway's hand station that its outputs stand for.
    pub station: f64,
    /// The number of the revision that computed it.
    pub revision: u32,
}

/// How much was compared with the reference controller. A run that compared nothing proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Compared {
    /// Outputs, each bit for bit.
    pub outputs: u64,
    /// How often a gateway went on exactly from one epoch's state to another's.
    pub takeovers: u64,
    /// How often one that had been driven began again from the blank state.
    pub approximate_starts: u64,
}

impl AddAssign for Compared {
    fn add_assign(&mut self, other: Self) {
        self.outputs += other.outputs;
        self.takeovers += other.takeovers;
        self.approximate_starts += other.approximate_starts;
    }
}

pub(super) struct Control {
    compared: Compared,
    references: Vec<Reference>,
    stations: Vec<PointId>,
    setpoints: Vec<PointId>,
    accepted: Vec<Option<Accepted>>,
    /// Each gateway's last computed outputs.
    outputs: Vec<Vec<f32>>,
    elected_at: BTreeMap<Epoch, Time>,
    fenced_at: BTreeMap<Epoch, Time>,
    /// By section, when a holder last began a switch.
    switched_at: BTreeMap<GatewayId, Time>,
    /// The pairs that two holders have driven at once, each through one gateway, since a clock was far out.
    /// No one controller can be compared with that, and neither G9 nor G10 is promised there.
    forked: Gateways,
    /// When each epoch first computed from each write of each hand station. Call 0 is its initial value.
    /// A step from an exact state counts only once its holder's points have been refreshed.
    uses: BTreeMap<(Epoch, GatewayId, CallId), Time>,
}

impl Control {
    pub fn new(line: &Arc<Line>, tanks: &[Tank]) -> Self {
        Self {
            compared: Compared::default(),
            references: line.sections().map(|id| Reference::new(line.clone(), id)).collect(),
            stations: tanks.iter().map(|tank| tank.station).collect(),
            setpoints: tanks.iter().map(|tank| tank.setpoint).collect(),
            accepted: vec![None; tanks.len()],
            outputs: vec![Vec::new(); tanks.len()],
            elected_at: BTreeMap::new(),
            fenced_at: BTreeMap::new(),
            switched_at: BTreeMap::new(),
            forked: Gateways::default(),
            uses: BTreeMap::new(),
        }
    }
}

impl Judge {
    pub fn elected(&mut self, t: Time, epoch: Epoch) {
        self.control.elected_at.entry(epoch).or_insert(t);
    }

    pub fn fence_sent(&mut self, t: Time, epoch: Epoch) {
        self.control.fenced_at.entry(epoch).or_insert(t);
    }

    pub fn switched(&mut self, t: Time, to: GatewayId) {
        self.control.switched_at.insert(self.line.section_of(to), t);
        self.control.references[self.line.section_of(to).index()].switched();
    }

    pub fn compared(&self) -> Compared {
        self.control.compared
    }

    pub fn last_accepted(&self, gateway: GatewayId) -> Option<Accepted> {
        self.control.accepted[self.line.section_of(gateway).index()]
    }

    /// The gateway has the last word, but a holder must also stop by itself, on its own clock.
    pub fn command_issued(&mut self, t: Time, (boot, now): (BootId, Now), command: &Command) {
        let lease = &command.proof.certificate.body;
        if lease.asked.age(boot, now.local).is_some_and(|age| age >= self.line.timing.lease) {
            self.accuse(
                t,
                format!("late command: epoch {} issued one after its lease", lease.epoch),
            );
        }
    }

    pub fn scan_sent(&mut self, t: Time, gateway: GatewayId, scan: &Scan) {
        self.control.references[self.line.section_of(gateway).index()].scanned(t, scan);
    }

    pub fn revision_chosen(&mut self, line: Arc<Line>) {
        self.control.references.iter_mut().for_each(|reference| reference.learn(line.clone()));
    }

    pub(super) fn forget_state(&mut self, gateway: GatewayId) {
        self.control.references[gateway.index()].restarted();
    }

    pub fn stepped(&mut self, t: Time, trace: Trace) {
        let (gateway, id) = (trace.gateway, trace.id);
        let owes_every_write = trace.is_refreshed || trace.parent.is_none();
        match self.control.references[gateway.index()].stepped(trace) {
            Ok(state) if owes_every_write => {
                let call = CallId(station_value(&state.outputs(STATION + 1)) as usize);
                self.control.uses.entry((id.epoch, gateway, call)).or_insert(t);
            }
            Ok(_) => {}
            Err(what) => return self.accuse(t, what),
        }
        self.check_remote_ages(t, gateway, id);
    }

    /// `before` is where the devices stand before the record takes effect.
    pub(super) fn watch_outputs(
        &mut self,
        t: Time,
        writer: GatewayId,
        record: &Record,
        before: &[f32],
    ) {
        let gateway = self.line.section_of(writer);
        let Record::Cycle {
            epoch,
            cycle,
            input_age,
            ref values,
            is_approximate: is_announced,
            revision,
        } = *record
        else {
            return;
        };
        let accepted = Accepted { t, epoch, writer, station: station_value(values), revision };
        let last = self.control.accepted[gateway.index()].replace(accepted);
        let is_rival = last.is_some_and(|last| last.writer != writer && last.epoch > epoch);
        if is_rival && self.has_had_unsafe_clock {
            self.control.forked.insert(gateway);
        }
        if self.control.forked.contains(gateway) {
            return;
        }
        self.check_step_ages(t, gateway, StateId { epoch, cycle, revision }, input_age);
        let name = self.name(gateway);
        let is_owed_state = last.is_some_and(|last| self.is_owed_state(gateway, last, accepted));
        let id = StateId { epoch, cycle, revision };
        let obeyed = self.control.references[gateway.index()].obeyed(id, is_owed_state);
        let (expected, is_approximate) = match obeyed {
            Ok(obeyed) => obeyed,
            Err(what) => return self.accuse(t, format!("{what} at {name}")),
        };
        if is_approximate != is_announced && last.is_some() && !self.is_beyond_assumptions() {
            self.accuse(
                t,
                format!("G9: {name} logs {is_announced} for whether its start was approximate"),
            );
        }
        // The gateway puts a running dose in place of the pump's output.
        let mut positions = (0..values.len()).filter(|&at| at != PUMP);
        self.control.compared += Compared {
            outputs: positions.clone().count() as u64,
            takeovers: (!is_approximate && last.is_some_and(|last| last.epoch != epoch)).into(),
            approximate_starts: (is_approximate && last.is_some()).into(),
        };
        if let Some(at) = positions.find(|&at| values[at].to_bits() != expected[at].to_bits()) {
            let (got, expected) = (values[at], expected[at]);
            self.accuse(t, format!("G9: {name}'s output {at} is {got}, and not {expected}"));
        }
        let bump = (values[VALVE] - before[VALVE]).abs();
        if bump > self.most_bump(gateway, last.filter(|_| !is_approximate), accepted) {
            self.accuse(t, format!("bump: epoch {epoch} moved {name}'s valve by {bump:.1}%"));
        }
        if let Some(last) = last.filter(|_| !is_approximate) {
            self.check_station(t, gateway, last.station, accepted.station);
        }
        let was = std::mem::replace(&mut self.control.outputs[gateway.index()], values.clone());
        // One whose device was out of reach may have been running all along.
        if self.line.motors.len() > gateway.index()
            && was.get(MOTOR) == Some(&0.0)
            && before[MOTOR] == 0.0
            && values[MOTOR] > 0.0
        {
            self.check_start(t, gateway);
        }
    }

    /// Whether a pair has no excuse for losing its state: one writer goes on, soon, with no switch or token about.
    fn is_owed_state(&self, section: GatewayId, last: Accepted, next: Accepted) -> bool {
        let switched_at = self.control.switched_at.get(&section);
        // A report says how old the state was, and may itself be as old as the holder's first fence.
        let fenced_at =
            self.control.fenced_at.get(&next.epoch).filter(|_| last.epoch != next.epoch);
        last.writer == next.writer
            && (next.t - last.t) + fenced_at.map_or(Duration::ZERO, |&at| next.t - at) < YOUNG_STATE
            && switched_at.is_none_or(|&at| next.t - at > LONGEST_SWITCH)
            && !last.epoch.is_token()
            && !next.epoch.is_token()
            && self.clocks_have_kept_the_margin()
    }

    /// The reference runs control's own code, and would share a bump that lay in it.
    fn most_bump(&self, gateway: GatewayId, last: Option<Accepted>, next: Accepted) -> f32 {
        let Some(last) = last else { return MOST_BUMP };
        let setpoint = self.control.setpoints[gateway.index()];
        let retunes =
            |it: &Exchange| matches!(&it.asked, Asked::Write(points) if points.contains(&setpoint));
        let is_unchanged = (last.epoch, last.writer) == (next.epoch, next.writer);
        if is_unchanged || self.exchanges.iter().any(retunes) {
            return f32::INFINITY;
        }
        MOST_BUMP + CREEP_PER_S * (next.t - last.t).as_secs_f32()
    }

    /// G10. A step whose own command was lost is committed by a later one only while its scan is young.
    fn check_step_ages(&mut self, t: Time, gateway: GatewayId, id: StateId, input_age: Duration) {
        let age = input_age + self.control.references[gateway.index()].reach_back(id);
        if age > self.line.timing.max_input_age + STAMP_RESOLUTION {
            self.accuse(t, format!("G10: {id:?} committed a step whose scan was {age:?} old"));
        }
    }

    /// G10. The other gateway did read that value, no longer ago than an input may be.
    fn check_remote_ages(&mut self, t: Time, gateway: GatewayId, id: StateId) {
        let since = Time(0) + (t - Time(0)).saturating_sub(self.line.timing.max_input_age);
        let references = &self.control.references;
        let is_old = |&(point, of, value): &(PointId, GatewayId, f32)| {
            !references[of.index()].has_read(point, value, since)
        };
        let old = references[gateway.index()].remote_readings(id).into_iter().find(is_old);
        if let Some((point, ..)) = old.filter(|_| self.clocks_have_kept_the_margin()) {
            self.accuse(t, format!("G10: {id:?} used an old reading of {point:?} as good"));
        }
    }

    /// From an exact state, a saved setting never gives way to an earlier one.
    fn check_station(&mut self, t: Time, gateway: GatewayId, before: f64, after: f64) {
        let [before, after] = [before, after].map(|value| self.version_of(CallId::of_value(value)));
        if let Some((before, after)) = before.zip(after).filter(|(before, after)| after < before)
            && !self.is_beyond_assumptions()
        {
            let name = self.name(gateway);
            self.accuse(t, format!("old setpoint: {name} went from {before} back to {after}"));
        }
    }

    /// A motor starts only on an order that was given within its deadline.
    pub(super) fn check_start(&mut self, t: Time, gateway: GatewayId) {
        let timing = self.line.timing;
        // It may wait two seconds more for a sensor in doubt, and then for its command to arrive.
        let longest = timing
            .on_another_clock(timing.action_deadline + crate::ms(2_000) + timing.max_input_age * 2);
        let command = self.line.motors[gateway.index()].command;
        let mut recent = self.exchanges.iter().rev().take_while(|asked| t - asked.begun <= longest);
        let is_order =
            |it: &Exchange| matches!(&it.asked, Asked::Write(points) if points.contains(&command));
        if !recent.any(is_order) && self.clocks_have_kept_the_margin() {
            self.accuse(t, format!("late order: {}'s motor started unasked", self.name(gateway)));
        }
    }

    pub(super) fn clocks_have_kept_the_margin(&self) -> bool {
        self.records.faults.iter().all(|fault| match fault.what {
            FaultKind::ClockRate { percent, .. } => {
                percent.abs() <= self.line.timing.drift_percent.into()
            }
            FaultKind::ClockStep { .. } => false,
            _ => true,
        })
    }

    /// The version under which a write of a hand station was saved, if it was.
    fn version_of(&self, call: CallId) -> Option<Version> {
        match call {
            CallId(0) => Some(Version::INITIAL),
            _ => self.answer(call)?.saved(),
        }
    }

    /// No majority's epoch computes from a setpoint older than one saved before it was elected.
    pub(super) fn check_setpoints(&mut self) {
        for ((epoch, gateway, call), t) in std::mem::take(&mut self.control.uses) {
            let is_excused = self.beyond_assumptions.is_some_and(|since| since <= t);
            let Some(&elected) = self.control.elected_at.get(&epoch).filter(|_| !is_excused) else {
                continue;
            };
            let used = self.version_of(call);
            let owed = self.saved_before(elected, self.control.stations[gateway.index()]);
            if let Some((used, owed)) = used.zip(owed).filter(|(used, owed)| used < owed) {
                let what = format!("epoch {epoch} computed from {used}, not {owed}");
                self.accuse(t, format!("old setpoint: {what}"));
            }
        }
    }

    fn saved_before(&self, t: Time, point: PointId) -> Option<Version> {
        let saved = self.exchanges.iter().filter_map(|exchange| {
            match (&exchange.asked, exchange.answer?) {
                (Asked::Write(points), (at, answer)) if at < t && points.contains(&point) => {
                    answer.saved()
                }
                _ => None,
            }
        });
        saved.max()
    }
}

fn station_value(outputs: &[f32]) -> f64 {
    (f64::from(outputs[STATION]) / 100.0 * SPAN).round()
}
