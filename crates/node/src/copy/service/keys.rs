//! The keys of changes.

use baton_points::Key;
use ring::digest::{SHA256, digest};
use serde::Serialize;

use super::{Refusal, Service, Terms};
use crate::access::Caller;

impl Service {
    /// The key of a change that is no write. `request` must tell it from those of other routes.
    pub(super) fn key_for(
        &self,
        caller: &Caller,
        terms: &Terms,
        request: impl Serialize,
    ) -> Option<Key> {
        let name = terms.key.as_ref()?;
        Some(key_of(caller, name, &request))
    }

    /// Whether this copy knows that a change has been made under this key.
    pub(super) fn is_repeat(&self, key: Option<&Key>) -> Result<bool, Refusal> {
        let Some(key) = key else { return Ok(false) };
        let first = self.lock().replica.first_answer(key).transpose();
        Ok(first.map_err(|error| self.refusal(error))?.is_some())
    }
}

/// A key as the line knows it. That covers the token's name, so that none answers for another's write.
pub(super) fn key_of(caller: &Caller, key: &str, request: &impl Serialize) -> Key {
    Key { name: format!("{:x}", hash(&(caller.name(), key))), digest: hash(request) as u32 }
}

fn hash(value: &impl Serialize) -> u128 {
    let digest = digest(&SHA256, &serde_json::to_vec(value).expect("it came as JSON"));
    u128::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 is longer"))
}
