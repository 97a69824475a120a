//! A watchdog is fed only while its outputs are controlled, and a safe state is never forgotten.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;
use crate::nodes::{restart_after, run};

#[test]
fn a_dose_and_a_pump_are_stopped_though_one_read_is_never_answered() {
    let rig = Rig::pumping();
    rig.begin_dose(60_000);
    rig.rack.reply(|request| if request.first == PRESSURE { Reply::Ignore } else { Reply::Serve });
    rig.wait_for_output(DOSE, 0);
    rig.wait_for_output(PUMP, 0);
    rig.rack.mend();
    rig.assert_that_the_pump_trips();
}

#[test]
fn a_starting_gateway_ends_a_dose_at_a_device_that_cannot_be_read_back() {
    let rig = Rig::idle();
    rig.begin_dose(60_000);
    rig.plant.kill(&["g1"]);
    rig.rack.reply(|request| if request.written.is_empty() { Reply::Ignore } else { Reply::Serve });
    rig.plant.restart(&["g1"]);
    rig.wait_for_output(DOSE, 0);
}

#[test]
fn a_stop_that_a_device_ignores_degrades_the_line_and_starves_the_watchdog() {
    let rig = Rig::pumping();
    rig.rack.state().heartbeat = None;
    rig.rack.reply(|request| if moves(request) { Reply::Ignore } else { Reply::Serve });
    rig.plant.site.wait_for_health("degraded");
    rig.plant.site.ok("set T-PUMP.CMD=0");
    rig.wait_for_watchdog(WATCHDOG);
    for _ in 0..5 {
        rig.wait_for_cycles(1);
        assert_eq!(rig.plant.site.status()["health"], "degraded");
        let state = &rig.plant.site.json("get T-PUMP.STATE")["points"]["T-PUMP.STATE"];
        assert_ne!(state["quality"], "good");
    }
    rig.rack.mend();
    rig.plant.site.wait_for_health("healthy");
}

#[test]
fn a_gateway_that_keeps_crashing_takes_its_outputs_to_their_safe_state() {
    keep_crashing(&[]);
}

#[test]
fn a_crashing_gateway_that_finds_its_log_gone_at_each_start_reaches_the_safe_state() {
    keep_crashing(&["log"]);
}

/// The gateway lives for a moment, again and again, and loses these directories each time.
fn keep_crashing(lost: &[&str]) {
    let rig = Rig::pumping();
    rig.plant.kill(&["a", "b", "c", "g1"]);
    let beats = Arc::new(AtomicUsize::new(0));
    let counter = beats.clone();
    rig.rack.reply(move |request| {
        counter.fetch_add((request.first == HEARTBEAT).into(), Ordering::SeqCst);
        Reply::Serve
    });
    // Each life lasts for a few cycles, which is far less than the hold.
    eventually(|| {
        if !lost.is_empty() {
            rig.plant.kill(&["g1"]);
        }
        for name in lost {
            std::fs::remove_dir_all(rig.plant.process("g1").data.with_file_name(name)).unwrap();
        }
        beats.store(0, Ordering::SeqCst);
        rig.plant.restart(&["g1"]);
        eventually(|| (beats.load(Ordering::SeqCst) >= 3).then_some(()).ok_or("a beat".into()));
        (rig.rack.state().value(PUMP) == 0).then_some(()).ok_or("the safe state".into())
    });
    rig.plant.restart(&["a", "b", "c"]);
    rig.plant.site.wait_for_health("healthy");
    rig.assert_that_the_pump_trips();
}

#[test]
fn the_safe_state_of_a_gateway_that_could_not_log_trips_its_motors() {
    let rig = Rig::idle();
    restart_after(&rig.plant, "g1", "trap '' XFSZ");
    rig.wait_for_cycles(10);
    rig.start_pump();
    let pid = rig.plant.supervisor.pid(&id("g1")).unwrap();
    run(&format!("prlimit --pid {pid} --fsize=100:"));
    rig.wait_for_output(PUMP, 0);
    run(&format!("prlimit --pid {pid} --fsize=unlimited:"));
    rig.assert_that_the_pump_trips();
    let trip = rig.plant.site.value("T-PUMP.TRIP").as_f64().and_then(Trip::of);
    assert_eq!(trip, Some(Trip::SafeState));
}
