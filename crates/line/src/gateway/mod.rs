//! A gateway: it scans, and lets only the holder move its actuators.

mod actuators;
mod history;
mod inputs;
mod paired;
mod record;
mod relays;
mod scan_timer;
mod states;
mod verdicts;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_control::{Carry, Sample, Section};
use baton_lease::{self as lease, Admission, Gate, Notary, Quote, Rejection, Relayed, Report};
use baton_model::{
    Action, ActionId, BootId, CopyId, Cut, Epoch, Finding, GatewayId, Line, LocalTime, NodeId, Now,
    Outcome, Revision, Stamp,
};

use self::actuators::{Actuators, Ended};
use self::history::HistoryKeeper;
pub use self::history::{HolderHistory, Tenure};
pub use self::inputs::Inputs;
use self::paired::PairedActions;
use self::record::Rejections;
pub use self::record::{LoggedAction, Record};
use self::relays::Relays;
use self::scan_timer::ScanTimer;
use self::states::States;
use self::verdicts::Verdicts;
use crate::transfer::{Parcel, Transfers};
use crate::{Command, Message, Scan, StateId};

/// Something that a gateway needs done. The order matters: a record is logged before its move.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, which a box would only slow"
)]
pub enum GatewayEffect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
    /// Sync the fence to disk, then call [`Gateway::handle_fence_saved`]. Nothing need wait for it.
    SaveFence(Epoch),
    /// Hand a line of the log to the operating system.
    Log(Record),
    /// The holder's moves must have left by this time. With `None`, drop those that have not.
    Permit(Option<LocalTime>),
    /// Give the actuators these outputs, for the holder.
    Move(Vec<f32>),
    /// Move the actuators at these positions, on the gateway's own account. If there is a time, do nothing once it has passed.
    Retreat(Vec<(usize, f32)>, Option<LocalTime>),
    /// The gateway has learned the newest epoch, and takes commands from now on.
    Ready(Epoch),
    /// Verify and compile this revision, and pass its line to [`Gateway::handle_revision`].
    Adopt(Revision),
    /// Change the I/O, the [`Inputs`] and the log to this revision. Positions mean its actuators from now on.
    Revise(Arc<Line>),
}

