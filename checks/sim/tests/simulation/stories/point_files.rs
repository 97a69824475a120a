//! The file in which a copy keeps its points: torn, corrupt, cut short, and under a changed configuration.

use baton_model::Line;
use baton_points::{Disk, Loss, MemoryDisk, Standing, Store};

use super::clients::*;
use super::*;

fn disk_of(bytes: &[u8]) -> MemoryDisk {
    let mut disk = MemoryDisk::default();
    disk.replace(bytes, bytes.len()).unwrap();
    disk
}

fn loss_of(line: &Line, bytes: &[u8]) -> Option<Loss> {
    Store::open(disk_of(bytes), line, copy(A)).unwrap().1.loss()
}

/// A's file before and after its last save.
fn files() -> (Line, Vec<u8>, Vec<u8>) {
    let mut story = Story::serving(small(3));
    let [before, after] = [(); 2].map(|()| {
        story.save(A);
        story.wait(10);
        story.world.point_file(copy(A))
    });
    assert!(after.starts_with(without_zeros(&before)));
    let line = story.world.line().clone();
    story.end();
    (line, before, after)
}

fn without_zeros(file: &[u8]) -> &[u8] {
    &file[..=file.iter().rposition(|&byte| byte != 0).unwrap()]
}

/// Whether the damage is noticed, or leaves everything that the file held.
fn is_noticed_or_harmless(line: &Line, file: &[u8], damaged: &[u8]) -> bool {
    let contents =
        |bytes: &[u8]| format!("{:?}", Store::open(disk_of(bytes), line, copy(A)).unwrap().1);
    loss_of(line, damaged) == Some(Loss::Corrupt) || contents(damaged) == contents(file)
}

#[test]
fn a_flipped_bit_anywhere_is_corruption_or_costs_nothing() {
    let (line, _, file) = files();
    for bit in 0..file.len() * 8 {
        let mut damaged = file.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(is_noticed_or_harmless(&line, &file, &damaged), "bit {bit}");
    }
}

#[test]
fn a_file_cut_short_anywhere_is_corruption_or_costs_nothing() {
    let (line, _, file) = files();
    for length in 1..file.len() {
        assert!(is_noticed_or_harmless(&line, &file, &file[..length]), "{length} bytes");
    }
}

#[test]
fn a_last_record_torn_anywhere_is_not_corruption() {
    let (line, before, after) = files();
    for written in without_zeros(&before).len()..=without_zeros(&after).len() {
        let mut torn = after.clone();
        torn[written..].fill(0);
        assert_eq!(loss_of(&line, &torn), None);
    }
}

#[test]
fn a_last_record_that_reads_as_rubbish_is_not_corruption() {
    let mut dice = fastrand::Rng::with_seed(0);
    let (line, before, mut torn) = files();
    let unsynced = without_zeros(&before).len()..without_zeros(&torn).len();
    for _ in 0..1_000 {
        dice.fill(&mut torn[unsynced.clone()]);
        assert_eq!(loss_of(&line, &torn), None);
    }
}

#[test]
fn the_file_levels_off() {
    let mut story = Story::serving(small(3));
    let mut sizes = (0..2_000).map(|_| {
        story.save(A);
        story.world.point_file(copy(A)).len()
    });
    let early = sizes.by_ref().take(500).max().unwrap();
    assert!(sizes.max().unwrap() < early * 11 / 10);
    story.end();
}

#[test]
fn values_follow_their_names_when_points_are_added_and_removed() {
    let mut story = Story::serving(with_points(400));
    let [kept, removed] = ["T2-RCP0001", "T2-RCP0199"].map(|name| story.world.point(name));
    story.write(A, &[kept, removed]).1.unwrap();
    // A point that is added again has the value that was saved before it was removed.
    for (writable, names) in [(300, &["T2-RCP0001"][..]), (600, &["T2-RCP0001", "T2-RCP0199"])] {
        story.blackout();
        let files = [A, B, C].map(|node| (copy(node), story.world.point_file(copy(node))));
        story = Story::cold(with_points(writable));
        story.blackout();
        for (copy, file) in files.iter() {
            story.world.replace_point_file(*copy, file);
        }
        story.start_all();
        story.expect_all(Standing::Serving);

        let mut written = story.world.writable_points();
        written.retain(|&point| story.read(B, point).unwrap().value != Some(0.0));
        assert_eq!(written, Vec::from_iter(names.iter().map(|name| story.world.point(name))));
        assert_ne!(written[0], kept);
    }
}
