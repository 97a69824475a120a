//! The example's first gateway: a valve at position 0 and a dosing pump at 1, both safe at 0.

use baton_model::{ActionId, ActuatorId, BootId, Stamp};

use super::*;

fn at(millis: u64) -> LocalTime {
    LocalTime::default() + Duration::from_millis(millis)
}

fn valve(value: f32, has_moved: bool) -> [Found; 1] {
    [Found { position: 0, value, has_moved, is_inherited: false }]
}

/// Control has had its valve at `value` since time 0.
fn driven(value: f32) -> Actuators {
    let mut actuators = Actuators::new(&baton_model::example(3), GatewayId(0), &[50.0, 0.0], at(0));
    actuators.command(at(0), at(0), vec![value, 0.0], Vec::new(), &[]);
    actuators
}

/// A dose of 80% is accepted at time 0.
fn dosing(millis: u64) -> Actuators {
    let (id, stamp) = (ActionId("dose".into()), Stamp::new(BootId(1), at(0)));
    let duration = Duration::from_millis(millis);
    let mut actuators = driven(50.0);
    let dose = Action { id, actuator: ActuatorId(1), value: 80.0, duration, stamp };
    actuators.start_action(at(0), 1, dose);
    actuators
}

impl Actuators {
    fn pump_moved(&mut self, value: f32, earliest: u64, latest: u64) {
        self.note_moves(true, |_| {
            Some(Move { value, earliest: at(earliest), latest: at(latest), stray: None })
        });
    }

    fn verdict(&mut self, now: u64) -> Option<(u128, Option<Cut>)> {
        self.take_ended(at(now)).pop().map(|ended| (ended.ran.as_millis(), ended.cut))
    }
}

/// A watchdog that trips just ahead of a write to the valve leaves the same.
#[test]
fn a_pump_that_is_stopped_at_its_device_does_not_shut_the_valve_beside_it() {
    let (mut actuators, pump) = (dosing(1_000), Found { position: 1, ..valve(0.0, true)[0] });
    actuators.find(at(100), &[valve(50.0, false)[0], pump]);
    assert_eq!((actuators.each[0].commanded, actuators.each[0].was_safe), (50.0, false));
}

#[test]
fn control_is_told_how_late_the_safe_state_came_after_a_stall() {
    for (now, lateness) in [(3_010, None), (11_000, Some(Duration::from_secs(8)))] {
        let mut actuators = driven(50.0);
        actuators.fall_safe(at(now)).unwrap();
        assert_eq!(actuators.readback().unwrap().lateness(2), lateness);
    }
}

#[test]
fn a_dose_is_done_only_if_its_device_has_acknowledged_it() {
    let mut actuators = dosing(20);
    actuators.pump_moved(0.0, 0, 0);
    assert_eq!(actuators.end_actions(at(20)), [(1, 0.0)]);
    assert_eq!(actuators.verdict(20), Some((0, Some(Cut::DeviceLost))));
}

#[test]
fn a_dose_that_ends_with_its_opening_in_flight_keeps_its_pump_until_that_is_shut() {
    let mut actuators = dosing(20);
    assert_eq!(actuators.end_actions(at(20)), [(1, 0.0)]);
    let at_rest = Move { value: 0.0, earliest: at(0), latest: at(0), stray: None };
    actuators.note_moves(false, |_| Some(at_rest));
    assert_eq!(actuators.verdict(20), None);
    actuators.pump_moved(80.0, 0, 50);
    assert_eq!((actuators.verdict(50), actuators.is_free(at(50), 1)), (None, Some(false)));
    actuators.pump_moved(0.0, 390, 400);
    assert_eq!(actuators.verdict(400), Some((400, Some(Cut::Late))));
}

#[test]
fn a_dose_is_timed_from_its_opening_and_judged_by_its_closing() {
    for (closed, verdict) in [
        ((1_300, 1_340), (1_040, None)),
        ((1_300, 1_600), (1_300, Some(Cut::Late))),
        ((700, 1_340), (360, Some(Cut::DeviceLost))),
    ] {
        let mut actuators = dosing(1_000);
        actuators.pump_moved(80.0, 300, 340);
        assert_eq!(actuators.end_actions(at(1_299)), []);
        assert_eq!(actuators.end_actions(at(1_300)), [(1, 0.0)]);
        assert_eq!((actuators.verdict(1_300), actuators.is_free(at(0), 1)), (None, Some(false)));
        actuators.pump_moved(0.0, closed.0, closed.1);
        assert_eq!(actuators.verdict(closed.1), Some(verdict));
    }
}

#[test]
fn a_dose_runs_its_time_but_is_not_done_while_a_write_that_kept_it_open_may_yet_land() {
    for (strayed, cut) in [(80.0, Some(Cut::DeviceLost)), (0.0, None)] {
        let mut actuators = dosing(1_000);
        let stray = Some((strayed, at(500)));
        actuators.note_moves(true, |_| {
            Some(Move { value: 80.0, earliest: at(0), latest: at(0), stray })
        });
        assert_eq!(actuators.end_actions(at(999)), []);
        assert_eq!(actuators.end_actions(at(1_000)), [(1, 0.0)]);
        actuators.pump_moved(0.0, 1_000, 1_000);
        assert_eq!(actuators.verdict(1_000), Some((1_000, cut)));
    }
}

#[test]
fn a_dose_that_was_to_outlast_the_hold_is_cut_by_the_safe_state_unless_it_may_have_run_too_long() {
    for (asked, verdict) in
        [(10_900, (500, Some(Cut::SafeState))), (10_000, (11_010, Some(Cut::Late)))]
    {
        let mut actuators = dosing(asked);
        actuators.pump_moved(80.0, 0, 0);
        assert_eq!(actuators.end_actions(at(11_000)), []);
        actuators.fall_safe(at(11_000)).unwrap();
        actuators.pump_moved(0.0, 500, 11_010);
        assert_eq!(actuators.verdict(11_010), Some(verdict));
    }
}

