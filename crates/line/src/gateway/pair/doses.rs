//! Doses at a gateway that has a partner.
//!
//! A dose belongs to one turn of one life, and begins with a command, whose permit it needs. Closing it is the
//! one write that needs none, so that a takeover does not lengthen it. The partner begins no dose until that
//! write can no longer come, or it would be cut short unawares.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{
    Account, ActionId, CopyId, Cut, LocalTime, Move, Now, Outcome, PatientTime, Proof, Stamp,
    Timing,
};

use crate::gateway::{Gateway, GatewayEffect, Question};
use crate::turns::closing_time;
use crate::{Permit, Spare};

/// Doses that have had no command are closed so many cycles before that is no longer allowed.
const CLOSING_CYCLES: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Doses {
    /// Our stamp when we became the writer, if we are.
    writing_since: Option<Stamp>,
    /// Until then the partner may still close a dose of its own.
    barred_until: PatientTime,
    /// The questions that wait for the next command.
    asked: BTreeMap<(ActionId, CopyId), Question>,
    /// The positions that we have opened, and have yet to order back.
    open: BTreeSet<usize>,
    /// Those that we have, and where to, until their devices have shown it.
    closing: BTreeMap<usize, f32>,
    may_close_until: LocalTime,
    gives_up_at: Option<LocalTime>,
    /// Since when the partner has been waiting for us to give way.
    awaited_since: Option<LocalTime>,
    pub has_given_way: bool,
}

impl Doses {
    pub fn begin_turn(&mut self, now: Now, stamp: Stamp, timing: &Timing) {
        self.writing_since = Some(stamp);
        self.barred_until = now.patient + timing.on_another_clock(closing_time(timing));
    }

    pub fn end_turn(&mut self) {
        (self.writing_since, self.awaited_since, self.has_given_way) = (None, None, false);
        self.asked.clear();
    }

    pub fn take_permit(&mut self, now: LocalTime, permit: &Permit, timing: &Timing) {
        if permit.is_clear {
            self.barred_until = PatientTime::default();
        }
        self.may_close_until = now + closing_time(timing);
        let lead = (timing.cycle * CLOSING_CYCLES).min(timing.lease / 2);
        self.gives_up_at = Some((self.may_close_until - lead).min(now + timing.hold));
        let is_awaited = permit.spare == Spare::Waiting;
        self.awaited_since = if is_awaited { self.awaited_since.or(Some(now)) } else { None };
        self.has_given_way &= is_awaited;
    }

    pub fn may_close(&self) -> bool {
        !self.open.is_empty() || !self.closing.is_empty()
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.gives_up_at
    }
}

impl Gateway {
    /// Says how an action has ended, if that takes no permit to know. Otherwise the question waits for one.
    pub(in crate::gateway) fn outcome_between_commands(
        &mut self,
        now: LocalTime,
        question @ Question { action, said, .. }: &Question,
    ) -> Option<Outcome> {
        let is_ours = action.stamp.boot() == self.gate.report(now).quote.stamp.boot();
        let doses = &mut self.pair.as_mut()?.doses;
        let is_of_this_turn = doses.writing_since.is_some_and(|it| !action.stamp.precedes(it));
        match self.verdicts.outcome(now, action) {
            // It may be the partner's. Only a permit of ours shows that the partner's turn is over.
            Some(Outcome::Unknown) if !is_ours => {}
            Some(outcome) => return Some(outcome),
            None if is_of_this_turn => {}
            None => return Some(self.verdicts.decide(now, action, Outcome::Expired)),
        }
        if doses.writing_since.is_some() && doses.gives_up_at.is_some() {
            doses.asked.insert((action.id.clone(), said.copy), question.clone());
        }
        None
    }

