//! The side of a copy that drives: it votes, and while it holds the line it runs the loops.

mod clock_bound;
mod lineage;
mod logic;
mod pending_actions;
mod reporter;
mod staging;
mod switch;
mod task;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_control::batch::Recorder;
use baton_control::{Journal, Step};
use baton_lease::{self as lease, Cause, Elector, Event, Notary, Relayed, Report, Work};
use baton_model::{
    Action, BootId, CopyId, Epoch, GatewayId, Gateways, Line, LocalTime, NodeId, Now, Outcome,
    Reply, Slots, Stage, Update,
};
use baton_points::{Notice, Request, Standing};

use self::lineage::Named;
pub use self::logic::Groundwork;
use self::logic::Logic;
use self::pending_actions::PendingActions;
use self::task::{Context, Followed, Task};
use crate::transfer::{Parcel, Transfers};
use crate::{HolderHistory, Message, Scan, StateId};

/// The point plane says at every tick that it is in touch. After this long without, it is not.
const IN_TOUCH_FOR: Duration = Duration::from_secs(1);

/// Something that a driver needs done.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, which a box would only slow"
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
    /// That state's digest, if it was carried from another revision.
    pub carried: Option<u32>,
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
    me: CopyId,
    elector: Elector,
    /// By section.
    tasks: Slots<Task>,
    groundwork: Option<Groundwork>,
    /// By gateway, whether it has been asked for its history in this life.
    is_asked: Vec<bool>,
    transfers: Transfers,
    journal: Option<Journal>,
    journal_repeats_at: LocalTime,
    recorder: Recorder,
    time_of_day: Option<Duration>,
    is_traced: bool,
    /// When we first sent our newest fence.
    fenced: (Epoch, LocalTime),
    /// When we last did what was due. Whatever has yet to be sent leaves after that.
    now: LocalTime,
    /// The newest epoch for which the point plane has delivered every saved setting, and when it did.
    refreshed: (Epoch, LocalTime),
    in_touch_at: Option<LocalTime>,
    /// Why we were last elected.
    cause: Option<Cause>,
    /// What the point plane was last told of the elector's progress in a change of copies.
    finished_stage: Option<Stage>,
    pending_actions: PendingActions,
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
        Self {
            me,
            elector: Elector::new(&line, me, boot, ceiling, notary, now),
            tasks: line.sections().map(|id| (id.index(), Task::new(line.clone(), id))).collect(),
            is_asked: vec![false; GatewayId::SLOTS],
            transfers: Transfers::new(boot),
            journal: Journal::of(&line),
            journal_repeats_at: now.local,
            recorder: Recorder::new(&line),
            time_of_day: None,
            is_traced: false,
            fenced: (Epoch::NONE, now.local),
            now: now.local,
            refreshed: (Epoch::NONE, now.local),
            in_touch_at: None,
            cause: None,
            finished_stage: None,
            pending_actions: PendingActions::default(),
            groundwork: None,
            has_work: false,
            effects: VecDeque::new(),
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
            _ if !self.line.roster().has(from) => {}
            (_, Message::Lease(message)) => self.elector.handle_message(now, from, message),
            (NodeId::Gateway(gateway), Message::Beacon(report)) => {
                let is_driven = report.idle.is_some();
                if !std::mem::replace(&mut self.is_asked[gateway.index()], true) && is_driven {
                    self.effects.push_back(DriverEffect::Send(from, Message::WantHistory));
                }
                self.handle_report(now, gateway, report);
            }
            (NodeId::Gateway(gateway), Message::Scan(scan)) => {
                self.handle_scan(now, gateway, scan, None)
            }
            (_, Message::RelayedScan(relayed)) => self.handle_relayed_scan(now, from, relayed),
            (NodeId::Copy(_), Message::RelayedCommand(relayed))
                if self.line.roster().has(relayed.gateway) =>
            {
                self.send(relayed.gateway, Message::RelayedCommand(relayed));
            }
            (NodeId::Gateway(gateway), Message::Packet(life, packet)) => {
                let parcel = self.transfers.handle_packet(now.local, (from, life), packet);
                if let Some(Parcel::State(snapshot)) = parcel {
                    self.task_of(gateway).handle_snapshot(snapshot);
                }
                self.has_work = true;
            }
            (NodeId::Gateway(_), Message::Outcome(id, outcome))
                if self.pending_actions.hear(now.local, &id, outcome) =>
            {
                self.request(Request::Outcome(id, outcome));
            }
            (NodeId::Gateway(gateway), Message::HolderHistory(history)) => {
                self.task_of(gateway).handle_obeyed(history.revision);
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
            Notice::InTouch => {
                self.in_touch_at = Some(now.local);
                self.elector.handle_points_in_touch(now);
            }
            Notice::Settings(updates) => self.update(updates),
            Notice::Revised(line, settings) => self.revise(now, line, settings),
            Notice::Refreshed(epoch) if epoch > self.refreshed.0 => {
                self.journal.iter_mut().for_each(Journal::resume);
                self.recorder.resume();
                self.refreshed = (epoch, now.local);
            }
            Notice::Refreshed(_) => {}
            Notice::Inherited(stage) => self.elector.handle_points_inherited(now, stage),
            Notice::Action(action) => {
                self.pending_actions.begin(now.local, action);
                self.has_work = true;
            }
            Notice::Settled(id) => {
                self.pending_actions.end(&id);
            }
        }
    }

    /// Spares the next [`Notice::Revised`] most of its work, if that is of the same revision.
    pub fn handle_groundwork(&mut self, groundwork: Groundwork) {
        self.groundwork = Some(groundwork);
    }

    /// The ceiling of a [`DriverEffect::SaveCeiling`] is on disk.
    pub fn handle_ceiling_saved(&mut self, now: Now, ceiling: Epoch) {
        self.elector.handle_saved(now, ceiling);
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        (self.has_work, self.now) = (false, now.local);
        self.elector.handle_work(self.work(now.local));
        self.elector.handle_timeout(now);
        self.drain_elector();
        let finished = self.elector.finished_stage(now);
        if std::mem::replace(&mut self.finished_stage, finished) != finished {
            self.request(Request::Finished(finished));
        }
        let epoch = self.elector.leased_epoch(now.local);
        if let Some(epoch) = epoch {
            // Sections read each other, so all are brought up to date before any runs.
            let sections = self.line.sections().filter(|&id| self.is_writers_turn(now.local, id));
            let sections: Gateways = sections.collect();
            sections.iter().for_each(|id| self.follow(now.local, epoch, id));
            sections.iter().for_each(|id| self.drive(now.local, id));
        }
        self.tasks.iter_mut().for_each(|task| (task.asked, task.relay) = (None, None));
        let packets = self.transfers.poll(now.local);
        self.effects.extend(packets.map(|(to, message)| DriverEffect::Send(to, message)));
        for action in self.pending_actions.due(now.local, epoch.is_some(), &self.line.timing) {
            self.pursue(now.local, action, epoch);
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
        work.chain(self.transfers.deadline()).fold(self.elector.deadline(), LocalTime::min)
    }

    fn update(&mut self, updates: Vec<Update>) {
        for update in updates {
            self.tasks.iter_mut().for_each(|task| task.revisions.update(update));
            self.journal.iter_mut().for_each(|journal| journal.update(update));
            self.recorder.update(update);
        }
    }

    /// Each gateway goes on with the revision that it runs, until its scans say otherwise.
    fn revise(&mut self, now: Now, line: Arc<Line>, settings: Vec<Update>) {
        self.elector.handle_revision(now, &line);
        let given = self.groundwork.take().filter(|it| it.revision == line.revision.id());
        let mut sections = given.unwrap_or_else(|| Groundwork::new(&self.line, &line)).sections;
        let task_for = |section: GatewayId| match self.tasks.remove(section.index()) {
            Some(mut task) if self.line.name_of(section) == line.name_of(section) => {
                task.handle_revision(sections.remove(section.index()).expect("each has its logic"));
                (section.index(), task)
            }
            _ => (section.index(), Task::new(line.clone(), section)),
        };
        self.tasks = line.sections().map(task_for).collect();
        // A journal that its line has ceased to need still takes the last entries of the old revision.
        let is_new = self.journal.is_none();
        self.journal = self.journal.take().or_else(|| Journal::of(&line));
        self.journal.iter_mut().for_each(|journal| journal.revise(&line));
        self.recorder.revise(&line);
        (self.line, self.has_work) = (line, true);
        self.update(settings);
        self.journal.iter_mut().filter(|_| is_new).for_each(Journal::resume);
    }

    /// An action whose actuator is gone can no longer be asked after.
    fn pursue(&mut self, now: LocalTime, action: Action, epoch: Option<Epoch>) {
        let behind = |line: &Line| {
            Some(line.actuators[line.actuator_keyed(action.actuator)?.index()].gateway)
        };
        let gateway = behind(&self.line).or_else(|| {
            let is_its = |&(at, task): &(usize, &Task)| {
                behind(&task.revisions.running().line).is_some_and(|it| it.index() == at)
            };
            self.tasks.entries().find(is_its).map(|(at, _)| GatewayId(at as u8))
        });
        match gateway {
            Some(section) => self.ask_after(now, section, action, epoch),
            None if self.pending_actions.end(&action.id) => {
                self.request(Request::Outcome(action.id, Outcome::Unknown));
            }
            None => {}
        }
    }

    /// A gateway has had no answer from the holder, and tries this way.
    fn handle_relayed_scan(&mut self, now: Now, from: NodeId, relayed: Relayed<Scan>) {
        let (gateway, report, roster) = (relayed.gateway, relayed.body.report, self.line.roster());
        let holder = report.quote.fence.owner();
        match from {
            NodeId::Gateway(sender)
                if sender == gateway && holder != self.me && roster.has(holder) =>
            {
                self.handle_report(now, gateway, report);
                self.send(holder, Message::RelayedScan(relayed));
            }
            NodeId::Copy(relay)
                if roster.has(gateway) && relayed.is_from(gateway, self.elector.notary()) =>
            {
                self.handle_scan(now, gateway, relayed.body, Some(relay));
            }
            _ => {}
        }
    }

    /// The gateways learn from this how late a holder can be, and will wait that long next time.
    fn excuse_lateness(&mut self) {
        let asked = self.tasks.iter().filter_map(|task| Some((task.writer, task.asked?)));
        let excuse =
            |(to, asked): (GatewayId, _)| DriverEffect::Send(to.into(), Message::TooLate(asked));
        self.effects.extend(asked.map(excuse));
    }

    fn handle_scan(&mut self, now: Now, gateway: GatewayId, scan: Scan, relay: Option<CopyId>) {
        if scan.sample.taken.boot() != scan.report.quote.stamp.boot() {
            return;
        }
        self.handle_report(now, gateway, scan.report);
        if self.elector.knows_life(gateway, scan.sample.taken.boot())
            && let Some(turn) = self.elector.turn_of(now.local, &scan.report)
        {
            let task = self.task_of(gateway);
            task.note_way(scan.report.quote.stamp, relay);
            task.handle_scan(now.local, turn, scan);
        }
    }

    fn handle_report(&mut self, now: Now, gateway: GatewayId, report: Report) {
        self.elector.handle_report(now, gateway, report);
        // A later fence at one gateway of a pair does not stop us from driving the other.
        if report.pair.is_none() || self.elector.leased_epoch(now.local).is_none() {
            self.task_of(gateway).handle_fence(report.quote.fence);
        }
        self.pending_actions.handle_report(now.local, &report);
    }

    fn task_of(&mut self, gateway: GatewayId) -> &mut Task {
        &mut self.tasks[self.line.section_of(gateway).index()]
    }

    fn work(&self, now: LocalTime) -> Work {
        let acting = self.pending_actions.actions().filter_map(|it| self.section_acting(it));
        let lacking = self.line.sections().filter(|id| !self.tasks[id.index()].has_state());
        let unrefreshed = self.elector.leased_epoch(now).filter(|&epoch| epoch > self.refreshed.0);
        let awaits_settings = unrefreshed.is_some_and(|epoch| {
            self.line.pairs().any(|pair| self.tasks[pair.first.index()].is_slow_to_begin(epoch))
        });
        Work { acting: acting.collect(), lacking: lacking.collect(), awaits_settings }
    }

    fn section_acting(&self, action: &Action) -> Option<GatewayId> {
        Some(self.line.actuators[self.line.actuator_keyed(action.actuator)?.index()].gateway)
    }

    /// Whether a section's newest scan is from the gateway that we may command, in its present turn.
    fn is_writers_turn(&self, now: LocalTime, section: GatewayId) -> bool {
        let is_current = |(turn, report): (u32, &Report)| {
            self.elector.turn_of(now, report) == Some(turn)
                && self.elector.permit(now, report.quote.gateway).is_some()
        };
        self.line.partner(section).is_none()
            || self.tasks[section.index()].turn().is_some_and(is_current)
    }

    /// Either gateway of a pair may have the action. If the one that has it is gone, we say how it ended.
    fn ask_after(
        &mut self,
        now: LocalTime,
        section: GatewayId,
        action: Action,
        epoch: Option<Epoch>,
    ) {
        let gateways = || std::iter::once(section).chain(self.line.partner(section));
        let life = action.stamp.boot();
        let heard = |gateway| self.elector.life_heard(now, gateway);
        let owner = gateways().find(|&gateway| heard(gateway) == Some(life));
        let is_dead = gateways().all(|gateway| heard(gateway).is_some());
        let task = &self.tasks[section.index()];
        let is_orphan =
            owner.is_none() && gateways().count() > 1 && epoch.is_some() && task.has_replaced(life);
        let ending = is_orphan.then(|| {
            let guess = self.pending_actions.guess(now, &action.id, &self.line.timing);
            guess.or(is_dead.then_some(Outcome::Unknown))
        });
        for to in gateways().filter(|&gateway| owner.is_none_or(|owner| owner == gateway)) {
            let pursue = Message::Pursue(action.clone(), epoch);
            self.effects.push_back(DriverEffect::Send(to.into(), pursue));
        }
        match ending.flatten() {
            Some(Outcome::Cut { ran, .. }) => {
                let orphan = Message::Orphan(action, ran);
                self.effects.push_back(DriverEffect::Send(task.writer.into(), orphan));
            }
            Some(outcome) if self.pending_actions.end(&action.id) => {
                self.request(Request::Outcome(action.id, outcome));
            }
            _ => {}
        }
    }

    fn follow(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId) {
        let fenced_at = (self.fenced.0 == epoch).then_some(self.fenced.1);
        match self.tasks[gateway.index()].follow(epoch, fenced_at, &self.line.timing) {
            Some(Followed::Committed(states)) => {
                states.iter().for_each(|state| self.note_alarms(now, epoch, gateway, state));
                states.last().into_iter().for_each(|state| self.report(now, epoch, gateway, state));
            }
            Some(Followed::Lacks(id)) => {
                let writer = self.tasks[gateway.index()].writer;
                self.effects.push_back(DriverEffect::Send(writer.into(), Message::Want(id)));
            }
            None => {}
        }
    }

    fn drive(&mut self, now: LocalTime, gateway: GatewayId) {
        let writer = self.tasks[gateway.index()].writer;
        let Some(certificate) = self.elector.permit(now, writer) else { return };
        let (epoch, timing) = (certificate.body.epoch, &self.line.timing);
        if self.refreshed.0 < epoch && self.tasks.iter().any(|it| it.lacks_settings(epoch)) {
            return;
        }
        if self.tasks[gateway.index()].is_due(now, epoch, timing) {
            let context = self.context(now, epoch, gateway);
            let task = &mut self.tasks[gateway.index()];
            let trace = task.answer(now, timing, context, &mut self.transfers, &mut self.recorder);
            let trace = trace.filter(|_| self.is_traced);
            self.effects.extend(trace.map(|trace| DriverEffect::Trace(trace.into())));
        }
        let task = &mut self.tasks[gateway.index()];
        if !self.elector.network_is_quiet(now) {
            let voters = self.line.roster().copy_ids().filter(|&it| certificate.has(it.into()));
            task.remind(now, timing, voters.filter(|&it| it != epoch.owner()).collect());
        }
        let cause = self.cause.filter(|_| !epoch.is_token());
        let Some(mut command) = task.command(now, certificate, cause) else { return };
        command.proof.permit = self.elector.give_write_permit(now, writer, command.proof.cycle);
        let Some(relay) = task.relay else {
            return self.send(writer, Message::Command(command));
        };
        let is_link_whole = task.asked.is_some();
        // If only the scan's way is blocked, the straight way back is the quicker.
        let relayed =
            Message::RelayedCommand(Relayed::new(writer, command.clone(), self.elector.notary()));
        self.send(writer, if is_link_whole { Message::Command(command) } else { relayed.clone() });
        self.send(relay, relayed);
    }

    fn context(&self, now: LocalTime, epoch: Epoch, gateway: GatewayId) -> Context {
        let remote = self.tasks[gateway.index()].section().remote_points();
        let tell = |(point, of): (_, GatewayId)| self.tasks.get(of.index())?.tell(now, point);
        let (is_refreshed, since) = (self.refreshed.0 >= epoch, now - self.refreshed.1);
        let is_in_touch = self.in_touch_at.is_some_and(|at| now - at < IN_TOUCH_FOR);
        // By then a returning survivor has saved its writes, and no order can be carried out again.
        let has_waited =
            since >= self.line.timing.on_another_clock(self.line.timing.action_deadline);
        Context {
            epoch,
            remote: remote.map(tell).collect(),
            is_refreshed,
            is_complete: is_refreshed && is_in_touch && has_waited && !epoch.is_token(),
            is_confirmed: is_in_touch || epoch.is_token(),
        }
    }

    /// Tells the point plane what a committed state shows, and what it has replied.
    fn report(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId, committed: &Named) {
        let Task { revisions, reporter, .. } = &mut self.tasks[gateway.index()];
        let Logic { section, settings, .. } = revisions.running();
        let is_repeating = reporter.is_due_to_repeat(now);
        let mut replies = reporter.replies(now, section, settings, &committed.state);
        // A survivor saves nothing on a majority, so its batches begin no step.
        if self.refreshed.0 == epoch && !epoch.is_token() {
            let committed = (section, &*committed.state);
            replies.extend(self.recorder.replies(committed, epoch, self.time_of_day, is_repeating));
        }
        let is_inherited = epoch.is_token() && committed.made_at.is_none();
        let missed = is_inherited.then(|| settings.ahead(section, &committed.state).collect());
        if let Some(StateId { cycle, .. }) = committed.id.filter(|id| id.epoch == epoch) {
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
        journal.note(self.tasks[gateway.index()].section(), &committed.state, self.time_of_day);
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
                    if let lease::Message::Fence(claim) = &message
                        && claim.body > self.fenced.0
                    {
                        self.fenced = (claim.body, self.now);
                    }
                    DriverEffect::Send(to, Message::Lease(message))
                }
                lease::Effect::Save(ceiling) => DriverEffect::SaveCeiling(ceiling),
                lease::Effect::Event(event) => {
                    if let Event::Lost(_, lease::Closure::Fenced) = event {
                        self.excuse_lateness();
                    }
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
                self.refresh(epoch);
            }
            Event::Surviving { epoch, reseed } => {
                self.request(Request::Survive { epoch, reseed });
                self.refresh(epoch);
            }
            Event::Lost(epoch, _) if epoch.is_token() => self.request(Request::StopSurviving),
            _ => {}
        }
    }

    fn refresh(&mut self, epoch: Epoch) {
        if let Some(journal) = self.journal.as_mut().filter(|_| epoch > self.refreshed.0) {
            journal.begin(self.line.alarms.iter().map(|alarm| {
                let Logic { section, settings, .. } =
                    self.tasks[alarm.gateway.index()].revisions.newest();
                (alarm.key, settings.alarm_state(section, alarm))
            }));
        }
        self.recorder.begin(epoch);
        self.request(Request::Refresh(epoch));
    }

    fn send(&mut self, to: impl Into<NodeId>, message: Message) {
        self.effects.push_back(DriverEffect::Send(to.into(), message));
    }

    fn request(&mut self, request: Request) {
        self.effects.push_back(DriverEffect::Points(request));
    }
}
