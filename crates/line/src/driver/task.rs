//! The holder's work for one gateway: one command for each scan.

mod inheritance;
mod overrides;
mod relief;
mod revision;

use std::sync::Arc;
use std::time::Duration;

use baton_control::{Aged, Section, Settings, State, Step, Stepped};
use baton_lease::{Cause, Certificate, Lease, Proof, Start};
use baton_model::{
    BootId, CopyId, Epoch, Forces, GatewayId, Halts, KeyId, Line, LocalTime, LogPosition,
    OpenBooks, PointId, Stamp, Timing,
};

pub(super) use self::revision::Successor;
use super::bequest::Bequest;
use super::chains::Moment;
use super::first_sending::FirstSending;
use super::lineage::{Lineage, Named};
use super::pair::Rack;
use super::reporter::Reporter;
use super::staging::{self, Arrears, Staging};
use crate::clock_bound::ClockBound;
use crate::transfer::{self, Snapshot, Transfers};
use crate::{Command, Computed, Scan, StateId, Trace};

/// A holder that has had nothing to compute from for this many scans falls silent, so that another copy may try.
const MOST_HOLDS: u32 = 15;
/// Or for so many, if what it lacks is a state. That was sent before the first of them, so its link may not carry it.
const MOST_HOLDS_FOR_A_STATE: u32 = 3;

/// A gateway that has obeyed none of an epoch's first so many commands is deaf, and not unlucky. They
/// outlast the first steps' scans, since one burst of loss can make all of those steps too old.
const FIRST_CYCLES: u64 = 10;

/// A gateway that has had no command for so many cycles is in a burst of loss, and its lease is running down.
const STARVED_CYCLES: f64 = 2.5;

/// While steps pile up in flight, a command is repeated at no more than 20 kB/s. It is several times the
/// size of the scan that asks for it, and if the cause is a queue, repeats would keep that full.
const SPACING_PER_BYTE: Duration = Duration::from_micros(50);

/// A gateway whose scans have not come for so many cycles may have restarted.
const MISSED_SCANS: u32 = 3;

#[derive(Debug)]
pub(super) struct Task {
    gateway: GatewayId,
    /// The gateway that is commanded: that one, or its partner.
    pub writer: GatewayId,
    is_paired: bool,
    /// The revision that the gateway runs, and the one that it has yet to change to.
    pub line: Arc<Line>,
    pub successor: Option<Box<Successor>>,
    pub halts: Arc<Halts>,
    pub section: Section,
    pub settings: Settings,
    /// Under a token: how far those covered the log when it began.
    survives_from: Option<LogPosition>,
    /// The newest scan, and when it came.
    scan: Option<(Scan, LocalTime)>,
    /// What it read while it was starting, and the earliest that it can have.
    inputs: Option<(Vec<f32>, LocalTime)>,
    inputs_wanted_at: LocalTime,
    /// Whether that sending of the scan has been looked at, and whether it has had its command.
    is_followed: bool,
    is_answered: bool,
    pub first_sending: FirstSending,
    reminded_at: LocalTime,
    /// The last command that was sent, and when.
    sent: Option<(StateId, LocalTime)>,
    /// Whether our last lease quoted the gateway under a token's fence.
    lease_shows_token: bool,
    /// What the gateway last said of the round trip, and when.
    in_flight_for: Option<(Duration, LocalTime)>,
    clock_bound: ClockBound,
    /// The last snapshot that the gateway sent, until a step from it is committed. An epoch of ours that
    /// has yet to learn that it is over may begin from it too.
    fetched: Option<Snapshot>,
    lineage: Option<Lineage>,
    /// The one that another copy's election has ended, until the gateway obeys somebody.
    ended: Option<Lineage>,
    /// That of our last epoch, while we fetch the state for this one. A pair's spare goes on from it if the writer fails.
    set_aside: Option<Lineage>,
    /// The read-back of a called spare's scan, before what its partner wrote was taken out.
    whole_readback: Option<(Stamp, baton_control::Readback)>,
    /// The latest that a pair can have obeyed the state which we inherit.
    inherited_at: Option<LocalTime>,
    /// The life of the gateway that we last heard.
    life: Option<BootId>,
    /// What a life that was ready said of its past. It says so only until it obeys, be that only a hold.
    start: Option<(BootId, Start)>,
    /// The last that another copy has sent, and the earliest that it can have left.
    bequest: Option<(Bequest, LocalTime)>,
    /// The newest epoch in which we have taken a step.
    stepped_in: Epoch,
    staging: Staging,
    arrears: Arrears,
    pub reporter: Reporter,
    /// The last name that we gave to a command or a snapshot.
    last_id: StateId,
    last: Option<Answer>,
}

