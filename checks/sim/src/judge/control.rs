//! Checks of what holders compute and send, which no record shows.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use baton_audit::{FaultKind, Time};
use baton_control::Sample;
use baton_line::{Command, Record, StateId, Trace};
use baton_model::{BootId, Epoch, GatewayId, Line, NodeId, Now, PointId};
use baton_points::Version;

use super::calls::Exchange;
use super::prefix::Prefix;
use super::reference::Reference;
use super::{Asked, CallId, Judge};
use crate::field::Devices;
use crate::setup::{MOTOR, PUMP, SPAN, STATION, Tank, VALVE};

/// How far a takeover or an approximate start may move a loop's output, in percent of span.
pub(super) const MOST_BUMP: f32 = 1.0;
/// How fast the integral moves that output, with the flow ten percent below its setpoint.
pub(super) const CREEP_PER_S: f32 = 1.0;

/// A reading is dated by what its gateway's clock has counted since a command, a lease ago at most.
const DATED_FOR: Duration = Duration::from_millis(1_500);

/// A stamp counts whole microseconds, and an input's age does not.
const STAMP_RESOLUTION: Duration = Duration::from_micros(1);

/// A computed command that a gateway accepted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Accepted {
    /// When.
    pub t: Time,
    /// In which epoch, which names the holder.
    pub epoch: Epoch,
    /// The value of the gateway's hand station that its outputs stand for.
    pub station: f64,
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
    /// Commands in which a force ran a motor.
    pub forced: u64,
}

impl AddAssign for Compared {
    fn add_assign(&mut self, other: Self) {
        self.outputs += other.outputs;
        self.takeovers += other.takeovers;
        self.approximate_starts += other.approximate_starts;
        self.forced += other.forced;
    }
}

pub(super) struct Control {
    compared: Compared,
    references: Vec<Reference>,
    pub prefix: Prefix,
    stations: Vec<PointId>,
    setpoints: Vec<PointId>,
    accepted: Vec<Option<Accepted>>,
    /// The last of those that reached the loop's valve, unless control has since begun again.
    delivered: Vec<Option<Accepted>>,
    /// Until one has, how far the integral has moved that output in the commands that missed it.
    crept: Vec<f32>,
    /// Each gateway's last computed outputs.
    outputs: Vec<Vec<f32>>,
    elected_at: BTreeMap<Epoch, Time>,
    /// When each epoch first computed from each write of each hand station. Call 0 is its initial value.
    /// A step from an exact state counts only once its holder's points have been refreshed.
    uses: BTreeMap<(Epoch, GatewayId, CallId), Time>,
}

impl Control {
    pub fn new(line: &Line, tanks: &[Tank]) -> Self {
        Self {
            compared: Compared::default(),
            references: line.roster().gateway_ids().map(|id| Reference::new(line, id)).collect(),
            prefix: Prefix::new(line),
            stations: tanks.iter().map(|tank| tank.station).collect(),
            setpoints: tanks.iter().map(|tank| tank.setpoint).collect(),
            accepted: vec![None; tanks.len()],
            delivered: vec![None; tanks.len()],
            crept: vec![0.0; tanks.len()],
            outputs: vec![Vec::new(); tanks.len()],
            elected_at: BTreeMap::new(),
            uses: BTreeMap::new(),
        }
    }
}

impl Judge {
    pub fn elected(&mut self, t: Time, epoch: Epoch) {
        self.control.elected_at.entry(epoch).or_insert(t);
    }

    pub(super) fn elections(&self) -> impl Iterator<Item = (Epoch, Time)> {
        self.control.elected_at.iter().map(|(&epoch, &t)| (epoch, t))
    }

    /// A node is about to go to this line from the revision of that number.
    pub fn revision_prepared(
        &mut self,
        t: Time,
        node: NodeId,
        from: u64,
        line: &std::sync::Arc<Line>,
    ) {
        for it in self.control.references.iter_mut() {
            it.add_revision(node, from, line);
        }
        self.control.prefix.add_revision(&self.line, line);
        self.note_units(t, line);
    }

