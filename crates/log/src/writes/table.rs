//! A survivor's table: the last value that it has taken of each point, and the keys of its newest writes.
//!
//! It goes to the log as one entry, so no copy shows a part of a write that the log has not beaten.

use std::collections::{BTreeMap, VecDeque};

use baton_model::{OverrideId, OverrideKind};

use super::LARGEST_REQUEST;
use crate::entry::size_of;
use crate::{Error, Key, Report, Reported};

/// Clients' settings take no more points than this. Stops and control's writes are never refused.
pub const MOST_TABLE_POINTS: usize = 5_000;
/// Nor more bytes, so that they fit in one entry with every key, however long the names are.
const MOST_SETTING_BYTES: usize = 320 << 10;
/// A repeat of an older write is taken for a new one.
pub const MOST_TABLE_KEYS: usize = 1_024;
/// What an entry needs besides its values and keys.
const ENTRY_OVERHEAD: usize = 64;

/// What a survivor has taken, under any tokens, and the log has yet to judge.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Table {
    values: BTreeMap<String, Reported>,
    /// Oldest first.
    keys: VecDeque<(Key, OverrideId)>,
}

fn is_setting(reported: &Reported) -> bool {
    reported.get().kind == OverrideKind::Setting
}

impl Table {
    /// Whether the log has judged all of it.
    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.keys.is_empty()
    }

    /// A point's last value.
    pub fn get(&self, name: &str) -> Option<&Reported> {
        self.values.get(name)
    }

    /// The key that has this name, if a write has been taken under it.
    pub fn key_named(&self, name: &str) -> Option<&Key> {
        self.keys.iter().map(|(key, _)| key).find(|key| key.name == name)
    }

    /// Ask this before control takes a write, since nothing can take it back afterwards.
    pub fn check_room(&self, write: &[Reported]) -> Result<(), Error> {
        if !write.iter().any(is_setting) {
            return Ok(());
        }
        let mut after = BTreeMap::new();
        for reported in self.values.values().chain(write) {
            after.insert(&reported.name, reported);
        }
        let (mut points, mut bytes) = (0, 0);
        for reported in after.into_values().filter(|reported| is_setting(reported)) {
            points += 1;
            bytes += size_of(reported);
        }
        if points > MOST_TABLE_POINTS || bytes > MOST_SETTING_BYTES {
            return Err(Error::Busy);
        }
        Ok(())
    }

    /// Keeps a write that control has taken. Gateways may confirm writes out of their order.
    pub fn keep(&mut self, write: Vec<Reported>, key: Option<Key>) {
        if let (Some(key), Some(first)) = (key, write.first()) {
            self.keys.push_back((key, first.get().id));
            if self.keys.len() > MOST_TABLE_KEYS {
                self.keys.pop_front();
            }
        }
        for reported in write {
            let kept = self.values.get(&reported.name);
            if kept.is_none_or(|kept| reported.get().outranks(&kept.get())) {
                self.values.insert(reported.name.clone(), reported);
            }
        }
    }

    /// The next entry. Only stops and control's writes can be too many for it, and the rest of those go in the next.
    pub fn report(&self) -> Report {
        let keys = self.keys.iter().map(|(key, id)| (key.clone(), (*id).into())).collect();
        let (values, others): (Vec<_>, Vec<_>) =
            self.values.values().cloned().partition(is_setting);
        let mut report = Report { is_table: true, values, keys };
        let mut bytes = size_of(&report) + ENTRY_OVERHEAD;
        for reported in others {
            bytes += size_of(&reported);
            if bytes > LARGEST_REQUEST {
                break;
            }
            report.values.push(reported);
        }
        report
    }

    /// The log has judged this report. Whatever has been taken since stays.
    pub fn forget(&mut self, judged: &Report) {
        for reported in &judged.values {
            if self.values.get(&reported.name) == Some(reported) {
                self.values.remove(&reported.name);
            }
        }
        self.keys.retain(|(key, _)| judged.keys.iter().all(|(told, _)| told != key));
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{Epoch, LogPosition, Override};

    use super::*;
    use crate::{LONGEST_KEY, Operation, Request};

    fn value(name: impl ToString, count: u64, kind: OverrideKind) -> Reported {
        let id = OverrideId { epoch: Epoch(1 << 52), count: (1 << 40) + count };
        let base = LogPosition { view: 1 << 50, index: 1 << 30 };
        Reported::new(name.to_string(), Override { id, value: count as f64, base, kind })
    }

    fn settings(numbers: std::ops::Range<usize>, width: usize) -> Vec<Reported> {
        numbers.map(|nth| value(format!("{nth:width$}"), 1, OverrideKind::Setting)).collect()
    }

    #[test]
    fn a_full_table_takes_stops_and_its_own_points_but_no_other() {
        let mut table = Table::default();
        let recipe = settings(0..MOST_TABLE_POINTS, 24);
        assert_eq!(table.check_room(&recipe), Ok(()));
        table.keep(recipe.clone(), None);
        assert_eq!(table.check_room(&recipe), Ok(()));
        assert_eq!(table.check_room(&[value("other", 2, OverrideKind::Setting)]), Err(Error::Busy));
        assert_eq!(table.check_room(&[value("other", 2, OverrideKind::Stop)]), Ok(()));
    }

    #[test]
    fn all_settings_and_keys_go_in_the_first_entry_however_many_stops_there_are() {
        let mut table = Table::default();
        let mut taken = 0;
        while table.check_room(&settings(taken..taken + 50, 100)).is_ok() {
            table.keep(settings(taken..taken + 50, 100), None);
            taken += 50;
        }
        for nth in 0..4_000 {
            let key = Key { name: format!("{nth:LONGEST_KEY$}"), digest: u32::MAX };
            table.keep(vec![value(format!("stop {nth:100}"), 2, OverrideKind::Stop)], Some(key));
        }
        let first = table.report();
        assert_eq!(first.values.iter().filter(|it| is_setting(it)).count(), taken);
        assert_eq!(first.keys.len(), MOST_TABLE_KEYS);

        let mut reported = 0;
        while !table.is_empty() {
            let report = table.report();
            assert!(!report.values.is_empty());
            reported += report.values.len();
            table.forget(&report);
            assert!(size_of(&Request::from(Operation::Override(report.into()))) <= LARGEST_REQUEST);
        }
        assert_eq!(reported, taken + 4_000);
    }

    #[test]
    fn neither_a_late_confirmation_nor_a_verdict_takes_a_later_value_away() {
        let mut table = Table::default();
        let [first, second, third] =
            [1, 2, 3].map(|count| value("x", count, OverrideKind::Setting));
        table.keep(vec![second.clone()], None);
        table.keep(vec![first], None);
        assert_eq!(table.get("x"), Some(&second));
        let report = table.report();
        table.keep(vec![third.clone()], None);
        table.forget(&report);
        assert_eq!(table.get("x"), Some(&third));
    }
}
