//! The keys of halts that control has carried out, though their clients could not have them saved.
//!
//! Such a key is *spent* for each point that it has halted. Its write may still land, but not over a later value of one.

use baton_model::KeyId;
use serde::{Deserialize, Serialize};

use super::recent::Recent;
use super::{KEY_HONOURED, MOST_KEYS, RETENTION, Refusal, Reply, State};
use crate::{Position, Register, Request};

pub(super) type SpentKeys = Recent<(KeyId, Register), Spent>;

/// What has become of one point's halt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    /// The entry that told of it.
    pub noted: Position,
    /// The value that was saved for it, and where. There is none if a later write came first.
    pub saved: Option<(f64, Position)>,
}

impl State {
    /// Whether a halt of this register has been carried out under this key, while the key is honoured.
    pub fn spent(&self, key: KeyId, register: Register) -> Option<Spent> {
        self.annex.spent.get(&(key, register)).copied()
    }

    /// All of those, oldest first.
    pub fn spent_keys(&self) -> impl DoubleEndedIterator<Item = (KeyId, Register)> {
        self.annex.spent.oldest_first().map(|it| *it.0)
    }

    /// A value that was passed over is not saved, and control has yet to judge the write in its way. So its key stays free.
    pub(super) fn spend(&mut self, reply: &Reply, keys: &[(Register, KeyId)]) {
        for &(register, key) in keys {
            let replied = reply.values.iter().find(|it| it.register == register).map(|it| it.value);
            let saved = self.setting(register).filter(|it| Some(it.value) == replied);
            let saved = saved.map(|it| (it.value, it.position.into()));
            if saved.is_some() == replied.is_some() {
                self.note_spent(key, register, saved);
            }
        }
    }

    pub(super) fn note_spent(
        &mut self,
        key: KeyId,
        register: Register,
        saved: Option<(f64, Position)>,
    ) {
        if self.spent(key, register).is_none() {
            let spent = Spent { noted: self.mark.position, saved };
            self.annex.spent.insert(self.time, (key, register), spent);
        }
    }

    /// Whether this stop has been carried out under this key, and is now neither saved nor listed.
    fn has_lifted(&self, key: KeyId, register: Register, value: f64) -> bool {
        self.spent(key, register).is_some()
            && self.override_marks(register).listed.map_or(self.at(register).value, |it| it.value)
                != value
    }

    pub(super) fn check_unspent(&self, request: &Request) -> Result<(), Refusal> {
        if self.annex.spent.len() == 0 {
            return Ok(());
        }
        let key = request.key.as_ref().map(|it| it.id());
        let Some((key, values)) = key.zip(request.operation.written()) else { return Ok(()) };
        let is_lifted =
            |&&(register, value): &&(Register, f64)| self.has_lifted(key, register, value);
        values.iter().find(is_lifted).map_or(Ok(()), |it| Err(Refusal::Spent(it.0)))
    }

    /// They last as long as a key that came with the same entry would.
    pub(super) fn expire_spent(&mut self) {
        let before = self.time.saturating_sub(RETENTION.as_millis() as u64);
        self.annex.spent.expire(before, 0);
        self.annex.spent.expire(u64::MAX, MOST_KEYS);
        if self.annex.spent.len() > 0 && self.keys.len() >= MOST_KEYS {
            let oldest = self.keys().next().map_or(0, |it| it.1.position.index);
            let spent = &mut self.annex.spent;
            let older = spent.oldest_first().take_while(|it| it.1.noted.index < oldest).count();
            let honoured = (KEY_HONOURED * 5 / 4).as_millis() as u64;
            spent.expire(self.time.saturating_sub(honoured), spent.len() - older);
        }
    }
}
