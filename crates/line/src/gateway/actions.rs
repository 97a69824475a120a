//! One-shot actions at a gateway: their ids, their starts and their verdicts.

use baton_model::{Action, ActionId, CopyId, Cut, Epoch, LocalTime, Now, Outcome};
use baton_points::{ACTION_RETENTION, Refill};

use super::dose::Ended;
use super::refill::Refilling;
use super::timekeepers::Testimony;
use super::verdicts::ending;
use super::{Gateway, GatewayEffect, LoggedAction, LoggedActions, Record};
use crate::Message;

/// A copy asks after an action. With the holder's epoch, that is an order to run it.
#[derive(Clone, Debug)]
pub(super) struct Question {
    pub action: Action,
    pub epoch: Option<Epoch>,
    pub said: Testimony,
}

impl Gateway {
    /// The log of earlier lives shows these actions.
    pub fn handle_logged_actions(&mut self, now: Now, logged: LoggedActions) {
        if logged.has_new_gap() || logged.each.iter().any(|it| !it.outcome.is_final()) {
            let moves = self.actuators.presume_a_dose();
            self.retreat(now.local, moves);
        }
        if logged.has_new_gap() {
            self.gate.handle_interruption();
        }
        self.verdicts.note_gap(now.local + logged.gap);
        for action in logged.each {
            self.inherit(now, action);
        }
    }

    /// If the log shows no end, the restart has ended it.
    pub(super) fn inherit(&mut self, now: Now, logged: LoggedAction) {
        let LoggedAction { boot, id, outcome, age } = logged;
        if outcome.is_final() {
            let taken_until = now.local + ACTION_RETENTION.saturating_sub(age);
            return self.verdicts.inherit(boot, id, outcome, taken_until);
        }
        let (ran, cut) = (age, Some(Cut::GatewayRestart));
        self.verdicts.inherit(boot, id.clone(), ending(ran, cut), now.local + ACTION_RETENTION);
        self.effects.push_front(GatewayEffect::Log(Record::ActionEnded { id, ran, cut }));
    }

    pub(super) fn handle_action(&mut self, now: LocalTime, question: Question) {
        let Question { ref action, epoch, said: Testimony { copy: from, .. } } = question;
        if !self.line.behind(self.me).actuators.contains(&action.actuator.0) {
            return;
        }
        if self.pair.is_none() {
            self.take_action(now, from, question.action, epoch);
        } else if let Some(outcome) = self.outcome_between_commands(now, &question) {
            self.log_verdicts();
            self.send(from, Message::Outcome(question.action.id, outcome));
        }
    }

    pub(super) fn take_action(
        &mut self,
        now: LocalTime,
        from: CopyId,
        action: Action,
        epoch: Option<Epoch>,
    ) {
        let position = usize::from(action.actuator.0 - self.line.behind(self.me).actuators.start);
        if let Some(outcome) = self.verdicts.outcome(now, &action) {
            self.log_verdicts();
            return self.send(from, Message::Outcome(action.id, outcome));
        }
        let epoch = epoch.filter(|&epoch| self.gate.is_open_to(now, from, epoch));
        self.drain_gate(now);
        let (Some(epoch), Some(is_free)) = (epoch, self.actuators.is_free(now, position)) else {
            return;
        };
        let is_fit = self.line.actuators[action.actuator.index()].actions
            && Action::is_in_range(action.value, action.duration);
        let outcome = if is_free && is_fit { Outcome::Running } else { Outcome::Refused };
        self.verdicts.decide(now, &action, outcome);
        if outcome == Outcome::Running {
            self.actuators.start_action(now, position, action.clone());
            self.note_opened(position);
            self.log_and_move(Record::Action { epoch, action: action.clone() }, Some(position));
        }
        self.log_verdicts();
        self.tell_outcome(&action.id, outcome);
    }

    /// It begins a while after the start, whose network is needed for the first commands.
    pub(super) fn ask_for_ids(&mut self, now: LocalTime) {
        let report = self.gate.report(now);
        if self.verdicts.are_complete(now) || !report.ready {
            return;
        }
        let begin = || Refilling::new(self.gate.roster(), now + self.line.timing.action_deadline);
        let refilling = self.refilling.get_or_insert_with(begin);
        for (copy, want) in refilling.poll(now, report.quote.stamp.boot()) {
            self.send(copy, Message::Refill(want));
        }
    }

    pub(super) fn handle_refill(&mut self, now: LocalTime, from: CopyId, refill: Refill) {
        if let Refill::Want { asked, after } = refill {
            if let Some(page) = self.verdicts.page(now, asked, &after)
                && self.report(now).knows_its_actions
            {
                self.send(from, Message::Refill(page));
            }
        } else if let Some(ids) = self.refilling.as_mut().and_then(|it| it.take(from, refill)) {
            self.verdicts.refill(now, ids);
            self.log_verdicts();
        }
    }

    fn log_verdicts(&mut self) {
        self.effects.extend(self.verdicts.unlogged.drain(..).map(GatewayEffect::Log));
    }

    fn tell_outcome(&mut self, id: &ActionId, outcome: Outcome) {
        for copy in self.gate.roster().copy_ids() {
            self.send(copy, Message::Outcome(id.clone(), outcome));
        }
    }

    pub(super) fn hear_the_time(&mut self, now: LocalTime, said: Testimony) {
        self.actuators.hear_the_time(now, self.gate.report(now).quote.stamp.boot(), said);
        self.catch_up(now);
    }

    /// Logs and tells the verdicts that have been reached, and asks for what the rest need.
    pub(super) fn report_ended_actions(&mut self, now: LocalTime) {
        if self.actuators.doses_rest(now) {
            return;
        }
        for ended in self.actuators.take_ended(now) {
            let outcome = ended.outcome();
            self.log_end(&ended);
            self.verdicts.end(now, &ended.action, outcome);
            self.tell_outcome(&ended.action.id, outcome);
        }
        for ended in self.actuators.take_unconfirmed(now).iter() {
            self.log_end(ended);
        }
        let stamp = self.gate.report(now).quote.stamp;
        if self.actuators.ask_the_time(now, stamp) {
            for it in self.gate.roster().copy_ids() {
                self.send(it, Message::WantTime(stamp));
            }
        }
    }

    fn log_end(&mut self, &Ended { ref action, ran, cut, is_unconfirmed, is_logged }: &Ended) {
        let id = action.id.clone();
        let record = match is_unconfirmed {
            true => Record::ActionUnconfirmed { id, ran },
            false => Record::ActionEnded { id, ran, cut },
        };
        self.effects.extend((!is_logged).then_some(GatewayEffect::Log(record)));
    }

    /// A blank disk in a line that has long been running may be an image from before its first life.
    pub(super) fn doubt_a_blank_log(&mut self, now: LocalTime) {
        if self.is_blank && !self.began_with_the_line {
            self.verdicts.note_gap(now + ACTION_RETENTION);
            self.effects.push_back(GatewayEffect::Log(Record::LogGap));
        }
    }
}
