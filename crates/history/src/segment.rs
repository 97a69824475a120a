//! Some seconds of every point, as they are kept in a file or sent to another copy's history.
//!
//! ```text
//! MAGIC, the lengths of the next three, the runs, the index, the blocks
//! ```
//!
//! A segment has its own names and first values, so it means the same under any catalog and
//! whatever has become of its neighbours.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use baton_api::Run;

use crate::block;
use crate::code::{MAGIC, after_magic, damaged, pack, parse, unpack};
use crate::series::{AllSeries, Series, Source, extent};

const PREAMBLE: usize = MAGIC.len() + 3 * size_of::<u32>();
/// A block is read whole for the sake of one point. Smaller ones spend more on their code tables.
const SAMPLES_PER_BLOCK: usize = 3_000;
/// A name takes as long to read as this many samples.
const SAMPLES_PER_NAME: usize = 8;

/// Each block's first name, and its length.
type Index<Name> = Vec<(Name, u32)>;
/// Names in order, or every point.
type Wanted<'a> = Option<&'a [String]>;

pub struct Segment {
    place: Place,
    runs: Vec<Run>,
    index: Range<u64>,
    size: u64,
    is_damaged: AtomicBool,
    is_discarded: AtomicBool,
}

enum Place {
    /// It is opened for each read, since there may be more segments than a process can keep open.
    File(PathBuf),
    Memory(Vec<u8>),
}

/// All that a source has of the `wanted` points, or of every point.
pub fn encode(source: &dyn Source, wanted: Option<&[String]>) -> io::Result<Vec<u8>> {
    let (mut index, mut blocks) = (Index::new(), Vec::new());
    let mut all = source.series(wanted).peekable();
    while all.peek().is_some() {
        let (mut members, mut weight) = (Vec::new(), 0);
        while let Some(series) = all.next_if(|_| weight < SAMPLES_PER_BLOCK).transpose()? {
            weight += SAMPLES_PER_NAME + series.samples.len();
            members.push(series);
        }
        let block = block::encode(&members, extent(source.runs()).start);
        index.push((members[0].name.clone(), block.len() as u32));
        blocks.extend(block);
    }
    let (runs, index) = (pack(&source.runs()), pack(&index));
    let lengths = [&runs, &index, &blocks].map(|part| (part.len() as u32).to_le_bytes());
    Ok([MAGIC, lengths.as_flattened(), &runs, &index, &blocks].concat())
}

impl Segment {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Self::new(fs::metadata(&path)?.len(), Place::File(path))
    }

    pub fn in_memory(bytes: Vec<u8>) -> io::Result<Self> {
        Self::new(bytes.len() as u64, Place::Memory(bytes))
    }

    fn new(size: u64, place: Place) -> io::Result<Self> {
        let (is_damaged, is_discarded) = Default::default();
        let mut segment =
            Self { place, runs: Vec::new(), index: 0..0, size, is_damaged, is_discarded };
        let preamble = segment.read(0..PREAMBLE as u64)?;
        let lengths = after_magic(&preamble)?.as_chunks().0;
        let [runs, index, blocks] = [0, 1, 2].map(|at| u64::from(u32::from_le_bytes(lengths[at])));
        let runs_end = PREAMBLE as u64 + runs;
        segment.runs = parse(&unpack(&segment.read(PREAMBLE as u64..runs_end)?)?)?;
        segment.index = runs_end..runs_end + index;
        let is_sound = !segment.runs.is_empty() && Run::are_in_order(&segment.runs);
        if is_sound && segment.index.end + blocks == size { Ok(segment) } else { Err(damaged()) }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Whether a read has found that its file is gone, cannot be read, or is not what was written.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Reads all of a damaged one again, since a disk may recover and a file may be put back.
    pub fn try_again(&self) {
        if self.is_damaged() && self.series(None).all(|series| series.is_ok()) {
            self.is_damaged.store(false, Relaxed);
        }
    }

    /// Has its file removed once nobody reads it.
    pub fn discard(&self) {
        self.is_discarded.store(true, Relaxed);
    }

    /// Where the blocks lie that may hold any of the `wanted`, each with those that it may hold.
    fn blocks_with<'a>(&self, mut wanted: Wanted<'a>) -> io::Result<Vec<(Range<u64>, Wanted<'a>)>> {
        if wanted.is_some_and(<[_]>::is_empty) {
            return Ok(Vec::new());
        }
        let (index, mut blocks, mut end) =
            (unpack(&self.read(self.index.clone())?)?, Vec::new(), self.size);
        for (first, length) in parse::<Index<&str>>(&index)?.into_iter().rev() {
            let start = end.checked_sub(length.into()).ok_or_else(damaged)?;
            let its = wanted
                .as_mut()
                .and_then(|rest| rest.split_off(rest.partition_point(|it| **it < *first)..));
            blocks.extend(its.is_none_or(|names| !names.is_empty()).then_some((start..end, its)));
            end = start;
        }
        blocks.reverse();
        Ok(blocks)
    }

    fn block(&self, (place, wanted): (Range<u64>, Wanted)) -> io::Result<Vec<Series>> {
        block::decode(&self.read(place)?, extent(&self.runs).start, wanted)
    }

    fn read(&self, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
        match &self.place {
            _ if end > self.size => Err(damaged()),
            Place::Memory(bytes) => Ok(bytes[start as usize..end as usize].to_vec()),
            Place::File(path) => {
                let mut bytes = vec![0; (end - start) as usize];
                File::open(path)?.read_exact_at(&mut bytes, start).map(|()| bytes)
            }
        }
    }

    fn each<T>(&self, result: io::Result<Vec<T>>) -> Vec<io::Result<T>> {
        match result {
            Ok(items) => items.into_iter().map(Ok).collect(),
            Err(error) => {
                self.is_damaged.store(true, Relaxed);
                vec![Err(error)]
            }
        }
    }
}

impl Source for Segment {
    fn runs(&self) -> &[Run] {
        &self.runs
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        let places = self.each(self.blocks_with(wanted)).into_iter();
        Box::new(places.flat_map(move |place| self.each(place.and_then(|it| self.block(it)))))
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if let (Place::File(path), true) = (&self.place, *self.is_discarded.get_mut()) {
            // One that stays is found at the next start, and discarded again.
            drop(fs::remove_file(path));
        }
    }
}
