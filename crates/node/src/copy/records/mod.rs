//! The line's records. The log's [ledgers](Ledger) give them their order, and hold the latest. Each copy
//! [renders](render()) a record once, as it applies that entry, and keeps it in its [`archive`]. What a copy has missed
//! it gets in [`exchange`] with the others. What has no entry is recorded [`outside`] the log, and the alarm
//! [`journal`] is a view of those records. A full disk still has its [`reserve`], and [`coverage`] decides whether any
//! may have been lost.

mod ages;
pub mod alarms;
mod archive;
mod archivist;
mod batches;
mod belated;
pub mod clock;
mod coverage;
#[cfg(test)]
mod crashes;
mod damage;
mod exchange;
mod feed;
mod gloss;
pub mod journal;
mod keys;
mod marks;
mod old_journal;
pub mod order;
mod outside;
mod recent;
mod render;
mod reserve;
pub mod shelves;
mod survivors;
#[cfg(test)]
mod tests;
mod worker;

use std::net::IpAddr;

use baton_api::RecordKind;
use baton_control::AlarmState;
use baton_model::{Append, BookLine, Priority};
use baton_points::{Ledger, Note, Replacement};
use serde::{Deserialize, Serialize};

pub use self::ages::Ages;
pub use self::archivist::Archivist;
pub use self::belated::Belated;
pub use self::clock::{time_of_day, unix_ms};
pub use self::feed::Feed;
pub use self::gloss::Gloss;
pub use self::outside::number_of;
pub use self::recent::Keyed;
pub use self::render::record;
use crate::access::Caller;

/// Begins a line that has a [`Gloss`] before its [`Remark`]. No [`RecordKind`] has this number.
const GLOSSED: u8 = 127;
/// Begins a line that makes no record, since the copy that saw the thing itself has made one.
const ECHO: u8 = 126;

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

    fn of_note(note: &Note) -> Option<Self> {
        Some(postcard::take_from_bytes(split_gloss(&note.body)?.1).ok()?.0)
    }

    /// A note that makes no record.
    pub fn echo(&self, ledger: Ledger, unix_ms: u64) -> Note {
        let body = postcard::to_stdvec(&(ECHO, self)).expect("our types encode");
        Note { ledger, unix_ms, signatures: Vec::new(), body }
    }

    pub fn note(&self, ledger: Ledger) -> Note {
        self.note_at(ledger, unix_ms())
    }

    pub fn note_at(&self, ledger: Ledger, unix_ms: u64) -> Note {
        // The holder records a trip. The ledger has its alarm only to keep the acknowledgement.
        if self.kind == RecordKind::Alarm && journal::is_trip(&self.subject) {
            return self.echo(ledger, unix_ms);
        }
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
    let body = body.strip_prefix(&[ECHO]).unwrap_or(body);
    let [GLOSSED, rest @ ..] = body else { return Some((None, body)) };
    postcard::take_from_bytes(rest).ok().map(|(gloss, rest)| (Some(gloss), rest))
}

/// Where this caller's next change is to be recorded. A write names the registers that it `changes`.
pub fn ledger_of(caller: &Caller, changes: &[u32]) -> Ledger {
    if caller.keeps_a_persons_pace(changes) { Ledger::Changes } else { Ledger::Bulk }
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
