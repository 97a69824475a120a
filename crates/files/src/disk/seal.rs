//! Evidence that a file is still as we last wrote it, and that no image has taken its place.
//!
//! An image of a whole disk needs the machine to boot again, and whatever puts one file back gives it
//! a new time of change, which no tool can set. So a seal beside the file notes both. It is good for
//! one boot, and needs no sync. A snapshot of a volume that is mounted within that boot can pass, which
//! is why there is a [second copy](super::fence_copy).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::checked;

/// Names this life of the machine.
pub fn host_boot() -> Option<String> {
    // The units' sandbox forbids the kernel's file, so systemd passes its value on.
    let of_kernel = || fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    Some(std::env::var("BATON_HOST_BOOT").ok().or_else(of_kernel)?.trim().to_owned())
}

/// Seals a file that has just been written. If that fails, the old seal no longer fits it.
pub fn renew(path: &Path) {
    let Some(text) = text_for(path) else { return };
    // In place and at one length, so that it needs no room on a full disk.
    let seal = File::options().write(true).create(true).truncate(false).open(beside(path));
    let _ = seal.and_then(|seal| seal.write_all_at(text.as_bytes(), 0));
}

/// Whether the file has had nothing done to it since it was sealed, in this boot.
pub fn is_intact(path: &Path) -> bool {
    let seal = fs::read(beside(path)).unwrap_or_default();
    text_for(path).is_some_and(|text| seal.starts_with(text.as_bytes()))
}

/// A directory that is renamed into place leaves its files untouched. It shows that itself, but only
/// until something is made in it, so call this first.
pub fn break_if_moved(path: &Path) -> io::Result<()> {
    let is_moved = path.parent().is_some_and(checked::was_put_back);
    if is_moved && is_intact(path) { fs::remove_file(beside(path)) } else { Ok(()) }
}

fn beside(path: &Path) -> PathBuf {
    path.with_extension("seal")
}

fn text_for(path: &Path) -> Option<String> {
    let (boot, file) = (host_boot()?, fs::metadata(path).ok()?);
    let (device, inode, s, ns) = (file.dev(), file.ino(), file.ctime(), file.ctime_nsec());
    Some(format!("{boot} {device:020} {inode:020} {s:020}.{ns:09}\n"))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use baton_model::{Epoch, GatewayId};

    use super::*;
    use crate::disk::DataDir;

    /// Whether a gateway finds its fence sealed after `script`, and again in its next life.
    fn is_sealed_after(script: &str) -> [bool; 2] {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let open = || DataDir::open(root.path().join("data"), &line, GatewayId(0).into()).unwrap();
        let file = open().epoch_file;
        file.save(Epoch(8)).unwrap();
        file.save_again(Epoch(16)).unwrap();
        // Files are timed by the kernel's tick, which is 10 ms at the longest.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let mut shell = Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(&root).status().unwrap().success());
        [(); 2].map(|()| {
            let data = open();
            fs::write(data.path.join("another"), "").unwrap();
            assert_eq!(data.epoch_file.load(), Some(Epoch(16)));
            data.epoch_file.is_sealed()
        })
    }

    #[test]
    fn a_restart_and_the_taking_of_a_backup_leave_the_seal_intact() {
        assert_eq!(is_sealed_after("cp -a data image; tar cf image.tar data"), [true; 2]);
    }

    #[test]
    fn a_reboot_and_each_way_of_putting_files_back_break_it() {
        for script in [
            "sed -i 's/^./x/' data/fence.seal",
            "rm data/fence.seal",
            "cp -r data image; cp image/* data",
            "cp -a data image; cp -a image/. data",
            "cp -r data image; rm -r data; cp -r image data",
            "cp -a data image; rm -r data; mv image data",
            "tar cf image.tar data; tar xf image.tar",
            "mv data image; mv image data",
        ] {
            assert_eq!(is_sealed_after(script), [false; 2], "{script}");
        }
    }
}
