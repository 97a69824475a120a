//! The files of a gateway's log, or a simulated device's: their names, their compression and how long they are kept.

mod packing;

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use baton_os::{clock, random, threads};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;

pub use self::packing::unpack;
use crate::disk::sync_entry;

const PLAIN: &str = "jsonl";
const COMPRESSED: &str = "gz";
const PACKED: &str = "pack";
/// Of the number that begins a file's name.
const DIGITS: usize = 10;

/// How much time one file covers.
pub const ROTATE_AFTER: Duration = Duration::from_secs(300);
/// A file that has not been written for this long is compressed.
const COMPRESS_AFTER: Duration = Duration::from_secs(600);
/// Until it is this old, any tool can read it. Then it is packed, which only we can undo.
const PACK_AFTER: Duration = Duration::from_secs(90 * 60);

/// The oldest files are deleted once the log is larger than this: forty hours of a hundred busy loops.
pub const KEEP_BYTES: u64 = 150 << 20;

/// One file of a log: one JSON object a line, each with the host's time `t` and the `wall` clock's.
pub struct LogFile {
    file: File,
    begun: Duration,
    length: u64,
}

impl LogFile {
    /// Begins the next file in `dir`, with its first entry.
    pub fn begin(dir: &Path, t: Duration, start: impl Serialize) -> io::Result<Self> {
        let mut file = Self { file: create_next(dir)?, begun: t, length: 0 };
        file.append(t, start)?;
        tidy_in_background(dir.into());
        Ok(file)
    }

    /// Whether the next file is due.
    pub fn is_full(&self, t: Duration) -> bool {
        t.saturating_sub(self.begun) >= ROTATE_AFTER
    }

    /// Hands an entry to the kernel, whole or not at all.
    pub fn append(&mut self, t: Duration, entry: impl Serialize) -> io::Result<()> {
        let wall = humantime::format_rfc3339_micros(clock::wall());
        let timed = Timed { t: t.as_nanos() as u64, wall: wall.to_string(), entry };
        let mut text = serde_json::to_vec(&timed)?;
        text.push(b'\n');
        if let Err(error) = self.file.write_all(&text) {
            // A full disk may have taken part of the line.
            return self.file.set_len(self.length).and(Err(error));
        }
        self.length += text.len() as u64;
        Ok(())
    }
}

fn tidy_in_background(dir: PathBuf) {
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

#[derive(Serialize)]
struct Timed<E> {
    t: u64,
    wall: String,
    #[serde(flatten)]
    entry: E,
}

/// Creates the log's next file.
///
/// Its number is what orders it, since the wall clock can step back. The time is there for people.
pub fn create_next(dir: &Path) -> io::Result<File> {
    fs::create_dir_all(dir)?;
    let newest = list(dir)?.pop();
    // A full disk leaves an empty file at every try, and these must not pile up.
    if let Some((_, path)) = &newest
        && fs::metadata(path)?.len() == 0
    {
        fs::remove_file(path)?;
    }
    let number = newest.map_or(0, |(number, _)| number) + 1;
    let time = humantime::format_rfc3339_seconds(clock::wall()).to_string();
    let name = format!("{number:0DIGITS$}-{}.{PLAIN}", time.replace(['-', ':'], ""));
    File::options().append(true).create_new(true).open(dir.join(name))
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
        let age = now.duration_since(metadata.modified()?).unwrap_or_default();
        if kept >= keep_bytes {
            fs::remove_file(path)?;
        } else if age > COMPRESS_AFTER && has_extension(&path, PLAIN) {
            kept += compress(&path)?;
        } else if age > PACK_AFTER && has_extension(&path, COMPRESSED) {
            kept += pack(&path)?.unwrap_or(metadata.len());
        } else {
            kept += metadata.len();
        }
    }
    Ok(())
}

/// What each file holds, newest first. One that cannot be read gives as much as could be.
pub fn read_backward(dir: &Path) -> impl Iterator<Item = Vec<u8>> + use<> {
    list(dir).unwrap_or_default().into_iter().rev().map(|(_, path)| {
        let mut text = Vec::new();
        _ = read(&path, &mut text);
        text
    })
}

/// The log's files, oldest first.
pub fn paths(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = list(dir)?;
    // One that is being compressed is there twice for a moment.
    files.dedup_by_key(|(number, _)| *number);
    Ok(files.into_iter().map(|(_, path)| path).collect())
}

