//! Real devices take time to answer, and come and go.

use baton_model::Takeover::Fence;
use baton_model::{Epoch, Finding, Outcome};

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
fn a_dose_for_a_device_that_is_out_of_reach_is_refused() {
    let mut stage = Stage::held_by_a(3, Fence);
    stage.gateway(G1).handle_finding(Finding::Lost(vec![0, 1]));
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(100));
    assert_eq!((doses(&stage), last_outcome(&stage)), (0, Some(Outcome::Refused)));
}
