//! Racks that acknowledge a write, and have the output elsewhere.

use std::time::Instant;

use super::*;

/// Longer than an output may stand still before it is stuck, and than a stop may take to show.
const LONG: Duration = Duration::from_millis(2_500);

/// A dose whose register counts tenths of a percent up to 25, beside a valve that is always written.
fn dosing(safe: f32, rest: f32) -> Rig {
    let mut rig = Rig::altered(&[Kind::Dose, Kind::Loop], AMPLE, |line| {
        (line.actuators[0].safe, line.actuators[0].rest) = (Some(safe), rest);
        line.gateways[0].devices[0].outputs[0].1.raw = [0.0, 1000.0];
    });
    for _ in 0..2 {
        rig.command(&[rest, 0.0]);
    }
    rig
}

#[test]
fn a_dose_is_written_once_whatever_its_value_and_wherever_its_device_puts_it() {
    // To its safe value, of less than a device's rounding, and throttled.
    for (safe, value, put_at) in
        [(20.0, 20.0, 200), (20.0, 20.0, 0), (0.0, 0.4, 0), (0.0, 20.0, 50)]
    {
        let mut rig = dosing(safe, 0.0);
        for _ in 0..2 {
            rig.command(&[value, 0.0]);
        }
        rig.rack().put(0, put_at);
        let written = writes(&rig.command(&[value, 0.0]));
        assert!(!written.iter().any(|it| it.contains(&0)), "{value}% is written again");
        if put_at == 0 {
            assert!(until_found(&mut rig.io)[0].has_moved, "the end of {value}% is not told");
        }
    }
}

#[test]
fn a_dose_does_not_count_as_open_while_its_device_throttles_it() {
    for is_let_go in [true, false] {
        let (mut rig, began) = (dosing(0.0, 0.0), Instant::now());
        for _ in 0..2 {
            rig.command(&[20.0, 0.0]);
        }
        let opening = rig.io.last_move(0).unwrap();
        rig.rack().put(0, 50);
        let throttled = Duration::from_millis(300);
        rig.command(&[20.0, 0.0]);
        thread::sleep(throttled);
        if is_let_go {
            rig.rack().put(0, 200);
            rig.command(&[20.0, 0.0]);
        }
        let lasted = known_to_have_lasted(opening, rig.end_the_dose());
        assert!(lasted + throttled <= began.elapsed(), "it counts in full");
    }
}

/// The gateway hears the same from a sound rack, so it can give no other answer.
#[test]
fn a_dose_counts_as_open_while_its_device_shuts_it_between_two_readings() {
    const SHUT: Duration = Duration::from_millis(300);
    let [sound, shut] = [200, 0].map(|between_readings| {
        let mut rig = dosing(0.0, 0.0);
        for _ in 0..2 {
            rig.command(&[20.0, 0.0]);
        }
        let opening = rig.io.last_move(0).unwrap();
        rig.rack().put(0, between_readings);
        thread::sleep(SHUT);
        rig.rack().put(0, 200);
        rig.command(&[20.0, 0.0]);
        known_to_have_lasted(opening, rig.end_the_dose())
    });
    assert!(sound > SHUT / 2);
    // Limit: a-device-can-fool-its-readings
    assert!(shut > SHUT / 2, "what happened between two readings was seen");
}

#[test]
fn the_end_of_a_dose_of_less_than_a_devices_rounding_is_told_only_once_it_shows() {
    let mut rig = dosing(0.0, 0.0);
    for _ in 0..2 {
        rig.command(&[0.4, 0.0]);
    }
    rig.rack().held.push(0);
    for _ in 0..2 {
        rig.command(&[0.0, 0.0]);
    }
    assert_eq!(rig.io.last_move(0), None, "it is taken to have ended");
    rig.rack().held.clear();
    for _ in 0..2 {
        rig.command(&[0.0, 0.0]);
    }
    assert!(rig.io.last_move(0).is_some());
}

#[test]
fn a_dosing_valve_that_is_found_open_in_the_safe_state_is_put_right() {
    let mut rig = dosing(0.0, 10.0);
    rig.io.retreat(&[(0, 0.0)]);
    for _ in 0..2 {
        rig.command(&[0.0, 0.0]);
    }
    rig.rack().put(0, 200);
    rig.command(&[0.0, 0.0]);
    assert_eq!(rig.rack().value(0), 0);
}

