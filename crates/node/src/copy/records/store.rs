//! The segments on one copy's disk: its own, and as much of the others' as it has fetched.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use baton_api::Record;
use baton_files::disk::sync_entry;

use super::lock;
use super::segment::{self, Encoder, MOST_TEXT};
use crate::transport::{Holding, Lot, SegmentId};

/// A segment is ended at this length. Room is freed, and a list is made, a whole segment at a time.
const FULL: u32 = 128 << 10;
/// A frame is ended after this much text. With the largest write it stays well below [`LONGEST`].
const FRAME_TEXT: usize = 64 << 10;
/// No honest segment is longer.
const LONGEST: u32 = 1 << 20;
/// A file takes whole blocks.
const BLOCK: u64 = 4 << 10;

/// What the disk holds, for the threads that read it.
#[derive(Clone, Default)]
pub struct Index(Arc<Mutex<BTreeMap<SegmentId, Holding>>>);

pub struct Store {
    dir: PathBuf,
    /// For each lot.
    room: u64,
    life: u64,
    segments: u32,
    index: Index,
    /// The segment that we are writing in each lot.
    open: BTreeMap<Lot, (SegmentId, Encoder)>,
    /// Our segments that have been written since the last sync, and whether each is new.
    unsynced: BTreeMap<SegmentId, bool>,
}

impl Index {
    /// Newest first.
    pub fn all(&self) -> Vec<Holding> {
        let mut all: Vec<_> = lock(&self.0).values().copied().collect();
        all.sort_by_key(|holding| std::cmp::Reverse(age(holding)));
        all
    }
}

impl Store {
    pub fn new(dir: PathBuf, room: u64, life: u64, index: Index) -> Self {
        let (open, unsynced) = Default::default();
        Self { dir, room: room / 2, life, segments: 0, index, open, unsynced }
    }

    /// Finds what earlier lives have left. Whatever is damaged is cut off, and fetched again.
    pub fn load(&mut self) {
        for entry in fs::read_dir(&self.dir).into_iter().flatten().flatten() {
            let Some(segment) = entry.file_name().to_str().and_then(parse) else { continue };
            let Ok(bytes) = fs::read(entry.path()) else { continue };
            let mut holding = nothing_of(segment);
            for frame in segment::frames(&bytes) {
                holding = grown(holding, frame.len(), frame.first_ms, frame.last_ms);
            }
            let cut =
                || File::options().write(true).open(entry.path())?.set_len(holding.len.into());
            if holding.len > 0 && (holding.len as usize == bytes.len() || cut().is_ok()) {
                lock(&self.index.0).insert(segment, holding);
            } else {
                self.remove(segment);
            }
        }
        [Lot::Bulk, Lot::Main].into_iter().for_each(|lot| self.make_room(lot));
    }

    pub fn all(&self) -> Vec<Holding> {
        self.index.all()
    }

    pub fn holding(&self, segment: SegmentId) -> Holding {
        lock(&self.index.0).get(&segment).copied().unwrap_or(nothing_of(segment))
    }

    /// Writes the first of `records` as one frame, and leaves the rest. Gives where that frame begins.
    pub fn append(&mut self, lot: Lot, records: &mut &[Record]) -> io::Result<(SegmentId, u32)> {
        let (mut text, mut first_ms, mut last_ms) = (Vec::new(), u64::MAX, 0);
        while text.len() < FRAME_TEXT
            && let Some(record) = records.split_off_first()
        {
            serde_json::to_writer(&mut text, record).expect("a record is plain data");
            text.push(b'\n');
            (first_ms, last_ms) = (first_ms.min(record.unix_ms), last_ms.max(record.unix_ms));
        }
        // After an error it is not put back, since the stream has gone on and the file has not.
        let (segment, mut encoder) = self.take_open(lot);
        let (frame, before) = (encoder.frame(&text, first_ms, last_ms), self.holding(segment));
        self.write(before, &frame, first_ms, last_ms)?;
        self.unsynced.entry(segment).or_insert(before.len == 0);
        if self.holding(segment).len < FULL && encoder.taken() < MOST_TEXT / 4 {
            self.open.insert(lot, (segment, encoder));
        }
        Ok((segment, before.len))
    }

    /// Whether another copy has more of a segment than we do, and there is room for it.
    pub fn wants(&self, theirs: &Holding) -> bool {
        let lot = theirs.segment.lot;
        let is_ours = self.open.get(&lot).is_some_and(|(open, _)| *open == theirs.segment);
        if is_ours || theirs.len > LONGEST || theirs.len <= self.holding(theirs.segment).len {
            return false;
        }
        let index = lock(&self.index.0);
        let newer = index.values().filter(|it| it.segment.lot == lot && age(it) > age(theirs));
        newer.chain([theirs]).map(cost).sum::<u64>() <= self.room
    }

