//! A quorum read, after which we show every write that was saved before it began.

use baton_model::CopyId;

use super::context::Context;
use super::pending::Pending;
use super::pulls::{Pulls, Survey};
use crate::registers::Register;

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum QuorumRead {
    #[default]
    NotBegun,
    Asking(Survey),
    /// Any of the first so many batches to become pending here may have been saved in time.
    Settling(u64),
}

impl QuorumRead {
    pub fn survey(self) -> Option<Survey> {
        if let Self::Asking(survey) = self { Some(survey) } else { None }
    }

    pub fn from_now(pulls: &Pulls) -> Self {
        Self::Asking(pulls.survey_from_now())
    }

    pub fn begin(&mut self, pulls: &Pulls) {
        *self = Self::from_now(pulls);
    }

    /// Whether to pull from an idle peer. One whose answer did not count is asked `again` on a tick.
    pub fn wants(self, pulls: &Pulls, peer: CopyId, again: bool) -> bool {
        self.survey().is_some_and(|survey| match again {
            true => !pulls.has_caught_up_answer(peer, survey),
            false => !pulls.has_answered(peer, survey),
        })
    }

    /// Whether it is done as far as these registers go.
    pub fn has_settled(self, pending: &Pending, registers: &[Register]) -> bool {
        matches!(self, Self::Settling(arrivals) if !pending.has_any_for(registers, arrivals))
    }

    /// A snapshot has been merged.
    pub fn advance(&mut self, cx: &Context, pending: &Pending, pulls: &Pulls) {
        if self.survey().is_some_and(|survey| pulls.has_surveyed_majority(cx, survey)) {
            *self = Self::Settling(pending.arrivals());
        }
    }

    pub fn is_done(self, pending: &Pending) -> bool {
        matches!(self, Self::Settling(arrivals) if !pending.has_any_among(arrivals))
    }
}
