//! A gateway: it scans, and lets only the holder move its actuators.

mod actions;
mod actuators;
mod dose;
mod doubt;
mod handing_over;
mod history;
mod inputs;
mod leeway;
mod pair;
mod recent;
mod record;
mod refill;
mod reporting;
mod rescans;
mod revision;
mod round_trip;
mod scan_timer;
mod states;
mod sweeps;
mod timekeepers;
mod verdicts;
mod waiting;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_control::{Latches, Readout, Sample, Section};
use baton_lease::{
    self as lease, Admission, Audience, Gate, Notary, Quote, Rejection, Report, Turn,
};
use baton_model::{
    BootId, CopyId, Duty, Epoch, Finding, GatewayId, Line, LocalTime, Move, NodeId, Now, Sharing,
    Stamp,
};

use self::actions::Question;
use self::actuators::Actuators;
pub use self::doubt::{MapDoubt, Standing};
use self::handing_over::Advance;
use self::history::HistoryKeeper;
pub use self::history::{HolderHistory, Tenure};
pub use self::inputs::Inputs;
use self::leeway::Leeway;
use self::pair::Pair;
pub use self::pair::{LONGEST_LEAVE, Reach};
pub use self::recent::{LoggedAction, LoggedActions, RecentActions};
pub use self::record::Record;
use self::record::Rejections;
use self::refill::Refilling;
use self::reporting::Gist;
pub use self::rescans::Rescans;
pub use self::revision::GatewayRevision;
use self::revision::Upcoming;
use self::round_trip::RoundTrip;
use self::scan_timer::ScanTimer;
use self::states::States;
use self::timekeepers::Testimony;
use self::verdicts::Verdicts;
use self::waiting::WaitingCommand;
use crate::transfer::{Snapshot, Transfers};
use crate::{Command, Message, Scan, StateId};

/// Something that a gateway needs done. The order matters: a record is logged before its move.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, and none is kept for long"
)]
pub enum GatewayEffect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
    /// Sync the fence to disk, then call [`Gateway::handle_fence_saved`]. The caller goes on meanwhile.
    SaveFence(Epoch),
    /// Hand a line of the log to the operating system.
    Log(Record),
    /// The holder's moves must have left by this time. With `None`, drop those that have not.
    Permit(Option<LocalTime>),
    /// Give the actuators these outputs, for the holder.
    /// With a position, only that one has changed since the last, for an action.
    Move(Vec<f32>, Option<usize>),
    /// Move the actuators at these positions, on the gateway's own account.
    Retreat(Vec<(usize, f32)>),
    /// The gateway has learned the newest epoch, and takes commands from now on.
    Ready(Epoch),
    /// A paired gateway has a new duty to its devices.
    Duty(Duty),
    /// Its next moves are of this turn.
    Turn(Turn),
    /// Its retreats must have ended by this time.
    LimitRetreats(LocalTime),
    /// It may have the only connection of a device until this time.
    KeepConnections(LocalTime),
    /// Its partner's need of such connections has changed.
    ShareConnections(Sharing),
}

/// A gateway, apart from its sockets, clock, disk and devices.
pub struct Gateway {
    line: Arc<Line>,
    me: GatewayId,
    gate: Gate,
    /// Present if it has a partner.
    pair: Option<Pair>,
    scan_timer: ScanTimer,
    /// When the latest scan was taken, and what it read. It is sent until its command comes.
    scanned: Option<Stamp>,
    inputs: Vec<f32>,
    input_lag: Duration,
    round_trip: RoundTrip,
    leeway: Leeway,
    /// What the copies know of us, as of the last scan.
    gist: Option<Gist>,
    /// Whether its disk and its log show no life in which it was driven.
    is_blank: bool,
    /// Whether it was blank, and a majority knew that it had never been driven, when it began to take commands.
    began_with_the_line: bool,
    is_settled: bool,
    readout: Readout,
    states: States,
    upcoming: Upcoming,
    transfers: Transfers,
    advance: Option<Advance>,
    actuators: Actuators,
    verdicts: Verdicts,
    refilling: Option<Refilling>,
    rejections: Rejections,
    waiting_command: Option<WaitingCommand>,
    history_keeper: HistoryKeeper,
    effects: VecDeque<GatewayEffect>,
}

