//! Forced inputs and outputs, and bypassed interlocks.

use baton_model::{ForcePhase, Mode};

use crate::rig::{Rig, assert_near, furthest};

const VALVE: &str = "R01-FV305";
const AGITATOR: &str = "R01-M206";

#[test]
fn no_actuator_of_a_loop_jumps_when_its_force_ends_and_the_loop_then_recovers() {
    // One alone, one in a ratio, and a leg of a split range under a cascade.
    for (actuator, sensor, to) in [
        (VALVE, "R01-FT305", 80.0),
        ("R01-FV102", "R01-FT102", 20.0),
        ("R01-TV202A", "R01-TT201", 32.0),
    ] {
        let mut rig = Rig::new();
        let normal = rig.get(sensor);
        let slot = rig.impose(actuator, to, 10.0);
        rig.run(0.1);
        for _ in 0..98 {
            assert_eq!(rig.output(actuator), to as f32);
            rig.run(0.1);
        }
        assert_eq!(rig.phase(slot), ForcePhase::Expired);
        // One cycle of integral action is up to 1%. A proportional kick would be twenty times that.
        assert_near(rig.output(actuator), to, 1.0);
        for _ in 0..10 {
            let before = rig.outputs();
            rig.run(0.1);
            assert!(furthest(&before, &rig.outputs()) < 2.0, "{actuator}");
        }
        rig.run(120.0);
        assert_near(rig.get(sensor), normal, 0.5);
    }
}

#[test]
fn a_forced_loop_says_that_it_is_not_controlling_and_does_not_latch_at_its_safe_position() {
    let mut rig = Rig::new();
    rig.impose("R01-SC103", 0.0, 5.0);
    rig.run(4.0);
    assert_eq!(rig.modes("R01-FIC103"), (Mode::Cascade, Mode::Initializing));
    assert_eq!(rig.get("R01-FIC103.OUT"), 0.0);
    rig.run(2.0);
    assert_eq!(rig.modes("R01-FIC103"), (Mode::Cascade, Mode::Cascade));
}

#[test]
fn its_time_runs_out_through_takeovers_pauses_and_revisions() {
    let mut rig = Rig::new();
    let slot = rig.impose(VALVE, 80.0, 10.0);
    for round in 0..4 {
        rig.run(1.0);
        rig.coast(1.0);
        rig.take_over();
        rig.revise(&[(
            "{ name = \"FV{101..102}\"",
            &format!("{{ name = \"NEW{round}\", safe = 0 }}, {{ name = \"FV{{101..102}}\""),
        )]);
    }
    rig.run(1.8);
    assert_eq!((rig.output(VALVE), rig.phase(slot)), (80.0, ForcePhase::Standing));
    rig.run(0.1);
    assert_eq!(rig.phase(slot), ForcePhase::Expired);
}

#[test]
fn a_gateway_that_restarts_ends_its_forces_with_or_without_the_state() {
    for restart in [Rig::restart, Rig::restart_gateways] {
        let mut rig = Rig::new();
        let slots = [("R01-FT305", 5.0), ("R01-FV302", 9.0), ("R01-XV405.INTERLOCK1", 0.0)]
            .map(|(name, value)| rig.impose(name, value, 3_600.0));
        rig.run(1.0);
        restart(&mut rig);
        rig.run(0.1);
        assert_eq!(slots.map(|slot| rig.phase(slot)), [ForcePhase::Restarted; 3]);
    }
}

#[test]
fn the_safe_state_ends_the_force_of_an_output_so_that_nothing_starts_again() {
    let mut rig = Rig::new();
    let slot = rig.impose("R01-P404", 100.0, 60.0);
    rig.run(1.0);
    assert_eq!(rig.output("R01-P404"), 100.0);
    rig.coast(4.0);
    rig.run(1.0);
    assert_eq!((rig.output("R01-P404"), rig.phase(slot)), (0.0, ForcePhase::Upset));
}

