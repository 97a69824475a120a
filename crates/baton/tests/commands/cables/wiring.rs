//! A rack's machine, with a cable of its own to each gateway. It is only for a test that runs [apart](Site::apart).

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::thread;

use nix::libc;
use nix::sched::{CloneFlags, setns};

use super::gateways_at;
use crate::harness::{Running, Site, eventually, peer, text};

/// The rack's address for each gateway.
pub const RACK: [&str; 2] = ["192.168.1.9", "192.168.2.9"];

/// What lies between a gateway's host and the rack.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Direct,
    ThroughARouter,
    /// The gateways are in a container, whose host forwards their packets. No cable lies between those two.
    FromAContainer,
}

/// An empty network, which lasts as long as the process that waits in it.
pub struct Machine(Running);

/// The gateways' host has `nic0` and `nic1`. Their other ends are `port0` and `port1`, at the rack or the router.
pub struct Wiring {
    pub rack: Machine,
    router: Option<Machine>,
}

impl Machine {
    fn new(site: &Site) -> Self {
        let waiting = site.background(peer("unshare").args(["--net", "sleep", "infinity"]));
        let machine = Self(waiting);
        let ours = fs::read_link("/proc/self/ns/net").unwrap();
        let is_apart = || fs::read_link(machine.network()).unwrap() != ours;
        eventually(|| is_apart().then_some(()).ok_or("a network of its own".into()));
        machine.run("ip link set lo up");
        machine
    }

    fn network(&self) -> String {
        format!("/proc/{}/ns/net", self.0.pid())
    }

    /// What to put in front of a command that is to run there.
    pub fn wrapper(&self) -> Vec<OsString> {
        vec!["nsenter".into(), format!("--net={}", self.network()).into()]
    }

    pub fn run(&self, script: &str) -> String {
        succeed(peer("nsenter").args(&self.wrapper()[1..]).args(["sh", "-ec", script]))
    }

    /// Sockets and threads that this makes stay there.
    pub fn make<T: Send>(&self, make: impl FnOnce() -> T + Send) -> T {
        let there = || {
            setns(File::open(self.network()).unwrap(), CloneFlags::CLONE_NEWNET).unwrap();
            make()
        };
        thread::scope(|scope| scope.spawn(there).join().unwrap())
    }
}

/// Runs commands on the gateways' host, which is the test's own.
pub fn run(script: &str) -> String {
    succeed(peer("sh").args(["-ec", script]))
}

fn succeed(command: &mut Command) -> String {
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    let output = command.env("PATH", path).output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", text(output.stderr));
    text(output.stdout)
}

/// A virtual cable passes on a pointer to the sender's memory, which could then change a packet that has left.
/// Without scatter-gather it passes on a copy, as a real one does.
fn copy_packets_at(interface: &str) {
    const SET_SCATTER_GATHER: u32 = 0x19;
    turn_off(SET_SCATTER_GATHER, interface);
}

#[allow(unsafe_code)]
fn turn_off(feature: u32, interface: &str) {
    let mut command = [feature, 0];
    let mut ifr_name = [0; libc::IFNAMSIZ];
    for (place, byte) in ifr_name.iter_mut().zip(interface.bytes()) {
        *place = byte as _;
    }
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: command.as_mut_ptr().cast() };
    let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
    let mut request = libc::ifreq { ifr_name, ifr_ifru };
    // SAFETY: the kernel reads the request and the command, which both outlive the call.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

impl Wiring {
    pub fn lay(site: &Site, way: Way) -> Self {
        assert!(site.address(0).starts_with("10."), "the test has no network of its own");
        let router = (way != Way::Direct).then(|| Machine::new(site));
        let wiring = Self { rack: Machine::new(site), router };
        for (cable, gateway) in gateways_at(site).iter().enumerate() {
            // The kernel notices a lost carrier at once only if the two ends have different numbers.
            run(&format!(
                "ip link add nic{cable} index 1{cable} up type veth peer name port{cable} index 2{cable} netns {}",
                wiring.next_hop().0.pid()
            ));
            match &wiring.router {
                None => wiring.join_directly(cable, gateway),
                Some(router) => wiring.join_through(router, cable, gateway),
            }
            if way == Way::FromAContainer {
                wiring.next_hop().make(|| copy_packets_at(&format!("far{cable}")));
            } else {
                copy_packets_at(&format!("nic{cable}"));
            }
            wiring.set_carrier(cable, true);
        }
        wiring
    }

    fn join_directly(&self, cable: usize, gateway: &str) {
        let rack = RACK[cable];
        self.rack.run(&format!("ip address add {rack} peer {gateway} dev port{cable}"));
        run(&format!("ip route add {rack} dev nic{cable} src {gateway}"));
    }

    /// The router's cables to the rack are `far0` and `far1`.
    fn join_through(&self, router: &Machine, cable: usize, gateway: &str) {
        let (rack, near, far) =
            (RACK[cable], format!("172.16.{cable}.1"), format!("172.17.{cable}.1"));
        router.run(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
            ip address add {near} peer {gateway} dev port{cable}
            ip link add far{cable} index 3{cable} up type veth peer name port{cable} index 4{cable} netns {}
            ip address add {far} peer {rack} dev far{cable}",
            self.rack.0.pid()
        ));
        self.rack.run(&format!(
            "ip address add {rack} peer {far} dev port{cable}
            ip link set port{cable} up
            ip route add {gateway} via {far}"
        ));
        run(&format!("ip route add {rack} via {near} dev nic{cable} onlink src {gateway}"));
    }

    /// The machine at the other end of the gateways' cables.
    pub fn next_hop(&self) -> &Machine {
        self.router.as_ref().unwrap_or(&self.rack)
    }

    pub fn leave_checksums_to_the_host(&self, cable: usize) {
        const SET_CHECKSUM_OFFLOAD: u32 = 0x17;
        turn_off(SET_CHECKSUM_OFFLOAD, &format!("nic{cable}"));
    }

    /// The gateway's own interface stays up, as when the cable is pulled.
    pub fn set_carrier(&self, cable: usize, is_on: bool) {
        let state = if is_on { "up" } else { "down" };
        self.next_hop().run(&format!("ip link set port{cable} {state}"));
    }
}
