//! What a gateway with a partner does differently: it writes only under a [permit](crate::Permit), and stands
//! down when the holder begins another turn.
//!
//! See `journal/decisions/gateways-in-pairs.md`.

mod accounting;
mod doses;
mod overlap;
mod progress;
mod recall;
mod showing;

use std::time::Duration;

use baton_lease::{Expiry, LeaseId, Obeyed, PairReport, Rejection, Turn};
use baton_model::{
    Account, CopyId, Cut, Duty, Epoch, GatewayId, LocalTime, Move, Now, Stamp, stands_safe,
};

use self::accounting::Accounting;
use self::doses::Doses;
use self::overlap::Overlap;
use self::progress::Progress;
use self::recall::Recall;
use self::showing::Showing;
use super::history::HistoryKeeper;
use super::{Gateway, GatewayEffect, Record};
use crate::turns::{motors_behind, oldest_quote_for_a_switch};
use crate::{Command, Heartbeat, Message, Permit, Spare, StateId};

/// A gateway that has been asked to stop waits at most so long for its doses to end, and its partner to take over.
pub const LONGEST_LEAVE: Duration = Duration::from_secs(60);

/// What a paired gateway's [`Io`](baton_model::Io) says of its devices just now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// Whether each has been read, or has failed, since the gateway was called.
    pub is_fresh: bool,
    /// What it can do with each.
    pub account: Account,
    /// How much of its permit a command needs.
    pub write_time: Duration,
}

#[derive(Debug)]
pub(super) struct Pair {
    partner: GatewayId,
    duty: Duty,
    /// The newest turn that we have heard of, and the newest that we may show.
    turn: Turn,
    shown_turn: Turn,
    first_epoch: Option<Epoch>,
    /// The holder's stamp on its newest heartbeat.
    heartbeat: Option<Stamp>,
    /// The revision that it named.
    holders_revision: u64,
    /// When we last took a command or a heartbeat.
    driven_at: Option<LocalTime>,
    /// The last command that we obeyed, when its permit ends, and what it said of the partner.
    obeyed: Option<Obeyed>,
    permit_ends: LocalTime,
    spare: Spare,
    /// The receipt that is owed once the devices have settled.
    receipt: Option<(CopyId, Stamp)>,
    too_late: u8,
    reach: Reach,
    pub accounting: Accounting,
    /// Whether our last scan is from before the devices answered a call.
    lacks_readings: bool,
    /// How long after its cycle's beginning it was taken, unless we are the writer.
    pub into_its_cycle: Duration,
    recall: Recall,
    is_yielding: bool,
    is_drained: bool,
    leaving_since: Option<LocalTime>,
    doses: Doses,
    pub progress: Progress,
    showing: Showing,
    overlap: Overlap,
}

impl Pair {
    /// Until it hears a holder it reads its devices, since nobody else may be showing their sensors.
    pub fn new(partner: GatewayId, now: LocalTime) -> Self {
        Self {
            partner,
            duty: Duty::Called,
            turn: Turn::default(),
            shown_turn: Turn::default(),
            first_epoch: None,
            heartbeat: None,
            holders_revision: 0,
            driven_at: None,
            obeyed: None,
            permit_ends: now,
            spare: Spare::Unable,
            receipt: None,
            too_late: 0,
            reach: Reach::default(),
            accounting: Accounting::default(),
            lacks_readings: true,
            into_its_cycle: Duration::ZERO,
            recall: Recall::default(),
            is_yielding: false,
            is_drained: false,
            leaving_since: None,
            doses: Doses::default(),
            progress: Progress::default(),
            showing: Showing::new(now),
            overlap: Overlap::default(),
        }
    }

    pub fn is_writer(&self) -> bool {
        self.duty == Duty::Writer
    }

    /// An order to switch does not outlast a lease without a holder, since its giver is told that it has failed.
    fn yields(&self, now: LocalTime, lease: Duration) -> bool {
        self.is_yielding && (self.is_drained || self.driven_at.is_some_and(|at| now - at < lease))
    }

    fn note_driven(&mut self, now: LocalTime, lease: Duration) {
        self.is_yielding = self.yields(now, lease);
        self.driven_at = Some(now);
    }

    /// If we are a spare that has had a heartbeat, the newest revision for which the holder is ready.
    pub fn holders_revision(&self) -> Option<u64> {
        let is_tended = !self.is_writer() && self.driven_at.is_some();
        is_tended.then_some(self.holders_revision)
    }

    pub fn lacks_readings(&self) -> bool {
        self.lacks_readings
    }