impl Gateway {
    /// Starts a gateway, with the fence on its disk if it has one, and its outputs as it found them.
    pub fn new(
        line: Arc<Line>,
        me: GatewayId,
        boot: BootId,
        fence: Option<Epoch>,
        outputs: &[f32],
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        let readout = Section::new(&line, line.section_of(me)).readout();
        Self::with_readout((line, readout), me, boot, fence, outputs, notary, now)
    }

    /// The same on a line of which only [our part](Line::keep_only_the_part_of) may be left.
    pub fn with_readout(
        (line, readout): (Arc<Line>, Readout),
        me: GatewayId,
        boot: BootId,
        fence: Option<Epoch>,
        outputs: &[f32],
        notary: Box<dyn Notary>,
        now: Now,
    ) -> Self {
        let in_flight = line.timing.max_input_age.div_duration_f64(line.timing.cycle) as usize;
        let actuators = Actuators::new(&line, line.section_of(me), outputs, now.local);
        let moves = actuators.first_moves();
        let mut gateway = Self {
            me,
            gate: Gate::new(&line, me, boot, fence, notary, now),
            pair: line.partner(me).map(|partner| Pair::new(partner, now.local)),
            scan_timer: ScanTimer::new(&line, now.local),
            scanned: None,
            inputs: Vec::new(),
            input_lag: Duration::ZERO,
            round_trip: RoundTrip::new(line.timing.cycle),
            leeway: Leeway::default(),
            gist: None,
            is_blank: fence == Some(Epoch::NONE),
            began_with_the_line: false,
            is_settled: true,
            states: States::new(readout.words(), line.revision, in_flight),
            upcoming: Upcoming::default(),
            readout,
            transfers: Transfers::new(boot),
            advance: None,
            actuators,
            verdicts: Verdicts::new(boot, line.timing.action_deadline),
            refilling: None,
            rejections: Rejections::default(),
            waiting_command: None,
            history_keeper: HistoryKeeper::new(line.timing.cycle),
            effects: VecDeque::new(),
            line,
        };
        if gateway.pair.is_some() {
            gateway.actuators.stand_down();
            gateway.effects.push_back(GatewayEffect::Duty(Duty::Called));
        }
        gateway.retreat(now.local, moves);
        gateway
    }

    /// An earlier life's log shows that it obeyed this epoch. Call this before any other input.
    pub fn handle_logged(&mut self, epoch: Epoch) {
        self.gate.handle_logged(epoch);
        self.is_blank = false;
    }

    /// The share says that an earlier line may have used this epoch. Call this before any other input.
    pub fn handle_noted(&mut self, epoch: Epoch) {
        self.gate.handle_noted(epoch);
    }

    /// The log's last computed command is so old. Call this before any other input.
    pub fn handle_last_command(&mut self, age: Duration) {
        self.gate.handle_last_command(age);
    }

    /// The log is sure that these were the latches of the last command that was obeyed.
    pub fn handle_logged_latches(&mut self, mut latches: Latches) {
        // A scan has room for all that are ours, whatever the log says.
        let is_ours = |&(at, _): &(u16, _)| self.line.alarms[usize::from(at)].gateway == self.me;
        for alarms in latches.alarms.iter_mut() {
            alarms.retain(is_ours);
        }
        // A partner may have obeyed later ones.
        self.actuators.latches = self.pair.is_none().then_some(latches);
    }

    /// Earlier lives have already waited this long for a command, so the safe state comes that much
    /// sooner. Otherwise a gateway that kept restarting would feed its devices' watchdogs for ever.
    pub fn handle_uncommanded(&mut self, span: Duration) {
        self.actuators.shorten_hold(span);
    }

    /// Whether a majority of copies that may vote has answered this life.
    pub fn is_answered(&self) -> bool {
        self.gate.is_answered()
    }

    /// Whether it is time to scan the I/O and call [`Self::handle_scan`].
    pub fn scan_is_due(&self, now: Now) -> bool {
        now.local >= self.scan_timer.due || self.pair.as_ref().is_some_and(Pair::wants_scan)
    }

