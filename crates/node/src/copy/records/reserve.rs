//! Room for records that is taken ahead, so that a full disk still has some: a file that never grows.
//!
//! Its first block says how far the copy is [sure of its records](Coverage). The rest is a ring of the archive's own
//! lines, which is empty while the archive takes them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use baton_api::Record;
use baton_files::disk::{checked, sync_entry};
use baton_os::directories::allocate;
use serde::{Deserialize, Serialize};

use super::damage::record_in;
use crate::transport::records::Coverage;

const NAME: &str = "records.reserve";
/// No write to the ring shares a block with the heading, which is within one sector and so is never torn.
const RING_BEGINS: u64 = 4_096;
const HEADING_BYTES: usize = 512;

pub struct Reserve {
    path: PathBuf,
    ring_bytes: u64,
    /// As the disk has it.
    heading: Heading,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Heading {
    coverage: Coverage,
    /// How many bytes the ring has been given since it was empty.
    given: u64,
    /// Up to this time, the archive itself had every record.
    archived_ms: u64,
}

impl Reserve {
    pub fn within(dir: &Path, ring_bytes: u64) -> Self {
        Self { path: dir.join(NAME), ring_bytes, heading: Heading::default() }
    }

    /// Reads what the last life has left: the records that the archive had not taken, oldest first.
    pub fn load(&mut self) -> Vec<Record> {
        let bytes = match fs::read(&self.path) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Vec::new(),
            Err(_) => Vec::new(),
        };
        let ring = bytes.get(RING_BEGINS as usize..).unwrap_or_default();
        // With no heading, any line may be needed. To have one twice does no harm.
        let unknown =
            Heading { coverage: Coverage::Cut(0), given: self.ring_bytes, archived_ms: 0 };
        self.heading = heading_in(&bytes).unwrap_or(unknown);
        let used = &ring[..ring.len().min(self.heading.given as usize)];
        let (newer, older) = used.split_at(used.len().min(self.end() as usize));
        [older, newer].concat().split(|&byte| byte == b'\n').filter_map(record_in).collect()
    }

    /// What a start would find.
    pub fn coverage(&self) -> Coverage {
        if self.heading.given > self.ring_bytes {
            return Coverage::Cut(self.heading.archived_ms);
        }
        self.heading.coverage
    }

    /// Adds whole lines, in the place of the oldest if need be, and syncs them.
    pub fn add(&mut self, text: &[u8]) -> io::Result<()> {
        let (file, mut heading) = (self.open()?, self.heading);
        if heading.given == 0 {
            heading.archived_ms = heading.coverage.until_ms();
        }
        let mut rest = text;
        while !rest.is_empty() {
            let position = heading.given % self.ring_bytes;
            let (piece, after) =
                rest.split_at(rest.len().min((self.ring_bytes - position) as usize));
            file.write_all_at(piece, RING_BEGINS + position)?;
            heading.given += piece.len() as u64;
            rest = after;
        }
        self.store(&file, heading)
    }

    /// Forgets its lines, which the archive now has.
    pub fn empty(&mut self) -> io::Result<()> {
        if self.heading.given == 0 {
            return Ok(());
        }
        self.store(&self.open()?, Heading { coverage: self.coverage(), given: 0, archived_ms: 0 })
    }

    pub fn note(&mut self, coverage: Coverage) -> io::Result<()> {
        self.store(&self.open()?, Heading { coverage, ..self.heading })
    }

    /// Where the next line goes.
    fn end(&self) -> u64 {
        self.heading.given % self.ring_bytes
    }

    /// It is opened each time, so that it comes back if anyone removes it.
    fn open(&self) -> io::Result<File> {
        let dir = self.path.parent().expect("it is within a directory");
        fs::create_dir_all(dir)?;
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o640)
            .open(&self.path)?;
        let length = RING_BEGINS + self.ring_bytes;
        if file.metadata()?.len() < length {
            // The heading is of use even where there is no room for the ring.
            file.write_all_at(&sector_of(self.heading), 0)?;
            _ = allocate(&file, length);
            sync_entry(&self.path)?;
            sync_entry(dir)?;
        }
        Ok(file)
    }

    fn store(&mut self, file: &File, heading: Heading) -> io::Result<()> {
        file.write_all_at(&sector_of(heading), 0)?;
        file.sync_data()?;
        self.heading = heading;
        Ok(())
    }
}

fn sector_of(heading: Heading) -> Vec<u8> {
    let text = serde_json::to_string(&heading).expect("a heading is plain data");
    let mut sector = checked::with_checksum(&text).into_bytes();
    sector.resize(HEADING_BYTES, 0);
    sector
}

fn heading_in(bytes: &[u8]) -> Option<Heading> {
    let line = str::from_utf8(bytes.split(|&byte| byte == 0).next()?).ok()?;
    serde_json::from_str(checked::text_in(line)?).ok()
}
