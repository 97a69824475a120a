//! The control law, against values worked out by hand from the textbook's formula:
//!
//! output = bias + gain × (error + ∫ error dt / integral time − derivative time × d(measurement)/dt)
//!
//! Errors are in percent of the measurement's span. No expected value here comes from control's code.

use crate::rig::{Rig, assert_near};

/// A loop at its setpoint of 50, whose valve stands at 30%.
fn tuned(tuning: &str) -> Rig {
    let mut rig = Rig::unit(&format!(
        "actuators = [{{ name = 'V', safe = 0, rest = 30 }}]
         loops = [{{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, {tuning} }}]"
    ));
    rig.run(5.0);
    rig
}

/// The valve, once a sensor has read so for that long.
fn after(rig: &mut Rig, sensor: &str, reading: f32, seconds: f64) -> f32 {
    rig.force(sensor, reading);
    rig.run(seconds);
    rig.output("T-V")
}

/// The same, once the measurement has moved at a steady rate.
fn after_a_ramp(rig: &mut Rig, from: f32, per_s: f32, seconds: u16) -> f32 {
    let readings = (1..=seconds * 10).map(|cycle| from + per_s * f32::from(cycle) / 10.0);
    readings.fold(0.0, |_, reading| after(rig, "T-S1", reading, 0.1))
}

#[test]
fn proportional_action_is_the_gain_times_the_error_in_either_direction() {
    assert_near(after(&mut tuned("gain = 2"), "T-S1", 45.0, 60.0), 30.0 + 2.0 * 5.0, 1e-4);
    let direct = &mut tuned("gain = 2, direct = true");
    assert_near(after(direct, "T-S1", 45.0, 60.0), 30.0 - 2.0 * 5.0, 1e-4);
}

#[test]
fn the_error_counts_in_percent_of_the_span() {
    // The feed flow's span is 80 L/min, and its gain 0.6: 8 L/min are 10%.
    let mut rig =
        Rig::edited(&[("setpoint = 40, gain = 0.6, integral_s = 2", "setpoint = 40, gain = 0.6")]);
    let [level, low] = [40.0, 32.0].map(|flow| {
        rig.force("R01-FT101", flow);
        rig.run(0.1);
        rig.output("R01-FV101")
    });
    assert_near(low - level, 6.0, 1e-4);
}

#[test]
fn integral_action_repeats_the_proportional_action_once_in_each_integral_time() {
    let rig = &mut tuned("gain = 2, integral_s = 20");
    for repeats in 1..=3 {
        assert_near(after(rig, "T-S1", 45.0, 20.0), 40.0 + 10.0 * f64::from(repeats), 1e-3);
    }
}

#[test]
fn on_a_ramp_all_three_terms_add_up() {
    // After 10 s at −1 a second the error is 10, and its sum over the cycles 50.5 s.
    let output =
        after_a_ramp(&mut tuned("gain = 2, integral_s = 20, derivative_s = 4"), 50.0, -1.0, 10);
    assert_near(output, 30.0 + 2.0 * (10.0 + 50.5 / 20.0 + 4.0 * 1.0), 1e-2);
}

#[test]
fn a_step_of_the_measurement_dies_away_through_a_filter_of_an_eighth_of_the_derivative_time() {
    // Backward differences: a filter of 0.5 s passes 1 / 0.6 of a step, and keeps 5 / 6 each cycle.
    let rig = &mut tuned("gain = 2, derivative_s = 4");
    for cycles in 0..20 {
        let slope = (5.0_f64 / 6.0).powi(cycles) / 0.6;
        assert_near(after(rig, "T-S1", 49.0, 0.1), 30.0 + 2.0 * (1.0 + 4.0 * slope), 1e-3);
    }
}

#[test]
fn feedforward_adds_its_gain_times_the_change_of_the_disturbance() {
    let rig = &mut tuned("gain = 2, integral_s = 20, feedforward = { from = 'S2', gain = 0.5 }");
    assert_near(after(rig, "T-S2", 70.0, 5.0), 30.0 + 0.5 * 20.0, 1e-4);
    assert_eq!(after(rig, "T-S2", 50.0, 5.0), 30.0);
}

