//! One line of text in a file, with a checksum, replaced all at once.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::sync_entry;

/// The least that any disk writes at once.
const SECTOR: usize = 512;

/// The text, or `None` if the file is missing, unreadable or damaged.
pub fn read(path: &Path) -> Option<String> {
    text_in(&fs::read_to_string(path).ok()?).map(str::to_owned)
}

/// The reverse of [`with_checksum`].
pub fn text_in(contents: &str) -> Option<&str> {
    let (text, _) = contents.rsplit_once(' ')?;
    (contents == with_checksum(text)).then_some(text)
}

/// Whenever the power fails, the file holds the old text or the new. On `Ok` it holds the new.
pub fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = draft_of(path);
    let (mut file, contents) = (File::create(&draft)?, with_checksum(text));
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_entry(path)
}

/// Where [`replace`] writes the file before it takes its name.
pub fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("new")
}

/// Like [`replace`] for a file that is safely on the disk already, at a fraction of the work.
///
/// A disk writes a sector whole or not at all. One that breaks that rule leaves a bad checksum.
pub fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let contents = with_checksum(text);
    let fits = |file: &File| {
        contents.len() <= SECTOR && file.metadata().is_ok_and(|m| m.len() == contents.len() as u64)
    };
    let Some(mut file) = File::options().write(true).open(path).ok().filter(fits) else {
        return replace(path, text);
    };
    file.write_all(contents.as_bytes())?;
    file.sync_data()
}

/// All that the file holds.
pub fn with_checksum(text: &str) -> String {
    format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn only_a_text_of_the_same_length_is_written_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("fence");
        let inode_with = |text| {
            overwrite(&path, text).unwrap();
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
