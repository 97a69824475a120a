//! `healthy` and `good` are said only when they are true.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use baton_api::Quality;
use baton_model::Line;
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rustix::process;
use serde_json::Value;
use socket2::{SockFilter, SockRef};

use crate::harness::{Plant, RECIPE, block_on, eventually, id};

/// One thread of a node, which stands still until this is dropped.
pub struct Held(pub Pid);

impl Held {
    pub fn new(plant: &Plant, node: &str, name: &str) -> Self {
        let tasks = format!("/proc/{}/task", plant.supervisor.pid(&id(node)).unwrap());
        let is_named = |task: &fs::DirEntry| {
            fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == name)
        };
        let task = fs::read_dir(tasks).unwrap().flatten().find(is_named).unwrap();
        let thread = Pid::from_raw(task.file_name().to_str().unwrap().parse().unwrap());
        ptrace::seize(thread, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(thread).unwrap();
        waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
        Self(thread)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        // Only a stopped thread can be let go, and one that is kept would hold up its process's end.
        if ptrace::detach(self.0, None).is_err() && ptrace::interrupt(self.0).is_ok() {
            _ = waitpid(self.0, Some(WaitPidFlag::__WALL));
            _ = ptrace::detach(self.0, None);
        }
    }
}

#[test]
fn a_line_whose_disks_hang_is_degraded_and_says_why() {
    let plant = Plant::start("");
    let held = ["a", "b", "c"].map(|copy| Held::new(&plant, copy, "point-log"));
    block_on(plant.client("a").write(&[(RECIPE, 5.0)])).unwrap_err();
    wait_for_reason(&plant, "not finished a sync");
    drop(held);
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_line_whose_data_directories_are_moved_saves_nothing_until_they_are_back() {
    let plant = Plant::start("");
    let places = ["a", "b"].map(|copy| (&plant.process(copy).data, plant.site.path(copy)));
    for (data, away) in &places {
        fs::rename(data, away).and_then(|()| fs::create_dir(data)).unwrap();
    }
    let write = || block_on(plant.client("c").write(&[(RECIPE, 5.0)]));
    write().unwrap_err();
    wait_for_reason(&plant, "disk");
    for (data, away) in places.iter() {
        fs::rename(away, data).unwrap();
    }
    plant.site.wait_for_health("healthy");
    eventually(|| write().map_err(|error| error.to_string()));
}

#[test]
fn a_copy_that_lacks_saved_writes_calls_its_alarms_stale_and_raises_one_that_every_copy_lists() {
    let plant = Plant::start("");
    let shows = |copy: &str, quality: &str, is_impaired: bool| {
        eventually(|| {
            let get = |path| block_on(plant.client(copy).get::<Value>(path)).unwrap();
            let (list, overview) = (get("/v1/alarms"), get("/v1/overview"));
            let is_marked = list["quality"] == quality && overview["alarm_quality"] == quality;
            let is_raised = overview["system_alarms"].to_string().contains("SYS-COPY-c");
            let is_right = is_marked && is_raised == is_impaired;
            is_right.then_some(()).ok_or(format!("{quality} at {copy}: {overview}"))
        })
    };
    let held = Held::new(&plant, "c", "point-log");
    block_on(plant.client("a").write(&[("R02-M206.TRIP", 1.0)])).unwrap();
    shows("c", "stale", true);
    shows("a", "good", true);
    assert!(plant.site.ok("alarms").contains("SYS-COPY-c"));
    drop(held);
    shows("c", "good", false);
    shows("a", "good", false);
}

#[test]
fn a_line_is_degraded_while_a_copy_cannot_record_changes() {
    let plant = Plant::start("");
    let record = plant.site.path("plant/lines/line-01/a/changes/changes.log");
    fs::create_dir_all(&record).unwrap();
    block_on(plant.client("a").write(&[(RECIPE, 5.0)])).unwrap();
    wait_for_reason(&plant, "cannot record who changes what");
    fs::remove_dir(record).unwrap();
    plant.site.wait_for_health("healthy");
}

#[test]
fn an_idle_line_is_degraded_while_a_gateways_disk_hangs() {
    let plant = Plant::start("");
    // The thread spends its time between saves, so it is the file that must hang: a pipe that nobody reads.
    let file = plant.process("g2").data.join("positions");
    let pipe = file.with_file_name("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    eventually(|| {
        _ = fs::hard_link(&pipe, pipe.with_extension("link"));
        fs::rename(pipe.with_extension("link"), &file).unwrap();
        let status = plant.site.status().to_string();
        let is_told = status.contains("degraded") && status.contains("disk of gateway g2 hangs");
        is_told.then_some(()).ok_or(status)
    });
    fs::remove_file(file).unwrap();
    let _ends_the_wait = fs::File::options().read(true).write(true).open(pipe).unwrap();
    plant.site.wait_for_health("healthy");
}

