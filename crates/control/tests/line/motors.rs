//! Motors, and actuators that no block drives.

use baton_control::MotorState::{self, Blocked, Running, Starting, Stopped, Stopping, Tripped};

use crate::rig::Rig;

/// The drumming valve. It needs a warm line to open, and a full sump or a tripped agitator trips it.
const VALVE: &str = "R01-XV405";

/// Its output, and its state and first-out as its faceplate shows them.
fn shown<'a>(rig: &'a Rig, name: &str) -> (f32, MotorState, Option<&'a str>) {
    let plate = rig.panel().motor(rig.line.motors.iter().find(|m| m.name == name).unwrap());
    (
        rig.output(name),
        plate.state.unwrap(),
        plate.first_out.map(|words| &*words.into_owned().leak()),
    )
}

fn order(rig: &mut Rig, suffix: &str, value: f64, then_s: f64) {
    rig.set(&format!("{VALVE}.{suffix}"), value);
    rig.run(then_s);
}

fn flood_the_sump(rig: &mut Rig, seconds: f64) {
    rig.force("R01-LT404", 99.0);
    rig.run(seconds);
    rig.release("R01-LT404");
}

#[test]
fn a_pump_keeps_its_sump_between_the_thresholds_through_takeovers() {
    let mut rig = Rig::new();
    let mut switches = Vec::new();
    for second in 0..3_000 {
        let before = rig.output("R01-P404");
        [Rig::take_over, Rig::restart_gateways][second % 2](&mut rig);
        rig.run(1.0);
        if rig.output("R01-P404") != before {
            switches.push((rig.get("R01-LT404") / 2.0).round() * 2.0);
        }
    }
    assert_eq!(switches, [70.0, 20.0, 70.0, 20.0]);
}

#[test]
fn a_pump_keeps_its_sump_through_lost_states_with_a_reset_whenever_it_is_found_off_and_called_for()
{
    let mut rig = Rig::new();
    let mut switches = Vec::new();
    for _ in 0..3_000 {
        let before = rig.output("R01-P404");
        rig.restart();
        rig.run(0.1);
        // A start from nothing cannot tell this from a trip that was never saved.
        let is_found_off = before == 0.0 && rig.get("R01-LT404") >= 70.0;
        assert_eq!(rig.get("R01-P404.TRIP"), if is_found_off { 3.0 } else { 0.0 });
        if is_found_off {
            rig.set_together(&[("R01-P404.TRIP", 0.0), ("R01-P404.CMD", 2.0)], 0.0);
        }
        rig.run(0.9);
        if rig.output("R01-P404") != before {
            switches.push((rig.get("R01-LT404") / 2.0).round() * 2.0);
        }
    }
    assert_eq!(switches, [70.0, 20.0, 70.0, 20.0]);
}

#[test]
fn a_hand_station_follows_its_point() {
    let mut rig = Rig::new();
    assert_eq!(rig.output("R07-HC900"), 0.0);
    rig.set(baton_plant::BURST, 10.0);
    rig.run(0.1);
    assert_eq!(rig.output("R07-HC900"), 100.0);
}

#[test]
fn a_valve_shows_its_travel() {
    let mut rig = Rig::new();
    for (command, output, moving, settled) in
        [(0.0, 0.0, Stopping, Stopped), (1.0, 100.0, Starting, Running)]
    {
        order(&mut rig, "CMD", command, 0.1);
        assert_eq!(shown(&rig, VALVE), (output, moving, None));
        rig.run(10.0);
        assert_eq!(shown(&rig, VALVE), (output, settled, None));
    }
}

#[test]
fn a_trip_keeps_its_first_cause_through_restarts_and_needs_a_reset_and_then_an_order() {
    let mut rig = Rig::new();
    flood_the_sump(&mut rig, 0.1);
    assert_eq!(shown(&rig, VALVE), (0.0, Tripped, Some("LT404 > 95")));
    rig.set("R01-M206.TRIP", 1.0);
    for succeed in [Rig::take_over, Rig::restart] {
        succeed(&mut rig);
        order(&mut rig, "CMD", 1.0, 5.0);
        assert_eq!(shown(&rig, VALVE), (0.0, Tripped, Some("LT404 > 95")));
    }
    order(&mut rig, "TRIP", 0.0, 1.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Blocked, None));
    rig.set("R01-M206.TRIP", 0.0);
    rig.run(5.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Stopped, None));
    order(&mut rig, "CMD", 1.0, 10.0);
    assert_eq!(shown(&rig, VALVE), (100.0, Running, None));
}

