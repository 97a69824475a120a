//! What only interrupts a loop restarts neither it nor the loops that feed it, and moves no output that was set by hand.

use std::time::Duration;

use baton_model::Line;

use crate::rig::{Rig, assert_near};

const FLOW: &str =
    "name = 'F', pv = 'S1', actuator = 'V', setpoint = 50, gain = 0.3, integral_s = 9";
const TOP: &str = "name = 'M', pv = 'S2', setpoint = 50, gain = 2, integral_s = 600";
const FLUSH: &str = "track = { when = ['FLUSH = 1'], output = 100 }";

fn with_loops(loops: &str) -> Rig {
    let mut rig = Rig::unit(&format!(
        "points = [{{ name = 'FLUSH', span = [0, 1] }}, {{ name = 'N', span = [0, 999999999] }}]
         actuators = [{{ name = 'V', safe = 0, rest = 40 }}]\nloops = [{loops}]"
    ));
    rig.run(2.0);
    rig
}

fn blind(rig: &mut Rig, sensor: &str, seconds: f64, then: f32) {
    rig.force(sensor, f32::NAN);
    rig.run(seconds);
    rig.force(sensor, then);
    rig.run(0.5);
}

fn place(rig: &mut Rig, output: f64) {
    rig.set_together(&[("T-M.MODE", 0.0), ("T-M.MAN", output)], 0.0);
    rig.run(1.0);
}

fn flush(rig: &mut Rig) {
    for value in [1.0, 0.0] {
        rig.set("T-FLUSH", value);
        rig.run(3.0);
    }
}

#[test]
fn a_master_in_manual_holds_through_tracking_a_bad_reading_and_a_lost_device() {
    for ratio in ["", ", ratio = { of = 'S3', limits = [0.25, 0.75] }"] {
        let mut rig =
            with_loops(&format!("{{ {TOP} }}, {{ {FLOW}, master = 'M', {FLUSH}{ratio} }}"));
        place(&mut rig, 30.0);
        flush(&mut rig);
        blind(&mut rig, "T-S1", 5.0, 60.0);
        blind(&mut rig, "T-S3", 1.0, 30.0);
        for is_lost in [true, false] {
            rig.lose("T-V", is_lost);
            rig.run(3.0);
        }
        assert_eq!(rig.get("T-M.OUT"), 30.0, "{ratio}");
    }
}

#[test]
fn a_loop_in_manual_follows_the_safe_state_and_then_holds_again() {
    for (outer, inner) in [(", cascade = 'F'", ""), ("", ", master = 'M'")] {
        let mut rig = with_loops(&format!("{{ {TOP}{outer} }}, {{ {FLOW}, {FLUSH}{inner} }}"));
        place(&mut rig, 50.0);
        rig.force("T-S1", 0.0);
        rig.coast(10.0);
        rig.run(10.0);
        assert_eq!(rig.output("T-V"), 0.0);
        rig.force("T-S1", 90.0);
        flush(&mut rig);
        assert_eq!(rig.get("T-M.OUT"), 0.0, "{outer}{inner}");
    }
}

#[test]
fn tracking_hides_no_safe_state_from_a_master_in_manual() {
    let shut = FLUSH.replace("100", "0");
    let mut rig = with_loops(&format!("{{ {TOP} }}, {{ {FLOW}, master = 'M', {shut} }}"));
    place(&mut rig, 50.0);
    rig.force("T-S1", 0.0);
    rig.coast(10.0);
    flush(&mut rig);
    assert_eq!(rig.output("T-V"), 0.0);
}

#[test]
fn a_short_fault_below_a_master_leaves_its_ramp_alone() {
    let middle = "name = 'C', pv = 'S3', setpoint = 50, gain = 0.1, integral_s = 600, master = 'M'";
    for below in [
        format!("{{ {FLOW}, master = 'M' }}"),
        format!("{{ {middle}, cascade = 'F' }}, {{ {FLOW} }}"),
        format!("{{ {middle} }}, {{ {FLOW}, master = 'C' }}"),
    ] {
        let mut rig = with_loops(&format!("{{ {TOP}, ramp_per_min = 240 }}, {below}"));
        rig.set("T-M.SP", 60.0);
        rig.run(4.0);
        blind(&mut rig, "T-S1", 0.5, 50.0);
        for is_lost in [true, false] {
            rig.lose("T-V", is_lost);
            rig.run(0.5);
        }
        assert_eq!(rig.get("T-M.WSP"), 60.0, "{below}");
        rig.run(4.0);
        assert_near(rig.get("T-M.OUT"), 70.0, 0.5);
    }
}

