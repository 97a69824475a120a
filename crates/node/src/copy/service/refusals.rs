//! A keyed request that has been refused is refused again. Its client may have missed the answer, and by the time of the
//! repeat the request could act on something else: a later force, another alarm, a wider span.
//!
//! See `journal/bugs/a-refused-release-ends-a-later-force.md`.

use std::time::Duration;

use baton_api::Reason;
use baton_points::{Error, Key};
use serde::Serialize;

use super::keys::key_of;
use super::points::{enlist, open_state, wait_for};
use super::{Refusal, Service, Terms};
use crate::access::{Caller, Role};

/// A refusal waits no longer to be saved.
const PATIENCE: Duration = Duration::from_millis(800);

/// The refusals that are final. Any other asks for a repeat, or is for want of a role.
#[derive(Clone, Copy)]
enum Final {
    Invalid = 1,
    Conflict,
    Changed,
}

impl Final {
    fn of(refusal: &Refusal) -> Option<(Self, &str)> {
        match refusal {
            Refusal::Invalid(reason) => Some((Self::Invalid, reason)),
            Refusal::Conflict(reason) => Some((Self::Conflict, reason)),
            Refusal::Changed(reason) => Some((Self::Changed, reason)),
            _ => None,
        }
    }

    /// What the log keeps in place of the request's key. Its name is the same, so the log itself turns away a repeat
    /// at a copy that has yet to hear of the refusal.
    fn mark(self, key: &Key) -> Key {
        Key { name: key.name.clone(), digest: key.digest ^ self as u32 }
    }

    fn again(self) -> Refusal {
        let words = "the first request under this key was refused, and so is its repeat; nothing has changed. \
                     To ask anew, use a new key".into();
        match self {
            Self::Invalid => Refusal::Invalid(words),
            Self::Conflict => Refusal::Conflict(words),
            Self::Changed => Refusal::Changed(words),
        }
    }
}

/// A key for remembering the refusal of just this body. The client's own key stays free for a corrected one.
pub(super) fn key_with_body(caller: &Caller, terms: &Terms, body: &impl Serialize) -> Option<Key> {
    if caller.role() < Role::Operator {
        return None;
    }
    let Key { name, digest } = key_of(caller, terms.key.as_ref()?, body);
    Some(Key { name: format!("{name}-{digest:x}"), digest })
}

impl Service {
    /// Does the work, unless it has been refused under this key. If it is refused now, that is saved first.
    pub(super) async fn remembering_refusal<T>(
        &self,
        key: Option<Key>,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let Some(key) = key else { return work.await };
        if let Some(refusal) = self.earlier_refusal(&key) {
            return Err(refusal);
        }
        match work.await {
            Err(refusal) => Err(self.save_refusal(&key, refusal).await),
            answer => answer,
        }
    }

    pub(super) fn earlier_refusal(&self, key: &Key) -> Option<Refusal> {
        let replica = &self.lock().replica;
        // Most keys are new.
        _ = replica.first_answer(key)?;
        let is_marked = |kind: &Final| matches!(replica.first_answer(&kind.mark(key)), Some(Ok(_)));
        [Final::Invalid, Final::Conflict, Final::Changed]
            .into_iter()
            .find(is_marked)
            .map(Final::again)
    }

    /// Gives the answer. A refusal is final only once the log has taken it, under the revision by which it was made.
    /// Any copy may be sent the repeat.
    pub(super) async fn save_refusal(&self, key: &Key, refusal: Refusal) -> Refusal {
        let Some((kind, reason)) = Final::of(&refusal) else { return refusal };
        if self.lock().replica.first_answer(key).is_some() {
            return refusal;
        }
        let answer = self.change(|thread, now| {
            open_state(thread, now)?;
            let ticket =
                thread.replica.handle_refusal(now, kind.mark(key), now.local + PATIENCE)?;
            Ok(enlist(ticket, &mut thread.writes))
        });
        match wait_for(answer).await {
            Ok(_) => refusal,
            Err(Error::KeyReused) => self.earlier_refusal(key).unwrap_or_else(|| {
                let words = "another request under this key has just been taken; repeat this one for its answer";
                Refusal::Untried(words.into(), None)
            }),
            Err(error @ (Error::Revised | Error::CatchingUp)) => self.refusal(error),
            Err(_) => Refusal::Untried(
                format!("{reason} (nothing has changed, but no majority could save this refusal, so a repeat may be taken)"),
                Some(Reason::UnsavedRefusal),
            ),
        }
    }
}