    /// Takes a scan. `wall` is the time since 1970, and only sets the phase.
    pub fn handle_scan(&mut self, now: Now, wall: Duration, inputs: &Inputs) {
        self.inputs.clone_from(&inputs.readings);
        self.input_lag = inputs.oldest.map(|at| now.local - at).unwrap_or_default();
        if self.pair.is_none() || now.local >= self.scan_timer.due {
            self.scan_timer.tick(now.local, wall, !self.gate.is_silent(now));
        }
        if let Some(pair) = &mut self.pair {
            pair.note_scan(now.local, now.local + self.line.timing.cycle - self.scan_timer.due);
        }
        self.claim_the_sensors(now.local);
        self.repeat_the_account(now.local);
        self.round_trip.is_measured_narrow = self.gate.network_is_narrow();
        self.round_trip.is_quick_and_lossy = self.gate.link_is_quick_and_lossy();
        self.stir_if_there_is_news(now.local);
        let speaks = self.gate.handle_scan(now, self.scan_timer.shared_number);
        self.round_trip.note_scan(*self.scanned.insert(self.gate.report(now.local).quote.stamp));
        self.leeway.look(now.local, &self.round_trip, &self.line.timing);
        self.catch_up(now.local);
        if speaks {
            self.tell_copies(now, Audience::Everyone);
        }
        self.ask_for_ids(now.local);
        if let Some(history) = self.history_keeper.due(now.local, self.line.revision) {
            for copy in self.gate.roster().copy_ids() {
                self.send(copy, Message::HolderHistory(history.clone()));
            }
        }
    }

    /// Whether, as of the last scan, the displays must leave the network to the leases.
    pub fn needs_room(&self) -> bool {
        self.leeway.is_short() && self.is_writer()
    }

    /// By position, whether each actuator is out of reach, so that nobody knows where it stands.
    pub fn lost_actuators(&self) -> impl Iterator<Item = bool> {
        self.actuators.are_lost()
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        // Readings commit it to nothing, so they need not wait for its silence to end.
        if let Message::WantInputs(asked) = message {
            return self.send_inputs(now.local, from, asked);
        }
        if let (NodeId::Gateway(partner), Message::WouldShow(state)) = (from, &message) {
            return self.hear_claim(now.local, partner, *state);
        }
        if self.gate.is_silent(now) {
            // Nor do the questions of its start. The gate ignores the rest.
            if let Message::Lease(message) = message {
                self.gate.handle_message(now, from, message);
                self.drain_gate(now.local);
            }
            return;
        }
        self.catch_up(now.local);
        match (from, message) {
            (NodeId::Copy(_), Message::Lease(lease::Message::Yield(expiry))) => {
                self.handle_yield(now, expiry)
            }
            (NodeId::Copy(_), Message::Lease(lease::Message::Drain(on))) => {
                self.handle_drain(now, on)
            }
            (NodeId::Copy(copy), Message::Heartbeat(it)) => self.handle_heartbeat(now, copy, *it),
            (NodeId::Copy(copy), Message::Check(sent)) => self.handle_check(now.local, copy, sent),
            (NodeId::Gateway(partner), Message::Lease(lease::Message::Statement(it))) => {
                self.hear_statement(now.local, partner, it)
            }
            (_, Message::Lease(message)) => self.handle_lease(now, from, message),
            (NodeId::Copy(_), Message::WantHistory) => self.history_keeper.tell_soon(),
            (NodeId::Copy(copy), Message::Want(id, scan))
                if copy == self.fence(now.local).owner() =>
            {
                let Quote { stamp, fence, .. } = self.gate.report(now.local).quote;
                if let Some(age) = stamp.since(scan) {
                    self.transfers.note_lack((from, fence), id, now.local - age);
                }
                self.hand_over(now.local, id);
            }
            (NodeId::Copy(copy), Message::Packet(life, packet)) => {
                let snapshot =
                    self.transfers.handle_packet::<Snapshot>(now.local, (from, life), packet);
                let fence = self.fence(now.local);
                let snapshot = snapshot.filter(|it| it.id.epoch == fence && copy == fence.owner());
                let keep = if self.is_writer() { States::stage } else { States::cache_snapshot };
                if let Some(snapshot) = snapshot {
                    keep(&mut self.states, snapshot);
                }
                self.send_packets(now.local);
            }
            (NodeId::Copy(copy), Message::Command(command)) => {
                self.handle_command(now, copy, command)
            }
            (NodeId::Copy(copy), Message::Pursue(action, epoch, theirs, revision)) => {
                let said = Testimony { copy, theirs, ours: action.stamp, answered_at: None };
                if revision == self.line.revision {
                    self.handle_action(now.local, Question { action, epoch, said });
                }
                self.hear_the_time(now.local, said);
            }
            (NodeId::Copy(copy), Message::Refill(it)) => self.handle_refill(now.local, copy, it),
            (NodeId::Copy(copy), Message::Time { asked: ours, at: theirs, in_life }) => {
                let said = Testimony { copy, theirs, ours, answered_at: Some(in_life) };
                self.hear_the_time(now.local, said);
            }
            _ => {}
        }
    }

