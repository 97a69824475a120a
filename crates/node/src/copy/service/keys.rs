//! The keys of writes.

use baton_api::WriteRequest;
use baton_points::Key;
use ring::digest::{SHA256, digest};
use serde::Serialize;

use crate::access::Caller;

/// A key as the line knows it. That covers the token's name, so that none answers for another's write.
pub(super) fn key_of(caller: &Caller, key: &str, request: &WriteRequest) -> Key {
    Key { name: format!("{:x}", hash(&(caller.name(), key))), digest: hash(request) as u32 }
}

fn hash(value: &impl Serialize) -> u128 {
    let digest = digest(&SHA256, &serde_json::to_vec(value).expect("it came as JSON"));
    u128::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 is longer"))
}
