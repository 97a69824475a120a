//! What copies send each other of their records.

use baton_files::batch_archive::{BatchId, Edition};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum RecordParcel {
    /// For the ids from a bookmark on, and for the records at these positions.
    Question(u64, Bookmark, Vec<u32>, Haste),
    /// To the question of this number. The records are lines of JSON, deflated.
    Answer(u64, Coverage, Bookmark, Vec<RecordId>, Vec<u8>, Haste),
    /// Records that the sender has just made, in the same form. Questions make up for any that is lost.
    News(Vec<u8>),
    Key(KeyParcel),
    Batches(BatchParcel),
}

/// Of the files of ended batches. An answer has the number of its question.
#[derive(Clone, Serialize, Deserialize)]
pub enum BatchParcel {
    /// Which do you have before this one? None are wanted from a copy whose files have this digest.
    List {
        question: u64,
        before: Option<BatchId>,
        digest: u64,
    },
    /// There are no earlier ones if this is empty.
    Listed {
        question: u64,
        files: Vec<(BatchId, Edition)>,
    },
    Fetch {
        question: u64,
        id: BatchId,
        edition: Edition,
        offset: u32,
    },
    /// It is the last, and empty, if there is no such file.
    Piece {
        question: u64,
        bytes: Vec<u8>,
        is_last: bool,
    },
}

impl RecordParcel {
    /// Whether it wakes no point thread, at either end, and so waits for their ticks.
    pub fn is_routine(&self) -> bool {
        matches!(self, Self::Question(.., Haste::Routine) | Self::Answer(.., Haste::Routine))
    }
}

/// A copy that is level asks only to stay so. An answer has the haste of its question.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Haste {
    Routine,
    AtOnce,
}

/// Each has what its sender has on record under an order's key, packed as news is.
#[derive(Clone, Serialize, Deserialize)]
pub enum KeyParcel {
    Question { question: u64, number: u64, records: Vec<Vec<u8>> },
    Answer { question: u64, records: Vec<Vec<u8>> },
}

/// How far a copy is sure that each record of the line is either kept or within a `gap`. Times are Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Coverage {
    /// Up to now.
    Whole,
    /// Up to this time, after which it was stopped in good order.
    Closed(u64),
    /// Up to this time. It may have seen more, which its disk never took.
    Cut(u64),
}

/// That of a new disk.
impl Default for Coverage {
    fn default() -> Self {
        Self::Closed(0)
    }
}

impl Coverage {
    pub fn until_ms(self) -> u64 {
        match self {
            Self::Whole => u64::MAX,
            Self::Closed(unix_ms) | Self::Cut(unix_ms) => unix_ms,
        }
    }
}

/// A position in another copy's archive.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub edition: u64,
    pub position: u32,
}

/// Names a record at every copy: its time, and a digest of its series and number. A reseed may give a number again,
/// but not in the same millisecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordId(pub u64, pub u32);
