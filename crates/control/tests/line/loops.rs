//! One loop's modes, and what a successor makes of them. The feed flow's gain is 0.6, its span
//! 80 L/min and its setpoint 40, so a step to 48 moves its valve from 50% to 56%.

use baton_model::Mode;

use crate::rig::{Rig, assert_near};

const VALVE: &str = "R01-FV101";

#[test]
fn a_setpoint_saved_during_a_takeover_acts_as_a_step() {
    let mut rig = Rig::new();
    rig.coast(1.0);
    rig.set("R01-FIC101.SP", 48.0);
    rig.take_over();
    rig.run(0.1);
    // The step of 6%, and the integral of the five cycles that a gap counts for at most.
    assert_near(rig.output(VALVE), 57.5, 0.1);
}

#[test]
fn a_step_already_made_is_not_repeated() {
    let (mut rig, mut twin) = (Rig::new(), Rig::new());
    for rig in [&mut rig, &mut twin] {
        rig.set("R01-FIC101.SP", 48.0);
    }
    rig.run(0.1);
    rig.take_over();
    rig.run(0.1);
    twin.run(0.2);
    assert_eq!(rig.output(VALVE), twin.output(VALVE));
}

#[test]
fn manual_holds_the_output_until_it_is_moved_and_auto_goes_on_from_there() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MAN", 5.0);
    rig.run(0.1);
    rig.set("R01-FIC101.MODE", 0.0);
    rig.run(5.0);
    assert_near(rig.output(VALVE), 50.0, 0.1);
    rig.set("R01-FIC101.MAN", 70.0);
    rig.run(20.0);
    assert_eq!(rig.output(VALVE), 70.0);
    rig.set("R01-FIC101.MODE", 1.0);
    rig.run(0.1);
    assert_near(rig.output(VALVE), 70.0, 1.0);
    rig.run(40.0);
    assert_near(rig.output(VALVE), 50.0, 0.1);
}

#[test]
fn a_successor_makes_a_new_manual_move_but_not_an_old_one() {
    let mut rig = Rig::new();
    rig.set("R01-FIC101.MAN", 5.0);
    rig.run(0.1);
    rig.set("R01-FIC101.MODE", 0.0);
    for succeed in [Rig::take_over, Rig::restart] {
        succeed(&mut rig);
        rig.run(1.0);
        assert_near(rig.output(VALVE), 50.0, 0.1);
    }
    rig.set("R01-FIC101.MAN", 30.0);
    rig.take_over();
    rig.run(0.1);
    assert_eq!(rig.output(VALVE), 30.0);
}

#[test]
fn a_bad_measurement_holds_the_output_until_it_is_good_again() {
    let mut rig = Rig::new();
    let before = rig.output(VALVE);
    rig.force("R01-FT101", f32::NAN);
    rig.set("R01-FIC101.SP", 48.0);
    rig.run(10.0);
    assert_eq!(rig.output(VALVE), before);
    rig.release("R01-FT101");
    rig.run(0.1);
    assert_near(rig.output(VALVE), before, 0.5);
    rig.run(30.0);
    assert_near(rig.get("R01-FT101"), 48.0, 0.1);
}

#[test]
fn a_bad_measurement_sheds_the_actual_mode_but_not_the_target() {
    let mut rig = Rig::new();
    rig.force("R01-FT101", f32::NAN);
    rig.run(10.0);
    assert_eq!(rig.modes("R01-FIC101"), (Mode::Auto, Mode::Manual));
    rig.set("R01-FIC101.MAN", 20.0);
    rig.run(0.1);
    assert_eq!(rig.output(VALVE), 20.0);
}

#[test]
fn tuning_changes_online_without_a_bump() {
    let mut rig = Rig::new();
    rig.set("R01-TIC403.SP", 160.0);
    rig.run(1.0);
    let before = rig.output("R01-EH403");
    rig.set("R01-TIC403.GAIN", 0.5);
    rig.run(0.1);
    assert_near(rig.output("R01-EH403"), before, 0.1);
    rig.set("R01-TIC403.SP", 144.0);
    rig.run(0.1);
    assert_near(rig.output("R01-EH403"), before - 5.0, 0.2);
}

#[test]
fn a_ramp_goes_on_through_a_takeover_and_from_the_measurement_after_a_restart() {
    let mut rig = Rig::new();
    rig.set("R01-TIC201.RAMP", 6.0);
    rig.set("R01-TIC201.SP", 86.85);
    for _ in 0..50 {
        rig.run(0.8);
        rig.take_over();
    }
    rig.run(0.1);
    assert_near(rig.get("R01-TIC201.WSP"), 80.86, 0.01);
    let measurement = rig.get("R01-TT201");
    rig.restart();
    rig.run(10.0);
    assert_near(rig.get("R01-TIC201.WSP"), measurement + 1.0, 0.11);
    rig.run(60.0);
    assert_near(rig.get("R01-TIC201.WSP"), 86.85, 1e-5);
}

#[test]
fn tracking_overrides_every_mode_and_a_latched_loop_then_waits_for_an_operator() {
    let mut rig = Rig::new();
    rig.force("R01-TT201", 120.0);
    rig.run(0.1);
    rig.set("R01-FIC103.MAN", 40.0);
    rig.run(1.0);
    assert_eq!((rig.modes("R01-FIC103").1, rig.output("R01-SC103")), (Mode::Tracking, 0.0));
    rig.release("R01-TT201");
    rig.restart();
    rig.run(10.0);
    assert_eq!(
        (rig.modes("R01-FIC103"), rig.output("R01-SC103")),
        ((Mode::Manual, Mode::Manual), 0.0)
    );
    rig.set("R01-FIC103.MODE", Mode::Cascade.value());
    rig.run(30.0);
    assert_near(rig.get("R01-FT103"), 6.0, 0.05);
}

#[test]
fn a_latched_loop_rides_out_a_blip_but_not_a_failed_sensor_or_the_safe_state() {
    let mut rig = Rig::new();
    for (bad_s, target) in [(1.0, Mode::Cascade), (3.0, Mode::Manual)] {
        rig.force("R01-FT103", f32::NAN);
        rig.run(bad_s);
        rig.release("R01-FT103");
        rig.run(0.1);
        assert_eq!(rig.modes("R01-FIC103"), (target, target));
    }
    rig.coast(4.0);
    rig.take_over();
    rig.run(10.0);
    assert_eq!((rig.modes("R02-FIC103").0, rig.output("R02-SC103")), (Mode::Manual, 0.0));
}

#[test]
fn a_sensor_behind_another_gateway_counts_only_while_that_gateway_is_heard() {
    let mut line = Rig::new().line;
    let far = line.catalog.find("R20-FT101").unwrap();
    assert!(!line.gateways[0].inputs.contains(&far));
    line.loops.iter_mut().find(|it| it.name == "R01-FIC101").unwrap().pv = far;
    let mut rig = Rig::of(line);
    rig.force("R20-FT101", 30.0);
    rig.run(1.0);
    let first = rig.output(VALVE);
    rig.run(0.1);
    let second = rig.output(VALVE);
    assert!(second > first);

    rig.remote_age = rig.line.timing.max_input_age + rig.line.timing.cycle;
    rig.run(rig.line.timing.max_input_age.as_secs_f64());
    let last = rig.output(VALVE);
    rig.run(1.0);
    assert_eq!(rig.output(VALVE), last);
    assert_eq!(rig.modes("R01-FIC101"), (Mode::Auto, Mode::Manual));
}
