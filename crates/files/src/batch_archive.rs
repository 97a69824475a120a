//! The records of ended batches, which a copy keeps for good: one file of gzipped JSON for each.
//!
//! A file never changes, and its name says all that another copy needs to know to tell whether it lacks it.
//! See `journal/decisions/ended-batches-are-kept.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

use baton_api::{BatchRecord, KeptBatch, MissingBatches};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use crate::disk::sync_entry;

const SEED: &str = "batches.json";
const ENDING: &str = ".json.gz";
const ENDING_IF_DAMAGED: &str = ".json.damaged";
/// No record is nearly so large.
const MOST_TEXT: u64 = 64 << 20;

/// Names one batch at every copy. A line that is made from an old backup can give a number twice, but not at one time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// When it began, since 1970, or 0 if its record has lost that.
    pub began_ms: u64,
    /// Its unit's name.
    pub unit: String,
    /// Its number there.
    pub number: u32,
}

/// How much of a batch a file has. A higher one takes the place of a lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// The number of its last line. A device that answers late can add one after the batch's end.
    pub last_line: u64,
    /// Whether its copy had all of the line's records of that time.
    pub is_final: bool,
}

/// Any thread may use it. None holds its lock while it waits for the disk.
#[derive(Debug)]
pub struct BatchArchive {
    dir: PathBuf,
    /// It is `None` until the directory has been read.
    index: Mutex<Option<BTreeMap<BatchId, Edition>>>,
    /// Those whose files have been set aside, and of which it has no sound one.
    damaged: Mutex<BTreeSet<BatchId>>,
    /// Held by whoever changes the directory, or reads all of it.
    writing: Mutex<()>,
    /// How often it has found a file gone or damaged, and how often it had when it was last level with the others.
    losses: AtomicU64,
    losses_made_good: AtomicU64,
}

impl BatchId {
    /// That of the batch of this record.
    pub fn of(record: &BatchRecord) -> Self {
        let (began_ms, number) = (record.batch.began_ms.unwrap_or(0), record.batch.number);
        Self { began_ms, unit: record.unit.clone(), number }
    }

    /// The name of its file, less the ending. It also serves clients as a bookmark.
    pub fn name(&self, edition: Edition) -> String {
        let grade = if edition.is_final { "final" } else { "draft" };
        format!("{}.{}.{}.{}.{grade}", self.unit, self.number, self.began_ms, edition.last_line)
    }

    /// What such a name stands for.
    pub fn parse(name: &str) -> Option<(Self, Edition)> {
        let [unit, number, began_ms, last_line, grade] = Vec::from_iter(name.split('.'))[..] else {
            return None;
        };
        let id = Self {
            began_ms: began_ms.parse().ok()?,
            unit: unit.into(),
            number: number.parse().ok()?,
        };
        let edition = Edition { last_line: last_line.parse().ok()?, is_final: grade == "final" };
        (id.is_sound() && id.name(edition) == name).then_some((id, edition))
    }

    fn is_sound(&self) -> bool {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        (1..=128).contains(&self.unit.len()) && self.unit.bytes().all(is_allowed)
    }
}

/// A file's bytes.
pub fn pack(record: &BatchRecord) -> Vec<u8> {
    let mut packer = GzEncoder::new(Vec::new(), Compression::default());
    let text = serde_json::to_vec(record).expect("a record is plain data");
    packer.write_all(&text).and_then(|()| packer.finish()).expect("memory takes any bytes")
}

/// The record in those, if they are undamaged and of this batch.
pub fn unpack(id: &BatchId, packed: &[u8]) -> Option<BatchRecord> {
    let mut text = Vec::new();
    GzDecoder::new(packed).take(MOST_TEXT).read_to_end(&mut text).ok()?;
    serde_json::from_slice(&text).ok().filter(|record| BatchId::of(record) == *id)
}

impl BatchArchive {
    /// The one beside a copy's other records. This touches no disk.
    pub fn within(changes: &Path) -> Self {
        let (index, damaged, writing, losses, losses_made_good) = Default::default();
        Self { dir: changes.join("batches"), index, damaged, writing, losses, losses_made_good }
    }

    /// Leaves the batches of a backup in a new copy's data directory, which is all that goes with it to any host.
    pub fn seed(data: &Path, batches: &[KeptBatch]) -> anyhow::Result<()> {
        let text = serde_json::to_string(batches).expect("they are plain data");
        crate::disk::create(&data.join(SEED), &text, crate::disk::PUBLIC)
    }

