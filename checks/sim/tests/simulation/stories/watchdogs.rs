//! Devices have watchdogs that run out, and writes to them are slow, lost or late.

use baton_model::{Cut, Outcome};
use baton_sim::{Device, MOTOR};

use super::*;

const NEVER: Duration = Duration::MAX;

impl Story {
    /// G1's motor runs, and its devices have watchdogs of a second.
    fn with_a_running_motor() -> Self {
        let mut story = Self::steady(Setup { has_logic: true, ..Setup::default() }, 0);
        story.world.fit_watchdogs(gateway(G1), ms(1_000));
        story.world.set_sensor("T1-TE", 50.0);
        story.order(B, &[("T1-M.CMD", 1.0)]);
        story.within(500, |story| story.motor_runs());
        story
    }

    fn motor_runs(&mut self) -> bool {
        self.outputs(G1)[MOTOR] > 0.0
    }

    fn delay_next_write(&mut self, by: Duration) {
        self.world.delay_next_write(gateway(G1), Device::Pump, by);
    }

    /// The motor is stopped, and then a write from before the stop starts it again. Only the write
    /// that starts it says "run", so it is started afresh for that.
    fn stop_before_a_late_write(&mut self) {
        self.order(B, &[("T1-M.CMD", 0.0)]);
        self.wait(1_000);
        self.wait_until_after_a_command(10);
        self.order(B, &[("T1-M.CMD", 1.0)]);
        self.wait(50);
        self.delay_next_write(ms(2_000));
        self.wait(500);
        assert!(self.motor_runs());
        self.order(B, &[("T1-M.CMD", 0.0)]);
        self.within(500, |story| !story.motor_runs());
    }
}

/// Each of these keeps G1 from its devices.
fn silences() -> [Fault; 4] {
    let lost = Fault::DeviceLost(gateway(G1), Device::Pump);
    [Fault::Kill(G1), Fault::Stall(G1, None), Fault::Suspend(G1), lost]
}

#[test]
fn a_motor_that_its_watchdog_has_stopped_stays_off_until_it_is_given_a_new_order() {
    for silence in silences() {
        let mut story = Story::with_a_running_motor();
        let silent = story.inject(silence.clone());
        story.within(1_010, |story| !story.motor_runs());
        story.heal(silent);
        story.wait(4_000);
        assert!(!story.motor_runs(), "after {silence:?}");
        story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
        story.within(500, |story| story.motor_runs());
        story.end();
    }
}

#[test]
fn a_motor_that_a_starting_gateway_has_found_off_stays_off_though_its_device_is_then_lost() {
    let mut story = Story::with_a_running_motor();
    story.kill(&[G1]);
    story.within(1_010, |story| !story.motor_runs());
    story.start_all();
    story.wait(150);
    // The life that saw the watchdog's trip has told nobody.
    story.restart(&[G1]);
    story.wait(300);
    // It is away for the first commands, and back within the deadline of an order.
    let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.wait(2_500);
    story.heal(lost);
    story.wait(1_000);
    assert!(!story.motor_runs(), "it has started with no order");
    story.order(B, &[("T1-M.TRIP", 0.0), ("T1-M.CMD", 1.0)]);
    story.within(500, |story| story.motor_runs());
    story.end();
}

#[test]
fn a_motor_that_was_found_switched_off_by_hand_stays_off_though_no_copy_could_hear_of_it() {
    let mut story = Story::with_a_running_motor();
    story.part(&[G1], &[A, B, C]);
    story.find_at_g1(Device::Pump, &[(MOTOR, 0.0)]);
    story.wait(150);
    let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.wait(150);
    story.reconnect();
    story.wait(400);
    story.heal(lost);
    story.wait(2_000);
    assert!(!story.motor_runs(), "it has started with no order");
    story.end();
}

#[test]
fn a_device_that_keeps_coming_and_going_as_its_gateway_starts_stops_no_other() {
    let mut story = Story::with_a_running_motor();
    story.inject(Fault::Network(Conditions { latency: ms(110), ..Conditions::HEALTHY }));
    story.wait(3_000);
    story.respawn(G1);
    story.wait(150);
    for _ in 0..40 {
        let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Valves));
        story.wait(100);
        story.heal(lost);
        story.wait(100);
    }
    assert!(story.motor_runs(), "a sound device's motor has stopped");
}

