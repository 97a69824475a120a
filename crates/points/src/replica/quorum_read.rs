//! A quorum read, after which we show every write that was saved before it began.

use super::context::Context;
use super::pending::Pending;
use super::pulls::{Pulls, Survey};
use super::state::State;
use crate::log::SaveNumber;

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum QuorumRead {
    #[default]
    NotBegun,
    Asking(Survey),
    /// Any of the first so many batches to become pending here may have been saved in time.
    Settling(u64),
    /// Readers get the last of it after this save.
    Syncing(SaveNumber),
}

impl QuorumRead {
    pub fn survey(self) -> Option<Survey> {
        if let Self::Asking(survey) = self { Some(survey) } else { None }
    }

    pub fn begin(&mut self, pulls: &Pulls) {
        *self = Self::Asking(pulls.survey_from_now());
    }

    /// A snapshot has been merged.
    pub fn advance(&mut self, cx: &Context, pending: &Pending, pulls: &Pulls) {
        if self.survey().is_some_and(|survey| pulls.has_surveyed_majority(cx, survey)) {
            *self = Self::Settling(pending.arrivals());
        }
    }

    /// Later writes must not keep it waiting for our disk, so this is called after every input.
    pub fn note_settled(&mut self, state: &State) {
        *self = self.once_settled(state);
    }

    fn once_settled(self, state: &State) -> Self {
        match self {
            Self::Settling(arrivals) if !state.pending.has_any_among(arrivals) => {
                Self::Syncing(state.values.unsynced.last_save().unwrap_or_default())
            }
            unchanged => unchanged,
        }
    }

    /// Whether we hold all that it will show, though readers may still wait for our disk.
    pub fn is_settled(self, state: &State) -> bool {
        matches!(self.once_settled(state), Self::Syncing(_))
    }

    pub fn is_done(self, cx: &Context, state: &State) -> bool {
        matches!(self.once_settled(state), Self::Syncing(save) if cx.log.has_synced(save))
    }
}
