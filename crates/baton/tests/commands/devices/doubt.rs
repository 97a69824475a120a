//! After any doubt about a device, the gateway learns where it stands before it writes.

use super::*;

#[test]
fn a_pump_that_its_watchdog_stopped_behind_a_bridge_stays_off() {
    let rig = Rig::pumping();
    rig.rack.reply(|_| Reply::Refuse(BRIDGE_GOT_NO_ANSWER));
    rig.wait_for_watchdog(WATCHDOG);
    rig.rack.mend();
    rig.assert_that_the_pump_trips();
}

#[test]
fn a_pump_that_its_watchdog_stopped_during_a_stall_stays_off() {
    let rig = Rig::pumping();
    rig.stall(|| rig.wait_for_watchdog(WATCHDOG));
    rig.assert_that_the_pump_trips();
}

#[test]
fn a_pump_that_its_watchdog_stopped_just_after_a_read_back_stays_off() {
    let rig = Rig::pumping();
    rig.plant.kill(&["g1"]);
    let is_heartbeat = |request: &Request| request.writes(HEARTBEAT).is_some();
    rig.rack.reply_once(is_heartbeat, Reply::ServeTooLate, Reply::Serve);
    rig.plant.restart(&["g1"]);
    rig.assert_that_the_pump_trips();
}

/// So it is when the watchdog is very quick, or the gateway is frozen together with its clock.
#[test]
fn a_pump_that_its_watchdog_stopped_with_no_pause_on_the_gateways_clock_stays_off() {
    let rig = Rig::pumping();
    rig.wait_for_commands(2);
    let is_heartbeat = |request: &Request| request.writes(HEARTBEAT).is_some();
    rig.rack.reply_once(is_heartbeat, Reply::ServeTooLate, Reply::Serve);
    rig.assert_that_the_pump_trips();
}

#[test]
fn a_pump_that_its_watchdog_stopped_just_ahead_of_a_write_stays_off() {
    let rig = Rig::pumping();
    rig.rack.reply_once(moves, Reply::ServeTooLate, Reply::Serve);
    rig.assert_that_the_pump_trips();
}

// Limit: a-write-can-undo-a-watchdog
#[test]
fn a_write_just_after_a_watchdogs_trip_opens_its_valve_again_but_starts_no_motor() {
    let rig = Rig::pumping();
    rig.plant.site.ok("set T-FIC.MAN=40");
    rig.wait_for_output(VALVE, 4000);
    rig.rack.reply_once(|it| it.writes(VALVE) == Some(5000), Reply::ServeTooLate, Reply::Serve);
    rig.plant.site.ok("set T-FIC.MAN=50");
    eventually(|| (rig.rack.state().trips > 0).then_some(()).ok_or("the watchdog".into()));
    rig.assert_that_the_pump_trips();
    assert_eq!((rig.rack.openings(VALVE), rig.rack.state().value(VALVE)), (2, 5000));
}

#[test]
fn a_start_that_was_never_acknowledged_is_not_repeated_after_the_watchdog() {
    let rig = Rig::idle();
    let is_start = |request: &Request| request.writes(PUMP) > Some(0);
    rig.rack.reply_once(is_start, Reply::ServeSilently, Reply::Ignore);
    rig.start_pump();
    rig.wait_for_watchdog(WATCHDOG);
    rig.rack.mend();
    rig.assert_that_the_pump_trips();
}

#[test]
fn a_manual_move_whose_request_is_lost_is_carried_out() {
    let rig = Rig::pumping();
    for (percent, word) in [(40, 4000), (0, 0)] {
        rig.rack.reply_once(move |it| it.writes(VALVE) == Some(word), Reply::Ignore, Reply::Serve);
        rig.plant.site.ok(&format!("set T-FIC.MAN={percent}"));
        rig.wait_for_output(VALVE, word);
    }
}

#[test]
fn a_valve_that_its_watchdog_closed_is_not_reopened_for_an_old_rounding_error() {
    let rig = Rig::pumping();
    rig.plant.site.ok("set T-FIC.MAN=66.666");
    rig.wait_for_output(VALVE, 6667);
    rig.rack.reply_once(moves, Reply::Ignore, Reply::Serve);
    rig.wait_for_cycles(10);

    rig.rack.reply_once(moves, Reply::Ignore, Reply::Ignore);
    rig.wait_for_watchdog(WATCHDOG);
    rig.rack.mend();
    rig.assert_that_the_pump_trips();
    assert_eq!(rig.rack.openings(VALVE), 1);
}