#[test]
fn a_feedforward_that_drives_the_output_past_its_limit_takes_it_back_to_where_it_was() {
    let rig = &mut tuned("gain = 2, integral_s = 20, feedforward = { from = 'S2', gain = 3 }");
    assert_eq!(after(rig, "T-S2", 90.0, 5.0), 100.0);
    assert_eq!(after(rig, "T-S2", 50.0, 5.0), 30.0);
}

#[test]
fn a_cascade_multiplies_its_gains_and_a_split_range_shares_out_the_result() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'V', safe = 0, rest = 60 }, { name = 'W', safe = 0 }]
         loops = [{ name = 'OUTER', pv = 'S1', cascade = 'C', setpoint = 50, gain = 4 },
                  { name = 'C', pv = 'S2', setpoint = 50, setpoint_limits = [25, 75], gain = 3, split = [
                    { actuator = 'V', closed_at = 0, open_at = 50 }, { actuator = 'W', closed_at = 50, open_at = 100 }] }]",
    );
    // 5 low is 20% more of a range of 50, so 10 more, and that is 30% more than the 30% that it had.
    assert_eq!(after(&mut rig, "T-S1", 45.0, 1.0), 100.0);
    assert_near(rig.output("T-W"), 2.0 * (60.0 - 50.0), 1e-3);
}

#[test]
fn a_loop_that_is_retuned_at_a_limit_stays_there_and_gains_no_integral_beyond_that() {
    // Its integral is 30. A gain of 1 makes 70% of an error of 40, and needs 30 more to stay at 100.
    for (gain, at_setpoint) in [(2.0, 30.0), (1.0, 60.0), (16.0, 30.0)] {
        let rig = &mut tuned("gain = 8, integral_s = 1200");
        after(rig, "T-S1", 10.0, 1.0);
        rig.set("T-C.GAIN", gain);
        assert_eq!(after(rig, "T-S1", 10.0, 1.0), 100.0);
        assert_near(after(rig, "T-S1", 50.0, 0.1), at_setpoint, 0.01);
    }
}

#[test]
fn a_loop_that_started_far_from_its_setpoint_leaves_its_limit_when_it_passes_it() {
    let rig = &mut tuned("gain = 8, integral_s = 1200");
    rig.set("T-C.MODE", 0.0);
    after(rig, "T-S1", 90.0, 1.0);
    rig.set("T-C.MODE", 1.0);
    assert_near(after(rig, "T-S1", 90.0, 0.1), 30.0, 0.1);
    assert_eq!(after(rig, "T-S1", 40.0, 1.0), 100.0);
    assert_near(after(rig, "T-S1", 52.0, 0.1), 100.0 - 8.0 * 2.0, 0.1);
}

#[test]
fn tuning_that_changes_during_a_short_bad_reading_does_not_bump() {
    let rig = &mut tuned("gain = 1, integral_s = 600, derivative_s = 1");
    let before = after(rig, "T-S1", 40.0, 5.0);
    for gain in [3.0, 6.0] {
        after(rig, "T-S1", f32::NAN, 0.2);
        rig.set("T-C.GAIN", gain);
    }
    after(rig, "T-S1", f32::NAN, 0.2);
    assert_near(after(rig, "T-S1", 40.0, 0.2), before, 0.1);
    assert_near(after(rig, "T-S1", 41.0, 3.0), before - 6.0, 0.4);
}

#[test]
fn tuning_that_changes_while_the_valve_is_briefly_out_of_reach_does_not_bump() {
    let rig = &mut tuned("gain = 1, integral_s = 600, derivative_s = 1");
    let before = after(rig, "T-S1", 40.0, 5.0);
    rig.lose("T-V", true);
    rig.run(0.3);
    rig.set("T-C.GAIN", 6.0);
    rig.run(0.3);
    rig.lose("T-V", false);
    assert_near(after(rig, "T-S1", 40.0, 0.2), before, 0.1);
}

#[test]
fn a_loop_with_derivative_but_no_integral_action_keeps_its_bias_through_a_bad_reading() {
    let rig = &mut tuned("gain = 2, derivative_s = 4");
    after(rig, "T-S1", f32::NAN, 3.0);
    after_a_ramp(rig, 44.0, 2.0, 3);
    assert_near(after(rig, "T-S1", 50.0, 150.0), 30.0, 1e-3);
}