    /// The fence of a [`GatewayEffect::SaveFence`] is on disk.
    pub fn handle_fence_saved(&mut self, now: Now, fence: Epoch) {
        self.gate.handle_saved(fence);
        self.take_waiting_command(now);
    }

    /// Takes the I/O's word on whether it is settled. Unless it always is, call this before every
    /// other input, and when it becomes so.
    pub fn handle_settled(&mut self, now: Now, is_settled: bool) {
        self.is_settled = is_settled;
        self.gate.handle_settled(now, is_settled);
        self.drain_gate(now.local);
        self.settle_turn();
    }

    /// Takes the I/O's word on each actuator's last move, by position. Call this before every other
    /// input but that, and when an actuator that takes actions has moved.
    pub fn handle_moves(&mut self, now: Now, last_move: impl Fn(usize) -> Option<Move<LocalTime>>) {
        self.note_progress(now.local, &last_move);
        self.note_closings(now.local, &last_move);
        if !self.actuators.begin_sweep(now.local) {
            return;
        }
        if self.is_settled {
            self.actuators.give_up_overdue(now.local, &last_move);
        }
        self.actuators.note_moves(self.is_settled, last_move);
        // The next tick has become the deadline, so no timeout will follow for what is due now.
        if self.actuators.doses_are_many() {
            self.catch_up(now.local);
        } else {
            self.report_ended_actions(now.local);
        }
    }

    /// Takes news of a device, just before the scan that brought it.
    pub fn handle_finding(&mut self, now: Now, finding: Finding) {
        match finding {
            Finding::Lost(positions) => {
                self.actuators.lose(&positions);
                if self.actuators.are_all_lost() {
                    self.gate.handle_isolated();
                }
            }
            Finding::Unconfirmed(positions) => self.actuators.note_unconfirmed(&positions),
            Finding::Unread => self.pair.iter_mut().for_each(Pair::await_readings),
            Finding::Found(found) if !self.is_writer() => self.actuators.observe(&found),
            Finding::Found(found) => {
                let moves = self.actuators.find(now.local, &found);
                self.retreat(now.local, moves);
            }
        }
    }

