//! Values that surprise, where no node can tell the history from one in which they are right.

use baton_points::{Disk, MemoryDisk, Quality, Standing, Store};

use super::clients::*;
use super::failed_writes::line_of;
use super::*;

fn valve(story: &Story) -> f64 {
    story.world.last_accepted(gateway(G1)).unwrap().station
}

/// Had C's acknowledgement reached B, B would have shown the write, and A and C would have seen exactly the same.
#[test]
fn a_failed_write_may_land_if_its_leader_dies_and_its_point_is_stale_until_that_is_settled() {
    // Limit: a-failed-write-can-land-late
    let mut story = line_of(3);
    story.part(&[A], &[B, C]);
    let write = story.append_write_at(B);
    story.cut(&[C], &[B]);
    story.wait(20);
    story.cut(&[B], &[C]);
    story.await_failure(write);
    let down = story.inject(Fault::PowerCut(B));
    story.wait(60_000);
    assert_eq!([A, C].map(|node| story.shown(node)), [(0.0, Quality::Stale); 2]);
    story.reconnect();
    story.wait(3_000);
    story.heal(down);
    story.end_with_station_at(write.value());
}

/// All that a copy would find on its disk.
fn on_disk(story: &Story, node: NodeId) -> String {
    let (mut disk, file) = (MemoryDisk::default(), story.world.point_file(copy(node)));
    disk.replace(&file, file.len()).unwrap();
    let (_, found) = Store::open(disk, story.world.line(), copy(node)).unwrap();
    format!("{found:?}")
}

#[test]
fn a_failed_write_looks_like_a_committed_one_to_all_but_its_leader() {
    let [failed, saved] = [false, true].map(|is_acknowledged| {
        let mut story = line_of(3);
        story.part(&[A], &[B, C]);
        let write = story.write_at(B);
        story.the_moment(100, |story| story.status(C).pending == 1);
        story.cut(&[B], &[A, C, G1, G2]);
        if !is_acknowledged {
            story.cut(&[C], &[B]);
        }
        story.wait(2_500);
        assert_eq!(story.shown(B).0 == write.value(), is_acknowledged);
        [A, C].map(|node| (on_disk(&story, node), story.status(node).pending))
    });
    assert_eq!(failed, saved);
}

/// So its backup can lack that write, or else no survivor's can be taken.
#[test]
fn a_survivor_that_has_missed_a_saved_write_looks_like_one_that_has_missed_nothing() {
    let [missed, whole] = [true, false].map(|has_missed_a_write| {
        let mut story = line_of(3);
        story.plane = None;
        story.part(&[A, B], &[C, G1, G2]);
        if has_missed_a_write {
            story.save(A);
        }
        story.kill(&[A, B]);
        story.make_survivor(C);
        let reading = story.read(C, story.recipe(0)).unwrap();
        (reading.latest(), reading.version, reading.quality, valve(&story))
    });
    assert_eq!(missed, whole);
}

#[test]
fn a_survivor_drives_on_an_older_value_if_its_disk_is_old_and_nobody_knows() {
    // Limit: a-survivor-with-a-bad-disk-goes-back
    let mut story = Story::serving(small(3));
    story.part(&[A, B, C], &[G1, G2]);
    story.back_up(C);
    let saved = story.save(A);
    story.wait(500);
    story.assert_that_all_show(saved);
    story.blackout();
    story.reconnect();
    story.world.damage(C, Damage::Old);
    story.start(&[C, G1, G2]);
    story.make_survivor(C);
    assert_eq!(story.status(C).loss, None, "`baton arbiter` would have refused it");
    let driven = valve(&story);
    story.end();
    assert_ne!(driven, saved, "the survivor has found a write that no disk in reach holds");
}

#[test]
fn a_line_serves_without_a_saved_write_that_two_bad_disks_lost_without_a_sign() {
    // Limit: two-bad-disks-can-lose-a-write-unnoticed
    let mut story = Story::serving(small(3));
    story.part(&[A, B], &[C, G1, G2]);
    story.wait(500);
    story.back_up(B);
    let saved = story.save(A);
    story.blackout();
    story.reconnect();
    story.world.damage(A, Damage::Empty);
    story.world.damage(B, Damage::Old);
    story.start_all();
    story.wait(10_000);
    let is_wrong = story.status(B).standing == Standing::Serving && story.shown(B).0 != saved;
    assert!(is_wrong, "the line has noticed a loss that left no sign");
}
