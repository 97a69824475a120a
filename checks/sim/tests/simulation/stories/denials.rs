//! A helper that returns to copies which all lack a failed write does not save it, though its writer is gone.

use baton_points::Standing;
use baton_sim::CallId;

use super::*;

/// Only C gets B's write, of so many points. Both are then cut off from all the others, and from each other.
fn with_a_write_at_one_helper(copies: u8, points: usize, seed: u64) -> (Story, CallId) {
    let mut story = Story::steady(Setup { copies, recipe_points: 100, ..Setup::default() }, seed);
    story.plane = Some(Plane::Points);
    story.lead_from(B);
    let write = story.world.write(copy(B), &story.world.writable_points()[..points]);
    assert_eq!(story.until(Path::PointSaveBegun), B);
    let rest = Vec::from_iter(story.copies().into_iter().filter(|it| ![B, C].contains(it)));
    story.part(&[B, C], &rest);
    story.within(500, |story| story.status(C).pending == 1);
    story.wait(20);
    story.part(&[B], &[C]);
    (story, write)
}

#[test]
fn a_failed_write_stays_failed_if_its_writer_dies_and_most_copies_never_had_it() {
    over_seeds(12, |seed| {
        let (copies, points) = (4 + (seed % 2) as u8, [1, 200][seed as usize / 6]);
        let (mut story, write) = with_a_write_at_one_helper(copies, points, seed);
        story.await_failure(write);
        let down = story.inject(Fault::PowerCut(B));
        story.wait(5_000 + seed * 17);
        story.reconnect();
        story.wait(2_000);
        story.restart(&[C]);
        story.expect(C, Standing::Serving);
        story.heal(down);
        story.end_with_station_at(0.0);
    });
}

#[test]
fn a_dead_writers_failed_write_stays_failed_if_the_line_had_stopped_and_any_copy_may_take_it() {
    over_seeds(24, |seed| {
        let (mut story, write) = with_a_write_at_one_helper(4 + (seed % 2) as u8, 1, seed);
        story.plane = None;
        for node in story.copies() {
            story.cut(&[node], &story.copies());
        }
        story.await_failure(write);
        let down = story.inject(Fault::PowerCut(B));
        story.wait(5_000 + seed * 17);
        story.reconnect();
        story.wait(3_000);
        story.heal(down);
        story.end_with_station_at(0.0);
    });
}

/// B's clock stands still meanwhile, so its client still waits, and it still has C's acknowledgement.
#[test]
fn a_writer_that_was_only_paused_does_not_count_the_helper_that_has_let_go() {
    let (mut story, write) = with_a_write_at_one_helper(5, 1, 0);
    let paused = [Fault::ClockRate(B, -100), Fault::Stall(B, None)].map(|it| story.inject(it));
    story.wait(3_000);
    for (id, fault) in story.world.faults() {
        if matches!(fault, Fault::Cut(_)) {
            story.world.heal(id);
        }
    }
    let b_from_most = story.part(&[B], &[A, C, E]);
    story.within(2_000, |story| story.status(C).pending == 0);
    story.part(&[D], &[A, C, E]);
    story.heal(paused.concat());
    story.wait(500);
    assert_eq!(story.world.answer(write), None, "it is on two disks of five");
    story.heal(b_from_most);
    story.reconnect();
    story.end_with_station_at(write.value());
}

/// B, C and D commit it, and only D hears so. C then meets A and E, and perhaps D.
#[test]
fn a_committed_write_is_not_dropped_on_the_word_of_too_few_or_of_a_copy_that_shows_it() {
    over_seeds(12, |seed| {
        let mut story = Story::steady(Setup { copies: 5, ..Setup::default() }, seed);
        story.plane = Some(Plane::Points);
        let write = story.append_write_at(B);
        story.part(&[B, D], &[A, E]);
        let [from_most, from_d] = [story.part(&[C], &[A, E]), story.part(&[C], &[D])];
        let slow = story.clog(&[D], &[B]);
        story.wait(100);
        story.part(&[B], &[C]);
        story.heal(slow);
        story.wait(200);
        assert_eq!(story.shown_at(B), Some(write.value()));
        let down = story.inject(Fault::PowerCut(B));
        story.wait(3_000 + seed * 17);
        story.heal(from_most);
        if seed % 2 == 0 {
            story.heal(from_d);
        }
        story.wait(3_000);
        story.reconnect();
        story.heal(down);
        story.end_with_station_at(write.value());
    });
}

/// C hears everybody, but only A hears C. So C asks at every tick, and A denies the write each time.
#[test]
fn a_helper_that_never_gets_enough_denials_holds_up_no_other_write() {
    over_seeds(6, |seed| {
        let (mut story, write) = with_a_write_at_one_helper(5, 1, seed);
        story.await_failure(write);
        story.inject(Fault::PowerCut(B));
        story.wait(3_000);
        story.reconnect();
        story.cut(&[C], &[D, E]);
        story.inject(Fault::Network(Conditions { latency: ms(60), ..Conditions::HEALTHY }));
        story.wait(3_000);
        for _ in 0..5 {
            story.save(D);
        }
    });
}
