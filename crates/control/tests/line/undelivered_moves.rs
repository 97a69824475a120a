//! A move by hand outlasts the gateway that knew of it. The next one only finds the valve elsewhere.

use crate::rig::Rig;

/// A valve that has stood at 60% for long.
fn by_hand(safe: &str) -> Rig {
    let mut rig = Rig::unit(&format!(
        "actuators = [{{ name = 'V', safe = {safe} }}]
         loops = [{{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, mode = 'manual' }}]"
    ));
    rig.set("T-C.MAN", 60.0);
    rig.run(10.0);
    assert_eq!(rig.output("T-V"), 60.0);
    rig
}

fn order_while_it_is_lost(rig: &mut Rig, output: f64) {
    rig.lose("T-V", true);
    rig.run(0.3);
    rig.set("T-C.MAN", output);
    rig.run(0.2);
}

fn after_its_return_at(rig: &mut Rig, found: f32) -> f32 {
    rig.lose("T-V", false);
    rig.find("T-V", found);
    rig.run(0.5);
    rig.output("T-V")
}

#[test]
fn a_move_for_a_lost_device_stands_until_its_deadline_and_for_good_if_it_is_toward_safe() {
    for (safe, ordered, found, after_a_long_outage) in [
        ("0", 65.0, 5.0, 5.0),
        ("0", 10.0, 95.0, 10.0),
        ("100", 55.0, 95.0, 95.0),
        ("'hold'", 65.0, 5.0, 5.0),
        ("'hold'", 10.0, 60.0, 60.0),
    ] {
        let stands = [4.0, 6.0].map(|outage_s| {
            let mut rig = by_hand(safe);
            order_while_it_is_lost(&mut rig, ordered.into());
            rig.run(outage_s);
            after_its_return_at(&mut rig, found)
        });
        assert_eq!(stands, [ordered, after_a_long_outage], "safe = {safe}");
    }
}

/// A device that misses a request and answers the next is read back, though no scan has it out of reach.
#[test]
fn a_move_outlasts_every_read_back_from_before_its_delivery() {
    for (ordered, was_lost) in [(20.0, true), (90.0, true), (20.0, false), (90.0, false)] {
        let mut rig = by_hand("0");
        rig.lose("T-V", was_lost);
        rig.set("T-C.MAN", ordered.into());
        rig.run(0.2);
        for _ in 0..3 {
            assert_eq!(after_its_return_at(&mut rig, 60.0), ordered, "lost: {was_lost}");
        }
    }
}

#[test]
fn a_device_that_stays_in_reach_and_keeps_another_position_is_believed_in_the_end() {
    let mut rig = by_hand("0");
    order_while_it_is_lost(&mut rig, 10.0);
    let stands = [(); 6].map(|()| after_its_return_at(&mut rig, 25.0));
    assert_eq!((stands[0], stands[5]), (10.0, 25.0));
}

#[test]
fn it_opens_no_valve_that_a_watchdog_may_have_shut() {
    let mut rig = by_hand("0");
    order_while_it_is_lost(&mut rig, 65.0);
    assert_eq!(after_its_return_at(&mut rig, 0.0), 0.0);
}

#[test]
fn a_device_that_had_no_order_stays_where_it_is_found() {
    let mut rig = by_hand("0");
    rig.lose("T-V", true);
    rig.run(0.5);
    assert_eq!(after_its_return_at(&mut rig, 30.0), 30.0);
}

#[test]
fn only_a_move_toward_safe_outlasts_a_gateway_that_dies_before_writing_it() {
    let stands = [0.0, 90.0].map(|ordered| {
        let mut rig = by_hand("0");
        rig.set("T-C.MAN", ordered);
        rig.run(0.1);
        rig.power_off_gateways(1.5);
        after_its_return_at(&mut rig, 60.0)
    });
    assert_eq!(stands, [0.0, 60.0]);
}

#[test]
fn so_does_one_that_is_saved_as_its_gateway_restarts() {
    for outage_s in [1.5, 60.0] {
        let mut rig = by_hand("0");
        rig.set("T-C.MAN", 0.0);
        rig.power_off_gateways(outage_s);
        assert_eq!(after_its_return_at(&mut rig, 60.0), 0.0, "it stays open");
        assert_eq!(outcome(&mut rig), (0.0, 0.0, false));
    }
}

/// Once all has settled: the valve, `.MAN`, and whether there is an alarm.
fn outcome(rig: &mut Rig) -> (f32, f64, bool) {
    rig.run(3.0);
    (rig.output("T-V"), rig.get("T-C.MAN"), rig.last[0].dropped_moves.iter().next().is_some())
}

