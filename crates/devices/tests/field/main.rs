//! A gateway's I/O, set up from a line's file, against devices with the habits of real ones.

mod connections;
mod late_answers;
mod numbers;
mod options;
mod outputs;
mod paired;
mod revised;
mod serial;
mod slow_to_show;
mod unconfirmed;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_devices::{Debt, Modbus};
use baton_model::modbus::Table::{self, Coil, Holding, Input};
use baton_model::{DeviceFault, Finding, Found, GatewayId, Io, Line};
use baton_os::clock::deadline_in;
use baton_os::threads::Waker;
use baton_rack::scripted::{Rack, Reply};

const PATIENCE: Duration = Duration::from_secs(20);
/// The positions of the actuators.
const VALVE: usize = 0;
const PUMP: usize = 1;
const DOSE: usize = 2;
/// A flow, a valve, a pump and a dosing valve.
const SKID: &str = "
    inputs = [{ tag = 'T-S01', table = 'input', address = 0, raw = [0, 10000] }]
    outputs = [
      { tag = 'T-FV', table = 'holding', address = 0, raw = [0, 10000] },
      { tag = 'T-PUMP', table = 'coil', address = 0 },
      { tag = 'T-DOSE', table = 'holding', address = 4, raw = [0, 10000] },
    ]";

/// It scans and commands as a gateway would, but only while a test waits.
struct Gateway {
    io: Modbus,
    line: Line,
    readings: BTreeMap<String, f32>,
    /// The outputs that it commands, and those that it was last told of.
    wanted: Vec<f32>,
    found: Vec<Found>,
    read_backs: usize,
    /// Outputs that it gives in place of a command, for the dose alone.
    dosed: Option<[f32; 3]>,
}

/// A line with the sensors `T-S01` and on. Each of `devices` is the rest of a table for that server.
fn line(server: &Rack, sensors: usize, devices: &[&str]) -> Line {
    Line::parse("line.toml", &text_of_line(server, sensors, devices)).unwrap()
}

/// A file may give a pair's device a timeout of 400 ms only with `turn`. These tests need that long on a busy machine.
fn patient_pair(text: &str) -> Line {
    let short = text.replace("timeout_ms = 400", "timeout_ms = 99");
    let mut line = Line::parse("line.toml", &short).unwrap();
    for device in line.gateways.iter_mut().flat_map(|gateway| &mut gateway.devices) {
        if device.timeout == Duration::from_millis(99) {
            device.timeout = Duration::from_millis(400);
        }
    }
    line
}

fn text_of_line(server: &Rack, sensors: usize, devices: &[&str]) -> String {
    text_of_line_at(server.socket.port(), sensors, devices)
}

fn text_of_line_at(port: u16, sensors: usize, devices: &[&str]) -> String {
    let actuators = "
        actuators = [{ name = 'FV', safe = 0 }, { name = 'PUMP', safe = 0 }, { name = 'DOSE', safe = 0, actions = true }]
        loops = [{ name = 'FIC', pv = 'S01', actuator = 'FV', setpoint = 50, gain = 1 }]
        motors = [{ actuator = 'PUMP' }]";
    let actuators = if devices.concat().contains("outputs") { actuators } else { "" };
    let mut text = format!(
        "name = 'line'
        copy = [{{ name = 'a', address = '127.0.0.2' }}, {{ name = 'b', address = '127.0.0.3' }}, {{ name = 'c', address = '127.0.0.4' }}]
        gateway = [{{ name = 'g1', address = '127.0.0.5' }}]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        sensors = [{{ name = 'S{{01..{sensors:02}}}', span = [0, 100] }}]
        {actuators}"
    );
    for (unit, keys) in (1..).zip(devices) {
        text += &format!(
            "\n[[modbus]]\nname = 'd{unit}'\ngateway = 'g1'\naddress = '127.0.0.1'\nport = {port}\nunit_id = {unit}\n{keys}"
        );
    }
    text
}

impl Gateway {
    fn start(line: Line) -> Self {
        Self::start_as(line, GatewayId(0))
    }

    fn start_as(line: Line, me: GatewayId) -> Self {
        let io = Modbus::start(&line, me, &Waker::new().unwrap(), None).unwrap();
        let wanted = io.outputs().to_vec();
        Self {
            io,
            line,
            readings: BTreeMap::new(),
            wanted,
            found: Vec::new(),
            read_backs: 0,
            dosed: None,
        }
    }

    /// Returns once it has found the outputs of a [`SKID`] with these further keys.
    fn of_a_skid(server: &Rack, keys: &str) -> Self {
        let mut gateway = Self::start(line(server, 1, &[&format!("{keys}\n{SKID}")]));
        gateway.until("the outputs are found", |it| it.read_backs > 0);
        gateway
    }

    fn scan(&mut self) {
        let mut changed = Vec::new();
        self.io.scan(&mut changed);
        let named = |(id, value)| (self.line.catalog.point(id).name.to_owned(), value);
        self.readings.extend(changed.into_iter().map(named));
        for finding in self.io.take_findings() {
            let Finding::Found(found) = finding else { continue };
            for it in found.iter().filter(|it| it.has_moved) {
                self.wanted[it.position] = it.value;
            }
            (self.found, self.read_backs) = (found, self.read_backs + 1);
        }
    }

    fn cycle(&mut self) {
        self.scan();
        self.io.permit(Some(deadline_in(PATIENCE)));
        match self.dosed {
            Some(outputs) => self.io.write_one(&outputs, DOSE),
            None => self.io.write(&self.wanted),
        }
        std::thread::sleep(self.line.timing.cycle);
    }

    #[track_caller]
    fn until(&mut self, what: &str, mut holds: impl FnMut(&Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(
                began.elapsed() < PATIENCE,
                "it never came about that {what}: {:?}",
                self.io.faults()
            );
            self.cycle();
        }
    }

    #[track_caller]
    fn until_it_reads(&mut self, sensor: &str, value: f32) {
        self.until(&format!("{sensor} reads {value}"), |it| {
            it.readings.get(sensor) == Some(&value)
        });
    }

    #[track_caller]
    fn until_faulty(&mut self, fault: DeviceFault) {
        self.until(&format!("it is {fault:?}"), |it| it.io.faults().iter().any(|it| it.1 == fault));
    }

    /// Commands an output until its device has acknowledged it.
    #[track_caller]
    fn put(&mut self, position: usize, value: f32) {
        self.wanted[position] = value;
        self.until("the move is made", |it| {
            it.io.last_move(position).is_some_and(|it| it.value == value)
        });
    }
}
