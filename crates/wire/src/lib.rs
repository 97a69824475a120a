//! Keys, and the sealed datagrams that carry messages between the nodes of a line.
//!
//! An [`Endpoint`] is one node's end of one plane. It turns messages into datagrams of at most
//! [`MAX_DATAGRAM`] bytes and back. It may lose a message, but it delivers none twice, none that
//! was altered, and none from outside the line. It does no I/O and reads no clock.
//! Its datagrams may be sent on two networks at once: the first to arrive counts.
//!
//! A [`ReliableTransport`] carries what is too large to be lost and sent again whole.

mod dropped;
mod endpoint;
mod fragments;
mod greeting;
mod keyring;
mod keys;
mod link;
mod release;
mod reliable;
mod replay;
mod session;
mod silence;

pub use dropped::Dropped;
pub use endpoint::{Datagram, Endpoint, Plane, TooLarge};
pub use keyring::Keyring;
pub use keys::{
    ArbiterKey, Editions, KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, RevisionKey,
    Signature,
};
pub use link::LinkState;
pub use release::{Decode, Encode, Release};
pub use reliable::{MAX_CARRIED, Packet, ReliableTransport};

/// The first byte of a greeting. Every release must understand it, so a greeting may only grow at its end.
pub const GREETING_VERSION: u8 = 7;

/// The largest datagram, which crosses tunnels and VLANs without IP fragmentation.
pub const MAX_DATAGRAM: usize = 1200;

/// The largest encoded message.
pub const MAX_MESSAGE: usize = 64 * 1024;

/// All that this crate encodes for itself. `checks/formats` holds its shape to the record.
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only its shape is used")]
pub struct Encodings {
    greeting: greeting::Greeting,
}
