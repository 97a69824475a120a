//! One copy under the arbiter's token.

use baton_model::Epoch;
use baton_points::*;

use crate::harness::*;

fn write_unsaved(plane: &mut Plane, value: f64) -> Version {
    let written = plane.write(A, &[plane.recipe(0)], value).unwrap();
    assert!(!written.saved);
    let reading = plane.read(A, plane.recipe(0)).unwrap();
    assert_eq!((reading.unsaved, reading.quality), (Some(value), Quality::Unsaved));
    assert!(reading.value != Some(value) && plane.setting(A) == Some(value));
    written.version
}

#[test]
fn a_survivors_write_is_saved_when_the_majority_returns() {
    let mut plane = Plane::serving(small_line(3));
    plane.kill(B);
    plane.kill(C);
    plane.survive(A, false);
    write_unsaved(&mut plane, 1.0);
    plane.start_all();
    plane.expect_all(Standing::Serving);
    plane.request(A, Request::StopSurviving);
    plane.run_for(ms(500));
    assert!(plane.copies().all(|copy| plane.shown(copy) == (1.0, Quality::Good)));
}

#[test]
fn a_survivors_write_outranks_one_that_it_never_saw_and_the_conflict_is_reported() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    for value in 1..5 {
        plane.save(B, value.into());
    }
    plane.survive(A, false);
    write_unsaved(&mut plane, 9.0);
    plane.network.heal();
    plane.request(A, Request::StopSurviving);
    plane.run_for(ms(500));
    assert!(plane.copies().all(|copy| plane.shown(copy) == (9.0, Quality::Good)));
    let point = plane.recipe(0);
    assert!(
        plane.has_reported(
            A,
            &Event::Conflict { point, unsaved: 9.0, saved: 4.0, unsaved_wins: true }
        )
    );
}

#[test]
fn a_survivor_that_returns_late_does_not_undo_what_the_majority_did_since() {
    let mut plane = Plane::serving(small_line(3));
    plane.network.cut(A, &[B, C]);
    plane.survive(A, false);
    write_unsaved(&mut plane, 9.0);
    plane.cut_power(A);
    plane.request(B, Request::Refresh(Epoch::of_token(1, A).next_for(B)));
    plane.save(C, 4.0);

    plane.network.heal();
    plane.start(A);
    plane.run_for(ms(1_000));
    assert!(plane.copies().all(|copy| plane.shown(copy) == (4.0, Quality::Good)));
    let point = plane.recipe(0);
    assert!(plane.has_reported(
        A,
        &Event::Conflict { point, unsaved: 9.0, saved: 4.0, unsaved_wins: false }
    ));
}

#[test]
fn a_survivor_that_never_caught_up_sees_the_plant_and_keeps_its_writes_across_a_restart() {
    let mut plane = Plane::serving(small_line(3));
    plane.blackout();
    plane.start_gateway(G1);
    plane.restart_with(A, MemoryDisk::default());
    plane.run_for(ms(500));
    plane.survive(A, false);
    plane.request(A, Request::Refresh(Epoch::of_token(1, A)));
    assert!(matches!(plane.hosts[A.index()].notices.last(), Some(Notice::Refreshed { .. })));
    let reading = plane.read(A, plane.recipe(0)).unwrap();
    assert_eq!(
        (reading.value, reading.quality, reading.last_known),
        (None, Quality::Stale, Some(0.0))
    );
    write_unsaved(&mut plane, 1.0);
    plane.run_for(ms(200));
    assert_eq!(plane.read(A, plane.sensor(G1)).unwrap().quality, Quality::Unsaved);

    plane.cut_power(A);
    plane.start_all();
    plane.expect_all(Standing::Serving);
    plane.run_for(ms(500));
    assert!(plane.copies().all(|copy| plane.shown(copy) == (1.0, Quality::Good)));
}

/// A has lost an unsaved value with its disk, has just caught up with no token, and is cut off again.
fn with_a_mended_copy() -> Plane {
    let mut plane = Plane::serving(small_line(3));
    plane.save(A, 1.0);
    plane.network.cut(A, &[B, C]);
    plane.survive(A, false);
    write_unsaved(&mut plane, 2.0);
    plane.restart_with(A, MemoryDisk::default());
    plane.network.heal();
    plane.expect(A, Standing::Serving);
    plane.network.cut(A, &[B, C]);
    plane
}

#[track_caller]
fn expect_under_a_new_token(plane: &mut Plane, value: Option<f64>) {
    plane.request(A, Request::Survive { epoch: Epoch::of_token(2, A), reseed: false });
    let reading = plane.read(A, plane.recipe(0)).unwrap();
    assert_eq!((reading.value, reading.latest()), (value, Some(1.0)));
}

#[test]
fn a_wiped_survivor_that_caught_up_and_restarted_before_it_answered_does_not_go_back() {
    let mut plane = with_a_mended_copy();
    plane.cut_power(A);
    plane.start(A);
    expect_under_a_new_token(&mut plane, None);
}

#[test]
fn a_wiped_survivor_that_caught_up_and_was_then_long_cut_off_does_not_go_back() {
    let mut plane = with_a_mended_copy();
    plane.run_for(plane.line.timing.lease * 5);
    expect_under_a_new_token(&mut plane, Some(1.0));
}

#[test]
fn a_mended_copy_that_has_had_no_token_answers_when_it_is_cut_off() {
    let mut plane = with_a_mended_copy();
    plane.run_for(ms(2_000));
    assert_eq!(plane.shown(A), (1.0, Quality::Stale));
}

#[test]
fn only_a_token_that_says_so_lets_empty_copies_reseed() {
    let mut plane = Plane::serving(small_line(3));
    plane.save(A, 1.0);
    plane.blackout();
    *plane.disk(B) = MemoryDisk::default();
    *plane.disk(C) = MemoryDisk::default();
    plane.start_all();
    plane.survive(A, false);
    assert_eq!(plane.expect_stuck(B), Waiting::Reseed(vec![B, C]));

    plane.survive(A, true);
    plane.expect_all(Standing::Serving);
    plane.request(A, Request::StopSurviving);
    assert!(plane.copies().all(|copy| plane.shown(copy) == (1.0, Quality::Good)));
    plane.save(C, 2.0);
}

#[test]
fn a_disk_that_hangs_does_not_blind_a_reader_nor_take_a_survivor_back() {
    let mut plane = Plane::serving(small_line(3));
    plane.hosts[C.index()].is_disk_stalled = true;
    plane.save(A, 1.0);
    plane.run_for(ms(5));
    assert_eq!(plane.shown(C), (1.0, Quality::Good));
    plane.blackout();
    plane.start(C);
    plane.survive(C, false);
    assert_eq!(plane.read(C, plane.recipe(0)).unwrap().value, None);
}
