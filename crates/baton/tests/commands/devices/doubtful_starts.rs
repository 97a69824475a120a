//! A pair's writer dies between a motor's start and its device's answer.

use std::sync::mpsc;

use nix::sys::signal::Signal;

use super::*;
use crate::harness::send;

/// With one connection, the spare has not even read the heartbeat.
const RACKS: [&str; 2] = ["watchdog_ms = 5000", "watchdog_ms = 5000\none_connection = true"];

/// Longer than `action_deadline_ms`.
const START_WITHIN: Duration = Duration::from_secs(6);

/// Returns once the rack has the start, with the name of the gateway that is left.
fn lose_the_writer_with_a_start(keys: &str) -> (Rig, &'static str) {
    let rig = Rig::paired(keys);
    let [g1, g1b] = ["g1", "g1b"].map(|name| rig.plant.supervisor.pid(&id(name)).unwrap());
    let (address_of_g1, (tell, told)) = (rig.plant.site.address(4), mpsc::channel());
    let mut has_killed = false;
    rig.rack.reply(move |request| {
        if has_killed || request.writes(PUMP) != Some(10_000) {
            return Reply::Serve;
        }
        let is_g1 = request.origin.from.to_string() == address_of_g1;
        let (writer, partner) = if is_g1 { (g1, "g1b") } else { (g1b, "g1") };
        send(Signal::SIGKILL, writer);
        has_killed = true;
        tell.send(partner).unwrap();
        Reply::ServeSilently
    });
    let start = || rig.plant.site.ok("set T-PUMP.TRIP=0 T-PUMP.CMD=1");
    start();
    // A start does not lie in wait for a rack that is silent. It is given again only once the line has shown its end.
    let partner = eventually(|| {
        if let Ok(partner) = told.recv_timeout(START_WITHIN) {
            return Ok(partner);
        }
        let has_ended =
            rig.plant.site.value("T-PUMP.CMD") == 0.0 || rig.plant.site.value("T-PUMP.TRIP") != 0.0;
        if has_ended && rig.rack.openings(PUMP) == 0 {
            start();
        }
        Err("the start".into())
    });
    // This waits for no poll, so that the test can act before the partner's first reading.
    while rig.rack.openings(PUMP) == 0 {
        std::thread::yield_now();
    }
    (rig, partner)
}

fn wait_for_cycles_of(rig: &Rig, gateway: &str) {
    let wanted = rig.plant.cycles(gateway).len() + 20;
    eventually(|| (rig.plant.cycles(gateway).len() >= wanted).then_some(()).ok_or("cycles".into()));
}

#[test]
fn a_pump_that_its_device_then_stops_is_not_started_again() {
    for keys in RACKS {
        let (rig, partner) = lose_the_writer_with_a_start(keys);
        rig.rack.state().put(PUMP, 0);
        wait_for_cycles_of(&rig, partner);
        assert_eq!(rig.rack.openings(PUMP), 1, "{keys}");
        let trip = || rig.plant.site.value("T-PUMP.TRIP").as_f64().and_then(Trip::of);
        eventually(|| trip().ok_or("a trip".into()));
    }
}

#[test]
fn one_that_runs_is_left_running() {
    for keys in RACKS {
        let (rig, partner) = lose_the_writer_with_a_start(keys);
        wait_for_cycles_of(&rig, partner);
        assert_eq!((rig.rack.openings(PUMP), rig.rack.state().value(PUMP)), (1, 10_000), "{keys}");
        assert_eq!(rig.plant.site.value("T-PUMP.TRIP"), 0.0);
    }
}
