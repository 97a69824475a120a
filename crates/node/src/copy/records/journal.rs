//! The alarm journal: a view of the newest records of alarms, and the maker of new ones. It does no I/O.
//!
//! The holder's copy records each change that its driver sees. A new holder also says how it has *found* every alarm.
//! That is a record only where it differs from the last one, and so it waits for the other copies' records.
//!
//! `journal/decisions/records-are-made-where-things-happen.md` has the reasons.

use std::collections::BTreeMap;

use baton_api::{AlarmDetail, JournalRow, Record, RecordKind};
use baton_control::{AlarmState, TRIP_ALARM};
use baton_model::{AlarmChange, Wording};

use super::render::plain;
use super::{Remark, alarm_text};

/// The series of process alarms.
pub const ALARMS: &str = "journal";
/// That of trips. It sorts first, so a trip is listed before the alarms of its own cycle.
const TRIPS: &str = "first-outs";
/// So many entries of each series are shown.
const LENGTH: usize = 500;
/// Ends the text of a change that its holder did not see.
const FOUND: &str = " (found so)";

#[derive(Default)]
pub struct Journal {
    alarms: Series,
    trips: Series,
    /// By tag: the newest change of each alarm, however old.
    last: BTreeMap<String, Last>,
    /// The same among those that a holder saw, each with the entry that it came after if it is a raising.
    last_seen: BTreeMap<String, (Place, Option<u64>)>,
    /// The latest time that is not in the future.
    latest_ms: u64,
    /// By tag: what the holder has found, and is yet to be compared with the records.
    found: BTreeMap<String, AlarmChange>,
}

#[derive(Default)]
struct Series {
    newest: BTreeMap<Place, Record>,
    last_number: u64,
}

/// A record from the future is listed where it came, or it would hide all that follow it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    listed_ms: u64,
    number: u64,
    unix_ms: u64,
}

struct Last {
    place: Place,
    state: AlarmState,
}

impl Journal {
    /// Takes any record, from any copy, in any order and however often. A time after `present_ms` is in the future.
    pub fn learn(&mut self, record: &Record, present_ms: u64) {
        let is_journal = record.series == ALARMS;
        if record.kind != RecordKind::Alarm || !(is_journal || is_trip(&record.subject)) {
            return;
        }
        let Some((state, _)) = split(record) else { return };
        let &Record { unix_ms, number, .. } = record;
        let listed_ms = if unix_ms > present_ms { self.latest_ms } else { unix_ms };
        self.latest_ms = self.latest_ms.max(listed_ms);
        let place = Place { listed_ms, number, unix_ms };

        let series = if is_journal { &mut self.alarms } else { &mut self.trips };
        if !series.add(place, record) {
            return;
        }
        if self.last.get(&record.subject).is_none_or(|last| last.place < place) {
            self.last.insert(record.subject.clone(), Last { place, state });
        }
        if let Some(AlarmDetail { found: false, after_entry, .. }) = record.alarm
            && self.last_seen.get(&record.subject).is_none_or(|&(last, _)| last < place)
        {
            self.last_seen.insert(record.subject.clone(), (place, after_entry));
        }
    }

    /// The records of what our driver has seen. What it has only found waits for [`Self::settle`].
    pub fn enter(&mut self, changes: Vec<AlarmChange>, now_ms: u64) -> Vec<Record> {
        let mut records = Vec::new();
        for change in changes {
            // The next change of an alarm must follow the state in which it was found.
            if let Some(found) = self.found.remove(&change.wording.name) {
                records.extend(self.record_if_news(&found, now_ms));
            }
            if change.is_found {
                self.found.insert(change.wording.name.clone(), change);
            } else {
                records.push(self.record(&change, now_ms));
            }
        }
        records
    }

    pub fn is_settled(&self) -> bool {
        self.found.is_empty()
    }

    /// The records of those alarms that were found otherwise than their last record says.
    pub fn settle(&mut self, now_ms: u64) -> Vec<Record> {
        let found = std::mem::take(&mut self.found);
        found.values().filter_map(|change| self.record_if_news(change, now_ms)).collect()
    }

    /// The process alarms' entries, newest first.
    pub fn rows(&self) -> Vec<JournalRow> {
        self.alarms.newest.values().rev().filter_map(row).collect()
    }

    /// By tag, the alarms whose last change that anyone saw was a raising: the entry of the log that it came after.
    pub fn raisings(&self) -> BTreeMap<String, u64> {
        let raising =
            |(tag, &(_, entry)): (&String, &(Place, Option<u64>))| Some((tag.clone(), entry?));
        self.last_seen.iter().filter_map(raising).collect()
    }

