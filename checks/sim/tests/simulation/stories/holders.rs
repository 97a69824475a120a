//! The holder fails, and another copy takes the line.

use baton_lease::Rejection;
use baton_line::Record;
use baton_model::Takeover::{Fence, Wait};

use super::*;

/// Each way in which a holder can fail without a word.
const FAILURES: [fn(&mut Story) -> Vec<FaultId>; 6] = [
    |story| story.kill(&[A]),
    |story| story.inject(Fault::Stall(A, None)),
    |story| story.part(&[A], &story.copies()),
    |story| story.cut(&story.copies(), &[A]),
    |story| story.part(&[A], &[G1, G2]),
    |story| story.cut(&[A], &[G1, G2]),
];

fn worst_gap_of_every_failure(takeover: Takeover) -> Duration {
    let mut worst = ms(0);
    for (copies, fail, phase) in (3..=5).flat_map(|copies| {
        FAILURES.into_iter().flat_map(move |fail| (0..8).map(move |n| (copies, fail, 37 * n)))
    }) {
        let mut story = Story::of(copies, takeover);
        story.wait(phase);
        fail(&mut story);
        story.wait(4_000);
        assert_eq!(story.holder(), Some(B));
        assert_eq!(story.outputs(G1), AT_REST, "the takeover bumped an output");
        worst = worst.max(story.gap_at(G1).max(story.gap_at(G2)));
        assert!(story.gap() < ms(2_000));
        story.end();
    }
    worst
}

#[test]
fn a_successor_that_fences_loses_no_cycle() {
    let gap = worst_gap_of_every_failure(Fence);
    assert!(gap < ms(200), "{gap:?}");
}

#[test]
fn a_successor_that_waits_drives_within_two_seconds() {
    let gap = worst_gap_of_every_failure(Wait);
    assert!(ms(1_200) < gap && gap < ms(2_000), "{gap:?}");
}

/// Stalls A when it has made a command for each gateway, and neither has left its host.
fn stall_a_with_its_commands_in_hand(story: &mut Story) {
    story.wait_until_after_a_command(50);
    story.clog(&[A], &[G1, G2]);
    assert_eq!([(); 2].map(|()| story.until(Path::CommandReady)), [A, A]);
    story.inject(Fault::Stall(A, None));
}

impl Story {
    /// Runs until G1's next command is this old.
    pub(super) fn wait_until_after_a_command(&mut self, millis: u64) {
        let (last, _) = self.commands(G1).next_back().unwrap();
        self.world.run_to(last + ms(100 + millis), &[]);
    }
}

#[test]
fn a_holder_that_wakes_after_its_successor_is_stopped_by_the_fence() {
    let mut story = Story::of(3, Fence);
    stall_a_with_its_commands_in_hand(&mut story);
    story.wait(3_000);
    story.reconnect();
    story.wait(1_000);
    let is_stale = |r: &Record| matches!(r, Record::Rejected { why: Rejection::StaleEpoch, .. });
    assert_eq!((story.count(is_stale), story.holder()), (2, Some(B)));
    story.end();
}

#[test]
fn a_holder_that_wakes_with_no_successor_is_stopped_by_the_gateways_clock() {
    let mut story = Story::of(3, Fence);
    stall_a_with_its_commands_in_hand(&mut story);
    story.kill(&[B, C]);
    story.wait(3_100);
    story.reconnect();
    story.wait(1_000);
    let is_late = |r: &Record| matches!(r, Record::Rejected { why: Rejection::LeaseExpired, .. });
    assert_eq!((story.count(is_late), story.holder()), (2, None));
    assert_eq!(story.times(Path::SafeState), 2);
    assert_eq!(story.outputs(G1), [0.0; 3]);
    story.end();
}