#[test]
fn an_idle_line_names_a_points_port_that_takes_nothing() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let socket = socket_of(&plant, "c", line.copies[2].points.first());
    // A socket that is connected to itself takes nothing from anyone else.
    socket.connect(line.copies[2].points.first()).unwrap();
    wait_for_reason(&plant, "quiet port of c");
}

#[test]
fn a_quiet_port_that_takes_nothing_is_named_though_traffic_goes_the_other_way() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    for (node, address) in [("g1", line.gateways[0].quiet), ("c", line.copies[2].quiet)] {
        let socket = socket_of(&plant, node, address.first());
        drop_if(&socket, (LOAD_LENGTH, 0), (IS_ABOVE, 0));
        wait_for_reason(&plant, &format!("quiet port of {node}"));
        SockRef::from(&socket).detach_filter().unwrap();
        plant.site.wait_for_health("healthy");
    }
}

#[test]
fn a_line_is_degraded_while_a_gateway_gets_only_short_datagrams() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let g1 = &line.gateways[0];
    let sockets = [g1.points, g1.quiet].map(|address| socket_of(&plant, "g1", address.first()));
    for socket in sockets.iter() {
        drop_if(socket, (LOAD_LENGTH, 0), (IS_ABOVE, 1_100));
    }
    wait_for_reason(&plant, "long datagrams are lost between it and g1");
    for socket in sockets.iter() {
        SockRef::from(socket).detach_filter().unwrap();
    }
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_line_is_degraded_while_a_copys_sensors_come_on_a_port_that_takes_only_short_datagrams() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let socket = socket_of(&plant, "c", line.copies[2].quiet.first());
    drop_if(&socket, (LOAD_LENGTH, 0), (IS_ABOVE, 300));
    wait_for_reason(&plant, "long datagrams are lost between it and");
    SockRef::from(&socket).detach_filter().unwrap();
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_line_is_degraded_while_a_gateways_lease_port_gets_only_short_datagrams() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let socket = socket_of(&plant, "g2", line.gateways[1].lease.first());
    drop_if(&socket, (LOAD_LENGTH, 0), (IS_ABOVE, 1_100));
    wait_for_reason(&plant, "long datagrams are lost between it and g2");
    wait_for_reason(&plant, "gateway g1 gets no answer from the lease port of g2");
    SockRef::from(&socket).detach_filter().unwrap();
    plant.site.wait_for_health("healthy");
}

#[test]
fn a_line_is_degraded_while_one_gateway_does_not_reach_another() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        let (from, to) = (&line.gateways[from], &line.gateways[to]);
        let IpAddr::V4(source) = from.lease.first().ip() else {
            panic!("plants are made with IPv4")
        };
        let socket = socket_of(&plant, &to.name, to.lease.first());
        drop_if(&socket, (LOAD_WORD, SOURCE_ADDRESS), (IS_EQUAL, source.into()));
        wait_for_reason(&plant, "gateway g1 gets no answer from the lease port of g2");
        SockRef::from(&socket).detach_filter().unwrap();
        plant.site.wait_for_health("healthy");
    }
}

fn wait_for_reason(plant: &Plant, reason: &str) {
    eventually(|| {
        let status = plant.site.status().to_string();
        (status.contains("degraded") && status.contains(reason)).then_some(()).ok_or(status)
    });
}

