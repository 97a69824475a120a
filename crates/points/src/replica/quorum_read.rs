//! A quorum read, after which we show every write that was saved before it began.

use super::context::Context;
use super::pending::Pending;
use super::pulls::{Pulls, Survey};
use super::state::State;
use crate::Standing;
use crate::log::SaveNumber;

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum QuorumRead {
    #[default]
    NotBegun,
    Asking(Survey),
    /// Any of the first so many batches to become pending here may have been saved in time.
    Settling {
        arrivals: u64,
        is_in_doubt: bool,
    },
    /// Readers get the last of it after this save.
    Syncing {
        save: SaveNumber,
        is_in_doubt: bool,
    },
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
        if let Some(survey) = self.survey().filter(|&it| pulls.has_surveyed_majority(cx, it)) {
            let answers = cx.others().filter_map(|peer| pulls.merged_from(peer, survey));
            let serving = answers.filter(|source| source.standing == Standing::Serving);
            let is_in_doubt = !cx.is_majority(serving.count(), cx.standing == Standing::Serving);
            *self = Self::Settling { arrivals: pending.arrivals(), is_in_doubt };
        }
    }

    /// Whether the majority that has answered is none without its provisional copies.
    pub fn is_in_doubt(self) -> bool {
        match self {
            Self::Settling { is_in_doubt, .. } | Self::Syncing { is_in_doubt, .. } => is_in_doubt,
            Self::NotBegun | Self::Asking(_) => false,
        }
    }

    /// Later writes must not keep it waiting for our disk, so this is called after every input.
    pub fn note_settled(&mut self, state: &State) {
        *self = self.once_settled(state);
    }

    fn once_settled(self, state: &State) -> Self {
        match self {
            Self::Settling { arrivals, is_in_doubt } if !state.pending.has_any_among(arrivals) => {
                let save = state.values.unsynced.last_save().unwrap_or_default();
                Self::Syncing { save, is_in_doubt }
            }
            unchanged => unchanged,
        }
    }

    /// Whether we hold all that it will show, though readers may still wait for our disk.
    pub fn is_settled(self, state: &State) -> bool {
        matches!(self.once_settled(state), Self::Syncing { .. })
    }

    pub fn is_done(self, cx: &Context, state: &State) -> bool {
        matches!(self.once_settled(state), Self::Syncing { save, .. } if cx.log.has_synced(save))
    }
}