#[test]
fn a_gateway_that_the_successor_cannot_fence_is_waited_out() {
    let mut story = Story::of(3, Fence);
    // A keeps only G2, which the others cannot reach.
    story.part(&[A, G2], &[B, C]);
    story.part(&[A], &[G1]);
    story.wait(3_000);
    assert!(matches!(story.holder(), Some(B | C)));
    assert!(ms(1_000) < story.gap_at(G1) && story.gap_at(G1) < ms(2_000));
    story.end();
}

#[test]
fn a_gateway_that_is_long_dead_delays_nothing() {
    let mut story = Story::of(3, Fence);
    story.kill(&[G2]);
    story.wait(4_000);
    story.kill(&[A]);
    story.wait(1_000);
    let gap = story.gap_at(G1);
    assert!(gap < ms(200), "{gap:?}");
    story.end();
}

#[test]
fn a_copy_that_reaches_more_gateways_takes_the_line_and_keeps_it() {
    let mut story = Story::of(3, Fence);
    story.part(&[A], &[G2]);
    story.part(&[B], &[G1]);
    story.wait(3_000);
    let epoch = story.epoch();
    story.wait(10_000);
    assert_eq!((story.holder(), story.epoch()), (Some(C), epoch));
    assert!(story.gap_at(G1) < ms(200) && story.gap_at(G2) < ms(2_000));
    story.end();
}

#[test]
fn a_copy_that_was_backed_for_a_gateway_that_it_has_since_lost_does_not_go_first() {
    // In lockstep it never does. With jitter it may ask just before it stops counting that gateway.
    for phase in (0..300).step_by(10) {
        let mut story = Story::of(3, Fence);
        story.inject(Fault::Network(Conditions { latency: ms(1), ..Conditions::HEALTHY }));
        story.wait(phase);
        story.part(&[A], &[G2]);
        story.part(&[B], &[G1]);
        story.wait(4_000);
        assert!(story.holder() == Some(C) && story.gap() < ms(2_000), "phase {phase}");
        assert!(story.gap_at(G1) < ms(200), "phase {phase}");
        story.end();
    }
}

#[test]
fn neither_a_deaf_copy_nor_a_brief_blackout_moves_the_line() {
    let mut story = Story::of(3, Fence);
    let (epoch, nodes) = (story.epoch(), story.nodes());
    story.cut(&nodes, &[B]);
    story.wait(5_000);
    for _ in 0..20 {
        story.cut(&nodes, &nodes);
        story.wait(200);
        story.reconnect();
        story.wait(1_013);
    }
    assert_eq!((story.holder(), story.epoch()), (Some(A), epoch));
    story.end();
}

#[test]
fn an_absent_copy_is_passed_over() {
    let mut story = Story::of(5, Fence);
    story.kill(&[B]);
    story.wait(2_000);
    story.kill(&[A]);
    story.wait(1_000);
    assert_eq!(story.holder(), Some(C));
    let gap = story.gap_at(G1).max(story.gap_at(G2));
    assert!(gap < ms(180), "{gap:?}");
    story.end();
}

#[test]
fn two_copies_of_four_are_no_majority() {
    let mut story = Story::of(4, Fence);
    story.part(&[A, B], &[C, D]);
    story.wait(1_300);
    story.forget();
    story.wait(5_000);
    assert_eq!(story.commands(G1).count(), 0);
    story.end();
}

#[test]
fn a_takeover_waits_for_no_disk() {
    let mut story = Story::of(3, Fence);
    story.inject_at(&story.nodes(), Fault::DiskStall);
    story.kill(&[A]);
    story.wait(1_000);
    let gap = story.gap_at(G1).max(story.gap_at(G2));
    assert!(gap < ms(200), "{gap:?}");
    story.end();
}

#[test]
fn a_handover_at_any_moment_keeps_the_rhythm() {
    let mut story = Story::of(3, Fence);
    for to in [C, B, A].into_iter().cycle().take(100) {
        story.world.hand_over(copy(A), Some(copy(to)));
        story.wait(501);
        assert_eq!(story.holder(), Some(to));
    }
    let gap = story.gap_at(G1).max(story.gap_at(G2));
    assert!(gap <= ms(110), "{gap:?}");
    story.end();
}