    pub fn revision_obeyed(&self, section: GatewayId) -> u64 {
        self.control.references[section.index()].revision
    }

    pub fn setting_in_use(&self, section: GatewayId, point: PointId) -> Option<f64> {
        self.control.references[section.index()].read(&self.line, point)
    }

    pub fn compared(&self) -> Compared {
        self.control.compared
    }

    pub fn last_accepted(&self, gateway: GatewayId) -> Option<Accepted> {
        self.control.accepted[self.line.section_of(gateway).index()]
    }

    pub fn turn_announced(&mut self, gateway: GatewayId, turn: baton_lease::Turn) {
        self.control.references[self.line.section_of(gateway).index()].announced(turn);
    }

    /// The gateway has the last word, but a holder must also stop by itself, on its own clock.
    pub fn command_issued(&mut self, t: Time, (boot, now): (BootId, Now), command: &Command) {
        let lease = &command.proof.certificate.body;
        if let Some(permit) = command.computed.as_ref().and_then(|it| it.permit.as_ref()) {
            let (id, scan) =
                (StateId { epoch: lease.epoch, cycle: command.proof.cycle }, command.proof.scan);
            for it in self.control.references.iter_mut() {
                it.sent_in(permit.turn, id, scan);
            }
        }
        if lease.asked.age(boot, now.local).is_some_and(|age| age >= self.line.timing.lease) {
            self.accuse(
                t,
                format!("late command: epoch {} issued one after its lease", lease.epoch),
            );
        }
    }

    pub fn scan_sent(&mut self, t: Time, gateway: GatewayId, sample: &Sample) {
        self.control.references[self.line.section_of(gateway).index()].scanned(t, sample);
    }

    pub fn stood_down(&mut self, gateway: GatewayId, at: baton_model::Stamp) {
        self.control.references[self.line.section_of(gateway).index()].stood_down(at);
    }

    pub(super) fn forget_state(&mut self, gateway: GatewayId) {
        self.control.references[gateway.index()].restarted();
    }

    pub fn stepped(&mut self, t: Time, trace: Trace) {
        let (gateway, id) = (trace.gateway, trace.id);
        if trace.parent.is_none() {
            self.stepped_from_blank(gateway, id.epoch);
        }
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
        // Once writes may have been given up, the copies have applied more than one log.
        let has_one_log = !self.may_be_gone(CallId(0), t);
        let Control { references, prefix, .. } = &mut self.control;
        if has_one_log
            && let Err(what) = references[gateway.index()].check_prefix(&self.line, id, prefix)
        {
            self.accuse(t, format!("out of order: {id:?} {what}"));
        }
    }

    /// What is wrong, if a faulty clock has let a replaced writer obey a command after its partner's later one.
    /// Control goes on from the later, so that stays what the next is judged by.
    pub(super) fn old_command(
        &self,
        t: Time,
        section: GatewayId,
        record: &Record,
    ) -> Option<String> {
        let Record::Cycle { epoch, cycle, .. } = *record else { return None };
        let (id, last) =
            (StateId { epoch, cycle }, self.control.references[section.index()].last_obeyed()?);
        let is_old =
            id < last && self.line.partner(section).is_some() && self.may_have_unsafe_clock(t);
        is_old.then(|| format!("G9: {} obeyed {id:?} after {last:?}", self.name(section)))
    }

