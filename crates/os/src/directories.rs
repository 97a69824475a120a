//! Directories whose contents are not for the host's other users, and room in them.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

const OWNER_ONLY: u32 = 0o700;
const OTHERS: u32 = 0o007;

/// Makes `path` for its owner alone, or closes it if it is there and open to everyone.
///
/// One that only a group may read stays so, since somebody chose that. One that is not ours to close
/// is used all the same: a stopped line is worse.
pub fn make_private(path: &Path) -> io::Result<()> {
    if !path.exists() {
        if let Some(parent) = path.parent() {
            fs::create_dir_all(parent)?;
        }
        return DirBuilder::new().recursive(true).mode(OWNER_ONLY).create(path);
    }
    let found = fs::metadata(path)?;
    if !found.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    let mode = found.permissions().mode();
    let is_open = mode & OTHERS != 0;
    // A sticky directory, such as /tmp, is meant for everyone.
    let is_shared = mode & libc::S_ISVTX != 0;
    if is_open
        && (is_shared
            || fs::set_permissions(path, Permissions::from_mode(mode & OWNER_ONLY)).is_err())
    {
        tracing::warn!("anyone can read {}; use a directory of mode 700", path.display());
    }
    Ok(())
}

/// Has the file system set aside the blocks of a file's first `length` bytes.
pub fn allocate(file: &File, length: u64) -> io::Result<()> {
    Ok(nix::fcntl::posix_fallocate(file, 0, length.try_into().map_err(io::Error::other)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_or_open_directory_is_closed_and_a_groups_or_a_shared_one_is_left() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("line/data");
        let mode = || fs::metadata(&path).unwrap().permissions().mode() & 0o7777;
        make_private(&path).unwrap();
        assert_eq!(mode(), 0o700);
        for (before, after) in [(0o755, 0o700), (0o750, 0o750), (0o1777, 0o1777)] {
            fs::set_permissions(&path, Permissions::from_mode(before)).unwrap();
            make_private(&path).unwrap();
            assert_eq!(mode(), after, "from {before:o}");
        }
    }
}
