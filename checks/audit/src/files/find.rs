//! Finds the files of records, and sorts them by line.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::read::Lines;
use super::{FileError, Options};
use crate::{DeviceEvent, LogEvent, LogRecord, Name, Record, Time};

/// The line of a log that has no `start` record.
const UNNAMED_LINE: &str = "unnamed";

/// How a source's clock relates to the audit's.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clock {
    /// What to add to its times.
    pub offset_ns: i64,
    /// How wrong they may still be, either way.
    pub error_ns: u64,
}

impl Clock {
    /// The file that states the clock of every file in and under its directory.
    pub const FILE_NAME: &str = "clock.json";

    /// One of the source's times, on the audit's clock.
    pub fn correct(self, t: Time) -> Time {
        if t == Time::NEVER { t } else { Time(t.0.saturating_add_signed(self.offset_ns)) }
    }

    /// How wrong a corrected time may be, either way.
    pub fn error(self) -> Duration {
        Duration::from_nanos(self.error_ns)
    }
}

pub(super) struct Source {
    pub path: PathBuf,
    pub clock: Clock,
    pub author: Author,
}

/// Whose record a file begins as.
#[derive(Clone)]
pub(super) enum Author {
    Client,
    Gateway(Name),
    Device(Name),
}

#[derive(Default)]
pub(super) struct Found {
    pub lines: BTreeMap<Name, Vec<Source>>,
    pub flaws: Vec<String>,
}

pub(super) fn sources(paths: &[impl AsRef<Path>], options: &Options) -> Result<Found, FileError> {
    let mut files = BTreeSet::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let path = path.canonicalize().map_err(FileError::at(path))?;
        if path.is_dir() { collect(&path, &mut files)? } else { _ = files.insert(path) }
    }
    let mut found = Found::default();
    let mut previous: Option<(&Path, Name, Author)> = None;
    // A file that is being compressed exists twice for a moment, and the earlier one is whole.
    let is_half_compressed = |path: &Path| {
        let earlier = [path.with_extension(""), path.with_extension("gz")];
        earlier.iter().any(|earlier| earlier != path && files.contains(earlier))
    };
    for path in files.iter().filter(|path| !is_half_compressed(path)) {
        let directory = path.parent().unwrap_or(path);
        let (line, author) = match heading(path, options).map_err(FileError::at(path))? {
            Heading::Empty => continue,
            Heading::Unknown => {
                found.flaws.push(format!("{}: not a log or a history", path.display()));
                continue;
            }
            Heading::History(line) => (line, Author::Client),
            Heading::Log(line, author) => (line, author),
            Heading::HeadlessLog => match previous.clone() {
                Some((place, line, author)) if place == directory => (line, author),
                _ => (UNNAMED_LINE.into(), Author::Gateway(directory.to_string_lossy().into())),
            },
        };
        if !matches!(author, Author::Client) {
            previous = Some((directory, line.clone(), author.clone()));
        }
        let source = Source { path: path.clone(), clock: clock_of(path, options)?, author };
        found.lines.entry(line).or_default().push(source);
    }
    if found.lines.is_empty() && found.flaws.is_empty() {
        return Err(FileError::NothingFound);
    }
    Ok(found)
}

fn collect(directory: &Path, files: &mut BTreeSet<PathBuf>) -> Result<(), FileError> {
    for entry in fs::read_dir(directory).map_err(FileError::at(directory))? {
        let entry = entry.map_err(FileError::at(directory))?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            collect(&entry.path(), files)?;
        } else if [".jsonl", ".jsonl.gz", ".jsonl.pack"].iter().any(|end| name.ends_with(end)) {
            files.insert(entry.path());
        }
    }
    Ok(())
}

/// What a file's first record says that it is.
enum Heading {
    Empty,
    History(Name),
    Log(Name, Author),
    HeadlessLog,
    Unknown,
}

fn heading(path: &Path, options: &Options) -> io::Result<Heading> {
    let mut lines = Lines::open(path, options)?;
    let Some(first) = lines.next()? else { return Ok(Heading::Empty) };
    if let Ok(Record::Line(line)) = serde_json::from_slice(first.text) {
        return Ok(Heading::History(line));
    }
    if let Ok(DeviceEvent::Start(wiring)) = serde_json::from_slice(first.text) {
        return Ok(Heading::Log(wiring.line, Author::Device(wiring.device)));
    }
    Ok(match serde_json::from_slice(first.text) {
        Ok(LogRecord { event: LogEvent::Start { line, gateway, .. }, .. }) => {
            Heading::Log(line, Author::Gateway(gateway))
        }
        Ok(_) => Heading::HeadlessLog,
        Err(_) if first.is_unfinished && first.text.starts_with(b"{") => Heading::Empty,
        Err(_) => Heading::Unknown,
    })
}

fn clock_of(file: &Path, options: &Options) -> Result<Clock, FileError> {
    let mut candidates = file.ancestors().skip(1).map(|directory| directory.join(Clock::FILE_NAME));
    let Some(path) = candidates.find(|path| path.is_file()) else {
        return Ok(Clock { offset_ns: 0, error_ns: Time::from(options.clock_error).0 });
    };
    let parse = |text: Vec<u8>| Ok(serde_json::from_slice(&text)?);
    fs::read(&path).and_then(parse).map_err(FileError::at(&path))
}
