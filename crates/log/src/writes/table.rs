//! A survivor's table: the last value that it has taken of each point, and the keys of its newest writes.
//!
//! It goes to the log as one entry, so no copy shows a part of a write that the log has not beaten.
//!
//! See `journal/decisions/a-survivors-table.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_model::{KeyId, OverrideId, OverrideKind};
use serde::{Deserialize, Serialize};

use super::LARGEST_REQUEST;
use crate::entry::size_of;
use crate::state::Author;
use crate::{Error, Key, Report, Reported, Version};

/// Clients' settings take no more points than this. Stops and control's writes are never refused.
pub const MOST_TABLE_POINTS: usize = 5_000;
/// Nor more bytes, so that they fit in one entry with every key, however long the names are.
const MOST_SETTING_BYTES: usize = 320 << 10;
/// A repeat of an older write is taken for a new one.
pub const MOST_TABLE_KEYS: usize = 2 * KeyId::MOST_KEPT;
/// The newest so many go with the values, and the rest in later entries.
const MOST_REPORTED_KEYS: usize = 1_024;
/// What an entry needs besides its values and keys.
const ENTRY_OVERHEAD: usize = 64;

/// What a survivor has taken, under any tokens, and the log has yet to judge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// Each with the number of its token.
    values: BTreeMap<String, (Reported, u32)>,
    /// Oldest first.
    keys: VecDeque<KeptKey>,
    /// What its control has from the gateways' states, which a blackout would lose. These are parts of others' writes,
    /// so the log is never told of them.
    inherited: BTreeMap<String, Reported>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct KeptKey {
    key: Key,
    id: OverrideId,
    /// What its client was told. That names its token.
    version: Version,
}

fn is_setting(reported: &Reported) -> bool {
    reported.get().kind == OverrideKind::Setting
}

/// Write by write.
fn settings_among<'a>(all: impl Iterator<Item = &'a Reported>) -> Vec<Reported> {
    let mut settings = Vec::from_iter(all.filter(|it| is_setting(it)).cloned());
    settings.sort_by_key(|it| it.get().id);
    settings
}

impl Table {
    /// Whether the log has judged all of it.
    pub fn is_empty(&self) -> bool {
        self.values.is_empty() && self.keys.is_empty()
    }

    /// A point's last value.
    pub fn get(&self, name: &str) -> Option<&Reported> {
        Some(&self.values.get(name)?.0)
    }

    /// That of every point.
    pub fn values(&self) -> impl ExactSizeIterator<Item = &Reported> {
        self.values.values().map(|(reported, _)| reported)
    }

    /// What it has only [inherited](crate::Replica::inherit).
    pub fn inherited(&self) -> impl ExactSizeIterator<Item = &Reported> {
        self.inherited.values()
    }

    /// Whether this would replace what it has inherited of its point.
    pub(crate) fn lacks_inherited(&self, reported: &Reported) -> bool {
        let it = reported.get();
        let known = self.inherited.get(&reported.name).map(Reported::get);
        known.is_none_or(|known| it.outranks(&known))
    }

    pub(crate) fn inherit(&mut self, reported: Reported) {
        self.inherited.insert(reported.name.clone(), reported);
    }

    pub(crate) fn disinherit(&mut self) {
        self.inherited.clear();
    }

    /// If a write has been taken under this name: its key, and the version that its client was told.
    pub fn key_named(&self, name: &str) -> Option<(&Key, Version)> {
        self.keys.iter().find(|kept| kept.key.name == name).map(|kept| (&kept.key, kept.version))
    }

    /// The number of the latest token under which anything in it was taken, or zero.
    pub fn last_token(&self) -> u32 {
        let of_keys = self.keys.iter().map(|kept| kept.version.serial().0);
        self.values.values().map(|&(_, token)| token).chain(of_keys).max().unwrap_or_default()
    }

    /// Ask this before control takes a write, since nothing can take it back afterwards.
    pub fn check_room(&self, write: &[Reported]) -> Result<(), Error> {
        if !write.iter().any(is_setting) {
            return Ok(());
        }
        let write = Vec::from_iter(write.iter().map(|it| it.clone().replacing(self.get(&it.name))));
        let mut after = BTreeMap::new();
        for reported in self.values().chain(&write) {
            after.insert(&reported.name, reported);
        }
        let values = settings_among(after.into_values());
        if values.len() > MOST_TABLE_POINTS
            || size_of(&Report { values, ..Report::default() }) > MOST_SETTING_BYTES
        {
            return Err(Error::Busy);
        }
        Ok(())
    }

