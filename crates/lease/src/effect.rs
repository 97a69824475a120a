//! What the machines ask of whoever runs them.

use baton_model::{Epoch, NodeId};

use crate::{Cause, Message, TokenError};

/// Something to be done, in order.
#[derive(Clone, Debug, PartialEq)]
#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, and none is kept for long"
)]
pub enum Effect {
    /// Send a message, or lose it.
    Send(NodeId, Message),
    /// Save this epoch, as the ceiling in a copy's log or the fence on a gateway's disk, and say when it is done.
    Save(Epoch),
    /// Something has happened that the rest of the node acts on, or that is worth a log line.
    Event(Event),
}

/// A turn in a node's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The node has learned that no epoch before its start was later than this. For a gateway, that is its floor.
    Recalled(Epoch),
    /// A majority has promised us this epoch.
    Elected(Epoch, Cause),
    /// We have the first lease of this epoch.
    Leased(Epoch),
    /// We have the first lease under a token.
    Surviving {
        /// The token's epoch.
        epoch: Epoch,
        /// Its place among the line's tokens.
        number: u32,
        /// Whether the token allows reseeding.
        reseed: bool,
    },
    /// A gateway has refused our token.
    TokenRefused(TokenError),
    /// We can no longer drive in this epoch.
    Lost(Epoch, Closure),
    /// The gateway has closed this epoch's window.
    WindowClosed(Epoch, Closure),
}

/// How a permission to drive ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Closure {
    /// Its time ran out.
    Expired,
    /// A later epoch revoked it.
    Fenced,
}
