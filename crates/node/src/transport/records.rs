//! What copies send each other of their records.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub enum RecordParcel {
    /// For the ids from a bookmark on, and for the records at these positions.
    Question(u64, Bookmark, Vec<u32>),
    /// To the question of this number. The records are lines of JSON, deflated.
    Answer(u64, Bookmark, Vec<RecordId>, Vec<u8>),
    /// Records that the sender has just made, in the same form. Questions make up for any that is lost.
    News(Vec<u8>),
    Key(KeyParcel),
}

/// Each has what its sender has on record under an order's key, packed as news is.
#[derive(Serialize, Deserialize)]
pub enum KeyParcel {
    Question { question: u64, number: u64, records: Vec<Vec<u8>> },
    Answer { question: u64, records: Vec<Vec<u8>> },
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