#[test]
fn a_master_that_briefly_cannot_hear_its_follower_goes_on() {
    let text = include_str!("../../../../examples/strategies.toml");
    let text = text.replacen("setpoint = 10,", "setpoint = 10, ramp_per_min = 60,", 1);
    let mut rig = Rig::of(Line::parse("line.toml", &text).unwrap());
    rig.set("B1-FIC.MODE", 0.0);
    rig.force("HEADER-PT", 10.0);
    rig.set("HEADER-PIC.SP", 12.0);
    rig.run(5.0);
    for age_s in [9, 0] {
        rig.remote_age = Duration::from_secs(age_s);
        rig.run(1.0);
    }
    assert_eq!(rig.get("HEADER-PIC.WSP"), 12.0);
}

#[test]
fn an_override_takes_the_valve_only_at_its_setpoint_however_long_either_loop_was_blind() {
    for (sensor, blind_s) in [("T-S1", 0.0), ("T-S1", 0.5), ("T-S1", 5.0), ("T-S2", 5.0)] {
        let mut rig = with_loops(&format!(
            "{{ {FLOW}, select_low = ['M'] }}, {{ name = 'M', pv = 'S2', setpoint = 90, gain = 3, integral_s = 30 }}"
        ));
        rig.run(300.0);
        blind(&mut rig, sensor, blind_s, 50.0);
        rig.force("T-S2", 88.0);
        rig.run(1.0);
        assert_near(rig.output("T-V"), 40.0, 0.01);
        rig.force("T-S2", 93.0);
        rig.run(0.2);
        assert!(rig.output("T-V") < 35.0);
    }
}

#[test]
fn an_override_is_put_out_of_service_whatever_its_owner_does_and_stays_so_through_a_blackout() {
    for (select, output) in [("high", 0.0), ("low", 100.0)] {
        for owners_mode in [0.0, 1.0] {
            let mut rig =
                with_loops(&format!("{{ {FLOW}, select_{select} = ['M'] }}, {{ {TOP} }}"));
            rig.set("T-F.MODE", owners_mode);
            rig.run(1.0);
            place(&mut rig, output);
            rig.run(60.0);
            assert_eq!(rig.get("T-M.OUT"), output);
            rig.restart();
            rig.run(5.0);
            assert_eq!(rig.get("T-M.OUT"), output);
        }
    }
}

#[test]
fn a_blackout_revives_no_move_from_before_an_override_was_put_in_manual() {
    let mut rig = with_loops(&format!("{{ {FLOW}, select_high = ['M'] }}, {{ {TOP} }}"));
    for (point, value) in [("T-M.MAN", 90.0), ("T-M.MODE", 0.0)] {
        rig.set(point, value);
        rig.run(60.0);
    }
    rig.restart();
    rig.run(5.0);
    assert_eq!(rig.output("T-V"), 40.0);
}

fn sampled_by(point: &str) -> Rig {
    with_loops(&format!(
        "{{ name = 'A', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, integral_s = 20, sample = '{point}' }}"
    ))
}

#[test]
fn a_sample_counts_however_long_its_analyser_had_no_value() {
    let mut rig = sampled_by("S1");
    blind(&mut rig, "T-S1", 600.0, 45.0);
    assert_near(rig.output("T-V"), 40.0 + 5.0 + 5.0, 0.01);
}

#[test]
fn each_sample_counts_however_large_its_number() {
    let mut rig = sampled_by("N");
    rig.run(20.0);
    rig.force("T-S1", 45.0);
    for sample in [1.0, 2.0, 3.0] {
        rig.set("T-N", 270_109_000.0 + sample);
        rig.run(20.0);
        assert_near(rig.output("T-V"), 45.0 + 5.0 * sample, 0.01);
    }
}

#[test]
fn a_master_in_manual_holds_through_a_force_of_its_followers_valve() {
    let mut rig = with_loops(&format!("{{ {TOP} }}, {{ {FLOW}, master = 'M' }}"));
    place(&mut rig, 30.0);
    rig.impose("T-V", 100.0, 5.0);
    rig.run(10.0);
    assert_eq!(rig.get("T-M.OUT"), 30.0);
}

#[test]
fn a_trimmed_ratio_that_starts_with_no_wild_flow_shuts_its_valve() {
    let ratio = "ratio = { of = 'S3', limits = [0.25, 0.75] }";
    let mut rig = with_loops(&format!("{{ {TOP} }}, {{ {FLOW}, master = 'M', {ratio} }}"));
    rig.force("T-S3", 0.0);
    rig.restart();
    rig.run(120.0);
    assert_eq!(rig.output("T-V"), 0.0);
}

