//! That a write has failed outlives its writer, if any copy or the writer's disk has heard so.

use super::failed_writes::line_of;
use super::*;

/// B's write reaches C's disk, and fails. C is cut off from the others, and has not heard that.
fn with_a_failed_write_at_c(copies: u8) -> Story {
    let mut story = line_of(copies);
    let rest: Vec<_> = story.copies().into_iter().filter(|it| ![B, C].contains(it)).collect();
    let write = story.append_write_at(B);
    let from_b = story.part(&[B], &rest);
    story.part(&[C], &rest);
    story.cut(&[C], &[B]);
    story.within(500, |story| story.status(C).pending == 1);
    story.cut(&[B], &[C]);
    story.await_failure(write);
    story.wait(200);
    story.heal(from_b);
    story
}

#[test]
fn a_failed_write_stays_failed_if_its_writer_told_anybody_before_it_died() {
    for (copies, phase) in [3, 4, 5].into_iter().flat_map(|n| [0, 30, 60].map(|ms| (n, ms))) {
        let mut story = with_a_failed_write_at_c(copies);
        story.wait(1_000);
        story.inject(Fault::PowerCut(B));
        story.wait(10_000 + phase);
        story.reconnect();
        story.wait(3_000);
        story.start_all();
        story.end_with_station_at(0.0);
    }
}

#[test]
fn a_failed_write_stays_failed_if_its_writer_restarts_before_it_has_told_anybody() {
    for (copies, phase) in [3, 4, 5].into_iter().flat_map(|n| [0, 30, 60].map(|ms| (n, ms))) {
        let mut story = with_a_failed_write_at_c(copies);
        story.restart(&[B]);
        story.wait(10_000 + phase);
        story.reconnect();
        story.end_with_station_at(0.0);
    }
}

#[test]
fn a_failed_write_stays_failed_if_all_who_knew_have_restarted() {
    let mut story = with_a_failed_write_at_c(5);
    story.wait(1_000);
    story.inject(Fault::PowerCut(B));
    story.restart(&[A, D, E]);
    story.wait(10_000);
    story.reconnect();
    story.wait(3_000);
    story.start_all();
    story.end_with_station_at(0.0);
}

#[test]
fn a_failed_write_stays_failed_when_a_blackout_ends_the_cut() {
    for (copies, twice) in [3, 4, 5].into_iter().flat_map(|n| [(n, false), (n, true)]) {
        let mut story = with_a_failed_write_at_c(copies);
        story.wait(10_000);
        story.blackout();
        story.reconnect();
        if twice {
            story.start(&[B, C]);
            story.wait(2_000);
            story.blackout();
        }
        story.start_all();
        story.end_with_station_at(0.0);
    }
}

/// C's disk and A's have saved it behind B's back. Only one of the two need say so.
#[test]
fn a_withdrawn_write_that_a_write_back_has_saved_outlasts_a_blackout_and_a_lost_disk() {
    for lost in [A, C] {
        let mut story = line_of(3);
        let write = story.append_write_at(B);
        story.part(&[A], &[B]);
        story.cut(&[C], &[B]);
        story.wait(20);
        story.cut(&[B], &[C]);
        story.the_moment(2_000, |story| story.status(A).pending == 1);
        story.cut(&[C], &[A]);
        story.await_failure(write);
        assert_eq!(story.shown_at(C), Some(write.value()));
        story.wait(100);
        story.blackout();
        story.world.damage(lost, Damage::Empty);
        story.reconnect();
        story.start_all();
        story.end_with_station_at(write.value());
    }
}

/// A only heard that the others had saved it, so its disk is not bound, and theirs are gone.
#[test]
fn a_reseed_keeps_a_withdrawn_write_that_a_copy_with_a_sound_disk_has_shown() {
    let mut story = line_of(5);
    let write = story.append_write_at(B);
    let c_from_the_rest = story.part(&[C], &[D, E]);
    let c_from_a = story.cut(&[C], &[A]);
    story.part(&[A, B], &[D, E]);
    story.cut(&[A], &[B, C]);
    story.cut(&[C], &[B]);
    story.within(500, |story| [A, C].iter().all(|&it| story.status(it).pending == 1));
    story.cut(&[B], &[A, C]);
    story.await_failure(write);

    story.heal(c_from_the_rest);
    story.the_moment(5_000, |story| story.status(D).pending == 1);
    story.heal(c_from_a);
    story.the_moment(5_000, |story| story.shown_at(A) == Some(write.value()));
    story.blackout();
    for node in [C, D, E] {
        story.world.damage(node, Damage::Empty);
    }
    story.reconnect();
    story.start(&[B, G1, G2]);
    story.wait(3_000);
    story.survive(B, true);
    story.start_all();
    story.end_with_station_at(write.value());
}

/// With three copies B could not catch up without C, and would find the write there.
#[test]
fn a_write_whose_writer_died_before_it_could_fail_is_withdrawn_by_the_writers_next_life() {
    for (copies, dies_again) in [4, 5].into_iter().flat_map(|n| [(n, false), (n, true)]) {
        let mut story = line_of(copies);
        let rest: Vec<_> = story.copies().into_iter().filter(|it| ![B, C].contains(it)).collect();
        story.append_write_at(B);
        let from_b = story.part(&[B], &rest);
        story.part(&[C], &rest);
        story.within(500, |story| story.status(C).pending == 1);
        story.wait(100);
        story.part(&[B], &[C]);
        story.restart(&[B]);
        story.heal(from_b);
        story.wait(10_000);
        if dies_again {
            story.inject(Fault::PowerCut(B));
        }
        story.reconnect();
        story.wait(3_000);
        story.start_all();
        story.end_with_station_at(0.0);
    }
}

/// C's acknowledgement completed the majority, and only B knew.
#[test]
fn the_writers_next_life_withdraws_no_write_that_it_called_saved() {
    for copies in [3, 4, 5] {
        let mut story = line_of(copies);
        let write = story.append_write_at(B);
        story.the_moment(500, |story| story.world.answer(write).is_some());
        let others: Vec<_> = story.copies().into_iter().filter(|&it| it != B).collect();
        story.cut(&[B], &others);
        story.restart(&[B]);
        story.reconnect();
        story.end_with_station_at(write.value());
    }
}
