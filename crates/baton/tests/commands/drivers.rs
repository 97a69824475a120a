//! The rules that every field protocol must keep, each against a device that we did not write.

use std::fs;
use std::time::Duration;

use baton_devices::Devices;
use baton_model::{DeviceFault, Finding, GatewayId, Io, Line};
use baton_os::clock::deadline_in;
use baton_os::threads::Waker;
use nix::sys::signal::Signal;

use crate::guide;
use crate::harness::{Plant, Running, Site, eventually};
use crate::modbus::{BALANCE, GUIDE, heater, start_peer, wait_for_value, writes};

const AMPLE: Duration = Duration::from_secs(60);
const HEATER: usize = 0;

#[derive(Clone, Copy)]
enum Protocol {
    ModbusTcp,
    ModbusRtu,
    EtherNetIp,
}

impl Protocol {
    /// The tank of the guides: its line's file, and its device.
    fn tank(self, site: &Site) -> (String, Running) {
        let (file, address) = (guide::line_file(GUIDE, site), site.address(5));
        match self {
            Self::ModbusTcp => (file, start_peer(site, "modbus_tank.py", &[&address, "5020"])),
            Self::ModbusRtu => {
                let port = site.path("port").display().to_string();
                let serial = guide::blocks(GUIDE, "toml").nth(1).unwrap();
                let serial = serial.replace("/dev/ttyS0", &port).replace("even", "none");
                let file = file.replace(&format!("address = \"{address}\"\nport = 5020"), &serial);
                (file, start_peer(site, "modbus_tank.py", &[&port]))
            }
            Self::EtherNetIp => {
                let table = guide::line_file(include_str!("../../../../docs/ethernet-ip.md"), site);
                let file = file.split("[[modbus]]").next().unwrap().to_owned() + &table;
                (file, start_peer(site, "ethernet_ip_tank.py", &[&address]))
            }
        }
    }
}

/// A driver that has found the tank. The test plays its gateway.
struct Bench {
    io: Devices,
    line: Line,
    readings: Vec<(&'static str, f32)>,
    device: Running,
    _site: Site,
}

impl Bench {
    fn new(protocol: Protocol) -> Self {
        Self::edited(protocol, |file| file)
    }

    fn edited(protocol: Protocol, edit: impl FnOnce(String) -> String) -> Self {
        let _site = Site::new();
        let (file, device) = protocol.tank(&_site);
        let line = Line::parse("tank.toml", &edit(file)).unwrap();
        let io = Devices::start(&line, GatewayId(0), &Waker::new().unwrap(), None).unwrap();
        let readings =
            ["T1-TEMP", "T1-PT1", "T1-PT2", "T1-PT3", "T1-RUNS"].map(|tag| (tag, f32::NAN));
        let mut bench = Self { io, line, readings: readings.into(), device, _site };
        bench.until_found(BALANCE as f32);
        bench
    }

    fn scan(&mut self) -> Vec<Finding> {
        let mut changed = Vec::new();
        self.io.scan(&mut changed);
        for (tag, reading) in &mut self.readings {
            let new = changed.iter().find(|(id, _)| self.line.catalog.point(*id).name == *tag);
            *reading = new.map_or(*reading, |&(_, value)| value);
        }
        self.io.take_findings()
    }

    fn until(&mut self, what: &str, mut holds: impl FnMut(&mut Self, Vec<Finding>) -> bool) {
        eventually(|| {
            let findings = self.scan();
            holds(self, findings).then_some(()).ok_or(format!("{what}: {:?}", self.readings))
        });
    }

    fn until_found(&mut self, heater: f32) {
        let is_there = |finding: &Finding| matches!(finding, Finding::Found(all) if all.iter().any(|&(at, value)| at == HEATER && (value - heater).abs() < 0.01));
        self.until("the heater to be read back", |_, findings| findings.iter().any(is_there));
    }

    /// Gives one command, under a window that has this long left, and waits until nothing of it can be sent.
    fn command(&mut self, heater: f32, window: Duration) {
        self.io.permit(Some(deadline_in(window)));
        self.io.write(&[heater, 100.0]);
        eventually(|| self.io.is_settled().then_some(()).ok_or("the write to end".into()));
    }

