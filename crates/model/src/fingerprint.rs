//! Digests that tell one configuration from another. They catch mistakes, not forgeries.

use serde::Serialize;

/// FNV-1a over postcard's encoding. Both are specified, so every build and platform agrees.
pub(crate) fn fingerprint(value: &impl Serialize) -> u64 {
    fingerprint_of_bytes(&postcard::to_stdvec(value).expect("configuration is plain data"))
}

pub(crate) fn fingerprint_of_bytes(bytes: &[u8]) -> u64 {
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, mix)
}
