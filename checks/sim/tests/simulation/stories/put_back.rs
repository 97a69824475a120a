//! A copy's files are put back from a backup, and no other node knows them to be old.
//!
//! An image of the whole disk leaves no such sign. Its twins here show why nothing can be done about it.

use baton_points::{Disk, Loss, MemoryDisk, Standing, Store, Waiting};

use super::clients::*;
use super::*;

/// All has stopped. If it `writes`, A and B had saved a value after B's backup, unheard by the rest.
fn blackout_after_a_backup_of_b(writes: bool) -> Story {
    let mut story = Story::serving(small(3));
    story.part(&[A, B], &[C, G1, G2]);
    story.wait(500);
    story.back_up(B);
    if writes {
        story.save(A);
    }
    story.blackout();
    story.reconnect();
    story.world.damage(A, Damage::Empty);
    story
}

/// All has stopped. If it `writes`, C had shown a value after its backup, unheard by the gateways.
fn blackout_after_a_backup_of_c(writes: bool) -> Story {
    let mut story = Story::serving(small(3));
    story.part(&[A, B, C], &[G1, G2]);
    story.back_up(C);
    if writes {
        let saved = story.save(A);
        story.wait(500);
        story.assert_that_all_show(saved);
    }
    story.blackout();
    story.reconnect();
    story
}

#[test]
fn a_line_does_not_start_unaided_on_an_empty_disk_and_files_that_were_put_back() {
    let mut story = blackout_after_a_backup_of_b(true);
    story.world.restore_files(B);
    story.start_all();
    assert_eq!(story.expect_stuck(C), Waiting::Reseed(ids(&[A, B])));
}

#[test]
fn a_copy_whose_files_were_put_back_says_so_in_every_life_until_it_has_caught_up() {
    let mut story = blackout_after_a_backup_of_c(true);
    story.world.restore_files(C);
    for _ in 0..2 {
        story.blackout();
        story.start(&[C, G1, G2]);
        story.wait(3_000);
        assert_eq!(story.status(C).loss, Some(Loss::Old), "`baton arbiter` would accept it");
    }
    story.start_all();
    story.expect_all(Standing::Serving);
    assert_eq!(story.status(C).loss, None);
    story.end();
}

#[test]
fn a_write_that_only_copied_disks_hold_outlasts_a_reseed_from_a_copy_that_missed_it() {
    for (copies, missed, copied) in
        [(3, &[C][..], &[A, B][..]), (3, &[C], &[A, B, C]), (5, &[C, D], &[A, B, E])]
    {
        let mut story = Story::serving(small(copies));
        story.inject_at(missed, Fault::PowerCut);
        let saved = story.save(A);
        story.blackout();
        for &node in copied {
            story.back_up(node);
            story.world.restore_files(node);
        }
        story.start_all();
        assert_eq!(story.expect_stuck(C), Waiting::Reseed(ids(copied)));
        story.survive(C, true);
        story.expect_all(Standing::Serving);
        story.end_with_all_on(saved);
    }
}

/// In one history an image hides a write, and a node must stop. In the other there was none, at most one
/// disk is bad, and it must go on.
#[test]
fn an_image_of_a_whole_disk_looks_like_a_sound_disk_after_no_write() {
    let disks = |story: &Story, copies: &[NodeId]| -> Vec<_> {
        let contents = |&node| {
            let (mut disk, file) = (MemoryDisk::default(), story.world.point_file(copy(node)));
            disk.replace(&file, file.len()).unwrap();
            let (_, found) = Store::open(disk, story.world.line(), copy(node)).unwrap();
            (format!("{found:?}"), story.world.epoch_on_disk(node))
        };
        copies.iter().map(contents).collect()
    };
    let [mut hidden, sound] = [true, false].map(blackout_after_a_backup_of_b);
    hidden.world.damage(B, Damage::Old);
    assert_eq!(disks(&hidden, &[A, B, C]), disks(&sound, &[A, B, C]));

    let [mut hidden, sound] = [true, false].map(blackout_after_a_backup_of_c);
    hidden.world.damage(C, Damage::Old);
    assert_eq!(disks(&hidden, &[C]), disks(&sound, &[C]));
}
