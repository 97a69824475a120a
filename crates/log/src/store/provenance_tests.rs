//! What is done to a real file while its copy is down, and whether it then counts as old.

use std::process::Command;

use super::tests::{ROSTER, joining, open, owner};
use super::*;
use crate::disk::{FileDisk, MemoryDisk};

fn save(is_image: bool) -> Save {
    joining(8, 1, is_image)
}

/// A directory in which a copy has made two saves in `data`, which has been backed up as `image`.
struct Machine(tempfile::TempDir);

impl Machine {
    /// `None` if this file system keeps no such evidence.
    fn new() -> Option<(Self, Store<FileDisk>)> {
        let machine = Self(tempfile::tempdir().unwrap());
        machine.run("mkdir data");
        let (mut store, _) = machine.open("receipt");
        for is_image in [true, false] {
            store.save(&save(is_image)).unwrap();
        }
        let Provenance { born: 1.., synced: 1.., .. } = store.disk.provenance() else {
            return None;
        };
        // Files are timed by the kernel's tick, which is 10 ms at the longest.
        machine
            .run("sleep 0.02; cp -a data image; tar cf image.tar data; cp -a receipt receipt.old");
        Some((machine, store))
    }

    fn run(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    fn open(&self, receipt: &str) -> (Store<FileDisk>, Option<Loss>) {
        let disk = FileDisk::new(self.0.path().join("data"));
        let disk = disk.with_receipt(&self.0.path().join(receipt), "boot".into());
        let (store, found) = Store::open(disk, owner(), ROSTER).unwrap();
        (store, found.loss())
    }
}

/// `data` takes one more save before the script: an image, or one that is appended.
fn loss_after(script: &str, is_image: bool) -> Option<Option<Loss>> {
    let (machine, mut store) = Machine::new()?;
    store.save(&save(is_image)).unwrap();
    machine.run(script);
    Some(machine.open("receipt").1)
}

#[test]
fn each_way_of_putting_a_backup_back_is_noticed() {
    for script in [
        "rm -r data; cp -r image data",
        "rm -r data; mv image data",
        "tar xf image.tar",
        "cp image/* data",
        "cp -a image/. data",
        "rm -r data receipt; cp -r image data; cp receipt.old receipt",
        "cp -a image/. data; cp -a receipt.old receipt",
        "cp -a image/. data; cp receipt.old receipt",
        "rm -r data; cp -r image data; cat receipt.old >receipt",
    ] {
        for loss in [false, true].into_iter().filter_map(|is_image| loss_after(script, is_image)) {
            assert_eq!(loss, Some(Loss::Old), "{script}");
        }
    }
}

#[test]
fn a_file_stays_sound_through_a_new_name_owner_mode_or_time() {
    let script = "mv data moved; mv moved data; chown -R $(id -u) data; chmod -R go= data
                  touch data/*; ln data/points.log link";
    for is_image in [false, true] {
        assert_eq!(loss_after(script, is_image).flatten(), None);
    }
}

#[test]
fn a_faithful_copy_is_sound_for_as_long_as_its_machine_can_show_that() {
    for (then, expected) in [
        ("true", None),
        ("rm receipt", Some(Loss::Old)),
        ("printf next 1<>receipt", Some(Loss::Old)),
        ("truncate -s -2 receipt", Some(Loss::Old)),
    ] {
        let script = format!("sleep 0.02; cp -r data moved; rm -r data; mv moved data; {then}");
        for loss in [false, true].into_iter().filter_map(|is_image| loss_after(&script, is_image)) {
            assert_eq!(loss, expected, "{then}");
        }
    }
}

#[test]
fn files_that_were_set_aside_are_old_if_the_copy_has_caught_up_without_them() {
    for (loss, expected) in [(None, Some(Loss::Old)), (Some(Loss::Empty), None)] {
        let Some((machine, _)) = Machine::new() else { return };
        machine.run("mv data aside; mkdir data");
        let label = Label { loss, ..Label::default() };
        machine.open("receipt").0.save(&Save { label, ..save(true) }).unwrap();
        machine.run("rm -r data; mv aside data");
        assert_eq!(machine.open("receipt").1, expected);
    }
}

/// As if the copy had run as a user who cannot reach the first receipt.
#[test]
fn a_backup_passes_for_sound_after_a_life_that_could_not_empty_the_receipt() {
    let Some((machine, _)) = Machine::new() else { return };
    machine.open("another-receipt").0.save(&save(true)).unwrap();
    machine.run("rm -r data; cp -a image data");
    // Limit: two-bad-disks-can-lose-a-write-unnoticed
    assert!(machine.open("receipt").1.is_none(), "the backup has left a sign");
}

/// A snapshot of a volume has the birth and the attribute that go with its contents.
#[test]
fn a_snapshot_is_old_if_it_lacks_more_than_the_last_seal_of_the_save_on_the_receipt() {
    let save = Some(Extent { born: 7, length: 500 });
    let counts_as_old = |born, length| {
        is_old(Extent { born, length }, Provenance { born, synced: 0, last_save: save })
    };
    assert!(counts_as_old(6, 900) && counts_as_old(7, 499 - frames::SEAL));
    assert!(!counts_as_old(7, 500 - frames::SEAL) && !counts_as_old(8, 100));
}

#[test]
fn a_first_disk_may_be_carried_to_its_host() {
    let mut disk = MemoryDisk::default();
    Store::init(&mut disk, &owner(), State::first(ROSTER, [])).unwrap();
    disk.copy_file();
    assert_eq!(open(disk).1.loss(), None);
}

/// Nothing is mapped at the start of a process's memory, so reading it fails as a bad sector does.
#[test]
fn a_file_that_the_disk_cannot_read_is_a_corrupt_one() {
    let data = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", data.path().join("points.log")).unwrap();
    Store::check_owner(FileDisk::new(data.path()), &owner()).unwrap();
    assert_eq!(open(FileDisk::new(data.path())).1.loss(), Some(Loss::Corrupt));
}
