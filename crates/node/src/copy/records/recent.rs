//! What a copy keeps in memory of its records, so that no decision waits for the archive's disk. It does no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_api::{Record, RecordKind};
use baton_model::KeyId;
use baton_points::Ledger;

use super::journal::Journal;

/// So many records are found by their keys, and so many holders by their epochs.
const MOST: usize = 4_096;

/// The series of what has no entry in the log, and is to be recorded once. A record's number stands for its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr, strum::EnumString)]
pub enum Keyed {
    #[strum(serialize = "orders")]
    Order,
    /// It has the number of its order.
    #[strum(serialize = "refused orders")]
    Refusal,
    #[strum(serialize = "unsaved")]
    Unsaved,
    #[strum(serialize = "ends of forces")]
    EndOfForce,
    #[strum(serialize = "restores")]
    Restore,
    /// It has the number of the token's epoch.
    #[strum(serialize = "lost survivors")]
    LostSurvivor,
}

#[derive(Default)]
pub struct Recent {
    pub journal: Journal,
    keyed: BTreeMap<Keyed, BTreeMap<u64, Record>>,
    /// By epoch.
    holders: BTreeMap<u64, String>,
    /// The numbers of the log's changes that have records: the first of each run, and its last.
    changes: BTreeMap<u64, u64>,
}

impl Recent {
    /// Takes any record, in any order and however often. A time after `present_ms` is in the future.
    pub fn learn(&mut self, record: &Record, present_ms: u64) {
        self.journal.learn(record, present_ms);
        if let Ok(series) = record.series.parse() {
            self.learn_keyed(series, record, present_ms);
        } else if record.kind == RecordKind::Takeover {
            self.holders.insert(record.number, record.subject.clone());
            if self.holders.len() > MOST {
                self.holders.pop_first();
            }
        } else if record.series == Ledger::Changes.name() {
            self.learn_change(record.number);
        }
    }

    /// The record under this key, while that is honoured.
    pub fn under(&self, series: Keyed, number: u64, now_ms: u64) -> Option<&Record> {
        let record = self.keyed.get(&series)?.get(&number)?;
        // These numbers are never given to another.
        (matches!(series, Keyed::EndOfForce | Keyed::LostSurvivor) || !is_forgotten(record, now_ms))
            .then_some(record)
    }

    /// Whether any order is on record after this one.
    pub fn has_order_after(&self, order: &Record) -> bool {
        let mut orders = self.keyed.get(&Keyed::Order).into_iter().flat_map(BTreeMap::values);
        orders.any(|other| other.unix_ms > order.unix_ms)
    }

    /// The name that the holder of this epoch had.
    pub fn holder_of(&self, epoch: u64) -> Option<&str> {
        self.holders.get(&epoch).map(String::as_str)
    }

    /// The changes just before this one that have no record. With `has_all_past`, the archive has dropped nothing.
    pub fn gap_before(&self, number: u64, has_all_past: bool) -> Option<Range<u64>> {
        let first_missing = match self.changes.range(..number).next_back() {
            Some((_, &last)) => last + 1,
            None if has_all_past => 1,
            None => return None,
        };
        (first_missing < number).then_some(first_missing..number)
    }

    fn learn_keyed(&mut self, series: Keyed, record: &Record, present_ms: u64) {
        let records = self.keyed.entry(series).or_default();
        if records.get(&record.number).is_none_or(|known| is_forgotten(known, present_ms)) {
            records.insert(record.number, record.clone());
        }
        if records.len() > 2 * MOST {
            let mut times = Vec::from_iter(records.values().map(|record| record.unix_ms));
            let (_, &mut middle_ms, _) = times.select_nth_unstable(MOST);
            records.retain(|_, record| record.unix_ms > middle_ms);
        }
    }

    fn learn_change(&mut self, number: u64) {
        let (mut first, mut last) = (number, number);
        if let Some((&start, &end)) = self.changes.range(..=number).next_back()
            && end.saturating_add(1) >= number
        {
            (first, last) = (start, end.max(number));
        }
        if let Some(end) = self.changes.remove(&last.saturating_add(1)) {
            last = end;
        }
        self.changes.insert(first, last);
    }
}

fn is_forgotten(record: &Record, now_ms: u64) -> bool {
    now_ms.saturating_sub(record.unix_ms) > KeyId::USUALLY_HONOURED.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::records::Remark;
    use crate::copy::records::render::plain;

    fn record(series: &str, number: u64, unix_ms: u64) -> Record {
        plain(series, number, unix_ms, Remark::new(RecordKind::Order, "a", ""))
    }

    #[test]
    fn only_changes_that_no_record_has_are_a_gap() {
        let mut recent = Recent::default();
        for number in [7, 5, 20, 6, 6, 21, 8] {
            recent.learn(&record("changes", number, 1), 1);
        }
        let gaps = [7, 9, 20, 21].map(|number| recent.gap_before(number, true));
        assert_eq!(gaps, [None, None, Some(9..20), None]);
        assert_eq!([true, false].map(|has_all| recent.gap_before(5, has_all)), [Some(1..5), None]);
    }

    #[test]
    fn a_key_is_honoured_for_an_hour_and_can_then_be_used_again() {
        let (mut recent, later) = (Recent::default(), 3_700_000);
        let time = |recent: &Recent, now| Some(recent.under(Keyed::Order, 9, now)?.unix_ms);
        recent.learn(&record("orders", 9, 5), 5);
        assert_eq!([time(&recent, 3_600_000), time(&recent, later)], [Some(5), None]);
        recent.learn(&record("orders", 9, later), later);
        assert_eq!(time(&recent, later), Some(later));
    }
}
