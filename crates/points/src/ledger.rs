//! What is known of each action's id.
//!
//! Two copies may be given one id at once, each with its own stamp, and perhaps with different
//! bodies. Only one record may ever be sent to a gateway, so each id is an instance of
//! single-decree Paxos. An acceptor's state is kept in a form that can be merged, so that it is
//! logged, spread and recovered like everything else.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use baton_model::{Action, ActionId, BootId, CopyId, Outcome, PatientTime};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::version::mix;
use crate::{MAX_ACTION_ID, Version};

/// How long an id is remembered after its last change, in running time. This is an hour even on
/// a clock that is a quarter fast.
pub const ACTION_RETENTION: Duration = Duration::from_secs(75 * 60);

/// New ids are refused while this many are remembered.
pub const MAX_IDS: usize = 65_536;

const GAP: ActionId = ActionId(String::new());

/// A promise from this ballot up says that a gateway has known the id. No contest of copies gets so far.
const USED: u64 = 1 << 40;

/// An acceptor's state for one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// No record is known to be saved.
    Open {
        /// Proposals below this ballot get no vote.
        promised: Version,
        /// The proposal with the highest ballot.
        proposal: Option<(Version, Action)>,
    },
    /// This is the id's one record.
    Saved { action: Action, outcome: Option<Outcome> },
}

impl Entry {
    /// All that the two know. Holding a proposal is not voting for it, and any proposal is safe
    /// at its own ballot, so one may be taken over even from below the promise.
    fn join(&self, other: &Self) -> Self {
        match (self, other) {
            (
                Self::Open { promised: a, proposal: ours },
                Self::Open { promised: b, proposal: theirs },
            ) => {
                let proposal = ours.iter().chain(theirs).max_by_key(|(ballot, _)| ballot).cloned();
                Self::Open { promised: *a.max(b), proposal }
            }
            _ if other.rank() > self.rank() => other.clone(),
            _ => self.clone(),
        }
    }

    /// How much it tells.
    fn rank(&self) -> [u64; 3] {
        let Self::Saved { outcome, .. } = self else { return [0; 3] };
        outcome.map_or([1, 0, 0], Outcome::rank)
    }

    pub fn is_saved(&self) -> bool {
        matches!(self, Self::Saved { .. })
    }

    /// What is known of an id that only its gateway has remembered. Later ballots are higher, so it lasts.
    pub fn used() -> Self {
        Self::promise(USED)
    }

    pub fn is_used(&self) -> bool {
        self.promised() >= Some(USED)
    }

    fn promise(number: u64) -> Self {
        Self::Open { promised: Version::written(number, CopyId(0), BootId(0)), proposal: None }
    }

    fn promised(&self) -> Option<u64> {
        if let Self::Open { promised, .. } = self { Some(promised.major) } else { None }
    }

    /// The action, if it is saved and has not ended yet.
    pub fn to_pursue(&self) -> Option<&Action> {
        match self {
            Self::Saved { action, outcome: None | Some(Outcome::Running) } => Some(action),
            _ => None,
        }
    }

    pub fn action_mut(&mut self) -> Option<&mut Action> {
        match self {
            Self::Open { proposal, .. } => proposal.as_mut().map(|(_, action)| action),
            Self::Saved { action, .. } => Some(action),
        }
    }

    pub fn action(&self) -> Option<&Action> {
        match self {
            Self::Open { proposal, .. } => proposal.as_ref().map(|(_, action)| action),
            Self::Saved { action, .. } => Some(action),
        }
    }

    /// Its share of the digest, which covers only what is saved.
    fn hash_at(&self, id: &ActionId) -> u64 {
        if self.is_saved() { mix(id.0.bytes().map(u64::from).chain(self.rank())) } else { 0 }
    }
}

#[derive(Clone, Debug)]
struct Kept {
    entry: Entry,
    change: u64,
    expires: PatientTime,
    /// Only the disk of a starting copy says so. Its time stood still there, and it may be long forgotten.
    is_recovered: bool,
}

impl Kept {
    /// A recovered entry differs from a running copy's, so that a snapshot brings that, with its age.
    fn hash_at(&self, id: &ActionId) -> u64 {
        self.entry.hash_at(id).rotate_left(self.is_recovered.into())
    }
}

/// Who says that an entry is so, and how old.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Origin {
    /// A running copy.
    Running,
    /// What a starting copy found, on its own disk or another's.
    Recovered,
}

/// Every id that this copy remembers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ledger {
    entries: BTreeMap<ActionId, Kept>,
    changes: u64,
    digest: u64,
    next_sweep: PatientTime,
}

impl Ledger {
    /// The entry that says that a reseed may have given up ids. It is a promise under the empty id,
    /// which no client can use, so it is logged and recovered like those ids, and ends when they would have.
    pub fn gap(generation: u32) -> (ActionId, Entry) {
        (GAP, Entry::promise(generation.into()))
    }

    /// The generation of the last reseed, while ids that it gave up may still be owed.
    pub fn gap_generation(&self) -> Option<u64> {
        self.get(&GAP)?.promised()
    }

