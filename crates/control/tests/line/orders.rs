//! Each start has a fresh order of its own, a saved stop is never undone, and only a loop that was in
//! manual obeys `.MAN`.

use baton_control::AlarmState::{Shelved, Unacknowledged};

use crate::rig::Rig;

const CMD: &str = "T-M.CMD";
const TRIP: &str = "T-M.TRIP";

/// It runs, and the safe state leaves it running.
const MIXER: &str = "actuators = [{ name = 'M', safe = 'hold', rest = 100 }]
    motors = [{ actuator = 'M', command = 'run', permissives = ['S2 < 80'], interlocks = ['S3 > 80'] }]";
/// It is idle, between its thresholds.
const PUMP: &str = "actuators = [{ name = 'M', safe = 'hold' }]
    motors = [{ actuator = 'M', command = 'auto', auto = { pv = 'S1', start = 80, stop = 30 }, interlocks = ['S3 > 80'] }]";
const VALVE: &str = "actuators = [{ name = 'V', safe = 'hold', rest = 40 }]
    loops = [{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1 }]";

/// With the state kept by the gateway, kept by the holder, and lost.
const RETURNS: [fn(&mut Rig); 3] = [Rig::take_over, Rig::restart_gateways, Rig::restart];

/// The motor's output, command and trip, a second from now.
fn soon(rig: &mut Rig) -> (f32, f64, f64) {
    rig.run(1.0);
    (rig.output("T-M"), rig.get(CMD), rig.get(TRIP))
}

fn read_for(rig: &mut Rig, sensor: &str, reading: f32, seconds: f64) {
    rig.force(sensor, reading);
    rig.run(seconds);
}

fn tripped(tables: &str) -> Rig {
    let mut rig = Rig::unit(tables);
    read_for(&mut rig, "T-S3", 90.0, 0.1);
    read_for(&mut rig, "T-S3", 50.0, 1.0);
    rig
}

#[test]
fn a_stop_stands_when_the_order_after_it_comes_too_late() {
    for come_back in RETURNS {
        for (tables, command) in [(MIXER, 1.0), (PUMP, 1.0), (PUMP, 2.0)] {
            let mut rig = Rig::unit(tables);
            read_for(&mut rig, "T-S1", 90.0, 1.0);
            rig.set(CMD, 0.0);
            rig.set(CMD, command);
            rig.coast(8.0);
            come_back(&mut rig);
            assert_eq!(soon(&mut rig), (0.0, 0.0, 0.0));
        }
    }
}

#[test]
fn a_lock_out_stands_when_the_reset_after_it_comes_too_late() {
    for come_back in RETURNS {
        let mut rig = Rig::unit(MIXER);
        rig.set(TRIP, 1.0);
        rig.set_together(&[(TRIP, 0.0), (CMD, 1.0)], 0.0);
        rig.coast(8.0);
        come_back(&mut rig);
        assert_eq!(soon(&mut rig), (0.0, 0.0, 1.0));
    }
}

#[test]
fn a_trip_stands_when_its_reset_comes_too_late() {
    for come_back in RETURNS {
        let mut rig = tripped(MIXER);
        rig.set(TRIP, 0.0);
        rig.coast(8.0);
        come_back(&mut rig);
        assert_eq!(soon(&mut rig), (0.0, 0.0, 10.0));
    }
}

#[test]
fn an_unshelving_stands_when_the_shelving_after_it_comes_too_late() {
    for come_back in RETURNS {
        for (writes, state) in [(&[0.0, 1.0][..], Unacknowledged), (&[1.0], Shelved)] {
            let mut rig = Rig::unit("alarms = [{ name = 'A', when = 'S1 > 40', text = 'High' }]");
            rig.set("T-A.SHELVE", 2.0);
            rig.run(1.0);
            for &hours in writes.iter() {
                rig.set("T-A.SHELVE", hours);
            }
            rig.coast(8.0);
            come_back(&mut rig);
            rig.run(1.0);
            assert_eq!(rig.panel().alarms()[0].state, state);
        }
    }
}

#[test]
fn a_late_order_stops_no_motor_that_nobody_stopped() {
    for come_back in RETURNS {
        let mut rig = Rig::unit(MIXER);
        for command in [0.0, 1.0] {
            rig.set(CMD, command);
            rig.run(1.0);
        }
        rig.set_together(&[(TRIP, 0.0), (CMD, 1.0)], 0.0);
        rig.coast(8.0);
        come_back(&mut rig);
        assert_eq!(soon(&mut rig), (100.0, 1.0, 0.0));
    }
}

#[test]
fn a_lock_out_that_is_reset_before_control_sees_it_still_stops_the_motor() {
    let mut rig = Rig::unit(MIXER);
    rig.set(TRIP, 1.0);
    rig.set(TRIP, 0.0);
    assert_eq!(soon(&mut rig), (0.0, 0.0, 0.0));
}