    /// A gateway that is called does not wait for its next cycle.
    pub fn wants_scan(&self) -> bool {
        self.lacks_readings && self.duty != Duty::Spare && self.reach.is_fresh
            || self.is_writer() && self.recall.wants_scan(&self.accounting.account)
    }

    pub fn awaits_connections(&self) -> bool {
        self.is_writer() && self.recall.spoils_the_scan()
    }

    /// The holder would go on from where a scan has the outputs, so it gets none until they have been read.
    pub fn await_readings(&mut self) {
        (self.lacks_readings, self.reach.is_fresh) = (true, false);
    }

    pub fn note_scan(&mut self, now: LocalTime, into_its_cycle: Duration) {
        self.into_its_cycle = if self.is_writer() { Duration::ZERO } else { into_its_cycle };
        self.lacks_readings &= self.duty == Duty::Spare || !self.reach.is_fresh;
        self.recall.note_scan(now, self.is_writer(), &self.accounting.account);
    }

    pub fn permit_ends(&self) -> LocalTime {
        self.permit_ends
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.wants_scan().then(LocalTime::default).or(self.doses.deadline())
    }
}

impl Gateway {
    /// Takes the I/O's word on its devices. With a partner, call this before every other input, and when it changes.
    pub fn handle_reach(&mut self, now: Now, reach: Reach) {
        let Some(pair) = &mut self.pair else { return };
        pair.reach = reach;
        self.update_the_account(now.local);
    }

    /// Prepares to shut down. A pair's writer asks to be replaced.
    pub fn leave(&mut self, now: Now) {
        if let Some(pair) = self.pair.as_mut().filter(|pair| pair.leaving_since.is_none()) {
            pair.leaving_since = Some(now.local);
            self.tell_all_copies(now);
        }
    }

    /// Whether it has been asked to [leave](Self::leave), and stopping now would cost nothing that waiting could save.
    pub fn may_stop(&self, now: Now) -> bool {
        let Some(pair @ Pair { leaving_since: Some(since), .. }) = &self.pair else { return false };
        let (line, waited) = (&self.line, now.local - *since);
        if self.gate.report(now.local).idle.is_none() {
            // A new holder may be about to ask for our promise or our state.
            return pair.driven_at.is_none_or(|at| now.local - at >= line.timing.lease);
        }
        let has_work =
            pair.is_writer() && (pair.spare != Spare::Unable || self.actuators.has_doses());
        // The holder and the copies need our word that we have stood down, and how our doses ended.
        let has_just_written =
            !pair.is_writer() && now.local - pair.permit_ends < line.timing.renew;
        // A holder on our machine may be stopping too, and its successor would have to wait out our lease.
        let is_beside_holder = line.host_of(self.fence(now.local).owner()) == line.host_of(self.me);
        let is_needed =
            has_work || has_just_written || is_beside_holder && waited < line.timing.lease;
        !is_needed || waited >= LONGEST_LEAVE
    }

    pub(super) fn pair_report(&self, now: LocalTime) -> Option<PairReport> {
        let pair = self.pair.as_ref()?;
        let (unreached, write_time) = (pair.accounting.account.unreached(), pair.reach.write_time);
        Some(PairReport {
            duty: pair.duty,
            turn: pair.shown_turn,
            first_epoch: pair.first_epoch,
            obeyed: pair.obeyed,
            written: pair.progress.written(),
            started: pair.progress.started(),
            cached: self.states.newest_cached(),
            unreached,
            write_ms: write_time.as_micros().div_ceil(1_000).try_into().unwrap_or(u16::MAX),
            too_late: pair.too_late,
            is_dosing: self.actuators.has_doses() || pair.doses.may_close(),
            has_sound_dose: self.has_sound_dose(&pair.accounting.account),
            is_yielding: pair.is_writer()
                && (pair.yields(now, self.line.timing.lease) || pair.leaving_since.is_some()),
            has_given_way: pair.doses.has_given_way,
            is_leaving: pair.leaving_since.is_some(),
            is_drained: pair.is_drained,
            is_new: self.is_new(),
            may_have_overlapped: pair.overlap.is_recent(now),
        })
    }

    pub(super) fn handle_check(&mut self, now: LocalTime, from: CopyId, sent: Stamp) {
        self.send(from, Message::Receipt(sent, self.report(now)));
        if from == self.fence(now).owner() {
            self.keep_connections(now);
        }
    }

    /// The holder has shown that it wants us at the devices. Without that, their only connections are left to the partner.
    pub(super) fn keep_connections(&mut self, now: LocalTime) {
        if let Some(pair) = &mut self.pair {
            let until = pair.recall.hear_the_holder(now, &self.line.timing);
            self.effects.push_back(GatewayEffect::KeepConnections(until));
        }
    }

