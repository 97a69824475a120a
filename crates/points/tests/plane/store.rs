//! The file on disk: torn, corrupt, cut short, empty, foreign, and under a changed configuration.

use std::sync::Arc;

use baton_points::*;

use crate::harness::*;

fn disk_of(bytes: &[u8]) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    disk.replace(bytes, bytes.len()).unwrap();
    disk
}

fn loss_of(plane: &Plane, bytes: &[u8]) -> Option<Loss> {
    Store::open(disk_of(bytes), &plane.line, A).unwrap().1.loss()
}

/// A's file before and after its last save.
fn files() -> (Plane, Vec<u8>, Vec<u8>) {
    let mut plane = Plane::serving(small_line(3));
    let mut file_after = |value| {
        plane.save(A, value);
        plane.run_for(ms(10));
        plane.disk(A).read().unwrap()
    };
    let (before, after) = (file_after(1.0), file_after(2.0));
    assert!(after.starts_with(without_zeros(&before)));
    (plane, before, after)
}

fn without_zeros(file: &[u8]) -> &[u8] {
    &file[..=file.iter().rposition(|&byte| byte != 0).unwrap()]
}

/// Whether the damage is noticed, or leaves everything that the file held.
fn is_noticed_or_harmless(plane: &Plane, file: &[u8], damaged: &[u8]) -> bool {
    let contents =
        |bytes: &[u8]| format!("{:?}", Store::open(disk_of(bytes), &plane.line, A).unwrap().1);
    loss_of(plane, damaged) == Some(Loss::Corrupt) || contents(damaged) == contents(file)
}

#[test]
fn a_flipped_bit_anywhere_is_corruption_or_costs_nothing() {
    let (plane, _, file) = files();
    for bit in 0..file.len() * 8 {
        let mut damaged = file.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(is_noticed_or_harmless(&plane, &file, &damaged), "bit {bit}");
    }
}

#[test]
fn a_file_cut_short_anywhere_is_corruption_or_costs_nothing() {
    let (plane, _, file) = files();
    for length in 1..file.len() {
        assert!(is_noticed_or_harmless(&plane, &file, &file[..length]), "{length} bytes");
    }
}

#[test]
fn a_last_record_torn_anywhere_is_not_corruption() {
    let (plane, before, after) = files();
    for written in without_zeros(&before).len()..=without_zeros(&after).len() {
        let mut torn = after.clone();
        torn[written..].fill(0);
        assert_eq!(loss_of(&plane, &torn), None);
    }
}

#[test]
fn a_last_record_that_reads_as_rubbish_is_not_corruption() {
    let (mut plane, before, mut torn) = files();
    let unsynced = without_zeros(&before).len()..without_zeros(&torn).len();
    for _ in 0..1_000 {
        plane.rng.fill(&mut torn[unsynced.clone()]);
        assert_eq!(loss_of(&plane, &torn), None);
    }
}

#[test]
fn only_init_makes_a_disk_a_member_and_only_of_one_copy() {
    let (line, directory) = (small_line(3), tempfile::tempdir().unwrap());
    let disk = || FileDisk::new(directory.path());
    assert_eq!(Store::open(disk(), &line, A).unwrap().1.loss(), Some(Loss::Empty));
    Store::init(disk(), &line, A).unwrap();
    assert_eq!(Store::open(disk(), &line, A).unwrap().1.loss(), None);
    assert!(matches!(Store::open(disk(), &line, B), Err(OpenError::Foreign { .. })));
    assert!(Store::init(disk(), &line, A).is_err());
}

#[test]
fn a_real_file_holds_what_was_last_replaced_and_appended() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::new(directory.path());
    disk.replace(b"a long first image", 20).unwrap();
    disk.replace(b"image", 7).unwrap();
    disk.lengthen(15).unwrap();
    disk.append(b", record").unwrap();
    disk.sync().unwrap();
    assert_eq!(FileDisk::new(directory.path()).read().unwrap(), b"image, record\0\0");
}

#[test]
fn the_file_levels_off() {
    let mut plane = Plane::serving(small_line(3));
    let mut sizes = (0..2_000).map(|nth| {
        plane.save(A, f64::from(nth) / 32.0);
        plane.disk(A).read().unwrap().len()
    });
    let early = sizes.by_ref().take(500).max().unwrap();
    assert!(sizes.max().unwrap() < early * 11 / 10);
}

#[test]
fn values_follow_their_names_when_points_are_added_and_removed() {
    let mut plane = Plane::serving(line_of(3, 400, 3));
    let (kept, removed) = (plane.recipe(1), plane.recipe(399));
    plane.write(A, &[kept, removed], 7.0).unwrap();
    for written in [300, 600] {
        plane.blackout();
        plane.network = Network::new(0);
        plane.line = Arc::new(line_of(3, written, 3));
        assert_ne!(plane.recipe(1), kept);
        plane.start_all();
        plane.expect_all(Standing::Serving);
        let is_written = |&nth: &u32| plane.read(B, plane.recipe(nth)).unwrap().value != Some(0.0);
        assert_eq!((0..written).filter(is_written).collect::<Vec<_>>(), [1]);
    }
}
