//! A copy's records: one JSON object a line, in `records.log` and the file before it. A record is added once, and
//! never changed. They come in any order, so an index in memory sorts them.
//!
//! Most calls wait for the disk, so only the [archivist](super::archivist) makes them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use baton_api::{Record, RecordQuery};
use baton_model::fingerprint_of_bytes;
use baton_os::random;

use super::damage::{PastBadSectors, line_of, record_in, sealed};
use super::order::{listed_times, newest_first, present_ms};
use super::recent::Recent;
use super::reserve::Reserve;
use crate::copy::line_files::{LineFiles, replace_file};
use crate::transport::records::{Coverage, RecordId};

/// The reserve has this part of a file's size.
const RESERVE_SHARE: u64 = 8;
const LONGEST_LINE: u32 = 128 << 10;

pub struct Archive {
    dir: PathBuf,
    files: LineFiles,
    index: Index,
    unwritten: BTreeMap<RecordId, String>,
    /// Those, in the order in which they came.
    arrivals: Vec<RecordId>,
    unwritten_bytes: usize,
    reserve: Reserve,
    /// How many of the arrivals it has been given.
    reserved: usize,
    coverage: Coverage,
    /// Whether the last write failed.
    is_stuck: bool,
    /// It is told of every record that is added or read.
    recent: Arc<Mutex<Recent>>,
}

struct Index {
    /// New whenever a position may have come to mean another record.
    edition: u64,
    /// Oldest first.
    parts: Vec<Part>,
    /// In the order of the files. A record's *position* is its place here.
    lines: Vec<Line>,
    /// Positions, in the order of their ids.
    sorted: Vec<u32>,
    /// The others' records from before this time are not wanted.
    horizon_ms: u64,
}

struct Part {
    file: File,
    inode: u64,
    /// How much of it is in the index.
    length: u32,
}

/// Flat, since there may be 200,000.
#[derive(Clone, Copy)]
struct Line {
    unix_ms: u64,
    digest: u32,
    /// As if the files were one.
    offset: u32,
}

impl RecordId {
    fn of(record: &Record) -> Self {
        let series = fingerprint_of_bytes(record.series.as_bytes());
        Self(record.unix_ms, series.wrapping_add(record.number) as u32)
    }
}

impl Line {
    fn id(&self) -> RecordId {
        RecordId(self.unix_ms, self.digest)
    }
}

impl Archive {
    /// It keeps at least so many `bytes`, and knows of none until it has [looked](Self::follow_files).
    pub fn within(dir: PathBuf, bytes: u64, recent: Arc<Mutex<Recent>>) -> Self {
        let files = LineFiles { name: "records.log", bytes, older: 1 };
        Self {
            reserve: Reserve::within(&dir, bytes / RESERVE_SHARE),
            reserved: 0,
            coverage: Coverage::default(),
            dir,
            files,
            index: Index::new(),
            unwritten: BTreeMap::new(),
            arrivals: Vec::new(),
            unwritten_bytes: 0,
            is_stuck: false,
            recent,
        }
    }

    /// Takes up what the last life has left in the reserve.
    pub fn recover(&mut self) {
        for record in self.reserve.load() {
            self.add(&record);
        }
        (self.reserved, self.coverage) = (self.arrivals.len(), self.reserve.coverage());
    }

    /// Takes a record for the next [write](Self::write), unless it has one of that id.
    pub fn add(&mut self, record: &Record) {
        let id = RecordId::of(record);
        if self.has(id) {
            return;
        }
        if self.is_stuck && self.unwritten_bytes as u64 >= self.files.bytes {
            self.drop_older_unwritten();
        }
        tell(&self.recent, record);
        let line = line_of(record);
        self.unwritten_bytes += line.len();
        self.unwritten.insert(id, line);
        self.arrivals.push(id);
    }

    /// Memory has no more room than a file. They must come back from the other copies, or be named by a gap.
    fn drop_older_unwritten(&mut self) {
        let count = self.arrivals.len() / 2;
        for id in self.arrivals.drain(..count) {
            self.unwritten_bytes -= self.unwritten.remove(&id).map_or(0, |line| line.len());
        }
        self.reserved = self.reserved.saturating_sub(count);
        self.index.edition = random::number();
        self.lose_coverage();
    }

    pub fn coverage(&self) -> Coverage {
        self.coverage
    }

    /// Says that records have been dropped before they reached the disk.
    pub fn lose_coverage(&mut self) {
        let until_ms = self.coverage.until_ms().min(self.reserve.coverage().until_ms());
        self.coverage = Coverage::Cut(until_ms);
    }

    /// Says that whatever it lacked has been fetched, or named by a gap.
    pub fn regain_coverage(&mut self) {
        self.coverage = Coverage::Whole;
    }

