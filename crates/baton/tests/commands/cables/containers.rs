//! Programs that are started as process 1 of a container.

use std::fs;
use std::net::IpAddr;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use baton_admin::supervisor::Launch;
use baton_devices::Modbus;
use baton_model::{GatewayId, Line};
use baton_os::threads::Waker;
use baton_rack::scripted::{Rack, Reply};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal;

use super::wiring::RACK;
use super::{GATEWAYS, HEARTBEAT, gateways_at, paired_line};
use crate::harness::{Plant, Site, eventually, id, send};

/// A shell's status for a command that was killed.
const KILLED: i32 = 128 + Signal::SIGKILL as i32;

/// Starts a process again, in a container. Gives the host's ids of that one's processes, from process 1 down.
fn contain(plant: &Plant, name: &str) -> Vec<u32> {
    // The supervisor is no process of that container, so it cannot be the parent that a node looks for.
    // Some entry scripts ignore SIGCHLD, to be rid of zombies.
    let wrapper = "env -u BATON_SUPERVISOR unshare --map-root-user --pid --kill-child env --ignore-signal=CHLD";
    let wrapper = wrapper.split(' ').map(Into::into).collect();
    plant.supervisor.set_launch(&id(name), Launch { wrapper, ..Launch::default() });
    plant.restart(&[name]);
    eventually(|| {
        let mut family = Vec::new();
        let mut parent = plant.supervisor.pid(&id(name)).unwrap();
        while let Some(child) = only_child(parent) {
            family.push(child);
            parent = child;
        }
        let threads = fs::read_dir(format!("/proc/{parent}/task")).unwrap().count();
        if threads > 1 { Ok(family) } else { Err(format!("{name} to run")) }
    })
}

fn only_child(parent: u32) -> Option<u32> {
    let children = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap();
    children.trim().parse().ok()
}

fn end_of(plant: &Plant, name: &str) -> ExitStatus {
    let exit = eventually(|| plant.supervisor.reap().pop().ok_or(format!("{name} to end")));
    assert_eq!(exit.id, id(name));
    exit.status
}

#[test]
fn a_contained_gateway_that_freezes_with_a_write_in_hand_is_killed() {
    let site = Site::new();
    let rack = Rack::at(&site.address(9));
    let keys = format!("address = '{}'\nport = {}", site.address(9), rack.socket.port());
    fs::write(site.path("line.toml"), paired_line(&site, &keys)).unwrap();
    site.ok("init plant --from line.toml");
    let plant = Plant::run(site);
    let gateway = *contain(&plant, GATEWAYS[0]).last().unwrap();
    let address: IpAddr = gateways_at(&plant.site)[0].parse().unwrap();
    // Only a writer that has a spare is killed.
    plant.site.wait_for_health("healthy");
    let is_frozen = Arc::new(AtomicBool::new(false));
    let freezes = is_frozen.clone();
    rack.reply(move |request| {
        let is_its_write = request.origin.from == address && request.writes(HEARTBEAT).is_some();
        if !is_its_write || freezes.swap(true, SeqCst) {
            return Reply::Serve;
        }
        send(Signal::SIGSTOP, gateway);
        Reply::Ignore
    });
    eventually(|| {
        if is_frozen.load(SeqCst) {
            return Ok(());
        }
        plant.site.output(&format!("switch --to {}", GATEWAYS[0]));
        Err("its first write".into())
    });
    assert_eq!(end_of(&plant, GATEWAYS[0]).code(), Some(KILLED));
}

#[test]
fn contained_adapters_that_freeze_are_killed() {
    let plant = Plant::start("--opcua --history");
    for adapter in ["a.opcua", "a.history"] {
        let program = *contain(&plant, adapter).last().unwrap();
        // Its timer runs from its first report.
        eventually(|| {
            let metrics = crate::harness::block_on(plant.client("a").metrics()).unwrap();
            let kind = &adapter[2..];
            let is_back =
                metrics.contains(&format!(r#"adapter_starts_total{{adapter="{kind}"}} 2"#));
            is_back.then_some(()).ok_or(format!("{adapter} to report"))
        });
        send(Signal::SIGSTOP, program);
        assert_eq!(end_of(&plant, adapter).code(), Some(KILLED));
    }
}

#[test]
fn a_contained_copy_stops_cleanly_when_its_container_is_told_to() {
    let plant = Plant::start("");
    let first = contain(&plant, "b")[0];
    plant.site.wait_for_health("healthy");
    send(Signal::SIGTERM, first);
    let status = end_of(&plant, "b");
    assert_eq!((status.code(), status.signal()), (Some(0), None));
}

/// In a namespace of its own, it cannot tell that its group is the host's root. No route leads to its rack.
#[test]
fn a_paired_gateway_does_not_start_in_a_container_that_the_old_freezer_can_freeze() {
    Site::apart(|| {
        let site = Site::new();
        let start = |keys: &str| {
            let line = Line::parse("line.toml", &paired_line(&site, keys)).unwrap();
            Modbus::silent(&line, GatewayId(0), &Waker::new().unwrap(), None).map(drop)
        };
        unshare(CloneFlags::CLONE_NEWCGROUP).unwrap();
        let remote = format!("address = '{}'", RACK[0]);
        if fs::read_to_string("/proc/self/cgroup").unwrap().contains("freezer:") {
            let refusal = start(&remote).unwrap_err().to_string();
            assert!(refusal.contains("cgroup v1") && refusal.contains("device rack"), "{refusal}");
        } else {
            start(&remote).unwrap();
        }
        start(&format!("{remote}\nturn = 200")).unwrap();
        start("address = '10.0.0.1'").unwrap();
    });
}