    /// Keeps a write that control has taken. Gateways may confirm writes out of their order.
    pub fn keep(&mut self, token: u32, write: Vec<Reported>, key: Option<(Key, Version)>) {
        if let Some((key, version)) = key {
            let id = write.first().map_or(OverrideId::default(), |first| first.get().id);
            self.keys.push_back(KeptKey { key, id, version });
            if self.keys.len() > MOST_TABLE_KEYS {
                self.keys.pop_front();
            }
        }
        for reported in write {
            if self.get(&reported.name).is_none_or(|kept| reported.get().outranks(&kept.get())) {
                let earlier = self.get(&reported.name);
                let reported = reported.replacing(earlier);
                self.values.insert(reported.name.clone(), (reported, token));
            }
        }
    }

    /// The reseed of this number went without us, and what it gave up must not come back. Returns whether any value has gone.
    pub(crate) fn give_up_before(&mut self, reseed: u32) -> bool {
        let before = self.values.len();
        self.disinherit();
        self.values.retain(|_, (_, token)| *token > reseed);
        self.keys.retain(|kept| kept.version.serial().0 > reseed);
        self.values.len() < before
    }

    /// The next entry. Only stops, control's writes and keys can be too many for it, and the rest of those go in the next.
    pub fn report(&self) -> Report {
        let newest = self.keys.range(self.keys.len().saturating_sub(MOST_REPORTED_KEYS)..);
        let keys = newest.map(|kept| (kept.key.clone(), kept.id, kept.version)).collect();
        let values = settings_among(self.values());
        let mut report = Report { author: Author::Table, values, keys, spent: Vec::new() };
        let mut bytes = size_of(&report) + ENTRY_OVERHEAD;
        for reported in self.values().filter(|it| !is_setting(it)) {
            bytes += size_of(reported) + 1;
            if bytes > LARGEST_REQUEST {
                break;
            }
            report.values.push(reported.clone());
        }
        report
    }

    /// The log has judged this report. Whatever has been taken since stays.
    pub fn forget(&mut self, judged: &Report) {
        for reported in &judged.values {
            if self.get(&reported.name) == Some(reported) {
                self.values.remove(&reported.name);
            }
        }
        let told = BTreeSet::from_iter(judged.keys.iter().map(|(key, ..)| &key.name));
        self.keys.retain(|kept| !told.contains(&kept.key.name));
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
        let recipe = settings(0..MOST_TABLE_POINTS, 50);
        assert_eq!(table.check_room(&recipe), Ok(()));
        table.keep(1, recipe.clone(), None);
        assert_eq!(table.check_room(&recipe), Ok(()));
        assert_eq!(table.check_room(&[value("other", 2, OverrideKind::Setting)]), Err(Error::Busy));
        assert_eq!(table.check_room(&[value("other", 2, OverrideKind::Stop)]), Ok(()));
    }

    #[test]
    fn all_settings_and_the_newest_keys_go_in_the_first_entry_however_many_stops_there_are() {
        let mut table = Table::default();
        let mut taken = 0;
        while table.check_room(&settings(taken..taken + 50, 100)).is_ok() {
            table.keep(1, settings(taken..taken + 50, 100), None);
            taken += 50;
        }
        for nth in 0..4_000 {
            let key = Key { name: format!("{nth:LONGEST_KEY$}"), digest: u32::MAX };
            table.keep(
                1,
                vec![value(format!("stop {nth:100}"), 2, OverrideKind::Stop)],
                Some((key, Version::INITIAL)),
            );
        }
        let first = table.report();
        assert_eq!(first.values.iter().filter(|it| is_setting(it)).count(), taken);
        assert_eq!(first.keys.len(), MOST_REPORTED_KEYS);
        assert!(table.key_named(&format!("{:LONGEST_KEY$}", 0)).is_some());

        let (mut reported, mut keys) = (0, 0);
        while !table.is_empty() {
            let report = table.report();
            assert!(!report.values.is_empty() || !report.keys.is_empty());
            keys += report.keys.len();
            reported += report.values.len();
            table.forget(&report);
            assert!(size_of(&Request::from(Operation::Override(report.into()))) <= LARGEST_REQUEST);
        }
        assert_eq!((reported, keys), (taken + 4_000, 4_000));
    }

    #[test]
    fn neither_a_late_confirmation_nor_a_verdict_takes_a_later_value_away() {
        let mut table = Table::default();
        let [first, second, third] =
            [1, 2, 3].map(|count| value("x", count, OverrideKind::Setting));
        table.keep(1, vec![second.clone()], None);
        table.keep(1, vec![first], None);
        assert_eq!(table.get("x"), Some(&second));
        let report = table.report();
        table.keep(1, vec![third.clone()], None);
        table.forget(&report);
        assert_eq!(table.get("x"), Some(&third));
    }
}