    pub(super) fn is_writer(&self) -> bool {
        self.pair.as_ref().is_none_or(Pair::is_writer)
    }

    /// The request may have waited through a pause or in a queue, and its giver have been told that it failed.
    pub(super) fn handle_yield(&mut self, now: Now, expiry: Expiry) {
        if expiry.has_come(self.gate.report(now.local).quote.stamp) {
            return;
        }
        if let Some(pair) = self.pair.as_mut().filter(|pair| pair.is_writer()) {
            pair.is_yielding = true;
            self.tell_all_copies(now);
        }
    }

    pub(super) fn handle_drain(&mut self, now: Now, is_drained: bool) {
        if let Some(pair) = &mut self.pair {
            (pair.is_drained, pair.is_yielding) = (is_drained, is_drained && pair.is_writer());
            self.tell_all_copies(now);
        }
    }

    /// Showing a turn ends the holder's wait for our permit, so it waits until no write is in flight.
    pub(super) fn settle_turn(&mut self) {
        if !self.is_settled {
            return;
        }
        let Some(pair) = self.pair.as_mut() else { return };
        pair.shown_turn = pair.turn;
        pair.first_epoch =
            pair.first_epoch.or(Some(pair.turn.epoch).filter(|&it| it != Epoch::NONE));
    }

    /// Takes the I/O's word on each actuator's last move, and then sends any receipt that was waiting for the writes.
    pub(super) fn note_progress(
        &mut self,
        now: LocalTime,
        last_move: impl Fn(usize) -> Option<Move<LocalTime>>,
    ) {
        let Some(pair) = &mut self.pair else { return };
        let standing = |position| (position, last_move(position).map(|last| last.value));
        pair.progress.note_standing(self.actuators.that_follow_commands().map(standing));
        for position in motors_behind(&self.line, self.me) {
            let off = self.actuators.stop(position);
            let is_on = last_move(position).is_some_and(|last| !stands_safe(last.value, off));
            pair.progress.note_motor(position, is_on, pair.obeyed.map(|it| it.state));
        }
        self.send_receipt(now);
    }

    pub(super) fn send_receipt(&mut self, now: LocalTime) {
        let Some(pair) = &mut self.pair else { return };
        if self.is_settled
            && let Some((holder, sent)) = pair.receipt.take()
        {
            self.send(holder, Message::Receipt(sent, self.report(now)));
        }
    }

    pub(super) fn handle_heartbeat(&mut self, now: Now, from: CopyId, heartbeat: Heartbeat) {
        let Heartbeat { turn, is_called, sent, answers, waited, proof, state, .. } = heartbeat;
        let is_admitted = self.pair.is_some()
            && self.gate.admit_heartbeat(
                now,
                (from, turn.epoch),
                (sent, answers),
                waited,
                proof.as_ref(),
            );
        self.drain_gate(now.local);
        if !is_admitted {
            return;
        }
        let Some(pair) = self.pair.as_mut() else { return };
        let is_overtaken = pair.is_writer() || pair.heartbeat.is_some_and(|it| sent.precedes(it));
        if turn < pair.turn || turn == pair.turn && is_overtaken {
            return;
        }
        (pair.turn, pair.heartbeat) = (turn, Some(sent));
        pair.note_driven(now.local, self.line.timing.lease);
        pair.holders_revision = heartbeat.revision;
        if let Some(last) = pair.obeyed {
            let now = (now.local, self.gate.report(now.local).quote.stamp);
            pair.overlap.check(now, last, heartbeat.partner_writes_for, &self.line.timing);
        }
        pair.receipt = heartbeat.wants_receipt.then_some((from, sent)).or(pair.receipt);
        if pair.is_writer() {
            self.stand_down(now.local, turn);
        }
        if is_called {
            self.keep_connections(now.local);
        }
        self.take_up(if is_called { Duty::Called } else { Duty::Spare });
        // The partner is being driven, so control has a past.
        self.began_with_the_line &= is_called;
        if let Some(state) = state {
            self.states.cache_patch(state);
        }
        self.settle_turn();
        self.send_receipt(now.local);
        if heartbeat.wants_scan {
            self.send_scan(now.local, from.into());
        }
    }

