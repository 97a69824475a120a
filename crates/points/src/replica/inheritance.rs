//! Taking over, in a joint stage, all that the old set of copies has saved.
//!
//! Each copy of the new set merges snapshots from a majority of the old one, all taken at this stage
//! and within one round, and syncs them. Every write of an earlier stage is in one of those, since no
//! answer that a copy gives after it has reached this stage counts toward such a write.

use baton_model::{Copies, CopyId, Roster, Stage};

use super::context::Context;
use super::pulls::{Pulls, Survey};
use crate::log::SaveNumber;
use crate::{Notice, Standing};

#[derive(Clone, Debug, Default)]
pub(super) struct Inheritance {
    step: Step,
    /// By [`CopyId`], the stage that it last said it had finished in both planes. Ours is here too.
    finished: [Option<Stage>; CopyId::SLOTS],
}

#[derive(Clone, Copy, Debug, Default)]
enum Step {
    #[default]
    NothingOwed,
    Merging(Survey),
    Syncing(SaveNumber),
}

/// Why a revision that changes the line's nodes must wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotYet {
    /// These copies are out of reach, or have not caught up, or see no majority driving the line.
    Absent(Copies),
    /// The same, or they have not yet taken over all that the old set knows.
    Inheriting(Copies),
}

impl Inheritance {
    /// A stage has begun, or a life.
    pub fn begin(&mut self, cx: &Context, pulls: &Pulls) {
        let members = cx.line.members;
        let is_heir = members.are_changing() && members.new.contains(cx.me);
        self.step =
            if is_heir { Step::Merging(pulls.survey_from_now()) } else { Step::NothingOwed };
    }

    /// A copy that answered may since have lost its disk, and with it the news of this stage.
    pub fn restart_merging(&mut self, pulls: &Pulls) {
        if let Step::Merging(survey) = &mut self.step {
            *survey = pulls.survey_from_now();
        }
    }

    /// A copy that is catching up pulls for that first. A provisional one could pass on an old disk as sound.
    fn survey(&self, cx: &Context) -> Option<Survey> {
        match self.step {
            Step::Merging(survey) if cx.standing == Standing::Serving => Some(survey),
            _ => None,
        }
    }

    pub fn wants(&self, cx: &Context, pulls: &Pulls, peer: CopyId) -> bool {
        cx.line.members.old.contains(peer)
            && self.survey(cx).is_some_and(|survey| !pulls.has_serving_answer(peer, survey))
    }

    pub fn advance(&mut self, cx: &mut Context, pulls: &Pulls) {
        if let Some(survey) = self.survey(cx) {
            let merged = cx.others().filter(|&peer| pulls.has_serving_answer(peer, survey));
            if merged.collect::<Copies>().with(cx.me).are_most_of(cx.line.members.old) {
                cx.log.touch();
                self.step = Step::Syncing(cx.log.barrier());
            }
        }
        if matches!(self.step, Step::Syncing(save) if cx.log.has_synced(save)) {
            cx.effects.notify(Notice::Inherited(cx.line.members.stage));
            self.step = Step::NothingOwed;
        }
    }

    pub fn note_finished(&mut self, copy: CopyId, stage: Option<Stage>) {
        self.finished[copy.index()] = stage;
    }

    pub fn finished_by(&self, copy: CopyId) -> Option<Stage> {
        self.finished[copy.index()]
    }

    /// Whether the line can go on to `next`. It would not be safe to end a joint stage sooner, or to change
    /// the nodes that may be the only ones to know of a token. The rest would merely stop the line.
    pub fn check(&self, cx: &Context, next: Roster) -> Result<(), NotYet> {
        let members = cx.line.members;
        if next == cx.roster() {
            return Ok(());
        }
        let in_reach = cx.peers_in_reach().map(|(peer, _)| peer).chain([cx.me]);
        let has_finished = |&copy: &CopyId| self.finished_by(copy) == Some(members.stage);
        let ready: Copies = in_reach.filter(has_finished).collect();
        let newcomers = next.members.new.without(members.voters());
        let lacking = next.members.voters().without(ready);
        if next.members.is_majority(ready) && newcomers.without(ready).is_empty() {
            Ok(())
        } else if members.are_changing() {
            Err(NotYet::Inheriting(lacking))
        } else {
            Err(NotYet::Absent(lacking))
        }
    }
}
