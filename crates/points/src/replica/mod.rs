//! The point plane in a copy. This file routes inputs and effects; each other file is one duty.

mod actions;
mod catch_up;
mod control;
mod horizon;
mod large;
mod look;
mod opening;
mod peers;
mod pending;
mod pulls;
mod reads;
mod reports;
mod saving;
mod snapshots;
mod streams;
mod survivor;
mod tickets;
#[cfg(test)]
mod trio;
mod values;
mod withdrawal;
mod writes;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{
    BootId, CopyId, Epoch, GatewayId, Horizon, Line, LocalTime, NodeId, Now, Roster,
};

use self::actions::Actions;
use self::catch_up::CatchUp;
use self::large::Large;
use self::look::Look;
use self::opening::Opening;
use self::peers::Peer;
use self::pending::Pending;
use self::pulls::Pulls;
use self::reports::Reported;
use self::saving::Withheld;
use self::streams::Streams;
use self::survivor::Survivor;
use self::tickets::Tickets;
use self::values::Settings;
use self::withdrawal::Withdrawals;
use self::writes::Writes;
use crate::congestion::Congestion;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::message::{Message, Part};
use crate::outbox::Outbox;
use crate::registers::Registers;
use crate::retry::{Retry, RoundTrip};
use crate::{Effect, Event, Notice, Recovered, Request, Standing};

/// How often a replica sends heartbeats and looks over its work.
const TICK: Duration = Duration::from_millis(100);

/// One copy's points.
#[derive(Clone, Debug)]
pub struct Replica {
    line: Arc<Line>,
    roster: Roster,
    me: CopyId,
    boot: BootId,
    rng: fastrand::Rng,
    /// The time of the input being handled.
    now: Now,
    next_tick: LocalTime,
    /// From a tick until its messages have been taken.
    has_just_ticked: bool,
    /// No retry is due before this.
    next_retry: Option<LocalTime>,
    standing: Standing,

    /// By [`CopyId`]. Our own place stays unmet.
    peers: Vec<Peer>,
    restarts_seen: u64,
    round: u64,
    round_trip: RoundTrip,
    congestion: Congestion,
    horizon: Horizon,

    registers: Registers,
    ledger: Ledger,
    streams: Streams,
    log: Log,

    tickets: Tickets,
    writes: Writes,
    pending: Pending,
    withdrawals: Withdrawals,
    actions: Actions,
    pulls: Pulls,
    large: Large,
    look: Look,
    catch_up: CatchUp,
    opening: Opening,
    survivor: Survivor,
    settings: Settings,
    reported: Reported,

    withheld: VecDeque<Withheld>,
    outbox: Outbox,
    effects: VecDeque<Effect>,
}

impl Replica {
    /// A replica that begins to catch up, from whatever its disk held.
    pub fn new(
        line: Arc<Line>,
        me: CopyId,
        boot: BootId,
        seed: u64,
        Recovered { mut label, records }: Recovered,
        now: Now,
    ) -> Self {
        let roster = line.roster();
        let streams = Streams::new(&line, now.local);
        let registers = Registers::new(&line, streams.len());
        label.remembered.resize(roster.copies.into(), 0);
        let mut replica = Self {
            roster,
            me,
            boot,
            rng: fastrand::Rng::with_seed(seed),
            now,
            next_tick: now.local,
            has_just_ticked: false,
            next_retry: None,
            standing: Standing::CatchingUp,
            peers: vec![Peer::new(now.local); roster.copies.into()],
            restarts_seen: 0,
            round: 0,
            round_trip: RoundTrip::default(),
            congestion: Congestion::default(),
            horizon: Horizon::new(Epoch::NONE, now.local),
            ledger: Ledger::default(),
            streams,
            log: Log::new(label, registers.len()),
            registers,
            tickets: Tickets::default(),
            writes: Writes::default(),
            pending: Pending::default(),
            withdrawals: Withdrawals::default(),
            actions: Actions::default(),
            pulls: Pulls::default(),
            large: Large::default(),
            look: Look::default(),
            catch_up: CatchUp::new(roster, now.local),
            opening: Opening::Filling(now.local),
            survivor: Survivor::default(),
            settings: Settings::default(),
            reported: Reported::default(),
            withheld: VecDeque::new(),
            outbox: Outbox::new(roster, boot),
            effects: VecDeque::new(),
            line,
        };
        replica.announce_loss();
        let records: Vec<_> = records.into_iter().map(|r| replica.with_room_above(r)).collect();
        replica.absorb(records);
        replica.set_aside_recovered();
        replica
    }

