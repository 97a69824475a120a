//! The holder fails, and another copy takes the line.

use baton_lease::Rejection;
use baton_line::Record;
use baton_model::Takeover::{Fence, Wait};
use baton_model::{CopyId, NodeId};
use baton_points::Notice;

use crate::stage::{A, B, C, G1, G2, Stage, ms};

/// Each way in which a holder can fail without a word.
const FAILURES: [fn(&mut Stage); 6] = [
    |stage| stage.kill(A),
    |stage| stage.stall(A),
    |stage| stage.line.roster().copy_ids().for_each(|peer| stage.cut(A, peer)),
    |stage| stage.line.roster().copy_ids().for_each(|peer| stage.cut_one_way(peer, A)),
    |stage| [G1, G2].into_iter().for_each(|gateway| stage.cut(A, gateway)),
    |stage| [G1, G2].into_iter().for_each(|gateway| stage.cut_one_way(A, gateway)),
];

fn worst_gap_of_every_failure(takeover: baton_model::Takeover) -> std::time::Duration {
    let mut worst = ms(0);
    for (copies, fail, phase) in (3..=5).flat_map(|copies| {
        FAILURES.into_iter().flat_map(move |fail| (0..8).map(move |n| (copies, fail, ms(37 * n))))
    }) {
        let mut stage = Stage::held_by_a(copies, takeover);
        stage.run(phase);
        fail(&mut stage);
        stage.run(ms(4000));
        assert_eq!(stage.holder(), Some(B));
        assert_eq!(stage.outputs[&G1], [37.0, 0.0], "the takeover bumped an output");
        worst = worst.max(stage.gap());
    }
    worst
}

#[test]
fn a_successor_that_fences_loses_no_cycle() {
    assert!(worst_gap_of_every_failure(Fence) < ms(200));
}

#[test]
fn a_successor_that_waits_drives_within_two_seconds() {
    let gap = worst_gap_of_every_failure(Wait);
    assert!(ms(1200) < gap && gap < ms(2000), "{gap:?}");
}

/// Stalls A just after it has made a command, and before the command leaves.
fn stall_a_with_a_command_in_hand(stage: &mut Stage) {
    let (last, _) = stage.commands(G1).next_back().unwrap();
    stage.run(last + ms(199) - stage.time);
    stage.stall(A);
}

#[test]
fn a_holder_that_wakes_after_its_successor_is_stopped_by_the_fence() {
    let mut stage = Stage::held_by_a(3, Fence);
    stall_a_with_a_command_in_hand(&mut stage);
    stage.run(ms(3000));
    stage.heal();
    stage.run(ms(1000));
    let is_stale = |r: &Record| matches!(r, Record::Rejected { why: Rejection::StaleEpoch, .. });
    assert_eq!((stage.count(is_stale), stage.holder()), (2, Some(B)));
}

#[test]
fn a_holder_that_wakes_with_no_successor_is_stopped_by_the_gateways_clock() {
    let mut stage = Stage::held_by_a(3, Fence);
    stall_a_with_a_command_in_hand(&mut stage);
    [B, C].into_iter().for_each(|copy| stage.kill(copy));
    stage.run(ms(3100));
    stage.heal();
    stage.run(ms(1000));
    let is_late = |r: &Record| matches!(r, Record::Rejected { why: Rejection::LeaseExpired, .. });
    assert_eq!((stage.count(is_late), stage.holder()), (2, None));
    assert_eq!(stage.count(|record| *record == Record::SafeState), 2);
    assert_eq!(stage.outputs[&G1], [0.0, 0.0]);
}

#[test]
fn a_gateway_that_the_successor_cannot_fence_is_waited_out() {
    let mut stage = Stage::held_by_a(3, Fence);
    // A keeps only G2, which the others cannot reach. The stage checks that they do not overlap.
    [B, C].into_iter().for_each(|peer| stage.cut(A, peer));
    [B, C].into_iter().for_each(|peer| stage.cut(G2, peer));
    stage.cut(A, G1);
    stage.run(ms(3000));
    assert!(matches!(stage.holder(), Some(B | C)));
    assert!(ms(1000) < stage.gap_at(G1) && stage.gap_at(G1) < ms(2000));
}

#[test]
fn a_gateway_that_is_long_dead_delays_nothing() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.kill(G2);
    stage.run(ms(4000));
    stage.kill(A);
    stage.run(ms(1000));
    assert!(stage.gap_at(G1) < ms(200));
}

#[test]
fn a_copy_that_reaches_more_gateways_takes_the_line_and_keeps_it() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.cut(A, G2);
    stage.cut(B, G1);
    stage.run(ms(3000));
    let epoch = stage.epoch();
    stage.run(ms(10_000));
    assert_eq!((stage.holder(), stage.epoch()), (Some(C), epoch));
    assert!(stage.gap_at(G1) < ms(200) && stage.gap_at(G2) < ms(2000));
}

