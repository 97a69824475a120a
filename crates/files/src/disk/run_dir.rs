//! A directory that the machine keeps while it runs, and that does not go back in time with a node's data.

use std::fs::{self, DirBuilder};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use baton_model::{Owner, fingerprint_of_bytes};

/// Names this life of the machine.
pub fn host_boot() -> Option<String> {
    // The units' sandbox forbids the kernel's file, so systemd passes its value on.
    let of_kernel = || fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    Some(std::env::var("BATON_HOST_BOOT").ok().or_else(of_kernel)?.trim().to_owned())
}

/// Where a note about this file belongs, if there is a place that nobody else can write to.
///
/// Its name comes of the owner and the path, since one machine may run many plants, and make one afresh.
pub fn place_for(file: &Path, owner: &Owner) -> Option<PathBuf> {
    let user = baton_os::user();
    let dir =
        unit_directory().unwrap_or_else(|| std::env::temp_dir().join(format!("baton-{user}")));
    let (stem, file) = (file.file_stem()?.display(), std::path::absolute(file).ok()?);
    let name = [owner.to_string().as_bytes(), file.as_os_str().as_bytes()].concat();
    make_private(&dir, user)
        .then(|| dir.join(format!("{stem}-{:016x}", fingerprint_of_bytes(&name))))
}

/// The directory that systemd keeps for this node, if it runs as a unit.
pub fn unit_directory() -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os("RUNTIME_DIRECTORY")?).next()
}

/// Whether the directory is this user's alone, once it has been made if need be.
fn make_private(dir: &Path, user: u32) -> bool {
    let _ = DirBuilder::new().mode(0o700).create(dir);
    fs::symlink_metadata(dir)
        .is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o022 == 0)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_directory_that_others_can_write_to_is_not_used() {
        let (root, user) = (tempfile::tempdir().unwrap(), baton_os::user());
        let (dir, link) = (root.path().join("run"), root.path().join("link"));
        std::os::unix::fs::symlink(&dir, &link).unwrap();
        assert!(make_private(&dir, user));
        assert!(!make_private(&dir, user + 1) && !make_private(&link, user));
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(!make_private(&dir, user));
    }
}