    /// Takes a message from another node of the line.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Message) {
        self.now = now;
        let is_known = from != self.me.into() && self.roster.node_ids().any(|node| node == from);
        if !is_known || !message.parts.iter().all(|part| self.fits(part)) {
            return self.report(Event::Misfit(from));
        }
        let is_for_us = message.to == Some(self.boot);
        match from {
            NodeId::Copy(copy)
                if self.peers[copy.index()].has_outlived(now.local, message.from) =>
            {
                return;
            }
            NodeId::Copy(copy) => self.hear_copy(copy, &message, is_for_us),
            NodeId::Gateway(gateway) => self.hear_gateway(gateway, message.from, is_for_us),
        }
        for part in message.parts.into_iter().filter(|_| is_for_us) {
            match from {
                NodeId::Copy(copy) => self.take_from_copy(copy, part),
                NodeId::Gateway(gateway) => self.take_from_gateway(gateway, part),
            }
        }
        self.advance_catch_up();
    }

    /// Takes a request from the side of the copy that drives.
    pub fn handle_request(&mut self, now: Now, request: Request) {
        self.now = now;
        match request {
            Request::Refresh(epoch) => self.refresh(epoch),
            Request::Computed { epoch, gateway, cycle, values } => {
                self.take_computed(epoch, gateway, cycle, &values);
            }
            Request::Save(replies) => replies.into_iter().for_each(|reply| self.save_reply(reply)),
            Request::InUse(settings) => self.survivor.in_use.extend(settings),
            Request::Outcome(id, outcome) => self.take_outcome(id, outcome),
            Request::Survive { epoch, reseed } => self.survive(epoch, reseed),
            Request::StopSurviving => self.survivor.stop(),
        }
        self.advance_catch_up();
    }

    /// Call this at the [deadline](Self::deadline). An early call does no harm.
    pub fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        self.large.courier.handle_timeout(now.local);
        let ticks = now.local >= self.next_tick;
        if ticks {
            self.next_tick = now.local + TICK;
            self.tick();
        }
        if ticks || self.next_retry.is_some_and(|at| now.local >= at) {
            self.next_retry = None;
            self.retry_query();
            self.retry_proposals();
            self.retry_actions();
            self.retry_pulls();
        }
        self.advance_catch_up();
    }

    /// When to call [`Self::handle_timeout`] next.
    pub fn deadline(&self) -> LocalTime {
        let timers = [self.next_retry, self.large.courier.deadline()];
        timers.into_iter().flatten().fold(self.next_tick, LocalTime::min)
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.flush_settings();
        self.flush_query();
        if self.writes.is_idle()
            && self.pending.is_empty()
            && self.actions.is_idle()
            && !self.is_pulling()
        {
            // A wake-up costs more than a whole write, so work that is done leaves no timer.
            self.next_retry = None;
        }
        let effect = self.effects.pop_front().or_else(|| self.poll_save().map(Effect::Save));
        effect.or_else(|| self.poll_send())
    }

    /// Behind a queue, messages leave only at a tick and so share their headers, which outweigh them.
    fn poll_send(&mut self) -> Option<Effect> {
        if self.congestion.has_queue() && !self.has_just_ticked {
            return None;
        }
        self.flush_packets();
        let next = self.outbox.poll(self.restarts_seen);
        self.has_just_ticked &= next.is_some();
        next.map(|(to, message)| Effect::Send { to, message })
    }

    fn tick(&mut self) {
        self.has_just_ticked = true;
        self.log.tick();
        self.congestion.note_round_trip(self.shortest_round_trip());
        self.congestion.note_answer_time(self.round_trip.smoothed());
        self.expire_tickets();
        self.tick_withdrawals();
        self.sweep_ledger();
        self.tick_survivor();
        self.tick_heartbeats();
        self.tick_streams();
        self.tick_reports();
        self.pull_for_surveys(true);
        if self.is_in_touch(self.now.local) {
            self.effects.push_back(Effect::Notice(Notice::InTouch));
        }
    }

    fn take_from_copy(&mut self, from: CopyId, part: Part) {
        match part {
            Part::Heartbeat(heartbeat) => self.take_heartbeat(from, heartbeat),
            Part::Query(query) => self.answer_query(from, query),
            Part::Counter { query, counter } => self.take_counter(from, query, counter),
            Part::Propose { round, batch, write_back } => {
                self.take_proposal(from, round, batch, write_back);
            }
            Part::Offer { round, version, write_back } => {
                self.take_offer(from, round, version, write_back);
            }
            Part::Want(version) => self.take_want(from, version),
            Part::Synced { round, version } => self.take_synced(from, round, version),
            Part::Saved(version) => self.show_pending(version),
            Part::Learn(batch) => self.learn(batch),
            Part::Withdraw(versions) => self.take_withdrawal(from, versions),
            Part::Withdrawn(versions) => self.take_withdrawn(from, &versions),
            Part::Pull(pull) => self.answer_pull(from, &pull),
            Part::Snapshot(snapshot) => self.merge(from, *snapshot),
            Part::Packet(packet) => self.take_packet(from, packet),
            Part::Consider { round, id, entry } => self.consider(from, round, id, &entry),
            Part::Considered { round, id, entry } => self.take_vote(from, round, &id, &entry),
            Part::Decided { id, entry } => self.learn_entry(&id, &entry, Duration::ZERO),
            Part::Receipt { stream, receipt } => self.take_receipt(from, stream, receipt),
            Part::Page { stream, delivery } => self.take_page(stream, &delivery),
            Part::Newest { stream, mark } => self.take_newest(stream, mark),
            Part::Report { .. } | Part::Remembered(_) => self.report(Event::Misfit(from.into())),
        }
    }

    fn take_from_gateway(&mut self, from: GatewayId, part: Part) {
        match part {
            Part::Page { stream, delivery } => self.take_page(stream, &delivery),
            Part::Newest { stream, mark } => self.take_newest(stream, mark),
            Part::Remembered(remembered) => self.take_remembered(from, &remembered),
            _ => self.report(Event::Misfit(from.into())),
        }
    }

    /// Whether every id in a part exists here, and every version can have been reached.
    fn fits(&mut self, part: &Part) -> bool {
        match part {
            Part::Heartbeat(heartbeat) => self.believes_counter(heartbeat.counter),
            Part::Counter { counter, .. } => self.believes_counter(*counter),
            Part::Propose { batch, .. } | Part::Learn(batch) => self.batch_fits(batch),
            Part::Snapshot(snapshot) => {
                snapshot.shown.iter().chain(&snapshot.set_aside).all(|batch| self.batch_fits(batch))
                    && snapshot.records.iter().all(|record| self.record_fits(record))
            }
            Part::Consider { entry, .. }
            | Part::Considered { entry, .. }
            | Part::Decided { entry, .. } => self.entry_fits(entry),
            Part::Receipt { stream, .. } | Part::Newest { stream, .. } => {
                *stream < self.streams.len()
            }
            Part::Page { stream, delivery } => self.streams.fits(*stream, &delivery.page),
            _ => true,
        }
    }

    fn others(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        let me = self.me;
        self.roster.copy_ids().filter(move |&copy| copy != me)
    }

    fn broadcast(&mut self, part: &Part) {
        self.others().for_each(|peer| self.outbox.send(peer, part.clone()));
    }

    fn is_caught_up(&self) -> bool {
        self.standing > Standing::CatchingUp
    }

    /// Whether this many other copies make a majority, with ourselves if `and_us`.
    fn is_majority(&self, others: usize, and_us: bool) -> bool {
        others + usize::from(and_us) >= self.roster.majority()
    }

    /// A timer for a question that we are about to ask.
    fn begin_retry(&mut self, delay: Duration) -> Retry {
        let retry = Retry::after(self.now.local, delay);
        self.wake_at(retry.at());
        retry
    }

    fn wake_at(&mut self, at: LocalTime) {
        // Retries that are held back can wait for a tick.
        if !self.congestion.has_queue() {
            self.next_retry = Some(self.next_retry.map_or(at, |earlier| earlier.min(at)));
        }
    }

    fn report(&mut self, event: Event) {
        self.effects.push_back(Effect::Event(event));
    }

    fn notify(&mut self, notice: Notice) {
        self.flush_settings();
        self.effects.push_back(Effect::Notice(notice));
    }

    fn flush_settings(&mut self) {
        if !self.settings.unsent.is_empty() {
            let values = mem::take(&mut self.settings.unsent);
            self.effects.push_back(Effect::Notice(Notice::Settings(values)));
        }
    }
}
