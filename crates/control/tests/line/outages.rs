//! After an outage a loop stays latched until it is released, and its output does not jump.

use baton_model::Mode;

use crate::rig::{Rig, assert_near, furthest};

/// Tracking shuts the steam valve `V`, through an inner loop on the jacket's temperature, `S2`.
const JACKET: &str = "actuators = [{ name = 'V', safe = 0, rest = 40 }]
    loops = [{ name = 'C', pv = 'S1', cascade = 'INNER', setpoint = 50, gain = 1, integral_s = 60, latch = true, track = { when = ['S3 > 80'], output = 0 } },
             { name = 'INNER', pv = 'S2', actuator = 'V', setpoint = 50, gain = 2, integral_s = 5 }]";
const HEATER: &str = "actuators = [{ name = 'V', safe = 'hold', rest = 30 }]
    loops = [{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, ramp_per_min = 1, gain = 2, integral_s = 60, derivative_s = 4 }]";
const SPLIT: &str = "actuators = [{ name = 'SMALL', safe = 'hold', rest = 50 }, { name = 'LARGE', safe = 100 }]
    loops = [{ name = 'C', pv = 'S1', setpoint = 50, gain = 1, integral_s = 10, track = { when = ['S3 > 80'], output = 0 }, split = [
      { actuator = 'SMALL', closed_at = 0, open_at = 50 }, { actuator = 'LARGE', closed_at = 50, open_at = 100 }] }]";

fn latching(more: &str) -> Rig {
    Rig::unit(&format!(
        "actuators = [{{ name = 'V', safe = 0, rest = 50 }}]
         loops = [{{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, integral_s = 2, latch = true{more} }}]"
    ))
}

fn upset(rig: &mut Rig, sensor: &str, reading: f32, seconds: f64) {
    rig.force(sensor, reading);
    rig.run(seconds);
    rig.force(sensor, 50.0);
}

fn lose_the_valve(rig: &mut Rig, seconds: f64) {
    rig.lose("T-V", true);
    rig.run(seconds);
    rig.lose("T-V", false);
}

/// The largest move of any actuator in one cycle.
fn largest_step(rig: &mut Rig, cycles: usize) -> f32 {
    let step = |_| {
        let before = rig.outputs();
        rig.run(0.1);
        furthest(&before, &rig.outputs())
    };
    (0..cycles).map(step).fold(0.0, f32::max)
}

#[test]
fn a_latch_that_was_never_saved_outlasts_the_state_whatever_set_it() {
    let tracks = ", track = { when = ['S3 > 80'], output = 20 }";
    let latches = [
        (latching(tracks), "T-S3", 90.0),
        (latching(""), "T-S1", f32::NAN),
        (Rig::unit(&JACKET.replace("output = 0", "output = 49")), "T-S3", 90.0),
    ];
    for (mut rig, sensor, reading) in latches {
        rig.loses_saves = true;
        upset(&mut rig, sensor, reading, 3.0);
        rig.loses_saves = false;
        let stood = rig.output("T-V");
        rig.force("T-S1", 30.0);
        rig.restart();
        lose_the_valve(&mut rig, 0.5);
        rig.run(5.0);
        assert_eq!((rig.modes("T-C"), rig.output("T-V")), ((Mode::Manual, Mode::Manual), stood));
    }
}

#[test]
fn a_latched_cascade_keeps_its_valve_shut_until_it_is_released_or_moved() {
    let outages: [fn(&mut Rig); 3] =
        [|rig| lose_the_valve(rig, 3.0), |rig| rig.coast(4.0), Rig::restart];
    for outage in outages {
        for (order, value) in [("T-C.MODE", 1.0), ("T-C.MAN", 60.0)] {
            let mut rig = Rig::unit(JACKET);
            upset(&mut rig, "T-S3", 90.0, 1.0);
            outage(&mut rig);
            rig.run(1.0);
            upset(&mut rig, "T-S2", 30.0, 10.0);
            assert_eq!((rig.modes("T-C").1, rig.output("T-V")), (Mode::Manual, 0.0));

            rig.set(order, value);
            rig.run(1.0);
            rig.force("T-S1", 0.0);
            upset(&mut rig, "T-S2", 30.0, 10.0);
            assert!(rig.output("T-V") > 10.0);
        }
    }
}

