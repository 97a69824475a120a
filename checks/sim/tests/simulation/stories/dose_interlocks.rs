//! A takeover cuts no dose whose interlock is clear, but a dead sensor does.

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
    assert_eq!(story.doses_and_outcome(2), (1, Some(baton_model::Outcome::Refused)));
    story.end();
}