/// Reads a file, which may have been compressed since it was listed, as happens just after a start.
pub fn read(path: &Path, text: &mut Vec<u8>) -> io::Result<()> {
    let (is_plain, is_compressed) = (has_extension(path, PLAIN), has_extension(path, COMPRESSED));
    match File::open(path) {
        Ok(file) if is_compressed => GzDecoder::new(file).read_to_end(text).map(drop),
        Ok(_) if has_extension(path, PACKED) => {
            unpack(&fs::read(path)?).map(|all| text.extend(all))
        }
        Ok(mut file) => file.read_to_end(text).map(drop),
        Err(_) if is_plain => read(&path.with_added_extension(COMPRESSED), text),
        Err(_) if is_compressed => read(&path.with_extension(PACKED), text),
        Err(error) => Err(error),
    }
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|found| found == extension)
}

/// Replaces a file with its gzip, and returns the new size.
fn compress(path: &Path) -> io::Result<u64> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    io::copy(&mut File::open(path)?, &mut encoder)?;
    replace(path, &path.with_added_extension(COMPRESSED), &encoder.finish()?)
}

/// Replaces a gzip with its packed form, and returns the new size. One that is damaged stays as it is.
fn pack(path: &Path) -> io::Result<Option<u64>> {
    let mut text = Vec::new();
    let packed = read(path, &mut text).ok().and_then(|()| packing::pack(&text));
    packed.map(|packed| replace(path, &path.with_extension(PACKED), &packed)).transpose()
}

/// The new file is as old as the old one. A crash leaves at least one of the two.
fn replace(old: &Path, new: &Path, bytes: &[u8]) -> io::Result<u64> {
    let draft = old.with_file_name("compressing.tmp");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.set_modified(fs::metadata(old)?.modified()?)?;
    file.sync_all()?;
    fs::rename(draft, new)?;
    sync_entry(new)?;
    fs::remove_file(old)?;
    Ok(bytes.len() as u64)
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
    use std::time::SystemTime;

    use super::*;

    fn add(dir: &Path, text: &str, minutes_ago: u64) {
        let mut file = create_next(dir).unwrap();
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
    fn only_files_older_than_ten_minutes_are_compressed() {
        let dir = tempfile::tempdir().unwrap();
        [("a", 11), ("b", 9), ("c", 0)].into_iter().for_each(|(t, age)| add(dir.path(), t, age));
        tidy(dir.path(), KEEP_BYTES).unwrap();
        assert_eq!(contents(dir.path()), ["compressed a", "b", "c"]);
        assert_eq!(read_backward(dir.path()).collect::<Vec<_>>(), [b"c", b"b", b"a"]);
    }

    #[test]
    fn after_an_hour_and_a_half_they_are_packed_and_still_read() {
        let dir = tempfile::tempdir().unwrap();
        [("a", 91), ("b", 89), ("c", 0)].into_iter().for_each(|(t, age)| add(dir.path(), t, age));
        let listed_before = read_backward(dir.path());
        (0..2).for_each(|_| tidy(dir.path(), KEEP_BYTES).unwrap());
        let paths = paths(dir.path()).unwrap();
        let extensions: Vec<_> = paths.iter().filter_map(|path| path.extension()).collect();
        assert_eq!(extensions, [PACKED, COMPRESSED, PLAIN]);
        assert_eq!(listed_before.collect::<Vec<_>>(), [b"c", b"b", b"a"]);
    }

    #[test]
    fn a_file_that_is_compressed_while_newer_ones_are_read_is_not_missed() {
        let dir = tempfile::tempdir().unwrap();
        [("a", 11), ("b", 0)].into_iter().for_each(|(text, age)| add(dir.path(), text, age));
        let files = read_backward(dir.path());
        tidy(dir.path(), KEEP_BYTES).unwrap();
        assert_eq!(files.collect::<Vec<_>>(), [b"b", b"a"]);
    }

    #[test]
    fn the_oldest_files_go_first_and_strangers_stay() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("1-notes.txt"), "mine").unwrap();
        ["aa", "bb", "", "cc", "dd"].into_iter().for_each(|text| add(dir.path(), text, 0));
        tidy(dir.path(), 4).unwrap();
        assert_eq!(contents(dir.path()), ["bb", "cc", "dd"]);
        assert!(dir.path().join("1-notes.txt").exists());
    }
}