    /// Does what is due, apart from scanning.
    pub fn handle_timeout(&mut self, now: Now) {
        self.take_waiting_command(now);
        let audience = self.gate.handle_timeout(now);
        self.catch_up(now.local);
        self.send_packets(now.local);
        // Behind a queue the next scan's complaint is soon enough, and any between would only lengthen it.
        let is_queued = self.round_trip.in_flight_for() > self.line.timing.cycle;
        if let Some(audience) = audience {
            match audience {
                Audience::Standbys if is_queued => {}
                _ if is_queued => self.tell_copies(now, Audience::Holder),
                _ => self.tell_copies(now, audience),
            }
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<GatewayEffect> {
        self.effects.pop_front()
    }

    /// When next to scan, or to call [`Self::handle_timeout`].
    pub fn deadline(&self) -> LocalTime {
        let others = [
            self.actuators.deadline(),
            self.rejections.deadline,
            self.transfers.deadline(),
            self.waiting_command.as_ref().map(|waiting| waiting.until),
            self.pair.as_ref().and_then(Pair::deadline),
        ];
        others
            .into_iter()
            .flatten()
            .fold(self.scan_timer.due.min(self.gate.deadline()), LocalTime::min)
    }

    fn handle_lease(&mut self, now: Now, from: NodeId, message: lease::Message) {
        if let (NodeId::Copy(candidate), lease::Message::LongProbe(..)) = (from, &message) {
            self.hand_over_in_advance(now.local, candidate);
        }
        if let (NodeId::Copy(copy), lease::Message::Ping(ping)) = (from, &message) {
            self.actuators.pings.note(copy, ping.sent, self.gate.report(now.local).quote.stamp);
        }
        let is_fence = matches!(message, lease::Message::Fence(..));
        let fence = self.fence(now.local);
        self.gate.handle_message(now, from, message);
        if self.fence(now.local) > fence {
            self.tell_of_unread_devices(now.local);
        }
        self.drain_gate(now.local);
        // The successor need not ask: its state is there before the scan that names it.
        let is_wanted = self.fence(now.local) > fence && self.is_writer();
        if let Some(id) = self.states.current()
            && is_wanted
        {
            self.hand_over(now.local, id);
        }
        if is_fence && !self.send_scan(now.local, from) {
            self.send_beacon(now.local, from);
        }
    }

    fn handle_command(&mut self, now: Now, from: CopyId, command: Command) {
        let ends_an_outage = self.round_trip.is_in_an_outage();
        self.round_trip.note_command(self.gate.report(now.local).quote.stamp, &command);
        self.judge_command(now, from, command, ends_an_outage);
    }

    fn judge_command(
        &mut self,
        now: Now,
        from: CopyId,
        mut command: Command,
        ends_an_outage: bool,
    ) {
        let epoch = command.id().epoch;
        let stamp = self.gate.report(now.local).quote.stamp;
        let is_in_time = stamp.since(command.proof.scan) <= Some(self.line.timing.max_input_age);
        if let Some(stale) = self.stale_reading(now.local, &command) {
            command.proof.scan = stale;
        }
        let admission = (self.check_permit(now.local, from, &command))
            .and_then(|()| self.gate.admit(now, from, &command.proof));
        self.drain_gate(now.local);
        match admission {
            Ok(Admission::Obey(input_age)) => self.obey(now, command, input_age),
            Ok(Admission::Repeat) => {}
            Ok(Admission::Wait(until)) => {
                self.keep_waiting(WaitingCommand { from, command, until })
            }
            Err(why) => {
                let record = self.rejections.count(now.local, epoch, from, why);
                self.effects.extend(record.map(GatewayEffect::Log));
                // Its holder can renew sooner than a rival can take over.
                if why == Rejection::LeaseExpired && is_in_time && ends_an_outage {
                    self.gate.handle_link_back(now);
                }
                // Its holder sends the same steps until a scan proves that they came too late.
                if why == Rejection::StaleInputs {
                    if is_in_time {
                        self.gate.handle_link_back(now);
                    }
                    self.send_scan(now.local, from.into());
                }
            }
        }
        self.settle_turn();
        self.send_receipt(now.local);
    }

    /// A command is as old as the oldest reading behind any step that it would commit.
    fn stale_reading(&self, now: LocalTime, command: &Command) -> Option<Stamp> {
        let computed = command.computed.as_ref()?;
        let skipped = self.states.skipped(command.id(), computed).unwrap_or_default();
        let now = self.gate.report(now).quote.stamp;
        let own = command.proof.scan.earlier_by(computed.input_lag);
        let mut readings = skipped.iter().map(|&(_, read)| read).chain([own]);
        readings.find(|&read| now.since(read) > Some(self.line.timing.max_input_age))
    }

    /// Commits the outputs and the state together, or neither.
    fn obey(
        &mut self,
        clocks @ Now { local: now, .. }: Now,
        command: Command,
        input_age: Duration,
    ) {
        let id @ StateId { epoch, cycle } = command.id();
        let (is_alone, was_writer) = (self.is_alone_under(&command), self.is_writer());
        let lease = command.proof.certificate.body.id();
        let Command { cause, computed, .. } = command;
        self.keep_connections(now);
        // A command that has not seen the safe state would start again what that has stopped.
        let computed = computed.filter(|computed| computed.upsets == self.actuators.upsets());
        let next = computed.and_then(|computed| {
            let state = self.states.next(id, &computed)?;
            let outputs = self.actuators.outputs_in(&state)?;
            Some((computed, state, outputs))
        });
        let Some((computed, state, outputs)) = next else {
            let values = self.actuators.outputs();
            let record = Record::Hold { epoch, cycle, input_age, values };
            // Behind a pair only the watchdog gives the safe state, and a hold must not put that off.
            return match self.pair {
                Some(_) => self.effects.push_back(GatewayEffect::Log(record)),
                None => self.log_and_move(record, None),
            };
        };
        if let Some(permit) = computed.permit {
            self.take_permit(clocks, id, permit, lease, is_alone);
        }
        let is_approximate = computed.is_approximate && self.states.may_begin_anew();
        self.upcoming.is_holder_ready = computed.has_successor;
        self.history_keeper.obeyed(now, epoch, cause);
        let since_lost_s = if is_approximate { Some(0) } else { computed.since_lost_s };
        self.history_keeper.note_control(now, since_lost_s, computed.faulted);
        self.history_keeper.note_dropped_moves(computed.dropped_moves);
        let read_at = now - input_age - computed.input_lag;
        let moves =
            self.actuators.command(now, read_at, outputs, computed.interlocked, &computed.forced);
        for (position, age) in self.readout.order_ages(&state) {
            self.actuators.date_order(position, now - input_age - age);
        }
        let latches = self.readout.latches(&state);
        self.states.commit(id, state, computed.base);
        let values = self.actuators.outputs();
        if let Some(pair) = &mut self.pair {
            pair.progress.note_obeyed(id, values.clone());
        }
        let record = Record::Cycle { epoch, cycle, input_age, values, latches, is_approximate };
        self.log_and_move(record, None);
        self.retreat(now, moves);
        self.take_waiting_actions(clocks);
        if !was_writer {
            // Orders and doses are to bear our stamps from now on.
            self.tell_all_copies(clocks);
        }
    }

    fn send_packets(&mut self, now: LocalTime) {
        let packets = self.transfers.poll(now);
        self.effects.extend(packets.map(|(to, message)| GatewayEffect::Send(to, message)));
    }

    fn fence(&self, now: LocalTime) -> Epoch {
        self.gate.report(now).quote.fence
    }

    /// Does what the passing of time calls for, so that it comes before whatever happens now.
    fn catch_up(&mut self, now: LocalTime) {
        self.gate.expire(now);
        self.drain_gate(now);
        let moves = self.actuators.end_actions(now);
        self.retreat(now, moves);
        self.give_up_doses_if_due(now);
        if let Some(moves) = self.actuators.fall_safe(now) {
            self.effects.push_back(GatewayEffect::Log(Record::SafeState));
            self.retreat(now, moves);
        }
        if self.actuators.notes_the_wait(now) {
            self.effects.push_back(GatewayEffect::Log(Record::Uncommanded));
        }
        self.effects.extend(self.rejections.sums(now).map(GatewayEffect::Log));
    }

    /// Once it is driven its scans say the same, and on a congested link this would only delay them.
    fn send_inputs(&mut self, now: LocalTime, to: NodeId, asked: Stamp) {
        if let Some(scan) = self.scan(now).filter(|scan| scan.state.is_none())
            && let Some(age) = scan.report.quote.stamp.since(scan.sample.taken)
        {
            let inputs = Message::Inputs {
                asked,
                age: age + scan.input_lag,
                sample: scan.sample,
                revision: scan.revision,
            };
            self.send(to, inputs);
        }
    }

    /// A blank gateway may be new, or have lost all trace of a life.
    fn is_new(&self) -> bool {
        self.began_with_the_line && self.states.current().is_none()
    }

    fn report(&self, now: LocalTime) -> Report {
        self.with_actions(self.gate.report(now), now)
    }

    /// Completes a report of the gate's, which knows nothing of actions or outputs.
    fn with_actions(&self, report: Report, now: LocalTime) -> Report {
        let knows_its_actions = self.verdicts.are_complete(now) && (report.ready || !self.is_blank);
        let last_cycle = self.history_keeper.last_cycle();
        let is_controlled = last_cycle.is_some_and(|at| now - at < self.line.timing.lease);
        let is_controlled = is_controlled || !self.is_writer() && report.idle.is_some();
        let pair = self.pair_report(now);
        Report { knows_its_actions, is_controlled, pair, ..report }
    }

    fn scan(&self, now: LocalTime) -> Option<Scan> {
        if self.pair.as_ref().is_some_and(Pair::lacks_readings) {
            return None;
        }
        Some(Scan {
            report: self.report(now),
            sample: Sample {
                taken: self.scanned?,
                number: self.scan_timer.number,
                inputs: self.inputs.clone(),
                lost: self.actuators.lost(),
                unconfirmed: self.actuators.unconfirmed(),
                upsets: self.actuators.upsets(),
                readback: self.actuators.readback(),
                is_new: self.is_new(),
            },
            input_lag: self.input_lag,
            into_its_cycle: self.pair.as_ref().map_or(Duration::ZERO, |it| it.into_its_cycle),
            inherited: self.actuators.inherited(),
            awaits_command: self.gate.awaits_command(),
            awaits_connections: self.pair.as_ref().is_some_and(Pair::awaits_connections),
            state: self.states.current(),
            revision: self.line.revision,
            carried: self.states.carried,
            in_flight_for: self.round_trip.in_flight_for(),
        })
    }

    fn drain_gate(&mut self, now: LocalTime) {
        while let Some(effect) = self.gate.poll_effect() {
            let effect = match effect {
                lease::Effect::Send(to, mut message) => {
                    if let lease::Message::Echo(_, report)
                    | lease::Message::Resting(_, report)
                    | lease::Message::Word(_, report, _) = &mut message
                    {
                        *report = self.with_actions(*report, now);
                    }
                    GatewayEffect::Send(to, Message::Lease(message))
                }
                lease::Effect::Save(fence) => GatewayEffect::SaveFence(fence),
                lease::Effect::Event(lease::Event::WindowClosed(epoch, why)) => {
                    self.effects.push_back(GatewayEffect::Permit(None));
                    self.actuators.window_closed();
                    self.history_keeper.tell_soon();
                    GatewayEffect::Log(Record::WindowClosed { epoch, why })
                }
                lease::Effect::Event(lease::Event::Recalled(floor)) => {
                    self.began_with_the_line = self.is_blank && self.gate.is_first_life();
                    self.doubt_a_blank_log(now);
                    self.tell_of_unread_devices(now);
                    GatewayEffect::Ready(floor)
                }
                lease::Effect::Event(event) => unreachable!("{event:?} happens only to a copy"),
            };
            self.effects.push_back(effect);
        }
    }

    fn log_and_move(&mut self, record: Record, only: Option<usize>) {
        self.effects.push_back(GatewayEffect::Log(record));
        let until = self.pair.as_ref().map(Pair::permit_ends).or(self.gate.open_until());
        self.effects.push_back(GatewayEffect::Permit(until));
        // Only the I/O's next word can say that this write has ended.
        self.is_settled &= self.pair.is_none();
        self.effects.push_back(GatewayEffect::Move(self.actuators.outputs(), only));
    }

    /// Only these actuators move: the others' values may be a command that never left.
    fn retreat(&mut self, now: LocalTime, mut moves: Vec<(usize, f32)>) {
        self.keep_closings(now, &mut moves);
        self.report_ended_actions(now);
        self.effects.extend((!moves.is_empty()).then_some(GatewayEffect::Retreat(moves)));
    }

    fn send(&mut self, to: impl Into<NodeId>, message: Message) {
        self.effects.push_back(GatewayEffect::Send(to.into(), message));
    }
}