    /// Refuses a command that is not of our turn, or whose writes would not fit. All else is for the gate to judge.
    pub(super) fn check_permit(
        &mut self,
        now: LocalTime,
        from: CopyId,
        command: &Command,
    ) -> Result<(), Rejection> {
        let (id, quote) = (command.id(), self.gate.report(now).quote);
        if id.epoch < quote.fence {
            return Ok(());
        }
        let Some(pair) = self.pair.as_mut() else {
            return Ok(());
        };
        // A hold moves nothing.
        let Some(computed) = &command.computed else { return Ok(()) };
        let permit = computed.permit.ok_or(Rejection::NotWriter)?;
        let left = permit.until.since(quote.stamp).ok_or(Rejection::NotWriter)?;
        if (Turn { epoch: id.epoch, number: permit.turn }) < pair.turn {
            return Err(Rejection::NotWriter);
        }
        pair.receipt = Some((from, permit.sent));
        let is_obeyed = pair.obeyed.is_some_and(|it| it.state >= id);
        let quoted = command.proof.certificate.body.quote_of(self.me);
        let Some(age) = quoted.and_then(|it| quote.stamp.since(it.stamp)) else { return Ok(()) };
        if is_obeyed {
            return Ok(());
        }
        let timing = &self.line.timing;
        let window =
            if id.epoch == quote.fence { self.gate.open_until().map(|it| it - now) } else { None };
        let leased = timing.usable_lease().saturating_sub(age).max(window.unwrap_or_default());
        let may_switch =
            pair.is_writer() || !pair.lacks_readings && age < oldest_quote_for_a_switch(timing);
        let is_late = left <= pair.reach.write_time;
        pair.too_late = pair.too_late.wrapping_add(is_late.into());
        match !is_late && may_switch && leased > pair.reach.write_time {
            true => Ok(()),
            false => Err(Rejection::PermitEnded),
        }
    }

    /// A computed command is being obeyed. It `is_alone` under a token that has left the partner out.
    pub(super) fn take_permit(
        &mut self,
        now: Now,
        state: StateId,
        permit: Permit,
        lease: LeaseId,
        is_alone: bool,
    ) {
        let (at, window) = (self.gate.report(now.local).quote.stamp, self.gate.open_until());
        let Some(pair) = &mut self.pair else { return };
        let ends = now.local + permit.until.since(at).expect("the permit is for this life");
        pair.permit_ends = ends.min(window.expect("a command opens a window"));
        pair.turn = Turn { epoch: state.epoch, number: permit.turn };
        let shared_from = if permit.keeps_the_lease { lease.next() } else { lease };
        let writing_for_ms = match pair.obeyed {
            Some(last) if pair.is_writer() => last.writing_for_ms_at(at),
            _ => 0,
        };
        pair.obeyed = Some(Obeyed { state, at, writing_for_ms, shared_from, is_alone });
        pair.spare = permit.spare;
        pair.note_driven(now.local, self.line.timing.lease);
        pair.is_yielding &= permit.spare != Spare::Unable;
        if !pair.is_writer() {
            pair.doses.begin_turn(now, at, &self.line.timing);
        }
        pair.doses.take_permit(now.local, &permit, &self.line.timing);
        self.actuators.cover_doses(pair.permit_ends);
        self.effects.push_back(GatewayEffect::Turn(pair.turn));
        self.take_up(Duty::Writer);
    }

    pub(super) fn is_alone_under(&self, command: &Command) -> bool {
        let lease = &command.proof.certificate.body;
        let is_left_out = |pair: &Pair| lease.quote_of(pair.partner).is_none();
        lease.epoch.is_token() && self.pair.as_ref().is_some_and(is_left_out)
    }

    pub(super) fn tell_all_copies(&mut self, now: Now) {
        if !self.gate.is_silent(now) {
            for copy in self.gate.roster().copy_ids() {
                self.send_beacon(now.local, copy.into());
            }
        }
    }

    /// We keep our state for a successor, in case the partner never commits another.
    fn stand_down(&mut self, now: LocalTime, turn: Turn) {
        self.effects.push_back(GatewayEffect::Permit(None));
        self.effects.push_back(GatewayEffect::Log(Record::StoodDown { turn }));
        self.give_up_doses(now, Cut::Switch);
        self.actuators.stand_down();
        self.states.stand_down();
        self.history_keeper = HistoryKeeper::new(self.line.timing.cycle);
        if let Some(pair) = &mut self.pair {
            (pair.permit_ends, pair.is_yielding) = (now, false);
            pair.doses.end_turn();
            pair.progress.forget_pending();
            pair.accounting.end_turn(now);
        }
    }

    fn take_up(&mut self, duty: Duty) {
        let Some(pair) = self.pair.as_mut().filter(|pair| pair.duty != duty) else { return };
        if pair.duty == Duty::Spare {
            self.actuators.forget_observations();
        }
        if pair.duty == Duty::Spare || duty != Duty::Writer {
            pair.await_readings();
        }
        pair.duty = duty;
        self.effects.push_back(GatewayEffect::Duty(duty));
    }
}
