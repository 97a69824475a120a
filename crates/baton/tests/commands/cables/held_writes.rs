//! One gateway's I/O is given a command just after its link has failed, so that its next request is a write.

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use baton_devices::Modbus;
use baton_model::{Duty, GatewayId, Io, Line};
use baton_os::clock::deadline_in;
use baton_os::threads::Waker;
use baton_rack::Request;
use baton_rack::scripted::{Rack, Reply};

use super::paired_line;
use super::wiring::{RACK, Way, Wiring, run};
use crate::harness::{PATIENCE, Site, eventually};

const READ_REGISTERS: u8 = 3;

struct Writer {
    io: Modbus,
    rack: Rack,
    wiring: Wiring,
    _site: Site,
}

impl Writer {
    /// It has put the valve at 40%, and makes no request until its next command.
    fn start(way: Way, keys: &str) -> Self {
        let site = Site::new();
        let wiring = Wiring::lay(&site, way);
        let rack = wiring.rack.make(|| Rack::at(RACK[0]));
        let keys = format!("address = '{}'\nport = {}\n{keys}", RACK[0], rack.socket.port());
        let mut line = Line::parse("line.toml", &paired_line(&site, &keys)).unwrap();
        // With a shorter one, a busy machine could have the kernel's timer kill the test.
        line.gateways[0].devices[0].timeout = Duration::from_millis(400);
        let mut io = Modbus::start(&line, GatewayId(0), &Waker::new().unwrap(), None).unwrap();
        io.set_duty(Duty::Called);
        io.set_duty(Duty::Writer);
        let mut writer = Self { io, rack, wiring, _site: site };
        eventually(|| {
            writer.io.scan(&mut Vec::new());
            writer.command(40.0);
            (writer.rack.state().value(0) == 4000).then_some(()).ok_or("the valve to open".into())
        });
        // The last scan's round may be yet to come.
        sleep(Duration::from_millis(500));
        writer.rack.state().requests.clear();
        writer
    }

    fn command(&mut self, valve: f32) {
        self.io.permit(Some(deadline_in(PATIENCE)));
        self.io.write(&[valve]);
        eventually(|| self.io.is_settled().then_some(()).ok_or("the command to settle".into()));
    }

    /// What the rack has been asked since the start, once all that the host held has arrived.
    fn requests(&self) -> Vec<Request> {
        eventually(|| TcpStream::connect(self.rack.socket).map_err(|error| error.to_string()));
        sleep(Duration::from_millis(300));
        self.rack.state().requests.clone()
    }

    /// Those of the same requests, and of any that it has refused as senseless.
    fn functions(&self) -> Vec<u8> {
        let mut functions = Vec::from_iter(self.requests().iter().map(|it| it.function));
        functions.extend(&self.rack.state().senseless);
        functions
    }

    /// Makes the interface's queue keep the next write for two seconds.
    fn clog_the_interface(&self) {
        run("tc qdisc add dev nic0 root tbf rate 320bit burst 200 limit 10000");
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        socket.send_to(&[0; 155], self.rack.socket).unwrap();
    }
}

fn wait_until_the_host_has_no_neighbour() {
    eventually(|| {
        let neighbours = run("ip -4 neighbour show dev nic0");
        if neighbours.contains("lladdr") { Err(neighbours) } else { Ok(()) }
    });
}

/// With single writes, even one that had been called back would show, as a read.
fn assert_that_nothing_is_sent(way: Way, set_link: impl Fn(&Wiring, bool)) {
    let mut writer = Writer::start(way, "single_writes = true");
    set_link(&writer.wiring, false);
    wait_until_the_host_has_no_neighbour();
    writer.command(80.0);
    set_link(&writer.wiring, true);
    assert_eq!(writer.functions(), [0; 0]);
}

fn set_carrier(wiring: &Wiring, is_on: bool) {
    wiring.set_carrier(0, is_on);
}

fn set_arp(wiring: &Wiring, is_answered: bool) {
    let ignored = if is_answered { 0 } else { 8 };
    wiring.next_hop().run(&format!("echo {ignored} > /proc/sys/net/ipv4/conf/port0/arp_ignore"));
    if !is_answered {
        run("ip neighbour flush dev nic0");
    }
}

#[test]
fn no_write_is_sent_once_a_cable_has_lost_its_carrier() {
    Site::apart(|| assert_that_nothing_is_sent(Way::Direct, set_carrier));
}

