//! What happens outside the log is recorded here, by the copy that sees it: changes of alarms, trips, unsaved writes
//! and orders. Each record is final. It is synced at once, and sent to the other copies, and nothing waits for either.

use std::time::Duration;

use baton_api::{Record, RecordKind};
use baton_model::{AlarmChange, Force, ForcePhase, LocalTime, fingerprint_of_bytes};
use baton_os::random;
use baton_points::{Key, Ledger, Unsaved};
use serde::Serialize;

use super::exchange::pack;
use super::recent::Keyed;
use super::render::{plain, unsaved_write};
use super::{Remark, unix_ms};
use crate::copy::point_thread::PointThread;
use crate::copy::report::forces::{ending, name_of, with_first_name};
use crate::transport::Payload;
use crate::transport::records::RecordParcel;

/// What a new holder has found waits so long for the records of a copy that may have died.
const FOUND_WAITS: Duration = Duration::from_secs(1);

impl PointThread {
    pub fn record_alarms(&mut self, now: LocalTime, changes: Vec<AlarmChange>) {
        let (records, begins_to_wait) = {
            let journal = &mut self.records.archivist.recent().journal;
            let was_settled = journal.is_settled();
            (journal.enter(changes, unix_ms()), was_settled && !journal.is_settled())
        };
        if begins_to_wait {
            self.records.found_at = now;
            self.records.archivist.doubt();
        }
        self.publish(now, records);
    }

    pub(super) fn record_found_alarms(&mut self, now: LocalTime) {
        let archivist = &self.records.archivist;
        if archivist.is_level() || now - self.records.found_at >= FOUND_WAITS {
            let records = archivist.recent().journal.settle(unix_ms());
            self.publish(now, records);
        }
    }

    pub fn record_unsaved(&mut self, now: LocalTime, unsaved: &Unsaved) {
        let Unsaved { note, key, values, version } = unsaved;
        let mut records = Vec::new();
        if version.is_none() {
            let Some(remark) = Remark::of_note(note) else { return };
            for &(point, _, value) in values {
                let subject = self.line.catalog.name(point);
                let number = number_of(key.as_ref(), &subject);
                let text = format!("asked to be set to {value}, without a majority");
                let remark = Remark { subject, text, ..remark.clone() };
                records.push(plain(Keyed::Unsaved.into(), number, note.unix_ms, remark));
            }
        } else if note.ledger != Ledger::Bulk {
            let number = number_of(key.as_ref(), &"");
            records.extend(unsaved_write(&self.line, &self.replica, number, unsaved));
        }
        records.retain(|record| self.recorded_under(Keyed::Unsaved, record.number).is_none());
        self.publish(now, records);
    }

    /// No force outlasts a token. The log learns that only when a majority is back.
    pub fn record_ends_of_forces(&mut self, now: LocalTime, forces: &[Force]) {
        for force in forces {
            let now_ms = unix_ms();
            let expiry_ms = force.unix_ms.saturating_add(force.span_ms.into());
            let phase = match force.phase {
                phase if !phase.is_open() => phase,
                _ if expiry_ms <= now_ms => ForcePhase::Expired,
                _ => ForcePhase::Forgotten,
            };
            let remark = self.end_of(force, phase);
            self.record_once(
                now,
                Keyed::EndOfForce,
                number_of_end(force),
                now_ms.min(expiry_ms),
                remark,
            );
        }
    }

    pub fn end_of(&self, force: &Force, phase: ForcePhase) -> Remark {
        let text = format!("ended: {}", ending(phase).unwrap_or_default());
        Remark::new(
            RecordKind::Force,
            name_of(&self.line, force),
            with_first_name(&self.line, force, &text),
        )
    }

    pub fn has_recorded_end_of(&self, force: &Force) -> bool {
        self.recorded_under(Keyed::EndOfForce, number_of_end(force)).is_some()
    }

    /// Unless this copy knows of a record with that [number](number_of).
    pub fn record_once(
        &mut self,
        now: LocalTime,
        series: Keyed,
        number: u64,
        unix_ms: u64,
        remark: Remark,
    ) {
        if self.recorded_under(series, number).is_none() {
            self.publish(now, vec![plain(series.into(), number, unix_ms, remark)]);
        }
    }

    pub fn recorded_under(&self, series: Keyed, number: u64) -> Option<Record> {
        self.records.archivist.recent().under(series, number, unix_ms()).cloned()
    }

    /// They go from this thread, so that a disk which hangs keeps none from the others.
    pub(super) fn publish(&mut self, now: LocalTime, records: Vec<Record>) {
        if records.is_empty() {
            return;
        }
        for packed in pack(&records) {
            let news = Payload::Records(RecordParcel::News(packed));
            for copy in self.line.roster().copy_ids().filter(|&copy| copy != self.me) {
                self.transport.send(now, copy.into(), &news);
            }
        }
        self.keep_news(records);
    }
}

/// The number of the record of this `part` of a request. Every copy gives a repeat the same.
pub fn number_of(key: Option<&Key>, part: &impl Serialize) -> u64 {
    match key {
        Some(key) => digest(&(&key.name, part)),
        None => digest(&random::number()),
    }
}

fn number_of_end(force: &Force) -> u64 {
    digest(&(force.id, force.unix_ms))
}

/// It fits in a number of JavaScript's.
fn digest(value: &impl Serialize) -> u64 {
    fingerprint_of_bytes(&postcard::to_stdvec(value).expect("our types encode")) >> 12
}