#[test]
fn an_interlock_ends_the_force_of_its_actuator_unless_it_is_bypassed() {
    for (actuator, to, interlock, sensor, reading) in [
        ("R01-P404", 100.0, "R01-P404.INTERLOCK1", "R01-LT404", 1.0),
        ("R01-SC103", 70.0, "R01-FIC103.INTERLOCK1", "R01-TT201", 150.0),
        ("R01-DP401", 70.0, "R01-DP401.INTERLOCK1", "R01-IT206", 0.0),
    ] {
        let mut rig = Rig::new();
        let (slot, _) = (rig.impose(actuator, to, 60.0), rig.impose(interlock, 0.0, 2.0));
        rig.force(sensor, reading);
        rig.run(1.8);
        assert_eq!(rig.output(actuator), to as f32);
        rig.run(0.1);
        assert_eq!((rig.output(actuator), rig.phase(slot)), (0.0, ForcePhase::Interlocked));
        rig.release(sensor);
        rig.run(5.0);
        assert_eq!(rig.output(actuator), 0.0, "{actuator} does not start again");
    }
}

#[test]
fn a_bypass_leaves_the_other_interlocks_and_ends_when_a_revision_changes_its_own() {
    let mut rig = Rig::new();
    let slot = rig.impose("R01-XV405.INTERLOCK1", 0.0, 60.0);
    rig.impose("R02-XV405.INTERLOCK1", 0.0, 60.0);
    rig.force("R01-LT404", 99.0);
    rig.set("R02-M206.TRIP", 1.0);
    rig.run(1.0);
    assert_eq!([rig.output("R01-XV405"), rig.output("R02-XV405")], [100.0, 0.0]);
    rig.revise(&[("LT404 > 95", "LT404 > 96")]);
    rig.run(0.1);
    assert_eq!((rig.output("R01-XV405"), rig.phase(slot)), (0.0, ForcePhase::Revised));
}

#[test]
fn a_motor_that_was_forced_off_stays_off_and_one_that_is_locked_out_cannot_be_forced_on() {
    let mut rig = Rig::new();
    rig.impose(AGITATOR, 0.0, 1.0);
    rig.run(5.0);
    assert_eq!((rig.output(AGITATOR), rig.get("R01-M206.CMD")), (0.0, 0.0));
    rig.set("R01-M206.TRIP", 1.0);
    let slot = rig.impose(AGITATOR, 100.0, 60.0);
    rig.run(0.1);
    assert_eq!((rig.output(AGITATOR), rig.phase(slot)), (0.0, ForcePhase::Interlocked));
}

#[test]
fn a_forced_sensor_is_what_control_reads_even_if_it_has_failed() {
    let mut rig = Rig::new();
    rig.force("R01-LT404", f32::NAN);
    rig.impose("R01-LT404", 80.0, 10.0);
    rig.run(9.0);
    assert_eq!([rig.output("R01-P404"), rig.output("R01-XV405")], [100.0, 100.0]);
    rig.run(4.0);
    assert_eq!([rig.output("R01-P404"), rig.output("R01-XV405")], [0.0, 0.0]);
}

#[test]
fn a_forced_dosing_pump_takes_no_action_and_then_goes_back_to_rest() {
    let mut rig = Rig::new();
    rig.impose("R01-DP401", 40.0, 2.0);
    rig.run(1.0);
    assert_eq!((rig.output("R01-DP401"), rig.last[0].interlocked.len()), (40.0, 1));
    rig.run(1.0);
    assert_eq!((rig.output("R01-DP401"), rig.last[0].interlocked.len()), (0.0, 0));
}

#[test]
fn a_force_whose_end_was_lost_with_the_state_does_not_start_the_pump_again() {
    let mut rig = Rig::new();
    let slot = rig.impose("R01-P404", 100.0, 60.0);
    rig.run(1.0);
    rig.loses_saves = true;
    rig.force("R01-LT404", 1.0);
    rig.run(0.5);
    rig.release("R01-LT404");
    assert_eq!((rig.output("R01-P404"), rig.phase(slot)), (0.0, ForcePhase::Standing));

    // As when a successor drives by the other gateway of a pair, whose life the force knows.
    *rig.state(0) = rig.sections[0].blank();
    rig.loses_saves = false;
    rig.take_over();
    for _ in 0..20 {
        rig.run(0.1);
        assert_eq!(rig.output("R01-P404"), 0.0);
    }
    assert_eq!(rig.phase(slot), ForcePhase::Upset);
}
