//! What copies say to each other of the line's records.

use std::time::Duration;

use baton_model::Priority;
use serde::{Deserialize, Serialize};

/// Each may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordsMessage {
    /// The sender's newest segments, and one page of all that it holds. Pages count from zero.
    Have { holdings: Vec<Holding>, page: u16, is_last: bool },
    /// Asks for at most so many bytes of a segment.
    Want { segment: SegmentId, offset: u32, most: u16 },
    /// Bytes of a segment, of which the sender holds this much.
    Piece { of: Holding, offset: u32, bytes: Vec<u8> },
}

/// Records are kept in two lots, each with its own room, so that a flood cannot push out the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lot {
    /// What comes faster than a person works.
    Bulk,
    /// Everything else.
    Main,
}

/// Names a file that one life of one copy writes, and that only ever grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    pub lot: Lot,
    pub life: u64,
    pub number: u32,
}

/// The beginning of a segment, as one copy has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub segment: SegmentId,
    pub len: u32,
    /// No record in it is from before or after these, in Unix time.
    pub first_ms: u64,
    pub last_ms: u64,
}

/// An operator's word that a system alarm has been seen. It is repeated for as long as the alarm stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub alarm: String,
    pub priority: Priority,
    pub who: String,
    pub ago: Duration,
}