#[test]
fn an_override_in_manual_with_no_move_never_closes_in() {
    let mut rig = with_loops(&format!("{{ {FLOW}, select_high = ['M'] }}, {{ {TOP} }}"));
    let by_hand = |rig: &mut Rig, output, masters_mode| {
        rig.set_together(&[("T-F.MODE", 0.0), ("T-F.MAN", output)], 0.0);
        for (point, mode) in [("T-M.MODE", masters_mode), ("T-F.MODE", 1.0)] {
            rig.run(1.0);
            rig.set(point, mode);
        }
        rig.run(1.0);
    };
    by_hand(&mut rig, 10.0, 0.0);
    rig.force("T-S1", 0.0);
    rig.run(10.0);
    blind(&mut rig, "T-S1", 0.4, 50.0);
    by_hand(&mut rig, 70.0, 0.0);
    assert_eq!(rig.get("T-M.OUT"), 10.0);
    by_hand(&mut rig, 0.0, 0.0);
    assert_eq!(rig.output("T-V"), 0.0);
}

#[test]
fn an_override_acts_while_its_owner_is_blind_until_an_operator_moves_the_valve() {
    let mut rig = with_loops(&format!("{{ {FLOW}, select_low = ['M'] }}, {{ {TOP} }}"));
    rig.force("T-S2", 45.0);
    blind(&mut rig, "T-S1", 9.0, f32::NAN);
    assert_eq!(rig.output("T-V"), 40.0);
    rig.force("T-S2", 90.0);
    rig.run(0.3);
    assert_eq!(rig.output("T-V"), 0.0);
    rig.set("T-F.MAN", 30.0);
    rig.run(5.0);
    assert_eq!(rig.output("T-V"), 30.0);
}

#[test]
fn tracking_above_a_blind_loop_puts_its_valve_to_rest() {
    let shut = FLUSH.replace("100", "0");
    for (outer, inner) in [(", cascade = 'F'", ""), ("", ", master = 'M'")] {
        let mut rig = with_loops(&format!("{{ {TOP}, {shut}{outer} }}, {{ {FLOW}{inner} }}"));
        blind(&mut rig, "T-S1", 9.0, f32::NAN);
        assert_eq!(rig.output("T-V"), 40.0);
        flush(&mut rig);
        assert_eq!(rig.output("T-V"), 0.0, "{outer}{inner}");
        rig.force("T-S2", 40.0);
        blind(&mut rig, "T-S1", 0.0, 0.0);
        rig.run(60.0);
        assert!(rig.output("T-V") > 0.5, "{outer}{inner}");
    }
}

#[test]
fn an_overrides_noise_does_not_ratchet_a_blind_loops_valve() {
    for (select, side) in [("select_high", 1.0), ("select_low", -1.0)] {
        let top = TOP.replace("600", "2, derivative_s = 1");
        let mut rig = with_loops(&format!("{{ {FLOW}, {select} = ['M'] }}, {{ {top} }}"));
        rig.force("T-S1", f32::NAN);
        for margin in [6.0, 4.0].repeat(200) {
            rig.force("T-S2", 50.0 + side * margin);
            rig.run(0.2);
        }
        rig.run(9.0);
        assert_eq!(rig.output("T-V"), 40.0, "{select}");
    }
}

#[test]
fn a_blind_loop_that_is_put_back_in_automatic_has_its_override_again() {
    let mut rig = with_loops(&format!("{{ {FLOW}, select_low = ['M'] }}, {{ {TOP} }}"));
    rig.force("T-S2", 45.0);
    blind(&mut rig, "T-S1", 3.0, f32::NAN);
    for (point, value) in [("T-F.MODE", 0.0), ("T-F.MAN", 70.0), ("T-F.MODE", 1.0)] {
        rig.set(point, value);
        rig.run(3.0);
    }
    assert_eq!(rig.output("T-V"), 70.0);
    rig.force("T-S2", 99.0);
    rig.run(0.3);
    assert_eq!(rig.output("T-V"), 0.0);
}

