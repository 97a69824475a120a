//! Copies that return with an empty, corrupt or old disk.

use baton_points::{Error, Loss, Notice, Standing, Waiting};
use baton_sim::Answer;

use super::clients::*;
use super::*;

/// All have saved the first value, and only A and B the second. B's backup is from in between.
fn saved_without_c(story: &mut Story) -> [f64; 2] {
    let first = story.save(A);
    story.back_up(B);
    story.part(&[C], &[A, B]);
    let second = story.save(A);
    story.wait(200);
    [first, second]
}

#[test]
fn an_empty_disk_waits_for_the_only_copy_with_the_last_write() {
    let mut story = Story::serving(small(3));
    let [_, last] = saved_without_c(&mut story);
    story.kill(&[A]);
    story.reconnect();
    story.restart_with(B, Damage::Empty);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(ids(&[A])));

    // By now the disk is no longer empty, but it still says that it was.
    story.restart(&[B]);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(ids(&[A])));
    assert_eq!(story.status(B).loss, Some(Loss::Empty));

    story.start(&[A]);
    story.expect(B, Standing::Serving);
    assert_eq!((story.shown(B).0, story.status(B).loss), (last, None));
    story.end();
}

#[test]
fn a_gateway_finds_out_an_old_disk() {
    let mut story = Story::serving(small(3));
    story.part(&[C], &[G1, G2]);
    saved_without_c(&mut story);
    story.kill(&[A]);
    story.reconnect();
    story.restart_with(B, Damage::Old);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(ids(&[A])));
    assert_eq!(story.status(B).loss, Some(Loss::Old));
    assert!(story.notices(B).contains(&Notice::OldDisk));
    story.end();
}

#[test]
fn a_strict_line_survives_an_old_disk_that_nobody_notices() {
    let mut story = Story::serving(small(3));
    let [_, last] = saved_without_c(&mut story);
    story.blackout();
    story.reconnect();
    story.world.damage(B, Damage::Old);
    story.start_all();
    story.expect_all(Standing::Serving);
    assert_eq!([A, B, C].map(|node| story.shown(node).0), [last; 3]);
    story.end();
}

#[test]
fn a_recovered_disk_is_not_taken_for_an_old_one() {
    let mut story = Story::serving(small(3));
    for _ in 1..20 {
        story.save(A);
    }
    story.wait(200);
    story.restart_with(B, Damage::Empty);
    story.expect(B, Standing::Serving);
    story.go_without(A);
    story.restart(&[B]);
    story.expect(B, Standing::Serving);
    assert_eq!(story.status(B).loss, None);
    story.end();
}

#[test]
fn by_default_a_recovered_disk_is_sound_too_and_waits_for_the_dead_copy() {
    let mut story = Story::serving(small(3));
    story.save(A);
    story.restart_with(B, Damage::Empty);
    story.expect(B, Standing::Serving);
    story.kill(&[A]);
    story.restart(&[B]);
    assert_eq!((story.expect_stuck(B), story.status(B).loss), (Waiting::Copies(ids(&[A])), None));
    story.end();
}

#[test]
fn by_default_an_old_disk_that_is_found_late_has_shown_nothing() {
    let mut story = Story::serving(small(3));
    let [_, last] = saved_without_c(&mut story);
    story.kill(&[A]);
    story.reconnect();
    story.part(&[G1], &[B, C]);
    story.restart_with(G2, Damage::Old);
    story.restart_with(B, Damage::Old);
    assert_eq!(story.expect_stuck(B), Waiting::Copies(ids(&[A])));
    story.reconnect();
    story.start(&[A]);
    story.expect(B, Standing::Serving);
    assert_eq!(story.shown(B).0, last);
    story.end();
}

#[test]
fn an_acknowledgement_stops_counting_when_its_sender_restarts() {
    let mut story = Story::serving(small(5));
    // B acknowledges a write of the leader's that reaches no other copy.
    assert_eq!(story.status(E).leader, Some(copy(E)));
    story.part(&[E], &[A, C, D]);
    let call = story.write_at(E);
    story.the_moment(100, |story| story.status(B).pending == 1);
    story.wait(10);
    assert_eq!((story.status(B).pending, story.status(C).pending), (1, 0));

    // B loses its disk and recovers without the write, and E does not hear of it.
    story.part(&[E], &[B]);
    story.restart_with(B, Damage::Empty);
    story.expect(B, Standing::Serving);
    assert_eq!(story.status(B).pending, 0);

    // C's acknowledgement would be the third, but the restart has ended E's view.
    story.reconnect();
    story.part(&[E, C], &[A, B, D]);
    assert_eq!(story.await_answer(call), Answer::Failed(Error::NoMajority));

    story.end();
}

#[test]
fn a_snapshot_stops_counting_when_another_copy_restarts() {
    let mut story = Story::serving(small(3));
    // C starts, and hears from A alone.
    story.part(&[A, C], &[B]);
    story.kill(&[C]);
    story.start(&[C]);
    assert_eq!(story.expect_stuck(C), Waiting::Copies(ids(&[B])));

    // B's word would be the last that C needs, but neither has the write.
    story.reconnect();
    story.part(&[C], &[A, B]);
    let value = story.save(A);
    story.reconnect();
    story.part(&[A], &[B, C]);
    story.restart_with(B, Damage::Empty);
    assert_eq!(story.expect_stuck(C), Waiting::Copies(ids(&[A])));

    story.reconnect();
    story.expect(C, Standing::Serving);
    assert_eq!(story.shown(C).0, value);
    story.end();
}

#[test]
fn a_line_that_has_lost_most_disks_says_so_and_waits() {
    let mut story = Story::serving(small(3));
    story.blackout();
    story.world.damage(A, Damage::Empty);
    let mut file = story.world.point_file(copy(C));
    file[30] ^= 1;
    story.world.replace_point_file(copy(C), &file);
    story.start_all();
    assert_eq!(story.expect_stuck(B), Waiting::Reseed(ids(&[A, C])));
    story.end();
}
