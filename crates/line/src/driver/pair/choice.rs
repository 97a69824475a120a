//! When the holder calls a pair's spare to scan, and when it makes that the writer.

use std::time::Duration;

use baton_model::{Duty, LocalTime};
use baton_wire::{HEARTBEAT, Health, MOST_PATIENCE};

use super::reach::Dosing;
use super::watch::Watch;
use super::{Context, Heard, Pair, Stage};
use crate::Spare;
use crate::driver::task::Task;

/// A network that has just slowed down has yet to teach the writer's link any patience, but the spare's answer shows it.
const SPARES_ROUND_TRIPS: u32 = 5;

/// Why the spare might do better than the writer, from the weakest reason to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    None,
    ToCall,
    ToSwitch,
}

impl Reason {
    fn of(to_call: bool, to_switch: bool) -> Self {
        match (to_call, to_switch) {
            (false, _) => Self::None,
            (true, false) => Self::ToCall,
            (true, true) => Self::ToSwitch,
        }
    }
}

/// For how long the writer must have been late, by the spare's last answer.
fn witnessed_after(spare: &Watch) -> Duration {
    (spare.last_round_trip * SPARES_ROUND_TRIPS).min(MOST_PATIENCE)
}

fn dosing(writer: &Heard) -> Dosing {
    if writer.pair.has_sound_dose {
        Dosing::OnASoundDevice
    } else if writer.pair.is_dosing {
        // A try that works is quick, and a whole timeout more would leave the switch too little of its cycle.
        Dosing::OnLostDevices(Duration::from_millis(writer.pair.write_ms.into()) / 2)
    } else {
        Dosing::None
    }
}

impl Pair {
    pub(super) fn consider_a_switch(&mut self, cx: &Context<'_>, writer: usize, task: &Task) {
        self.spare = Spare::Unable;
        let (now, ours) = (cx.now.local, cx.heard(self.partners[writer].id));
        if self.stage == Stage::Waiting || self.partners[writer].watch.health(now) != Health::Up {
            self.scanned_at = now;
        }
        let Some((ours, spare)) = ours.zip(self.able_spare(cx, writer)) else {
            return self.reach.lose_the_lead();
        };
        let (accounts, reports) = (cx.elector.accounts(), [&ours.report, &spare.report]);
        match accounts.last_stated(reports) {
            Some([writers, spares]) => {
                let both = [&writers.account, &spares.account];
                self.reach.compare(now, writers.revision, both, dosing(&ours));
            }
            None => self.reach.lose_the_lead(),
        }
        // If a statement has been lost, the lead may be over.
        let is_stated = accounts.stated(reports).is_some();
        let has_proven = is_stated && self.reach.is_worth_a_planned_switch(now);
        let is_forced = is_stated && self.reach.is_worth_a_forced_switch(now);
        let does_as_well =
            accounts.does_as_well(&spare.report, &ours.report) && !spare.pair.is_leaving;
        let is_willing = !spare.pair.is_drained || ours.pair.is_leaving;
        let is_planned = does_as_well && is_willing && (ours.pair.is_yielding || has_proven);
        let has_scanned = self.has_scanned(cx, 1 - writer, &spare);
        let is_waiting = is_planned
            && has_scanned
            && self.cache.get(spare.pair.cached).is_some()
            && self.partners[1 - writer].watch.health(now) == Health::Up;
        if does_as_well {
            self.spare = if is_waiting { Spare::Waiting } else { Spare::Able };
        }
        // A writer that lives must first hand us its state.
        let has_state = task.has_state(cx.epoch);
        let reason = [
            self.has_failed(now, writer),
            Reason::of(self.is_stuck(cx, writer, &ours, has_state), true),
            Reason::of(self.reach.spare_leads(), has_state && is_forced),
            Reason::of(is_planned, is_waiting && has_state && ours.pair.has_given_way),
        ];
        let reason = reason.into_iter().fold(Reason::None, Ord::max);
        let is_free = cx.lease_for(self.partners[1 - writer].id) > self.kept_lease;
        let must_wait = self.awaits_the_state(cx, task) || self.lets_another_copy_try(cx);
        if reason == Reason::ToSwitch && has_scanned && is_free && !must_wait {
            let devices = &cx.line.behind(self.partners[writer].id).devices;
            self.reach.note_switch(now, devices, cx.timing);
            self.switch(now, writer);
        } else if reason != Reason::None {
            self.partners[1 - writer].awaits_heartbeat |= now >= self.called_until;
            self.called_until = now + HEARTBEAT;
        }
    }