#[test]
fn a_motor_that_was_found_off_stays_off_however_often_its_device_comes_and_goes() {
    for (away, back) in [(100, 100), (150, 30), (30, 150), (400, 50)] {
        let mut story = Story::with_a_running_motor();
        story.inject(Fault::Network(Conditions { latency: ms(110), ..Conditions::HEALTHY }));
        story.wait(3_000);
        story.find_at_g1(Device::Pump, &[(MOTOR, 0.0)]);
        for _ in 0..10 {
            story.wait(back);
            assert!(!story.motor_runs(), "it has started with no order");
            let lost = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
            story.wait(away);
            story.heal(lost);
        }
        story.wait(2_000);
        assert!(!story.motor_runs(), "it has started with no order");
    }
}

#[test]
fn a_motor_runs_on_through_a_silence_that_is_shorter_than_its_watchdog() {
    for silence in silences() {
        let mut story = Story::with_a_running_motor();
        let silent = story.inject(silence.clone());
        story.wait(700);
        story.heal(silent);
        story.wait(4_000);
        assert!(story.motor_runs(), "after {silence:?}");
        story.end();
    }
}

#[test]
fn a_gateway_that_keeps_restarting_does_not_keep_its_motor_running() {
    let mut story = Story::with_a_running_motor();
    for _ in 0..12 {
        story.restart(&[G1]);
        story.wait(500);
    }
    assert!(!story.motor_runs());
    story.end();
}

#[test]
fn a_stop_whose_write_is_slow_or_lost_is_carried_out() {
    for delay in [ms(50), ms(190), ms(250), ms(2_000), NEVER] {
        let mut story = Story::with_a_running_motor();
        story.wait_until_after_a_command(10);
        story.order(B, &[("T1-M.CMD", 0.0)]);
        story.wait(50);
        story.delay_next_write(delay);
        story.within(500, |story| !story.motor_runs());
        story.wait(3_000);
        assert!(!story.motor_runs(), "{delay:?}");
        story.end();
    }
}

#[test]
fn a_dose_whose_end_is_lost_on_its_way_is_ended_again_and_is_not_done() {
    let mut story = Story::of(3, Takeover::Fence);
    story.begin_dose();
    story.wait(999);
    story.delay_next_write(NEVER);
    story.wait(150);
    assert_eq!(story.pump(), 100.0);
    story.within(200, |story| story.pump() == 0.0);
    story.wait(200);
    let (_, outcome) = story.doses_and_outcome(1);
    assert!(matches!(outcome, Some(Outcome::Cut { why: Cut::Late, .. })), "{outcome:?}");
    story.end();
}

#[test]
fn a_motor_that_a_late_write_has_started_is_stopped_by_the_next_command() {
    let mut story = Story::with_a_running_motor();
    story.stop_before_a_late_write();
    story.within(2_000, |story| story.motor_runs());
    story.within(110, |story| !story.motor_runs());
    story.end();
}

#[test]
fn a_motor_that_a_late_write_has_started_is_stopped_though_its_device_was_away_then() {
    let mut story = Story::with_a_running_motor();
    story.stop_before_a_late_write();
    story.wait(1_000);
    let away = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.within(800, |story| story.motor_runs());
    story.heal(away);
    story.within(300, |story| !story.motor_runs());
    story.end();
}

#[test]
fn a_motor_that_a_late_write_has_started_is_stopped_though_its_gateway_restarts_then() {
    let mut story = Story::with_a_running_motor();
    story.stop_before_a_late_write();
    story.within(2_000, |story| story.motor_runs());
    story.restart(&[G1]);
    story.within(3_000, |story| !story.motor_runs());
    story.end();
}

#[test]
fn a_write_that_was_given_up_does_not_open_a_doses_valve_a_second_time() {
    let mut story = Story::of(3, Takeover::Fence);
    story.begin_dose();
    story.delay_next_write(ms(2_000));
    story.within(1_200, |story| story.pump() == 0.0);
    for _ in 0..2_000 {
        story.wait(1);
        assert_eq!(story.pump(), 0.0, "the valve has opened twice");
    }
}

/// A dose whose opening takes so long, and how the pump stands in each millisecond of the next five seconds.
fn dose_with_a_slow_opening(delay: Duration) -> (Story, Vec<bool>) {
    let mut story = Story::of(3, Takeover::Fence);
    story.wait_until_after_a_command(10);
    story.delay_next_write(delay);
    story.dose_at(B, 1);
    let is_open = |_| {
        story.wait(1);
        story.pump() > 0.0
    };
    let trace = (0..5_000).map(is_open).collect();
    (story, trace)
}