    /// `devices` are as they stand before the record takes effect.
    pub(super) fn watch_outputs(
        &mut self,
        t: Time,
        gateway: GatewayId,
        record: &Record,
        devices: &Devices,
    ) {
        let Record::Cycle {
            epoch, cycle, input_age, ref values, is_approximate: is_announced, ..
        } = *record
        else {
            return;
        };
        let (id, reference) = (StateId { epoch, cycle }, &self.control.references[gateway.index()]);
        let (reach_back, has_found_valve) =
            (reference.reach_back(id), reference.has_found(id, VALVE));
        self.check_step_age(t, id, input_age + reach_back);
        let accepted = Accepted { t, epoch, station: station_value(values) };
        let last = self.control.accepted[gateway.index()].replace(accepted);
        let name = self.name(gateway);
        let revision = self.revision_obeyed(gateway);
        let obeyed = self.control.references[gateway.index()].obeyed(id);
        let (expected, is_approximate) = match obeyed {
            Ok(obeyed) => obeyed,
            Err(what) => return self.accuse(t, format!("{what} at {name}")),
        };
        self.check_revision(t, gateway, epoch, revision);
        self.check_lifts(t, gateway, is_approximate);
        if is_approximate != is_announced && last.is_some() {
            self.accuse(
                t,
                format!("G9: {name} logs {is_announced} for whether its start was approximate"),
            );
        }
        // The gateway puts a running dose in place of the pump's output.
        let mut positions = (0..values.len()).filter(|&at| at != PUMP);
        let motor = self.control.references[gateway.index()].motor();
        let running = motor.filter(|_| !self.forces.is_empty() && values[MOTOR] > 0.0);
        let is_forced = running.is_some_and(|motor| self.check_running(t, gateway, motor));
        self.control.compared += Compared {
            forced: is_forced.into(),
            outputs: positions.clone().count() as u64,
            takeovers: (!is_approximate && last.is_some_and(|last| last.epoch != epoch)).into(),
            approximate_starts: (is_approximate && last.is_some()).into(),
        };
        if let Some(at) = positions.find(|&at| values[at].to_bits() != expected[at].to_bits()) {
            let (got, expected) = (values[at], expected[at]);
            self.accuse(t, format!("G9: {name}'s output {at} is {got}, and not {expected}"));
        }
        self.control.delivered[gateway.index()].take_if(|_| is_approximate);
        if is_approximate {
            // A first command that misses the valve has brought the steps of those lost before it.
            let moved = (values[VALVE] - devices.known[VALVE]).abs();
            let most = if devices.is_away(VALVE) { reach_back } else { Duration::ZERO };
            self.control.crept[gateway.index()] = moved.min(CREEP_PER_S * most.as_secs_f32());
        }
        if !devices.is_away(VALVE) {
            let from = |stood: f32| (values[VALVE] - stood).abs();
            // To go on from the last output, and so undo a late write, is no bump.
            let undoes = self.is_astray(gateway, VALVE);
            let before = self.control.outputs[gateway.index()].get(VALVE).filter(|_| undoes);
            let bump = from(devices.known[VALVE]).min(before.map_or(f32::INFINITY, |&it| from(it)));
            self.check_bump(gateway, bump, accepted, reach_back);
        } else if let Some(last) = last.filter(|_| !is_approximate && has_found_valve) {
            // A loop that knows its valve to be away has no business to move it.
            let moved = (values[VALVE] - self.control.outputs[gateway.index()][VALVE]).abs();
            let most = CREEP_PER_S * (t - last.t).as_secs_f32();
            self.control.crept[gateway.index()] += moved.min(most);
        }
        if let Some(last) = last.filter(|_| !is_approximate) {
            self.check_station(t, gateway, last, accepted.station);
        }
        let was = std::mem::replace(&mut self.control.outputs[gateway.index()], values.clone());
        // One whose device was out of reach may have been running all along.
        if self.line.motors.len() > gateway.index()
            && was.get(MOTOR) == Some(&0.0)
            && (devices.known[MOTOR] == 0.0 || self.is_astray(gateway, MOTOR))
            && values[MOTOR] > 0.0
        {
            self.check_start(t, gateway);
        }
    }

