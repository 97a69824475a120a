//! The first start after a line has been given an identity, on disks that name none.

use baton_points::{Standing, Waiting};

use super::clients::*;
use super::*;

/// A saves a value while those who `miss` it are down. Then all stop for the upgrade.
fn upgraded(setup: Setup, miss: &[NodeId]) -> (Story, f64) {
    upgraded_after(setup, miss, false)
}

/// A disk says that a write is saved only with its next save, so it matters if one `is_followed`.
fn upgraded_after(setup: Setup, miss: &[NodeId], is_followed: bool) -> (Story, f64) {
    let mut story = Story::serving(setup);
    story.save(A);
    story.wait(500);
    story.inject_at(miss, Fault::PowerCut);
    let saved = story.save(A);
    story.wait(500);
    if is_followed {
        story.write(A, &[story.recipe(1)]).1.unwrap();
    }
    story.blackout();
    story.world.give_identity();
    (story, saved)
}

#[track_caller]
fn all_start_and_end_on(mut story: Story, saved: f64) {
    story.start_all();
    story.expect_all(Standing::Serving);
    story.end_with_all_on(saved);
}

/// C's file in another plant, which has saved this point more often than ours.
fn foreign_file(setup: Setup, nth: usize) -> Vec<u8> {
    let mut other = Story::seeded(setup, 1).once_serving();
    for _ in 0..4 {
        other.write(A, &[other.recipe(nth)]).1.unwrap();
    }
    other.wait(1_000);
    other.world.point_file(copy(C))
}

#[test]
fn another_old_plants_values_replace_none_and_its_disk_is_left_as_it_was() {
    for (copies, restart, misses_b) in [
        (3, Restart::Strict, false),
        (3, Restart::Strict, true),
        (3, Restart::Provisional, false),
        (5, Restart::Strict, true),
    ] {
        let setup = || Setup { restart, ..small(copies) };
        let (mut story, saved) = upgraded(setup(), if misses_b { &[B] } else { &[] });
        let foreign = foreign_file(setup(), 0);
        story.world.replace_point_file(copy(C), &foreign);
        story.start_all();
        story.wait(10_000);
        assert_eq!(story.status(C).waiting, Some(Waiting::Disputed));
        assert!(story.world.point_file(copy(C)) == foreign);

        story.restart_with(C, Damage::Empty);
        story.expect_all(Standing::Serving);
        story.end_with_all_on(saved);
    }
}

#[test]
fn one_foreign_value_is_found_among_thousands_of_our_own_later_ones() {
    let mut story = Story::serving(with_points(4_000));
    let all = story.world.writable_points();
    for _ in 0..8 {
        story.write(A, &all[..all.len() - 1]).1.unwrap();
    }
    story.blackout();
    story.world.give_identity();
    story.world.replace_point_file(copy(C), &foreign_file(with_points(4_000), all.len() - 1));
    story.start_all();
    assert_eq!(story.expect_stuck(C), Waiting::Disputed);
    assert_eq!(story.status(A).waiting, Some(Waiting::Copies(ids(&[C]))));
}

#[test]
fn an_old_plant_starts_unaided_with_a_write_that_some_copies_missed_or_have_lost() {
    for (copies, miss, lost) in [
        (3, &[][..], &[][..]),
        (3, &[C], &[]),
        (3, &[C], &[A]),
        (3, &[C], &[B]),
        (5, &[D, E], &[]),
        (5, &[D, E], &[A]),
        (5, &[D, E], &[A, B]),
    ] {
        for is_followed in [false, true] {
            let (mut story, saved) = upgraded_after(small(copies), miss, is_followed);
            lost.iter().for_each(|&node| story.world.damage(node, Damage::Empty));
            all_start_and_end_on(story, saved);
        }
    }
}

#[test]
fn an_old_plant_starts_unaided_whenever_in_a_run_of_large_writes_it_was_stopped() {
    for millis in (0..40).step_by(4) {
        let mut story = Story::serving(with_points(4_000));
        let all = story.world.writable_points();
        story.write(A, &all).1.unwrap();
        story.inject(Fault::PowerCut(C));
        let (saved, answer) = story.write(A, &all);
        answer.unwrap();
        story.wait(millis);
        story.blackout();
        story.world.give_identity();
        story.start_all();
        story.expect_all(Standing::Serving);
        assert_eq!(story.shown(C).0, saved);
    }
}

#[test]
fn an_old_plant_starts_unaided_beside_an_image_that_the_gateways_know() {
    let mut story = Story::serving(small(3));
    story.back_up(B);
    story.inject(Fault::PowerCut(C));
    let saved = story.save(A);
    story.wait(1_000);
    story.blackout();
    story.world.give_identity();
    story.world.damage(B, Damage::Old);
    all_start_and_end_on(story, saved);
}

#[test]
fn a_survivor_drives_on_a_disk_that_nobody_is_there_to_confirm() {
    let (mut story, saved) = upgraded(small(3), &[]);
    story.start(&[C, G1, G2]);
    story.make_survivor(C);
    assert_eq!(story.world.last_accepted(gateway(G1)).unwrap().station, saved);
    all_start_and_end_on(story, saved);
}

#[test]
fn a_reseed_waits_for_a_running_copy_that_has_yet_to_have_its_disk_confirmed() {
    let (mut story, saved) = upgraded_after(small(5), &[D, E], true);
    story.world.damage(B, Damage::Empty);
    story.start(&[A, B, D, E, G1, G2]);
    story.wait(4_000);
    story.survive(D, true);
    story.wait(10_000);
    assert_eq!(story.holder_at(G1), Some(D));

    story.world.damage(C, Damage::Empty);
    all_start_and_end_on(story, saved);
}

/// Nobody else need hold what a survivor took, in this plant either.
#[test]
fn a_write_that_another_old_plants_survivor_took_replaces_no_saved_value() {
    baton_known::still_fails("old-plants-have-no-identity", "has replaced ours", || {
        let mut other = Story::seeded(small(3), 1).once_serving();
        (0..3).for_each(|_| _ = other.write(C, &[other.recipe(1)]));
        other.inject_at(&[A, B], Fault::PowerCut);
        other.make_survivor(C);
        other.write(C, &[other.recipe(0)]).1.unwrap();

        let mut story = Story::serving(small(3));
        let saved = story.save(A);
        (0..9).for_each(|_| _ = story.write(A, &[story.recipe(1)]));
        story.blackout();
        story.world.give_identity();
        story.world.replace_point_file(copy(C), &other.world.point_file(copy(C)));
        story.start_all();
        story.expect_all(Standing::Serving);
        story.wait(2_000);
        assert_eq!(story.shown(A).0, saved, "the other plant's value has replaced ours");
    });
}