#[test]
fn a_leaving_holder_stays_until_its_successor_drives() {
    let mut story = Story::of(3, Fence);
    story.kill(&[B]);
    story.wait(1_000);
    story.inject(Fault::Terminate(copy(A)));
    story.world.run_to(story.world.now() + ms(1_000), &[Path::Left]);
    assert_eq!(story.epoch().owner(), copy(C));
    story.end();
}

/// A dies, the gateways lose their states, and the successor's point plane stands still.
fn with_a_successor_that_cannot_fetch_the_setpoints() -> Story {
    let mut story = Story::of(3, Fence);
    story.inject_at(&[B, C], |node| Fault::Stall(node, Some(Plane::Points)));
    story.kill(&[A]);
    story.restart(&[G1, G2]);
    story
}

#[test]
fn a_holder_with_no_state_holds_the_outputs_until_it_has_every_saved_setpoint() {
    let mut story = with_a_successor_that_cannot_fetch_the_setpoints();
    story.world.set_sensor("T1-FT", SETPOINT - 15.0);
    story.until(Path::OutputsHeld);
    story.wait(900);
    assert_eq!((story.holder(), story.outputs(G1)[VALVE]), (Some(B), AT_REST[VALVE]));
    story.reconnect();
    story.wait(1_000);
    assert!(story.outputs(G1)[VALVE] > AT_REST[VALVE] + 1.0);
    story.end();
}

#[test]
fn holders_that_never_learn_the_setpoints_do_not_keep_the_safe_state_away() {
    let mut story = with_a_successor_that_cannot_fetch_the_setpoints();
    story.wait(3_100);
    assert_eq!((story.holder(), story.outputs(G1)), (Some(B), vec![0.0; 3]), "B should still hold");
}

#[test]
fn a_holder_that_dies_between_two_gateways_commands_loses_no_cycle() {
    let mut story = Story::of(3, Fence);
    story.wait_until_after_a_command(50);
    story.cut(&[A], &[G1]);
    story.wait(51);
    story.kill(&[A]);
    story.wait(1_000);
    let gap = story.gap_at(G1).max(story.gap_at(G2));
    assert!(gap < ms(200), "{gap:?}");
    story.end();
}

/// A line of five on which no copy's points hear another's.
fn out_of_touch() -> Story {
    let mut story = Story::of(5, Fence);
    story.plane = Some(Plane::Points);
    story.cut(&story.copies(), &story.copies());
    story
}

fn put_in_touch(story: &mut Story, lucky: NodeId) {
    story.reconnect();
    let others: Vec<_> = story.copies().into_iter().filter(|&node| node != lucky).collect();
    story.cut(&others, &others);
}

#[test]
fn a_holder_whose_points_are_out_of_touch_gives_way_only_to_a_copy_that_is_in_touch() {
    let mut story = out_of_touch();
    story.wait(10_000);
    assert_eq!(story.epoch(), Epoch::NONE.next_for(copy(A)));
    put_in_touch(&mut story, C);
    // It passes messages on, so whoever hears it is in touch too.
    story.part(&[A, B], &[C]);
    story.wait(2_000);
    assert!([C, D, E].map(Some).contains(&story.holder()), "{:?}", story.holder());
    assert!(story.gap() <= ms(110), "{:?}", story.gap());
    story.end();
}

#[test]
fn a_holder_that_is_back_in_touch_withdraws_its_offer() {
    let mut story = out_of_touch();
    let epoch = story.epoch();
    // The points take a second or so to notice, and the holder then waits a while.
    story.wait(5_000);
    put_in_touch(&mut story, A);
    story.wait(2_000);
    assert_eq!((story.holder(), story.epoch()), (Some(A), epoch));
    story.end();
}
