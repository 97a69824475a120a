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