    /// The records of trips, newest first.
    pub fn trips(&self) -> impl Iterator<Item = &Record> {
        self.trips.newest.values().rev().filter(|record| record.series == TRIPS)
    }

    /// When the trip that has this alarm began, if it stands.
    pub fn tripped_at(&self, tag: &str) -> Option<u64> {
        let last = self.last.get(tag)?;
        (is_trip(tag) && last.state == AlarmState::Unacknowledged).then_some(last.place.unix_ms)
    }

    fn record_if_news(&mut self, found: &AlarmChange, now_ms: u64) -> Option<Record> {
        let recorded = self.last.get(&found.wording.name).map(|last| last.state as u8);
        found.is_news_after(recorded).then(|| self.record(found, now_ms))
    }

    fn record(&mut self, change: &AlarmChange, now_ms: u64) -> Record {
        let tag = &change.wording.name;
        let (name, series) =
            if is_trip(tag) { (TRIPS, &self.trips) } else { (ALARMS, &self.alarms) };
        let mut unix_ms = change.unix_ms.unwrap_or(now_ms);
        // The last holder's clock may be a little ahead of ours, and its change must still come first.
        if let Some(last) = self.last.remove(tag)
            && last.place.unix_ms <= now_ms + baton_api::CLOCKS_AGREE_MS
        {
            unix_ms = unix_ms.max(last.place.unix_ms);
        }
        let record = record_of(name, series.last_number + 1, unix_ms, change);
        self.learn(&record, u64::MAX);
        record
    }
}

impl Series {
    /// Returns false for one that it has.
    fn add(&mut self, place: Place, record: &Record) -> bool {
        let is_same =
            |other: &&Place| (other.unix_ms, other.number) == (place.unix_ms, place.number);
        // A record from the future was given another place when it first came.
        let known = if place.number > self.last_number {
            None
        } else {
            self.newest.keys().find(is_same).copied()
        };
        if let Some(known) = known.and_then(|known| self.newest.get_mut(&known)) {
            // An archive's old records lack the values that the old ring has.
            known.alarm = known.alarm.take().or_else(|| record.alarm.clone());
            return false;
        }
        self.last_number = self.last_number.max(place.number);
        self.newest.insert(place, record.clone());
        if self.newest.len() > LENGTH {
            self.newest.pop_first();
        }
        true
    }
}

pub(super) fn record_of(series: &str, number: u64, unix_ms: u64, change: &AlarmChange) -> Record {
    let Wording { name, text, priority, unit } = &*change.wording;
    let state = AlarmState::from_repr(change.state.into()).unwrap_or(AlarmState::Normal);
    let text = alarm_text(state, text) + if change.is_found { FOUND } else { "" };
    // As with every system alarm, only a trip's raising has a priority.
    let has_priority = series == ALARMS || state == AlarmState::Unacknowledged;
    let remark = Remark {
        priority: has_priority.then_some(*priority),
        ..Remark::new(RecordKind::Alarm, name, text)
    };
    let detail = AlarmDetail {
        state,
        value: change.value.filter(|value| value.is_finite()),
        unit: unit.clone(),
        words: change.words.clone(),
        forced: change.is_forced,
        found: change.is_found,
        after_entry: if state == AlarmState::Unacknowledged { change.after_entry } else { None },
    };
    Record { alarm: Some(detail), ..plain(series, number, unix_ms, remark) }
}

pub fn is_trip(tag: &str) -> bool {
    tag.starts_with(TRIP_ALARM)
}

/// The state that a record tells of, and its alarm's own text.
fn split(record: &Record) -> Option<(AlarmState, &str)> {
    let states = (0..).map_while(AlarmState::from_repr);
    states
        .into_iter()
        .find_map(|state| Some((state, record.text.strip_prefix(&alarm_text(state, ""))?)))
}

fn row(record: &Record) -> Option<JournalRow> {
    let (state, mut text) = split(record)?;
    let bare = AlarmDetail {
        state,
        value: None,
        unit: String::new(),
        words: None,
        forced: false,
        found: false,
        after_entry: None,
    };
    let change = record.alarm.clone().unwrap_or(bare);
    if change.found {
        text = text.strip_suffix(FOUND).unwrap_or(text);
    }
    Some(JournalRow {
        sequence: record.number,
        unix_ms: (record.unix_ms > 0).then_some(record.unix_ms),
        name: record.subject.clone(),
        text: text.into(),
        priority: record.priority?,
        change,
    })
}

#[cfg(test)]
mod tests;
