//! The side of a copy that drives: it votes, and while it holds the line it runs the loops.

mod bequest;
mod chains;
mod claim;
mod kinds;
mod lineage;
mod links;
mod pending_actions;
mod queue_alarm;
mod releases;
mod reporter;
mod staging;
mod task;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_control::{Journal, Step};
use baton_lease::{self as lease, Cause, Certificate, Elector, Event, Notary, Report};
use baton_model::{
    Action, BootId, Copies, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, PointId,
    PointKind, Reply, Stamp, Timing,
};
use baton_points::{Notice, Request, Standing};
use baton_wire::Packet;

use self::bequest::{Awaiting, Bequest, Giving};
use self::claim::Claim;
use self::lineage::Named;
use self::pending_actions::PendingActions;
use self::queue_alarm::QueueAlarm;
use self::releases::Releases;
use self::task::{Context, Followed, Task};
use crate::transfer::{self, Transfers};
use crate::{HolderHistory, Message, Scan, StateId};

/// The point plane says at every tick that it is in touch. After this long without, it is not.
const IN_TOUCH_FOR: Duration = Duration::from_secs(1);

/// Something that a driver needs done.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, and none is kept for long"
)]
pub enum DriverEffect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
    /// Sync the ceiling to disk, then call [`Driver::handle_ceiling_saved`]. Nothing need wait for it.
    SaveCeiling(Epoch),
    /// Remove the ceiling from the disk, with any save of it that has not been made. From
    /// [`Notice::OldDisk`] until this is synced, the point plane's saves must wait: they may clear
    /// the only evidence against the ceiling.
    ForgetCeiling,
    /// Pass this to the point plane.
    Points(Request),
    /// Log or count this.
    Event(Event),
    /// Keep this to show to operators.
    HolderHistory(GatewayId, HolderHistory),
    /// Keep this for a judge. Only a [traced](Driver::trace) driver asks it.
    Trace(Box<Trace>),
}

/// One step that a holder took, with all that is needed to take it again.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    /// Whose blocks it ran.
    pub gateway: GatewayId,
    /// The state that it made.
    pub id: StateId,
    /// The state that it began from. `None` is the blank one.
    pub parent: Option<StateId>,
    /// Its inputs.
    pub step: Step,
    /// Whether the holder had by then been given every setting that was saved before its epoch.
    pub is_refreshed: bool,
}

/// A copy's driving side, apart from its socket, clock and disk.
///
/// Hand it everything that has arrived, and then call [`Self::handle_timeout`]. Only that call sends
/// commands, so after a pause it answers the newest scan and not the backlog.
pub struct Driver {
    line: Arc<Line>,
    boot: BootId,
    elector: Elector,
    tasks: Vec<Task>,
    /// The gateways whose sensors the blocks of another read.
    read_remotely: BTreeSet<GatewayId>,
    /// By gateway, whether it has been asked for its history in this life.
    is_asked: Vec<bool>,
    transfers: Transfers,
    journal: Option<Journal>,
    journal_repeats_at: LocalTime,
    time_of_day: Option<Duration>,
    is_traced: bool,
    claim: Claim,
    giving: Giving,
    awaiting: Awaiting,
    /// When we last did what was due. Whatever has yet to be sent leaves after that.
    now: LocalTime,
    /// The newest epoch for which the point plane has delivered every saved setting, and when it did.
    refreshed: (Epoch, LocalTime),
    /// The newest epoch for which we have asked whose saved settings it has delivered so far, and the answer.
    sources: (Epoch, Copies),
    /// The survivor whose state made us ask.
    predecessor: Option<CopyId>,
    in_touch_at: Option<LocalTime>,
    /// Our token's epoch, when that began, and the gateways whose states its clients' writes wait for.
    surviving: Option<(Epoch, LocalTime, Vec<GatewayId>)>,
    /// Why we were last elected.
    cause: Option<Cause>,
    pending_actions: PendingActions,
    releases: Releases,
    /// The epoch that we last won, and the look that its refresh stands for.
    refresh_look: (Epoch, u64),
    queue_alarm: QueueAlarm,
    /// Whether work has come, other than for the elector, since the last step.
    has_work: bool,
    effects: VecDeque<DriverEffect>,
}

