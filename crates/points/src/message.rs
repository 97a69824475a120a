//! What travels on the point plane.

use baton_model::{BootId, RevisionId};
use baton_wire::Packet;
use serde::{Deserialize, Serialize};

use crate::stream::{Delivery, Mark, Receipt};
use crate::{Landmarks, Position, Standing};

/// Everything that one node has to say to another at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// The sender's life.
    pub(crate) from: BootId,
    /// The recipient's life, as the sender last heard. Any other life takes only the log's parts, so
    /// whatever else it acts on was said after it started.
    pub(crate) to: Option<BootId>,
    /// The sender's. Only the parts of streams depend on it.
    pub(crate) revision: RevisionId,
    pub(crate) parts: Vec<Part>,
    #[serde(skip)]
    pub(crate) is_quiet: bool,
}

/// A variant of [`Part`], and what it is about.
pub(crate) type Kind = (std::mem::Discriminant<Part>, (u8, u8));

impl Message {
    /// Whether it may lie unread until its recipient next wakes, or is read from. Waking a thread
    /// costs far more than handling a message.
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// If a later message of such parts says all that this one does: what the two share.
    pub(crate) fn kind_of_answer(&self) -> Option<Vec<Kind>> {
        let kind = |part: &Part| {
            let subject = match part {
                Part::Log(message) => message.kind_of_answer()?,
                Part::Newest { stream, .. } => (*stream as u8, 0),
                Part::Heartbeat { .. } | Part::Report { .. } | Part::Remembered { .. } => (0, 0),
                _ => return None,
            };
            Some((std::mem::discriminant(part), subject))
        };
        self.parts.iter().map(kind).collect()
    }

    /// What a node that runs this revision can read of it.
    pub(crate) fn under(mut self, revision: RevisionId) -> Self {
        self.parts.retain(|part| self.revision == revision || !part.has_ids());
        self
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Part {
    /// Between two copies' logs.
    Log(Box<baton_log::Message>),
    /// A piece of one of those that is too large for a datagram, or the receipt for one.
    Packet(Packet),
    /// Between copies, a few times a second and whenever it changes.
    Heartbeat { condition: Condition, remembered: Vec<Position> },
    /// Pays for more of a stream, from its origin or from a peer that relays it.
    Receipt { stream: usize, receipt: Receipt },
    /// Some of a stream's newest values.
    Page { stream: usize, delivery: Delivery },
    /// How far a stream has come, from an origin that has no leave to send pages.
    Newest { stream: usize, mark: Mark },
    /// From a copy to a gateway: log positions, and the gateway's highest known incarnation.
    Report {
        remembered: Vec<Position>,
        era: u64,
        wants_answer: bool,
        is_caught_up: bool,
        landmarks: Landmarks,
    },
    /// From a gateway: log positions, and whether it would know if this copy's disk were old.
    Remembered { positions: Vec<Position>, vouches: bool, landmarks: Landmarks },
    /// From a gateway, with every scan: I have not heard you for a while.
    Unheard,
}

impl Part {
    /// Whether it means something only under its sender's revision.
    pub fn has_ids(&self) -> bool {
        matches!(self, Self::Receipt { .. } | Self::Page { .. } | Self::Newest { .. })
    }
}

/// How far a copy has come since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub standing: Standing,
    /// What it tells its clients.
    pub public_standing: Standing,
    /// Whether it has joined an open view.
    pub has_joined: bool,
    pub has_lost_data: bool,
    /// Whether it has a survivor's table that the log has yet to judge.
    pub has_table: bool,
    pub is_host_busy: bool,
    pub is_short_of_cores: bool,
}
