//! The keys under which clients may repeat their requests.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::KeyId;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use super::recent::Recent;
use super::{Change, RETENTION, State, Verdict};
use crate::{Key, Position, Register};

/// A key is honoured for at least this long, whatever the rate of writes. So no client's deadline may be further off.
pub const KEY_HONOURED: Duration = Duration::from_secs(10);

/// After that, only so many of the newest are kept, for up to [`RETENTION`].
pub const MOST_KEYS: usize = 16_384;

/// A request with a new key is refused while so many must be honoured. That takes over 30,000 a second.
pub(super) const MOST_HONOURED: usize = 24 * MOST_KEYS;

/// A digest of each key, so that a long one takes no more room, with a checksum of its operation and its verdict.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Keys(Recent<[u8; 12], (u32, Verdict)>);

/// For each register, the last halt of a client's that control has saved in its stead.
pub(super) type RepliedHalts = BTreeMap<Register, RepliedHalt>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RepliedHalt {
    key: KeyId,
    value: f64,
    position: Position,
    time: u64,
}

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

    pub fn expire(&mut self, time: u64) {
        let ago = |span: Duration| time.saturating_sub(span.as_millis() as u64);
        self.0.expire(ago(RETENTION), 0);
        // The leader's clock may be a quarter fast.
        self.0.expire(ago(KEY_HONOURED * 5 / 4), MOST_KEYS);
    }
}

impl Key {
    /// As [`State::keys`] gives it.
    pub fn id(&self) -> KeyId {
        id_of(&digest_of(&self.name), self.digest)
    }
}

impl State {
    /// The keys that are honoured, oldest first, each with its first verdict.
    pub fn keys(&self) -> impl DoubleEndedIterator<Item = (KeyId, Verdict)> {
        self.keys.0.oldest_first().map(|(name, &(asked, first))| (id_of(name, asked), first))
    }

    /// The entry in which control has saved this value for the client with this key, while the key is honoured.
    pub fn replied_under(&self, key: &Key, register: Register, value: f64) -> Option<Position> {
        let halt = self.annex.replied_halts.get(&register)?;
        let is_crowded_out = self.keys.len() >= MOST_KEYS
            && self
                .keys()
                .next()
                .is_some_and(|oldest| oldest.1.position.index > halt.position.index);
        let age = Duration::from_millis(self.time.saturating_sub(halt.time));
        (halt.value == value && age <= RETENTION && !is_crowded_out && halt.key == key.id())
            .then_some(halt.position)
    }

    /// A value that was passed over is not saved, so its key stays free.
    pub(super) fn note_replied_halts(&mut self, keys: &[(Register, KeyId)], change: &Change) {
        let keys = BTreeMap::from_iter(keys.iter().copied());
        let (position, time) = (change.position, self.time);
        self.annex.replied_halts.extend(change.values.iter().filter_map(|&(register, value)| {
            Some((register, RepliedHalt { key: *keys.get(&register)?, value, position, time }))
        }));
    }
}

fn id_of(name: &[u8; 12], asked: u32) -> KeyId {
    KeyId(u64::from_le_bytes(*name.first_chunk().expect("it has 12 bytes")) ^ u64::from(asked))
}

fn digest_of(key: &str) -> [u8; 12] {
    *digest(&SHA256, key.as_bytes()).as_ref().first_chunk().expect("it has 32 bytes")
}
