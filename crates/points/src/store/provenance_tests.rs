//! What is done to a real file while its copy is down, and whether it then counts as old.

use std::process::Command;

use super::*;
use crate::Version;

const A: CopyId = CopyId(0);

fn save(is_image: bool) -> Save {
    let records = vec![Record::Saved(Version::INITIAL)];
    Save { is_image, label: Label::default(), records, then_send: Vec::new() }
}

/// `image` is a backup of `data`, which then took one more save: an image, or one that is appended.
/// `None` if this file system keeps no such evidence.
fn loss_after(script: &str, is_image: bool) -> Option<Option<Loss>> {
    let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
    let run = |script: &str| {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&root).status();
        assert!(status.unwrap().success(), "{script}");
    };
    let open = || {
        let disk = FileDisk::new(root.path().join("data"));
        Store::open(disk.with_receipt(&root.path().join("receipt"), "boot".into()), &line, A)
            .unwrap()
    };
    run("mkdir data");
    let (mut store, _) = open();
    [true, false].into_iter().for_each(|is_image| store.save(&save(is_image)).unwrap());
    let Provenance { born: 1.., synced: 1.., .. } = store.disk.provenance() else { return None };
    // Files are timed by the kernel's tick, which is 10 ms at the longest.
    run("sleep 0.02; cp -a data image; tar cf image.tar data; cp -a receipt receipt.old");
    store.save(&save(is_image)).unwrap();
    run(script);
    Some(open().1.loss())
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
fn a_first_disk_may_be_carried_to_its_host() {
    let (mut disk, line) = (MemoryDisk::default(), baton_model::example(3));
    Store::init(&mut disk, &line, A).unwrap();
    disk.copy_file();
    assert_eq!(Store::open(disk, &line, A).unwrap().1.loss(), None);
}