#[test]
fn a_short_trip_that_latches_puts_a_blind_loops_valve_to_rest() {
    let shut = FLUSH.replace("100", "0");
    let mut rig =
        with_loops(&format!("{{ {TOP}, {shut}, latch = true, cascade = 'F' }}, {{ {FLOW} }}"));
    for value in [1.0, 0.0] {
        rig.set("T-FLUSH", value);
        blind(&mut rig, "T-S1", 0.8, f32::NAN);
    }
    assert_eq!(rig.output("T-V"), 0.0);
    rig.set("T-F.MAN", 30.0);
    rig.run(3.0);
    assert_eq!(rig.output("T-V"), 30.0);
}

/// The analyser rests for 4.5 s before each of so many samples.
fn sample(rig: &mut Rig, count: u32) {
    for _ in 0..count {
        blind(rig, "T-S1", 4.0, f32::NAN);
        rig.set("T-N", rig.get("T-N") + 1.0);
        blind(rig, "T-S1", 0.0, 50.0);
    }
}

#[test]
fn tracking_tells_a_resting_analyser_from_a_dead_one() {
    let standby = FLUSH.replace("100", "50");
    let mut rig =
        with_loops(&format!("{{ {TOP}, {standby}, cascade = 'F' }}, {{ {FLOW}, sample = 'N' }}"));
    sample(&mut rig, 2);
    rig.set("T-FLUSH", 1.0);
    sample(&mut rig, 3);
    assert_eq!(rig.output("T-V"), 40.0);
    blind(&mut rig, "T-S1", 10.0, f32::NAN);
    assert_eq!(rig.output("T-V"), 0.0);
}

#[test]
fn a_dead_analyser_stops_a_ramp() {
    for (outer, inner, ramped) in
        [(", cascade = 'F'", "", "M"), ("", ", master = 'M'", "M"), ("", ", master = 'M'", "F")]
    {
        let mut rig = with_loops(&format!(
            "{{ {TOP}, ramp_per_min = 12{outer} }}, {{ {FLOW}, ramp_per_min = 12, sample = 'N'{inner} }}"
        ));
        let point = |it| format!("T-{ramped}.{it}");
        rig.set_together(&[(&point("MODE"), 1.0), (&point("SP"), 99.0)], 0.0);
        sample(&mut rig, 3);
        for _ in 0..2 {
            let before = rig.get(&point("WSP"));
            blind(&mut rig, "T-S1", 90.0, f32::NAN);
            sample(&mut rig, 1);
            assert_near(rig.get(&point("WSP")), before + 2.0, 0.2);
        }
    }
}

#[test]
fn a_move_during_a_followers_return_is_made_when_that_ends_or_never() {
    let middle = "name = 'C', pv = 'S3', setpoint = 50, gain = 1, integral_s = 600";
    for loops in [
        format!("{{ {TOP} }}, {{ {FLOW}, master = 'M' }}"),
        format!("{{ {TOP}, cascade = 'C' }}, {{ {middle} }}, {{ {FLOW}, master = 'C' }}"),
        format!("{{ {TOP} }}, {{ {middle}, master = 'M' }}, {{ {FLOW}, master = 'C' }}"),
    ] {
        for is_broken_off in [false, true] {
            let mut rig = with_loops(&loops);
            rig.set_together(&[("T-M.MODE", 0.0), ("T-F.MODE", 0.0)], 0.0);
            for cycle in 0..90_u8 {
                match cycle {
                    30 | 60 => rig.set("T-F.MODE", 2.0),
                    34 => rig.set("T-M.MAN", 90.0),
                    36 if is_broken_off => rig.set("T-F.MODE", 0.0),
                    _ => {}
                }
                rig.force("T-S1", f32::from(40 + cycle % 7));
                rig.run(0.1);
            }
            assert_eq!(rig.get("T-M.OUT") == 90.0, !is_broken_off, "{loops}");
        }
    }
}

#[test]
fn an_analyser_that_rests_between_samples_delays_no_ramp() {
    for (outer, inner, ramped) in
        [(", cascade = 'F'", "", "M"), ("", ", master = 'M'", "M"), ("", ", master = 'M'", "F")]
    {
        let mut rig = with_loops(&format!(
            "{{ {TOP}, ramp_per_min = 12{outer} }}, {{ {FLOW}, ramp_per_min = 12, sample = 'S1'{inner} }}"
        ));
        rig.set_together(
            &[(&format!("T-{ramped}.MODE"), 1.0), (&format!("T-{ramped}.SP"), 60.0)],
            0.0,
        );
        rig.run(0.5);
        for _ in 0..6 {
            blind(&mut rig, "T-S1", 9.5, 50.0);
        }
        assert_eq!(rig.get(&format!("T-{ramped}.WSP")), 60.0, "{outer}{inner}");
    }
}
