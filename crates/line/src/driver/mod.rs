//! The side of a copy that drives: it votes, and while it holds the line it runs the loops.

mod backing;
mod bequeathing;
pub(crate) mod bequest;
mod chains;
mod claim;
mod currency;
mod direct;
mod first_sending;
mod forces;
mod lineage;
mod links;
mod pair;
mod pending_actions;
mod reporter;
mod reporting;
mod revision;
mod staging;
mod task;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_control::{Journal, Section, Settings, Step};
use baton_lease::{self as lease, Cause, Certificate, Elector, Event, Notary, Report};
use baton_model::{
    Action, BootId, CopyId, Duty, Epoch, GatewayId, Halts, Line, LocalTime, NodeId, Now, OpenBooks,
    PointId, PointKind, RevisionId, Stamp, Writes,
};
use baton_points::{Notice, Request, Standing};
use baton_wire::Room;

use self::backing::Backing;
pub use self::backing::Hearsay;
use self::bequest::{Awaiting, Giving};
use self::chains::Chains;
use self::claim::Claim;
use self::currency::Currency;
use self::direct::{Asking, Taking};
use self::forces::ForceTable;
use self::pair::Pair;
use self::pending_actions::PendingActions;
pub use self::revision::DriverRevision;
use self::task::{Context, Followed, Task};
use crate::transfer::Transfers;
use crate::{HolderHistory, Message, Scan, StateId};

/// Something that a driver needs done.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, and none is kept for long"
)]
pub enum DriverEffect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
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
    /// The revision that it ran.
    pub revision: RevisionId,
    /// The state that it made.
    pub id: StateId,
    /// Its words.
    pub state: Arc<baton_control::State>,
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
    me: CopyId,
    boot: BootId,
    elector: Elector,
    /// By section, as the pairs are. A partner's is empty.
    tasks: Vec<Task>,
    pairs: Vec<Option<Pair>>,
    /// The gateways whose sensors the blocks of another read.
    read_remotely: BTreeSet<GatewayId>,
    /// By gateway, whether it has been asked for its history in this life.
    is_asked: Vec<bool>,
    transfers: Transfers,
    journal: Journal,
    books: OpenBooks,
    time_of_day: Option<(Duration, LocalTime)>,
    /// A reading of the clock by which we vouch for a dose's length, and our own time then.
    host_time: (Stamp, LocalTime),
    is_traced: bool,
    claim: Claim,
    giving: Giving,
    awaiting: Awaiting,
    /// When we last did what was due. Whatever has yet to be sent leaves after that.
    now: LocalTime,
    currency: Currency,
    backing: Backing,
    /// Why we were last elected.
    cause: Option<Cause>,
    pending_actions: PendingActions,
    chains: Chains,
    forces: ForceTable,
    /// Revisions that are ready, and wait for the point plane's notice.
    prepared: VecDeque<DriverRevision>,
    asking: Asking,
    taking: Taking,
    /// As the point plane was last told.
    room: Room,
    /// Whether work has come, other than for the elector, since the last step.
    has_work: bool,
    effects: VecDeque<DriverEffect>,
}

