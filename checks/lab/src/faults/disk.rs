//! Damage to a node's data directory. We know nothing of the formats inside it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use fastrand::Rng;

/// Leaves an empty directory, as a new disk would be.
pub fn wipe(dir: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(dir))?;
    fs::create_dir_all(dir)
}

/// Makes `to` a copy of `from`. Like a backup, it may be taken while the node writes.
pub fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        unless_gone(fs::copy(file, copy).map(drop))?;
    }
    Ok(())
}

/// Flips one bit in each file, short of any zeroes that were allocated ahead.
pub fn corrupt(dir: &Path, rng: &mut Rng) -> io::Result<()> {
    for file in files(dir)? {
        let mut bytes = fs::read(&file)?;
        if let Some(last_used) = bytes.iter().rposition(|&byte| byte != 0) {
            bytes[rng.usize(..=last_used)] ^= 1 << rng.u8(..8);
            fs::write(file, bytes)?;
        }
    }
    Ok(())
}

fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    found.sort();
    Ok(found)
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
