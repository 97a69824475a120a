//! One line of text in a file, with a checksum, replaced all at once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::sync_entry;

/// The least that any disk writes at once.
const SECTOR: usize = 512;

/// The text, or `None` if the file is missing, unreadable or damaged.
pub fn read(path: &Path) -> Option<String> {
    let contents = fs::read_to_string(path).ok()?;
    let (text, _) = contents.rsplit_once(' ')?;
    (contents == with_checksum(text)).then(|| text.to_owned())
}

/// Whenever the power fails, the file holds the old text or the new. On `Ok` it holds the new.
pub fn replace(path: &Path, text: &str) -> io::Result<()> {
    replace_and(path, text, || ())
}

/// [`replace`], which calls `on_written` as soon as the file has changed, before the wait for the disk.
pub fn replace_and(path: &Path, text: &str, on_written: impl Fn()) -> io::Result<()> {
    let draft = path.with_extension("new");
    let (mut file, contents) = (File::create(&draft)?, with_checksum(text));
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    // This changes no byte. It makes a write the last thing that was done to the file.
    file.write_all_at(&contents.as_bytes()[..1], 0)?;
    on_written();
    sync_entry(path)
}

/// Whether something other than a write was done to the file last. A backup tool gives a file its old
/// time of modification back, but cannot set its time of change.
pub fn was_put_back(path: &Path) -> bool {
    fs::metadata(path)
        .is_ok_and(|it| (it.ctime(), it.ctime_nsec()) != (it.mtime(), it.mtime_nsec()))
}

/// Like [`replace_and`] for a file that is safely on the disk already, at a fraction of the work.
///
/// A disk writes a sector whole or not at all. One that breaks that rule leaves a bad checksum.
pub fn overwrite(path: &Path, text: &str, on_written: impl Fn()) -> io::Result<()> {
    let contents = with_checksum(text);
    let fits = |file: &File| {
        contents.len() <= SECTOR && file.metadata().is_ok_and(|m| m.len() == contents.len() as u64)
    };
    let Some(mut file) = File::options().write(true).open(path).ok().filter(fits) else {
        return replace_and(path, text, on_written);
    };
    file.write_all(contents.as_bytes())?;
    on_written();
    file.sync_data()
}

/// Writes in place and with no sync, for a file that may be lost. Every text must have the same length.
pub fn write_unsynced(path: &Path, text: &str) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(with_checksum(text).as_bytes(), 0)
}

/// On `Ok` the file is gone, and no power cut brings it back.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_entry(path),
    }
}

fn with_checksum(text: &str) -> String {
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_file_that_was_given_its_old_time_back_is_told_from_one_that_we_wrote() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("fence");
        let nothing = || ();
        for write in [replace_and, overwrite] {
            write(&path, "g1 08", nothing).unwrap();
            assert!(!was_put_back(&path));
            let file = File::options().write(true).open(&path).unwrap();
            let written = file.metadata().unwrap().modified().unwrap();
            file.set_modified(written - Duration::from_secs(1)).unwrap();
            assert!(was_put_back(&path));
        }
    }

    #[test]
    fn only_a_text_of_the_same_length_is_written_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("fence");
        let inode_with = |text| {
            overwrite(&path, text, || ()).unwrap();
            assert_eq!(read(&path).as_deref(), Some(text));
            fs::metadata(&path).unwrap().ino()
        };
        let [first, same, longer, shorter] = ["g1 08", "g1 16", "g1 104", "g1 8"].map(inode_with);
        assert!(first == same && same != longer && longer != shorter);
    }

    #[test]
    fn any_flipped_bit_or_lost_tail_reads_as_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("ceiling");
        replace(&path, "line-01 a").unwrap();
        assert_eq!(read(&path).as_deref(), Some("line-01 a"));

        let good = fs::read(&path).unwrap();
        for bit in 0..good.len() * 8 {
            let mut flipped = good.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped[..], &good[..bit / 8]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(read(&path), None);
            }
        }
    }
}