/// The last command, kept so that a repeated scan gets the same one.
#[derive(Debug)]
struct Answer {
    id: StateId,
    scan: Stamp,
    computed: Option<Computed>,
    /// For how many scans in a row nothing has been computed.
    holds: u32,
}

/// What a step needs from the rest of the copy.
pub(super) struct Context {
    pub epoch: Epoch,
    pub books: OpenBooks,
    pub moment: Moment,
    pub remote: Vec<Option<Aged>>,
    pub unsettled: Vec<PointId>,
    pub stop_keys: Vec<(u64, KeyId)>,
    pub forces: Forces,
    /// Whether nothing may be computed until the point plane has brought more.
    pub lacks_settings: bool,
    /// Whether a majority has heard of the newest revision, so that a gateway may change over to it.
    pub is_newest_backed: bool,
    /// Whether the point plane has brought every setting that was saved before this epoch,
    pub is_refreshed: bool,
    /// and whether it is level with a majority now.
    pub is_confirmed: bool,
}

/// What the newest scan says of the gateway's state.
pub(super) enum Followed {
    /// These states are newly known to be committed, oldest first.
    Committed(Vec<Named>),
    /// It had one that we lack when it sent this stamp.
    Lacks(StateId, Stamp),
}

impl Task {
    pub fn new(line: &Arc<Line>, halts: &Arc<Halts>, gateway: GatewayId) -> Self {
        let section = Section::new(line, gateway);
        Self {
            gateway,
            writer: gateway,
            is_paired: line.partner(gateway).is_some(),
            line: line.clone(),
            successor: None,
            halts: halts.clone(),
            settings: Settings::new(&section),
            survives_from: None,
            section,
            scan: None,
            inputs: None,
            inputs_wanted_at: LocalTime::default(),
            is_followed: true,
            is_answered: true,
            first_sending: FirstSending::default(),
            reminded_at: LocalTime::default(),
            sent: None,
            lease_shows_token: false,
            in_flight_for: None,
            clock_bound: ClockBound::default(),
            fetched: None,
            lineage: None,
            ended: None,
            set_aside: None,
            whole_readback: None,
            inherited_at: None,
            life: None,
            start: None,
            bequest: None,
            stepped_in: Epoch::NONE,
            staging: Staging::Idle,
            arrears: Arrears::default(),
            reporter: Reporter::default(),
            last_id: StateId { epoch: Epoch::NONE, cycle: 0 },
            last: None,
        }
    }

    pub fn handle_scan(&mut self, now: LocalTime, scan: Scan, timing: &Timing) {
        self.clock_bound.check(scan.report.quote.stamp, now, timing);
        self.note_in_flight_for(now, scan.in_flight_for);
        if !self.scan.as_ref().is_some_and(|(newest, _)| scan.is_behind(newest)) {
            self.first_sending.note(scan.report.quote.stamp, timing);
            (self.scan, self.is_followed, self.is_answered) = (Some((scan, now)), false, false);
        }
    }

    /// Whether to ask now for the inputs, which a starting gateway sends in no scan that could be dated.
    pub fn wants_inputs(&mut self, now: LocalTime, timing: &Timing) -> bool {
        let is_driven = self.scan.as_ref().is_some_and(|(scan, came)| {
            scan.state.is_some() && now - *came < timing.cycle * MISSED_SCANS
        });
        let is_due = !is_driven && now - self.inputs_wanted_at >= timing.cycle / 2;
        if is_due {
            self.inputs_wanted_at = now;
        }
        is_due
    }