#[test]
fn neither_a_deaf_copy_nor_a_brief_blackout_moves_the_line() {
    let mut stage = Stage::held_by_a(3, Fence);
    let (epoch, nodes) = (stage.epoch(), stage.line.roster().node_ids());
    nodes.clone().for_each(|node| stage.cut_one_way(node, B));
    stage.run(ms(5000));
    for _ in 0..20 {
        nodes.clone().for_each(|from| nodes.clone().for_each(|to| stage.cut(from, to)));
        stage.run(ms(200));
        stage.heal();
        stage.run(ms(1013));
    }
    assert_eq!((stage.holder(), stage.epoch()), (Some(A), epoch));
}

#[test]
fn an_absent_copy_is_passed_over() {
    let mut stage = Stage::held_by_a(5, Fence);
    stage.kill(B);
    stage.run(ms(2000));
    stage.kill(A);
    stage.run(ms(1000));
    assert_eq!(stage.holder(), Some(C));
    assert!(stage.gap() < ms(180));
}

#[test]
fn two_copies_of_four_are_no_majority() {
    let mut stage = Stage::held_by_a(4, Fence);
    for (one, other) in [A, B].into_iter().flat_map(|one| [(one, C), (one, CopyId(3))]) {
        stage.cut(NodeId::from(one), NodeId::from(other));
    }
    stage.run(ms(1300));
    let commands = stage.commands(G1).count();
    stage.run(ms(5000));
    assert_eq!(stage.commands(G1).count(), commands);
}

#[test]
fn a_takeover_waits_for_no_disk() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.disks_are_stalled = true;
    stage.kill(A);
    stage.run(ms(1000));
    assert!(stage.gap() < ms(200));
}

#[test]
fn a_handover_at_any_moment_keeps_the_rhythm() {
    let mut stage = Stage::held_by_a(3, Fence);
    for to in [C, B, A].into_iter().cycle().take(100) {
        let now = stage.now();
        stage.elector(A).hand_over(now, Some(to)).unwrap();
        stage.run(ms(501));
        assert_eq!(stage.holder(), Some(to));
    }
    assert!(stage.gap() <= ms(110));
}

#[test]
fn a_leaving_holder_stays_until_its_successor_drives() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.kill(B);
    stage.run(ms(1000));
    let now = stage.now();
    stage.elector(A).leave(now);
    for _ in 0..1000 {
        let now = stage.now();
        if stage.elector(A).may_stop(now) {
            break;
        }
        stage.run(ms(1));
    }
    assert_eq!(stage.epoch().owner(), C);
}

#[test]
fn a_new_holder_holds_the_outputs_until_it_has_every_saved_setpoint() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.refreshes_are_answered = false;
    stage.kill(A);
    stage.notify(&Notice::Settings(vec![(stage.line.loops[0].setpoint(), 150.0)]));
    stage.run(ms(1000));
    assert_eq!((stage.holder(), stage.outputs[&G1][0]), (Some(B), 37.0));
    stage.notify(&Notice::Refreshed { epoch: stage.epoch(), computed: Vec::new() });
    stage.run(ms(1000));
    assert!(stage.outputs[&G1][0] > 38.0);
}

#[test]
fn holders_that_never_learn_the_setpoints_do_not_keep_the_safe_state_away() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.refreshes_are_answered = false;
    stage.kill(A);
    stage.run(ms(3100));
    assert_eq!(stage.outputs[&G1], [0.0, 0.0]);
}

#[test]
fn a_holder_that_dies_between_two_gateways_commands_loses_no_cycle() {
    let mut stage = Stage::held_by_a(3, Fence);
    let (last, _) = stage.commands(G1).next_back().unwrap();
    stage.run(last + ms(150) - stage.time);
    stage.cut_one_way(A, G1);
    stage.run(ms(51));
    stage.kill(A);
    stage.run(ms(1000));
    assert!(stage.gap() < ms(200), "{:?}", stage.gap());
}

#[test]
fn a_holder_whose_points_are_out_of_touch_gives_way_only_to_a_copy_that_is_in_touch() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.out_of_touch.extend([A, B, C]);
    stage.run(ms(10_000));
    assert_eq!(stage.epoch(), baton_model::Epoch::NONE.next_for(A));
    stage.out_of_touch.remove(&C);
    stage.run(ms(2000));
    assert_eq!(stage.holder(), Some(C));
    assert!(stage.gap() <= ms(110));
}

#[test]
fn a_holder_that_is_back_in_touch_withdraws_its_offer() {
    let mut stage = Stage::held_by_a(3, Fence);
    let epoch = stage.epoch();
    stage.out_of_touch.extend([A, B, C]);
    stage.run(ms(3000));
    stage.out_of_touch.remove(&A);
    stage.run(ms(2000));
    assert_eq!((stage.holder(), stage.epoch()), (Some(A), epoch));
}
