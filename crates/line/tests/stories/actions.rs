//! A dose runs once at most.

use baton_line::Record;
use baton_model::Takeover::Fence;
use baton_model::{Action, ActionId, ActuatorId, Cut, Finding, Outcome};
use baton_points::{Notice, Request};

use crate::stage::{A, B, C, G1, Stage, ms};

pub fn dose(stage: &mut Stage, id: &str) -> Notice {
    let now = stage.now();
    let stamp = stage.elector(B).status(now).gateways[0].unwrap().report.quote.stamp;
    let (id, actuator) = (ActionId(id.into()), ActuatorId(1));
    Notice::Action(Action { id, actuator, value: 80.0, duration: ms(1000), stamp })
}

pub fn doses(stage: &Stage) -> usize {
    stage.count(|record| matches!(record, Record::Action { .. }))
}

pub fn last_outcome(stage: &Stage) -> Option<Outcome> {
    stage.requests.iter().rev().find_map(|request| match request {
        Request::Outcome(_, outcome) => Some(*outcome),
        _ => None,
    })
}

#[test]
fn a_dose_that_a_successor_repeats_runs_once_and_for_its_whole_time() {
    let mut stage = Stage::held_by_a(3, Fence);
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(10));
    stage.kill(A);
    stage.run(ms(500));
    stage.notify(&dose);
    stage.run(ms(480));
    assert_eq!(stage.outputs[&G1][1], 80.0);
    stage.run(ms(20));
    assert_eq!(stage.outputs[&G1][1], 0.0);
    assert_eq!((doses(&stage), last_outcome(&stage)), (1, Some(Outcome::Done)));
}

#[test]
fn a_gateway_that_has_restarted_says_unknown_and_does_not_dose_again() {
    let mut stage = Stage::held_by_a(3, Fence);
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(10));
    stage.start(G1);
    stage.run(ms(1));
    assert_eq!(stage.outputs[&G1][1], 0.0, "the dose ran on through the crash");
    stage.notify(&dose);
    stage.run(ms(3000));
    assert_eq!((doses(&stage), last_outcome(&stage)), (1, Some(Outcome::Unknown)));
}

#[test]
fn a_pump_that_holds_in_the_safe_state_does_not_hold_a_dose() {
    let mut line = baton_model::example(3);
    line.actuators[1].safe = None;
    assert!(line.safe_state(G1).contains(&(1, 0.0)), "a failed log would leave it dosing");

    let mut stage = Stage::of(line);
    let dose = dose(&mut stage, "batch-7");
    stage.notify(&dose);
    stage.run(ms(10));
    assert_eq!(stage.outputs[&G1][1], 80.0);
    [A, B, C].into_iter().for_each(|copy| stage.kill(copy));
    stage.start(G1);
    stage.run(ms(1));
    assert_eq!(stage.outputs[&G1][1], 0.0, "the dose ran on through the crash");

    stage.outputs.insert(G1, vec![37.0, 80.0]);
    stage.gateway(G1).handle_finding(Finding::Found(vec![(0, 37.0), (1, 80.0)]));
    stage.run(ms(1));
    assert_eq!(stage.outputs[&G1][1], 0.0, "the dose ran on at a device that was out of reach");
}

#[test]
fn a_dose_that_misses_its_deadline_never_runs() {
    let mut stage = Stage::held_by_a(3, Fence);
    let dose = dose(&mut stage, "batch-7");
    [A, B, C].into_iter().for_each(|copy| stage.cut(copy, G1));
    stage.notify(&dose);
    stage.run(ms(5000));
    stage.heal();
    stage.run(ms(2000));
    assert_eq!((doses(&stage), last_outcome(&stage)), (0, Some(Outcome::Expired)));
}

#[test]
fn a_second_dose_is_refused_while_the_first_runs() {
    let mut stage = Stage::held_by_a(3, Fence);
    for id in ["first", "second"] {
        let dose = dose(&mut stage, id);
        stage.notify(&dose);
        stage.run(ms(100));
    }
    assert_eq!((doses(&stage), last_outcome(&stage)), (1, Some(Outcome::Refused)));
}

#[test]
fn a_dose_whose_device_is_lost_or_found_at_rest_is_cut_and_stays_off() {
    for finding in [Finding::Lost(vec![0, 1]), Finding::Found(vec![(0, 50.0), (1, 0.0)])] {
        let mut stage = Stage::held_by_a(3, Fence);
        let dose = dose(&mut stage, "batch-7");
        stage.notify(&dose);
        stage.run(ms(300));
        stage.gateway(G1).handle_finding(finding);
        stage.run(ms(200));
        assert_eq!(stage.outputs[&G1][1], 0.0);
        let outcome = last_outcome(&stage);
        let Some(Outcome::Cut { ran, why: Cut::DeviceLost }) = outcome else {
            panic!("{outcome:?}")
        };
        assert!((ms(290)..=ms(400)).contains(&ran), "{ran:?}");
    }
}