#[test]
fn a_late_move_counts_toward_safe_and_is_otherwise_taken_back_with_an_alarm() {
    for (safe, ordered, expected) in [
        ("0", 9.0, (9.0, 9.0, false)),
        ("0", 90.0, (60.0, 60.0, true)),
        ("100", 9.0, (60.0, 60.0, true)),
        ("'hold'", 9.0, (60.0, 60.0, true)),
    ] {
        let mut rig = by_hand(safe);
        rig.write_issued(rig.id("T-C.MAN"), ordered, 6.0);
        assert_eq!(outcome(&mut rig), expected, "safe = {safe}");
    }
}

#[test]
fn a_move_that_cannot_be_dated_is_taken_back_even_toward_safe() {
    let mut rig = by_hand("0");
    rig.merge("T-C.MAN", 0.0);
    assert_eq!(outcome(&mut rig), (60.0, 60.0, true));
}

#[test]
fn a_move_that_is_saved_as_control_loses_its_memory_is_made_toward_safe_or_else_taken_back() {
    for (ordered, found, expected) in [
        (0.0, 60.0, (0.0, 0.0, false)),
        (20.0, 60.0, (20.0, 20.0, false)),
        (90.0, 60.0, (60.0, 60.0, true)),
        (20.0, 20.0, (20.0, 20.0, false)),
        (20.4, 20.0, (20.0, 20.4, false)),
        (20.0, 0.0, (0.0, 20.0, false)),
    ] {
        for lost_for_s in [0.0, 0.5, 30.0] {
            let mut rig = by_hand("0");
            rig.set("T-C.MAN", ordered);
            if lost_for_s > 0.0 {
                rig.lose("T-V", true);
                rig.find("T-V", 0.0);
                rig.restart();
                rig.run(lost_for_s);
                after_its_return_at(&mut rig, found);
            } else {
                rig.find("T-V", found);
                rig.restart();
            }
            assert_eq!(outcome(&mut rig), expected, "{ordered} at {found}, after {lost_for_s} s");
        }
    }
}

#[test]
fn a_move_of_a_blind_loop_that_is_lost_with_the_memory_raises_the_alarm_until_the_loop_controls() {
    for (is_made, is_blind, has_alarm) in
        [(false, true, true), (true, true, false), (false, false, false)]
    {
        let mut rig = by_hand("0");
        rig.set("T-C.MODE", 1.0);
        rig.force("T-S1", f32::NAN);
        rig.run(3.0);
        rig.set("T-C.MAN", 5.0);
        rig.run(if is_made { 1.0 } else { 0.0 });
        rig.restart();
        rig.run(0.5);
        if !is_blind {
            rig.force("T-S1", 50.0);
        }
        let (valve, point, alarm) = outcome(&mut rig);
        assert_eq!((valve, alarm), (if is_made { 5.0 } else { 60.0 }, has_alarm));
        assert_eq!(point, if has_alarm { 60.0 } else { 5.0 });
        rig.force("T-S1", 50.0);
        assert!(!outcome(&mut rig).2);
    }
}

#[test]
fn so_does_a_move_of_an_outer_loop() {
    for (ordered, has_alarm) in [(5.0, true), (50.0, false)] {
        let mut rig = Rig::unit(
            "actuators = [{ name = 'V', safe = 0 }]
             loops = [{ name = 'C', pv = 'S2', cascade = 'I', setpoint = 50, gain = 1, mode = 'manual' },
                      { name = 'I', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, integral_s = 10 }]",
        );
        rig.set("T-C.MAN", 50.0);
        rig.run(10.0);
        rig.find("T-V", 60.0);
        rig.run(3.0);
        rig.set("T-C.MAN", ordered);
        rig.restart();
        assert_eq!(outcome(&mut rig), (60.0, 50.0, has_alarm));
    }
}

#[test]
fn an_old_move_undoes_no_later_opening_after_a_loss_of_memory() {
    let openings: [fn(&mut Rig); 2] = [
        |rig| rig.find("T-V", 90.0),
        |rig| {
            rig.force("T-S2", 99.0);
            rig.run(1.0);
            rig.force("T-S2", 50.0);
        },
    ];
    for open in openings {
        let mut rig = Rig::unit(
            "actuators = [{ name = 'V', safe = 0 }]
             loops = [{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, mode = 'manual', \
             track = { when = ['S2 > 80'], output = 90 } }]",
        );
        rig.set("T-C.MAN", 10.0);
        rig.run(10.0);
        open(&mut rig);
        rig.run(1.0);
        rig.restart();
        assert_eq!(outcome(&mut rig), (90.0, 90.0, false));
    }
}

