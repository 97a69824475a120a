//! What each copy's old file is worth.
//!
//! The first releases did not write their plant's identity. But a write's version has the random boot id of the copy
//! that took it, and an action has its gateway's. So two files that share a boot id are of one plant: they are *kin*.

use std::collections::{BTreeMap, BTreeSet};

use baton_log::Version;
use serde::Serialize;

use crate::old::{Entry, Loss, Name, PointFile, Record};

/// The author of control's own writes. Those and eras have no boot id in their versions.
const CONTROL: u8 = 7;

/// What was found on a node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// As far as anyone knows, it has all that it ever synced.
    Sound,
    /// It is empty, or was and had not caught up.
    Empty,
    /// It is damaged. What precedes the damage is used.
    Corrupt,
    /// Another node remembers that it once held more.
    Old,
    /// It shares no write with the other disks, and has nothing newer. It may be another plant's, so it is not used.
    Unrelated,
    /// It needs no migration.
    Current,
}

/// Judges each copy's file. `elsewhere` has the positions that each gateway remembers.
/// `is_own` says which files a person vouches for. Fails with the place of a file whose values would count, and which may be another plant's.
pub fn judge(
    files: &[PointFile],
    elsewhere: &[Vec<u64>],
    is_own: impl Fn(usize) -> bool,
) -> Result<Vec<Verdict>, usize> {
    let families = families(files);
    let has_writes = |at: usize| !boots(&files[at]).is_empty();
    let is_known = |at: usize| files[at].names_its_plant || is_own(at);
    // Two of ours beside one that was always away look just like two of another plant's beside ours. So a person must say.
    let is_ours = |family: &BTreeSet<usize>| {
        let mut outside = (0..files.len()).filter(|at| !family.contains(at));
        let is_disputed = outside.any(|at| has_writes(at) || is_sound(&files[at]));
        !is_disputed || family.iter().any(|&it| is_known(it))
    };
    let doubtful = families.iter().filter(|it| !is_ours(it) && has_news(files, it));
    if let Some(family) = doubtful.min_by_key(|it| it.len()) {
        return Err(*family.first().expect("a family has a member"));
    }
    let knows_ours = (0..files.len()).any(|at| is_ours(&families[at]) && has_writes(at));
    let is_unrelated = |at: usize| knows_ours && !is_ours(&families[at]) && has_writes(at);
    let related = files.iter().enumerate().filter(|it| !is_unrelated(it.0));
    let memories = Vec::from_iter(related.map(|it| &it.1.label.remembered).chain(elsewhere));
    let verdict = |(at, file): (usize, &PointFile)| match own_verdict(file) {
        _ if is_unrelated(at) => Verdict::Unrelated,
        Verdict::Sound if memories.iter().any(|it| it.get(at) > Some(&file.label.position)) => {
            Verdict::Old
        }
        verdict => verdict,
    };
    Ok(files.iter().enumerate().map(verdict).collect())
}

/// Whether some sound disk is in every majority, so that the files have every saved write between them.
pub fn are_enough(verdicts: &[Verdict]) -> bool {
    2 * verdicts.iter().filter(|&&it| it == Verdict::Sound).count() >= verdicts.len()
}

fn own_verdict(file: &PointFile) -> Verdict {
    match file.label.loss {
        None | Some(Loss::Mended) => Verdict::Sound,
        Some(Loss::Empty) => Verdict::Empty,
        Some(Loss::Corrupt) => Verdict::Corrupt,
        Some(Loss::Old) => Verdict::Old,
    }
}

/// For each file, itself, its kin, and theirs.
fn families(files: &[PointFile]) -> Vec<BTreeSet<usize>> {
    let boots = Vec::from_iter(files.iter().map(boots));
    let with_kin = |family: BTreeSet<usize>| {
        let is_kin =
            |&at: &usize| family.iter().any(|&it| it == at || !boots[it].is_disjoint(&boots[at]));
        (0..files.len()).filter(is_kin).collect()
    };
    let family_of = |at| files.iter().fold(BTreeSet::from([at]), |family, _| with_kin(family));
    (0..files.len()).map(family_of).collect()
}

/// Whether a family has written values that are newer than any outside it.
fn has_news(files: &[PointFile], family: &BTreeSet<usize>) -> bool {
    let mut newest = BTreeMap::new();
    for at in (0..files.len()).filter(|at| !family.contains(at)) {
        for (name, version) in files[at].records.iter().flat_map(points) {
            newest.entry(name).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
    }
    let inside = family.iter().map(|&at| &files[at]).filter(|file| !boots(file).is_empty());
    let mut values = inside.flat_map(|file| &file.records).flat_map(points);
    values.any(|(name, version)| newest.get(name) < Some(&version))
}

fn is_sound(file: &PointFile) -> bool {
    own_verdict(file) == Verdict::Sound
}

fn boots(file: &PointFile) -> BTreeSet<u64> {
    let versions = file.records.iter().flat_map(points).map(|it| it.1);
    let of_writes = versions.filter(|it| it.1 < CONTROL).map(|it| it.2);
    let of_actions = file.records.iter().filter_map(|record| match record {
        Record::Action(_, Entry::Saved { action, .. }, _) => Some(action.stamp.boot().0),
        _ => None,
    });
    // Values from a backup, and inherited ones, name no boot.
    of_writes.chain(of_actions).filter(|&boot| boot != 0).collect()
}

/// The written points in a record.
fn points(record: &Record) -> impl Iterator<Item = (&Name, Version)> {
    values(record).into_iter().filter(|it| matches!(it.0, Name::Point(_)))
}

fn values(record: &Record) -> Vec<(&Name, Version)> {
    match record {
        Record::Shown(name, version, _) => vec![(name, *version)],
        Record::Pending(batch) | Record::Unsaved(batch) => {
            batch.values.iter().map(|it| (&it.0, batch.version)).collect()
        }
        _ => Vec::new(),
    }
}
