//! Keeps a copy from leaving a receipt behind.
//!
//! Where a receipt lies depends on the user, the path and the environment. One that is left behind would
//! vouch for a backup from that moment. So the data directory names its receipt, and a life that will keep
//! another empties that one first. Neither is synced, since no receipt outlasts a boot.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::run_dir::unit_directory;

pub const FILE_NAME: &str = "receipt-path";

/// The receipt that a data directory names.
pub fn named_in(data: &Path) -> Option<PathBuf> {
    fs::read(data.join(FILE_NAME)).ok().map(|path| PathBuf::from(OsString::from_vec(path)))
}

/// Returns the receipt, once the data directory names it. Otherwise none is kept.
pub fn point_to(data: &Path, receipt: Option<PathBuf>) -> Option<PathBuf> {
    let link = data.join(FILE_NAME);
    let last = named_in(data);
    if last == receipt {
        return receipt;
    }
    // A unit's sandbox lets it write to no such directory but its own.
    let is_in_reach = |last: &PathBuf| unit_directory().is_none_or(|dir| last.starts_with(dir));
    if let Some(last) = last.filter(is_in_reach) {
        empty(&last);
    }
    let receipt = receipt?;
    _ = fs::remove_file(&link);
    let named =
        File::create_new(&link).and_then(|mut it| it.write_all(receipt.as_os_str().as_bytes()));
    named.inspect_err(|_| empty(&receipt)).ok().map(|()| receipt)
}

/// Root may be following another user's word, so it touches only a plain file that is named as a receipt.
fn empty(receipt: &Path) {
    let number = receipt.file_name().and_then(|name| name.to_str()?.strip_prefix("points-"));
    if number.is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit())) {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        _ = File::options().write(true).truncate(true).custom_flags(flags).open(receipt);
    }
}

#[cfg(test)]
mod tests {
    use baton_model::CopyId;
    use baton_points::{Disk, Extent};

    use super::*;
    use crate::disk::DataDir;

    #[test]
    fn a_life_under_another_path_leaves_no_receipt_to_vouch_for_a_backup() {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let [here, there] = ["here", "there"].map(|name| root.path().join(name));
        let start_in = |path: &Path| {
            let data = DataDir::open(path.into(), &line, CopyId(0).into()).unwrap();
            data.point_log(&line, CopyId(0))
        };
        start_in(&here).note_elsewhere(Some(Extent { born: 1, length: 1 }));
        assert!(start_in(&here).provenance().last_save.is_some());
        fs::rename(&here, &there).unwrap();
        start_in(&there);
        assert!(start_in(&here).provenance().last_save.is_none());
    }

    #[test]
    fn a_data_directory_cannot_have_any_other_file_emptied() {
        let root = tempfile::tempdir().unwrap();
        let [other, link] = ["other", "points-0123456789abcdef"].map(|it| root.path().join(it));
        fs::write(&other, "kept").unwrap();
        std::os::unix::fs::symlink(&other, &link).unwrap();
        for named in [&other, &link] {
            point_to(root.path(), Some(named.clone())).unwrap();
            point_to(root.path(), None);
        }
        assert_eq!(fs::read_to_string(other).unwrap(), "kept");
    }
}
