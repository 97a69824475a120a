//! A second copy of a gateway's fence, which does not go back in time with its data directory.
//!
//! A snapshot of a volume brings its own [seal](super::seal) along. So each fence is also written, with no
//! sync, to a directory that the machine keeps while it runs. It can only raise the fence, to an epoch that
//! the gateway once saved. If it is missing, old or damaged, the gateway is as it would be without it.

use std::fs::{self, DirBuilder};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use baton_model::{Owner, fingerprint_of_bytes};

/// Where the copy of this fence belongs, or the receipt of this point log, if there is a place that nobody else can write to.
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
    use std::process::Command;

    use baton_model::{Epoch, GatewayId, Line};

    use super::*;
    use crate::disk::{DataDir, EpochFile};

    fn fence_in(root: &Path, line: &Line) -> EpochFile {
        DataDir::open(root.join("volume/data"), line, GatewayId(0).into()).unwrap().epoch_file
    }

    /// A fence of 8 is set aside by way of the directory above it, and comes back after 16 was saved.
    fn rolled_back(line: &Line) -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let run = |script| {
            let status = Command::new("sh").args(["-ec", script]).current_dir(&root).status();
            assert!(status.unwrap().success());
        };
        fence_in(root.path(), line).save(Epoch(8)).unwrap();
        run("mv volume snapshot; cp -r snapshot volume");
        fence_in(root.path(), line).save_again(Epoch(16)).unwrap();
        run("rm -r volume; mv snapshot volume");
        root
    }

    #[test]
    fn a_snapshot_that_leaves_the_seal_intact_does_not_lower_the_fence() {
        let line = baton_model::example(3);
        let root = rolled_back(&line);
        let fence = fence_in(root.path(), &line);
        assert_eq!((fence.is_sealed(), fence.load()), (true, Some(Epoch(16))));
    }

    #[test]
    fn a_gateway_whose_copy_is_gone_or_damaged_still_trusts_its_disk() {
        let line = baton_model::example(3);
        let root = rolled_back(&line);
        let fence = fence_in(root.path(), &line);
        let copy = place_for(fence.path(), &Owner::of(&line, GatewayId(0))).unwrap();
        fs::write(&copy, "rubbish").unwrap();
        assert_eq!((fence.is_sealed(), fence.load()), (true, Some(Epoch(8))));

        fs::remove_file(&copy).unwrap();
        fs::create_dir(&copy).unwrap();
        fence.save(Epoch(24)).unwrap();
        assert_eq!((fence.is_sealed(), fence.load()), (true, Some(Epoch(24))));
        fs::remove_dir(&copy).unwrap();
    }

    #[test]
    fn the_copy_stands_in_for_no_lost_disk_and_is_no_other_lines_or_directorys() {
        let (line, elsewhere) = (baton_model::example(3), tempfile::tempdir().unwrap());
        let root = rolled_back(&line);
        fs::remove_dir_all(root.path().join("volume")).unwrap();
        assert_eq!(fence_in(root.path(), &line).load(), None);

        let other = Line { name: "line-02".into(), ..line.clone() };
        for fence in [fence_in(root.path(), &other), fence_in(elsewhere.path(), &line)] {
            fence.save(Epoch::NONE).unwrap();
            assert_eq!(fence.load(), Some(Epoch::NONE));
        }
    }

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