    /// Only a survivor, which may lack a saved revision as it may a write, takes a section back to an earlier one.
    fn check_revision(&mut self, t: Time, gateway: GatewayId, epoch: Epoch, before: u64) {
        let now = self.revision_obeyed(gateway);
        if now < before && !epoch.is_token() && !self.may_be_gone(CallId(0), t) {
            self.accuse(
                t,
                format!("old revision: {} went from {before} to {now}", self.name(gateway)),
            );
        }
    }

    /// The reference runs control's own code, and would share a bump that lay in it. A takeover or a
    /// start while the valve is out of reach is judged by the first command that does reach it.
    fn check_bump(&mut self, gateway: GatewayId, bump: f32, next: Accepted, reach_back: Duration) {
        let most = match self.control.delivered[gateway.index()].replace(next) {
            Some(last) => self.most_bump(gateway, last, next),
            // A first command also brings the steps of those that were lost before it, or missed the valve.
            None => {
                let missed = self.control.crept[gateway.index()];
                MOST_BUMP + missed + CREEP_PER_S * reach_back.as_secs_f32()
            }
        };
        if bump > most {
            let (epoch, name) = (next.epoch, self.name(gateway));
            self.accuse(next.t, format!("bump: epoch {epoch} moved {name}'s valve by {bump:.1}%"));
        }
    }

    fn most_bump(&self, gateway: GatewayId, last: Accepted, next: Accepted) -> f32 {
        let setpoint = self.control.setpoints[gateway.index()];
        let retunes =
            |it: &Exchange| matches!(&it.asked, Asked::Write(points) if points.contains(&setpoint));
        if last.epoch == next.epoch || self.exchanges.iter().any(retunes) {
            return f32::INFINITY;
        }
        MOST_BUMP + CREEP_PER_S * (next.t - last.t).as_secs_f32()
    }

    /// G10. A step whose own command was lost is committed by a later one only while its scan is young.
    fn check_step_age(&mut self, t: Time, id: StateId, age: Duration) {
        if age > self.line.timing.max_input_age + STAMP_RESOLUTION {
            self.accuse(t, format!("G10: {id:?} committed a step whose scan was {age:?} old"));
        }
    }

    /// G10. The other gateway did read that value, no longer ago than an input may be.
    fn check_remote_ages(&mut self, t: Time, gateway: GatewayId, id: StateId) {
        let since = Time(0) + (t - Time(0)).saturating_sub(self.line.timing.max_input_age);
        let references = &self.control.references;
        let is_old = |&(point, of, value): &(PointId, GatewayId, f32)| {
            let position = self.line.gateways[of.index()].inputs.binary_search(&point);
            !references[of.index()].has_read(position.expect("it is an input"), value, since)
                && !self.may_be_forced(t, self.line.catalog.point(point).name, value)
        };
        let old =
            references[gateway.index()].remote_readings(&self.line, id).into_iter().find(is_old);
        if let Some((point, _, value)) =
            old.filter(|_| self.clocks_have_kept_the_margin(t, DATED_FOR))
        {
            let name = self.line.catalog.point(point).name;
            self.accuse(t, format!("G10: {id:?} used an old reading of {name} as good: {value}"));
        }
    }

    /// From an exact state, a saved setting never gives way to an earlier one.
    fn check_station(&mut self, t: Time, gateway: GatewayId, last: Accepted, after: f64) {
        let calls = [last.station, after].map(CallId::of_value);
        // A survivor runs on entries that are in doubt. One that a new view drops may be saved again, after the other.
        if last.epoch.is_token() && calls.iter().all(|&call| self.was_open_at(call, last.t)) {
            return;
        }
        let [before, after] = calls.map(|call| self.version_of(call));
        if let Some((before, after)) = before.zip(after).filter(|(before, after)| after < before)
            && !self.may_be_gone(calls[0], t)
        {
            let name = self.name(gateway);
            self.accuse(t, format!("old setpoint: {name} went from {before} back to {after}"));
        }
    }