#[test]
fn a_device_that_comes_back_as_it_was_left_upsets_nothing() {
    let mut actuators = driven(61.0);
    let upsets = actuators.upsets();
    actuators.lose(&[0]);
    assert_eq!(actuators.find(at(60_000), &valve(61.2, false)), []);
    assert_eq!((actuators.upsets(), actuators.readback()), (upsets, None));

    actuators.find(at(60_000), &valve(0.0, true));
    assert_eq!(actuators.upsets(), upsets + 1);
    assert_eq!(actuators.readback().unwrap().safe, [0]);
}

#[test]
fn a_read_back_whose_device_was_lost_before_the_next_command_is_told_again_when_that_returns() {
    for is_commanded_meanwhile in [true, false] {
        let mut actuators = driven(61.0);
        actuators.find(at(100), &valve(20.0, true));
        actuators.lose(&[0]);
        if is_commanded_meanwhile {
            actuators.command(at(200), at(200), vec![61.0, 0.0], Vec::new(), &[]);
        }
        let upsets = actuators.upsets();
        actuators.find(at(300), &valve(20.0, false));
        assert_eq!(actuators.upsets(), upsets + 1, "a command on its way would still count");
        assert_eq!(actuators.readback().unwrap().outputs[0], 20.0);

        actuators.command(at(400), at(400), vec![20.0, 0.0], Vec::new(), &[]);
        actuators.lose(&[0]);
        actuators.find(at(500), &valve(20.0, false));
        assert_eq!(actuators.readback(), None);
    }
}

#[test]
fn a_read_back_is_told_again_only_once_and_a_further_loss_waits_for_its_answer() {
    let mut actuators = driven(61.0);
    actuators.find(at(100), &valve(20.0, true));
    actuators.lose(&[0]);
    actuators.find(at(200), &valve(20.0, false));
    let upsets = actuators.upsets();
    actuators.lose(&[0]);
    actuators.find(at(300), &valve(20.0, false));
    actuators.lose(&[0]);
    assert_eq!(actuators.upsets(), upsets, "the command on its way would be refused");
    assert!(actuators.lost().is_empty(), "control would not go by the read-back");

    actuators.command(at(400), at(400), vec![20.0, 0.0], Vec::new(), &[]);
    assert_eq!(actuators.lost(), [0]);
}

#[test]
fn a_command_that_never_arrived_stands_only_for_as_long_as_an_order_would() {
    for (now, output) in [(4_999, 80.0), (5_000, 50.0)] {
        let mut actuators = driven(80.0);
        actuators.find(at(now), &valve(50.0, false));
        assert_eq!(actuators.outputs()[0], output);
    }
}

#[test]
fn a_move_toward_the_safe_value_is_never_too_late() {
    let mut actuators = driven(10.0);
    actuators.find(at(60_000), &valve(80.0, false));
    let last_move = Move { value: 80.0, earliest: at(0), latest: at(0), stray: None };
    actuators.give_up_overdue(at(60_100), |position| (position == 0).then_some(last_move));
    assert_eq!(actuators.outputs()[0], 10.0);
}

#[test]
fn a_pause_in_the_commands_after_the_read_back_adds_nothing_to_that_time() {
    for (stands, now, output) in [(50.0, 4_999, 80.0), (50.0, 5_000, 50.0), (80.0, 5_000, 80.0)] {
        let mut actuators = driven(80.0);
        actuators.find(at(4_000), &valve(50.0, false));
        let upsets = actuators.upsets();
        let last_move = Move { value: stands, earliest: at(0), latest: at(0), stray: None };
        actuators.give_up_overdue(at(now), |_| Some(last_move));
        assert_eq!((actuators.outputs()[0], actuators.upsets() > upsets), (output, output != 80.0));
    }
}

#[test]
fn a_pump_that_barely_turns_is_told_from_one_that_its_watchdog_has_stopped() {
    for (found, safe) in [(0.45, vec![]), (0.0, vec![0])] {
        let mut actuators = driven(0.45);
        actuators.find(at(100), &valve(found, true));
        assert_eq!((actuators.outputs()[0], actuators.readback().unwrap().safe), (found, safe));
    }
}

#[test]
fn a_restart_moves_a_valve_that_fails_open_only_if_it_is_found_away_from_its_rest() {
    let mut line = baton_model::example(3);
    line.actuators[1].safe = Some(100.0);
    for (found, moves) in [(0.0, vec![]), (40.0, vec![(1, 100.0)]), (100.0, vec![])] {
        let mut actuators = Actuators::new(&line, GatewayId(0), &[0.0, 0.0], at(0));
        assert_eq!(actuators.first_moves(), []);
        let vent = Found { position: 1, ..valve(found, true)[0] };
        assert_eq!(actuators.find(at(100), &[valve(50.0, true)[0], vent]), moves, "{found}");
    }
}

#[test]
fn a_restart_in_a_dose_believes_no_reading_of_such_a_valve_at_rest() {
    let mut line = baton_model::example(3);
    line.actuators[1].safe = Some(100.0);
    let mut actuators = Actuators::new(&line, GatewayId(0), &[0.0, 0.0], at(0));
    assert_eq!(actuators.presume_a_dose(), [(1, 100.0)]);
    let vent = Found { position: 1, ..valve(0.0, true)[0] };
    assert_eq!(actuators.find(at(100), &[valve(50.0, true)[0], vent]), [(1, 100.0)]);
}
