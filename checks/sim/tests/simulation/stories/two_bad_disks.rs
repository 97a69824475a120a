//! When every copy starts at once, the gateways may be the only nodes that know a disk to be old.

use baton_points::{Standing, Waiting};

use super::clients::*;
use super::*;

/// C is down while A and B save a write. After a blackout, B's disk is an image from before it.
fn blackout_with_a_write_that_c_missed(damage_to_a: Damage) -> Story {
    let mut story = Story::serving(small(3));
    story.back_up(A);
    story.back_up(B);
    story.inject(Fault::PowerCut(C));
    story.wait(1_000);
    story.save(A);
    story.wait(1_000);
    story.blackout();
    story.world.damage(A, damage_to_a);
    story.world.damage(B, Damage::Old);
    story
}

#[test]
fn copies_that_start_before_the_gateways_beside_an_empty_disk_do_not_overlook_an_old_one() {
    let mut story = blackout_with_a_write_that_c_missed(Damage::Empty);
    story.start(&[A, B, C]);
    assert_eq!(story.expect_stuck(B), Waiting::Positions(vec![gateway(G1), gateway(G2)]));
    story.start(&[G1]);
    assert_eq!(story.expect_stuck(C), Waiting::Reseed(ids(&[A, B])));
}

#[test]
fn two_old_images_are_found_out_by_gateways_that_start_a_moment_later() {
    let mut story = blackout_with_a_write_that_c_missed(Damage::Old);
    story.start(&[A, B, C]);
    story.wait(1_000);
    story.start_all();
    assert_eq!(story.expect_stuck(C), Waiting::Reseed(ids(&[A, B])));
}

#[test]
fn one_empty_disk_holds_the_copies_up_only_until_a_gateway_runs() {
    let mut story = Story::serving(small(3));
    let saved = story.save(A);
    story.blackout();
    story.world.damage(A, Damage::Empty);
    story.start(&[A, B, C]);
    story.wait(5_000);
    story.start(&[G1]);
    story.expect_all(Standing::Serving);
    story.start_all();
    story.end_with_all_on(saved);
}

#[test]
fn copies_whose_disks_all_look_sound_start_without_any_gateway() {
    let mut story = Story::serving(small(3));
    story.blackout();
    story.start(&[A, B, C]);
    story.expect_all(Standing::Serving);
    story.end();
}
