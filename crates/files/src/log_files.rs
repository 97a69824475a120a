//! The files of a gateway's or a rack's log: their names, their compression and how long they are kept.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use baton_os::{clock, random, threads};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde::{Deserialize, Serialize};

use crate::disk::{KeptFile, host_boot, sync_entry};

const PLAIN: &str = "jsonl";
const COMPRESSED: &str = "gz";
/// Of the number that begins a file's name.
const DIGITS: usize = 10;

const PROBE: &str = ".probe";
/// The extended attribute of the log's directory in which the audit finds the newest file's number.
const NEWEST: &str = "user.baton.newest";

/// How much time one file covers.
pub const ROTATE_AFTER: Duration = Duration::from_secs(300);

/// A file that has not been written for this long is compressed.
const COMPRESS_AFTER: Duration = Duration::from_secs(600);

/// The oldest files are deleted once the log is larger than this.
pub const KEEP_BYTES: u64 = 1 << 30;

/// One line of a log, which tells of what happened at `t` on the host's clock.
pub fn record(t: Duration, entry: impl Serialize) -> io::Result<Vec<u8>> {
    #[derive(Serialize)]
    struct Timed<E> {
        t: u64,
        wall: String,
        #[serde(flatten)]
        entry: E,
    }
    let wall = humantime::format_rfc3339_micros(clock::wall()).to_string();
    let mut text = serde_json::to_vec(&Timed { t: t.as_nanos() as u64, wall, entry })?;
    text.push(b'\n');
    Ok(text)
}

/// Creates the log's next file.
///
/// Its number is what orders it, since the wall clock can step back. The time is there for people.
pub fn create_next(dir: &Path) -> io::Result<(File, PathBuf)> {
    baton_os::directories::make_private(dir)?;
    // A full disk leaves an empty file at every try. These must neither pile up, nor leave a gap in
    // the numbers, which the audit would take for a lost file.
    let number = match list(dir)?.pop() {
        Some((number, path)) if fs::metadata(&path)?.len() == 0 => {
            fs::remove_file(path)?;
            number
        }
        // The gap that a deleted file leaves must stay, though.
        newest => newest.map(|(number, _)| number).max(marked_newest(dir)).unwrap_or(0) + 1,
    };
    let time = humantime::format_rfc3339_seconds(clock::wall()).to_string();
    let name = format!("{number:0DIGITS$}-{}.{PLAIN}", time.replace(['-', ':'], ""));
    let path = dir.join(name);
    Ok((File::options().append(true).create_new(true).open(&path)?, path))
}

/// Notes that the log has come as far as its newest file, if the file system can.
pub fn mark_newest(dir: &Path) {
    let Some((number, _)) = list(dir).unwrap_or_default().pop() else { return };
    _ = setxattr(dir, NEWEST, format!("{number:0DIGITS$}").as_bytes(), XattrFlags::empty());
}

/// Whether the log had come further than the files that are left of it.
pub fn lacks_its_newest(dir: &Path) -> bool {
    let is_filled = |(_, path): &(_, PathBuf)| fs::metadata(path).is_ok_and(|it| it.len() > 0);
    let newest = list(dir).unwrap_or_default().into_iter().rfind(is_filled);
    marked_newest(dir) > newest.map(|(number, _)| number)
}

/// The length of the newest file that is not empty, unless it has been compressed.
pub fn newest_length(dir: &Path) -> Option<u64> {
    let length = |(_, path): (_, PathBuf)| Some((fs::metadata(&path).ok()?.len(), path));
    let (length, path) =
        list(dir).ok()?.into_iter().rev().filter_map(length).find(|it| it.0 > 0)?;
    (path.extension()? == PLAIN).then_some(length)
}

fn marked_newest(dir: &Path) -> Option<u64> {
    let mut digits = [0; DIGITS];
    getxattr(dir, NEWEST, &mut digits).ok()?;
    str::from_utf8(&digits).ok()?.parse().ok()
}

/// Tries the log's disk, unless that is the disk of `data`, which is tried anyway. To sync the log itself
/// could hold up the write that a command waits for.
pub fn probe_if_apart(dir: &Path, data: &Path) -> io::Result<Option<KeptFile>> {
    if fs::metadata(dir)?.dev() == fs::metadata(data)?.dev() {
        return Ok(None);
    }
    let probe = KeptFile::start("log-probe", dir.join(PROBE))?;
    probe.save("This file is written to try the disk.".into(), true);
    Ok(Some(probe))
}

