//! The holder's work for one gateway: one command for each scan.

use std::sync::Arc;
use std::time::Duration;

use baton_control::batch::Recorder;
use baton_control::{Aged, Section, Step, Stepped};
use baton_lease::{Cause, Certificate, Lease, Proof, Report};
use baton_model::{
    BootId, Copies, CopyId, Epoch, GatewayId, Line, LocalTime, PointId, RevisionId, Stamp, Timing,
};

use super::clock_bound::ClockBound;
use super::lineage::{Lineage, Named};
use super::logic::{Logic, Revisions};
use super::reporter::Reporter;
use super::staging::Staging;
use super::switch::{self, Bridge, Recent, Switch};
use crate::transfer::{Parcel, Snapshot, Transfers};
use crate::{Command, Computed, Scan, StateId, Trace};

/// A holder that has had nothing to compute from for this many scans falls silent, so that another copy may try.
const MOST_HOLDS: u32 = 15;

/// A gateway that has obeyed none of an epoch's first so many commands is deaf, and not unlucky.
const FIRST_CYCLES: u64 = 5;

/// While steps pile up in flight, a command is repeated at no more than 20 kB/s. It is several times the
/// size of the scan that asks for it, and if the cause is a queue, repeats would keep that full.
const SPACING_PER_BYTE: Duration = Duration::from_micros(50);

#[derive(Debug)]
pub(super) struct Task {
    gateway: GatewayId,
    /// The gateway that writes for it, which is itself unless it has a partner, and in which turn.
    pub writer: GatewayId,
    turn: u32,
    /// What a pair's next writer would go on from, and what this one does until it has committed a step.
    recent: Recent,
    switch: Option<Switch>,
    bridge: Option<Bridge>,
    pub revisions: Revisions,
    /// The newest scan, and when it came.
    scan: Option<(Scan, LocalTime)>,
    /// Whether that sending of it has been looked at, and whether it has had its command.
    is_followed: bool,
    is_answered: bool,
    /// Since we last did what was due: the first sending that came straight to us, and the last
    /// standby that passed one on.
    pub asked: Option<Stamp>,
    pub relay: Option<CopyId>,
    reminded_at: LocalTime,
    /// When a first command last went by way of a standby unasked, and how many have.
    detours: (LocalTime, usize),
    /// The last command that was sent, and when.
    sent: Option<(StateId, LocalTime)>,
    clock_bound: ClockBound,
    /// The last snapshot that the gateway sent, until a step from it is committed. An epoch of ours that
    /// has yet to learn that it is over may begin from it too.
    fetched: Option<Snapshot>,
    lineage: Option<Lineage>,
    /// Whether there has ever been one. A partner that was never driven cannot tell that its section was.
    has_begun: bool,
    staging: Staging,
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
    pub remote: Vec<Option<Aged>>,
    /// Whether the point plane has brought every setting that was saved before this epoch,
    pub is_refreshed: bool,
    /// whether it has since had time to bring any other that was in use,
    pub is_complete: bool,
    /// and whether it is level with a majority now.
    pub is_confirmed: bool,
}

/// What the newest scan says of the gateway's state.
pub(super) enum Followed {
    /// These states are newly known to be committed, oldest first.
    Committed(Vec<Named>),
    /// It has one that we lack.
    Lacks(StateId),
}

impl Task {
    pub fn new(line: Arc<Line>, gateway: GatewayId) -> Self {
        Self {
            gateway,
            writer: gateway,
            turn: 1,
            recent: Recent::default(),
            switch: None,
            bridge: None,
            revisions: Revisions::new(line, gateway),
            scan: None,
            is_followed: true,
            is_answered: true,
            asked: None,
            relay: None,
            reminded_at: LocalTime::default(),
            detours: Default::default(),
            sent: None,
            clock_bound: ClockBound::default(),
            fetched: None,
            lineage: None,
            has_begun: false,
            staging: Staging::Idle,
            reporter: Reporter::default(),
            last_id: StateId { epoch: Epoch::NONE, cycle: 0, revision: 0 },
            last: None,
        }
    }