impl Driver {
    /// Starts a copy, with the ceiling on its disk if it has one.
    pub fn new(
        line: Arc<Line>,
        me: CopyId,
        boot: BootId,
        ceiling: Option<Epoch>,
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        let tasks: Vec<_> = line.roster().gateway_ids().map(|id| Task::new(&line, id)).collect();
        let remote = tasks.iter().flat_map(|task| task.section.remote_points());
        let sensors = remote.filter(|(point, of)| line.gateways[of.index()].inputs.contains(point));
        let journal = line.journal.iter().flat_map(|ring| ring.slots()).flatten();
        let used = tasks.iter().flat_map(|task| task.section.written_points()).chain(journal);
        let effects = [DriverEffect::Points(Request::Uses(used.collect()))].into();
        Self {
            boot,
            elector: Elector::new(&line, me, boot, ceiling, notary, now),
            read_remotely: sensors.map(|(_, of)| of).collect(),
            releases: Releases::new(&line),
            refresh_look: (Epoch::NONE, 0),
            tasks,
            is_asked: vec![false; line.gateways.len()],
            transfers: Transfers::new(boot),
            journal: Journal::of(&line),
            journal_repeats_at: now.local,
            time_of_day: None,
            is_traced: false,
            claim: Claim::default(),
            giving: Giving::default(),
            awaiting: Awaiting::default(),
            now: now.local,
            refreshed: (Epoch::NONE, now.local),
            sources: (Epoch::NONE, Copies::default()),
            predecessor: None,
            in_touch_at: None,
            surviving: None,
            cause: None,
            pending_actions: PendingActions::default(),
            queue_alarm: QueueAlarm::default(),
            has_work: false,
            effects,
            line,
        }
    }

    /// For the line's status, and for a token's petition.
    pub fn elector(&self) -> &Elector {
        &self.elector
    }

    /// For an operator's orders: a handover, a token, or leaving.
    pub fn elector_mut(&mut self) -> &mut Elector {
        &mut self.elector
    }

    /// Takes the time since 1970. It dates the alarm journal's entries, and decides nothing.
    pub fn set_time_of_day(&mut self, time: Duration) {
        self.time_of_day = Some(time);
    }

    /// From now on, asks for a [`Trace`] of every step to be kept.
    pub fn trace(&mut self) {
        self.is_traced = true;
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        match (from, message) {
            (_, Message::Lease(message)) => {
                if let NodeId::Copy(copy) = from {
                    self.awaiting.hear(now.local, copy, &message);
                }
                self.elector.handle_message(now, from, message);
            }
            (NodeId::Gateway(gateway), Message::Beacon(report, in_flight_for)) => {
                self.tasks[gateway.index()].note_in_flight_for(now.local, in_flight_for);
                let is_driven = report.idle.is_some();
                if !std::mem::replace(&mut self.is_asked[gateway.index()], true) && is_driven {
                    self.effects.push_back(DriverEffect::Send(from, Message::WantHistory));
                }
                self.handle_report(now, gateway, report);
            }
            (NodeId::Gateway(gateway), Message::Scan(scan)) if self.fits(gateway, &scan) => {
                self.handle_report(now, gateway, scan.report);
                if self.elector.knows_life(gateway, scan.sample.taken.boot()) {
                    self.tasks[gateway.index()].handle_scan(now.local, scan, &self.line.timing);
                }
            }
            (NodeId::Gateway(gateway), Message::Inputs { asked, age, sample })
                if sample.inputs.len() == self.line.gateways[gateway.index()].inputs.len() =>
            {
                if let Some(waited) = asked.age(self.boot, now.local) {
                    let read_at = now.local - (waited + self.line.timing.on_another_clock(age));
                    self.tasks[gateway.index()].handle_inputs(sample.inputs, read_at);
                }
            }
            (NodeId::Gateway(_), Message::WantTime(asked)) => {
                let time = Message::Time { asked, at: Stamp::new(self.boot, now.local) };
                self.effects.push_back(DriverEffect::Send(from, time));
            }
            (NodeId::Gateway(gateway), Message::Packet(life, packet)) => {
                let snapshot = self.transfers.handle_packet(now.local, (from, life), packet);
                snapshot.into_iter().for_each(|it| self.tasks[gateway.index()].handle_snapshot(it));
                self.has_work = true;
            }
            (NodeId::Copy(copy), Message::WantStates(heir, lives)) if heir.owner() == copy => {
                self.handle_want_states(now.local, heir, lives);
            }
            (NodeId::Copy(copy), Message::Packet(life, packet)) => {
                self.handle_bequests(now.local, (copy, life), packet);
            }
            (NodeId::Gateway(_), Message::Outcome(id, outcome))
                if self.pending_actions.hear(&id, outcome) =>
            {
                self.releases.forget_action(&id);
                self.request(Request::Outcome(id, outcome));
            }
            (NodeId::Gateway(gateway), Message::Refill(refill)) => {
                self.request(Request::Refill(gateway, refill));
            }
            (NodeId::Gateway(gateway), Message::HolderHistory(history)) => {
                self.effects.push_back(DriverEffect::HolderHistory(gateway, history));
            }
            _ => {}
        }
    }