    pub fn handle_inputs(&mut self, inputs: Vec<f32>, read_at: LocalTime) {
        if self.inputs.as_ref().is_none_or(|(_, newest)| *newest < read_at) {
            self.inputs = Some((inputs, read_at));
        }
    }

    /// The `.CMD` of each motor that our last step left waiting to start.
    pub fn waiting(&self) -> Vec<PointId> {
        self.lineage.iter().flat_map(|it| self.section.waiting(&it.parent().state)).collect()
    }

    /// The state from which the next step begins.
    pub fn parent(&self) -> Option<&State> {
        Some(&self.lineage.as_ref()?.parent().state)
    }

    /// What this gateway's scans or its committed state say of a point, for another section.
    /// It is given the log's table of `forces` only if that lacks none which an earlier holder may have taken.
    pub fn tell(&self, now: LocalTime, point: PointId, forces: Option<&Forces>) -> Option<Aged> {
        let line = &self.line;
        let age_of = |stamp| self.clock_bound.age(now, stamp, &line.timing);
        let committed = || {
            let Named { state, made_at, .. } = self.lineage.as_ref()?.committed()?;
            let age = made_at.map(|at| now - at).or_else(|| age_of(self.section.scanned(state)))?;
            Some((state, age))
        };
        if let Ok(position) = line.gateways[self.gateway.index()].inputs.binary_search(&point) {
            let scanned = (self.scan.as_ref())
                .and_then(|(scan, _)| Some((&scan.sample.inputs, age_of(scan.read())?)));
            let asked = self.inputs.as_ref().map(|(inputs, read_at)| (inputs, now - *read_at));
            let (inputs, age) = scanned.into_iter().chain(asked).min_by_key(|&(_, age)| age)?;
            let mut forced = None;
            if forces.is_none_or(|table| self.section.may_be_forced(table, position)) {
                // A successor that lacks the state says nothing, since the true reading might trip something.
                let (state, age) = committed()?;
                forced = self.section.forced_input(state, age, position);
            }
            return Some(Aged {
                value: Some(forced.unwrap_or(inputs[position]).into()),
                stance: Default::default(),
                age,
            });
        }
        let (state, age) = committed()?;
        let value = self.section.read(state, point);
        Some(Aged { value, stance: self.section.stance(state, point), age })
    }