    /// Takes a piece of a segment, if it goes on from where ours ends. Nothing is synced: its author has it.
    pub fn extend(&mut self, of: &Holding, offset: u32, bytes: &[u8]) -> io::Result<()> {
        let ours = self.holding(of.segment);
        if !self.wants(of) || ours.len != offset || bytes.len() > (of.len - offset) as usize {
            return Ok(());
        }
        self.write(ours, bytes, of.first_ms, of.last_ms)
    }

    /// At most so many bytes of a segment. There are none past its end, or if it has gone.
    pub fn read(&mut self, segment: SegmentId, offset: u32, most: u16) -> Vec<u8> {
        let len = self.holding(segment).len.saturating_sub(offset).min(most.into());
        let mut bytes = vec![0; len as usize];
        let file = File::open(path(&self.dir, segment));
        let read = file.and_then(|file| file.read_exact_at(&mut bytes, offset.into()));
        let is_gone = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
        };
        if read.as_ref().is_err_and(is_gone) {
            self.remove(segment);
        }
        read.map_or(Vec::new(), |()| bytes)
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        for (segment, is_new) in std::mem::take(&mut self.unsynced) {
            let path = path(&self.dir, segment);
            File::open(&path)?.sync_data()?;
            if is_new {
                sync_entry(&path)?;
                sync_entry(&self.dir)?;
            }
        }
        Ok(())
    }

    fn take_open(&mut self, lot: Lot) -> (SegmentId, Encoder) {
        let is_intact = |(segment, _): &(SegmentId, _)| {
            let len = fs::metadata(path(&self.dir, *segment)).map(|file| file.len());
            len.is_ok_and(|len| len == u64::from(self.holding(*segment).len))
        };
        let open = self.open.get(&lot).is_some_and(is_intact);
        self.open.remove(&lot).filter(|_| open).unwrap_or_else(|| {
            self.segments += 1;
            (SegmentId { lot, life: self.life, number: self.segments }, Encoder::new())
        })
    }

    fn write(
        &mut self,
        held: Holding,
        bytes: &[u8],
        first_ms: u64,
        last_ms: u64,
    ) -> io::Result<()> {
        if held.len == 0 {
            fs::create_dir_all(&self.dir)?;
        }
        let mut options = File::options();
        let file =
            options.write(true).create(true).mode(0o640).open(path(&self.dir, held.segment))?;
        if file.metadata()?.len() < held.len.into() {
            self.remove(held.segment);
            return Err(io::Error::other("one of its files has been removed or cut"));
        }
        if let Err(error) = file.write_all_at(bytes, held.len.into()) {
            if held.len == 0 {
                self.remove(held.segment);
            }
            return Err(error);
        }
        lock(&self.index.0).insert(held.segment, grown(held, bytes.len(), first_ms, last_ms));
        self.make_room(held.segment.lot);
        Ok(())
    }

    fn make_room(&mut self, lot: Lot) {
        let mut taken = 0;
        for holding in self.all().iter().filter(|holding| holding.segment.lot == lot) {
            taken += cost(holding);
            if taken > self.room {
                self.remove(holding.segment);
            }
        }
    }

    fn remove(&mut self, segment: SegmentId) {
        lock(&self.index.0).remove(&segment);
        self.unsynced.remove(&segment);
        drop(fs::remove_file(path(&self.dir, segment)));
    }
}

pub fn path(dir: &Path, SegmentId { lot, life, number }: SegmentId) -> PathBuf {
    let lot = if lot == Lot::Bulk { "bulk" } else { "main" };
    dir.join(format!("{lot}-{life:016x}-{number}.records"))
}

fn parse(name: &str) -> Option<SegmentId> {
    let (lot, rest) = name.strip_suffix(".records")?.split_once('-')?;
    let (life, number) = rest.split_once('-')?;
    let lot = if lot == "bulk" { Lot::Bulk } else { Lot::Main };
    let segment =
        SegmentId { lot, life: u64::from_str_radix(life, 16).ok()?, number: number.parse().ok()? };
    (path(Path::new(""), segment) == Path::new(name)).then_some(segment)
}

fn nothing_of(segment: SegmentId) -> Holding {
    Holding { segment, len: 0, first_ms: u64::MAX, last_ms: 0 }
}

fn grown(holding: Holding, by: usize, first_ms: u64, last_ms: u64) -> Holding {
    let (first_ms, last_ms) = (holding.first_ms.min(first_ms), holding.last_ms.max(last_ms));
    Holding { len: holding.len + by as u32, first_ms, last_ms, ..holding }
}

/// The order in which segments are dropped, which is the same at every copy.
fn age(holding: &Holding) -> (u64, SegmentId) {
    (holding.last_ms, holding.segment)
}

fn cost(holding: &Holding) -> u64 {
    u64::from(holding.len).next_multiple_of(BLOCK)
}
