//! A takeover cuts no dose whose interlock is clear, but a dead sensor does.

use baton_model::Outcome;
use baton_model::Takeover::Wait;
use baton_sim::PUMP;

use super::*;

/// A long dose is running at G2, and its interlock is a sensor behind G1.
fn dosing(setup: Setup, seed: u64) -> Story {
    let amendments = &[("actions = true", "actions = true, interlocks = ['T1-TE > 90']")];
    let mut story = Story::seeded(Setup { amendments, ..setup }, seed);
    story.world.set_sensor("T1-TE", 50.0);
    story.wait(5_000);
    story.world.dose_for(copy(A), gateway(G2), 1, ms(100_000));
    story.within(500, |story| story.outputs(G2)[PUMP] == 100.0);
    story
}

#[test]
fn a_slow_takeover_cuts_no_dose_whose_interlock_is_behind_another_gateway() {
    let takeovers = [
        (Setup::default(), Conditions::congested(200_000.0), None),
        (Setup { takeover: Wait, ..Setup::default() }, Conditions::HEALTHY, None),
        (Setup { gateways: 4, ..Setup::default() }, Conditions::HEALTHY, Some(G3)),
    ];
    for (setup, network, dies_too) in takeovers {
        let pumps = over_seeds(50, |seed| {
            let mut story = dosing(setup.clone(), seed);
            story.inject(Fault::Network(network));
            story.wait(1_000 + seed * 7);
            story.kill(&[story.epoch().owner().into()]);
            story.kill(dies_too.as_slice());
            story.wait(3_000);
            story.outputs(G2)[PUMP]
        });
        assert_eq!(pumps, [100.0; 50]);
    }
}

#[test]
fn an_interlock_that_stays_in_doubt_cuts_a_dose_after_two_seconds() {
    let mut story = dosing(Setup::default(), 0);
    story.world.set_sensor("T1-TE", f32::NAN);
    let ran_on = story.within(2_300, |story| story.outputs(G2)[PUMP] == 0.0);
    assert!(ran_on >= ms(2_000), "{ran_on:?}");
    story.end();
}

#[test]
fn no_dose_begins_while_its_interlock_is_in_doubt() {
    let mut story = dosing(Setup::default(), 0);
    story.world.set_sensor("T1-TE", f32::NAN);
    story.wait(200);
    assert_eq!(story.doses_and_outcome(2), (1, Some(Outcome::Refused)));
    story.end();
}

#[test]
fn a_dose_goes_by_the_interlock_that_was_saved_just_before_it_was_asked_for() {
    goes_by_the_saved(&[("actions = true", "actions = true, interlocks = ['RCP0001 > 0.5']")]);
}

#[test]
fn a_dose_goes_by_a_just_saved_interlock_whose_expression_names_a_sensor_first() {
    goes_by_the_saved(&[
        ("actions = true", "actions = true, interlocks = ['(GOOD(TE) OR TRUE) AND RCP0001 > 0.5']"),
        NO_STOPS,
    ]);
}

fn goes_by_the_saved(amendments: &'static [(&'static str, &'static str)]) {
    let cases = [(0.0, 1.0, (0, Some(Outcome::Refused))), (1.0, 0.0, (1, Some(Outcome::Done)))];
    // With the setpoints, the write is too large for a command.
    for ((before, after, expected), setpoints) in cases.iter().flat_map(|it| [(it, 0), (it, 150)]) {
        let outcomes = over_seeds(12, |seed| {
            let setup = Setup { amendments, more_loops: 150, ..Setup::default() };
            let mut story = Story::steady(setup, seed);
            let (lock, asked) = (story.world.point("T1-RCP0001"), [A, B, C][seed as usize % 3]);
            story.world.write_values(copy(asked), &[(lock, *before)]);
            story.wait(2_000 + seed * 8);
            let setpoint = |n| (story.world.point(&format!("T1-XIC{n}.SP")), 61.0);
            let batch: Vec<_> = (1..=setpoints).map(setpoint).chain([(lock, *after)]).collect();
            let write = story.world.write_values(copy(asked), &batch);
            assert!(story.await_answer(write).saved().is_some());
            story.dose_at(asked, 1);
            story.wait(2_500);
            story.doses_and_outcome(1)
        });
        assert_eq!(outcomes, [*expected; 12], "{setpoints} setpoints");
    }
}

#[test]
fn a_dose_goes_by_a_just_saved_stop_behind_another_gateway_with_the_shortest_deadline() {
    let amendments = &[
        ("actions = true", "actions = true, interlocks = ['T2-M.STATE = 0']"),
        ("[[unit]]", "timing = { action_deadline_ms = 650 }\n[[unit]]"),
    ];
    for (before, after, doses) in [(1.0, 0.0, 0), (0.0, 1.0, 1)] {
        let begun = over_seeds(24, |seed| {
            let setup = Setup { amendments, has_logic: true, ..Setup::default() };
            let mut story = Story::steady(setup, seed);
            story.world.set_sensor("T1-TE", 50.0);
            let (order, asked) = (story.world.point("T2-M.CMD"), [A, B, C][seed as usize % 3]);
            for value in [before, after] {
                story.wait(3_000 + seed * 2);
                let write = story.world.write_values(copy(asked), &[(order, value)]);
                assert!(story.await_answer(write).saved().is_some());
            }
            story.dose_at(asked, 1);
            story.wait(2_500);
            story.times(Path::ActionRun)
        });
        assert_eq!(begun, [doses; 24]);
    }
}
