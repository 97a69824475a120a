//! What a node tells systemd, and what it needs of its sandbox.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;

use super::hosts::{Hosts, UNITS};
use super::package::succeed;
use super::sandbox::{Sandbox, call_in};
use super::service::{Service, command_line, setting};
use crate::harness::{eventually, peer};

/// The id of each of a node's threads, by name. The point thread has the program's.
fn threads(service: &Service) -> Vec<(String, Pid)> {
    let tasks = fs::read_dir(format!("/proc/{}/task", service.process.pid())).unwrap().flatten();
    let thread = |task: fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        Some((name.trim().to_owned(), Pid::from_raw(task.file_name().to_str()?.parse().ok()?)))
    };
    tasks.filter_map(thread).collect()
}

#[test]
fn the_watchdog_starves_while_either_thread_of_any_node_is_stuck() {
    let hosts = Hosts::deployed();
    for (unit, stuck) in [UNITS[0], UNITS[3]].into_iter().flat_map(|u| [(u, "drive"), (u, "baton")])
    {
        let service = &hosts.services[unit];
        let (_, thread) = threads(service).into_iter().find(|(name, _)| name == stuck).unwrap();
        ptrace::seize(thread, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(thread).unwrap();
        waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
        // Its last turn may still be reported.
        sleep(Duration::from_secs(2));
        service.news();
        sleep(Duration::from_secs(3));
        let news = service.news();
        ptrace::detach(thread, None).unwrap();
        assert_eq!(news, "", "{unit} with {stuck} stuck");
        service.wait_for("WATCHDOG=1");
    }
}

#[test]
fn a_node_that_only_lacks_the_others_is_ready_and_stays_fed() {
    let mut hosts = Hosts::deployed();
    hosts.services[UNITS[2]].wait_for("STATUS=serving");
    for (host, status) in [(3, "STATUS=catching up; it needs"), (4, "STATUS=running")] {
        for host in 1..=4 {
            hosts.cut_power(host);
        }
        hosts.boot(host);
        let service = hosts.services.values_mut().next().unwrap();
        service.wait_for(status);
        for _ in 0..5 {
            service.wait_for("WATCHDOG=1");
        }
        assert!(service.process.stop(Signal::SIGTERM).success());
        service.wait_for("STOPPING=1");
    }
}

#[test]
fn only_the_drive_thread_gets_a_real_time_priority_and_a_refusal_stops_nothing() {
    let mut hosts = Hosts::deployed();
    hosts.cut_power(2);
    let words = command_line(&hosts.root(2), UNITS[1]);
    let mut command = peer(&words[0]);
    command.args(&words[1..]).env("BATON_REALTIME_PRIORITY", "7");
    let service = Service::start(&hosts.site, &mut command);
    hosts.site.wait_for_health("healthy");

    let is_urgent = |(_, thread): &(String, Pid)| {
        succeed(peer("chrt").args(["-p", &thread.to_string()])).contains("priority: 7")
    };
    let urgent: Vec<_> = threads(&service).into_iter().filter(is_urgent).map(|it| it.0).collect();
    if peer("chrt").args(["-f", "7", "true"]).output().unwrap().status.success() {
        assert_eq!(urgent, ["drive"]);
    } else {
        service.process.wait_for("runs without a real-time priority");
    }
}

#[test]
fn only_the_drive_thread_goes_ahead_of_the_others_where_that_is_allowed() {
    let mut hosts = Hosts::deployed();
    hosts.cut_power(2);
    let words = command_line(&hosts.root(2), UNITS[1]);
    let service = Service::start(&hosts.site, peer(&words[0]).args(&words[1..]));
    hosts.site.wait_for_health("healthy");

    let is_ahead = |(_, thread): &(String, Pid)| {
        let stat = fs::read_to_string(format!("/proc/{thread}/stat")).unwrap();
        stat.rsplit(") ").next().unwrap().split(' ').nth(16) == Some("-10")
    };
    let ahead: Vec<_> = threads(&service).into_iter().filter(is_ahead).map(|it| it.0).collect();
    let is_allowed = succeed(peer("nice").args(["-n", "-40", "nice"])).trim() == "-20";
    assert_eq!(ahead, if is_allowed { &["drive"][..] } else { &[] });
}

#[test]
fn a_node_at_work_does_nothing_that_its_unit_forbids() {
    let mut hosts = Hosts::deployed();
    for (host, unit) in [(1, UNITS[0]), (4, UNITS[3])] {
        let (root, trace) = (hosts.root(host), hosts.site.path("trace"));
        hosts.cut_power(host);
        let mut command = peer("strace");
        // With -D the node is our own child, and ends with us.
        command.args(["-Df", "-o"]).arg(&trace).args(command_line(&root, unit));
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        for assignment in setting(&root, unit, "Environment") {
            let (name, value) = assignment.split_once('=').unwrap();
            command.env(name, value.replace("%b", boot.trim()));
        }
        for dir in setting(&root, unit, "RuntimeDirectory") {
            let dir = root.join("run").join(dir);
            fs::create_dir_all(dir.parent().unwrap()).unwrap();
            command.env("RUNTIME_DIRECTORY", dir);
        }
        let mut service = Service::start(&hosts.site, &mut command);
        hosts.site.ok("status --wait 1m");
        hosts.site.ok("set T1-RCP1=1");
        assert!(service.process.stop(Signal::SIGTERM).success());
        assert_allowed(&root, unit, &trace);
        hosts.boot(host);
    }
}

#[test]
fn an_adapter_at_work_does_nothing_that_its_unit_forbids_and_opens_no_file_of_a_node() {
    let mut hosts = Hosts::deployed();
    let (root, trace) = (hosts.root(1), hosts.site.path("trace"));
    let adapters = format!("[opcua]\n[mqtt]\nbroker = 'mqtt://{}'\n", hosts.site.address(9));
    let share = format!("plant/hosts/{}/", hosts.site.address(1));
    for plant in ["plant/", &share] {
        let file = hosts.site.path(plant).join("lines/line-01/line.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap() + &adapters).unwrap();
    }
    hosts.site.ok("adapters");
    succeed(peer("rsync").arg("-r").arg(hosts.site.path(&share)).arg(root.join("etc/baton")));
    hosts.cut_power(1);
    hosts.boot(1);
    for (at, kind) in ["opcua", "sparkplug"].into_iter().enumerate() {
        let unit = format!("baton-adapter-{kind}@line-01.a");
        let mut command = peer("strace");
        command.args(["-Df", "-o"]).arg(&trace).args(command_line(&root, &unit));
        let mut adapter = hosts.site.background(&mut command);
        eventually(|| {
            let status = &hosts.site.status()["copies"][0]["status"];
            if status["adapters"][at]["up"] == true { Ok(()) } else { Err(status.to_string()) }
        });
        assert!(adapter.stop(Signal::SIGTERM).success());
        assert_allowed(&root, &unit, &trace);
        let shown = format!("{}{}", root.display(), setting(&root, &unit, "BindReadOnlyPaths")[0]);
        let trace = fs::read_to_string(&trace).unwrap().replace(&shown, "");
        assert!(!trace.contains("/etc/baton"), "{unit} looks beyond its own directory");
    }
}

fn assert_allowed(root: &Path, unit: &str, trace: &Path) {
    let trace = eventually(|| {
        let trace = fs::read_to_string(trace).unwrap();
        if trace.contains("exit_group") { Ok(trace) } else { Err("the trace's end".into()) }
    });

    let sandbox = Sandbox::of(root, unit);
    let calls: Vec<_> = trace.lines().filter_map(call_in).collect();
    assert!(calls.iter().any(|&(name, _)| name == "socket"), "nothing was traced");
    for (name, arguments) in calls {
        assert!(sandbox.allows(name, arguments), "{unit} forbids {name}({arguments}");
    }
}
