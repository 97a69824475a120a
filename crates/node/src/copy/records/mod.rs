//! The line's records. The log's [ledgers](Ledger) give them their order, and hold the latest. Each copy
//! [renders](render()) a record once, as it applies that entry, and keeps it in its [`archive`]. What a copy has missed
//! it gets in [`exchange`] with the others.

mod ages;
pub mod alarms;
mod archive;
mod archivist;
mod belated;
mod damage;
mod exchange;
mod feed;
mod gloss;
mod marks;
pub mod order;
mod outbox;
mod render;
pub mod shelves;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::time::UNIX_EPOCH;

use baton_api::RecordKind;
use baton_control::AlarmState;
use baton_model::{Append, BookLine, Priority};
use baton_os::clock;
use baton_points::{Ledger, Note, Replacement};
use serde::{Deserialize, Serialize};

pub use self::ages::Ages;
pub use self::archivist::Archivist;
pub use self::belated::Belated;
pub use self::feed::Feed;
pub use self::gloss::Gloss;
pub use self::outbox::Outbox;
pub use self::render::{record, render};
use crate::access::Caller;

/// Begins a line that has a [`Gloss`] before its [`Remark`]. No [`RecordKind`] has this number.
const GLOSSED: u8 = 127;

/// What a line of a ledger says. Disks hold these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remark {
    pub kind: RecordKind,
    pub who: Option<String>,
    pub from: Option<IpAddr>,
    pub subject: String,
    pub text: String,
    /// That of an alarm which it raises.
    pub priority: Option<Priority>,
}

impl Remark {
    pub fn new(kind: RecordKind, subject: impl Into<String>, text: impl Into<String>) -> Self {
        let (subject, text) = (subject.into(), text.into());
        Self { kind, who: None, from: None, subject, text, priority: None }
    }

    pub fn by(self, caller: &Caller) -> Self {
        Self { who: Some(caller.name().into()), from: Some(caller.from), ..self }
    }

    /// Whether both tell of the same change of an alarm, in whatever words.
    pub fn is_like(&self, other: &Self) -> bool {
        (self.kind, &self.subject, self.priority) == (other.kind, &other.subject, other.priority)
    }

    /// With what a write replaced.
    pub fn of(line: &BookLine) -> Option<(Self, Option<Replacement>)> {
        let (remark, rest) = postcard::take_from_bytes(split_gloss(&line.body)?.1).ok()?;
        Some((remark, postcard::from_bytes(rest).ok()))
    }

    pub fn note(&self, ledger: Ledger) -> Note {
        self.note_at(ledger, unix_ms())
    }

    pub fn note_at(&self, ledger: Ledger, unix_ms: u64) -> Note {
        Note {
            ledger,
            unix_ms,
            signatures: Vec::new(),
            body: postcard::to_stdvec(self).expect("our types encode"),
        }
    }
}

/// Puts a gloss into a write's note.
pub fn add_gloss(note: &mut Note, gloss: &Gloss) {
    note.body.splice(..0, postcard::to_stdvec(&(GLOSSED, gloss)).expect("our types encode"));
}

fn split_gloss(body: &[u8]) -> Option<(Option<Gloss>, &[u8])> {
    let [GLOSSED, rest @ ..] = body else { return Some((None, body)) };
    postcard::take_from_bytes(rest).ok().map(|(gloss, rest)| (Some(gloss), rest))
}

/// Where this caller's next change is to be recorded.
pub fn ledger_of(caller: &Caller) -> Ledger {
    if caller.keeps_a_persons_pace() { Ledger::Changes } else { Ledger::Bulk }
}

pub fn unix_ms() -> u64 {
    clock::wall().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Lines under these numbers, which therefore land once.
pub fn numbered(ledger: Ledger, notes: impl IntoIterator<Item = (u64, Note)>) -> Append {
    let line =
        |(number, Note { unix_ms, body, .. })| BookLine { number, unix_ms, body: Vec::into(body) };
    Append {
        book: ledger.name().into(),
        lines: notes.into_iter().map(line).collect(),
        keep_from: None,
    }
}

/// How a record says that an alarm has entered this state.
pub fn alarm_text(state: AlarmState, text: &str) -> String {
    let change = match state {
        AlarmState::Unacknowledged => "raised",
        AlarmState::Returned => "cleared",
        AlarmState::Acknowledged => "acknowledged",
        AlarmState::Shelved => "shelved",
        AlarmState::Suppressed => "suppressed",
        AlarmState::Normal => "back to normal",
    };
    format!("{change}: {text}")
}