#[test]
fn a_start_that_follows_a_stop_at_once_is_obeyed_if_its_permissive_holds() {
    for cycles_between in [0.0, 0.1] {
        for (pressure, outcome) in [(50.0, (100.0, 1.0, 0.0)), (90.0, (0.0, 0.0, 0.0))] {
            let mut rig = Rig::unit(MIXER);
            read_for(&mut rig, "T-S2", pressure, 1.0);
            rig.set(CMD, 0.0);
            rig.run(cycles_between);
            rig.set_together(&[(CMD, 1.0)], cycles_between);
            assert_eq!(soon(&mut rig), outcome);
        }
    }
}

#[test]
fn an_order_from_before_a_stop_or_a_lock_out_does_not_undo_it() {
    for seen_for_s in [0.0, 0.2] {
        for (point, value, trip) in [(CMD, 0.0, 0.0), (TRIP, 1.0, 1.0)] {
            let mut rig = Rig::unit(MIXER);
            rig.set(point, value);
            rig.run(seen_for_s);
            rig.set_together(&[(TRIP, 0.0), (CMD, 1.0)], seen_for_s + 0.3);
            assert_eq!(soon(&mut rig), (0.0, 0.0, trip));
        }
    }
}

#[test]
fn a_later_halt_stops_a_motor_that_its_order_switched_on() {
    for come_back in RETURNS.into_iter().chain([(|_| ()) as fn(&mut Rig)]) {
        for (point, value, trip) in [(CMD, 0.0, 0.0), (TRIP, 1.0, 1.0)] {
            for halt_s in [0.0, 6.0] {
                let mut rig = Rig::unit(MIXER);
                rig.set(CMD, 0.0);
                rig.run(7.0);
                for _ in 0..2 {
                    rig.set_together(&[(TRIP, 0.0), (CMD, 1.0)], 0.0);
                }
                assert_eq!(soon(&mut rig), (100.0, 1.0, 0.0));
                rig.set_together(&[(point, value)], halt_s);
                come_back(&mut rig);
                assert_eq!(soon(&mut rig), (0.0, 0.0, trip), "{point} {halt_s}");
            }
        }
    }
}

#[test]
fn a_command_from_before_the_reset_starts_nothing() {
    for come_back in [Rig::take_over, Rig::restart] {
        let mut rig = tripped(MIXER);
        come_back(&mut rig);
        rig.set(CMD, 1.0);
        rig.set(TRIP, 0.0);
        assert_eq!(soon(&mut rig), (0.0, 0.0, 0.0));
    }
}

#[test]
fn a_command_with_the_reset_or_after_it_starts_the_motor() {
    let (mut together, mut in_turn) = (tripped(MIXER), tripped(MIXER));
    together.set_together(&[(TRIP, 0.0), (CMD, 1.0)], 0.0);
    in_turn.set(TRIP, 0.0);
    in_turn.set(CMD, 1.0);
    assert_eq!([soon(&mut together), soon(&mut in_turn)], [(100.0, 1.0, 0.0); 2]);
}

#[test]
fn a_second_reset_does_not_take_back_the_command_that_followed_the_first() {
    for gap_s in [0.0, 1.0] {
        let mut rig = tripped(MIXER);
        rig.set_together(&[(TRIP, 0.0), (CMD, 1.0)], 0.0);
        rig.coast(gap_s);
        rig.set(TRIP, 0.0);
        assert_eq!(soon(&mut rig), (100.0, 1.0, 0.0));
    }
}

#[test]
fn a_reset_from_before_the_trip_is_not_that_first_one() {
    let mut rig = Rig::unit(MIXER);
    rig.set(TRIP, 0.0);
    rig.loses_saves = true;
    read_for(&mut rig, "T-S3", 90.0, 0.1);
    read_for(&mut rig, "T-S3", 50.0, 1.0);
    rig.set(CMD, 1.0);
    rig.set(TRIP, 0.0);
    assert_eq!(soon(&mut rig).0, 0.0);
}

#[test]
fn a_start_that_waits_for_a_reading_outlives_neither_its_deadline_nor_its_gateway() {
    let gaps: [(fn(&mut Rig), _); 3] = [
        (|rig| rig.coast(1.0), (100.0, 1.0, 0.0)),
        (|rig| rig.coast(15.0), (0.0, 0.0, 0.0)),
        (Rig::restart_gateways, (0.0, 0.0, 0.0)),
    ];
    for (gap, outcome) in gaps {
        let mut rig = Rig::unit(MIXER);
        rig.set(CMD, 0.0);
        read_for(&mut rig, "T-S2", f32::NAN, 0.4);
        rig.set(CMD, 1.0);
        rig.run(0.4);
        gap(&mut rig);
        rig.force("T-S2", 50.0);
        assert_eq!(soon(&mut rig), outcome);
    }
}

#[test]
fn a_pump_in_automatic_that_is_found_off_trips() {
    for come_back in RETURNS {
        for level in [90.0, 50.0] {
            let mut rig = Rig::unit(PUMP);
            read_for(&mut rig, "T-S1", 90.0, 1.0);
            read_for(&mut rig, "T-S1", level, 1.0);
            rig.find("T-M", 0.0);
            come_back(&mut rig);
            assert_eq!(soon(&mut rig), (0.0, 0.0, 3.0));
        }
    }
}

