//! What the copies' files add up to: the values that the old release would have settled on, had they all started again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_log::{Cell, Version};
use baton_model::Outcome;

use crate::old::{Batch, Entry, Name, PointFile, Record};
use crate::verdicts::{Verdict, are_enough};

/// A majority's writes took counters this far apart, and survivors counted in the gaps.
const COUNTER_STEP: u64 = 1 << 20;
/// Each token's writes began so much further into a gap, up to its middle.
const ROOM_FOR_A_TOKEN: u64 = 1 << 10;

#[derive(Debug, Default)]
pub struct Merged {
    pub values: BTreeMap<Name, Cell>,
    /// Each id, with the least age that any copy gives it.
    pub actions: BTreeMap<String, (Entry, Duration)>,
    /// The number of the last reseed that was done.
    pub reseed: u32,
    /// How many of the values only a survivor had.
    pub unsaved: usize,
    /// How many writes are left out because they failed.
    pub failed: usize,
}

/// What all the files say of the batches' versions.
#[derive(Default)]
struct Fates {
    saved: BTreeSet<Version>,
    withdrawn: BTreeSet<Version>,
    bound: BTreeSet<Version>,
    of_survivors: BTreeSet<Version>,
    /// The copies that hold each as pending.
    holders: BTreeMap<Version, BTreeSet<usize>>,
}

/// `is_order` says whether a value of a point starts, moves, resets or silences something.
pub fn merge(
    files: &[PointFile],
    verdicts: &[Verdict],
    is_order: impl Fn(&str, f64) -> bool,
) -> Merged {
    let used = || files.iter().enumerate().filter(|it| verdicts[it.0] != Verdict::Unrelated);
    let reseed = used().map(|it| it.1.reseeds.done).max().unwrap_or(0);
    let records = used().flat_map(|(at, file)| {
        let counts = move |it: &&Record| file.reseeds.heard >= reseed || outlasts(reseed, it);
        file.records.iter().filter(counts).map(move |record| (at, record))
    });
    let records = Vec::from_iter(records);
    let fates = Fates::of(&records);
    let has_order = |batch: &Batch| {
        batch.values.iter().any(|it| matches!(&it.0, Name::Point(name) if is_order(name, it.1)))
    };
    let (mut merged, mut failed) = (Merged { reseed, ..Merged::default() }, BTreeSet::new());
    for (_, record) in records {
        match record {
            Record::Pending(batch)
                if fates.is_withdrawn(batch.version, verdicts)
                    || !fates.may_be_saved(batch.version, verdicts) && has_order(batch) =>
            {
                failed.insert(batch.version);
            }
            Record::Pending(Batch { version, values })
            | Record::Unsaved(Batch { version, values }) => {
                for (name, value) in values.iter() {
                    merged.raise(name, *version, *value);
                }
            }
            Record::Shown(name, version, value) => merged.raise(name, *version, *value),
            // With enough disks, we have it anyway if it was saved.
            Record::Inherited(name, version, value) if !are_enough(verdicts) => {
                merged.raise(name, *version, *value);
            }
            Record::Action(id, entry, age) => merged.join(id, entry, *age),
            Record::Inherited(..) | Record::Saved(_) | Record::Withdrawn(_) | Record::Bound(_) => {}
        }
    }
    merged.unsaved = merged.values.values().filter(|it| fates.is_unsaved(it.version)).count();
    Merged { failed: failed.difference(&fates.of_survivors).count(), ..merged }
}

/// Whether a record counts though its copy has missed this reseed. It is always safe to remember an id or an era.
/// And a survivor under a later token need not have known of the reseed, but its writes are still owed.
fn outlasts(reseed: u32, record: &Record) -> bool {
    let first_place = ((u64::from(reseed) + 1) * ROOM_FOR_A_TOKEN).min(COUNTER_STEP / 2);
    match record {
        Record::Action(..) | Record::Shown(Name::Incarnation(_) | Name::Epoch(_), ..) => true,
        Record::Unsaved(batch) => batch.version.0 % COUNTER_STEP >= first_place,
        _ => false,
    }
}

impl Merged {
    fn raise(&mut self, name: &Name, version: Version, value: f64) {
        if self.values.get(name).is_none_or(|cell| version > cell.version) {
            self.values.insert(name.clone(), Cell { version, value });
        }
    }

    /// If any proposal for an id has been chosen, the one with the highest ballot is the same.
    fn join(&mut self, id: &str, entry: &Entry, age: Duration) {
        let rank = |entry: &Entry| match entry {
            Entry::Saved { outcome, .. } => (Some(outcome.map(Outcome::rank)), None, None),
            Entry::Open { promised, proposal } => {
                (None, proposal.as_ref().map(|it| it.0), Some(*promised))
            }
        };
        let known = self.actions.entry(id.into()).or_insert_with(|| (entry.clone(), age));
        if rank(entry) > rank(&known.0) {
            known.0 = entry.clone();
        }
        known.1 = known.1.min(age);
    }
}

impl Fates {
    fn of(records: &[(usize, &Record)]) -> Self {
        let mut fates = Self::default();
        for &(copy, record) in records {
            match record {
                Record::Shown(_, version, _) | Record::Saved(version) => {
                    fates.saved.insert(*version)
                }
                Record::Withdrawn(version) => fates.withdrawn.insert(*version),
                Record::Bound(version) => fates.bound.insert(*version),
                Record::Unsaved(batch) => fates.of_survivors.insert(batch.version),
                Record::Pending(batch) => {
                    fates.holders.entry(batch.version).or_default().insert(copy)
                }
                Record::Action(..) | Record::Inherited(..) => continue,
            };
        }
        fates
    }

    /// With too few disks, the word that it is bound may be among what was lost.
    fn is_withdrawn(&self, version: Version, verdicts: &[Verdict]) -> bool {
        self.withdrawn.contains(&version) && !self.is_relied_on(version) && are_enough(verdicts)
    }

    /// A disk that is not sound may have held it.
    fn may_be_saved(&self, version: Version, verdicts: &[Verdict]) -> bool {
        let may_have_held =
            |&at: &usize| verdicts[at] != Verdict::Sound || self.holders[&version].contains(&at);
        self.is_relied_on(version)
            || 2 * (0..verdicts.len()).filter(may_have_held).count() > verdicts.len()
    }

    fn is_relied_on(&self, version: Version) -> bool {
        self.saved.contains(&version) || self.bound.contains(&version)
    }

    fn is_unsaved(&self, version: Version) -> bool {
        self.of_survivors.contains(&version) && !self.saved.contains(&version)
    }
}