/// Compresses old files, and deletes the oldest ones beyond `keep_bytes`. The newest is left alone.
pub fn tidy(dir: &Path, keep_bytes: u64) -> io::Result<()> {
    let mut files = list(dir)?;
    let Some((_, newest)) = files.pop() else { return Ok(()) };
    // The kernel's time, as the other files have it, whatever our own clock says.
    let now = fs::metadata(newest)?.modified()?;
    let mut kept = 0;
    for (_, path) in files.into_iter().rev() {
        let metadata = fs::metadata(&path)?;
        let is_old = now.duration_since(metadata.modified()?).is_ok_and(|age| age > COMPRESS_AFTER);
        if kept >= keep_bytes {
            fs::remove_file(path)?;
        } else if is_old && path.extension().is_some_and(|extension| extension == PLAIN) {
            kept += compress(&path)?;
        } else {
            kept += metadata.len();
        }
    }
    Ok(())
}

/// Does [`tidy`] at some time before the next file begins.
pub fn tidy_in_background(dir: PathBuf) {
    static TIDYING: Mutex<()> = Mutex::new(());
    let tidy = move || {
        let Ok(_alone) = TIDYING.try_lock() else { return };
        // Gateways that started together rotate together, and must not take every core at once.
        let before_next_rotation = random::number() % (ROTATE_AFTER.as_millis() as u64 * 4 / 5);
        std::thread::sleep(Duration::from_millis(before_next_rotation));

        if let Err(error) = tidy(&dir, KEEP_BYTES) {
            tracing::warn!("cannot compress or delete old logs in {}: {error}", dir.display());
        }
    };
    // If there is no thread to be had now, the next rotation catches up.
    drop(threads::spawn("log-tidy", tidy));
}

/// What each file holds, newest first. One that cannot be read gives as much as could be.
pub fn read_backward(dir: &Path) -> impl Iterator<Item = Vec<u8>> + use<> {
    list(dir).unwrap_or_default().into_iter().rev().map(|(_, path)| read(&path))
}