    /// The entry that says that we have taken all of a gateway's ids since that reseed. Its id is too long
    /// for a client. It is open, so it leaves this copy only in a snapshot that has those ids too.
    pub fn refilled(gateway: &str, generation: u64) -> (ActionId, Entry) {
        (ActionId(" ".repeat(MAX_ACTION_ID) + gateway), Entry::promise(generation))
    }

    /// Whether an id that it lacks may have been used at this gateway all the same.
    pub fn has_gap(&self, gateway: &str) -> bool {
        let refilled = self.gap_generation().map(|it| Self::refilled(gateway, it));
        refilled.is_some_and(|(id, entry)| self.get(&id) != Some(&entry))
    }

    /// In the order of their ids.
    pub fn entries_after(
        &self,
        id: &ActionId,
    ) -> impl Iterator<Item = (&ActionId, &Entry)> + Clone + use<'_> {
        let later = self.entries.range::<ActionId, _>((Bound::Excluded(id), Bound::Unbounded));
        later.map(|(id, kept)| (id, &kept.entry))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn has_room_for(&self, id: &ActionId) -> bool {
        self.entries.len() < MAX_IDS || self.entries.contains_key(id)
    }

    pub fn get(&self, id: &ActionId) -> Option<&Entry> {
        self.entries.get(id).map(|kept| &kept.entry)
    }

    /// Joins an entry into ours, and returns the result if that changed anything.
    ///
    /// Ages travel with entries. Otherwise each restart would begin their retention anew, and
    /// hand them back to copies that had forgotten them.
    pub fn join(
        &mut self,
        now: PatientTime,
        id: &ActionId,
        theirs: &Entry,
        age: Duration,
        origin: Origin,
    ) -> Option<Entry> {
        let ours = self.entries.get(id);
        let entry = ours.map_or_else(|| theirs.clone(), |ours| ours.entry.join(theirs));
        let was_recovered = ours.is_none_or(|ours| ours.is_recovered);
        let is_recovered = was_recovered && origin == Origin::Recovered;
        let is_known = |ours: &Kept| ours.entry == entry && ours.is_recovered == is_recovered;
        if ours.is_some_and(is_known) || age >= ACTION_RETENTION {
            return None;
        }
        let expires =
            now + (ACTION_RETENTION - if entry == *theirs { age } else { Duration::ZERO });
        self.insert(id.clone(), Kept { entry: entry.clone(), change: 0, expires, is_recovered });
        Some(entry)
    }

    fn insert(&mut self, id: ActionId, kept: Kept) {
        self.changes += 1;
        self.digest ^= self.entries.get(&id).map_or(0, |old| old.hash_at(&id)) ^ kept.hash_at(&id);
        self.entries.insert(id, Kept { change: self.changes, ..kept });
    }

    /// No witnesses vouch that what was recovered is forgotten, so it counts like the rest.
    pub fn take_up_recovered(&mut self) {
        let recovered = self.entries.iter().filter(|(_, kept)| kept.is_recovered);
        let recovered: Vec<_> = recovered.map(|(id, kept)| (id.clone(), kept.clone())).collect();
        for (id, kept) in recovered {
            self.insert(id, Kept { is_recovered: false, ..kept });
        }
    }

    /// Counts every entry as changed, so that the next snapshot for each peer has them all.
    pub fn mark_all_changed(&mut self) {
        self.changes += 1;
        self.entries.values_mut().for_each(|kept| kept.change = self.changes);
    }

    /// Forgets what was recovered and no witness has, and returns those that were still being pursued.
    pub fn discard_recovered(&mut self) -> Vec<ActionId> {
        self.forget(|kept| kept.is_recovered)
    }

    /// Forgets old ids, and returns those that were still being pursued.
    pub fn sweep(&mut self, now: PatientTime) -> Vec<ActionId> {
        if now < self.next_sweep {
            return Vec::new();
        }
        self.next_sweep = now + Duration::from_secs(60);
        self.forget(|kept| kept.expires <= now)
    }

    fn forget(&mut self, is_due: impl Fn(&Kept) -> bool) -> Vec<ActionId> {
        let mut abandoned = Vec::new();
        for (id, kept) in self.entries.extract_if(.., |_, kept| is_due(kept)) {
            self.digest ^= kept.hash_at(&id);
            abandoned.extend(kept.entry.to_pursue().map(|_| id));
        }
        abandoned
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Equal at two copies when they know the same saved actions and outcomes.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The saved entries that changed after one count of changes, and the open ones after another.
    /// Only a starting copy asks for open ones, and only it gets recovered ones.
    pub fn records(
        &self,
        now: PatientTime,
        saved_since: u64,
        open_since: Option<u64>,
    ) -> impl Iterator<Item = Record> {
        let (is_starting, open_since) = (open_since.is_some(), open_since.unwrap_or(u64::MAX));
        let wanted = move |kept: &Kept| {
            let since = if kept.entry.is_saved() { saved_since } else { open_since };
            kept.change > since && (is_starting || !kept.is_recovered)
        };
        let worth_a_look = if saved_since.min(open_since) < self.changes { self.len() } else { 0 };
        let entries = self.entries.iter().take(worth_a_look).filter(move |(_, kept)| wanted(kept));
        entries.map(move |(id, kept)| {
            let age = ACTION_RETENTION.saturating_sub(kept.expires - now);
            Record::Action(id.clone(), Box::new(kept.entry.clone()), age)
        })
    }
}
