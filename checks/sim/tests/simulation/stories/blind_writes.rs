//! A write whose copy does not hear the gateway lifts an unsaved halt only if it came later.

use super::undone_halts::surviving;
use super::*;
use baton_sim::FaultId;

const POINT: &str = "T1-RCP0001";
const HALTED: f64 = 1.0;
const LIFTED: f64 = 0.0;

fn halt(story: &mut Story) {
    story.order(A, &[(POINT, HALTED)]);
}

fn lift_at(story: &mut Story, copy: NodeId) {
    let write = story.order(copy, &[(POINT, LIFTED)]);
    assert!(story.await_answer(write).saved().is_some());
}

fn freeze(story: &mut Story, nodes: &[NodeId]) -> Vec<FaultId> {
    let faults = nodes.iter().flat_map(|&it| [Fault::ClockRate(it, -100), Fault::Stall(it, None)]);
    faults.flat_map(|it| story.inject(it)).collect()
}

fn pause(story: &mut Story, nodes: &[NodeId], ms: u64) {
    let frozen = freeze(story, nodes);
    story.wait(ms);
    story.heal(frozen);
}

fn once_healed(mut story: Story, cut: Vec<FaultId>) -> f64 {
    story.heal(cut);
    story.wait(10_000);
    story.value_at(A, POINT).expect("the line has healed")
}

/// The hidden majority's leader, and its other copy.
fn hidden(story: &mut Story) -> [NodeId; 2] {
    if story.status(B).leader == Some(copy(B)) { [B, C] } else { [C, B] }
}

#[test]
fn a_write_lifts_an_earlier_halt_though_its_copy_has_never_heard_the_gateway() {
    let mut story = unsaved_halts::running();
    story.plane = Some(Plane::Lease);
    story.cut(&[G1], &[B]);
    story.restart(&[B]);
    story.wait(5_000);
    story.plane = Some(Plane::Points);
    let cut = story.part(&[A], &[B, C]);
    halt(&mut story);
    story.wait(2_000);
    lift_at(&mut story, B);
    assert_eq!(once_healed(story, cut), LIFTED);
}

#[test]
fn a_blind_write_lifts_an_earlier_halt_if_either_its_copy_or_its_leader_lives_to_tell_its_age() {
    for dead in [0, 1] {
        let (mut story, cut) = surviving();
        story.wait(15_000);
        halt(&mut story);
        story.wait(2_000);
        let copies = hidden(&mut story);
        lift_at(&mut story, copies[1]);
        story.kill(&[copies[dead]]);
        assert_eq!(once_healed(story, cut), LIFTED, "{dead}");
    }
}

/// These nodes are paused for so long. Then come a blind write, the halt a second later, and more silence.
fn after_an_early_pause(nodes: &[NodeId], pause_ms: u64, hidden_ms: u64) -> f64 {
    let (mut story, cut) = surviving();
    pause(&mut story, nodes, pause_ms);
    story.wait(2_000);
    lift_at(&mut story, B);
    story.wait(1_000);
    halt(&mut story);
    story.wait(hidden_ms);
    once_healed(story, cut)
}

#[test]
fn an_earlier_blind_write_lifts_no_halt_after_a_gateways_pause_even_if_nobody_saw_that() {
    for nodes in [&[G1][..], &[A, G1, G2]] {
        assert_eq!(after_an_early_pause(nodes, 4_000, 30_000), HALTED, "{nodes:?}");
        assert_eq!(after_an_early_pause(nodes, 10_000, 1_000), HALTED, "{nodes:?}");
    }
}

/// A write follows so long a silence. These copies are then paused, and the halt comes meanwhile.
fn after_a_late_pause(copies: &[NodeId], silence_ms: u64) -> f64 {
    let (mut story, cut) = surviving();
    story.wait(silence_ms);
    lift_at(&mut story, B);
    let frozen = freeze(&mut story, copies);
    story.wait(2_000);
    halt(&mut story);
    story.wait(3_000);
    story.heal(frozen);
    once_healed(story, cut)
}

#[test]
fn an_earlier_blind_write_lifts_no_halt_that_came_while_its_copies_were_paused() {
    for (paused, silence_ms) in [(&[B][..], 30_000), (&[C], 30_000), (&[B, C], 2_000)] {
        assert_eq!(after_a_late_pause(paused, silence_ms), HALTED, "{paused:?}");
    }
}

// Limit: a-paused-majoritys-write-passes-for-later
#[test]
fn an_earlier_blind_write_passes_for_later_if_all_its_copies_were_paused_and_drift_explains_it() {
    assert_eq!(after_a_late_pause(&[B, C], 30_000), LIFTED);
}

#[test]
fn a_blind_write_that_failed_before_a_halt_does_not_lift_it_by_being_saved_afterwards() {
    let (mut story, cut) = surviving();
    story.wait(20_000);
    let stalled = story.inject_at(&[B, C], Fault::DiskStall);
    let write = story.order(B, &[(POINT, LIFTED)]);
    assert!(story.await_answer(write).saved().is_none());
    halt(&mut story);
    story.wait(2_000);
    story.heal(stalled);
    story.wait(1_000);
    assert_eq!(once_healed(story, cut), HALTED);
}

#[test]
fn a_blind_write_lifts_an_earlier_halt_though_the_gateway_alone_has_been_paused_since() {
    baton_known::still_fails("a-paused-gateway-takes-back-a-write", "taken back", || {
        let (mut story, cut) = surviving();
        halt(&mut story);
        story.wait(2_000);
        lift_at(&mut story, B);
        pause(&mut story, &[G1], 2_500);
        story.wait(500);
        assert_eq!(once_healed(story, cut), LIFTED, "the later write was taken back");
    });
}
