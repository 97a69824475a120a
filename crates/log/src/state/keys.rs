//! The keys under which clients may repeat their requests.
//!
//! See `journal/decisions/conditions-keys-and-deadlines.md`.

use std::time::Duration;

use baton_model::{KeyId, Stamp};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::recent::Recent;
use super::{RETENTION, State, Verdict};
use crate::Key;

/// A key is honoured for at least this long, whatever the rate of writes. So no client's deadline may be further off.
pub const KEY_HONOURED: Duration = KeyId::LEAST_HONOURED;

/// After that, only so many of the newest are kept, for up to [`RETENTION`].
pub const MOST_KEYS: usize = KeyId::MOST_KEPT;

/// A request with a new key is refused while so many must be honoured. That takes over 30,000 a second.
pub(super) const MOST_HONOURED: usize = 24 * MOST_KEYS;

/// A digest of each key, so that a long one takes no more room, with a checksum of its operation and its verdict.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Keys(Recent<[u8; 12], (u32, Verdict)>);

impl Keys {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= MOST_HONOURED
    }

    pub fn get(&self, key: &str) -> Option<&(u32, Verdict)> {
        self.0.get(&digest_of(key))
    }

    pub fn insert(&mut self, time: u64, key: &str, first: (u32, Verdict)) {
        self.0.insert(time, digest_of(key), first);
    }

    fn oldest_first(&self) -> impl DoubleEndedIterator<Item = (KeyId, Verdict)> {
        self.0.oldest_first().map(|(name, &(asked, first))| (id_of(name, asked), first))
    }

    pub fn expire(&mut self, time: u64) {
        expire_as_keys(&mut self.0, time);
    }
}

pub(super) fn expire_as_keys<K: Clone + Ord, V>(recent: &mut Recent<K, V>, time: u64) {
    let ago = |span: Duration| time.saturating_sub(span.as_millis() as u64);
    recent.expire(ago(RETENTION), 0);
    // The leader's clock may be a quarter fast.
    recent.expire(ago(KEY_HONOURED * 5 / 4), MOST_KEYS);
}

impl Key {
    /// For a stop that its client has given no key, from a stamp that no other has.
    pub fn made_up(stamp: Stamp) -> Self {
        let name = digest_of(postcard::to_extend(&stamp, Vec::new()).expect("our types encode"));
        Self { name: format!("~{:x}", id_of(&name, 0).0), digest: 0 }
    }

    /// Whether it is one of those. They are kept apart, so that they push out no client's.
    pub fn is_made_up(&self) -> bool {
        self.name.starts_with('~')
    }

    /// What stands for it, and for what it asks.
    pub fn id(&self) -> KeyId {
        id_of(&digest_of(&self.name), self.digest)
    }

    /// The key for the note of the `nth` point of a write that has only halts, which were carried out unsaved.
    /// Either those notes are entered, or the write's own. No other key's name has a space.
    fn of_halt(&self, nth: usize) -> Self {
        Self { name: format!("{} {nth}", self.name), ..*self }
    }
}

impl State {
    pub(super) fn room(&self, are_made_up: bool) -> &Keys {
        if are_made_up { &self.annex.made_up_keys } else { &self.keys }
    }

    pub(super) fn remember_key(&mut self, key: &Key, verdict: Verdict) {
        let room = if key.is_made_up() { &mut self.annex.made_up_keys } else { &mut self.keys };
        room.insert(self.time, &key.name, (key.digest, verdict));
    }

    /// Whether the record that goes with this key has been made [under another](Key::of_halt).
    pub(super) fn has_recorded(&self, key: &Key) -> bool {
        let room = self.room(key.is_made_up());
        let other = match key.name.split_once(' ') {
            Some((write, _)) => room.get(write),
            None => room.get(&key.of_halt(0).name),
        };
        other.is_some_and(|it| it.0 == key.digest && it.1.refusal.is_none() && !it.1.is_repeat)
    }

    /// The clients' keys that are honoured: oldest first, each with its first verdict.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = (KeyId, Verdict)> {
        self.keys.oldest_first()
    }

    /// The same, for those that were [made up](Key::made_up).
    pub fn made_up_keys(&self) -> impl DoubleEndedIterator<Item = (KeyId, Verdict)> {
        self.annex.made_up_keys.oldest_first()
    }
}

fn id_of(name: &[u8; 12], asked: u32) -> KeyId {
    KeyId(u64::from_le_bytes(*name.first_chunk().expect("it has 12 bytes")) ^ u64::from(asked))
}

fn digest_of(key: impl AsRef<[u8]>) -> [u8; 12] {
    *digest(&SHA256, key.as_ref()).as_ref().first_chunk().expect("it has 32 bytes")
}