#[test]
fn a_permissive_refuses_a_start_for_good_but_stops_nothing() {
    let mut rig = Rig::new();
    rig.force("R01-TT403", 90.0);
    rig.run(1.0);
    assert_eq!(shown(&rig, VALVE), (100.0, Running, None));
    order(&mut rig, "CMD", 0.0, 5.0);
    order(&mut rig, "CMD", 1.0, 1.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Blocked, None));
    assert_eq!(rig.panel().motor(&rig.line.motors[2]).blocked_by, ["TT403 > 100"]);
    rig.release("R01-TT403");
    rig.run(5.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Stopped, None));
}

#[test]
fn a_device_that_does_not_obey_in_time_trips() {
    for (command, stuck_at, cause) in
        [(1.0, 0.0, "not confirmed running"), (0.0, 100.0, "not confirmed stopped")]
    {
        let mut rig = Rig::new();
        rig.force("R01-ZT405", stuck_at);
        order(&mut rig, "CMD", command, 7.5);
        assert_eq!(shown(&rig, VALVE).2, None);
        rig.run(1.0);
        assert_eq!(shown(&rig, VALVE), (0.0, Tripped, Some(cause)));
    }
}

#[test]
fn an_interlocks_sensor_may_blink_but_not_fail() {
    let mut rig = Rig::new();
    rig.force("R01-LT404", f32::NAN);
    rig.take_over();
    rig.run(1.5);
    assert_eq!(shown(&rig, VALVE), (100.0, Running, None));
    rig.run(1.0);
    assert_eq!(
        shown(&rig, VALVE),
        (0.0, Tripped, Some("a bad reading in the interlock LT404 > 95"))
    );
}

#[test]
fn nothing_that_the_safe_state_stopped_starts_again() {
    let mut rig = Rig::new();
    rig.coast(4.0);
    rig.take_over();
    rig.force("R01-LT404", 80.0);
    rig.run(10.0);
    for name in [VALVE, "R01-P404"] {
        assert_eq!(shown(&rig, name), (0.0, Tripped, Some("stopped by the safe state")));
    }
    assert_eq!(shown(&rig, "R01-M206"), (100.0, Running, None));
}

#[test]
fn the_safe_state_trips_a_pump_whose_device_has_yet_to_answer_a_restarted_gateway() {
    let mut rig = Rig::new();
    rig.restart();
    rig.lost.insert(rig.line.actuator_named("R01-P404").unwrap().0);
    rig.coast(4.0);
    rig.force("R01-LT404", 80.0);
    rig.run(1.0);
    rig.lost.clear();
    rig.run(1.0);
    assert_eq!(shown(&rig, "R01-P404"), (0.0, Tripped, Some("stopped by the safe state")));
}

#[test]
fn a_trip_that_died_unsaved_with_its_holder_and_its_gateway_still_stands() {
    let mut rig = Rig::new();
    rig.loses_saves = true;
    flood_the_sump(&mut rig, 0.1);
    rig.loses_saves = false;
    rig.restart();
    rig.run(10.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Tripped, Some("found stopped when its device came back")));
}

#[test]
fn a_trip_outlasts_lost_saves_and_an_older_order_that_arrives_late() {
    let mut rig = Rig::new();
    rig.loses_saves = true;
    flood_the_sump(&mut rig, 0.1);
    rig.write_issued(rig.id("R01-XV405.TRIP"), 0.0, 0.1);
    rig.run(0.1);
    rig.write_issued(rig.id("R01-XV405.CMD"), 1.0, 0.2);
    rig.run(10.0);
    assert_eq!(rig.output(VALVE), 0.0);
    rig.loses_saves = false;
    rig.run(3.0);
    assert_eq!(shown(&rig, VALVE), (0.0, Tripped, Some("LT404 > 95")));
    let batches = rig.batches;
    rig.run(10.0);
    assert_eq!(rig.batches, batches, "it went on asking for what was saved");
}

#[test]
fn dosing_is_interlocked_while_the_agitator_is_still_or_in_doubt() {
    let mut rig = Rig::new();
    let pump = rig.line.actuator_named("R01-DP401").unwrap().0;
    for (amperes, interlocked) in [(0.0, vec![pump]), (30.0, vec![]), (f32::NAN, vec![pump])] {
        rig.force("R01-IT206", amperes);
        rig.run(0.1);
        assert_eq!(rig.last[0].interlocked, interlocked);
    }
}