// Instructions of classic BPF.
const LOAD_LENGTH: u16 = 0x80;
const LOAD_WORD: u16 = 0x20;
const IS_ABOVE: u16 = 0x25;
const IS_EQUAL: u16 = 0x15;
const KEEP_BYTES: u16 = 0x06;
/// Where a filter finds it in the IP header.
const SOURCE_ADDRESS: u32 = (12 - 0x10_0000_i32).cast_unsigned();

/// Has the kernel drop each datagram of which what is loaded passes the test.
fn drop_if(socket: &UdpSocket, (load, at): (u16, u32), (test, operand): (u16, u32)) {
    let filter = [(load, 0, at), (test, 1, operand), (KEEP_BYTES, 0, 0), (KEEP_BYTES, 0, u32::MAX)];
    let filter = filter.map(|(code, skip_if_not, k)| SockFilter::new(code, 0, skip_if_not, k));
    SockRef::from(socket).attach_filter(&filter).unwrap();
}

/// Our own handle on the UDP socket that a node has at this address.
fn socket_of(plant: &Plant, node: &str, address: SocketAddr) -> UdpSocket {
    let pid = process::Pid::from_raw(plant.supervisor.pid(&id(node)).unwrap().cast_signed());
    let node = process::pidfd_open(pid.unwrap(), process::PidfdFlags::empty()).unwrap();
    let take = |number| process::pidfd_getfd(&node, number, process::PidfdGetfdFlags::empty());
    let mut sockets = (0..100).filter_map(|number| take(number).ok()).map(UdpSocket::from);
    sockets.find(|socket| socket.local_addr().is_ok_and(|it| it == address)).unwrap()
}

#[test]
fn a_copy_that_wakes_does_not_take_what_lay_in_its_sockets_for_news() {
    const SENSOR: &str = "R01-FT101";
    let plant = Plant::start("");
    plant.supervisor.pause(&id("c")).unwrap();
    sleep(Duration::from_millis(500));
    let others = ["a", "b", "g1", "g2"];
    for node in others.iter() {
        plant.supervisor.pause(&id(node)).unwrap();
    }
    sleep(Duration::from_secs(3));
    plant.supervisor.resume(&id("c")).unwrap();
    for _ in 0..10 {
        let read = block_on(plant.client("c").read(&[RECIPE, SENSOR])).unwrap();
        for (name, reading) in read.points {
            assert!(reading.age_ms >= Some(2_500), "{name}: {reading:?}");
        }
        sleep(Duration::from_millis(50));
    }
    for node in others.iter() {
        plant.supervisor.resume(&id(node)).unwrap();
    }
}

/// A holder renews only when a scan comes, so it hears its voters less often than such a file says.
#[test]
fn a_sound_line_is_healthy_though_it_is_told_to_renew_several_times_a_cycle() {
    let plant = Plant::start_whole(|_| "--points 12000 --gateways 1 --renew-ms 20".into());
    plant.site.ok("status --wait 60s");
}

#[test]
fn alarms_and_their_counts_are_stale_while_they_cannot_be_known() {
    let site = crate::harness::Site::new();
    crate::amounts::put_line(&site);
    // A phase has an alarm too, on a point that goes stale with its gateway.
    let file = fs::read_to_string(site.path("line.toml")).unwrap();
    let (without_phases, _) = file.split_once("phases =").unwrap();
    let alarm = "alarms = [{ name = 'HI', when = 'SP > 80', text = 'High' }]";
    fs::write(site.path("line.toml"), format!("{without_phases}{alarm}")).unwrap();
    site.ok("init plant --from line.toml");
    let plant = Plant::run(site);
    let shows = |alarms: &str, count: Quality| {
        eventually(|| {
            let list = block_on(plant.client("c").get::<Value>("/v1/alarms"));
            let read = block_on(plant.client("c").read(&["SYS.TRIP"]));
            let (list, read) = (list.unwrap(), read.unwrap());
            let is_right = list["quality"] == alarms && read.points["SYS.TRIP"].quality == count;
            is_right.then_some(()).ok_or(format!("{list} and {read:?}"))
        })
    };
    shows("good", Quality::Good);
    plant.kill(&["g1"]);
    shows("stale", Quality::Good);
    plant.restart(&["g1"]);
    shows("good", Quality::Good);
    plant.kill(&["a", "b"]);
    shows("stale", Quality::Stale);
}
