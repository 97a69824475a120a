//! What nodes say to each other of revisions, and how one that is behind fetches the next.

use std::time::Duration;

use baton_model::{LocalTime, Revision, RevisionId};
use serde::{Deserialize, Serialize};

use crate::Version;

/// How long a node waits for a text to begin to arrive, before it asks whoever speaks next.
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// How long it gives its own process to check one. If that fails, it is not told.
pub(crate) const TRY_AGAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RevisionPart {
    /// Send me this one, or the one that you run if that is no earlier.
    Want(RevisionId),
    /// One that its sender `is_running` has been chosen. Any other is only proposed.
    Text { revision: Revision, is_running: bool },
    /// Join this into your vote, sync it, and tell me the result.
    Consider { round: u64, vote: Vote },
    /// The result.
    Voted { round: u64, vote: Vote },
}

/// A vote on one number's revision, which it names by its digest.
pub(crate) type Vote = crate::vote::Vote<u32>;

impl Vote {
    /// Says that a majority has voted for this revision. No ballot can outbid it.
    pub fn chosen(RevisionId { number, digest }: RevisionId) -> Self {
        Self { number, promised: Version::LAST, accepted: Some((Version::LAST, digest)) }
    }

    pub fn is_chosen(self) -> bool {
        self.accepted.is_some_and(|(ballot, _)| ballot == Version::LAST)
    }

    pub fn id(self) -> Option<RevisionId> {
        self.accepted.map(|(_, digest)| RevisionId { number: self.number, digest })
    }
}

/// Keeps a node from fetching one text from several peers at once.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fetcher {
    idle_at: LocalTime,
}

impl Fetcher {
    /// The question to ask now, unless an answer may be on its way.
    pub fn ask(&mut self, now: LocalTime, id: RevisionId) -> Option<RevisionPart> {
        (now >= self.idle_at).then(|| {
            self.idle_at = now + ASK_AGAIN;
            RevisionPart::Want(id)
        })
    }

    /// A piece of something large has come.
    pub fn note_piece(&mut self, now: LocalTime) {
        if now < self.idle_at {
            self.idle_at = self.idle_at.max(now + ASK_AGAIN);
        }
    }

    /// A text has come, and the process is at work on it.
    pub fn note_text(&mut self, now: LocalTime) {
        self.idle_at = now + TRY_AGAIN;
    }
}