impl Driver {
    /// Starts a copy.
    pub fn new(
        line: Arc<Line>,
        me: CopyId,
        boot: BootId,
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        let halts = Halts::new(&line).into();
        let tasks: Vec<_> =
            line.roster().gateway_seats().map(|id| Task::new(&line, &halts, id)).collect();

        Self {
            me,
            boot,
            elector: Elector::new(&line, me, boot, notary, now),
            read_remotely: read_remotely(&line, tasks.iter().map(|it| &it.section)),
            chains: Chains::new(&line),
            forces: ForceTable::default(),
            prepared: VecDeque::new(),
            asking: Asking::default(),
            taking: Taking::default(),
            tasks,
            pairs: Pair::all_of(&line),
            is_asked: vec![false; line.gateways.len()],
            transfers: Transfers::new(boot),
            journal: Journal::of(&line),
            books: OpenBooks::default(),
            time_of_day: None,
            host_time: (Stamp::new(boot, now.local), now.local),
            is_traced: false,
            claim: Claim::default(),
            giving: Giving::default(),
            awaiting: Awaiting::default(),
            now: now.local,
            currency: Currency::default(),
            backing: Backing::new(me, &line, now.local),
            cause: None,
            pending_actions: PendingActions::default(),
            room: Room::default(),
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

    /// Takes the time since 1970. It dates the alarm journal's entries and the batches' records, and decides nothing.
    pub fn set_time_of_day(&mut self, now: LocalTime, time: Duration) {
        self.time_of_day = Some((time, now));
    }

    /// Takes the machine's clock, which outlasts this process. So our next life can vouch for a dose that this one began.
    pub fn set_host_time(&mut self, now: Now, time: Stamp) {
        self.host_time = (time, now.local);
    }

    fn host_time(&self, now: Now) -> Stamp {
        self.host_time.0.later_by(now.local - self.host_time.1)
    }

    /// From now on, asks for a [`Trace`] of every step to be kept.
    pub fn trace(&mut self) {
        self.is_traced = true;
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        match (from, message) {
            _ if !self.line.roster().has(from) => {}
            (_, Message::Lease(message)) => {
                if let NodeId::Copy(copy) = from {
                    self.awaiting.hear(now.local, copy, &message);
                }
                self.elector.handle_message(now, from, message);
            }
            (NodeId::Gateway(gateway), Message::Beacon(report, in_flight_for)) => {
                self.handle_beacon(now, gateway, report, in_flight_for);
            }
            (NodeId::Gateway(gateway), Message::Scan(scan)) if is_of_one_life(&scan) => {
                self.handle_scan(now, gateway, scan);
            }
            (NodeId::Gateway(gateway), Message::Receipt(sent, report)) => {
                self.handle_receipt(now, gateway, sent, report);
            }
            (NodeId::Gateway(gateway), Message::Inputs { asked, age, sample, revision })
                if (revision, sample.inputs.len())
                    == (self.line.revision, self.line.behind(gateway).inputs.len()) =>
            {
                self.handle_inputs(now.local, gateway, (asked, age), sample.inputs);
            }
            (NodeId::Gateway(_), Message::WantTime(asked)) => {
                let in_life = Stamp::new(self.boot, now.local);
                let time = Message::Time { asked, at: self.host_time(now), in_life };
                self.effects.push_back(DriverEffect::Send(from, time));
            }
            (NodeId::Gateway(gateway), Message::Packet(life, packet)) => {
                let snapshot = self.transfers.handle_packet(now.local, (from, life), packet);
                if let Some(it) = snapshot {
                    self.task_of(gateway).handle_snapshot(it);
                }
                self.has_work = true;
            }
            (NodeId::Copy(copy), Message::WantStates(heir, lives)) if heir.owner() == copy => {
                self.handle_want_states(now.local, heir, lives);
            }
            (NodeId::Copy(copy), Message::Packet(life, packet)) => {
                self.handle_bequests(now.local, (copy, life), packet);
            }
            (NodeId::Copy(copy), Message::Hearsay(it)) => self.handle_hearsay(now, copy, it),
            (NodeId::Copy(copy), Message::Direct(it)) => self.handle_direct(now, copy, it),
            (NodeId::Gateway(_), Message::Outcome(id, outcome))
                if self.pending_actions.hear(&id, outcome) =>
            {
                self.request(Request::Outcome(id, outcome));
            }
            (NodeId::Gateway(gateway), Message::Refill(refill)) => {
                self.request(Request::Refill(gateway, refill));
            }
            (NodeId::Gateway(gateway), Message::HolderHistory(history)) => {
                self.handle_history(now, gateway, history);
            }
            _ => {}
        }
    }

    /// Takes word from this copy's point plane.
    pub fn handle_notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Standing(standing) => {
                self.backing.has_caught_up |= standing == Standing::Serving;
                self.elector.handle_caught_up(now, standing == Standing::Serving)
            }
            Notice::OldDisk => self.elector.handle_old_disk(now),
            Notice::Ceiling(ceiling) => self.elector.handle_ceiling(now, ceiling),
            Notice::HasLeader(has_leader) => {
                self.backing.note_log_leader(now.local, has_leader);
                self.elector.handle_log_leader(now, has_leader);
            }
            Notice::Committed(revision) => self.backing.hear_of(now.local, revision),
            Notice::HeldUp => self.elector.handle_points_held_up(now),
            Notice::InTouch => {
                self.currency.note_in_touch(now.local);
                self.backing.has_caught_up = true;
                self.elector.handle_points_in_touch(now);
            }
            Notice::TablePending => self.currency.table_pending_at = Some(now.local),
            Notice::Forces(forces) => self.forces.stage(forces),
            Notice::Settings(writes) => {
                self.forces.take_up();
                for task in self.tasks.iter_mut() {
                    task.update(&writes, Settings::update);
                }
                self.note_writes(now.local, &writes);
            }
            Notice::Alone(writes) => {
                for task in self.tasks.iter_mut() {
                    task.update(&writes, Settings::update_alone);
                }
                self.chains.note_writes(&writes);
            }
            Notice::Books(books) => self.books = books,
            Notice::Revised(writes) => self.revise(now, &writes),
            Notice::Rejoined => {
                for task in &mut self.tasks {
                    task.settings.rejoin();
                    for it in task.successor.iter_mut() {
                        it.settings.rejoin();
                    }
                }
            }
            Notice::Keys(keys) => self.taking.keys.note(keys),
            Notice::Spent(keys) => self.taking.keys.spent = keys,
            Notice::Table(table) => self.taking.set_table(table),
            Notice::Direct(writes) => {
                self.asking.replace(writes);
                self.has_work = true;
            }
            Notice::Refreshed(epoch) if epoch > self.currency.refreshed => {
                self.currency.note_refreshed(epoch);
                self.has_work |= self.follows_a_survivor();
            }
            Notice::Refreshed(_) => {}
            Notice::Sources(epoch, sources) => {
                self.currency.sources = (epoch, sources);
                self.has_work |= self.follows_a_survivor();
            }
            Notice::Action(action) => {
                let wait =
                    self.awaits_settings(&action).then(|| self.chains.begin_dose(action.actuator));
                self.pending_actions.begin(action, wait.flatten());
                self.has_work = true;
            }
            Notice::Settled(id) => _ = self.pending_actions.end(&id),
            Notice::Refill(gateway, refill) => {
                self.effects.push_back(DriverEffect::Send(gateway.into(), Message::Refill(refill)));
            }
        }
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Now) {
        (self.has_work, self.now) = (false, now.local);
        // A candidate's questions also ask whether anything has changed, so it waits a third as long.
        let share = if self.elector.leased_epoch(now.local).is_some() { 1 } else { 3 };
        let longest = self.flights(now.local).max().unwrap_or_default();
        self.elector.set_in_flight_for(self.in_flight_for(now.local) / share, longest);
        self.elector.handle_timeout(now);
        self.drain_elector();
        let epoch = self.elector.leased_epoch(now.local);
        if let Some(epoch) = epoch {
            self.choose_writers(now, epoch);
            // Sections read each other, so all are brought up to date before any runs.
            for id in self.line.roster().gateway_ids() {
                self.follow(now.local, epoch, id);
            }
            self.tend_direct_writes(now);
            for id in self.line.roster().gateway_ids() {
                self.drive(now, id);
            }
            self.ask_for_inputs(now.local);
        } else {
            self.tend_direct_writes(now);
            self.chains.stand_by(now.local);
        }
        self.tend_pairs(now, epoch);
        let has_a_start = self.tasks.iter().any(Task::may_forget_a_revision);
        for (copy, question) in self.backing.poll(now.local, &self.line, epoch, has_a_start) {
            self.tell_copy(now, copy, Message::Hearsay(question));
        }
        self.ask_for_states(now.local);
        if let Some(heir) = self.elector.heir(now.local) {
            self.bequeath(now.local, heir, false);
        }
        let packets = self.transfers.poll(now.local);
        self.effects.extend(packets.map(|(to, message)| DriverEffect::Send(to, message)));
        self.tell_of_room(now.local);
        let (least, timing) = (self.least_repeat(now.local), &self.line.timing);
        let is_free = |wait: &mut _| self.chains.frees_dose(now.local, &self.tasks, wait);
        let due = self.pending_actions.due(now.local, epoch.is_some(), least, timing, is_free);
        for (action, may_start) in due {
            let epoch = if may_start { epoch } else { None };
            for gateway in self.keepers_of(now, &action) {
                let message =
                    Message::Pursue(action.clone(), epoch, self.host_time(now), self.line.revision);
                self.effects.push_back(DriverEffect::Send(gateway.into(), message));
            }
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
            .chain(self.asking.deadline())
            .chain(self.pairs_deadline())
            .chain(self.backing.deadline())
            .fold(self.elector.deadline(), LocalTime::min)
    }

    /// An interlock that was written just before an action was asked for must reach the gateway first.
    fn awaits_settings(&self, action: &Action) -> bool {
        let interlocks = &self.line.actuators[action.actuator.index()].interlocks;
        interlocks.iter().flat_map(|it| it.points()).any(|&it| !is_measured(&self.line, it))
    }

    fn note_writes(&mut self, now: LocalTime, writes: &Writes) {
        self.chains.note_writes(writes);
        self.judge_stops_by(now, writes);
    }

    /// That may be this one.
    fn tell_copy(&mut self, now: Now, to: CopyId, message: Message) {
        match to == self.me {
            true => self.handle_message(now, to.into(), message),
            false => self.effects.push_back(DriverEffect::Send(to.into(), message)),
        }
    }

    fn handle_hearsay(&mut self, now: Now, from: CopyId, hearsay: Hearsay) {
        match self.backing.handle(now.local, &self.line, from, hearsay) {
            Some(answer) => self.tell_copy(now, from, Message::Hearsay(answer)),
            None => self.has_work = true,
        }
    }

    /// A starting gateway answers what we `asked`, with readings of this `age`.
    fn handle_inputs(
        &mut self,
        now: LocalTime,
        gateway: GatewayId,
        (asked, age): (Stamp, Duration),
        inputs: Vec<f32>,
    ) {
        self.change_over(self.line.section_of(gateway));
        if let Some(waited) = asked.age(self.boot, now) {
            let read_at = now - (waited + self.line.timing.on_another_clock(age));
            self.task_of(gateway).handle_inputs(inputs, read_at);
        }
    }

    fn handle_scan(&mut self, now: Now, gateway: GatewayId, scan: Scan) {
        let report = scan.report;
        self.handle_report(now, gateway, report);
        if !self.elector.knows_life(gateway, scan.sample.taken.boot()) {
            return;
        }
        match self.line.partner(gateway) {
            Some(_) => self.hear_partner(now.local, gateway, &report, Some(scan)),
            None => {
                let task = &mut self.tasks[gateway.index()];
                task.keep_up_with(&scan);
                if task.admits(&scan) {
                    task.handle_scan(now.local, scan, &self.line.timing);
                }
            }
        }
    }

    fn handle_beacon(
        &mut self,
        now: Now,
        gateway: GatewayId,
        report: Report,
        in_flight_for: Duration,
    ) {
        if report.pair.is_none_or(|it| it.duty == Duty::Writer) {
            self.task_of(gateway).note_in_flight_for(now.local, in_flight_for);
        }
        self.hear_partner(now.local, gateway, &report, None);
        let is_driven = report.idle.is_some();
        if !std::mem::replace(&mut self.is_asked[gateway.index()], true) && is_driven {
            self.effects.push_back(DriverEffect::Send(gateway.into(), Message::WantHistory));
        }
        self.handle_report(now, gateway, report);
    }

    fn handle_history(&mut self, now: Now, gateway: GatewayId, history: HolderHistory) {
        if history.revision != self.line.revision {
            return;
        }

        // A replaced writer's would keep its faults on show for ever.
        let (section, views) =
            (self.line.section_of(gateway), Vec::from_iter(self.elector.gateway_views(now)));
        let writer = lease::GatewayView::of_writer(&views, &self.line, section);
        if writer.is_none_or(|it| it.report.quote.gateway == gateway) {
            self.effects.push_back(DriverEffect::HolderHistory(section, history));
        }
    }

    fn handle_report(&mut self, now: Now, gateway: GatewayId, report: Report) {
        self.elector.handle_report(now, gateway, report);
        let rival = self.elector.last_rival_driver();
        // One from a spare's start would cast doubt on all that its partner has done since.
        let newest =
            if report.pair.is_some() { self.elector.gateway_view(now, gateway) } else { None };
        let is_old = newest.is_some_and(|it| report.quote.stamp.precedes(it.report.quote.stamp));
        let task = self.task_of(gateway);
        if task.writer == gateway && !is_old {
            task.handle_report(&report, rival);
        }
    }

    fn task_of(&mut self, gateway: GatewayId) -> &mut Task {
        &mut self.tasks[self.line.section_of(gateway).index()]
    }

    fn follow(&mut self, now: LocalTime, epoch: Epoch, gateway: GatewayId) {
        let claimed_at = (self.claim.epoch == epoch).then_some(self.claim.announced_at);
        let (rival, writer) =
            (self.elector.last_rival_driver(), self.tasks[gateway.index()].writer);
        match self.tasks[gateway.index()].follow(epoch, claimed_at, rival, &self.line.timing) {
            Some(Followed::Committed(states)) => {
                if let Some(made_at) = states.last().and_then(|state| state.made_at) {
                    self.elector.handle_obeyed(writer, epoch, made_at);
                }
                for state in &states {
                    self.note_direct_commit(gateway, state);
                    let task = &self.tasks[gateway.index()];
                    if task.successor.is_some() {
                        self.chains.note_step(gateway, now);
                    } else {
                        self.chains.note_commit(task, gateway, state);
                        self.note_alarms(gateway, state);
                    }
                }
                if let Some(state) = states.last() {
                    self.report(now, epoch, gateway, state);
                }
            }
            Some(Followed::Lacks(id, stamp)) => {
                self.effects.push_back(DriverEffect::Send(writer.into(), Message::Want(id, stamp)));
            }
            None => {}
        }
    }

    fn drive(&mut self, clocks @ Now { local: now, .. }: Now, gateway: GatewayId) {
        let Some(writer) = self.prepare_writer(clocks, gateway) else { return };
        let Some(certificate) = self.elector.permit(now, writer) else { return };
        let (epoch, timing) = (certificate.body.epoch, &self.line.timing);
        self.tasks[gateway.index()].take_up_bequest(epoch, self.elector.last_driver());
        let has_given_up =
            |task: &Task| task.has_held_too_long(epoch) && self.lacks_settings(now, epoch, task);
        // It falls silent at all gateways at once, since any that it served would renew its lease.
        if self.tasks.iter().any(has_given_up) {
            return;
        }
        if self.tasks[gateway.index()].is_due(now, epoch, timing) {
            let unsettled = match &self.tasks[gateway.index()].successor {
                Some(successor) => successor.unsettled.clone(),
                None => self.chains.unsettled(now, &self.tasks, gateway),
            };
            let context = self.context(now, epoch, gateway, unsettled);
            let task = &mut self.tasks[gateway.index()];
            task.settings.is_surviving = epoch.is_token();
            let trace = task.answer(now, timing, context, &mut self.transfers);
            let trace = if self.is_traced { trace } else { None };
            self.effects.extend(trace.map(|trace| DriverEffect::Trace(trace.into())));
        }
        let in_flight_for = self.least_repeat(now);
        let task = &mut self.tasks[gateway.index()];
        if !self.elector.network_is_quiet(now) || self.elector.network_is_lossy(now) {
            task.remind(now, timing);
        }
        let cause = if epoch.is_token() { None } else { self.cause };
        let permit = (certificate, self.elector.aged_stamp(writer));
        if let Some(command) = task.command(now, permit, cause, in_flight_for) {
            self.send_command(clocks, gateway, command);
        }
    }

    /// Whether nothing may be computed for a gateway yet. With no state, the saved settings are all that
    /// there is to start from.
    fn lacks_settings(&self, now: LocalTime, epoch: Epoch, task: &Task) -> bool {
        let last_driver = self.elector.last_driver();
        let awaits_a_state =
            self.awaiting.waits(now, self.claim, last_driver, self.elector.network_is_quiet(now))
                && task.could_inherit_from(last_driver);
        let awaits_a_table =
            !epoch.is_token() && self.currency.awaits_a_table(now, self.claim.announced_at);
        let may_follow =
            |survivor| self.currency.may_follow(now, epoch, survivor, self.line.roster());
        (self.currency.refreshed < epoch || awaits_a_state || awaits_a_table)
            && task.is_approximate()
            || !self.backing.may_start(epoch, &self.line) && task.may_forget_a_revision()
            || !self.backing.backs(epoch, task.line.revision)
            || !task.last_survivor().is_none_or(may_follow)
    }

    /// Such a holder may be waiting for the point plane.
    fn follows_a_survivor(&self) -> bool {
        self.tasks.iter().any(|task| task.last_survivor().is_some())
    }

    /// An interlock must not go unwatched for as long as its sensor's gateway takes to start.
    fn ask_for_inputs(&mut self, now: LocalTime) {
        for &gateway in &self.read_remotely {
            if self.tasks[gateway.index()].wants_inputs(now, &self.line.timing) {
                let message = Message::WantInputs(Stamp::new(self.boot, now));
                let writer = self.tasks[gateway.index()].writer;
                self.effects.push_back(DriverEffect::Send(writer.into(), message));
            }
        }
    }

    /// A queue delays every gateway's commands, and one that has seen a loss speaks for all.
    fn in_flight_for(&self, now: LocalTime) -> Duration {
        self.flights(now).min().unwrap_or_default()
    }

    fn flights(&self, now: LocalTime) -> impl Iterator<Item = Duration> {
        self.tasks.iter().filter_map(move |it| it.in_flight_for(now, &self.line.timing))
    }

    /// For how long nothing is sent to a gateway again. A new holder has timed its own questions, while
    /// the gateways have yet to time its commands.
    fn least_repeat(&self, now: LocalTime) -> Duration {
        self.in_flight_for(now).max(self.elector.least_retry())
    }

    fn context(
        &self,
        now: LocalTime,
        epoch: Epoch,
        gateway: GatewayId,
        unsettled: Vec<PointId>,
    ) -> Context {
        let task = &self.tasks[gateway.index()];
        let remote = task.section.remote_points();
        let forces = self.forces.in_epoch(epoch);
        let has_every_force = self.currency.refreshed >= epoch || epoch.is_token();
        let tell = |(point, of): (_, GatewayId)| {
            let other = &self.tasks[of.index()];
            other.tell(
                now,
                other.own_id(task.newest_id(point)?)?,
                has_every_force.then_some(&forces),
            )
        };
        Context {
            epoch,
            books: self.books.clone(),
            moment: self.chains.moment,
            remote: remote.map(tell).collect(),
            unsettled,
            stop_keys: self.taking.keys.beyond(task),
            lacks_settings: self.lacks_settings(now, epoch, task),
            is_newest_backed: self.backing.backs(epoch, self.line.revision),
            is_refreshed: self.currency.refreshed >= epoch,
            is_confirmed: self.currency.is_confirmed(now, epoch),
            forces,
        }
    }

    fn drain_elector(&mut self) {
        while let Some(effect) = self.elector.poll_effect() {
            let effect = match effect {
                lease::Effect::Send(to, message) => {
                    if let lease::Message::Claim(epoch, ..)
                    | lease::Message::Fence(Certificate { body: epoch, .. }, _) = message
                    {
                        self.claim.announce(epoch, self.now);
                    }
                    DriverEffect::Send(to, Message::Lease(message))
                }
                lease::Effect::Save(ceiling) => {
                    DriverEffect::Points(Request::RaiseCeiling(ceiling))
                }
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
                    if let Some(own) = own {
                        task.handle_bequest(own, self.now);
                    }
                }
                self.giving.elected = (epoch, self.elector.newest_rival());
                self.refresh(epoch);
            }
            Event::Surviving { epoch, number, reseed } => {
                self.taking.surviving.token = Some(epoch);
                self.request(Request::Survive { number, reseed });
                self.refresh(epoch);
            }
            Event::Lost(epoch, _) if epoch.is_token() => {
                self.taking.surviving.token = None;
                self.request(Request::StopSurviving);
            }
            _ => {}
        }
    }

    fn refresh(&mut self, epoch: Epoch) {
        if epoch > self.currency.refreshed {
            self.journal.begin();
        }
        self.request(Request::Refresh(epoch));
    }

    fn request(&mut self, request: Request) {
        self.effects.push_back(DriverEffect::Points(request));
    }
}

fn is_of_one_life(scan: &Scan) -> bool {
    scan.sample.taken.boot() == scan.report.quote.stamp.boot()
}

fn read_remotely<'a>(
    line: &Line,
    sections: impl Iterator<Item = &'a Section>,
) -> BTreeSet<GatewayId> {
    let remote = sections.flat_map(Section::remote_points);
    let sensors = remote.filter(|(point, of)| line.gateways[of.index()].inputs.contains(point));
    sensors.map(|(_, of)| of).collect()
}

fn is_measured(line: &Line, point: PointId) -> bool {
    matches!(line.catalog.kind(point), PointKind::Measured(_))
}
