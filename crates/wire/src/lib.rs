//! Keys, and the sealed datagrams that carry messages between the nodes of a line.
//!
//! An [`Endpoint`] is one node's end of one plane. It turns messages into datagrams of at most
//! [`MAX_DATAGRAM`] bytes and back. It may lose a message, but it delivers none twice, none that
//! was altered, and none from outside the line. It does no I/O and reads no clock.
//!
//! A message that is of use only now, such as a command, goes at once, with spare datagrams against loss.
//! A [`ReliableTransport`] carries what must arrive however long that takes.
//! A [`LinkTable`] says how soon each peer answers, and whether it has failed. The endpoint itself
//! tries the ports that may long be idle, and says which have an [`Obstacle`].
//!
//! See `journal/decisions/transport.md`.

mod dropped;
mod endpoint;
mod fragments;
mod greeting;
mod keyring;
mod keys;
mod likeness;
mod link;
mod liveness;
mod pacer;
mod probes;
mod reliable;
mod replay;
mod session;
mod silence;
mod spares;

pub use dropped::Dropped;
pub use endpoint::{Datagram, Endpoint, Plane, Port, TooLarge};
pub use fragments::{Fragment, Reassembly};
pub use greeting::is_greeting;
pub use keyring::Keyring;
pub use keys::{
    ArbiterKey, Editions, KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, Signature,
};
pub use likeness::Likeness;
pub use link::LinkState;
pub use liveness::{
    HEARTBEAT, Health, Heartbeat, LEAST_PATIENCE, LEAST_TIMEOUT, Latenesses, LinkTable,
    MOST_PATIENCE, PATIENCE_MEMORY, Padding, PeerLink,
};
pub use pacer::{Pacer, QueueWatch, Room, Spacer};
pub use probes::{Obstacle, PROBE_EVERY};
pub use reliable::{MAX_CARRIED, Outlook, Packet, ReliableTransport};
pub use session::{MAX_FRAGMENT, claimed_order, claimed_sender};

/// The first byte of every datagram. It stays as it is in later protocols, which greetings tell apart.
pub const PROTOCOL_VERSION: u8 = 14;

/// The largest datagram, which crosses tunnels and VLANs without IP fragmentation.
pub const MAX_DATAGRAM: usize = 1200;

/// The largest encoded message, such as the largest command that a file allows. With its spares it is 250 datagrams.
pub const MAX_MESSAGE: usize = 228 * 1024;

/// What this crate decodes, for `checks/formats` to describe.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct Encodings(greeting::Greeting);