    /// A command has been obeyed, and the doses that waited for its permit may begin.
    pub(in crate::gateway) fn take_waiting_actions(&mut self, now: Now) {
        let (Some(pair), timing) = (&mut self.pair, self.line.timing) else { return };
        let (doses, stamp) = (&mut pair.doses, self.gate.report(now.local).quote.stamp);
        // A client that doses without a pause must not put a switch off for ever.
        let is_long_ago = |since| now.local - since >= timing.lease;
        let is_overdue = pair.leaving_since.is_some_and(is_long_ago)
            || doses.awaited_since.is_some_and(is_long_ago) && !self.actuators.has_doses();
        let may_begin = now.patient >= doses.barred_until && !doses.has_given_way && !is_overdue;
        // By then a partner that has only restarted has told from its log how its dose ended.
        let may_disown =
            doses.writing_since.and_then(|since| stamp.since(since)) >= Some(closing_time(&timing));
        for Question { action, epoch, said } in std::mem::take(&mut doses.asked).into_values() {
            let is_ours = action.stamp.boot() == stamp.boot();
            if is_ours && may_begin || !is_ours && may_disown {
                self.take_action(now.local, said.copy, action, epoch);
                // A dose's first word on our clock is the request that starts it.
                self.hear_the_time(now.local, said);
            }
        }
        if let Some(doses) = self.pair.as_mut().map(|pair| &mut pair.doses) {
            doses.has_given_way |= doses.awaited_since.is_some() && !self.actuators.has_doses();
        }
    }

    /// Whether a dose runs on a device that still takes our writes. The `account` knows that sooner than a scan does.
    pub(super) fn has_sound_dose(&self, account: &Account) -> bool {
        let devices = &self.line.behind(self.me).devices;
        self.actuators.running_doses().any(|position| {
            // Simulated I/O has no map, and any of its devices may have the dose.
            let may_have_it = |place: usize| {
                devices.get(place).is_none_or(|it| it.outputs.iter().any(|&(at, _)| at == position))
            };
            let mut each = account.iter().enumerate();
            each.any(|(place, access)| access.writes != Proof::Failed && may_have_it(place))
        })
    }

    pub(in crate::gateway) fn note_opened(&mut self, position: usize) {
        if let Some(pair) = &mut self.pair {
            pair.doses.open.insert(position);
            pair.doses.closing.remove(&position);
            self.actuators.cover_doses(pair.permit_ends);
        }
    }

    /// Of the moves that a single gateway would make of its own accord, keeps those that close our doses.
    pub(in crate::gateway) fn keep_closings(
        &mut self,
        now: LocalTime,
        moves: &mut Vec<(usize, f32)>,
    ) {
        let Some(doses) = self.pair.as_mut().map(|pair| &mut pair.doses) else { return };
        moves.retain(|(position, _)| doses.open.remove(position) && now < doses.may_close_until);
        doses.closing.extend(moves.iter().copied());
        if !moves.is_empty() {
            self.effects.push_back(GatewayEffect::LimitRetreats(doses.may_close_until));
        }
    }

    /// Once every dose is seen to be closed, no write of ours may say so again.
    pub(in crate::gateway) fn note_closings(
        &mut self,
        now: LocalTime,
        last_move: impl Fn(usize) -> Option<Move<LocalTime>>,
    ) {
        let Some(doses) = self.pair.as_mut().map(|pair| &mut pair.doses) else { return };
        let (had_any, may_close) = (!doses.closing.is_empty(), now < doses.may_close_until);
        doses.closing.retain(|&at, to| may_close && last_move(at).is_none_or(|it| it.value != *to));
        if had_any && doses.closing.is_empty() {
            self.effects.push_back(GatewayEffect::LimitRetreats(now));
        }
    }

    /// Ends the doses that have long had no command, and stops waiting to see closings that can no longer be made.
    pub(in crate::gateway) fn give_up_doses_if_due(&mut self, now: LocalTime) {
        let Some(doses) = self.pair.as_mut().map(|pair| &mut pair.doses) else { return };
        let is_too_late = now >= doses.may_close_until;
        if doses.gives_up_at.take_if(|at| now >= *at).is_some() {
            doses.asked.clear();
            self.give_up_doses(now, Cut::SafeState);
            self.actuators.leave_to_the_watchdogs();
        }
        if is_too_late {
            self.actuators.lose_all_doses();
        }
    }

    pub(super) fn give_up_doses(&mut self, now: LocalTime, why: Cut) {
        let moves = self.actuators.give_up_doses(now, why);
        self.retreat(now, moves);
    }
}
