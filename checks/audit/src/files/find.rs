//! Finds the files of records, and sorts them by line.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use flate2::read::MultiGzDecoder;
use serde::{Deserialize, Serialize};

use super::read::{Lines, wall_time};
use super::{FileError, Options, whole};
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
    /// How long it was when it was found. The logs of a running line are all read up to that moment,
    /// so that none seems to end before the others.
    pub length: u64,
    pub clock: Clock,
    /// The gateway or device whose log it begins as, or `None` for a history.
    pub keeper: Option<Name>,
    pub is_of_a_device: bool,
    /// The length of the file before it in its directory, if that has no whole record.
    pub empty_file_before: Option<u64>,
}

#[derive(Default)]
pub(super) struct Found {
    pub lines: BTreeMap<Name, Vec<Source>>,
    pub flaws: Vec<String>,
}

pub(super) fn sources(paths: &[impl AsRef<Path>], options: &Options) -> Result<Found, FileError> {
    let mut search = Search::default();
    for path in paths.iter().map(AsRef::as_ref) {
        let met = search.met;
        search.take(&with_its_own_name(path).map_err(FileError::at(path))?)?;
        if search.met == met && paths.len() > 1 {
            search.flaws.push(format!("{}: it has no .jsonl or .jsonl.gz file", path.display()));
        }
    }
    let files: BTreeSet<_> = search.files.into_values().collect();
    let length =
        |path: &PathBuf| fs::metadata(path).map(|it| it.len()).map_err(FileError::at(path));
    let lengths: Vec<_> = files.iter().map(length).collect();
    let mut found = Found { flaws: search.flaws, ..Found::default() };
    let mut previous: Option<(&Path, Name, Name)> = None;
    let mut empty_in = None;
    let twins =
        files.iter().filter(|it| is_compressed(it) && files.contains(&it.with_extension("")));
    let spare: BTreeSet<_> = twins.map(|compressed| lesser_twin(compressed)).collect();
    for (path, length) in files.iter().zip(lengths).filter(|(path, _)| !spare.contains(*path)) {
        let directory = path.parent().unwrap_or(path);
        let heading = heading(path).map_err(FileError::at(path))?;
        let is_of_a_device = matches!(heading, Heading::DeviceLog(..));
        let (line, keeper) = match heading {
            Heading::Empty => {
                empty_in = Some((directory, unpacked_length(path)));
                continue;
            }
            Heading::Unknown => {
                found.flaws.push(format!("{}: not a log or a history", path.display()));
                continue;
            }
            Heading::History(line) => (line, None),
            Heading::Log(line, name) | Heading::DeviceLog(line, name) => (line, Some(name)),
            Heading::HeadlessLog => match previous.clone() {
                Some((place, line, gateway)) if place == directory => {
                    found.flaws.push(format!("{}: it has lost its `start`", path.display()));
                    (line, Some(gateway))
                }
                _ => (UNNAMED_LINE.into(), Some(directory.to_string_lossy().into())),
            },
        };
        previous = keeper.clone().map(|gateway| (directory, line.clone(), gateway)).or(previous);
        // A `clock.json` tells of the monotonic clock.
        let is_on_wall_clock = options.wall_clock && keeper.is_some();
        let stated = if is_on_wall_clock { None } else { stated_clock(path)? };
        let clock =
            stated.unwrap_or(Clock { offset_ns: 0, error_ns: Time::from(options.clock_error).0 });
        let empty_file_before = empty_in.take().filter(|it| it.0 == directory).map(|it| it.1);
        let source = Source {
            path: path.clone(),
            length: length?,
            clock,
            keeper,
            is_of_a_device,
            empty_file_before,
        };
        found.lines.entry(line).or_default().push(source);
    }
    if found.lines.is_empty() && found.flaws.is_empty() {
        return Err(FileError::NothingFound);
    }
    found.flaws.extend(unnamed_log(&found.lines));
    for list in &search.process_lists {
        found.flaws.extend(whole::missing_logs(list, &found.lines)?);
    }
    for sources in found.lines.values_mut() {
        put_directories_in_order(sources);
    }
    Ok(found)
}

fn unnamed_log(lines: &BTreeMap<Name, Vec<Source>>) -> Option<String> {
    let path = lines.get(UNNAMED_LINE).filter(|_| lines.len() > 1)?.first()?.path.display();
    Some(format!("{path}: with no `start`, it cannot be compared with the other logs"))
}

/// A gateway's log goes on in another directory once its machine is replaced, and their names say nothing of which came first.
fn put_directories_in_order(sources: &mut [Source]) {
    let first_wall_time =
        |path: &Path| wall_time(Lines::open(path, u64::MAX).ok()?.next().ok()??.text).ok();
    let mut begins = BTreeMap::new();
    sources.sort_by_cached_key(|Source { path, .. }| {
        *begins.entry(path.parent().map(PathBuf::from)).or_insert_with(|| first_wall_time(path))
    });
}

fn unpacked_length(path: &Path) -> u64 {
    let unpack = |file| io::copy(&mut MultiGzDecoder::new(file), &mut io::sink());
    let measure = |file: fs::File| {
        if is_compressed(path) { unpack(file) } else { Ok(file.metadata()?.len()) }
    };
    fs::File::open(path).and_then(measure).unwrap_or(0)
}