    /// Tells the next start how far to trust this disk. With `sure_ms`, it has been given every record up to then.
    pub fn note_coverage(&mut self, sure_ms: Option<u64>, is_closing: bool) -> io::Result<()> {
        let (noted_ms, is_on_disk) = (self.reserve.coverage().until_ms(), self.is_all_on_disk());
        let until_ms = match sure_ms {
            Some(sure_ms) if is_on_disk && self.coverage == Coverage::Whole => sure_ms,
            _ => noted_ms.min(self.coverage.until_ms()),
        };
        let is_orderly = is_closing && is_on_disk && !matches!(self.coverage, Coverage::Cut(_));
        self.reserve.note(if is_orderly {
            Coverage::Closed(until_ms)
        } else {
            Coverage::Cut(until_ms)
        })
    }

    fn is_all_on_disk(&self) -> bool {
        self.reserved == self.arrivals.len()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Writes and syncs what has been added. After a failure, that waits in the reserve for the next try.
    pub fn write(&mut self) -> io::Result<()> {
        let owed = self.arrivals.iter().filter(|&&it| !self.index.has(it));
        let text = String::from_iter(owed.map(|it| self.unwritten[it].as_str()));
        // A write that failed may have left whole lines, which are yet to be synced.
        if !self.arrivals.is_empty()
            && let Err(error) = self.files.append(&self.dir, text.as_bytes())
        {
            self.is_stuck = true;
            return self.write_to_reserve().and(Err(error));
        }
        (self.unwritten, self.arrivals, self.unwritten_bytes, self.is_stuck) = Default::default();
        self.reserved = 0;
        self.reserve.empty()?;
        self.follow_files()
    }

    /// Syncs what has been added where a full disk still takes it.
    pub fn write_to_reserve(&mut self) -> io::Result<()> {
        if self.is_all_on_disk() {
            return Ok(());
        }
        let lines = self.arrivals[self.reserved..].iter().map(|id| self.unwritten[id].as_str());
        self.reserve.add(String::from_iter(lines).as_bytes())?;
        self.reserved = self.arrivals.len();
        Ok(())
    }

    /// Indexes what the files have gained, or all of them if one has been moved, cut short or replaced.
    pub fn follow_files(&mut self) -> io::Result<()> {
        let mut found = Vec::new();
        for path in self.files.newest_first(&self.dir).into_iter().rev() {
            match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => found.push(file.and_then(|file| Ok((file.metadata()?, file)))?),
            }
        }
        let parts = &self.index.parts;
        let has_only_grown = parts.len() == found.len()
            && parts
                .iter()
                .zip(&found)
                .all(|(part, (now, _))| part.inode == now.ino() && now.len() >= part.length.into());
        let is_full = found.first().is_some_and(|it| it.0.len() >= self.files.bytes);
        if has_only_grown {
            return self.index.read_on(&self.recent);
        }
        self.index = Index::new();
        for (metadata, file) in found {
            self.index.parts.push(Part { file, inode: metadata.ino(), length: 0 });
            self.index.read_on(&self.recent)?;
            if is_full && self.index.parts.len() == 1 {
                self.index.horizon_ms = self.index.middle_ms();
            }
        }
        Ok(())
    }

    /// The newest of those that a query asks for, newest first.
    pub fn find(&mut self, query: &RecordQuery) -> io::Result<Vec<Record>> {
        let ids = self.ids_from(0).chain(self.arrivals.iter().copied());
        let mut times = listed_times(ids.map(|it| it.0));
        let of_unwritten = times.split_off(self.index.lines.len());
        let mut positions = self.index.sorted.clone();
        positions.sort_by_key(|&it| times[it as usize]);
        let mut found = Vec::<(u64, Record)>::new();
        for position in positions.into_iter().rev() {
            let (listed, unix_ms) =
                (times[position as usize], self.index.lines[position as usize].unix_ms);
            let last = found.get(query.count() - 1);
            if last.is_some_and(|last| (last.0, last.1.unix_ms) > (listed, unix_ms)) {
                break;
            }
            if query.spans(unix_ms) {
                found.extend(
                    self.at(position)?.filter(|it| query.admits(it)).map(|it| (listed, it)),
                );
            }
        }
        for (listed, id) in of_unwritten.into_iter().zip(&self.arrivals) {
            let line = &self.unwritten[id];
            found.extend(
                record_in(line.as_bytes()).filter(|it| query.admits(it)).map(|it| (listed, it)),
            );
        }
        Ok(newest_first(found).into_iter().take(query.count()).collect())
    }

