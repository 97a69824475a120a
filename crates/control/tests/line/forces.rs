//! Forces and bypasses.

use baton_model::ForcePhase::{Expired, Forgotten, Late, Overruled, Standing, Upset};
use baton_model::Mode;

use crate::rig::{Rig, assert_near};

const UNIT: &str = "
    points = [{ name = 'HS', span = [0, 100], initial = 30 }]
    actuators = [
        { name = 'V', safe = 0, rest = 40 }, { name = 'M', safe = 0 }, { name = 'IDLE', safe = 0, rest = 5 },
        { name = 'H', safe = 0, follows = 'HS' }, { name = 'D', safe = 0, actions = true, interlocks = ['S2 > 90'] },
    ]
    loops = [
        { name = 'OUTER', pv = 'S3', cascade = 'C', setpoint = 50, gain = 1, integral_s = 50, track = { when = ['S2 > 90'], output = 0 } },
        { name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, integral_s = 50 },
    ]
    motors = [{ actuator = 'M', interlocks = ['S2 > 90'], permissives = ['S2 > 10'] }]";

fn after(rig: &mut Rig, seconds: f64, actuator: &str) -> (f32, baton_model::ForcePhase) {
    rig.run(seconds);
    (rig.output(actuator), rig.phase())
}

#[test]
fn control_reads_a_forced_sensor_even_if_it_has_failed_and_the_true_one_when_the_time_is_up() {
    let mut rig = Rig::unit(UNIT);
    rig.force("T-S1", f32::NAN);
    rig.impose("T-S1", 50.0, 5.0);
    rig.run(4.8);
    assert_eq!((rig.modes("T-C").1, rig.phase()), (Mode::Cascade, Standing));
    rig.run(0.1);
    assert_eq!((rig.modes("T-C").1, rig.phase()), (Mode::Manual, Expired));
}

#[test]
fn a_loop_does_not_wind_up_against_a_forced_valve_and_goes_on_from_it_without_a_bump() {
    let mut rig = Rig::unit(UNIT);
    rig.impose("T-V", 80.0, 60.0);
    rig.force("T-S1", 20.0);
    assert_eq!(after(&mut rig, 59.0, "T-V"), (80.0, Standing));
    assert_eq!([rig.modes("T-C").1, rig.modes("T-OUTER").1], [Mode::Initializing; 2]);
    assert_near(after(&mut rig, 1.5, "T-V").0, 80.0, 0.5);
    assert_eq!(rig.modes("T-C").1, Mode::Cascade);
}

#[test]
fn an_actuator_without_a_loop_goes_back_when_its_force_is_released() {
    for (actuator, unforced) in [("T-H", 30.0), ("T-D", 0.0), ("T-IDLE", 5.0), ("T-M", 0.0)] {
        let mut rig = Rig::unit(UNIT);
        rig.impose(actuator, 100.0, 60.0);
        assert_eq!(after(&mut rig, 1.0, actuator), (100.0, Standing));
        rig.forces.clear();
        rig.run(0.1);
        assert_eq!(rig.output(actuator), unforced, "{actuator}");
    }
}

#[test]
fn an_interlock_ends_a_force_for_good() {
    for actuator in ["T-M", "T-D", "T-V"] {
        let mut rig = Rig::unit(UNIT);
        rig.impose(actuator, 100.0, 60.0);
        rig.force("T-S2", 95.0);
        assert_eq!(after(&mut rig, 0.1, actuator).1, Overruled);
        assert!(after(&mut rig, 1.0, actuator).0 < 100.0, "{actuator}");
        rig.force("T-S2", 50.0);
        assert!(after(&mut rig, 0.2, actuator).0 < 100.0, "{actuator}");
    }
}

#[test]
fn a_force_that_has_ended_is_not_taken_again_while_the_log_has_yet_to_hear_of_that() {
    let mut rig = Rig::unit(UNIT);
    rig.force("T-S2", 95.0);
    rig.impose("T-M", 100.0, 60.0);
    rig.force("T-S2", 50.0);
    rig.forces[0].phase = baton_model::ForcePhase::Asked;
    rig.take_over();
    assert_eq!(after(&mut rig, 0.5, "T-M"), (0.0, Overruled));
}

#[test]
fn no_force_starts_a_motor_that_is_locked_out_or_lacks_a_permissive() {
    let obstacles: [fn(&mut Rig); 2] = [|it| it.set("T-M.TRIP", 1.0), |it| it.force("T-S2", 5.0)];
    for obstruct in obstacles {
        let mut rig = Rig::unit(UNIT);
        rig.impose("T-M.INTERLOCK1", 0.0, 60.0);
        obstruct(&mut rig);
        rig.impose("T-M", 100.0, 60.0);
        assert_eq!((rig.output("T-M"), rig.phase()), (0.0, Overruled));
    }
}