/// A gateway, apart from its sockets, clock, disk and devices.
pub struct Gateway {
    /// The revision that its state and its actuators are of, and the latest that it has.
    line: Arc<Line>,
    newest: Arc<Line>,
    /// The number of the latest that an earlier life's log shows.
    logged_revision: u32,
    /// The gateway that its points are listed under: itself, unless it is another's partner.
    section: GatewayId,
    gate: Gate,
    /// When it last caught up with the time, which it does before each input that could end a window or a turn.
    now: LocalTime,
    scan_timer: ScanTimer,
    /// When the latest scan was taken, and what it read. It is sent until its command comes.
    scanned: Option<Stamp>,
    inputs: Vec<f32>,
    /// Whether its disk and its log show no life in which it was driven.
    is_blank: bool,
    relays: Relays,
    states: States,
    transfers: Transfers,
    /// When a mere candidate may next be sent the state. More often would feed a queue that looks like a failure.
    next_advance: LocalTime,
    actuators: Actuators,
    paired: Option<PairedActions>,
    verdicts: Verdicts,
    rejections: Rejections,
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
        let in_flight = line.timing.max_input_age.div_duration_f64(line.timing.cycle) as usize;
        let (gate, section) = (Gate::new(&line, me, boot, fence, notary, now), line.section_of(me));
        let actuators = Actuators::new(&line, section, outputs, now.local);
        let moves = actuators.corrections(outputs.iter().copied().enumerate());
        let mut gateway = Self {
            section,
            gate,
            now: now.local,
            scan_timer: ScanTimer::new(&line, now.local),
            scanned: None,
            inputs: Vec::new(),
            is_blank: fence == Some(Epoch::NONE),
            relays: Relays::default(),
            states: States::new(Section::new(&line, section).blank(), in_flight),
            transfers: Transfers::new(boot),
            next_advance: now.local,
            actuators,
            paired: line.partner(section).map(|_| PairedActions::default()),
            verdicts: Verdicts::new(boot, line.timing.action_deadline),
            rejections: Rejections::default(),
            history_keeper: HistoryKeeper::new(line.timing.cycle),
            effects: VecDeque::new(),
            newest: line.clone(),
            logged_revision: 0,
            line,
        };
        gateway.retreat(moves);
        gateway
    }

    /// An earlier life's log shows that it obeyed this epoch. Call this before any other input.
    pub fn handle_logged(&mut self, epoch: Epoch) {
        self.gate.handle_logged(epoch);
        self.is_blank = false;
    }

    /// An earlier life's log shows a command of this revision, so it obeys none of an earlier one.
    pub fn handle_logged_revision(&mut self, number: u32) {
        self.logged_revision = number;
    }

    /// Takes a later revision. Its blocks go on as they are until a holder has that one ready too.
    /// Returns whether it is news.
    pub fn handle_revision(&mut self, now: Now, line: Arc<Line>) -> bool {
        let is_news = line.revision.id() > self.newest.revision.id();
        if is_news {
            self.gate.handle_revision(now, &line);
            self.drain_gate();
            self.newest = line;
            if self.states.current().is_none() {
                self.change_revision(now.local);
            }
        }
        is_news
    }

    /// An earlier life's log shows this action. If it shows no end, the restart has ended it.
    pub fn handle_logged_action(&mut self, logged: LoggedAction) {
        let LoggedAction { boot, id, ran, has_ended, cut } = logged;
        let cut = if has_ended { cut } else { Some(Cut::GatewayRestart) };
        self.verdicts.inherit(boot, id.clone(), ending(ran, cut));
        if !has_ended {
            self.effects.push_front(GatewayEffect::Log(Record::ActionEnded { id, ran, cut }));
        }
    }

    /// Whether it is time to scan the I/O and call [`Self::handle_scan`].
    pub fn scan_is_due(&self, now: Now) -> bool {
        now.local >= self.scan_timer.due
    }

    /// Takes a scan. `wall` is the time since 1970, and only sets the phase.
    pub fn handle_scan(&mut self, now: Now, wall: Duration, inputs: &Inputs) {
        self.inputs.clone_from(&inputs.readings);
        self.scan_timer.tick(now.local, wall, !self.gate.is_silent(now));
        self.scanned = Some(self.gate.handle_scan(now));
        self.catch_up(now.local);
        self.paired.iter_mut().for_each(|paired| paired.scanned_at = now.local);
        self.tell_copies(now);
        if let Some(history) = self.history_keeper.due(now.local) {
            for copy in self.newest.roster().copy_ids() {
                self.send(copy, Message::HolderHistory(history.clone()));
            }
        }
    }

    /// Takes a message from a node of this line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        if self.gate.is_silent(now) || !self.newest.has(from) {
            return;
        }
        self.catch_up(now.local);
        match (from, message) {
            (_, Message::Lease(message)) => self.handle_lease(now, from, message),
            (NodeId::Copy(_), Message::WantHistory) => self.history_keeper.tell_soon(),
            (NodeId::Copy(copy), Message::Want(id)) if copy == self.fence(now.local).owner() => {
                self.hand_over(now.local, (from, self.fence(now.local)), id);
            }
            (NodeId::Copy(copy), Message::Packet(life, packet)) => {
                let parcel = self.transfers.handle_packet(now.local, (from, life), packet);
                parcel.into_iter().for_each(|parcel| self.take_parcel(now.local, copy, parcel));
                self.send_packets(now.local);
            }
            (NodeId::Copy(copy), Message::Command(command)) => {
                command.answers.into_iter().for_each(|it| self.gate.handle_answer(now.local, it));
                self.handle_command(now, copy, command, true);
            }
            (NodeId::Copy(relay), Message::RelayedCommand(relayed)) => {
                self.handle_relayed(now, relay, relayed)
            }
            (NodeId::Copy(_), Message::TooLate(asked)) => self.gate.handle_answer(now.local, asked),
            (NodeId::Copy(copy), Message::Pursue(action, epoch)) => {
                self.handle_action(now.local, copy, action, epoch);
            }
            (NodeId::Copy(copy), Message::Orphan(action, ran))
                if copy == self.fence(now.local).owner() =>
            {
                self.report_partners_action(now.local, action, ran);
            }
            _ => {}
        }
        self.tell_holder(now);
    }

    /// The fence of a [`GatewayEffect::SaveFence`] is on disk.
    pub fn handle_fence_saved(&mut self, fence: Epoch) {
        self.gate.handle_saved(fence);
    }

    /// Takes the I/O's word on whether it is settled. Unless it always is, call this before every
    /// other input, and when it becomes so.
    pub fn handle_settled(&mut self, now: Now, is_settled: bool) {
        self.gate.handle_settled(now, is_settled);
        self.drain_gate();
        self.tell_holder(now);
    }

    /// Takes the I/O's word on which values have reached their devices, by position. Unless they
    /// always have, call this before every other input.
    pub fn handle_deliveries(&mut self, has_delivered: impl Fn(usize, f32) -> bool) {
        self.actuators.note_deliveries(has_delivered);
    }

    /// Takes news of a device, just before the scan that brought it.
    pub fn handle_finding(&mut self, finding: Finding) {
        match finding {
            Finding::Lost(positions) => self.actuators.lose(&positions),
            Finding::Found(found) => {
                self.actuators.find(&found);
                self.retreat(self.actuators.corrections(found));
            }
        }
    }

    /// Does what is due, apart from scanning.
    pub fn handle_timeout(&mut self, now: Now) {
        let must_report = self.gate.handle_timeout(now);
        self.catch_up(now.local);
        self.send_packets(now.local);
        if must_report {
            self.tell_copies(now);
        }
    }

    /// Whether displays should leave the network to control for this scan.
    pub fn needs_room(&self, now: LocalTime) -> bool {
        self.gate.is_pressed(now)
    }

    /// The positions of the actuators whose devices are out of reach.
    pub fn lost_actuators(&self) -> Vec<u16> {
        self.actuators.lost()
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
            self.paired.as_ref().and_then(PairedActions::deadline),
        ];
        others
            .into_iter()
            .flatten()
            .fold(self.scan_timer.due.min(self.gate.deadline()), LocalTime::min)
    }

    fn handle_lease(&mut self, now: Now, from: NodeId, message: lease::Message) {
        let is_fence = matches!(message, lease::Message::Fence(_));
        let fence = self.fence(now.local);
        let is_candidate = matches!(message, lease::Message::Probe(_))
            && from != fence.owner().into()
            && self.gate.needs_relay()
            && now.local >= self.next_advance;
        if is_candidate {
            self.next_advance = now.local + self.line.timing.lease;
        }
        self.gate.handle_message(now, from, message);
        self.drain_gate();
        let is_fenced = self.fence(now.local) > fence;
        // No command changes the state while the holder is dead, so it can travel during the election.
        if let Some(id) = self.states.current().filter(|_| is_candidate || is_fenced) {
            self.hand_over(now.local, (from, fence), id);
        }
        if is_fence {
            let scan = self.scan(now.local).filter(|_| is_fenced);
            self.send(
                from,
                scan.map_or(Message::Beacon(self.gate.report(now.local)), Message::Scan),
            );
        }
    }

    fn handle_relayed(&mut self, now: Now, relay: CopyId, relayed: Relayed<Command>) {
        let holder = relayed.body.id().epoch.owner();
        if relayed.gateway == self.gate.gateway() && relayed.is_from(holder, self.gate.notary()) {
            if relay != holder {
                self.relays.keep(relay);
            }
            self.handle_command(now, holder, relayed.body, false);
        }
    }

    fn handle_command(&mut self, now: Now, from: CopyId, mut command: Command, is_direct: bool) {
        let id @ StateId { epoch, .. } = command.id();
        // A command is as old as the oldest step that it would commit.
        let skipped = command.computed.as_ref().and_then(|it| self.states.skipped(id, it)?.first());
        let (now_stamp, oldest) =
            (self.gate.report(now.local).quote.stamp, self.line.timing.max_input_age);
        if let Some(&(_, scan)) = skipped.filter(|(_, scan)| now_stamp.since(*scan) > Some(oldest))
        {
            command.proof.scan = scan;
        }
        let admission = self.gate.admit(now, from, &command.proof);
        admission.into_iter().for_each(|it| self.gate.handle_admitted(now, it, is_direct));
        self.drain_gate();
        match admission {
            Ok(Admission::Obey(input_age)) => {
                let is_ready = command.ready == Some(self.newest.revision.id().number);
                self.obey(now, command, input_age);
                if is_ready && self.newest != self.line {
                    self.change_revision(now.local);
                }
            }
            Ok(Admission::Repeat) => {}
            Err(why) => {
                let record = self.rejections.count(now.local, epoch, from, why);
                self.effects.extend(record.map(GatewayEffect::Log));
                // Its holder sends the same steps until a scan proves that they came too late.
                if let Some(scan) = self.scan(now.local).filter(|_| why == Rejection::StaleInputs) {
                    self.send(from, Message::Scan(scan));
                }
            }
        }
    }

    /// Commits the outputs and the state together, or neither.
    fn obey(
        &mut self,
        clocks @ Now { local: now, .. }: Now,
        command: Command,
        input_age: Duration,
    ) {
        let id @ StateId { epoch, cycle, revision } = command.id();
        let Command { proof, cause, computed, .. } = command;
        // A command that has not seen the safe state would start again what that has stopped.
        let computed = computed.filter(|computed| computed.upsets == self.actuators.upsets());
        let ours = self.line.revision.id();
        let computed =
            computed.filter(|_| revision == ours.number && revision >= self.logged_revision);
        let next = computed.and_then(|computed| {
            let state = self.states.next(id, &computed)?;
            let outputs = self.actuators.outputs_in(&state)?;
            Some((computed, state, outputs))
        });
        let Some((computed, state, outputs)) = next else {
            let values = self.actuators.outputs();
            self.log(Record::Hold { epoch, cycle, input_age, values });
            // A pair's devices may stand where the partner has put them since.
            if self.paired.is_none() {
                self.move_actuators();
            }
            return;
        };
        let is_approximate = computed.is_approximate && self.states.current().is_none();
        let is_alone = proof.permit.is_some_and(|permit| permit.is_alone);
        let is_first = self.states.current().is_none();
        self.confirm_actions(clocks, is_first, is_alone);
        self.gate.handle_committed(clocks, &proof, is_first);
        self.states.commit(id, state, computed.base);
        self.history_keeper.obeyed(now, epoch, cause);
        let since_lost_s = if is_approximate { Some(0) } else { computed.since_lost_s };
        self.history_keeper.note_control(now, since_lost_s, computed.faulted, ours);
        let moves = self.actuators.command(now, outputs, computed.interlocked);
        let values = self.actuators.outputs();
        self.log(Record::Cycle { epoch, cycle, input_age, values, is_approximate, revision });
        self.start_ordered_actions(now, epoch);
        self.move_actuators();
        self.retreat(moves);
    }

    /// The last scan was of the old revision's inputs, so nothing more is computed from it.
    fn change_revision(&mut self, now: LocalTime) {
        let old = std::mem::replace(&mut self.line, self.newest.clone());
        let moves = self.actuators.revise(now, &self.line, self.section);
        self.retreat(moves);
        let carry = Carry::between(&old, &self.line, self.section);
        self.states.carry(&carry, self.line.revision.id().number);
        self.scanned = None;
        self.effects.push_back(GatewayEffect::Revise(self.line.clone()));
    }

    fn take_parcel(&mut self, now: LocalTime, from: CopyId, parcel: Parcel) {
        let (fence, running) = (self.fence(now), self.line.revision.id().number);
        match parcel {
            _ if from != fence.owner() => {}
            Parcel::State(it) if (it.id.epoch, it.id.revision) == (fence, running) => {
                self.states.stage(it)
            }
            Parcel::Revision(it) if it.id() > self.newest.revision.id() => {
                self.effects.push_back(GatewayEffect::Adopt(it));
            }
            Parcel::State(_) | Parcel::Revision(_) => {}
        }
    }

    /// Sends a state to a copy, unless that has just been done under that fence. Only the owner of
    /// ours is sure to need it, and has a lost piece again in a hurry.
    fn hand_over(&mut self, now: LocalTime, to: (NodeId, Epoch), id: StateId) {
        let Report { quote: Quote { fence, .. }, response_timeout, .. } = self.gate.report(now);
        let is_urgent = to.0 == fence.owner().into();
        let cycle = self.line.timing.cycle;
        let patience = if is_urgent { response_timeout.min(cycle) } else { cycle };
        if let Some(snapshot) = self.states.snapshot(id) {
            self.transfers.send(now, to, id, patience, snapshot);
        }
        self.send_packets(now);
    }

    fn send_packets(&mut self, now: LocalTime) {
        let packets = self.transfers.poll(now);
        self.effects.extend(packets.map(|(to, message)| GatewayEffect::Send(to, message)));
    }

    fn fence(&self, now: LocalTime) -> Epoch {
        self.gate.report(now).quote.fence
    }

    fn handle_action(
        &mut self,
        now: LocalTime,
        from: CopyId,
        action: Action,
        epoch: Option<Epoch>,
    ) {
        // It may be the partner's, and may yet run there.
        let is_foreign = self.paired.is_some() && action.stamp.boot() != self.verdicts.boot();
        if self.position_of(&action).is_none()
            || is_foreign && self.verdicts.known(&action).is_none()
        {
            return;
        }
        if let Some(outcome) = self.verdicts.outcome(now, &action) {
            return self.send(from, Message::Outcome(action.id, outcome));
        }
        let epoch = epoch.filter(|&epoch| self.gate.is_open_to(now, from, epoch));
        self.drain_gate();
        let Some(epoch) = epoch else { return };
        if let Some(paired) = &mut self.paired {
            return paired.order(action, epoch);
        }
        let Some(outcome) = self.start_action(now, &action, epoch) else { return };
        if outcome == Outcome::Running {
            self.move_actuators();
        }
        self.tell_outcome(&action.id, outcome);
    }

    fn position_of(&self, action: &Action) -> Option<usize> {
        self.line
            .actuators_of(self.section)
            .iter()
            .position(|actuator| actuator.key == action.actuator)
    }

    /// Decides on an action, unless the interlocks are unknown. The next move carries it out.
    fn start_action(&mut self, now: LocalTime, action: &Action, epoch: Epoch) -> Option<Outcome> {
        let position = self.position_of(action)?;
        let is_fit = self.actuators.is_free(position)?
            && self.line.actuators_of(self.section)[position].actions
            && Action::is_in_range(action.value, action.duration);
        if is_fit {
            self.actuators.start_action(now, position, action.clone());
            self.log(Record::Action { epoch, action: action.clone() });
        }
        Some(self.verdicts.decide(
            now,
            action,
            if is_fit { Outcome::Running } else { Outcome::Refused },
        ))
    }

    fn tell_outcome(&mut self, id: &ActionId, outcome: Outcome) {
        for copy in self.newest.roster().copy_ids() {
            self.send(copy, Message::Outcome(id.clone(), outcome));
        }
    }

    /// Logs and tells the ends of actions. This comes before the moves that end them.
    fn report_ended_actions(&mut self) {
        for ended in self.actuators.take_ended() {
            self.report_ended(ended);
        }
    }

    fn report_ended(&mut self, ended: Ended) {
        let ended = match &mut self.paired {
            Some(paired) => paired.vouch_for(ended),
            None => Some(ended),
        };
        let Some(Ended { action, ran, cut, .. }) = ended else { return };
        let (id, outcome) = (action.id.clone(), ending(ran, cut));
        self.effects.push_back(GatewayEffect::Log(Record::ActionEnded { id, ran, cut }));
        self.verdicts.end(&action, outcome);
        self.tell_outcome(&action.id, outcome);
    }

    /// Does what the passing of time calls for, so that it comes before whatever happens now.
    fn catch_up(&mut self, now: LocalTime) {
        self.now = now;
        self.gate.expire(now);
        self.drain_gate();
        let moves = self.actuators.end_actions(now);
        self.retreat(moves);
        self.give_up_actions_if_due(now);
        if let Some(moves) = self.actuators.fall_safe(now) {
            let record = self.paired.is_none().then_some(Record::SafeState);
            self.effects.extend(record.map(GatewayEffect::Log));
            self.retreat(moves);
        }
        self.effects.extend(self.rejections.sums(now).map(GatewayEffect::Log));
    }

    /// Sends the scan to the one copy that could answer it, and perhaps to a relay. The rest get a beacon.
    fn tell_copies(&mut self, now: Now) {
        if self.gate.is_silent(now) {
            return;
        }
        let report = self.gate.report(now.local);
        let (holder, copies) = (report.quote.fence.owner(), self.newest.roster().copy_ids());
        let wants_answer =
            (self.gate.awaits_command() || report.complaint.is_some()) && !self.gate.is_idle();
        let standbys = copies.clone().filter(move |&copy| copy != holder);
        let relay = self.gate.needs_relay().then(|| self.relays.next(standbys.clone())).flatten();
        for copy in copies.filter(|&copy| copy == holder).chain(standbys) {
            let is_asked = wants_answer && copy == holder || Some(copy) == relay;
            let scan = is_asked.then(|| self.scan(now.local)).flatten();
            let message = match scan {
                Some(scan) if copy == holder => Message::Scan(scan),
                Some(scan) => Message::RelayedScan(Relayed::new(
                    self.gate.gateway(),
                    scan,
                    self.gate.notary(),
                )),
                None => Message::Beacon(report),
            };
            self.send(copy, message);
        }
    }

    /// A blank gateway may be new, or have lost all trace of a life. Only the line's first holder is sure to know.
    fn is_new(&self, now: LocalTime) -> bool {
        self.is_blank && self.fence(now) < Epoch::NONE.rounds_later(2)
    }

    fn scan(&self, now: LocalTime) -> Option<Scan> {
        Some(Scan {
            report: self.gate.report(now),
            sample: Sample {
                taken: self.scanned?,
                number: self.scan_timer.number,
                inputs: self.inputs.clone(),
                lost: self.actuators.lost(),
                upsets: self.actuators.upsets(),
                readback: self.actuators.readback(),
                is_new: self.is_new(now),
            },
            awaits_command: self.gate.awaits_command(),
            state: self.states.current(),
            revision: self.line.revision.id(),
            carried: self.states.carried(),
        })
    }

    fn drain_gate(&mut self) {
        while let Some(effect) = self.gate.poll_effect() {
            let effect = match effect {
                lease::Effect::Send(to, message) => {
                    GatewayEffect::Send(to, Message::Lease(message))
                }
                lease::Effect::Save(fence) => GatewayEffect::SaveFence(fence),
                lease::Effect::Event(lease::Event::WindowClosed(epoch, why)) => {
                    self.effects.push_back(GatewayEffect::Permit(None));
                    self.actuators.window_closed();
                    self.paired
                        .iter_mut()
                        .for_each(|it| it.sure_until = it.sure_until.min(self.now));
                    self.history_keeper.tell_soon();
                    GatewayEffect::Log(Record::WindowClosed { epoch, why })
                }
                lease::Effect::Event(lease::Event::Recalled(fence)) => GatewayEffect::Ready(fence),
                lease::Effect::Event(lease::Event::StoodDown(then)) => {
                    self.stand_down(self.now, then);
                    continue;
                }
                lease::Effect::Event(event) => unreachable!("{event:?} happens only to a copy"),
            };
            self.effects.push_back(effect);
        }
    }

    fn log(&mut self, record: Record) {
        self.effects.push_back(GatewayEffect::Log(record));
        self.report_ended_actions();
    }

    fn move_actuators(&mut self) {
        self.effects.push_back(GatewayEffect::Permit(self.gate.open_until()));
        self.effects.push_back(GatewayEffect::Move(self.actuators.outputs()));
    }

    /// Only these actuators move: the others' values may be a command that never left.
    fn retreat(&mut self, moves: Vec<(usize, f32)>) {
        self.report_ended_actions();
        let by = self.paired.as_ref().map(|paired| paired.may_retreat_until(&self.line.timing));
        self.effects.extend((!moves.is_empty()).then_some(GatewayEffect::Retreat(moves, by)));
    }

    fn send(&mut self, to: impl Into<NodeId>, message: Message) {
        self.effects.push_back(GatewayEffect::Send(to.into(), message));
    }
}

fn ending(ran: Duration, cut: Option<Cut>) -> Outcome {
    cut.map_or(Outcome::Done, |why| Outcome::Cut { ran, why })
}
