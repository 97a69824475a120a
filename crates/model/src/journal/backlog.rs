//! The changes of alarms that one copy has seen as holder or survivor, and that the journal lacks.
//!
//! A change has no number until it is saved, so it can wait through any election or token. Meanwhile another holder
//! may enter the state in which it found the alarm. Only then are two clocks compared, to keep that from coming twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{JournalEntry, LAST_NUMBER, WordedEntry, Wording};
use crate::Journal;

/// Beyond so many, the alarms that have changed most often lose their oldest.
const MOST: usize = 5_000;
/// So many are written at once.
const BATCH: usize = Journal::LENGTH as usize / 2;
/// So many bytes fit in a number exactly.
const PACKED: usize = 6;

/// What a holder has seen of an alarm.
#[derive(Clone, Debug, PartialEq)]
pub struct AlarmChange {
    /// In a backlog, its number is that of the last entry which is known to be earlier.
    pub entry: JournalEntry,
    /// By the revision under which it was seen.
    pub wording: Arc<Wording>,
    /// If it only found the alarm so, at the start of an epoch or revision: the state that was saved then.
    pub found_over: Option<u8>,
    /// In a backlog, the index of an entry of the log that was saved before it.
    pub saved_before: u64,
}

/// Oldest first.
#[derive(Clone, Debug, Default)]
pub struct Backlog(Vec<AlarmChange>);

impl AlarmChange {
    /// A late change has a higher number than later ones, and a clock can be wrong. So two of three must agree.
    fn is_news_after(
        &self,
        earlier: impl Iterator<Item = JournalEntry> + Clone,
        is_full: bool,
    ) -> bool {
        let Some(saved) = self.found_over else { return true };
        let unnamed = if is_full { saved } else { JournalEntry::NORMAL };
        let lasts = [earlier.clone().last(), earlier.max_by_key(|it| it.unix_ms)];
        let states = lasts.map(|it| it.map_or(unnamed, |it| it.state)).into_iter().chain([saved]);
        states.filter(|&it| it == self.entry.state).count() < 2
    }

    fn is_before(&self, other: &JournalEntry) -> bool {
        self.entry.sequence < other.sequence && self.entry.unix_ms < other.unix_ms
    }
}

impl Backlog {
    /// Whether the journal lacks nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These have come after all that is `entered`, and after the log's entry of that `index`. Returns whether older
    /// ones were dropped for them.
    pub fn add(
        &mut self,
        entered: &[JournalEntry],
        index: u64,
        mut changes: Vec<AlarmChange>,
    ) -> bool {
        for change in &mut changes {
            (change.entry.sequence, change.saved_before) = (last_number(entered), index);
        }
        let before = self.0.len();
        self.thin();
        let has_dropped = self.0.len() < before;
        self.0.append(&mut changes);
        has_dropped
    }

    fn thin(&mut self) {
        if self.0.len() <= MOST {
            return;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|it| *counts.entry(it.entry.key).or_default() += 1);
        let fits = |&share: &usize| counts.values().map(|&it| it.min(share)).sum::<usize>() <= MOST;
        let share = (4..).take_while(fits).last().unwrap_or(4);
        self.0.retain(|it| {
            let left = counts.entry(it.entry.key).or_default();
            *left -= 1;
            *left < share
        });
    }

    /// Drops what is among the `entered`, whether we or a successor put it there, and what is no change.
    pub fn sift(&mut self, entered: &[JournalEntry], keys: &[u64]) {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for entry in entered {
            let key = entry.key.or_else(|| Some(keys[entry.position_in(keys)?]));
            by_key.entry(key).or_default().push(*entry);
        }
        let of = |it: &AlarmChange| by_key.get(&it.entry.key).into_iter().flatten().copied();

        let mut ours = BTreeSet::new();
        self.0.retain(|change| {
            let mut same = of(change).filter(|it| it.encode()[1..] == change.entry.encode()[1..]);
            !same.any(|it| it.sequence > change.entry.sequence && ours.insert(it.sequence))
        });
        for AlarmChange { entry, .. } in &mut self.0 {
            while ours.contains(&(entry.sequence + 1)) {
                entry.sequence += 1;
            }
        }

        let is_full = entered.len() == Journal::LENGTH as usize;
        let mut waiting = BTreeMap::<_, JournalEntry>::new();
        self.0.retain(|change| {
            let earlier = of(change).filter(|it| !change.is_before(it));
            let key = change.entry.key;
            let is_news = change.is_news_after(earlier.chain(waiting.get(&key).copied()), is_full);
            waiting.extend(is_news.then_some((key, change.entry)));
            is_news
        });

        // A successor found the alarm as our last change before it had left it.
        let mut next = BTreeMap::<_, JournalEntry>::new();
        self.0.reverse();
        self.0.retain(|change| {
            let ours = next.insert(change.entry.key, change.entry);
            let theirs = of(change).filter(|it| change.is_before(it)).min_by_key(|it| it.unix_ms);
            let theirs = theirs.filter(|it| ours.is_none_or(|ours| it.unix_ms < ours.unix_ms));
            theirs.is_none_or(|it| it.state != change.entry.state)
        });
        self.0.reverse();
    }