#[test]
fn a_stop_or_a_lock_out_ends_the_force_that_runs_a_motor() {
    for (point, value) in [("T-M.CMD", 0.0), ("T-M.TRIP", 1.0)] {
        let mut rig = Rig::unit(UNIT);
        rig.impose("T-M", 100.0, 60.0);
        assert_eq!(after(&mut rig, 1.0, "T-M"), (100.0, Standing));
        rig.set(point, value);
        assert_eq!(after(&mut rig, 0.1, "T-M"), (0.0, Overruled));
    }
}

#[test]
fn a_motor_that_was_forced_off_stays_off_even_if_it_was_told_to_run_meanwhile() {
    let mut rig = Rig::unit(UNIT);
    rig.set("T-M.CMD", 1.0);
    rig.run(1.0);
    rig.impose("T-M", 0.0, 2.0);
    rig.run(1.0);
    rig.set("T-M.CMD", 1.0);
    assert_eq!(after(&mut rig, 0.1, "T-M"), (0.0, Standing));
    assert_eq!(after(&mut rig, 3.0, "T-M"), (0.0, Expired));
    assert_eq!([rig.get("T-M.CMD"), rig.get("T-M.TRIP")], [0.0; 2]);
}

#[test]
fn a_bypass_outlasts_takeovers_but_not_its_time_which_runs_on_while_nobody_drives() {
    let mut rig = Rig::unit(UNIT);
    rig.force("T-S2", 95.0);
    rig.impose("T-M.INTERLOCK1", 0.0, 20.0);
    rig.set("T-M.CMD", 1.0);
    for _ in 0..19 {
        rig.coast(0.5);
        rig.take_over();
        assert_eq!(after(&mut rig, 0.5, "T-M"), (100.0, Standing));
    }
    assert_eq!(after(&mut rig, 1.0, "T-M"), (0.0, Expired));
    assert_ne!(rig.get("T-M.TRIP"), 0.0);
}

#[test]
fn the_safe_state_ends_a_force() {
    for actuator in ["T-M", "T-D", "T-IDLE"] {
        let mut rig = Rig::unit(UNIT);
        rig.impose(actuator, 100.0, 600.0);
        rig.coast(60.0);
        assert_eq!(after(&mut rig, 0.1, actuator), (0.0, Upset));
        assert_eq!(after(&mut rig, 1.0, actuator), (0.0, Upset));
    }
}

#[test]
fn a_force_ends_when_its_gateway_restarts_or_the_state_is_lost() {
    for lose in [Rig::restart_gateways, Rig::restart] {
        let mut rig = Rig::unit(UNIT);
        rig.impose("T-H", 100.0, 600.0);
        lose(&mut rig);
        assert_eq!(after(&mut rig, 0.1, "T-H"), (30.0, Forgotten));
    }
}

#[test]
fn a_force_that_comes_after_the_deadline_of_orders_moves_nothing() {
    let mut rig = Rig::unit(UNIT);
    rig.run(30.0);
    rig.impose_issued("T-M", 100.0, 600.0, 20.0);
    assert_eq!((rig.output("T-M"), rig.phase()), (0.0, Late));
}

#[test]
fn a_force_that_was_given_before_a_trip_does_not_start_the_motor_after_its_reset() {
    let mut rig = Rig::unit(UNIT);
    rig.set("T-M.CMD", 1.0);
    rig.run(1.0);
    for reading in [95.0, 50.0] {
        rig.force("T-S2", reading);
        rig.run(0.2);
    }
    rig.set("T-M.TRIP", 0.0);
    rig.run(0.2);
    rig.impose_issued("T-M", 100.0, 60.0, 1.0);
    assert_eq!((rig.output("T-M"), rig.phase()), (0.0, Overruled));
    rig.impose("T-M", 100.0, 60.0);
    assert_eq!((rig.output("T-M"), rig.phase()), (100.0, Standing));
}

#[test]
fn a_force_that_a_token_has_ended_stays_ended_though_the_log_never_heard_that_it_stood() {
    let mut rig = Rig::unit(UNIT);
    rig.impose("T-H", 100.0, 60.0);
    assert_eq!(rig.output("T-H"), 100.0);
    let mut logged = std::mem::take(&mut rig.forces);
    logged[0].phase = baton_model::ForcePhase::Asked;
    rig.is_alone = true;
    rig.run(1.0);
    assert_eq!(rig.output("T-H"), 30.0);
    (rig.forces, rig.is_alone) = (logged, false);
    assert_eq!(after(&mut rig, 1.0, "T-H"), (30.0, Forgotten));
}
