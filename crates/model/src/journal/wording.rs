//! What an alarm was called when it changed. The ring holds only numbers, and a revision may reword or remove the
//! alarm, so this is taken with the change and saved with its entry.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Alarm, Priority};

/// A text is cut here, so that a whole batch fits in one entry of the log.
const LONGEST_TEXT: usize = 1_000;

/// Disks hold these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wording {
    /// The alarm's tag.
    pub name: String,
    /// What it told the operator.
    pub text: String,
    /// How urgent it was.
    pub priority: Priority,
}

/// An entry of the journal, as the log's ledger holds it. Each line there has those of one write to the ring.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WordedEntry {
    /// As in a [`JournalEntry`](super::JournalEntry).
    pub sequence: u64,
    /// The same.
    pub unix_ms: Option<u64>,
    /// The same.
    pub state: u8,
    /// Of its alarm.
    pub wording: Arc<Wording>,
}

impl Wording {
    /// That of an alarm which says this.
    pub fn of(alarm: &Alarm, text: &str) -> Self {
        let text = text[..text.floor_char_boundary(LONGEST_TEXT)].into();
        Self { name: alarm.name.clone(), text, priority: alarm.priority }
    }
}

impl WordedEntry {
    /// The beginning of the line that holds these.
    pub fn to_line(entries: &[Self]) -> Vec<u8> {
        postcard::to_stdvec(entries).expect("our types encode")
    }

    /// The reverse.
    pub fn in_line(body: &[u8]) -> Vec<Self> {
        postcard::from_bytes(body).unwrap_or_default()
    }
}