/// The second valve is in a block of its own, which no command reads. With no age allowed
/// to readings, there is never time to spare for that.
#[test]
fn a_valve_that_does_not_follow_its_writes_is_a_fault_and_stays_in_reach() {
    thread::scope(|scope| {
        let first = [[0.0, 0.0], [30.0, 60.0]].map(|outputs| (0, outputs, AMPLE));
        let second = [AMPLE, Duration::ZERO].map(|age| (2, [60.0, 30.0], age));
        for (held, outputs, max_input_age) in first.into_iter().chain(second) {
            scope.spawn(move || {
                let mut rig = Rig::altered(&[Kind::Loop; 2], Duration::ZERO, |line| {
                    line.gateways[0].devices[0].outputs[1].1.address = 2;
                    line.timing.max_input_age = max_input_age;
                });
                rig.command(&[60.0, 60.0]);
                rig.rack().held.push(held);
                let command_until = |rig: &mut Rig, faults: &[_]| {
                    until(|| {
                        rig.command(&outputs);
                        rig.io.scan(&mut Vec::new());
                        assert!(rig.io.devices[0].report.lost.is_empty(), "its loop is frozen");
                        rig.io.faults() == faults
                    });
                };
                command_until(&mut rig, &[("rack".into(), DeviceFault::RefusesWrites)]);
                rig.rack().held.clear();
                command_until(&mut rig, &[]);
            });
        }
    });
}

#[test]
fn no_leg_of_a_split_range_is_faulty_for_a_lower_limit_or_for_being_slow() {
    let mut rig = Rig::altered(&[Kind::Loop, Kind::Motor, Kind::Loop], Duration::ZERO, |line| {
        let Target::Legs(legs) = &mut line.loops[0].target else { unreachable!() };
        legs.push(Leg { actuator: ActuatorId(1), ..legs[0] });
    });
    rig.command(&[60.0, 60.0, 90.0]);
    rig.rack().held = vec![1, 2];
    rig.rack().put(1, 3);
    let began = Instant::now();
    while began.elapsed() < LONG {
        let moved_at = began.elapsed();
        rig.rack().put(2, 90 - 5 * moved_at.as_secs() as u16);
        rig.command(&[60.0, 0.0, 10.0]);
        rig.io.scan(&mut Vec::new());
        // If this thread has been held up, the valve has stood still meanwhile.
        if began.elapsed() > Duration::from_secs(moved_at.as_secs() + 2) {
            break;
        }
        assert_eq!(rig.io.faults(), []);
    }
}

#[test]
fn a_dose_that_reads_back_a_coarse_step_from_its_value_counts_as_open() {
    for (value, put_at, counts) in
        [(20.9, 200, true), (24.9, 234, true), (24.9, 225, false), (5.0, 40, false)]
    {
        let mut rig = dosing(0.0, 0.0);
        rig.rack().held.push(0);
        rig.rack().put(0, put_at);
        rig.command(&[value, 0.0]);
        let opening = rig.io.last_move(0).unwrap();
        rig.command(&[value, 0.0]);
        rig.rack().held.clear();
        let has_lasted = rig.end_the_dose().earliest != opening.latest;
        assert_eq!(has_lasted, counts, "{value}% that reads as {put_at} tenths");
    }
}

/// The write that was given up says "shut", and lands once the dose has opened.
#[test]
fn a_dose_that_a_late_write_shuts_is_not_opened_again_however_small_it_is() {
    for (value, steps) in [(2.0, 200), (0.15, 15), (0.07, 7), (0.01, 1)] {
        for is_shut in [true, false] {
            let mut rig = Rig::altered(&[Kind::Dose, Kind::Loop], AMPLE, |line| {
                line.gateways[0].devices[0].outputs[0].1.raw = [0.0, 10_000.0];
            });
            for _ in 0..2 {
                rig.command(&[0.0, 40.0]);
            }
            for _ in 0..2 {
                rig.command(&[value, 41.0]);
            }
            let opening = rig.io.last_move(0).unwrap();
            assert_eq!(rig.rack().value(0), steps);
            if is_shut {
                rig.rack().put(0, 0);
            }
            rig.command(&[value, 42.0]);
            if is_shut {
                assert_eq!(rig.rack().value(0), 0, "{value}% has opened again");
                assert!(until_found(&mut rig.io)[0].has_moved, "the end of {value}% is not told");
            } else {
                assert_ne!(rig.end_the_dose().earliest, opening.latest, "{value}% has not run");
            }
        }
    }
}