    fn heater_writes(&self) -> Vec<f64> {
        heater(&self.device).into_iter().map(f64::round).collect()
    }
}

fn outputs_are_read_back_and_nothing_is_written_before_a_command(protocol: Protocol) {
    let mut bench = Bench::new(protocol);
    assert_eq!(bench.io.outputs()[1], 100.0);
    assert!(heater(&bench.device).is_empty() && writes(&bench.device, "pump").is_empty());
    assert!(!bench.io.has_delivered(HEATER, 45.0));
    bench.command(45.0, AMPLE);
    assert!(bench.io.has_delivered(HEATER, 45.0));
    assert_eq!(
        (bench.heater_writes(), writes(&bench.device, "pump")),
        (vec![45.0], vec![true.into()])
    );
}

fn each_reading_is_scaled_and_a_broken_wire_is_bad(protocol: Protocol) {
    let mut bench = Bench::new(protocol);
    bench.until("readings", |bench, _| !bench.readings[0].1.is_nan());
    let readings: Vec<_> = bench.readings.iter().map(|(_, value)| format!("{value:.1}")).collect();
    assert_eq!(readings, ["60.0", "2.0", "4.0", "NaN", "1.0"]);
}

fn a_write_whose_timeout_would_outlast_its_window_never_leaves(protocol: Protocol) {
    let mut bench = Bench::new(protocol);
    bench.command(99.0, bench.line.write_timeout(GatewayId(0)));
    bench.io.permit(None);
    bench.io.write(&[98.0, 100.0]);
    bench.command(45.0, AMPLE);
    assert_eq!(bench.heater_writes(), [45.0]);
}

fn a_silent_device_is_bad_lets_a_fence_pass_and_is_read_back_when_it_returns(protocol: Protocol) {
    let mut bench = Bench::new(protocol);
    bench.command(45.0, AMPLE);
    bench.device.signal(Signal::SIGSTOP);
    bench.command(45.0, AMPLE);
    bench.until("its loss", |_, findings| findings.contains(&Finding::Lost(vec![0, 1])));
    bench.until("bad readings", |bench, _| bench.readings.iter().all(|(_, value)| value.is_nan()));
    assert_eq!((bench.io.unreached(), bench.io.faults()[0].1), (1, DeviceFault::Silent));

    // This one was computed without the device, so it must not be kept for its return.
    bench.command(99.0, AMPLE);
    bench.device.signal(Signal::SIGCONT);
    bench.until_found(45.0);
    bench.until("good readings", |bench, _| {
        bench.readings[1].1 == 2.0 && bench.io.faults().is_empty()
    });
    assert!(bench.heater_writes().iter().all(|&value| value == 45.0));
}

fn a_refused_write_loses_that_actuator_alone_until_one_is_taken(protocol: Protocol) {
    let mut bench = Bench::new(protocol);
    let mut turn_key_until = |wanted: Vec<Finding>, faults: &[DeviceFault]| {
        bench.device.signal(Signal::SIGUSR1);
        bench.until("the key to turn", |bench, findings| {
            bench.command(45.0, AMPLE);
            findings == wanted
        });
        assert_eq!(Vec::from_iter(bench.io.faults().into_iter().map(|(_, it)| it)), faults);
        assert_eq!(bench.readings[1].1, 2.0);
    };
    turn_key_until(vec![Finding::Lost(vec![HEATER])], &[DeviceFault::RefusesWrites]);
    turn_key_until(vec![Finding::Found(vec![(HEATER, 45.0)])], &[]);
}

fn a_loop_closes_through_it_and_survives_its_holder(protocol: Protocol) {
    let site = Site::new();
    let (file, device) = protocol.tank(&site);
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    let plant = Plant::run(site);
    plant.site.ok("set T1-TIC.SP=75");
    plant.kill(&[plant.site.status()["holder"].as_str().unwrap()]);
    wait_for_value(&plant.site, "T1-TEMP", 75.0);
    assert!(writes(&device, "watchdog").is_empty());
    plant.assert_audit_is_clean();
}

macro_rules! for_every_protocol {
    ($($rule:ident)*) => {$(
        mod $rule {
            use super::Protocol;

            #[test]
            fn over_modbus_tcp() {
                super::$rule(Protocol::ModbusTcp);
            }

            #[test]
            fn over_modbus_rtu() {
                super::$rule(Protocol::ModbusRtu);
            }

            #[test]
            fn over_ethernet_ip() {
                super::$rule(Protocol::EtherNetIp);
            }
        }
    )*};
}

for_every_protocol! {
    outputs_are_read_back_and_nothing_is_written_before_a_command
    each_reading_is_scaled_and_a_broken_wire_is_bad
    a_write_whose_timeout_would_outlast_its_window_never_leaves
    a_silent_device_is_bad_lets_a_fence_pass_and_is_read_back_when_it_returns
    a_refused_write_loses_that_actuator_alone_until_one_is_taken
    a_loop_closes_through_it_and_survives_its_holder
}

#[test]
fn devices_on_one_serial_line_take_turns_and_an_absent_one_harms_no_other() {
    let mut bench = Bench::edited(Protocol::ModbusRtu, |mut file| {
        let serial = file.lines().find(|line| line.starts_with("serial")).unwrap().to_owned();
        for (unit, tag) in [(2, "T1-PT{1..3}"), (9, "T1-RUNS")] {
            let input = file.lines().find(|line| line.contains(tag)).unwrap().to_owned();
            file = file.replace(&input, "");
            file += &format!(
                "[[modbus]]\nname = 'u{unit}'\ngateway = 'g1'\n{serial}\nunit_id = {unit}\ninputs = [{input}]\n"
            );
        }
        file
    });
    bench.until("both units", |bench, _| {
        !bench.readings[0].1.is_nan() && bench.readings[1].1 == 2.0
    });
    for cycle in 0..30 {
        bench.command(40.0, AMPLE);
        assert_eq!(bench.scan(), [], "in cycle {cycle}");
        assert_eq!(Vec::from_iter(bench.io.faults().into_iter().map(|(name, _)| name)), ["u9"]);
    }
}

#[test]
fn a_controllers_tag_of_another_type_is_bad_and_the_rest_are_read() {
    let mistaken = |file: String| file.replace("\"REAL\"", "\"DINT\"").replace("slot = 0", "");
    let mut bench = Bench::edited(Protocol::EtherNetIp, mistaken);
    bench.until("readings", |bench, _| bench.readings[1].1 == 2.0);
    assert!(bench.readings[0].1.is_nan());
    assert_eq!(bench.io.faults(), [("plc1".into(), DeviceFault::RefusesReads)]);
}