#[test]
fn a_pump_in_automatic_whose_trip_died_unsaved_does_not_start_again() {
    for level_before in [75.0, 40.0] {
        let mut rig = Rig::new();
        rig.force("R01-LT404", level_before);
        rig.run(1.0);
        rig.loses_saves = true;
        rig.force("R01-LT404", 2.0);
        rig.run(0.1);
        rig.loses_saves = false;
        rig.force("R01-LT404", 40.0);
        rig.take_over();
        rig.run(1.0);
        rig.force("R01-LT404", 75.0);
        rig.run(1.0);
        assert_eq!(shown(&rig, "R01-P404"), (0.0, Tripped, Some("LT404 < 5")));

        rig.set("R01-P404.TRIP", 0.0);
        rig.set("R01-P404.CMD", 2.0);
        rig.run(0.1);
        rig.take_over();
        rig.run(1.0);
        assert_eq!(shown(&rig, "R01-P404"), (100.0, Running, None));
    }
}

#[test]
fn a_reading_that_is_shown_as_its_limit_is_equal_to_it_and_neither_above_nor_below() {
    // In 32 bits the first is a little less than that decimal, and the second a little more.
    for reading in [21.3, 21.7] {
        for (sign, holds) in [("=", true), ("!=", false), (">", false), ("<", false)] {
            let mut rig = Rig::unit(&format!(
                "actuators = [{{ name = 'M', safe = 0 }}, {{ name = 'A', safe = 0 }}]
                motors = [{{ actuator = 'M', interlocks = ['S1 {sign} {reading}'] }},
                    {{ actuator = 'A', command = 'auto', auto = {{ pv = 'S1', start = {reading}, stop = 60 }} }}]"
            ));
            rig.force("T-S1", reading);
            rig.set("T-M.CMD", 1.0);
            rig.run(0.2);
            let is_blocked = !rig.panel().motor(&rig.line.motors[0]).blocked_by.is_empty();
            assert_eq!((rig.output("T-M") == 0.0, is_blocked), (holds, holds), "{sign} {reading}");
            assert_eq!(rig.output("T-A"), 100.0, "{reading} is its threshold");
        }
    }
}

#[test]
fn only_an_order_starts_a_motor_that_a_new_line_finds_in_its_safe_state() {
    let mut rig = Rig::unit_found_safe(
        "actuators = [{ name = 'M{1..2}', safe = 0 }]
        motors = [{ actuator = 'M1' }, { actuator = 'M2', command = 'run' }]",
    );
    rig.set_together(&[("T-M1.TRIP", 0.0), ("T-M1.CMD", 1.0)], 0.0);
    rig.run(0.5);
    assert_eq!(rig.outputs(), [100.0, 0.0]);
    assert_eq!((rig.get("T-M1.TRIP"), rig.get("T-M2.TRIP")), (0.0, 2.0));
}

#[test]
fn a_first_out_tells_a_bad_reading_from_a_met_condition_and_follows_its_interlock_through_revisions()
 {
    let unit = |interlocks: &str| {
        Rig::unit(&format!(
            "actuators = [{{ name = 'M', safe = 0 }}]\nmotors = [{{ actuator = 'M', interlocks = [{interlocks}] }}]"
        ))
    };
    let causes =
        [(90.0, "S1 > 80", 10.0), (f32::NAN, "a bad reading in the interlock S1 > 80", 50.0)];
    for (reading, cause, code) in causes {
        let mut rig = unit("'S1 > 80'");
        rig.set("T-M.CMD", 1.0);
        rig.run(1.0);
        rig.force("T-S1", reading);
        rig.run(3.0);
        assert_eq!((shown(&rig, "T-M"), rig.get("T-M.TRIP")), ((0.0, Tripped, Some(cause)), code));

        rig.revise(unit("'S2 > 99', 'S1 > 80'").line);
        rig.run(1.0);
        assert_eq!((shown(&rig, "T-M").2, rig.get("T-M.TRIP")), (Some(cause), code + 1.0));

        rig.revise(unit("'S2 > 99', 'S2 > 98'").line);
        rig.run(1.0);
        let former = Some("an interlock that a revision has changed or removed");
        assert_eq!(shown(&rig, "T-M"), (0.0, Tripped, former));
    }
}

#[test]
fn a_motor_that_is_reset_and_trips_again_in_one_step_is_noted_twice() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'M', safe = 0 }]\nmotors = [{ actuator = 'M', interlocks = ['S1 > 80'] }]",
    );
    rig.force("T-S1", 90.0);
    for _ in 0..2 {
        rig.set_together(&[("T-M.TRIP", 0.0), ("T-M.CMD", 1.0)], 0.0);
        rig.run(1.0);
    }
    let noted = Vec::from_iter(rig.entries.iter().map(|it| (&*it.wording.text, it.state)));
    assert_eq!(noted, [("T-M has tripped: S1 > 80", 0); 2]);
}
