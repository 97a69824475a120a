//! The line's records. The log's [ledgers](Ledger) hold the latest, at every copy, and each copy's [`archive`] the rest.

pub mod alarms;
pub mod archive;
mod outbox;
pub mod shelves;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::UNIX_EPOCH;

use baton_api::{Changed, Record, RecordKind};
use baton_control::AlarmState;
use baton_model::{Append, BookLine, Line, PointId, Priority};
use baton_os::clock;
use baton_points::{Ledger, Note, Replacement, Replica};
use serde::{Deserialize, Serialize};

pub use self::outbox::Outbox;
use crate::access::Caller;

/// From this one on, a dose's entry carries its record.
pub const PROTOCOL: u8 = 15;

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

    /// With what a write replaced.
    pub fn of(line: &BookLine) -> Option<(Self, Option<Replacement>)> {
        let (remark, rest) = postcard::take_from_bytes(&line.body).ok()?;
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

/// A line of a ledger, as clients get it.
pub fn record(line: &Line, replica: &Replica, ledger: Ledger, entry: &BookLine) -> Option<Record> {
    let (remark, replacement) = Remark::of(entry)?;
    let mut record = plain(ledger.name(), entry.number, entry.unix_ms, remark);
    if let Some(Replacement { version, values, more }) = replacement {
        let values = values.into_iter().filter_map(|(register, was, value)| {
            let point = replica.point_in(register)?;
            let was = was.unwrap_or(line.catalog.initial(point));
            let [old, new] = [was, value].map(|it| baton_control::codes::name(line, point, it));
            let words = old.zip(new).map(|(old, new)| format!("{old} → {new}"));
            Some((point, Changed { was, value, words }))
        });
        let mut values: BTreeMap<PointId, _> = values.collect();
        // The copy added those, and not the client.
        for (mark, _) in line.marks(|point| Some(values.get(&point)?.value)) {
            values.remove(&mark);
        }
        let named = |(point, changed)| (line.catalog.point(point).name.to_owned(), changed);
        record.points = values.into_iter().map(named).collect();
        (record.more, record.version) =
            (Some(more).filter(|&it| it > 0), Some(version.to_string()));
        let acknowledges =
            |(tag, it): (&String, &Changed)| tag.ends_with(".ACKED") && it.value == 1.0;
        if !record.points.is_empty() && record.points.iter().all(acknowledges) {
            record.kind = RecordKind::Acknowledgement;
        }
    }
    Some(record)
}

pub fn plain(series: &str, number: u64, unix_ms: u64, remark: Remark) -> Record {
    let Remark { kind, who, from, subject, text, priority } = remark;
    let (series, from) = (series.into(), from.map(|it| it.to_string()));
    let (points, more, version) = Default::default();
    Record {
        unix_ms,
        series,
        number,
        kind,
        who,
        from,
        subject,
        text,
        priority,
        points,
        more,
        version,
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

#[cfg(test)]
mod tests {
    use baton_model::{Force, ForcePhase};

    use super::*;

    #[test]
    fn a_stored_remark_and_a_stored_force_are_read_as_they_always_were() {
        let body = [6, 1, 1, b'a', 1, 0, 10, 0, 0, 7, 1, b's', 1, b't', 1, 2].into();
        let (remark, write) = Remark::of(&BookLine { number: 1, unix_ms: 0, body }).unwrap();
        let (who, from, priority) =
            (Some("a".into()), Some([10, 0, 0, 7].into()), Some(Priority::High));
        let stored = Remark { who, from, priority, ..Remark::new(RecordKind::Revision, "s", "t") };
        assert_eq!((remark, write), (stored, None));

        let force: Force =
            postcard::from_bytes(&[1, 2, 1, b's', 3, 0, 0, 128, 63, 4, 8, 5, 1, b'a', 6, 7])
                .unwrap();
        let Force { id, key, value, unheard_ms, span_ms, unix_ms, phase, .. } = force;
        assert_eq!(
            (id, key.0, value, unheard_ms, span_ms, unix_ms, phase),
            (1, 3, 1.0, 8, 5, 6, ForcePhase::Revised)
        );
    }
}