    /// Takes those in, if there are any. They share one sync, and their file goes only after that.
    pub fn take_seed(&self, data: &Path) -> io::Result<()> {
        let seed = data.join(SEED);
        let batches: Vec<KeptBatch> = match fs::read(&seed) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            text => serde_json::from_slice(&text?)?,
        };
        let _turn = lock(&self.writing);
        fs::create_dir_all(&self.dir)?;
        for KeptBatch { name, packed, .. } in batches {
            let (id, edition) = BatchId::parse(&name).ok_or(io::ErrorKind::InvalidData)?;
            fs::write(self.path(&id, edition), packed)?;
        }
        rustix::fs::syncfs(File::open(&self.dir)?)?;
        fs::remove_file(&seed)?;
        sync_entry(&seed)
    }

    /// Finds out which files there are. Someone may have added or removed some.
    pub fn read_directory(&self) -> io::Result<()> {
        let (_turn, mut index) = (lock(&self.writing), BTreeMap::new());
        let mut damaged = BTreeSet::new();
        match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            entries => {
                for entry in entries? {
                    let name = entry?.file_name();
                    let with = |ending| BatchId::parse(name.to_str()?.strip_suffix(ending)?);
                    if let Some((id, edition)) = with(ENDING) {
                        let best = index.entry(id).or_insert(edition);
                        *best = edition.max(*best);
                    } else if let Some((id, _)) = with(ENDING_IF_DAMAGED) {
                        damaged.insert(id);
                    }
                }
            }
        }
        damaged.retain(|id| !index.contains_key(id));
        *lock(&self.damaged) = damaged;
        let mut present = lock(&self.index);
        if present.iter().flatten().any(|(id, edition)| index.get(id) < Some(edition)) {
            self.losses.fetch_add(1, SeqCst);
        }
        *present = Some(index);
        Ok(())
    }

    /// Whether that has been done.
    pub fn is_open(&self) -> bool {
        lock(&self.index).is_some()
    }

    /// How often it has found a file gone or damaged.
    pub fn losses(&self) -> u64 {
        self.losses.load(SeqCst)
    }

    /// It has had all that the other copies have, since so many losses.
    pub fn note_level(&self, losses: u64) {
        self.losses_made_good.store(losses, SeqCst);
    }

    /// Whether it has lost a file since then.
    pub fn is_in_doubt(&self) -> bool {
        self.losses_made_good.load(SeqCst) != self.losses()
    }

    /// How many batches it has only damaged files of, and the oldest of them.
    pub fn damaged(&self) -> Option<(usize, BatchId)> {
        let damaged = lock(&self.damaged);
        Some((damaged.len(), damaged.first()?.clone()))
    }

    /// Those, and any others that a unit's numbers leave out, such as one whose file was removed.
    pub fn missing(&self) -> Vec<MissingBatches> {
        // By unit and number: whether it has a sound file.
        let mut units = BTreeMap::<String, BTreeMap<u32, bool>>::new();
        for id in lock(&self.damaged).iter() {
            units.entry(id.unit.clone()).or_default().insert(id.number, false);
        }
        for (id, _) in lock(&self.index).iter().flatten() {
            units.entry(id.unit.clone()).or_default().insert(id.number, true);
        }
        let mut all = Vec::new();
        for (unit, numbers) in units {
            let (mut first, mut last) = (numbers.keys().next().copied().unwrap_or(0), 0);
            for (number, is_sound) in numbers {
                last = number;
                if !is_sound {
                    continue;
                }
                if first < number {
                    all.push(MissingBatches { unit: unit.clone(), first, last: number - 1 });
                }
                first = number.saturating_add(1);
            }
            if first <= last {
                all.push(MissingBatches { unit, first, last });
            }
        }
        all
    }

    /// Whether it has no file of this batch, or only a poorer one.
    pub fn lacks(&self, id: &BatchId, edition: Edition) -> bool {
        lock(&self.index)
            .as_ref()
            .and_then(|index| index.get(id))
            .is_none_or(|&ours| ours < edition)
    }

    /// Up to so many of the `wanted` batches that began before this one, or of all. The newest is first.
    pub fn list(
        &self,
        before: Option<&BatchId>,
        most: usize,
        mut wanted: impl FnMut(&BatchId) -> bool,
    ) -> Vec<(BatchId, Edition)> {
        let index = lock(&self.index);
        let end = before.map_or(Bound::Unbounded, Bound::Excluded);
        let all = index.iter().flat_map(|index| index.range((Bound::Unbounded, end)).rev());
        all.filter(|(id, _)| wanted(id)).take(most).map(|(id, it)| (id.clone(), *it)).collect()
    }

    /// It is the same at two copies that have the same files.
    pub fn digest(&self) -> u64 {
        let index = lock(&self.index);
        let names = index.iter().flatten().map(|(id, &edition)| id.name(edition));
        names.fold(0, |all, name| {
            all.wrapping_add(baton_model::fingerprint_of_bytes(name.as_bytes()))
        })
    }

    /// Syncs a file, unless one as good is there.
    pub fn add(&self, id: &BatchId, edition: Edition, packed: &[u8]) -> io::Result<()> {
        if !id.is_sound() {
            return Err(io::Error::other("that is no unit's name"));
        }
        if !self.is_open() {
            self.read_directory()?;
        }
        let _turn = lock(&self.writing);
        if !self.lacks(id, edition) {
            return Ok(());
        }
        if !self.dir.is_dir() {
            fs::create_dir_all(&self.dir)?;
            sync_entry(&self.dir)?;
        }
        let (draft, path) = (self.dir.join("next"), self.path(id, edition));
        let mut file = File::create(&draft)?;
        file.write_all(packed)?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        sync_entry(&path)?;
        lock(&self.damaged).remove(id);
        let replaced = lock(&self.index).get_or_insert_default().insert(id.clone(), edition);
        if let Some(replaced) = replaced {
            // One that stays does no harm.
            _ = fs::remove_file(self.path(id, replaced));
        }
        Ok(())
    }

    /// A batch's best file, and its record. One that is damaged is set aside, so that it is fetched again.
    pub fn read(&self, id: &BatchId) -> io::Result<(Edition, Vec<u8>, BatchRecord)> {
        loop {
            let edition = lock(&self.index).as_ref().and_then(|index| index.get(id).copied());
            let edition = edition.ok_or(io::ErrorKind::NotFound)?;
            let path = self.path(id, edition);
            let packed = match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                packed => Some(packed?),
            };
            if let Some(packed) = packed {
                if let Some(record) = unpack(id, &packed) {
                    return Ok((edition, packed, record));
                }
                tracing::error!("{} is damaged, and is set aside", path.display());
                fs::rename(&path, self.dir.join(id.name(edition) + ENDING_IF_DAMAGED))?;
                lock(&self.damaged).insert(id.clone());
            }
            // A better one may just have replaced it.
            let mut index = lock(&self.index);
            if let Some(index) = index.as_mut().filter(|index| index.get(id) == Some(&edition)) {
                self.losses.fetch_add(1, SeqCst);
                index.remove(id);
            }
        }
    }

    fn path(&self, id: &BatchId, edition: Edition) -> PathBuf {
        self.dir.join(id.name(edition) + ENDING)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use baton_api::Batch;

    use super::*;

    #[test]
    fn each_batch_that_is_damaged_or_lies_between_others_is_missing_until_it_is_put_back() {
        let edition = Edition { last_line: 9, is_final: true };
        let records = Vec::from_iter((3..8).map(|number| BatchRecord {
            line_name: "l".into(),
            unit: "K".into(),
            is_whole: true,
            batch: Batch { number, began_ms: Some(number.into()), ..Batch::default() },
            lines: Vec::new(),
        }));
        let numbers = |archive: &BatchArchive| {
            Vec::from_iter(archive.missing().into_iter().flat_map(|it| it.first..=it.last))
        };
        // A bit for each batch that is damaged. The middle one is removed instead.
        for spoilt in 0..32 {
            let dir = tempfile::tempdir().unwrap();
            let (archive, mut expected) = (BatchArchive::within(dir.path()), Vec::new());
            fs::create_dir(&archive.dir).unwrap();
            for (nth, record) in records.iter().enumerate() {
                let path = archive.path(&BatchId::of(record), edition);
                if spoilt >> nth & 1 == 0 {
                    fs::write(path, pack(record)).unwrap();
                    continue;
                }
                expected.push(record.batch.number);
                if nth != 2 {
                    fs::write(path, "damaged").unwrap();
                }
            }
            archive.read_directory().unwrap();
            for record in &records {
                _ = archive.read(&BatchId::of(record));
            }
            assert_eq!(numbers(&archive), expected);
            let restarted = BatchArchive::within(dir.path());
            restarted.read_directory().unwrap();
            assert_eq!(numbers(&restarted), expected);
            assert_eq!(restarted.damaged().is_some(), spoilt & !4 != 0);
            for record in &records {
                fs::write(restarted.path(&BatchId::of(record), edition), pack(record)).unwrap();
            }
            restarted.read_directory().unwrap();
            assert_eq!((numbers(&restarted), restarted.damaged()), (vec![], None));
        }
    }
}