    /// A motor starts only on an order that was given within its deadline.
    pub(super) fn check_start(&mut self, t: Time, gateway: GatewayId) {
        let timing = self.line.timing;
        // Its command then has to arrive.
        let longest = timing.on_another_clock(timing.action_deadline + timing.max_input_age * 2);
        let command = self.line.motors[gateway.index()].command;
        let mut recent = self.exchanges.iter().rev().take_while(|asked| t - asked.begun <= longest);
        let is_order =
            |it: &Exchange| matches!(&it.asked, Asked::Write(points) if points.contains(&command));
        let is_forced =
            self.was_forced(t, &self.line.motors[gateway.index()].name, 100.0, |_| longest);
        if !recent.any(is_order) && !is_forced && self.clocks_have_kept_the_margin(t, longest) {
            self.accuse(t, format!("late order: {}'s motor started unasked", self.name(gateway)));
        }
    }

    /// Whether they have throughout this span before `t`.
    pub(super) fn clocks_have_kept_the_margin(&self, t: Time, span: Duration) -> bool {
        let mut recent =
            self.records.faults.iter().filter(|it| it.until >= t || t - it.until <= span);
        recent.all(|fault| match fault.what {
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
            let Some(&elected) = self.control.elected_at.get(&epoch) else { continue };
            let used = self.version_of(call);
            let owed = self.saved_before(elected, t, self.control.stations[gateway.index()]);
            if let Some((used, owed)) = used.zip(owed).filter(|(used, owed)| used < owed) {
                let what = format!("epoch {epoch} computed from {used}, not {owed}");
                self.accuse(t, format!("old setpoint: {what}"));
            }
        }
    }

    /// Whether the line may rightly have lost this write by `t`.
    pub(super) fn may_be_gone(&self, call: CallId, t: Time) -> bool {
        self.misled_since <= t || self.given_up.iter().any(|&(at, last)| at <= t && call <= last)
    }

    /// The latest version that was saved before `t`, and that is still owed at `owed_at`.
    fn saved_before(&self, t: Time, owed_at: Time, point: PointId) -> Option<Version> {
        let calls = (1..).map(CallId).zip(&self.exchanges);
        let owed = calls.filter(|&(call, _)| !self.may_be_gone(call, owed_at));
        let saved = owed.filter_map(|(_, exchange)| match (&exchange.asked, exchange.answer?) {
            (Asked::Write(points), (at, answer)) if at < t && points.contains(&point) => {
                answer.saved()
            }
            _ => None,
        });
        saved.max()
    }
}

fn station_value(outputs: &[f32]) -> f64 {
    (f64::from(outputs[STATION]) / 100.0 * SPAN).round()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_control::Step;
    use baton_model::{CopyId, LocalTime, Stamp};

    use super::*;
    use crate::{Setup, ms};

    /// Tells the judge of a step of the first section.
    fn step(judge: &mut Judge, now: Duration, id: StateId, parent: Option<StateId>, lost: &[u16]) {
        let (line, gateway) = (Arc::clone(&judge.line), GatewayId(0));
        let sample = Sample {
            taken: Stamp::new(BootId(1), LocalTime::default() + now),
            number: id.cycle,
            inputs: vec![50.0; line.gateways[0].inputs.len()],
            lost: lost.to_vec(),
            unconfirmed: Vec::new(),
            upsets: 0,
            readback: None,
            is_new: true,
        };
        let step = Step {
            sample,
            sample_age: Duration::ZERO,
            epoch: id.epoch,
            downtime: Duration::ZERO,
            remote: Vec::new(),
            offers: Vec::new(),
            through: Some(Default::default()),
            books: Default::default(),
            is_confirmed: true,
            unsettled: Vec::new(),
            stop_keys: Vec::new(),
            forces: Default::default(),
        };
        judge.stepped(
            now.into(),
            Trace {
                revision: baton_model::RevisionId::OF_A_FILE,
                gateway,
                id,
                state: baton_control::Section::new(&line, gateway).blank().into(),
                parent,
                step,
                is_refreshed: true,
            },
        );
    }

    /// For four seconds no command reaches the valve, and its output rises as fast as the integral may.
    /// Then one does. The scans say all along that these actuators are `lost`.
    fn is_taken_for_a_bump(lost: &[u16]) -> bool {
        let (setup, gateway, epoch) =
            (Setup { gateways: 1, ..Setup::default() }, GatewayId(0), Epoch(8));
        let line = Arc::new(setup.line());
        let mut judge = Judge::new(Arc::clone(&line), &[setup.tank(&line, gateway)], false);
        for cycle in 0..=40 {
            let now = Duration::from_millis(100 * cycle);
            let parent = cycle.checked_sub(1).map(|cycle| StateId { epoch, cycle });
            step(&mut judge, now, StateId { epoch, cycle }, parent, lost);

            let mut devices = Devices::new(&line, gateway);
            devices.set_lost([cycle < 40, false]);
            let mut values = devices.known.clone();
            values[VALVE] += CREEP_PER_S * now.as_secs_f32();
            let record = Record::Cycle {
                epoch,
                cycle,
                input_age: Duration::ZERO,
                values,
                latches: Default::default(),
                is_approximate: false,
            };
            judge.watch_outputs(now.into(), gateway, &record, &devices);
        }
        // The reference would share a fault in control's own code, so what it says does not count.
        judge.violations.iter().any(|(_, violation)| violation.contains("bump:"))
    }

    #[test]
    fn a_loop_may_integrate_while_its_commands_miss_its_valve_but_not_while_it_knows_so() {
        assert!(!is_taken_for_a_bump(&[]));
        assert!(is_taken_for_a_bump(&[VALVE as u16]));
    }

    /// A pair's spare restarts at 10 s, and never says that it is ready. So many copies are stalled until 20 s.
    /// Another copy is elected at this time, and starts approximately, as one that had restarted might.
    fn is_accused_beside_an_unready_spare(stalled: u8, elected_ms: u64) -> bool {
        let (setup, writer) = (Setup { is_paired: true, ..Setup::default() }, GatewayId(0));
        let line = Arc::new(setup.line());
        let tanks = Vec::from_iter(line.sections().map(|it| setup.tank(&line, it)));
        let mut judge = Judge::new(Arc::clone(&line), &tanks, false);
        let (at, spare) = (|millis| Time::from(ms(millis)), line.partner(writer).unwrap().into());
        judge.node_stopped(at(9_000), spare);
        judge.node_started(at(10_000), spare, BootId(2));
        for copy in 0..stalled {
            let stall = FaultKind::Stalled(judge.name(CopyId(copy)));
            judge.record_fault(at(9_000), at(20_000), stall);
        }
        let restarted = judge.name(CopyId(2));
        judge.record_fault(at(elected_ms - 300), at(elected_ms - 200), FaultKind::Down(restarted));
        for (millis, epoch, is_approximate) in
            [(elected_ms - 100, Epoch(8), false), (elected_ms, Epoch(17), true)]
        {
            judge.elected(at(millis), epoch);
            step(&mut judge, ms(millis), StateId { epoch, cycle: 0 }, None, &[]);
            let devices = Devices::new(&line, writer);
            let record = Record::Cycle {
                epoch,
                cycle: 0,
                input_age: Duration::ZERO,
                values: devices.known.clone(),
                latches: Default::default(),
                is_approximate,
            };
            judge.logged(at(millis), writer, record, &devices);
        }
        judge.violations.iter().any(|(_, violation)| violation.contains("and forgets Some"))
    }

    #[test]
    fn a_starting_spare_excuses_an_approximate_start_only_until_it_should_have_been_ready() {
        for (stalled, excused_ms, accused_ms) in [(0, 13_400, 13_600), (2, 23_400, 23_600)] {
            assert!(!is_accused_beside_an_unready_spare(stalled, excused_ms), "{stalled}");
            assert!(is_accused_beside_an_unready_spare(stalled, accused_ms), "{stalled}");
        }
    }
}