    /// If a new writer gets none of our commands either, the fault may be ours. Heartbeats, or the holds of
    /// yet another turn, would keep both gateways from complaining.
    pub(super) fn lets_another_copy_try(&self, cx: &Context<'_>) -> bool {
        let Some((writer, (since, _))) = self.writer.zip(self.unobeyed_since) else { return false };
        let longest = self.partners[writer].watch.longest_in_vain(cx.now.local, cx.timing);
        self.stage == Stage::Relieving
            && (longest..cx.timing.lease).contains(&(cx.now.local - since))
    }

    /// Whether the writer cannot be driven, though it may answer our questions.
    fn is_stuck(&self, cx: &Context<'_>, writer: usize, ours: &Heard, has_state: bool) -> bool {
        let now = cx.now.local;
        let longest = match has_state && self.stage == Stage::Writing {
            true => self.partners[writer].watch.longest_in_vain(now, cx.timing),
            false => cx.timing.lease,
        };
        self.unobeyed_since.is_some_and(|(since, _)| now - since >= longest)
            || now - self.scanned_at >= longest + ours.age
            || cx.elector.permit(now, ours.report.quote.gateway).is_none()
                && ours.report.quote.fence <= cx.epoch
                && (now - self.leased_at).max(ours.age) >= cx.timing.max_input_age
    }

    /// Control hears of lost actuators only once the spare has failed too, or is down.
    pub(super) fn spare_may_reach_more(&self, cx: &Context<'_>, writer: usize) -> bool {
        let Some(ours) = cx.heard(self.partners[writer].id) else { return false };
        let is_driven = ours.pair.obeyed.is_some_and(|it| {
            let ago = ours.report.quote.stamp.since(it.at).unwrap_or_default();
            it.state.epoch == cx.epoch && ago < cx.timing.lease
        });
        self.reach.may_save_outputs() && is_driven
    }

    /// The spare, if it hears us and could be commanded.
    fn able_spare(&self, cx: &Context<'_>, writer: usize) -> Option<Heard> {
        let (now, spare) = (cx.now.local, &self.partners[1 - writer]);
        cx.elector.permit(now, spare.id)?;
        cx.fenced(spare.id).filter(|heard| {
            heard.age < cx.timing.max_input_age
                && heard.pair.turn.epoch == cx.epoch
                && spare.watch.health(now) != Health::Down
        })
    }

    fn has_scanned(&self, cx: &Context<'_>, place: usize, heard: &Heard) -> bool {
        let scan = self.partners[place].scan.as_ref();
        heard.pair.duty == Duty::Called
            && scan.is_some_and(|(scan, came)| {
                scan.report.pair.is_some_and(|it| it.duty == Duty::Called)
                    && cx.now.local - *came < cx.timing.max_input_age
            })
    }

    fn has_failed(&self, now: LocalTime, writer: usize) -> Reason {
        let is_witnessed = self.silence_counts_from(now, writer).is_some_and(|from| now >= from);
        let health = self.partners[writer].watch.health(now);
        Reason::of(health != Health::Up, health == Health::Down && is_witnessed)
    }

    /// Silence says as much about the listener. So the writer's counts only once the spare has been answering
    /// for a while, as after a blackout of the whole network, when either may be heard first.
    pub(super) fn silence_counts_from(&self, now: LocalTime, writer: usize) -> Option<LocalTime> {
        let (watch, spare) = (&self.partners[writer].watch, &self.partners[1 - writer]);
        let late_since = watch.late_since().filter(|&it| spare.watch.has_answered_since(it))?;
        Some(
            (spare.called_since? + watch.patience(now) / 4)
                .max(late_since + witnessed_after(&spare.watch)),
        )
    }

    /// Whether to ask the spare for a receipt, though it may be scanning already: the writer is late, and the spare has
    /// not answered since, or only slowly. It may just have waited for a core, and then its next answer is quick.
    pub(super) fn needs_a_witness(&self, now: LocalTime, writer: usize) -> bool {
        let (watch, spare) = (&self.partners[writer].watch, &self.partners[1 - writer].watch);
        let Some(late_since) = watch.late_since() else { return false };
        let would_wait = witnessed_after(spare) > watch.patience(now).max(now - late_since);
        would_wait || !spare.has_answered_since(late_since)
    }

    fn switch(&mut self, now: LocalTime, writer: usize) {
        self.turn.number += 1;
        (self.writer, self.stage, self.spare) = (Some(1 - writer), Stage::Waiting, Spare::Able);
        (self.unanswered_since, self.unobeyed_since, self.called_until) = (None, None, now);
        self.partners[writer].awaits_heartbeat = true;
    }
}