    /// Takes word from this copy's point plane.
    pub fn handle_notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Standing(standing) => {
                self.elector.handle_caught_up(now, standing != Standing::CatchingUp);
            }
            Notice::OldDisk => {
                self.drain_elector();
                self.effects.push_back(DriverEffect::ForgetCeiling);
                self.elector.handle_old_disk(now);
            }
            Notice::HeldUp => self.elector.handle_points_held_up(now),
            Notice::InTouch => {
                self.in_touch_at = Some(now.local);
                self.releases.note_in_touch(now.local);
                self.elector.handle_points_in_touch(now);
            }
            Notice::Settings(updates) => self.releases.take_settings(now.local, updates),
            Notice::Looked(number) => {
                self.releases.end_look(number);
                self.has_work |= self.tasks.iter().any(|task| task.last_survivor().is_some());
            }
            Notice::Refreshed(epoch) if epoch > self.refreshed.0 => {
                self.journal.iter_mut().for_each(Journal::resume);
                self.refreshed = (epoch, now.local);
                self.has_work |= epoch == self.sources.0;
                if epoch == self.refresh_look.0 {
                    self.releases.end_look(self.refresh_look.1);
                }
            }
            Notice::Sources(epoch, sources) if epoch == self.sources.0 => {
                (self.sources.1, self.has_work) = (sources, true);
                let mut survivors =
                    self.tasks.iter().filter_map(Task::last_survivor).chain(self.predecessor);
                if survivors.any(|survivor| self.has_sources_enough(epoch, survivor)) {
                    self.releases.give_settings();
                }
            }
            Notice::Refreshed(_) | Notice::Sources(..) => {}
            Notice::Inherited(inherited) => {
                for Task { section, settings, .. } in &mut self.tasks {
                    settings.inherit(section, &self.line.catalog, &inherited);
                }
            }
            Notice::Action(action) => {
                let waits = self.awaits_settings(&action).then(|| action.clone());
                if self.pending_actions.begin(now.local, action) {
                    waits.into_iter().for_each(|it| self.releases.hold_action(now.local, it));
                }
                self.has_work = true;
            }
            Notice::Settled(id) => {
                self.pending_actions.end(&id);
                self.releases.forget_action(&id);
            }
            Notice::Refill(gateway, refill) => {
                self.effects.push_back(DriverEffect::Send(gateway.into(), Message::Refill(refill)));
            }
        }
        self.pass_on_releases(now.local);
    }

    /// The ceiling of a [`DriverEffect::SaveCeiling`] is on disk.
    pub fn handle_ceiling_saved(&mut self, now: Now, ceiling: Epoch) {
        self.elector.handle_saved(now, ceiling);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        (self.has_work, self.now) = (false, now.local);
        // A candidate's questions also ask whether anything has changed, so it waits a third as long.
        let share = if self.elector.leased_epoch(now.local).is_some() { 1 } else { 3 };
        self.elector.set_in_flight_for(self.in_flight_for(now.local) / share);
        self.elector.handle_timeout(now);
        self.drain_elector();
        let epoch = self.elector.leased_epoch(now.local);
        if let Some(epoch) = epoch {
            // Sections read each other, so all are brought up to date before any runs.
            self.line.roster().gateway_ids().for_each(|id| self.follow(now.local, epoch, id));
            self.pass_on_releases(now.local);
            self.prepare_to_start_afresh(now.local, epoch);
            self.line.roster().gateway_ids().for_each(|id| self.drive(now.local, id));
            self.ask_for_inputs(now.local);
        } else {
            self.releases.chains.stand_by(now.local);
        }
        self.await_states(now.local);
        self.ask_for_states(now.local);
        if let Some(heir) = self.elector.heir(now.local) {
            self.bequeath(now.local, heir, false);
        }
        let packets = self.transfers.poll(now.local);
        self.effects.extend(packets.map(|(to, message)| DriverEffect::Send(to, message)));
        self.look_for_a_queue(now.local);
        let (least, timing) = (self.least_repeat(now.local), &self.line.timing);
        for (action, since) in self.pending_actions.due(now.local, epoch.is_some(), least, timing) {
            let gateway = self.line.actuators[action.actuator.index()].gateway;
            let epoch = epoch.filter(|_| self.may_start(&action, since));
            let message = Message::Pursue(action, epoch, Stamp::new(self.boot, now.local));
            self.effects.push_back(DriverEffect::Send(gateway.into(), message));
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<DriverEffect> {
        self.drain_elector();
        self.effects.pop_front()
    }

    /// When to call [`Self::handle_timeout`]. After most input, that is at once.
    pub fn deadline(&self) -> LocalTime {
        let work = self.has_work.then(LocalTime::default).into_iter();
        work.chain(self.transfers.deadline())
            .chain(self.awaiting.deadline())
            .fold(self.elector.deadline(), LocalTime::min)
    }

    /// An interlock that was written just before an action was asked for must reach the gateway first.
    fn may_start(&self, action: &Action, since: LocalTime) -> bool {
        let gateway = self.line.actuators[action.actuator.index()].gateway;
        !self.awaits_settings(action)
            || !self.releases.holds_action(&action.id)
                && self.tasks[gateway.index()].has_settings_from(since)
    }

    fn awaits_settings(&self, action: &Action) -> bool {
        let interlocks = &self.line.actuators[action.actuator.index()].interlocks;
        interlocks.iter().flat_map(|it| it.points()).any(|&it| !is_measured(&self.line, it))
    }

    /// Gives control the settings that wait no longer, and has a holder look for what the rest may follow.
    fn pass_on_releases(&mut self, now: LocalTime) {
        let epoch = self.elector.leased_epoch(now);
        let Self { line, tasks, releases, .. } = self;
        match epoch {
            None => releases.chains.stand_by(now),
            Some(epoch) if epoch.is_token() => releases.do_without_look(),
            Some(_) => {}
        }
        for update in releases.poll_settings(now, tasks) {
            tasks.iter_mut().for_each(|task| task.update(line, update));
            self.journal.iter_mut().for_each(|journal| journal.update(update));
        }
        for (id, since) in releases.poll_actions(now, tasks) {
            self.pending_actions.count_from(since, &id);
        }
        if epoch.is_some() && releases.wants_look() {
            let number = releases.begin_look();
            self.request(Request::Look(number));
        }
    }

    /// A step from the blank state takes the saved settings for a record of how things stood, so it needs
    /// all that the refresh has brought.
    fn prepare_to_start_afresh(&mut self, now: LocalTime, epoch: Epoch) {
        let (timing, (refreshed, refreshed_at)) = (self.line.timing, self.refreshed);
        for at in 0..self.tasks.len() {
            let task = &self.tasks[at];
            if refreshed >= epoch && task.is_approximate() && task.is_due(now, epoch, &timing) {
                self.releases.give_as_records(refreshed_at, task, &timing);
                self.pass_on_releases(now);
            }
        }
    }

    fn handle_report(&mut self, now: Now, gateway: GatewayId, report: Report) {
        self.elector.handle_report(now, gateway, report);
        self.tasks[gateway.index()].handle_report(&report, self.elector.newest_rival());
    }

    /// A gateway's state may have settings that a survivor has missed, and that its first writes must outrank.
    fn await_states(&mut self, now: LocalTime) {
        let Self { surviving: Some((epoch, since, awaited)), tasks, line, .. } = self else {
            return;
        };
        let is_new = now - *since < line.timing.max_input_age;
        let awaits =
            |id: &GatewayId| tasks[id.index()].awaits_state(now, *epoch, is_new, &line.timing);
        let gateways: Vec<_> = line.roster().gateway_ids().filter(awaits).collect();
        if gateways != *awaited {
            let used = gateways.iter().flat_map(|id| tasks[id.index()].section.written_points());
            let request = Request::AwaitsStates(used.collect());
            *awaited = gateways;
            self.request(request);
        }
    }

    fn follow(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId) {
        let claimed_at = (self.claim.epoch == epoch).then_some(self.claim.announced_at);
        let rival = self.elector.newest_rival();
        match self.tasks[gateway.index()].follow(epoch, claimed_at, rival, &self.line.timing) {
            Some(Followed::Committed(states)) => {
                if let Some(made_at) = states.last().and_then(|state| state.made_at) {
                    self.elector.handle_obeyed(gateway, epoch, made_at);
                }
                states.iter().for_each(|state| self.releases.chains.note_commit(gateway, state));
                states.iter().for_each(|state| self.note_alarms(now, epoch, gateway, state));
                states.last().into_iter().for_each(|state| self.report(now, epoch, gateway, state));
            }
            Some(Followed::Lacks(id, stamp)) => {
                self.effects
                    .push_back(DriverEffect::Send(gateway.into(), Message::Want(id, stamp)));
            }
            None => {}
        }
    }

    fn drive(&mut self, now: LocalTime, gateway: GatewayId) {
        let Some(certificate) = self.elector.permit(now, gateway) else { return };
        let (epoch, timing) = (certificate.body.epoch, &self.line.timing);
        self.tasks[gateway.index()].take_up_bequest(epoch, self.elector.last_driver());
        let has_given_up =
            |task: &Task| task.has_held_too_long(epoch) && self.lacks_settings(now, epoch, task);
        // It falls silent at all gateways at once, since any that it served would renew its lease.
        if self.tasks.iter().any(has_given_up) {
            return;
        }
        let survivor = self.tasks[gateway.index()].last_survivor().filter(|_| !epoch.is_token());
        if survivor.is_some() && self.sources.0.max(self.refreshed.0) < epoch {
            (self.sources, self.predecessor) = ((epoch, Copies::default()), survivor);
            self.effects.push_back(DriverEffect::Points(Request::ListSources(epoch)));
        }
        if self.tasks[gateway.index()].is_due(now, epoch, timing) {
            let context = self.context(now, epoch, gateway);
            let task = &mut self.tasks[gateway.index()];
            let trace = task.answer(now, timing, context, &self.releases, &mut self.transfers);
            let trace = trace.filter(|_| self.is_traced);
            self.effects.extend(trace.map(|trace| DriverEffect::Trace(trace.into())));
        }
        let in_flight_for = self.least_repeat(now);
        let task = &mut self.tasks[gateway.index()];
        if !self.elector.network_is_quiet(now) || self.elector.network_is_lossy(now) {
            task.remind(now, timing);
        }
        let cause = self.cause.filter(|_| !epoch.is_token());
        let permit = (certificate, self.elector.aged_stamp(gateway));
        if let Some(command) = task.command(now, permit, cause, in_flight_for) {
            self.effects.push_back(DriverEffect::Send(gateway.into(), Message::Command(command)));
        }
    }

    /// Whether nothing may be computed for a gateway yet. With no state, the saved settings are all that
    /// there is to start from.
    fn lacks_settings(&self, now: LocalTime, epoch: Epoch, task: &Task) -> bool {
        let last_driver = self.elector.last_driver();
        let awaits_a_state =
            self.awaiting.waits(now, self.claim, last_driver, self.elector.network_is_quiet(now))
                && task.could_inherit_from(last_driver);
        self.refreshed.0 < epoch && task.is_approximate()
            || awaits_a_state && task.is_approximate()
            || self.lacks_writes_after_a_token(now, epoch, task)
    }

    /// A survivor's steps count as confirmed, though it may lack saved writes. So its state is of use only
    /// once a majority has confirmed our own settings, or it and our sources meet every majority.
    /// The settings that a refresh has brought must have had their look too.
    fn lacks_writes_after_a_token(&self, now: LocalTime, epoch: Epoch, task: &Task) -> bool {
        let Some(survivor) = task.last_survivor() else { return false };
        if self.refreshed.0 >= epoch {
            return !epoch.is_token() && self.releases.withholds_settings(self.refreshed.1);
        }
        !self.is_confirmed(now, epoch) && !self.has_sources_enough(epoch, survivor)
    }

    fn has_sources_enough(&self, epoch: Epoch, survivor: CopyId) -> bool {
        let mut sources = if self.sources.0 == epoch { self.sources.1 } else { Copies::default() };
        sources.insert(survivor);
        sources.len() >= self.line.roster().witnesses()
    }

    fn is_confirmed(&self, now: LocalTime, epoch: Epoch) -> bool {
        epoch.is_token() || self.in_touch_at.is_some_and(|at| now - at < IN_TOUCH_FOR)
    }

    /// The last holder also says so if it has nothing, since its heir may be waiting.
    fn bequeath(&mut self, now: LocalTime, heir: Epoch, is_asked: bool) {
        let lives: Vec<_> = self.tasks.iter().filter_map(Task::bereft_life).collect();
        let is_wanted = is_asked || !lives.is_empty() || self.elector.was_last_holder();
        let Some(id) = is_wanted.then(|| self.giving.begin(heir, lives)).flatten() else { return };
        let all = self.tasks.iter().filter_map(|task| task.bequeath(now, &self.giving));
        let timeout = self.line.timing.retry / bequest::TRIES_PER_RETRY;
        let is_far = self.elector.round_trip(now) >= self.line.timing.cycle;
        let outlook = transfer::outlook(timeout, self.elector.network_is_lossy(now), is_far);
        let message = || (heir, all.collect::<Vec<_>>());
        self.transfers.send(now, (heir.owner().into(), heir), id, outlook, message);
    }

    fn ask_for_states(&mut self, now: LocalTime) {
        let retry = self.least_repeat(now).max(self.line.timing.retry / bequest::TRIES_PER_RETRY);
        let undriven = || self.elector.undriven_lives(now);
        if let Some((giver, lives)) = self.awaiting.poll_question(now, self.claim, undriven, retry)
        {
            let message = Message::WantStates(self.claim.epoch, lives);
            self.effects.push_back(DriverEffect::Send(giver.into(), message));
        }
    }

    fn handle_want_states(&mut self, now: LocalTime, heir: Epoch, lives: Vec<(GatewayId, BootId)>) {
        if !self.elector.may_be_heir(now, heir) {
            return;
        }
        for (gateway, life) in lives {
            self.tasks.get_mut(gateway.index()).into_iter().for_each(|task| task.hear_of(life));
        }
        self.bequeath(now, heir, true);
        self.has_work = true;
    }

    fn handle_bequests(&mut self, now: LocalTime, (from, life): (CopyId, BootId), packet: Packet) {
        if packet.is_piece() {
            self.awaiting.hear_giver(now, from);
        }
        self.has_work = true;
        let Claim { epoch, announced_at } = self.claim;
        let whole: Option<(Epoch, Vec<Bequest>)> =
            self.transfers.handle_packet(now, (from.into(), life), packet);
        let Some((_, bequests)) = whole.filter(|(heir, _)| *heir == epoch) else { return };
        self.awaiting.note_received(epoch);
        for bequest in bequests {
            if let Some(task) = self.tasks.get_mut(bequest.gateway.index()) {
                task.handle_bequest(bequest, announced_at);
            }
        }
    }

    /// An interlock must not go unwatched for as long as its sensor's gateway takes to start.
    fn ask_for_inputs(&mut self, now: LocalTime) {
        for &gateway in &self.read_remotely {
            if self.tasks[gateway.index()].wants_inputs(now, &self.line.timing) {
                let message = Message::WantInputs(Stamp::new(self.boot, now));
                self.effects.push_back(DriverEffect::Send(gateway.into(), message));
            }
        }
    }

    /// A queue delays every gateway's commands, and one that has seen a loss speaks for all.
    fn in_flight_for(&self, now: LocalTime) -> Duration {
        let spans = self.tasks.iter().filter_map(|it| it.in_flight_for(now, &self.line.timing));
        spans.min().unwrap_or_default()
    }

    /// For how long nothing is sent to a gateway again. A new holder has timed its own questions, while
    /// the gateways have yet to time its commands.
    fn least_repeat(&self, now: LocalTime) -> Duration {
        self.in_flight_for(now).max(self.elector.least_retry())
    }

    /// On a network that loses, the point plane's repeats are worth their bytes.
    fn look_for_a_queue(&mut self, now: LocalTime) {
        let spans = self.tasks.iter().filter_map(|it| it.in_flight_for(now, &self.line.timing));
        // A gateway allows for twice its round trip.
        let in_flight_for = spans.max().unwrap_or_default();
        let round_trip = self.elector.round_trip(now).max(in_flight_for / 2);
        let narrow =
            self.queue_alarm.look_at_width(now, in_flight_for, self.elector.network_is_lossy(now));
        self.effects.extend(narrow.map(DriverEffect::Points));
        let alarm = self.queue_alarm.look(now, round_trip, self.elector.network_is_lossy(now));
        self.effects.extend(alarm.map(DriverEffect::Points));
    }

    fn context(&self, now: LocalTime, epoch: Epoch, gateway: GatewayId) -> Context {
        let remote = self.tasks[gateway.index()].section.remote_points();
        let tell =
            |(point, of): (_, GatewayId)| self.tasks[of.index()].tell(now, &self.line, point);
        let (is_refreshed, since) = (self.refreshed.0 >= epoch, now - self.refreshed.1);
        let is_confirmed = self.is_confirmed(now, epoch);
        // By then a returning survivor has saved its writes, and no order can be carried out again.
        let has_waited =
            since >= self.line.timing.on_another_clock(self.line.timing.action_deadline);
        Context {
            epoch,
            moment: self.releases.chains.moment,
            remote: remote.map(tell).collect(),
            lacks_settings: self.lacks_settings(now, epoch, &self.tasks[gateway.index()]),
            is_refreshed,
            is_complete: is_refreshed
                && is_confirmed
                && has_waited
                && !epoch.is_token()
                && self.releases.is_empty(),
            is_confirmed,
        }
    }

    /// Tells the point plane what a committed state shows, and what it has replied.
    fn report(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId, committed: &Named) {
        let Task { section, settings, reporter, .. } = &mut self.tasks[gateway.index()];
        let replies = reporter.replies(now, section, settings, &committed.state);
        let is_inherited = epoch.is_token() && committed.made_at.is_none();
        let missed = is_inherited.then(|| settings.ahead(section, &committed.state).collect());
        // The last commit before a gateway was cut off becomes known only when it is back.
        let Timing { max_input_age, cycle, .. } = self.line.timing;
        let is_current = committed.made_at.is_some_and(|at| now - at <= max_input_age + cycle * 2);
        if let Some(StateId { cycle, .. }) =
            committed.id.filter(|id| id.epoch == epoch && is_current)
        {
            let values = reporter.changes(section, &committed.state);
            self.request(Request::Computed { epoch, gateway, cycle, values });
        }
        if let Some(missed) = missed {
            self.request(Request::InUse(missed));
        }
        self.save(replies);
    }

    /// The journal's next entry is not known until the point plane has brought the last.
    fn note_alarms(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId, committed: &Named) {
        let Some(journal) = &mut self.journal else { return };
        journal.note(&self.tasks[gateway.index()].section, &committed.state, self.time_of_day);
        if self.refreshed.0 < epoch {
            return;
        }
        let mut entries = journal.enter(epoch);
        if now >= self.journal_repeats_at {
            self.journal_repeats_at = now + reporter::REPEAT_AFTER;
            entries = journal.unsaved().collect();
        }
        self.save(entries);
    }

    fn save(&mut self, replies: Vec<Reply>) {
        if !replies.is_empty() {
            self.request(Request::Save(replies));
        }
    }

    fn drain_elector(&mut self) {
        while let Some(effect) = self.elector.poll_effect() {
            let effect = match effect {
                lease::Effect::Send(to, message) => {
                    if let lease::Message::Claim(epoch, _)
                    | lease::Message::Fence(Certificate { body: epoch, .. }, _) = message
                    {
                        self.claim.announce(epoch, self.now);
                    }
                    DriverEffect::Send(to, Message::Lease(message))
                }
                lease::Effect::Save(ceiling) => DriverEffect::SaveCeiling(ceiling),
                lease::Effect::Event(event) => {
                    self.tell_points(event);
                    DriverEffect::Event(event)
                }
            };
            self.effects.push_back(effect);
        }
    }

    fn tell_points(&mut self, event: Event) {
        match event {
            Event::Elected(epoch, cause) => {
                self.cause = Some(cause);
                // A rival's claim ends our states, though it may never have had a lease.
                for task in &mut self.tasks {
                    let own = task.bequeath(self.now, &self.giving);
                    own.into_iter().for_each(|own| task.handle_bequest(own, self.now));
                }
                self.giving.elected = (epoch, self.elector.newest_rival());
                self.refresh(epoch);
            }
            Event::Surviving { epoch, number, reseed, counter } => {
                self.request(Request::CountOnFrom(counter));
                self.surviving = Some((epoch, self.now, Vec::new()));
                self.await_states(self.now);
                self.request(Request::Survive { number, reseed });
                self.refresh(epoch);
            }
            Event::Lost(epoch, _) if epoch.is_token() => {
                self.surviving = None;
                self.request(Request::StopSurviving);
            }
            _ => {}
        }
    }

    fn refresh(&mut self, epoch: Epoch) {
        if let Some(journal) = self.journal.as_mut().filter(|_| epoch > self.refreshed.0) {
            journal.begin(self.line.alarms.iter().map(|alarm| {
                let Task { section, settings, .. } = &self.tasks[alarm.gateway.index()];
                settings.alarm_state(section, alarm)
            }));
        }
        if epoch > self.refresh_look.0.max(self.refreshed.0) {
            self.refresh_look = (epoch, self.releases.begin_look());
        }
        self.request(Request::Refresh(epoch));
    }

    fn request(&mut self, request: Request) {
        self.effects.push_back(DriverEffect::Points(request));
    }

    fn fits(&self, gateway: GatewayId, scan: &Scan) -> bool {
        scan.sample.inputs.len() == self.line.gateways[gateway.index()].inputs.len()
            && scan.sample.taken.boot() == scan.report.quote.stamp.boot()
    }
}

fn is_measured(line: &Line, point: PointId) -> bool {
    matches!(line.catalog.kind(point), PointKind::Measured(_))
}
