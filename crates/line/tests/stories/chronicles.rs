//! Gateways remember who has driven them, and tell every copy.

use baton_lease::Cause;
use baton_model::Takeover::Wait;

use crate::stage::{A, B, G1, Stage, ms};

#[test]
fn a_copy_that_was_dead_learns_the_cause_and_gap_of_the_takeover_that_it_missed() {
    let mut stage = Stage::held_by_a(3, Wait);
    stage.kill(A);
    stage.run(ms(3000));
    stage.start(A);
    stage.run(ms(5100));
    let chronicle = &stage.chronicles[&(G1, A)];
    let told: Vec<_> =
        chronicle.tenures.iter().map(|t| (t.epoch.owner(), t.cause, t.gap)).collect();
    let takeover = (B, Some(Cause::HolderFailed), Some(stage.gap_at(G1)));
    assert_eq!(told, [(A, Some(Cause::Vacant), None), takeover]);
    assert_eq!(chronicle.late, None);
}

#[test]
fn a_missed_cycle_is_late_and_no_takeover() {
    let mut stage = Stage::held_by_a(3, Wait);
    stage.cut(A, G1);
    stage.run(ms(220));
    stage.heal();
    stage.run(ms(5100));
    let chronicle = &stage.chronicles[&(G1, B)];
    assert_eq!(chronicle.tenures.len(), 1);
    assert_eq!(chronicle.late.map(|(_, gap)| gap), Some(stage.gap_at(G1)));
}
