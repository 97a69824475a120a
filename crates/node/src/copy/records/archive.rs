//! The records that have left the log's memory: one JSON object a line, in `records.log` and the file before it.
//! Each call waits for the disk, so none is made on the point thread.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use baton_api::{Record, RecordQuery};
use rev_lines::RawRevLines;

use crate::copy::line_files::LineFiles;

const FILES: LineFiles = LineFiles { name: "records.log", bytes: 16 << 20, older: 1 };
/// More records than the log's memory can hold.
const LATEST: usize = 5_000;

#[derive(Clone)]
pub struct Archive(PathBuf);

/// The number and the time of the last record of each series that an archive has.
#[derive(Default)]
pub struct Reach(BTreeMap<String, (u64, u64)>);

impl Archive {
    pub fn within(dir: &Path) -> Self {
        Self(dir.into())
    }

    pub fn add(&self, records: &[Record]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let lines =
            records.iter().map(|it| serde_json::to_string(it).expect("a record is plain data"));
        FILES.append(&self.0, String::from_iter(lines.map(|line| line + "\n")).as_bytes())
    }

    /// The last that were added of those that a query asks for.
    pub fn find(&self, query: &RecordQuery) -> io::Result<Vec<Record>> {
        let mut found = Vec::new();
        self.read_back(|record| {
            if query.admits(&record) && !found.contains(&record) {
                found.push(record);
            }
            found.len() < query.count()
        })?;
        Ok(found)
    }

    /// A series that has long been quiet is added once more, and readers drop the repeats.
    pub fn reach(&self) -> io::Result<Reach> {
        let (mut reach, mut left) = (Reach::default(), LATEST);
        self.read_back(|record| {
            reach.0.entry(record.series).or_insert((record.number, record.unix_ms));
            left -= 1;
            left > 0
        })?;
        Ok(reach)
    }

    /// Until `take` says no. A line that a crash has torn is passed over.
    fn read_back(&self, mut take: impl FnMut(Record) -> bool) -> io::Result<()> {
        for path in FILES.newest_first(&self.0) {
            let file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            for line in RawRevLines::new(file) {
                if serde_json::from_slice(&line?).is_ok_and(|record| !take(record)) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl Reach {
    /// A reseed may give a number again, but hardly with an earlier time.
    pub fn lacks(&self, series: &str, number: u64, unix_ms: u64) -> bool {
        self.0.get(series).is_none_or(|&(last, at)| number > last || unix_ms > at)
    }

    pub fn extend_to(&mut self, record: &Record) {
        let (number, unix_ms) = self.0.entry(record.series.clone()).or_default();
        (*number, *unix_ms) = (record.number.max(*number), record.unix_ms.max(*unix_ms));
    }
}