#[test]
fn a_pump_whose_start_and_trip_were_never_saved_trips_at_its_first_reading() {
    for first_reading in [90.0, f32::NAN] {
        let mut rig = Rig::unit(PUMP);
        rig.loses_saves = true;
        read_for(&mut rig, "T-S1", 90.0, 1.0);
        read_for(&mut rig, "T-S3", 90.0, 0.1);
        rig.force("T-S3", 50.0);
        rig.loses_saves = false;
        rig.restart();
        read_for(&mut rig, "T-S1", first_reading, 0.5);
        rig.force("T-S1", 90.0);
        assert_eq!(soon(&mut rig), (0.0, 0.0, 10.0), "the log has its first cause");
    }
}

#[test]
fn a_pump_that_was_switched_off_before_any_trip_could_be_logged_trips_at_its_first_reading() {
    for first_reading in [90.0, f32::NAN] {
        let mut rig = Rig::unit(PUMP);
        rig.loses_saves = true;
        read_for(&mut rig, "T-S1", 90.0, 1.0);
        rig.find("T-M", 0.0);
        rig.loses_saves = false;
        rig.restart();
        read_for(&mut rig, "T-S1", first_reading, 0.5);
        rig.force("T-S1", 90.0);
        assert_eq!(soon(&mut rig), (0.0, 0.0, 3.0));
    }
}

#[test]
fn a_pump_that_tripped_while_idle_stays_tripped_though_that_was_never_saved() {
    let mut rig = Rig::unit(PUMP);
    rig.loses_saves = true;
    read_for(&mut rig, "T-S3", 90.0, 0.1);
    read_for(&mut rig, "T-S3", 50.0, 1.0);
    rig.loses_saves = false;
    rig.restart();
    rig.run(1.0);
    read_for(&mut rig, "T-S1", 90.0, 1.0);
    assert!(rig.output("T-M") == 0.0, "it started");
}

#[test]
fn with_its_gateways_log_lost_too_an_idle_pump_trips_and_a_running_one_runs_on() {
    for (level, expected) in [(50.0, (0.0, 0.0, 3.0)), (90.0, (100.0, 2.0, 0.0))] {
        let mut rig = Rig::unit(PUMP);
        read_for(&mut rig, "T-S1", level, 1.0);
        rig.lose_logs();
        rig.restart();
        rig.run(1.0);
        rig.force("T-S1", 90.0);
        assert_eq!(soon(&mut rig), expected);
    }
}

#[test]
fn a_pump_that_was_idle_stays_in_automatic() {
    for come_back in RETURNS {
        let mut rig = Rig::unit(PUMP);
        read_for(&mut rig, "T-S1", 90.0, 1.0);
        read_for(&mut rig, "T-S1", 20.0, 1.0);
        come_back(&mut rig);
        read_for(&mut rig, "T-S1", 50.0, 1.0);
        rig.force("T-S1", 90.0);
        assert_eq!(soon(&mut rig), (100.0, 2.0, 0.0));
    }
}

#[test]
fn a_manual_move_from_before_the_loop_went_to_manual_moves_nothing() {
    let go_to_manual: [fn(&mut Rig); 2] =
        [|rig| rig.set("T-C.MODE", 0.0), |rig| rig.force("T-S1", f32::NAN)];
    for come_back in [Rig::take_over, Rig::restart] {
        for go_to_manual in go_to_manual {
            let mut rig = Rig::unit(VALVE);
            come_back(&mut rig);
            rig.set("T-C.MAN", 100.0);
            go_to_manual(&mut rig);
            rig.run(1.0);
            assert_eq!(rig.output("T-V"), 40.0);
        }
    }
}

#[test]
fn a_manual_move_that_was_slow_to_be_saved_is_judged_by_when_it_was_given() {
    for (ago_s, output) in [(0.8, 40.0), (0.4, 100.0)] {
        let mut rig = Rig::unit(VALVE);
        rig.set("T-C.MODE", 0.0);
        rig.run(0.5);
        rig.set_together(&[("T-C.MAN", 100.0)], ago_s);
        rig.run(0.1);
        assert_eq!(rig.output("T-V"), output);
    }
}

#[test]
fn one_write_can_both_go_to_manual_and_move_the_output() {
    let mut rig = Rig::unit(VALVE);
    rig.set_together(&[("T-C.MODE", 0.0), ("T-C.MAN", 100.0)], 0.0);
    rig.run(0.1);
    assert_eq!(rig.output("T-V"), 100.0);
}

#[test]
fn going_to_manual_twice_does_not_take_back_the_move_in_between() {
    let mut rig = Rig::unit(VALVE);
    for (point, value) in [("T-C.MODE", 0.0), ("T-C.MAN", 100.0), ("T-C.MODE", 0.0)] {
        rig.set(point, value);
    }
    rig.run(0.1);
    assert_eq!(rig.output("T-V"), 100.0);
}