    /// Gives a checksum to each line that release 0.2.0 has left without one.
    pub fn seal(&self) -> io::Result<()> {
        for path in self.files.newest_first(&self.dir).iter().filter(|it| it.is_file()) {
            if let Some(text) = sealed(File::open(path)?)? {
                replace_file(&path.canonicalize()?, &text)?;
            }
        }
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn has_synced(&self, record: &Record) -> bool {
        let id = RecordId::of(record);
        self.index.has(id) && !self.unwritten.contains_key(&id)
    }

    /// The record at this position. If it has been damaged, the files are indexed anew at the next look.
    fn at(&mut self, position: u32) -> io::Result<Option<Record>> {
        self.index.at(position as usize).inspect_err(|_| self.index = Index::new())
    }

    pub fn edition(&self) -> u64 {
        self.index.edition
    }

    /// Those on disk, from this position on.
    fn ids_from(&self, position: u32) -> impl Iterator<Item = RecordId> {
        self.index.lines.iter().skip(position as usize).map(Line::id)
    }

    /// The same, followed by those that the disk refuses, in the positions that they will have.
    pub fn ids_to_lend(&self, position: u32) -> impl Iterator<Item = RecordId> {
        let beyond = (position as usize).saturating_sub(self.index.lines.len());
        self.ids_from(position).chain(self.stuck().skip(beyond))
    }

    /// The record that has this position among [those](Self::ids_to_lend).
    pub fn lend(&mut self, position: u32) -> io::Result<Option<Record>> {
        let Some(beyond) = (position as usize).checked_sub(self.index.lines.len()) else {
            return self.at(position);
        };
        Ok(self.stuck().nth(beyond).and_then(|id| record_in(self.unwritten[&id].as_bytes())))
    }

    fn stuck(&self) -> impl Iterator<Item = RecordId> {
        let waiting = if self.is_stuck { &self.arrivals[..] } else { &[] };
        waiting.iter().copied().filter(|&id| !self.index.has(id))
    }

    /// Whether its size may have cost it any record.
    pub fn has_dropped_any(&self) -> bool {
        self.index.parts.len() > 1
    }

    /// Whether to fetch a record. A full archive leaves out the oldest, or it would fetch back what it has dropped.
    pub fn wants(&self, id: RecordId) -> bool {
        id.0 >= self.index.horizon_ms && !self.has(id)
    }

    fn has(&self, id: RecordId) -> bool {
        self.index.has(id) || self.unwritten.contains_key(&id)
    }
}

fn tell(recent: &Mutex<Recent>, record: &Record) {
    recent.lock().expect("a panic ends the process").learn(record, present_ms());
}

impl Index {
    fn new() -> Self {
        let (parts, lines, sorted, horizon_ms) = Default::default();
        Self { edition: random::number(), parts, lines, sorted, horizon_ms }
    }

    fn has(&self, id: RecordId) -> bool {
        self.sorted.binary_search_by_key(&id, |&it| self.lines[it as usize].id()).is_ok()
    }

    /// The median, which a few records from a wrong clock do not move.
    fn middle_ms(&self) -> u64 {
        let (time, present) = (|it: &u32| self.lines[*it as usize].unix_ms, present_ms());
        let past = &self.sorted[..self.sorted.partition_point(|it| time(it) <= present)];
        past.get(past.len() / 2).map_or(0, time)
    }

    fn length(&self) -> u32 {
        self.parts.iter().map(|it| it.length).sum()
    }

    /// Of two lines with one id, the first counts.
    fn read_on(&mut self, recent: &Mutex<Recent>) -> io::Result<()> {
        let (known, result) = (self.lines.len(), self.read_lines(recent));
        let Self { lines, sorted, .. } = self;
        if lines.len() > known {
            sorted.extend(known as u32..lines.len() as u32);
            sorted.sort_by_key(|&it| lines[it as usize].id());
            sorted.dedup_by_key(|it| lines[*it as usize].id());
        }
        result
    }

    /// Those that the newest file has gained. One that is torn or damaged is passed over.
    fn read_lines(&mut self, recent: &Mutex<Recent>) -> io::Result<()> {
        let (mut offset, mut text) = (self.length(), Vec::new());
        let Some(Part { file, length, .. }) = self.parts.last_mut() else { return Ok(()) };
        let unread =
            file.metadata()?.len().saturating_sub(file.seek(SeekFrom::Start((*length).into()))?);
        let mut reader =
            BufReader::new(PastBadSectors(file).take(unread.min((u32::MAX - offset).into())));
        while reader.read_until(b'\n', &mut text)? > 0 && text.ends_with(b"\n") {
            if let Some(record) = record_in(&text) {
                tell(recent, &record);
                let RecordId(unix_ms, digest) = RecordId::of(&record);
                self.lines.push(Line { unix_ms, digest, offset });
            }
            offset += text.len() as u32;
            *length += text.len() as u32;
            text.clear();
        }
        Ok(())
    }

    fn at(&self, position: usize) -> io::Result<Option<Record>> {
        let Some(line) = self.lines.get(position) else { return Ok(None) };
        let end = self.lines.get(position + 1).map_or(self.length(), |next| next.offset);
        let (part, offset) = match line.offset.checked_sub(self.parts[0].length) {
            Some(offset) => (&self.parts[1], offset),
            None => (&self.parts[0], line.offset),
        };
        let mut text = vec![0; LONGEST_LINE.min(end - line.offset) as usize];
        part.file.read_exact_at(&mut text, offset.into())?;
        record_in(&text)
            .filter(|it| RecordId::of(it) == line.id())
            .map(Some)
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}