#[test]
fn an_outer_loop_in_manual_keeps_its_output_while_the_loop_below_is_interrupted() {
    let interruptions: [fn(&mut Rig); 2] =
        [|rig| lose_the_valve(rig, 3.0), |rig| upset(rig, "T-S2", f32::NAN, 3.0)];
    for interrupt in interruptions {
        let mut rig = Rig::unit(JACKET);
        rig.set_together(&[("T-C.MODE", 0.0), ("T-C.MAN", 0.0)], 0.0);
        rig.run(1.0);
        interrupt(&mut rig);
        rig.run(1.0);
        upset(&mut rig, "T-S2", 30.0, 10.0);
        assert_eq!((rig.get("T-C.OUT"), rig.output("T-V")), (0.0, 0.0));
    }
}

#[test]
fn a_cascade_that_the_safe_state_has_latched_is_released_without_a_bump() {
    let mut rig = Rig::unit(JACKET);
    rig.coast(4.0);
    rig.run(1.0);
    rig.force("T-S2", 30.0);
    rig.run(10.0);
    assert_eq!((rig.modes("T-INNER").1, rig.output("T-V")), (Mode::Initializing, 0.0));
    rig.set("T-C.MODE", 1.0);
    assert!(largest_step(&mut rig, 20) < 0.1);
    assert_eq!(rig.modes("T-INNER").1, Mode::Cascade);
}

#[test]
fn a_ramp_goes_on_from_the_first_good_reading_after_it_lost_its_place() {
    for (lose_place, bad_s) in [(Rig::restart as fn(&mut Rig), 0.5), (Rig::take_over, 5.0)] {
        let mut rig = Rig::unit(HEATER);
        rig.set("T-C.SP", 90.0);
        rig.run(1.0);
        lose_place(&mut rig);
        upset(&mut rig, "T-S1", f32::NAN, bad_s);
        rig.force("T-S1", 20.0);
        assert!(largest_step(&mut rig, 60) < 0.1);
        assert_near(rig.get("T-C.WSP"), 20.1, 0.01);
    }
}

#[test]
fn a_loop_whose_valve_was_held_through_an_outage_goes_on_from_there() {
    let outages: [fn(&mut Rig); 2] = [|rig| rig.coast(7.0), |rig| rig.power_off_gateways(600.0)];
    for outage in outages {
        let mut rig = Rig::unit(HEATER);
        rig.run(4.0);
        outage(&mut rig);
        rig.force("T-S1", 42.0);
        assert!(largest_step(&mut rig, 20) < 0.1);
        assert_near(rig.get("T-C.WSP"), 42.0, 0.1);
    }
}

#[test]
fn the_derivative_does_not_take_the_rise_of_a_whole_gap_for_that_of_one_step() {
    let (mut rig, mut twin) = (Rig::unit(HEATER), Rig::unit(HEATER));
    for cycle in 0..=100 {
        for (rig, is_driven) in [(&mut rig, !(80..100).contains(&cycle)), (&mut twin, true)] {
            rig.force("T-S1", 50.0 + cycle as f32 * 0.05);
            if is_driven { rig.run(0.1) } else { rig.coast(0.1) }
        }
    }
    assert_near(rig.output("T-V"), twin.output("T-V"), 0.3);
}

#[test]
fn legs_that_no_output_explains_glide_into_place() {
    let mut rig = Rig::unit(SPLIT);
    rig.coast(4.0);
    assert_eq!(rig.outputs(), [50.0, 100.0]);
    assert!(largest_step(&mut rig, 1_200) < 1.0);
    assert_eq!(rig.outputs(), [100.0, 100.0]);
}

#[test]
fn tracking_does_not_wait_for_that_glide() {
    let mut rig = Rig::unit(&SPLIT.replace("output = 0", "output = 100"));
    rig.coast(4.0);
    rig.run(0.1);
    upset(&mut rig, "T-S3", 90.0, 0.1);
    assert_eq!(rig.outputs(), [100.0, 100.0]);
}

#[test]
fn a_pump_that_barely_turned_stays_where_the_safe_state_put_it() {
    let mut rig = latching("");
    rig.set_together(&[("T-C.MODE", 0.0), ("T-C.MAN", 0.45)], 0.0);
    rig.run(0.1);
    rig.coast(4.0);
    rig.run(1.0);
    assert_eq!(rig.output("T-V"), 0.0);
}