    pub fn section(&self) -> &Section {
        &self.revisions.running().section
    }

    /// The gateway may be waiting for this revision.
    pub fn handle_revision(&mut self, logic: Logic) {
        self.revisions.add(logic);
        self.is_followed = false;
    }

    /// The gateway has obeyed this revision, so a copy that does not drive it needs no earlier one.
    pub fn handle_obeyed(&mut self, revision: RevisionId) {
        if self.lineage.is_none() {
            self.revisions.advance(revision);
        }
    }

    /// The turn of the newest scan, and its report.
    pub fn turn(&self) -> Option<(u32, &Report)> {
        Some((self.turn, &self.scan.as_ref()?.0.report))
    }

    /// Whether we could go on exactly with a gateway that had no state.
    pub fn has_state(&self) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| !lineage.is_approximate)
    }

    /// Whether another life of a gateway than this one has committed a state of ours.
    pub fn has_replaced(&self, life: BootId) -> bool {
        let lineage = self.lineage.as_ref().filter(|lineage| lineage.life != life);
        lineage.and_then(Lineage::committed).is_some_and(|state| state.made_at.is_some())
    }

    pub fn handle_scan(&mut self, now: LocalTime, turn: u32, scan: Scan) {
        let writer = scan.report.quote.gateway;
        if (writer, turn) != (self.writer, self.turn) {
            (self.writer, self.turn, self.scan) = (writer, turn, None);
            self.last.take_if(|last| last.computed.is_some());
            self.lineage.iter_mut().for_each(|lineage| lineage.is_ended = true);
        }
        // Two scans can be sent in one instant, as a gateway wakes.
        let is_overtaken = |(newest, _): &(Scan, _)| {
            scan.report.quote.stamp.precedes(newest.report.quote.stamp)
                || scan.sample.taken.precedes(newest.sample.taken)
        };
        if !self.scan.as_ref().is_some_and(is_overtaken) {
            (self.scan, self.is_followed, self.is_answered) = (Some((scan, now)), false, false);
        }
    }

    /// Notes how a scan has come. A relay is owed the newest command, even if a later scan came sooner.
    pub fn note_way(&mut self, sent: Stamp, relay: Option<CopyId>) {
        match relay {
            Some(_) => (self.relay, self.is_answered) = (relay, false),
            None => self.asked = self.asked.or(Some(sent)),
        }
    }

    pub fn handle_snapshot(&mut self, snapshot: Snapshot) {
        // One that was sent before the fence may come after the one that replaced it.
        let named = self.scan.as_ref().and_then(|(scan, _)| scan.state);
        if self
            .fetched
            .as_ref()
            .is_none_or(|fetched| Some(fetched.id) != named || fetched.id < snapshot.id)
        {
            (self.fetched, self.is_followed) = (Some(snapshot), false);
        }
    }

    /// Frees the states that a later fence has made useless.
    pub fn handle_fence(&mut self, fence: Epoch) {
        self.lineage.take_if(|lineage| lineage.epoch < fence);
    }

    /// Brings our states into line with the newest scan. `fenced_at` is when we first sent this fence.
    pub fn follow(
        &mut self,
        epoch: Epoch,
        fenced_at: Option<LocalTime>,
        timing: &Timing,
    ) -> Option<Followed> {
        // A scan from before our fence may name a state that the old holder has since replaced.
        let (scan, _) = self.scan.as_ref().filter(|(scan, _)| scan.report.quote.fence == epoch)?;
        if std::mem::replace(&mut self.is_followed, true) {
            return None;
        }
        let (report, named, stamp) = (scan.report, scan.state, scan.report.quote.stamp);
        self.follow_revision();
        self.usable_scan()?;
        fenced_at.into_iter().for_each(|at| self.clock_bound.learn(stamp, at, timing));
        let is_ours = |lineage: &&mut Lineage| {
            (lineage.epoch, lineage.life) == (epoch, stamp.boot()) && !lineage.is_ended
        };
        let Some(lineage) = self.lineage.as_mut().filter(is_ours) else {
            return Some(self.begin_lineage(epoch, stamp.boot(), named));
        };
        let Some(committed) = named.map_or(Some(Vec::new()), |id| lineage.confirm(id)) else {
            return Some(self.begin_lineage(epoch, stamp.boot(), named));
        };
        if lineage.drop_expired(stamp, timing.max_input_age) {
            self.last = None;
            self.staging.settle(self.last_id);
        }
        if let Some(&Named { id: Some(id), made_at: Some(made_at), .. }) = committed.last() {
            let idle = report.idle.unwrap_or_default().min(timing.lease);
            self.clock_bound.learn(stamp, made_at + timing.least_on_another_clock(idle), timing);
            self.staging.settle(id);
            (self.fetched, self.switch) = (None, None);
        }
        Some(Followed::Committed(committed))
    }

    /// What this gateway's scans or its committed state say of a point, for another section.
    pub fn tell(&self, now: LocalTime, point: PointId) -> Option<Aged> {
        let line = &self.revisions.running().line;
        let age_of = |stamp| self.clock_bound.age(now, stamp, &line.timing);
        if let Ok(position) = line.gateways[self.gateway.index()].inputs.binary_search(&point) {
            let sample = &self.usable_scan()?.0.sample;
            let Logic { section, settings, .. } = self.revisions.running();
            let state = self.lineage.as_ref().and_then(Lineage::committed).map(|it| &*it.state);
            let forced = settings.forced(section, state, point, sample.taken);
            return Some(Aged {
                value: forced.or(Some(sample.inputs[position])),
                age: age_of(sample.taken)?,
            });
        }
        let Named { state, made_at, .. } = self.lineage.as_ref()?.committed()?;
        let age = made_at.map(|at| now - at).or_else(|| age_of(self.section().scanned(state)))?;
        Some(Aged { value: self.section().read(state, point).map(|value| value as f32), age })
    }

    /// Whether it has waited too long for the saved settings. The holder then falls silent at all
    /// gateways at once, since any that it served would renew its lease.
    pub fn lacks_settings(&self, epoch: Epoch) -> bool {
        self.holds_for_settings(epoch) > MOST_HOLDS
    }

    /// A pair can lose its state without a restart, in which time another copy would have taken over.
    /// So the holder offers the line well before it falls silent.
    pub fn is_slow_to_begin(&self, epoch: Epoch) -> bool {
        self.holds_for_settings(epoch) > MOST_HOLDS / 2
    }

    fn holds_for_settings(&self, epoch: Epoch) -> u32 {
        let begins_again = self.lineage.as_ref().is_some_and(|lineage| lineage.is_approximate);
        self.last_in(epoch).filter(|_| begins_again).map_or(0, |last| last.holds)
    }

    /// Whether the newest scan has yet to have anything computed from it. A hold does not use it up.
    pub fn is_due(&self, now: LocalTime, epoch: Epoch, timing: &Timing) -> bool {
        let Some((scan, came)) = &self.scan else { return false };
        let last = self.last_in(epoch).filter(|last| last.scan == scan.sample.taken);
        // If it is we who are behind, silence lets another copy try.
        scan.report.quote.fence == epoch
            && scan.revision <= self.revisions.newest().id()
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
        recorder: &mut Recorder,
    ) -> Option<Trace> {
        let (epoch, scan) = (context.epoch, self.scan.as_ref()?.0.sample.taken);
        let is_refreshed = context.is_refreshed;
        let Some((step, stepped)) = self.take_step(now, timing, context, transfers, recorder)
        else {
            self.hold(epoch, scan);
            self.send_revision(now, epoch, transfers);
            return None;
        };
        if self.section().unconfirmed(&stepped.state) > timing.max_settings_age {
            return None;
        }
        let id = self.next_id(epoch);
        let (lineage, section) = (self.lineage.as_mut()?, &self.revisions.running().section);
        let (origin, parent) = (lineage.committed(), lineage.tip().id);
        let carried =
            Some(&lineage.tip().state).filter(|it| section.is_carried(it)).map(|it| it.digest());
        let held = origin.and_then(|origin| Some((origin.id?, origin.state.clone())));
        let (base, state) = self.staging.base_for(id).or(held).unzip();
        let since_lost = section.since_lost(&stepped.state);
        let computed = Computed {
            origin: origin.and_then(|origin| origin.id),
            by_way_of: lineage.in_flight(),
            base,
            patch: stepped.state.since(&state.unwrap_or_else(|| section.blank().into())),
            upsets: step.sample.upsets,
            is_approximate: lineage.is_approximate && !(lineage.is_first && step.sample.is_new),
            since_lost_s: since_lost.and_then(|span| span.as_secs().try_into().ok()),
            interlocked: stepped.interlocked,
            faulted: stepped.faulted.first().copied(),
        };
        if let Some((scan, came)) = self.scan.as_ref().filter(|(it, _)| it.report.pair.is_some()) {
            let outputs = stepped.state.outputs(section.actuators());
            self.recent.note(Some(switch::scanned_at(scan, *came)), outputs);
        }
        lineage.push(Named { id: Some(id), state: stepped.state.into(), made_at: Some(now) }, scan);
        self.last = Some(Answer { id, scan, computed: Some(computed), holds: 0 });
        self.is_answered = false;
        Some(Trace { gateway: self.gateway, id, parent, carried, step, is_refreshed })
    }

    /// A gateway whose scans are being lost may still hear us, and its lease is running down. So the
    /// last command goes again, with the newest lease, for as long as that could help. An epoch's
    /// first commands end a gap, and go again until the gateway shows that one has arrived. Once in a cycle
    /// they go by way of one of these standbys too, since a burst of loss on our link may outlast all repeats.
    pub fn remind(&mut self, now: LocalTime, timing: &Timing, standbys: Copies) {
        let Some((ref scan, came)) = self.scan else { return };
        let is_overdue = (timing.cycle * 3 / 2..timing.usable_lease()).contains(&(now - came));
        let ends_a_gap = scan.report.idle.is_none()
            && now - came < timing.max_input_age
            && self.last.as_ref().is_some_and(|last| last.id.cycle <= FIRST_CYCLES);
        let waited = now - self.reminded_at;
        if is_overdue && waited >= timing.retry || ends_a_gap && waited >= timing.cycle / 4 {
            (self.is_answered, self.reminded_at) = (false, now);
        }
        let (last, count) = self.detours;
        if ends_a_gap && now - last >= timing.cycle {
            self.relay = standbys.iter().cycle().nth(count % CopyId::SLOTS).or(self.relay);
            (self.is_answered, self.detours) = (false, (now, count + 1));
        }
    }

    /// The command to send, once for each sending of a scan. A repeat carries the newest lease.
    pub fn command(
        &mut self,
        now: LocalTime,
        certificate: &Certificate<Lease>,
        cause: Option<Cause>,
    ) -> Option<Command> {
        let (scan, _) = self.scan.as_ref().filter(|_| !self.is_answered)?;
        let is_current = |last: &&Answer| {
            (last.id.epoch, last.scan) == (certificate.body.epoch, scan.sample.taken)
        };
        let last = self.last.as_ref().filter(is_current).filter(|last| last.holds <= MOST_HOLDS)?;
        // The state is on its way. A hold would stop the gateway from asking again, should the real command be lost.
        if last.holds == 1 && self.lineage.is_none() {
            return None;
        }
        self.is_answered = true;
        let is_piling_up = self.lineage.as_ref().is_some_and(|it| it.in_flight().len() > 1);
        let patch = last.computed.as_ref().map(|it| &it.patch).filter(|_| is_piling_up);
        let spacing = SPACING_PER_BYTE * patch.map_or(0, |patch| patch.bytes() as u32);
        // A scan that was sent again before our command could arrive says nothing of that command.
        let crossing = self.relay.map_or(scan.report.response_timeout / 2, |_| Duration::ZERO);
        if self.sent.is_some_and(|(id, at)| id == last.id && now - at < spacing.max(crossing)) {
            return None;
        }
        if self.relay.is_none() || self.asked.is_some() {
            self.sent = Some((last.id, now));
        }
        let certificate = certificate.clone();
        let proof = Proof { certificate, cycle: last.id.cycle, scan: last.scan, permit: None };
        let newest = self.revisions.newest().id();
        let ready = (newest > scan.revision).then_some(newest.number);
        let (computed, revision) = (last.computed.clone(), last.id.revision);
        Some(Command { proof, answers: self.asked, cause, computed, revision, ready })
    }

    /// The newest scan, if it is of the revision that we run.
    fn usable_scan(&self) -> Option<&(Scan, LocalTime)> {
        let logic @ Logic { line, .. } = self.revisions.running();
        let inputs = line.gateways[self.gateway.index()].inputs.len();
        let fits = |scan: &Scan| scan.revision == logic.id() && scan.sample.inputs.len() == inputs;
        self.scan.as_ref().filter(|(scan, _)| fits(scan))
    }

    /// Changes revision where the gateway has. One with no state may have an old disk, and must come to our newest.
    fn follow_revision(&mut self) {
        let Some((scan, _)) = &self.scan else { return };
        let newest = self.revisions.newest().id();
        // If we have already begun with it, a step of ours may still reach it.
        let has_begun = self.lineage.as_ref().is_some_and(|it| it.awaits_first_step(scan));
        let to = if scan.state.is_some() || has_begun { scan.revision } else { newest };
        let Some(earlier) = self.revisions.advance(to) else { return };
        let carry = |lineage: &mut Lineage| {
            let carry = self.revisions.carry_from(&earlier, self.gateway);
            lineage.carry(&carry, &Scan { revision: to, ..scan.clone() }, earlier.id().number)
        };
        if !self.lineage.as_mut().is_some_and(carry) {
            self.lineage = None;
        }
        (self.staging, self.last) = (Staging::Idle, None);
        self.recent.revise();
        self.reporter = Reporter::after(&earlier.section);
    }

    /// Starts from the state that a scan names, or from what is left if it names none.
    fn begin_lineage(&mut self, epoch: Epoch, life: BootId, named: Option<StateId>) -> Followed {
        let (last, blank) = (self.lineage.take(), self.section().blank());
        if last.as_ref().is_none_or(|last| last.epoch != epoch) {
            (self.reporter, self.recent) = Default::default();
        }
        (self.staging, self.switch, self.bridge) = (Staging::Idle, None, None);
        let has_begun = std::mem::replace(&mut self.has_begun, true);
        let Some(id) = named else {
            let blank = Named { id: None, state: blank.into(), made_at: None };
            let mut lineage = Lineage::after_restart(last, epoch, life, blank);
            lineage.is_first &= !has_begun;
            let is_paired = self.turn().is_some_and(|(_, report)| report.pair.is_some());
            self.switch = (is_paired && !lineage.is_approximate).then(|| self.recent.at_switch());
            self.lineage = Some(lineage);
            return Followed::Committed(Vec::new());
        };
        let fetched = self.fetched.as_ref().filter(|snapshot| snapshot.id == id);
        let Some(state) = fetched.and_then(|snapshot| blank.patched(&snapshot.patch)) else {
            return Followed::Lacks(id);
        };
        self.recent.note(None, state.outputs(self.section().actuators()));
        let held = Named { id: Some(id), state: state.into(), made_at: None };
        self.lineage = Some(Lineage::from_held(epoch, life, held.clone()));
        Followed::Committed(vec![held])
    }

    /// Runs the blocks, unless there is nothing to run them from, or no way yet to send the result.
    fn take_step(
        &mut self,
        now: LocalTime,
        timing: &Timing,
        context: Context,
        transfers: &mut Transfers,
        recorder: &mut Recorder,
    ) -> Option<(Step, Stepped)> {
        let ((scan, came), epoch) = (self.usable_scan()?, context.epoch);
        // With no state, the saved settings are all that there is to start from.
        let lineage =
            self.lineage.as_ref().filter(|it| context.is_refreshed || !it.is_approximate)?;
        let (parent, base) = (lineage.tip().clone(), lineage.committed().cloned());
        let age = self.clock_bound.age(now, scan.sample.taken, timing);
        let mut step = Step {
            sample: scan.sample.clone(),
            sample_age: age.unwrap_or(Duration::MAX).max(now - *came),
            downtime: parent.made_at.map(|at| now - at).unwrap_or_default(),
            remote: context.remote,
            offers: self.revisions.running().settings.offers(
                self.section(),
                &parent.state,
                context.is_complete,
            ),
            records: recorder.tell(self.section(), &parent.state, context.is_complete),
            is_confirmed: context.is_confirmed,
            epoch,
        };
        let (to, patience) = ((self.writer.into(), epoch), scan.report.response_timeout);
        // A restart voids the orders that a gateway had stamped. A pair can lose its state without one, and
        // they may have been carried out since, and overtaken by a trip.
        if scan.report.pair.is_some() && parent.id.is_none() && !scan.sample.is_new {
            step.offers.iter_mut().for_each(|offer| offer.issued = None);
        }
        if let Some(switch) = &self.switch {
            switch.explain(&mut step, switch::scanned_at(scan, *came), timing);
            let last = self.section().scanned(&parent.state);
            self.bridge = Bridge::new(last, &step, timing).or(self.bridge);
        }
        for issued in step.offers.iter_mut().filter_map(|offer| offer.issued.as_mut()) {
            *issued = self.bridge.and_then(|it| it.carry(*issued, timing)).unwrap_or(*issued);
        }
        let stepped = self.section().step(&parent.state, &step);
        self.staging.look(|id| transfers.has_arrived(to, id));
        let base = base.map(|base| base.state);
        if !self.staging.is_needed(self.section(), base.as_deref(), &step, &stepped.state) {
            return Some((step, stepped));
        }
        if let Staging::Idle = self.staging {
            let id = self.next_id(epoch);
            let snapshot = || {
                Parcel::State(Snapshot { id, patch: stepped.state.since(&self.section().blank()) })
            };
            transfers.send(now, to, id, patience, snapshot);
            self.staging = Staging::Sending(id, Arc::new(stepped.state));
        }
        step.offers.clear();
        let stepped = self.section().step(&parent.state, &step);
        let must_wait =
            self.staging.is_needed(self.section(), base.as_deref(), &step, &stepped.state);
        (!must_wait && parent.id.is_some()).then_some((step, stepped))
    }

    /// A gateway fetches revisions on the point plane, but control must not depend on that.
    fn send_revision(&self, now: LocalTime, epoch: Epoch, transfers: &mut Transfers) {
        let Some((scan, _)) = self.scan.as_ref().filter(|_| self.usable_scan().is_none()) else {
            return;
        };
        let revision = &self.revisions.newest().line.revision;
        let id = StateId { epoch, cycle: 0, revision: revision.id().number };
        let (to, patience) = ((self.writer.into(), epoch), scan.report.response_timeout);
        transfers.send(now, to, id, patience, || Parcel::Revision(revision.clone()));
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
        self.last_id =
            StateId { epoch, cycle: cycle + 1, revision: self.revisions.running().id().number };
        self.last_id
    }

    fn last_in(&self, epoch: Epoch) -> Option<&Answer> {
        self.last.as_ref().filter(|last| last.id.epoch == epoch)
    }
}