    /// Whether the next step begins from the blank state, or rests on one that did and is not committed.
    pub fn is_approximate(&self) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.is_approximate)
    }

    /// The same, unless the section has never been driven under any revision.
    pub fn may_forget_a_revision(&self) -> bool {
        self.is_approximate() && !self.scan.as_ref().is_some_and(|(scan, _)| scan.sample.is_new)
    }

    /// The survivor that computed the state from which the next step begins, if one did.
    pub fn last_survivor(&self) -> Option<CopyId> {
        let StateId { epoch, .. } = self.lineage.as_ref()?.parent().id?;
        epoch.is_token().then(|| epoch.owner())
    }

    pub fn has_held_too_long(&self, epoch: Epoch) -> bool {
        self.last_in(epoch).is_some_and(|last| last.holds > MOST_HOLDS)
    }

    /// Whether the newest scan has yet to have anything computed from it. A hold does not use it up.
    pub fn is_due(&self, now: LocalTime, epoch: Epoch, timing: &Timing) -> bool {
        let Some((scan, came)) = &self.scan else { return false };
        let last = self.last_in(epoch).filter(|last| last.scan == scan.sample.taken);
        // A writer that has been relieved and called again may have a straggler from its last turn.
        let is_overtaken =
            self.parent().is_some_and(|it| scan.sample.taken.precedes(self.section.scanned(it)));
        scan.report.quote.fence == epoch
            && !is_overtaken
            && now - *came <= timing.max_input_age
            && last.map_or(scan.awaits_command, |last| last.computed.is_none())
    }

    /// Makes the command for the newest scan, which must be [due](Self::is_due).
    pub fn answer(
        &mut self,
        now: LocalTime,
        timing: &Timing,
        context: Context,
        transfers: &mut Transfers,
    ) -> Option<Trace> {
        let (epoch, moment, scan) =
            (context.epoch, context.moment, self.scan.as_ref()?.0.sample.taken);
        let (input_lag, is_refreshed) = (self.scan.as_ref()?.0.input_lag, context.is_refreshed);
        let has_successor = self.successor.is_some() && context.is_newest_backed;
        let Some((step, stepped)) = self.take_step(now, timing, context, transfers) else {
            self.hold(epoch, scan);
            return None;
        };
        // Silence lets another copy try, or else takes the gateway to its safe state.
        if self.section.unconfirmed(&stepped.state) > timing.max_settings_age
            || self.arrears.is_stuck
        {
            return None;
        }
        if step.through.is_none() {
            self.arrears.span += timing.cycle;
        }
        let id = self.next_id(epoch);
        self.stepped_in = epoch;
        let lineage = self.lineage.as_mut()?;
        let (origin, parent) = (lineage.committed(), lineage.parent().id);
        let held = origin.and_then(|origin| Some((origin.id?, origin.state.clone())));
        let (base, state) = self.staging.base_for(id).or(held).unzip();
        let since_lost = self.section.since_lost(&stepped.state);
        let input_lag = input_lag.max(stepped.remote_lag);
        let computed = Computed {
            revision: self.line.revision,
            has_successor,
            origin: origin.and_then(|origin| origin.id),
            by_way_of: lineage.by_way_of(),
            input_lag,
            base,
            patch: stepped.state.since(&state.unwrap_or_else(|| self.section.blank().into())),
            upsets: step.sample.upsets,
            is_approximate: lineage.is_approximate && !(lineage.is_first && step.sample.is_new),
            since_lost_s: since_lost.and_then(|span| span.as_secs().try_into().ok()),
            interlocked: stepped.interlocked,
            forced: stepped.forced,
            faulted: stepped.faulted,
            dropped_moves: stepped.dropped_moves,
            permit: None,
        };
        let read = scan.earlier_by(input_lag);
        let moment = if is_refreshed { step.through.and(Some(moment)) } else { None };
        let state = Arc::new(stepped.state);
        lineage.push(
            Named { made_at: Some(now), moment, ..Named::given(Some(id), state.clone()) },
            read,
        );
        self.last = Some(Answer { id, scan, computed: Some(computed), holds: 0 });
        self.is_answered = false;
        Some(Trace {
            gateway: self.gateway,
            revision: self.line.revision,
            id,
            state,
            parent,
            step,
            is_refreshed,
        })
    }

    /// A gateway whose scans are being lost may still hear us, and its lease is running down. So the
    /// last command goes again, with the newest lease, for as long as that could help. An epoch's
    /// first commands end a gap, and go again until the gateway shows that one has arrived. So do
    /// those for a gateway that is starved: it must have one as soon as its link is back.
    pub fn remind(&mut self, now: LocalTime, timing: &Timing) {
        let Some((ref scan, came)) = self.scan else { return };
        let is_overdue = (timing.cycle * 3 / 2..timing.usable_lease()).contains(&(now - came));
        let is_starved = (scan.report.idle.map(|idle| idle + (now - came))).is_some_and(|idle| {
            (timing.cycle.mul_f64(STARVED_CYCLES)..timing.usable_lease()).contains(&idle)
        });
        let has_committed = scan.state.is_some_and(|id| id.epoch == scan.report.quote.fence);
        let ends_a_gap = (scan.report.idle.is_none() || !has_committed)
            && now - came < timing.max_input_age
            && self.last.as_ref().is_some_and(|last| last.id.cycle <= FIRST_CYCLES);
        let waited = now - self.reminded_at;
        if is_overdue && waited >= timing.retry
            || (is_starved || ends_a_gap) && waited >= timing.cycle / 4
        {
            (self.is_answered, self.reminded_at) = (false, now);
        }
    }

    pub fn note_in_flight_for(&mut self, now: LocalTime, span: Duration) {
        self.in_flight_for = Some((span, now));
    }

    /// For how long its gateway takes a message to be on its way, if it has said so lately.
    pub fn in_flight_for(&self, now: LocalTime, timing: &Timing) -> Option<Duration> {
        self.in_flight_for.filter(|&(_, said)| now - said < timing.lease).map(|(span, _)| span)
    }

    /// The command to send, once for each sending of a scan, unless the last is still in flight.
    /// A repeat carries the newest lease.
    pub fn command(
        &mut self,
        now: LocalTime,
        (certificate, aged): (&Certificate<Lease>, Option<Stamp>),
        cause: Option<Cause>,
        in_flight_for: Duration,
    ) -> Option<Command> {
        // A gateway that has co-signed for a token refuses a lease that does not yet show our fence.
        let quote = certificate.body.quotes.iter().find(|it| it.gateway == self.writer);
        let shows_token = quote.is_some_and(|it| it.fence.is_token());
        if std::mem::replace(&mut self.lease_shows_token, shows_token) && !shows_token {
            (self.is_answered, self.sent) = (false, None);
        }
        if self.is_answered {
            return None;
        }
        let (scan, _) = self.scan.as_ref()?;
        let is_current = |last: &&Answer| {
            (last.id.epoch, last.scan) == (certificate.body.epoch, scan.sample.taken)
        };
        let most_holds = if self.lineage.is_none() { MOST_HOLDS_FOR_A_STATE } else { MOST_HOLDS };
        let last = self.last.as_ref().filter(is_current).filter(|last| last.holds <= most_holds)?;
        // The state is about to come. A hold would end the gateway's repeats, which the command after it may need.
        if self.lineage.is_none() && last.holds == 1 {
            return None;
        }
        self.is_answered = true;
        let sending = self.first_sending.take();
        let is_piling_up = self.lineage.as_ref().is_some_and(|it| it.steps_in_flight() > 1);
        let patch = if is_piling_up { last.computed.as_ref().map(|it| &it.patch) } else { None };
        let spacing = SPACING_PER_BYTE * patch.map_or(0, |patch| patch.bytes() as u32);
        let spacing = spacing.max(in_flight_for);
        if self.sent.is_some_and(|(id, at)| id == last.id && now - at < spacing) {
            return None;
        }
        self.sent = Some((last.id, now));
        let certificate = certificate.clone();
        let proof = Proof { certificate, cycle: last.id.cycle, scan: last.scan, sending, aged };
        Some(Command { proof, cause, computed: last.computed.clone() })
    }

    /// Runs the blocks, unless there is nothing to run them from, or no way yet to send the result.
    fn take_step(
        &mut self,
        now: LocalTime,
        timing: &Timing,
        context: Context,
        transfers: &mut Transfers,
    ) -> Option<(Step, Stepped)> {
        let ((scan, came), epoch) = (self.scan.as_ref()?, context.epoch);
        if context.lacks_settings {
            return None;
        }
        let lineage = self.lineage.as_ref()?;
        let (parent, base) = (lineage.parent().clone(), lineage.committed().cloned());
        let age = self.clock_bound.age(now, scan.sample.taken, timing);
        let downtime = parent.age(now).or(self.inherited_at.map(|at| now - at));
        // A called spare scans between two cycles, and its next scan counts the one that has begun.
        let is_paired = scan.report.pair.is_some();
        let uncounted = if is_paired { now - *came + scan.into_its_cycle } else { Duration::ZERO };
        let counted =
            |it: Duration| it.saturating_sub(uncounted).max(it.min(Duration::from_millis(1)));
        let mut step = Step {
            sample: scan.sample.clone(),
            sample_age: age.unwrap_or(Duration::MAX).max(now - *came),
            epoch,
            downtime: downtime.map(counted).unwrap_or_default(),
            books: context.books,
            remote: context.remote,
            offers: self.settings.offers(&self.section, &parent.state),
            through: self.settings.through(&self.section, &parent.state),
            is_confirmed: context.is_confirmed,
            unsettled: context.unsettled,
            stop_keys: context.stop_keys,
            forces: context.forces,
        };
        // After a longer gap, the gateway's earlier life or a watchdog has given the safe state.
        if let Some(found) = &mut step.sample.readback
            && !is_paired
            && downtime.is_some_and(|it| it < timing.hold)
        {
            let left = parent.state.outputs(self.section.actuators());
            for rack in Rack::all_behind(&self.line, self.gateway) {
                rack.clear_if_as_left(found, &scan.inherited, &left);
            }
        }
        // A stop that a survivor cannot hear may have followed any order that it has inherited.
        self.survives_from =
            if epoch.is_token() { self.survives_from.or(step.through) } else { None };
        let offered = step.offers.iter_mut().map(|it| &mut it.setting);
        for it in offered.filter(|it| Some(it.position) <= self.survives_from) {
            *it = it.undated();
        }
        let stepped = self.section.step(&parent.state, &step);
        let to = (self.writer.into(), epoch);
        let (timeout, is_lossy) = (scan.report.response_timeout, scan.in_flight_for.is_zero());
        let outlook = transfer::outlook(timeout, is_lossy, timeout >= timing.cycle);
        let is_given_up = self.staging.look(|id| transfers.has_arrived(to, id));
        self.arrears.is_stuck |= is_given_up && self.arrears.is_long();
        let base = base.map(|base| base.state);
        if !self.staging.is_needed(&self.section, base.as_deref(), &step, &stepped.state) {
            self.arrears = Arrears::default();
            return Some((step, stepped));
        }
        // A snapshot may be slow, or be outrun by the next recipe. Silence would only have it begun again.
        let has_advanced = self.staging.has_advanced(|id| transfers.headway(to, id));
        if has_advanced {
            self.arrears = Arrears::default();
        }
        if self.staging.is_free() {
            let id = self.next_id(epoch);
            let snapshot = || self.snapshot(id, &stepped.state);
            transfers.send(now, to, id, outlook, snapshot);
            self.staging = Staging::Sending(id, Arc::new(stepped.state), 0);
        }
        // A gateway that has no state must wait for one anyway, and its first is to have every setting.
        let base = parent.id.and(base)?;
        self.step_meanwhile(step, &parent, &base, has_advanced, timing)
    }

    /// While a large change is on its way to the gateway, runs the blocks with as little of it as fits in a command.
    fn step_meanwhile(
        &mut self,
        mut step: Step,
        parent: &Named,
        base: &State,
        has_advanced: bool,
        timing: &Timing,
    ) -> Option<(Step, Stepped)> {
        // A link that brings only the first pieces, again and again, must not keep the old settings in use.
        if self.section.behind(&parent.state) > timing.max_settings_age {
            if has_advanced {
                for last in self.last.iter_mut() {
                    last.holds = 0;
                }
            }
            return None;
        }
        staging::keep_halts(&mut step, &self.halts, &self.section, &parent.state);
        // The time for which settings have been lacking is in the state, and so outlasts this holder.
        step.is_confirmed &= has_advanced
            || !self.arrears.is_long() && self.section.unconfirmed(&parent.state).is_zero();
        loop {
            let stepped = self.section.step(&parent.state, &step);
            if !self.staging.is_needed(&self.section, Some(base), &step, &stepped.state) {
                return Some((step, stepped));
            }
            // One halt can set off a surge.
            if std::mem::take(&mut step.offers).is_empty() {
                return None;
            }
        }
    }

    /// Shows the gateway that we are at work, so that it does not have us replaced.
    fn hold(&mut self, epoch: Epoch, scan: Stamp) {
        let last = self.last_in(epoch).map(|last| (last.scan, last.holds));
        if last.is_none_or(|(last, _)| last != scan) {
            let (id, holds) = (self.next_id(epoch), last.map_or(0, |(_, holds)| holds) + 1);
            self.last = Some(Answer { id, scan, computed: None, holds });
        }
    }

    fn next_id(&mut self, epoch: Epoch) -> StateId {
        let cycle = if self.last_id.epoch == epoch { self.last_id.cycle } else { 0 };
        self.last_id = StateId { epoch, cycle: cycle + 1 };
        self.last_id
    }

    fn last_in(&self, epoch: Epoch) -> Option<&Answer> {
        self.last.as_ref().filter(|last| last.id.epoch == epoch)
    }
}