    /// Its changes, numbered to follow the `entered`.
    pub fn after(&self, entered: &[JournalEntry]) -> impl Iterator<Item = JournalEntry> {
        let numbers = last_number(entered) + 1..=LAST_NUMBER;
        numbers.zip(&self.0).map(|(sequence, it)| JournalEntry { sequence, ..it.entry })
    }

    /// The same, in words.
    pub fn worded_after(&self, entered: &[JournalEntry]) -> impl Iterator<Item = WordedEntry> {
        let entries = self.after(entered).zip(&self.0);
        entries.map(|(JournalEntry { sequence, unix_ms, state, .. }, it)| WordedEntry {
            sequence,
            unix_ms,
            state,
            wording: it.wording.clone(),
        })
    }

    /// The line of the ledger that goes with the [next batch](Self::next_batch).
    pub fn next_line(&self, entered: &[JournalEntry]) -> Vec<u8> {
        WordedEntry::to_line(&Vec::from_iter(self.worded_after(entered).take(BATCH)))
    }

    /// What to write next, in rising order. It leaves half of the ring to those who have yet to look for their own
    /// entries there. The entries of an earlier release get their keys with it.
    pub fn next_batch(&self, entered: &[JournalEntry], keys: &[u64]) -> Vec<JournalEntry> {
        let keyless = entered.iter().filter(|it| it.key.is_none());
        let keyed = keyless
            .filter_map(|&it| Some(JournalEntry { key: Some(keys[it.position_in(keys)?]), ..it }));
        keyed.chain(self.after(entered).take(BATCH)).collect()
    }

    /// The alarms whose last change was a raising: by key, what was [saved before](AlarmChange::saved_before) that.
    pub fn raisings(&self) -> BTreeMap<u64, u64> {
        let seen = self.0.iter().filter(|it| it.found_over.is_none());
        let last = BTreeMap::from_iter(seen.filter_map(|it| Some((it.entry.key?, it))));
        let raised = last.into_iter().filter(|it| it.1.entry.state == JournalEntry::RAISED);
        raised.map(|(key, it)| (key, it.saved_before)).collect()
    }

    /// As a disk holds it: the count of changes, seven numbers for each, and the bytes of their distinct wordings.
    pub fn to_numbers(&self) -> Vec<f64> {
        if self.is_empty() {
            return Vec::new();
        }
        let wordings = Vec::from_iter(BTreeSet::from_iter(self.0.iter().map(|it| &it.wording)));
        let numbers = |it: &AlarmChange| {
            let wording = wordings.partition_point(|&other| *other < it.wording) as f64;
            let rest = [it.found_over.map_or(-1.0, f64::from), it.saved_before as f64, wording];
            it.entry.encode().into_iter().chain(rest)
        };
        let bytes = postcard::to_stdvec(&wordings).expect("our types encode");
        let pack = |bytes: &[u8]| bytes.iter().rfold(0.0, |sum, &it| sum * 256.0 + f64::from(it));
        let changes = [self.0.len() as f64].into_iter().chain(self.0.iter().flat_map(numbers));
        changes.chain(bytes.chunks(PACKED).map(pack)).collect()
    }

    /// The reverse.
    pub fn from_numbers(numbers: &[f64]) -> Self {
        let parts = numbers
            .split_first()
            .and_then(|(&count, rest)| rest.split_at_checked((count as usize).checked_mul(7)?));
        let (changes, packed) = parts.unwrap_or_default();
        let bytes =
            packed.iter().flat_map(|&it| (it as u64).to_le_bytes().into_iter().take(PACKED));
        let wordings: Vec<Arc<Wording>> =
            postcard::from_bytes(&Vec::from_iter(bytes)).unwrap_or_default();
        let changes = changes.as_chunks().0.iter();
        let changes = changes.filter_map(|&[a, b, c, d, found_over, index, wording]| {
            Some(AlarmChange {
                entry: JournalEntry::decode([a, b, c, d])?,
                wording: wordings.get(wording as usize)?.clone(),
                found_over: (found_over >= 0.0).then_some(found_over as u8),
                saved_before: index as u64,
            })
        });
        Self(changes.collect())
    }
}

fn last_number(entered: &[JournalEntry]) -> u64 {
    entered.last().map_or(0, |it| it.sequence)
}
