//! Following the line's copies as they change.
//!
//! Before the new set may vote alone, most of it must have *inherited* from the old one: heard from a
//! majority of that set, at the joint stage, what it has promised, and then waited for a lease. No lease
//! of an earlier stage can be signed after those answers, so none outlasts the wait.

use baton_model::{Copies, CopyId, Epoch, Line, LocalTime, Now, PatientTime, Stage};

use super::Elector;
use super::campaign::Campaign;
use crate::Message;

/// How far this copy has come in the present stage.
#[derive(Clone, Copy, Debug)]
pub(super) enum Inheritance {
    /// Our points come first. Once they have inherited, no copy can start at an earlier stage.
    AwaitingPoints,
    Asking {
        answered: Copies,
        newest: Epoch,
        next_ask: LocalTime,
    },
    Waiting {
        newest: Epoch,
        until: PatientTime,
    },
    Done,
}

impl Inheritance {
    pub fn hear(&mut self, from: CopyId, promised: Epoch) {
        if let Self::Asking { answered, newest, .. } = self {
            answered.insert(from);
            *newest = promised.max(*newest);
        }
    }
}

impl Elector {
    /// Takes the line of a later revision.
    pub fn handle_revision(&mut self, now: Now, line: &Line) {
        let is_new_stage = line.members.stage != self.out.roster.members.stage;
        self.restart = line.restart;
        self.out.revise(line);
        self.detector.revise(line);
        if is_new_stage {
            (self.inheritance, self.stage_began) = (Inheritance::AwaitingPoints, now.local);
            // What was said at another stage may be from before the new set had inherited.
            self.role.recall_mut().into_iter().for_each(|recall| recall.forget_answers());
            let elected = self.campaign.as_mut().and_then(Campaign::term_mut);
            self.term.iter_mut().chain(elected).for_each(|term| term.change_voters(line.members));
        }
        self.out.wake_at(now.local);
    }

    /// The copy's points have inherited all that was saved before this joint stage.
    pub fn handle_points_inherited(&mut self, now: Now, stage: Stage) {
        if stage == self.stage() && matches!(self.inheritance, Inheritance::AwaitingPoints) {
            let (answered, newest) = Default::default();
            self.inheritance = Inheritance::Asking { answered, newest, next_ask: now.local };
            self.out.wake_at(now.local);
        }
    }

    /// The present stage, while the line could go on to the next for all that this copy knows.
    ///
    /// One of the new set must be driving under a majority's epoch. Then the next stage cuts off no holder,
    /// and takes away no node that alone remembers a token. A gateway that is in reach must have come as
    /// far as we have, since it can follow a holder that is one stage ahead, but not two.
    /// A newcomer must be able to vouch to starting gateways, which will wait for it once it votes.
    pub fn finished_stage(&self, now: Now) -> Option<Stage> {
        let members = self.out.roster.members;
        let is_heir = members.are_changing() && self.may_stand();
        let has_inherited = !is_heir || matches!(self.inheritance, Inheritance::Done);
        let stays = |epoch: Epoch| !epoch.is_token() && members.new.contains(epoch.owner());
        let is_finished = self.role.voter().is_some()
            && has_inherited
            && (members.voters().contains(self.me) || self.ceiling.is_saved_unmarked())
            && self.held_epoch(now).is_some_and(stays)
            && self.detector.audible(now.local).all(|heard| heard.report.stage >= members.stage);
        is_finished.then_some(members.stage)
    }

    pub(super) fn stage(&self) -> Stage {
        self.out.roster.members.stage
    }

    /// A copy on its way in or out does not.
    pub(super) fn may_stand(&self) -> bool {
        self.out.roster.members.new.contains(self.me)
    }

    /// Whether we are on our way out. A successor is first given time to reach our stage, since the
    /// voters that have done so would sign nothing for it before.
    pub(super) fn is_ousted(&self, now: LocalTime) -> bool {
        !self.may_stand() && now - self.stage_began >= self.out.timing.renew
    }

    pub(super) fn step_inheritance(&mut self, now: Now) {
        let members = self.out.roster.members;
        let Some(promised) = self.role.voter().map(|voter| voter.promised()) else { return };
        self.inheritance.hear(self.me, promised);
        match &mut self.inheritance {
            &mut Inheritance::Asking { answered, newest, .. }
                if answered.are_most_of(members.old) =>
            {
                let until = now.patient + self.out.timing.lease;
                self.inheritance = Inheritance::Waiting { newest, until };
                self.out.wake_at(now.local);
            }
            Inheritance::Asking { answered, next_ask, .. } => {
                if self.out.fires(now.local, next_ask, self.out.timing.cycle) {
                    for copy in members.old.without(*answered).iter() {
                        self.out.send(copy, Message::Recall { asker: self.out.boot });
                    }
                }
            }
            &mut Inheritance::Waiting { newest, until } if now.patient >= until => {
                self.finish_inheriting(now.local, newest);
            }
            Inheritance::Waiting { .. } => self.out.wake_at(now.local + self.out.timing.cycle),
            Inheritance::AwaitingPoints | Inheritance::Done => {}
        }
    }

    fn finish_inheriting(&mut self, now: LocalTime, newest: Epoch) {
        let Some(voter) = self.role.voter_mut() else { return };
        voter.take_as_promised(now, newest);
        if self.ceiling.covers(newest, &mut self.out) {
            self.inheritance = Inheritance::Done;
        }
    }
}
