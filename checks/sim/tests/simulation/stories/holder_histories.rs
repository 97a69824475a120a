//! Gateways remember who has driven them, and tell every copy.

use baton_lease::Cause;
use baton_line::HolderHistory;
use baton_model::Takeover::Wait;

use super::*;

fn history_of_g1(story: &Story, told: NodeId) -> &HolderHistory {
    &story.world.history().histories[&(gateway(G1), copy(told))]
}

#[test]
fn a_copy_that_was_dead_learns_the_cause_and_gap_of_the_takeover_that_it_missed() {
    let mut story = Story::of(3, Wait);
    let dead = story.kill(&[A]);
    story.wait(3_000);
    story.heal(dead);
    story.wait(5_100);
    let history = history_of_g1(&story, A);
    let told: Vec<_> =
        history.tenures.iter().map(|t| (t.epoch.owner().into(), t.cause, t.gap)).collect();
    let takeover = (B, Some(Cause::HolderFailed), Some(story.gap_at(G1)));
    assert_eq!(told, [(A, Some(Cause::Vacant), None), takeover]);
    assert_eq!(history.late, None);
    story.end();
}

#[test]
fn every_loop_that_has_faulted_is_told() {
    let amendments = &[("gain = 0.1, integral_s", "gain = 0.1, derivative_s = 1, integral_s"); 3];
    let mut story = Story::steady(Setup { more_loops: 3, amendments, ..Setup::default() }, 0);
    story.world.set_sensor("T1-FT", 3e38);
    story.wait(1_000);
    let line = story.world.line();
    let faulted = history_of_g1(&story, B).faulted.iter().map(|at| &line.loops[at].name);
    assert!(faulted.eq(["T1-XIC1", "T1-XIC2", "T1-XIC3"]));
}

#[test]
fn a_missed_cycle_is_late_and_no_takeover() {
    let mut story = Story::of(3, Wait);
    story.part(&[A], &[G1]);
    story.wait(220);
    story.reconnect();
    story.wait(5_100);
    let history = history_of_g1(&story, B);
    assert_eq!(history.tenures.len(), 1);
    assert_eq!(history.late.map(|(_, gap)| gap), Some(story.gap_at(G1)));
    story.end();
}
