//! Real devices take time to answer, and come and go.

use baton_lease::Rejection;
use baton_line::{Command, Message, Record};
use baton_model::Takeover::Fence;
use baton_model::{CopyId, Epoch, Finding, Outcome};

use crate::actions::{dose, doses, last_outcome};
use crate::stage::{A, B, C, G1, G2, Stage, ms};
use crate::tokens::{grant, without_a_majority};

#[test]
fn no_gateway_obeys_a_successor_while_one_has_an_older_write_in_flight() {
    for phase in 0..8 {
        let mut stage = Stage::held_by_a(3, Fence);
        stage.run(ms(37 * phase));
        let old = stage.epoch();
        stage.unsettled.insert(G1);
        stage.kill(A);
        while stage.permits[&G1].is_some() {
            stage.run(ms(1));
        }
        // The longest timeout that a device may be given.
        stage.run(ms(400));
        assert_eq!(stage.epoch(), old);

        stage.unsettled.clear();
        stage.run(ms(20));
        assert_eq!(stage.holder(), Some(B));
        let new = stage.epoch();
        stage.run(ms(2000));
        assert_eq!(stage.epoch(), new, "the wait was held against the successor");
    }
}

#[test]
fn a_write_is_permitted_only_while_the_promises_behind_it_stand() {
    let mut stage = Stage::held_by_a(3, Fence);
    let old = stage.epoch();
    stage.unsettled.insert(G1);
    stage.kill(A);
    stage.run(ms(5));
    let until = stage.permits[&G1].unwrap();
    while stage.epoch() == old {
        stage.run(ms(1));
    }
    assert!(stage.now().local > until);
    stage.run(ms(1000));
    assert!(stage.commands(G1).all(|(_, epoch)| epoch == old));
    assert!(stage.commands(G2).any(|(_, epoch)| epoch > old));
}

/// Hands G1 a command that no driver sent to it.
fn slip_in(stage: &mut Stage, from: CopyId, command: Command) {
    let now = stage.now();
    stage.gateway(G1).handle_message(now, from.into(), Message::Command(command));
    stage.run(ms(1));
}

/// B has outwaited A's lease and drives G2, and G1 still has A's last write in flight.
fn with_a_write_stuck_at_g1() -> Stage {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.unsettled.insert(G1);
    stage.kill(A);
    while stage.epoch().owner() == A {
        stage.run(ms(1));
    }
    assert_eq!(stage.holder(), Some(B));
    stage
}

#[test]
fn a_successor_that_does_not_wait_to_see_its_fence_is_rejected() {
    let mut stage = with_a_write_stuck_at_g1();
    let mut command = stage.last_sent[&G2.into()].clone();
    let quotes = &command.warrant.certificate.body.quotes;
    command.warrant.scan = quotes.iter().find(|quote| quote.gateway == G1).unwrap().stamp;
    slip_in(&mut stage, B, command);
    assert!(stage.commands(G1).all(|(_, epoch)| epoch.owner() == A));
    let is_unsettled = |r: &Record| matches!(r, Record::Rejected { why: Rejection::Unsettled, .. });
    assert_eq!(stage.count(is_unsettled), 1);
}

#[test]
fn complaints_made_behind_a_hidden_fence_are_not_held_against_the_successor() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.unsettled.insert(G1);
    stage.kill(A);
    stage.run(ms(1100));
    stage.unsettled.clear();
    stage.cut_one_way(B, G1);
    stage.run(ms(300));
    stage.heal();
    stage.run(ms(1000));
    let epochs = stage.commands(G2).map(|(_, epoch)| epoch).filter(|epoch| epoch.owner() != A);
    assert_eq!((epochs.min(), stage.holder()), (Some(stage.epoch()), Some(B)));
}

#[test]
fn a_dose_that_an_interlock_cuts_short_ends_even_if_that_command_never_leaves() {
    let mut stage = Stage::held_by_a(3, Fence);
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(100));
    assert_eq!(stage.outputs[&G1][1], 80.0);

    stage.unsettled.insert(G1);
    [A, B, C].into_iter().for_each(|copy| stage.kill(copy));
    let mut command = stage.last_sent[&G1.into()].clone();
    command.warrant.cycle += 1;
    command.outputs.as_mut().unwrap().interlocked = vec![1];
    slip_in(&mut stage, A, command);
    assert_eq!(stage.outputs[&G1][1], 0.0);
}

#[test]
fn a_gateway_with_an_older_write_in_flight_does_not_cosign() {
    let mut stage = without_a_majority();
    grant(&mut stage, C, 0);
    stage.run(ms(1000));
    stage.unsettled.insert(G1);
    grant(&mut stage, B, 1);
    stage.run(ms(2000));
    assert_eq!(stage.epoch(), Epoch::of_token(1, C));
    let now = stage.now();
    assert_eq!(stage.elector(B).status(now).lease_left, None);
    stage.unsettled.clear();
    stage.run(ms(300));
    assert_eq!(stage.epoch(), Epoch::of_token(2, B));
}

#[test]
fn control_goes_on_from_where_a_returning_device_has_its_valve_and_ends_its_dose() {
    for phase in 0..100 {
        let mut stage = Stage::held_by_a(3, Fence);
        stage.run(ms(phase));
        stage.outputs.insert(G1, vec![61.0, 80.0]);
        stage.gateway(G1).handle_finding(Finding::Found(vec![(0, 61.0), (1, 80.0)]));
        stage.run(ms(300));
        assert_eq!(stage.outputs[&G1], [61.0, 0.0]);
    }
}

#[test]
fn a_device_that_missed_the_safe_state_is_given_it_when_it_returns() {
    let mut stage = without_a_majority();
    stage.run(ms(3000));
    stage.outputs.insert(G1, vec![37.0, 0.0]);
    stage.gateway(G1).handle_finding(Finding::Found(vec![(0, 37.0), (1, 0.0)]));
    stage.run(ms(1));
    assert_eq!(stage.outputs[&G1], [0.0, 0.0]);
}

#[test]
fn a_device_that_missed_the_safe_state_keeps_it_though_a_holder_has_returned_first() {
    let mut stage = without_a_majority();
    stage.gateway(G1).handle_finding(Finding::Lost(vec![0, 1]));
    stage.run(ms(3000));
    stage.heal();
    stage.run(ms(2000));
    assert!(stage.holder().is_some());
    assert_eq!(stage.outputs[&G1], [0.0, 0.0]);

    // The retreat has waited for the device, and is made as soon as it has been read back.
    stage.gateway(G1).handle_finding(Finding::Found(vec![(0, 37.0), (1, 0.0)]));
    for _ in 0..500 {
        stage.run(ms(1));
        assert_eq!(stage.outputs[&G1], [0.0, 0.0]);
    }
}

#[test]
fn a_dose_for_a_device_that_is_out_of_reach_is_refused() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.gateway(G1).handle_finding(Finding::Lost(vec![0, 1]));
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(100));
    assert_eq!((doses(&stage), last_outcome(&stage)), (0, Some(Outcome::Refused)));
}