/// A file exists twice for a moment while it is compressed. So it does for good among logs that have been
/// collected twice, and the plain one may then be from before it was finished.
fn lesser_twin(compressed: &Path) -> PathBuf {
    let plain = compressed.with_extension("");
    let unpacked = unpacked_length(compressed);
    let is_short = fs::metadata(&plain).map_or(true, |it| it.len() < unpacked);
    if is_short { plain } else { compressed.into() }
}

pub(super) fn is_readable(path: &Path) -> bool {
    let name = path.to_string_lossy();
    name.ends_with(".jsonl") || name.ends_with(".jsonl.gz")
}

pub(super) fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "gz")
}

/// The absolute path of something that exists. If it is a link, it keeps the link's name.
fn with_its_own_name(path: &Path) -> io::Result<PathBuf> {
    let (real, absolute) = (path.canonicalize()?, std::path::absolute(path)?);
    match absolute.parent().zip(absolute.file_name()) {
        Some((parent, name)) => Ok(parent.canonicalize()?.join(name)),
        None => Ok(real),
    }
}

/// A walk that follows links, since a gateway's log may be on a disk of its own.
#[derive(Default)]
struct Search {
    /// The name that each file was found by, by its real path.
    files: BTreeMap<PathBuf, PathBuf>,
    entered: BTreeSet<PathBuf>,
    /// How often it has come to a file, or again to a directory.
    met: usize,
    process_lists: Vec<PathBuf>,
    flaws: Vec<String>,
}

impl Search {
    fn take(&mut self, path: &Path) -> Result<(), FileError> {
        let real = path.canonicalize().map_err(FileError::at(path))?;
        if !real.is_dir() {
            // A log's order is in its files' own names, and not in those of links to them.
            let name = self.files.entry(real).or_insert_with(|| path.into());
            if name.is_symlink() {
                *name = path.into();
            }
        } else if self.entered.insert(real) {
            return self.enter(path);
        }
        self.met += 1;
        Ok(())
    }

    fn enter(&mut self, directory: &Path) -> Result<(), FileError> {
        let reached = whole::reached(directory);
        let entries =
            fs::read_dir(directory).and_then(|it| it.map(|entry| Ok(entry?.path())).collect());
        let paths: BTreeSet<PathBuf> = entries.map_err(FileError::at(directory))?;
        if let Some(number) = whole::missing_file(&paths, reached) {
            self.flaws.push(format!(
                "{}: this log has no .jsonl or .jsonl.gz file with the number {number}",
                directory.display()
            ));
        }
        // A line that was taken out of a plant may have the name of one that is in it now.
        let is_a_plant = paths.contains(&directory.join(whole::PROCESSES));
        for path in paths.into_iter().filter(|it| !(is_a_plant && it.ends_with("removed"))) {
            let name = path.to_string_lossy();
            if path.is_symlink() && !path.exists() {
                self.flaws.push(format!("{name}: this link leads nowhere, and may hide a log"));
            } else if path.is_dir() || is_readable(&path) {
                self.take(&path)?;
            } else if path.ends_with(whole::PROCESSES) {
                self.process_lists.push(path);
            }
        }
        Ok(())
    }
}

/// What a file's first record says that it is.
enum Heading {
    Empty,
    History(Name),
    Log(Name, Name),
    DeviceLog(Name, Name),
    HeadlessLog,
    Unknown,
}

fn heading(path: &Path) -> io::Result<Heading> {
    let mut lines = Lines::open(path, u64::MAX)?;
    let Some(first) = lines.next()? else { return Ok(Heading::Empty) };
    if let Ok(Record::Line(line)) = serde_json::from_slice(first.text) {
        return Ok(Heading::History(line));
    }
    if let Ok(DeviceEvent::Start(wiring)) = serde_json::from_slice(first.text) {
        return Ok(Heading::DeviceLog(wiring.line, wiring.device));
    }
    Ok(match serde_json::from_slice(first.text) {
        Ok(LogRecord { event: LogEvent::Start { line, gateway, .. }, .. }) => {
            Heading::Log(line, gateway)
        }
        Ok(_) => Heading::HeadlessLog,
        Err(_) if first.is_unfinished && first.text.starts_with(b"{") => Heading::Empty,
        Err(_) => Heading::Unknown,
    })
}

/// What the nearest `clock.json` says, above the file or above a link that it was found by.
fn stated_clock(file: &Path) -> Result<Option<Clock>, FileError> {
    let real = file.canonicalize().map_err(FileError::at(file))?;
    let nearest = |file: &Path| {
        let candidates = file.ancestors().skip(1).map(|directory| directory.join(Clock::FILE_NAME));
        candidates.enumerate().find(|(_, path)| path.is_file())
    };
    let found = [file, &real].into_iter().filter_map(nearest).min_by_key(|&(height, _)| height);
    let Some((_, path)) = found else { return Ok(None) };
    let parse = |text: Vec<u8>| Ok(serde_json::from_slice(&text)?);
    fs::read(&path).and_then(parse).map(Some).map_err(FileError::at(&path))
}