#[test]
fn no_write_is_sent_once_the_cable_to_a_router_has_lost_its_carrier() {
    Site::apart(|| assert_that_nothing_is_sent(Way::ThroughARouter, set_carrier));
}

#[test]
fn no_write_is_sent_while_arp_goes_unanswered() {
    Site::apart(|| assert_that_nothing_is_sent(Way::Direct, set_arp));
}

#[test]
fn no_write_is_sent_while_a_router_leaves_arp_unanswered() {
    Site::apart(|| assert_that_nothing_is_sent(Way::ThroughARouter, set_arp));
}

#[test]
fn a_write_that_waits_in_the_interfaces_queue_arrives_as_a_read() {
    Site::apart(|| {
        let mut writer = Writer::start(Way::Direct, "single_writes = true");
        writer.clog_the_interface();
        writer.command(80.0);
        assert_eq!(writer.functions(), [READ_REGISTERS]);
    });
}

#[test]
fn a_write_that_waits_for_arp_in_a_containers_host_arrives_as_a_read() {
    Site::apart(|| {
        let mut writer = Writer::start(Way::FromAContainer, "single_writes = true");
        writer.wiring.rack.run("echo 8 > /proc/sys/net/ipv4/conf/port0/arp_ignore");
        writer.wiring.next_hop().run("ip neighbour flush dev far0");
        writer.command(80.0);
        writer.wiring.rack.run("echo 0 > /proc/sys/net/ipv4/conf/port0/arp_ignore");
        assert_eq!(writer.functions(), [READ_REGISTERS]);
    });
}

#[test]
fn a_write_of_several_registers_is_called_back_too() {
    Site::apart(|| {
        let mut writer = Writer::start(Way::Direct, "turn = 110");
        writer.clog_the_interface();
        writer.command(80.0);
        let requests = writer.requests();
        assert!(requests.iter().all(|request| request.written.is_empty()), "{requests:?}");
    });
}

/// The write has missed the gateway's question, and the kernel closes the connection of a gateway that has died.
#[test]
fn the_units_settings_drop_the_held_write_of_a_gateway_that_has_died() {
    Site::apart(|| {
        let writer = Writer::start(Way::Direct, "");
        let unit = include_str!("../../../../../packaging/systemd/baton-gateway@.service");
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStartPre=-+")).unwrap();
        let packaging = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/systemd");
        run(&command.replace("/usr/share/baton", packaging));

        let mut stream = TcpStream::connect(writer.rack.socket).unwrap();
        socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
        set_arp(&writer.wiring, false);
        stream.write_all(&[0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0x1f, 0x40]).unwrap();
        drop(stream);
        // Any other packet would take the write's place too, so this waits for ARP to ask again by itself.
        set_arp(&writer.wiring, true);
        sleep(Duration::from_millis(1500));
        let requests = writer.requests();
        assert!(requests.is_empty(), "{requests:?}");
    });
}

#[test]
fn no_write_is_sent_through_a_port_in_which_it_could_not_be_called_back() {
    Site::apart(|| {
        let mut writer = Writer::start(Way::Direct, "");
        writer.wiring.leave_checksums_to_the_host(0);
        writer.rack.reply_once(|_| true, Reply::HangUp, Reply::Serve);
        eventually(|| {
            writer.io.scan(&mut Vec::new());
            writer.command(80.0);
            let faults = writer.io.faults();
            let has_failed = writer.io.cut_short() > 3 || !faults.is_empty();
            has_failed.then_some(()).ok_or("its writes to fail".into())
        });
        assert_eq!(writer.rack.state().value(0), 4000);
    });
}

#[test]
fn a_link_that_has_no_arp_takes_writes() {
    Site::apart(|| {
        let mut writer = Writer::start(Way::Direct, "");
        // Such an interface sends to its own hardware address.
        let address = run("ip -brief link show nic0");
        let address = address.split_whitespace().nth(2).unwrap();
        writer.wiring.rack.run(&format!("ip link set port0 address {address}"));
        writer.wiring.rack.run("ip link set port0 arp off");
        run("ip link set nic0 arp off");
        eventually(|| {
            writer.io.scan(&mut Vec::new());
            writer.command(80.0);
            (writer.rack.state().value(0) == 8000).then_some(()).ok_or("the valve to move".into())
        });
    });
}