/// Tells this very file, in this life of the machine, from a copy of it and from what a power cut
/// leaves of it. Either of those may lack its last records.
pub fn mark_of(file: &File) -> Option<String> {
    let host = host_boot()?;
    let metadata = file.metadata().ok()?;
    // An inode's number is used again, but not every file system keeps a time of birth.
    let born = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Some(format!("{host}-{}-{}", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

/// What a file's [mark](mark_of) says of its end.
#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// It still has the one that its first record gives it, so nothing is missing.
    Whole,
    /// Its last records may be missing.
    Doubtful,
    /// A release without marks wrote it.
    Absent,
}

/// What each file holds that is not empty, newest first.
pub fn read_marked(dir: &Path) -> impl Iterator<Item = (Vec<u8>, Mark)> + use<> {
    #[derive(Deserialize)]
    struct Start {
        file: Option<String>,
    }
    let mark = |path: &Path, text: &[u8]| {
        let start: Start = serde_json::from_slice(text.split(|&b| b == b'\n').next()?).ok()?;
        let Some(given) = start.file else { return Some(Mark::Absent) };
        (given == mark_of(&File::open(path).ok()?)?).then_some(Mark::Whole)
    };
    list(dir).unwrap_or_default().into_iter().rev().filter_map(move |(_, path)| {
        let text = read(&path);
        let mark = mark(&path, &text).unwrap_or(Mark::Doubtful);
        (!text.is_empty()).then_some((text, mark))
    })
}

fn read(path: &Path) -> Vec<u8> {
    let mut text = Vec::new();
    _ = open(path).and_then(|mut file| file.read_to_end(&mut text));
    text
}

/// Opens a file that may have been compressed since it was listed, as happens just after a start.
fn open(path: &Path) -> io::Result<Box<dyn Read>> {
    if path.extension().is_some_and(|extension| extension == COMPRESSED) {
        return Ok(Box::new(GzDecoder::new(File::open(path)?)));
    }
    match File::open(path) {
        Ok(file) => Ok(Box::new(file)),
        Err(_) => open(&path.with_added_extension(COMPRESSED)),
    }
}

/// Replaces a file with its gzip, and returns the new size. A crash leaves at least one of the two.
fn compress(path: &Path) -> io::Result<u64> {
    let draft = path.with_file_name("compressing.tmp");
    let mut encoder = GzEncoder::new(File::create(&draft)?, Compression::fast());
    io::copy(&mut File::open(path)?, &mut encoder)?;
    let compressed = encoder.finish()?;
    compressed.sync_all()?;
    fs::rename(draft, path.with_added_extension(COMPRESSED))?;
    sync_entry(path)?;
    fs::remove_file(path)?;
    Ok(compressed.metadata()?.len())
}

/// The log's files with their numbers, oldest first.
fn list(dir: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        files.extend(number_of(&path).map(|number| (number, path)));
    }
    files.sort();
    Ok(files)
}

fn number_of(path: &Path) -> Option<u64> {
    let (number, rest) = path.file_name()?.to_str()?.split_once('-')?;
    (rest.contains(PLAIN) && number.len() <= DIGITS).then(|| number.parse().ok())?
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::SystemTime;

    use super::*;

    fn add(dir: &Path, text: &str, minutes_ago: u64) {
        let (mut file, _) = create_next(dir).unwrap();
        file.write_all(text.as_bytes()).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(60 * minutes_ago)).unwrap();
    }

    fn contents(dir: &Path) -> Vec<String> {
        let read = |(_, path): (u64, PathBuf)| {
            if path.extension().unwrap() == PLAIN {
                return fs::read_to_string(path).unwrap();
            }
            let mut text = "compressed ".to_owned();
            GzDecoder::new(File::open(path).unwrap()).read_to_string(&mut text).unwrap();
            text
        };
        list(dir).unwrap().into_iter().map(read).collect()
    }

    #[test]
    fn names_sort_in_order_of_creation_when_the_clock_has_stepped_back() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("0000000009-29990101T000000Z.jsonl"), "first").unwrap();
        add(dir.path(), "second", 0);
        let mut paths: Vec<_> = fs::read_dir(&dir).unwrap().map(|e| e.unwrap().path()).collect();
        paths.sort();
        assert_eq!(fs::read_to_string(&paths[1]).unwrap(), "second");
    }

    #[test]
    fn an_empty_file_leaves_no_gap_in_the_numbers() {
        let dir = tempfile::tempdir().unwrap();
        for text in ["a", "", "", "b"] {
            add(dir.path(), text, 0);
        }
        assert_eq!(Vec::from_iter(list(dir.path()).unwrap().iter().map(|file| file.0)), [1, 2]);
    }

    #[test]
    fn the_number_of_a_deleted_file_is_not_used_again_but_that_of_an_emptied_one_is() {
        let dir = tempfile::tempdir().unwrap();
        let begin = || {
            add(dir.path(), "start", 0);
            mark_newest(dir.path());
            list(dir.path()).unwrap().pop().unwrap()
        };
        fs::write(begin().1, "").unwrap();
        assert_eq!(begin().0, 1);
        fs::remove_file(begin().1).unwrap();
        let has_attributes = setxattr(dir.path(), "user.any", b"", XattrFlags::empty()).is_ok();
        assert_eq!(begin().0, if has_attributes { 3 } else { 2 });
    }

    #[test]
    fn a_log_is_tried_only_if_it_has_a_disk_of_its_own() {
        let dir = tempfile::tempdir().unwrap();
        assert!(probe_if_apart(dir.path(), dir.path()).unwrap().is_none());
        // To open a pipe that nobody reads hangs, as a disk may.
        let pipe = dir.path().join(PROBE).with_extension("new");
        assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
        let probe = probe_if_apart(dir.path(), Path::new("/proc")).unwrap().unwrap();
        let pause = |_: &_| std::thread::sleep(Duration::from_millis(25));
        assert!((0..1_000).inspect(pause).any(|_| probe.is_failing()));
    }

    #[test]
    fn only_files_older_than_ten_minutes_are_compressed() {
        let dir = tempfile::tempdir().unwrap();
        for (t, age) in [("a", 11), ("b", 9), ("c", 0)] {
            add(dir.path(), t, age);
        }
        tidy(dir.path(), KEEP_BYTES).unwrap();
        assert_eq!(contents(dir.path()), ["compressed a", "b", "c"]);
        assert_eq!(read_backward(dir.path()).collect::<Vec<_>>(), [b"c", b"b", b"a"]);
    }

    #[test]
    fn a_file_that_is_compressed_while_newer_ones_are_read_is_not_missed() {
        let dir = tempfile::tempdir().unwrap();
        for (text, age) in [("a", 11), ("b", 0)] {
            add(dir.path(), text, age);
        }
        let files = read_backward(dir.path());
        tidy(dir.path(), KEEP_BYTES).unwrap();
        assert_eq!(files.collect::<Vec<_>>(), [b"b", b"a"]);
    }

    #[test]
    fn the_oldest_files_go_first_and_strangers_stay() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("1-notes.txt"), "mine").unwrap();
        for text in ["aa", "bb", "", "cc", "dd"] {
            add(dir.path(), text, 0);
        }
        tidy(dir.path(), 4).unwrap();
        assert_eq!(contents(dir.path()), ["bb", "cc", "dd"]);
        assert!(dir.path().join("1-notes.txt").exists());
    }
}