#[test]
fn a_dose_opens_its_valve_once_at_most_and_is_done_only_if_its_opening_was_seen_to_land() {
    for delay in (0..2_500).step_by(30).map(ms).chain([NEVER]) {
        let (mut story, trace) = dose_with_a_slow_opening(delay);
        let pulses: Vec<_> = trace.split(|is_open| !is_open).filter(|it| !it.is_empty()).collect();
        assert!(pulses.len() <= 1, "after {delay:?} the valve has opened twice");
        let open_ms = pulses.concat().len();
        match story.doses_and_outcome(1).1 {
            Some(Outcome::Done) => assert!((800..=1_200).contains(&open_ms), "{delay:?}"),
            // One that the read-back shows to have landed is held for the dose's time.
            Some(Outcome::Cut { why: Cut::DeviceLost, ran }) if delay > ms(200) => {
                let longest = if ran.is_zero() { 110 } else { 1_000 };
                assert!(open_ms <= longest, "after {delay:?} it was open for {open_ms} ms");
            }
            outcome => panic!("{outcome:?} after {delay:?}"),
        }
        story.end();
    }
}

#[test]
fn an_opening_that_lands_after_it_was_given_up_moves_the_valve_until_the_next_write() {
    // It lands between two commands.
    let (_, trace) = dose_with_a_slow_opening(ms(2_030));
    // Limit: a-late-write-moves-machinery-again
    assert!(trace[2_000..].contains(&true), "the write has not landed");
    assert_eq!(trace.last(), Some(&false), "the next write has not shut the valve");
}

/// A late write opens the pump, a second dose is accepted, and the watchdog shuts the pump. Returns whether
/// it opens after that, and how that dose ends.
fn dose_on_a_pump_that_a_late_write_has_opened(is_sent_at_once: bool) -> (bool, Option<Outcome>) {
    let mut story = Story::of(3, Takeover::Fence);
    story.wait_until_after_a_command(10);
    story.delay_next_write(ms(2_030));
    story.dose_at(B, 1);
    story.within(2_500, |story| story.pump() > 0.0);
    if !is_sent_at_once {
        story.delay_next_write(NEVER);
        story.wait_until_after_a_command(10);
    }
    story.dose_at(B, 2);
    assert_eq!(story.until(Path::ActionRun), G1);
    story.wait(10);
    assert_eq!(story.pump(), 100.0);
    let away = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.world.trip_watchdog(gateway(G1), Device::Pump);
    story.heal(away);
    let is_open = |_| {
        story.wait(1);
        story.pump() > 0.0
    };
    let opens = Vec::from_iter((0..2_000).map(is_open)).contains(&true);
    let (_, outcome) = story.doses_and_outcome(2);
    story.end();
    (opens, outcome)
}

#[test]
fn a_dose_opens_a_pump_that_its_watchdog_has_shut_only_if_it_had_sent_no_opening() {
    assert_eq!(dose_on_a_pump_that_a_late_write_has_opened(false), (true, Some(Outcome::Done)));
    let sent = dose_on_a_pump_that_a_late_write_has_opened(true);
    assert!(matches!(sent, (false, Some(Outcome::Cut { .. }))), "{sent:?}");
}

#[test]
fn until_it_lands_its_device_stands_just_as_if_it_had_been_lost() {
    let [late, lost] = [ms(2_030), NEVER].map(|delay| {
        let (mut story, trace) = dose_with_a_slow_opening(delay);
        (trace[..2_000].to_vec(), story.doses_and_outcome(1))
    });
    assert_eq!(late, lost);
}

#[test]
fn a_restart_does_not_put_off_the_safe_state() {
    let mut story = Story::with_a_running_motor();
    story.kill(&[A, B, C]);
    story.wait(2_800);
    story.restart(&[G1]);
    story.wait(1_500);
    assert!(!story.motor_runs(), "it still runs over 4 s after the last command");
}

#[test]
fn a_motor_found_stopped_stays_off_though_its_gateway_restarts_twice_and_then_loses_its_device() {
    let mut story = Story::with_a_running_motor();
    story.kill(&[G1]);
    story.within(1_010, |story| !story.motor_runs());
    story.start_all();
    story.wait(300);
    story.restart(&[G1]);
    story.wait(500);
    let away = story.inject(Fault::DeviceLost(gateway(G1), Device::Pump));
    story.wait(2_000);
    story.heal(away);
    story.wait(500);
    let runs = story.motor_runs();
    assert!(!runs, "it has started with no order");
}
