//! The part of OPC UA that a stranger reaches: chunks, the secure channel, and decoding.
//!
//! The library has all this too, but its version panics on short blocks, recurses without limit and
//! forgets a renewed token too soon. So ours faces the network, on the library's cryptography.
//! There is no I/O here. Section numbers are those of part 6 of the standard.

pub mod chunk;
pub mod messages;

mod asymmetric;
mod channel;
mod key;
mod symmetric;

use opcua::types::StatusCode;

pub use self::asymmetric::{Application, Identity, Opening, POLICIES, Peer, leaf_of};
pub use self::channel::Channel;
pub use self::key::ServerKey;

/// An error is what the client is told before its connection is closed.
pub type Result<T> = std::result::Result<T, StatusCode>;

/// Goes on only if something is so.
pub(crate) fn require(is_so: bool, otherwise: StatusCode) -> Result<()> {
    is_so.then_some(()).ok_or(otherwise)
}
