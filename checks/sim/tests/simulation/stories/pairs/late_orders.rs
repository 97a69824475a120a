//! A switch or a handover is held up until its giver has been told that it failed.

use super::*;

/// Whether G1's pair switches, if a request that lapses after so long is held up by those faults for so long.
fn switches_after(
    lapse: u64,
    delay: u64,
    seed: u64,
    hold: fn(&mut Story, NodeId) -> Vec<FaultId>,
) -> bool {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
    let writer = story.writer(G1);
    let faults = hold(&mut story, writer);
    story.world.ask_to_yield_within(copy(C), gateway(writer), ms(lapse));
    story.wait(delay);
    story.heal(faults);
    story.wait(3_000);
    let has_switched = story.writer(G1) != writer;
    story.end();
    has_switched
}

#[test]
fn a_switch_that_has_waited_in_a_queue_is_made_only_before_its_deadline() {
    let clog = |story: &mut Story, writer| story.clog(&[C], &[writer]);
    over_seeds(6, |seed| {
        assert!(switches_after(600, 500, seed, clog), "{seed}");
        assert!(!switches_after(500, 501, seed, clog), "{seed}");
        assert!(!switches_after(2_000, 3_000, seed, clog), "{seed}");
    });
}

/// Only a pause that is too short for a switch of its own leaves the writer anything to yield.
#[test]
fn a_switch_that_has_waited_at_a_paused_writer_is_made_only_before_its_deadline() {
    let pause = |story: &mut Story, writer| story.inject(Fault::Stall(writer, None));
    over_seeds(6, |seed| {
        assert!(switches_after(500, 15, seed, pause), "{seed}");
        assert!(!switches_after(10, 15, seed, pause), "{seed}");
    });
}

#[test]
fn a_switch_that_a_writer_has_taken_is_not_made_after_a_long_pause_of_the_line() {
    over_seeds(24, |seed| {
        let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed / 4);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.world.ask_to_yield(copy(C), gateway(writer));
        story.wait(seed % 2);
        let paused = &[writer, A, B, spare][..if seed % 4 < 2 { 3 } else { 4 }];
        let pause = story.inject_at(paused, |it| Fault::Stall(it, None));
        story.wait(2_900);
        assert_eq!(story.writer(G1), writer, "{seed}");
        story.heal(pause);
        story.wait(3_000);
        assert_eq!(story.writer(G1), writer, "{seed}: it was made after it had failed");
        story.end();
    });
}

/// Whether B ever takes the line, if it is paused for six seconds, so many microseconds after a handover to it.
fn takes_the_line_on_waking(micros: u64, clock_stands: bool) -> bool {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, 0);
    story.world.hand_over(copy(A), Some(copy(B)));
    story.world.run_for(Duration::from_micros(micros));
    let mut pause = story.inject(Fault::Stall(B, None));
    if clock_stands {
        pause.extend(story.inject(Fault::ClockRate(B, -100)));
    }
    story.wait(6_000);
    story.heal(pause);
    let mut has_taken_it = false;
    for _ in 0..30 {
        story.wait(100);
        has_taken_it |= story.holder() == Some(B);
    }
    story.assert_that_epochs_never_overlapped();
    has_taken_it
}

fn assert_that_no_paused_successor_takes_the_line(clock_stands: bool) {
    let late = over_seeds(36, |step| takes_the_line_on_waking(step * 50, clock_stands));
    assert!(!late.contains(&true), "it was made after it had failed");
}

#[test]
fn a_successor_that_is_paused_at_any_step_of_a_handover_does_not_finish_it_late() {
    assert_that_no_paused_successor_takes_the_line(false);
}

#[test]
fn a_successor_that_is_paused_with_its_clock_does_not_finish_a_handover_late() {
    baton_known::still_fails(
        "a-paused-machine-obeys-a-late-handover",
        "after it had failed",
        || {
            assert_that_no_paused_successor_takes_the_line(true);
        },
    );
}

#[test]
fn a_writer_that_is_paused_with_its_clock_obeys_no_switch_after_its_deadline() {
    let pause = |story: &mut Story, writer| {
        [story.inject(Fault::Stall(writer, None)), story.inject(Fault::ClockRate(writer, -100))]
            .concat()
    };
    baton_known::still_fails(
        "a-paused-machine-obeys-a-late-handover",
        "after its deadline",
        || {
            assert!(!switches_after(110, 115, 0, pause), "it was made after its deadline");
        },
    );
}