#[test]
fn a_move_from_before_the_loop_was_last_put_in_manual_raises_no_alarm_then() {
    let mut rig = by_hand("0");
    for mode in [1.0, 0.0] {
        rig.set("T-C.MODE", mode);
        rig.run(1.0);
    }
    rig.find("T-V", 30.0);
    rig.restart();
    assert_eq!(outcome(&mut rig), (30.0, 60.0, false));
}

#[test]
fn a_late_move_does_not_undo_a_later_latch_across_a_restart() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'V', safe = 0 }]
         loops = [{ name = 'C', pv = 'S1', actuator = 'V', setpoint = 50, gain = 1, mode = 'manual', \
         latch = true, track = { when = ['S2 > 80'], output = 90 } }]",
    );
    rig.run(10.0);
    let before_the_latch = rig.date();
    for reading in [99.0, 50.0] {
        rig.force("T-S2", reading);
        rig.run(1.0);
    }
    rig.merge_dated("T-C.MAN", 0.0, Some(before_the_latch));
    rig.power_off_gateways(1.5);
    assert_eq!(outcome(&mut rig), (90.0, 90.0, true));
}

#[test]
fn the_alarm_for_an_opening_that_was_dropped_stands_until_the_next_move_or_mode() {
    for (point, value) in [("T-C.MAN", 65.0), ("T-C.MODE", 1.0)] {
        let mut rig = by_hand("0");
        order_while_it_is_lost(&mut rig, 65.0);
        after_its_return_at(&mut rig, 0.0);
        assert_eq!(outcome(&mut rig), (0.0, 0.0, true));
        rig.take_over();
        assert_eq!(outcome(&mut rig), (0.0, 0.0, true));
        rig.set(point, value);
        assert!(!outcome(&mut rig).2, "{point}");
    }
}

/// A device is lost and comes back where it was or where its watchdog has put it, and a gateway restarts.
#[test]
fn whatever_befalls_a_move_it_ends_at_its_valve_or_in_an_alarm() {
    for case in 0..2 * 2 * 3 * 3 * 4_usize {
        let (is_lost, restarts) = (case % 2 == 1, case / 2 % 2 == 1);
        let ordered = [0.0, 20.0, 90.0][case / 4 % 3];
        let found = [0.0, 40.0, 60.0][case / 12 % 3];
        let (late_s, runs_s) = [(0.0, 0.0), (0.0, 0.3), (0.0, 1.5), (6.0, 0.3)][case / 36];
        let mut rig = by_hand("0");
        rig.lose("T-V", is_lost);
        rig.write_issued(rig.id("T-C.MAN"), ordered, late_s);
        rig.run(runs_s);
        if restarts {
            rig.power_off_gateways(1.5);
        }
        after_its_return_at(&mut rig, found);
        let (valve, point, has_alarm) = outcome(&mut rig);
        assert_eq!([f64::from(valve) != ordered, point != ordered], [has_alarm; 2], "case {case}");
        assert!(
            f64::from(valve) <= ordered,
            "case {case}: the valve is further open than its last move"
        );
    }
}

#[test]
fn an_opening_that_finds_its_valve_still_shut_is_made_again_unless_a_watchdog_has_had_time() {
    for (outage_s, expected) in [(1.0, (65.0, 65.0, false)), (2.0, (0.0, 0.0, true))] {
        let mut rig = by_hand("0");
        rig.set("T-C.MAN", 0.0);
        rig.run(3.0);
        order_while_it_is_lost(&mut rig, 65.0);
        rig.run(outage_s);
        after_its_return_at(&mut rig, 0.0);
        assert_eq!(outcome(&mut rig), expected);
    }
}

#[test]
fn a_start_outlasts_the_first_reading_of_a_device_that_was_silent_as_control_began() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'M{1..2}', safe = 0 }]
         motors = [{ actuator = 'M1' }, { actuator = 'M2' }]",
    );
    rig.set("T-M2.CMD", 1.0);
    rig.run(10.0);
    for motor in ["T-M1", "T-M2"] {
        rig.lose(motor, true);
    }
    rig.restart();
    rig.run(0.5);
    rig.set("T-M1.CMD", 1.0);
    rig.run(0.5);
    for motor in ["T-M1", "T-M2"] {
        rig.lose(motor, false);
    }
    rig.go_safe(baton_model::GatewayId(0));
    rig.run(0.5);
    assert_eq!(rig.outputs(), [100.0, 0.0]);
    assert_eq!((rig.get("T-M1.TRIP"), rig.get("T-M2.TRIP")), (0.0, 2.0));
}
