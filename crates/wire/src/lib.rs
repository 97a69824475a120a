//! Keys, and the sealed datagrams that carry messages between the nodes of a line.
//!
//! An [`Endpoint`] is one node's end of one plane. It turns messages into datagrams of at most
//! [`MAX_DATAGRAM`] bytes and back. It may lose a message, but it delivers none twice, none that
//! was altered, and none from outside the line. It does no I/O and reads no clock.
//!
//! A [`ReliableTransport`] carries what is too large to be lost and sent again whole.
//! A [`LinkTable`] says how soon each peer answers, and whether it has failed.

mod dropped;
mod endpoint;
mod fragments;
mod greeting;
mod keyring;
mod keys;
mod link;
mod liveness;
mod origins;
mod queue_watch;
mod reliable;
mod replay;
mod session;
mod silence;

pub use dropped::Dropped;
pub use endpoint::{Datagram, Endpoint, Plane, TooLarge};
pub use greeting::is_greeting;
pub use keyring::Keyring;
pub use keys::{
    ArbiterKey, Editions, KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, Signature,
};
pub use link::LinkState;
pub use liveness::{
    HEARTBEAT, Health, LEAST_PATIENCE, LEAST_TIMEOUT, Latenesses, LinkTable, MOST_PATIENCE,
    PeerLink,
};
pub use origins::{Origin, Origins};
pub use queue_watch::QueueWatch;
pub use reliable::{MAX_CARRIED, Packet, Patience, ReliableTransport};

/// The first byte of every datagram. It changes whenever the encoding of any message does.
pub const PROTOCOL_VERSION: u8 = 11;

/// The largest datagram, which crosses tunnels and VLANs without IP fragmentation.
pub const MAX_DATAGRAM: usize = 1200;

/// The largest encoded message: a scan with every input that a file allows, and every alarm.
pub const MAX_MESSAGE: usize = 144 * 1024;
