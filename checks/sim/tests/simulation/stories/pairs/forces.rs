//! A forced valve that takes doses, through a switch.

use baton_model::ForcePhase;
use baton_sim::{Device, PUMP};

use super::*;

fn forced_to_60(seed: u64) -> Story {
    let mut story = Story::of_pairs(paired(), Conditions::HEALTHY, seed);
    story.world.force(copy(A), "T1-DP", 60.0, Duration::from_secs(3_600));
    story.within(1_000, |story| story.outputs(G1)[PUMP] == 60.0);
    story.wait(1_500);
    story.forget();
    story
}

#[test]
fn a_switch_leaves_a_forced_dosing_valve_where_it_is() {
    let blows = [Blow::WriterKilled, Blow::WriterFrozen, Blow::WritersMachineIsDrained];
    over_seeds(9, |seed| {
        let mut story = forced_to_60(seed);
        let spare = story.spare(G1);
        story.deal(blows[seed as usize % 3]);
        for _ in 0..300 {
            story.wait(10);
            assert_eq!(story.outputs(spare)[PUMP], 60.0, "{seed}");
        }
        assert_eq!(story.writer(G1), spare, "{seed}");
        assert_eq!(story.world.force_phase(copy(A), "T1-DP"), Some(ForcePhase::Standing));
    });
}

#[test]
fn a_reset_during_the_switch_ends_that_force() {
    over_seeds(6, |seed| {
        let mut story = forced_to_60(seed);
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.deal(Blow::WriterKilled);
        story.world.trip_watchdog(gateway(writer), Device::Pump);
        for _ in 0..300 {
            story.wait(10);
            assert_eq!(story.outputs(spare)[PUMP], 0.0, "{seed}");
        }
        assert_eq!(story.world.force_phase(copy(A), "T1-DP"), Some(ForcePhase::Upset));
    });
}

#[test]
fn a_force_that_ended_in_the_partners_turn_does_not_come_back_with_a_switch() {
    let amendments =
        &[("actions = true", "actions = true, interlocks = [{ when = 'TE > 80', delay_s = 30 }]")];
    let setup = Setup { gateways: 1, is_paired: true, amendments, ..Setup::default() };
    let mut story = Story::of_pairs(setup, Conditions::HEALTHY, 0);
    let switch = |story: &mut Story| {
        let (writer, spare) = (story.writer(G1), story.spare(G1));
        story.world.ask_to_yield(copy(A), gateway(writer));
        story.within(2_000, |story| story.writer(G1) == spare);
    };
    story.world.force(copy(A), "T1-DP", 60.0, ms(3_000));
    story.wait(1_000);
    switch(&mut story);
    story.wait(4_000);
    story.world.set_sensor("T1-TE", 90.0);
    story.wait(500);
    switch(&mut story);
    for _ in 0..200 {
        story.wait(10);
        assert_eq!(story.outputs(G1)[PUMP], 0.0);
    }
}
