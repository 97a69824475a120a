//! Actions at a gateway that has a partner.
//!
//! Such a gateway writes only with a command, so an action starts with one. Ending it is the one write
//! that needs no permit. And between permits the partner may have taken over and closed the valve, so an
//! action is known to have run only as far as the last permit reached.

use std::time::Duration;

use baton_lease::Then;
use baton_model::{Action, Cut, Epoch, LocalTime, Now, PatientTime, Timing};

use super::actuators::Ended;
use super::history::HistoryKeeper;
use super::{Gateway, GatewayEffect, Record};
use crate::Message;

/// For how many leases an action goes on without commands. That outlasts any takeover.
const UNCOMMANDED_LEASES: u32 = 2;
/// A gateway that has not scanned for so many cycles may have been replaced without having seen it.
const STALLED_CYCLES: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct PairedActions {
    /// Those that wait for the next command, one for each actuator.
    ordered: Vec<(Action, Epoch)>,
    /// Those that have had their time, until a command shows that the partner has not written meanwhile.
    unconfirmed: Vec<Ended>,
    /// Until then the partner cannot have written.
    pub sure_until: LocalTime,
    gives_up_at: Option<LocalTime>,
    /// Until then the partner may still end an action of its own, and would end ours with it.
    partner_ends_by: Option<PatientTime>,
    pub scanned_at: LocalTime,
}

impl PairedActions {
    pub fn order(&mut self, action: Action, epoch: Epoch) {
        if self.ordered.iter().all(|(other, _)| other.actuator != action.actuator) {
            self.ordered.push((action, epoch));
        }
    }

    /// What can be said now of an action that has just ended, if anything.
    pub fn vouch_for(&mut self, ended: Ended) -> Option<Ended> {
        if ended.cut.is_none() && ended.at > self.sure_until {
            self.unconfirmed.push(ended);
            return None;
        }
        Some(Ended { ran: ended.ran.saturating_sub(ended.at - self.sure_until), ..ended })
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.gives_up_at
    }

    /// Until when an action may be ended without a permit. The partner's wait rests on this.
    pub fn may_retreat_until(&self, timing: &Timing) -> LocalTime {
        self.scanned_at + timing.cycle * STALLED_CYCLES
    }
}

impl Gateway {
    /// Says how many of its devices are out of reach now. Call this whenever that may have changed.
    pub fn handle_unreached(&mut self, now: Now, devices: usize) {
        self.gate.handle_unreached(devices);
        self.tell_holder(now);
    }

    /// Prepares to shut down. If it writes for a pair, the holder is asked to choose its partner.
    pub fn leave(&mut self, now: Now) {
        self.gate.leave();
        self.tell_holder(now);
    }

    /// Whether stopping now would cost the line nothing that waiting could save.
    pub fn may_stop(&self) -> bool {
        self.gate.may_stop()
    }

    /// Whether its readings are the ones to show: it has no partner, or is the one that is commanded.
    pub fn is_writer(&self, now: LocalTime) -> bool {
        let is_commanded =
            self.gate.report(now).idle.is_some_and(|idle| idle < self.line.timing.max_input_age);
        self.paired.is_none() || is_commanded && !self.gate.is_idle()
    }

    /// Whether the holder has told it that its partner writes.
    pub fn is_spare(&self) -> bool {
        self.gate.is_idle()
    }

    /// A command has been committed. `is_first` if it brought a state to a gateway that had none.
    pub(super) fn confirm_actions(&mut self, now: Now, is_first: bool, is_alone: bool) {
        let Some(paired) = &mut self.paired else { return };
        let timing = self.line.timing;
        let uncommanded = timing.lease * UNCOMMANDED_LEASES;
        // The partner's last retreat leaves within one timeout, and is answered within another.
        let retreat = timing.cycle * STALLED_CYCLES + self.line.write_timeout(self.section) * 2;
        let wait = is_first.then(|| now.patient + timing.on_another_clock(uncommanded + retreat));
        let wait = wait.or(paired.partner_ends_by);
        paired.partner_ends_by = wait.filter(|&until| !is_alone && now.patient < until);
        paired.sure_until = self.gate.open_until().unwrap_or(now.local);
        paired.gives_up_at = Some(now.local + uncommanded);
        for ended in std::mem::take(&mut paired.unconfirmed) {
            self.report_ended(ended);
        }
    }

    /// Starts the actions that have waited for this command. Its write carries them.
    pub(super) fn start_ordered_actions(&mut self, now: LocalTime, epoch: Epoch) {
        let Some(paired) = self.paired.as_mut().filter(|it| it.partner_ends_by.is_none()) else {
            return;
        };
        for (action, ordered_in) in std::mem::take(&mut paired.ordered) {
            if ordered_in == epoch
                && self.verdicts.outcome(now, &action).is_none()
                && let Some(outcome) = self.start_action(now, &action, epoch)
            {
                self.tell_outcome(&action.id, outcome);
            }
        }
    }

    /// The holder has ended our turn. It goes on from its own state, and never from one that we kept.
    pub(super) fn stand_down(&mut self, now: LocalTime, then: Then) {
        // A write that waits for a lost device would keep the partner waiting too.
        self.effects.push_back(GatewayEffect::Permit(None));
        self.cut_actions(now, Cut::Switch);
        if then != Then::Wait {
            self.states.forget();
            self.actuators.forget();
            self.history_keeper = HistoryKeeper::new(self.line.timing.cycle);
            if self.newest != self.line {
                self.change_revision(now);
            }
        }
    }

    pub(super) fn give_up_actions_if_due(&mut self, now: LocalTime) {
        let gives_up_at = self.paired.as_mut().map(|paired| &mut paired.gives_up_at);
        if gives_up_at.is_some_and(|at| at.take_if(|at| now >= *at).is_some()) {
            self.cut_actions(now, Cut::SafeState);
        }
    }

    /// Our first command ended an action of the partner's, which has not been heard since.
    pub(super) fn report_partners_action(&mut self, now: LocalTime, action: Action, ran: Duration) {
        if self.paired.is_none() || action.stamp.boot() == self.verdicts.boot() {
            return;
        }
        let outcome = self.verdicts.known(&action).unwrap_or_else(|| {
            let (id, cut) = (action.id.clone(), Some(Cut::Switch));
            self.effects.push_back(GatewayEffect::Log(Record::ActionEnded { id, ran, cut }));
            self.verdicts.decide(now, &action, super::ending(ran, cut))
        });
        self.tell_outcome(&action.id, outcome);
    }

    /// Sends the holder the word that it is waiting for, if any.
    pub(super) fn tell_holder(&mut self, now: Now) {
        let report = self.gate.report(now.local);
        if self.gate.take_word() && report.ready && report.quote.fence != Epoch::NONE {
            let is_wanted = self.gate.awaits_command() && !self.gate.is_idle();
            let scan = self.scan(now.local).filter(|_| is_wanted);
            self.send(
                report.quote.fence.owner(),
                scan.map_or(Message::Beacon(report), Message::Scan),
            );
        }
    }

    fn cut_actions(&mut self, now: LocalTime, why: Cut) {
        let Some(paired) = &mut self.paired else { return };
        paired.sure_until = paired.sure_until.min(now);
        paired.ordered.clear();
        let unconfirmed = std::mem::take(&mut paired.unconfirmed);
        unconfirmed
            .into_iter()
            .for_each(|ended| self.report_ended(Ended { cut: Some(why), ..ended }));
        let moves = self.actuators.cut_actions(now, why);
        self.retreat(moves);
    }
}
