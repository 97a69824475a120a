//! Whole commands and rounds, against a rack that notes its requests and can hold an output.

mod failing_writes;
mod ignored_writes;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::MutexGuard;
use std::thread;

use baton_model::modbus::{Channel, Format, Table};
use baton_model::{Actuator, ActuatorId, Found};
use baton_os::clock::{moment, since};
use baton_rack::scripted::{Rack, Reply, State};

use super::tests::{AMPLE, READ_HOLDING, WRITE_HOLDING, until, until_found};
use baton_os::clock::deadline_in;

use super::*;

const SENSOR: u16 = 200;
const HEARTBEAT: u16 = 210;

/// An exception for an address, and a closed connection, which the gateway takes as it does a timeout.
const REFUSED: Reply = Reply::Refuse(2);
const UNANSWERED: Reply = Reply::HangUp;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Motor,
    /// A motor with no safe value.
    HeldMotor,
    Dose,
    HeldDose,
    /// A dose whose output is a single bit.
    CoarseDose,
    Loop,
}

/// A gateway whose actuators are in neighbouring registers of one rack, with no heartbeat.
struct Rig {
    io: Modbus,
    rack: Rack,
}

impl Rig {
    /// With a cycle of zero each scan brings a round at once, and with an ample one none does.
    fn new(kinds: &[Kind], cycle: Duration) -> Self {
        Self::altered(kinds, cycle, |_| {})
    }

    fn altered(kinds: &[Kind], cycle: Duration, alter: impl FnOnce(&mut Line)) -> Self {
        let rack = Rack::bridge();
        let mut line = line_of(kinds, rack.socket);
        line.timing.cycle = cycle;
        alter(&mut line);
        let mut io = Modbus::start(&line, GatewayId(0), &Waker::new().unwrap(), None).unwrap();
        until_found(&mut io);
        io.permit(Some(deadline_in(AMPLE * 4)));
        Self { io, rack }
    }

    fn rack(&self) -> MutexGuard<'_, State> {
        self.rack.state()
    }

    /// The function and the registers of each request so far.
    fn requests(&self) -> Vec<(u8, Range<u16>)> {
        (self.rack().requests.iter())
            .map(|it| (it.function, it.first..it.first + it.count))
            .collect()
    }

    /// `mishap` sees each write's registers and values, and may say what befalls it.
    fn fail_writes(
        &self,
        mut mishap: impl FnMut(Range<u16>, &[u16]) -> Option<Reply> + Send + 'static,
    ) {
        self.rack.reply(move |it| match &it.written[..] {
            [] => Reply::Serve,
            values => mishap(it.first..it.first + it.count, values).unwrap_or(Reply::Serve),
        });
    }

    /// Gives the requests that the command took.
    fn command(&mut self, outputs: &[f32]) -> Vec<(u8, Range<u16>)> {
        self.rack().requests.clear();
        self.io.write(outputs);
        until(|| self.io.is_settled());
        self.requests()
    }

    fn scan_until(&mut self, holds: impl Fn(&Self) -> bool) {
        until(|| {
            self.io.scan(&mut Vec::new());
            holds(self)
        });
    }

    fn end_the_dose(&mut self) -> Move<Deadline> {
        self.io.retreat(&[(0, 0.0)]);
        until(|| self.io.last_move(0).is_some_and(|last| last.value == 0.0));
        self.io.last_move(0).unwrap()
    }
}

fn line_of(kinds: &[Kind], device: SocketAddr) -> Line {
    let mut line = baton_model::example(3);
    let actuator = |kind: &Kind| Actuator {
        safe: (![Kind::HeldMotor, Kind::HeldDose].contains(kind)).then_some(0.0),
        actions: [Kind::Dose, Kind::HeldDose, Kind::CoarseDose].contains(kind),
        rest: 0.0,
        ..line.actuators[0].clone()
    };
    line.actuators = kinds.iter().map(actuator).collect();
    let looped = (0..).zip(kinds).filter(|(_, kind)| **kind == Kind::Loop);
    let moving = |(at, _)| {
        let actuator = ActuatorId(at);
        let target = Target::Legs(vec![Leg { actuator, closed_at: 0.0, open_at: 100.0 }]);
        Loop { actuator, target, ..line.loops[0].clone() }
    };
    line.loops = looped.map(moving).collect();
    let channel = |address, top| Channel::new(Table::Holding, address, Format::U16, [0.0, top]);
    let top = |kind: &Kind| if *kind == Kind::CoarseDose { 1.0 } else { 100.0 };
    let gateway = &mut line.gateways[0];
    gateway.actuators = 0..kinds.len() as u16;
    gateway.devices.push(Device {
        inputs: [(gateway.inputs[0], channel(SENSOR, 100.0))].into_iter().collect(),
        outputs: (0..).zip(kinds).map(|(at, kind)| (at.into(), channel(at, top(kind)))).collect(),
        ..Device::new("rack", device, AMPLE)
    });
    line
}

fn writes(requests: &[(u8, Range<u16>)]) -> Vec<Range<u16>> {
    requests.iter().filter(|it| it.0 == WRITE_HOLDING).map(|it| it.1.clone()).collect()
}

#[test]
fn an_output_that_is_rounded_to_off_keeps_no_stop_from_its_device() {
    let mut rig = Rig::new(&[Kind::CoarseDose, Kind::Motor], AMPLE);
    rig.command(&[30.0, 100.0]);
    // For longer than a device is given to show a start.
    thread::sleep(Duration::from_millis(1_100));
    rig.command(&[30.0, 0.0]);
    assert_eq!(rig.rack().value(1), 0, "the pump runs on");
}

#[test]
fn a_motor_or_dose_with_no_safe_value_is_not_started_again_when_its_device_stops_it() {
    for kind in [Kind::HeldMotor, Kind::HeldDose] {
        let mut rig = Rig::new(&[kind, Kind::Motor], AMPLE);
        for _ in 0..2 {
            rig.command(&[100.0, 0.0]);
        }
        rig.rack().put(0, 0);
        rig.command(&[100.0, 0.0]);
        assert_eq!(rig.rack().value(0), 0, "it has started again");
        assert_eq!(
            until_found(&mut rig.io)[0],
            Found { position: 0, value: 0.0, has_moved: true, is_inherited: false }
        );
    }
}

#[test]
fn idle_motors_between_running_ones_take_one_write_a_command_and_each_has_its_turn() {
    let (mut rig, outputs) = (Rig::new(&[Kind::Motor; 40], AMPLE), [100.0, 0.0].repeat(20));
    rig.command(&outputs);
    let mut written: Vec<_> = (0..20).flat_map(|_| writes(&rig.command(&outputs))).collect();
    written.sort_by_key(|registers| registers.start);
    assert_eq!(written, (1..40).step_by(2).map(|at| at..at + 1).collect::<Vec<_>>());

    for at in [7, 21] {
        rig.rack().put(at, 100);
    }
    rig.command(&outputs);
    assert_eq!([7, 21].map(|at| rig.rack().value(at)), [0, 0], "late starts stand");
}

#[test]
fn a_valve_that_is_wide_open_does_not_split_its_neighbours_write() {
    let mut rig = Rig::new(&[Kind::Loop; 40], AMPLE);
    rig.command(&[40.0, 100.0].repeat(20));
    assert_eq!(writes(&rig.command(&[41.0, 100.0].repeat(20))), vec![0..39; 1]);
}

#[test]
fn a_command_that_outlasts_a_cycle_lets_the_sensors_be_read_between_its_writes() {
    let mut rig = Rig::new(&[Kind::Loop, Kind::Motor].repeat(3), Duration::ZERO);
    rig.command(&[40.0, 100.0].repeat(3));
    let requests = rig.command(&[41.0, 100.0].repeat(3));
    let first = requests.iter().position(|it| *it == (WRITE_HOLDING, 0..1)).unwrap();
    assert_eq!(requests[first + 1], (READ_HOLDING, SENSOR..SENSOR + 1));
}

#[test]
fn a_dose_that_its_device_ends_while_no_commands_come_is_seen_to_end() {
    let mut rig = Rig::new(&[Kind::Dose], Duration::ZERO);
    for _ in 0..2 {
        rig.command(&[80.0]);
    }
    rig.io.permit(None);
    rig.rack().put(0, 0);
    rig.scan_until(|rig| rig.io.last_move(0).is_some_and(|last| last.value == 0.0));
}

#[test]
fn while_no_commands_come_an_idle_output_is_written_for_a_watchdog_that_only_writes_feed() {
    let mut rig = Rig::new(&[Kind::Motor, Kind::Loop, Kind::Motor], Duration::ZERO);
    rig.command(&[100.0, 40.0, 0.0]);
    rig.io.permit(None);
    rig.rack().requests.clear();
    rig.scan_until(|rig| writes(&rig.requests()).len() >= 3);
    assert!(writes(&rig.requests()).iter().all(|registers| *registers == (2..3)));
}

#[test]
fn a_dose_that_was_never_open_is_not_known_to_have_lasted() {
    for (kind, is_held) in [(Kind::Dose, true), (Kind::CoarseDose, false), (Kind::Dose, false)] {
        let mut rig = Rig::new(&[kind], AMPLE);
        rig.rack().held.extend(is_held.then_some(0));
        for _ in 0..2 {
            rig.command(&[30.0]);
        }
        let opening = rig.io.last_move(0).unwrap();
        let has_lasted = rig.end_the_dose().earliest != opening.latest;
        assert_eq!(has_lasted, kind == Kind::Dose && !is_held);
    }
}

/// For how long the gateway takes a dose to have been open, at least.
fn known_to_have_lasted(opening: Move<Deadline>, end: Move<Deadline>) -> Duration {
    since(opening.latest).saturating_sub(since(end.earliest))
}

#[test]
fn a_dose_that_its_device_holds_back_is_not_counted_from_before_it_was_read_as_shut() {
    let mut rig = Rig::new(&[Kind::Dose], AMPLE);
    rig.rack().held.push(0);
    rig.command(&[80.0]);
    let opening = rig.io.last_move(0).unwrap();
    thread::sleep(Duration::from_millis(50));
    let still_shut = moment();
    rig.command(&[80.0]);
    rig.rack().held.clear();
    rig.rack().put(0, 80);
    rig.command(&[80.0]);
    let lasted = known_to_have_lasted(opening, rig.end_the_dose());
    assert!(lasted <= since(still_shut), "a shut valve counts as open");
}

/// No commands come meanwhile, as on a line with a long cycle.
#[test]
fn both_moves_of_a_dose_are_read_and_are_known_only_once_they_have_shown() {
    for safe in [0.0, 80.0] {
        let mut rig =
            Rig::altered(&[Kind::Dose], AMPLE, |line| line.actuators[0].safe = Some(safe));
        let mut move_late = |value: u16| {
            rig.rack().held = vec![0];
            rig.command(&[value.into()]);
            until(|| rig.requests().last() == Some(&(READ_HOLDING, 0..1)));
            thread::sleep(Duration::from_millis(100));
            let made_at = moment();
            rig.rack().put(0, value);
            rig.command(&[value.into()]);
            (made_at, rig.io.last_move(0).unwrap())
        };
        let (opened_at, opening) = move_late(80);
        assert!(since(opened_at) < since(opening.earliest), "it is no longer timed from its write");
        let (shut_at, end) = move_late(0);
        assert!(since(end.latest) <= since(shut_at), "an open valve counts as shut");
        let lasted = known_to_have_lasted(opening, end) + since(shut_at);
        assert!(lasted <= since(opened_at), "a shut valve counts as open");
    }
}

#[test]
fn a_stop_that_the_device_acknowledges_and_ignores_is_not_told_and_becomes_a_fault() {
    for kind in [Kind::Dose, Kind::Motor] {
        let mut rig = Rig::new(&[kind, Kind::Motor], Duration::ZERO);
        rig.command(&[100.0, 0.0]);
        rig.rack().held.push(0);
        rig.command(&[0.0, 0.0]);
        assert_eq!(rig.io.last_move(0), None, "it is taken to have stopped");
        rig.scan_until(|rig| rig.io.findings.contains(&Finding::Lost(vec![0])));
        assert_eq!(rig.io.faults(), [("rack".into(), DeviceFault::RefusesWrites)]);

        rig.rack().held.clear();
        rig.command(&[0.0, 0.0]);
        rig.scan_until(|rig| rig.io.faults().is_empty());
        assert_eq!(rig.io.last_move(0).map(|last| last.value), Some(0.0));
    }
}

/// With a cycle of zero one is always due. Two slow requests without one would bring a doubt, which
/// voids the next command, and so on for ever.
#[test]
fn a_heartbeat_that_is_due_waits_for_one_request_at_most_with_commands_or_without() {
    let kinds = [Kind::Loop, Kind::Motor, Kind::Dose].repeat(2);
    let mut rig = Rig::altered(&kinds, Duration::ZERO, |line| {
        let device = &mut line.gateways[0].devices[0];
        device.heartbeat = Some(HEARTBEAT);
        for (_, channel) in device.outputs.iter_mut() {
            channel.address *= 2;
        }
    });
    rig.io.retreat(&[(2, 0.0), (5, 0.0)]);
    rig.command(&[40.0, 100.0, 0.0].repeat(2));
    rig.command(&[41.0, 100.0, 0.0].repeat(2));
    rig.io.permit(None);
    rig.scan_until(|rig| rig.rack().requests.len() > 80);
    let requests = rig.requests();
    let unfed = requests.windows(2).find(|pair| pair.iter().all(|it| it.1.start != HEARTBEAT));
    assert_eq!(unfed, None);
}

#[test]
fn a_motor_that_its_device_stops_with_a_value_below_its_range_is_not_started_again() {
    let mut rig = Rig::altered(&[Kind::Motor], AMPLE, |line| {
        line.gateways[0].devices[0].outputs[0].1.raw = [40.0, 200.0];
    });
    for _ in 0..2 {
        rig.command(&[100.0]);
    }
    rig.rack().put(0, 0);
    rig.command(&[100.0]);
    assert_eq!(rig.rack().value(0), 0, "it has started again");
}

#[test]
fn a_faint_output_that_its_device_takes_for_off_is_not_thought_to_run_on() {
    let mut rig = Rig::altered(&[Kind::Motor; 2], AMPLE, |line| {
        line.gateways[0].devices[0].outputs[0].1.raw = [0.0, 250.0];
    });
    rig.rack().held.push(0);
    for _ in 0..2 {
        rig.command(&[0.4, 100.0]);
    }
    assert!(rig.io.last_move(0).is_some());
}

#[test]
fn a_dose_whose_rest_is_not_its_safe_value_is_judged_by_its_rest() {
    for (safe, rest, value) in [(0.0, 20.0, 80.0), (0.0, 20.0, 0.0), (100.0, 0.0, 100.0)] {
        let mut rig = Rig::altered(&[Kind::Dose, Kind::Motor], AMPLE, |line| {
            (line.actuators[0].safe, line.actuators[0].rest) = (Some(safe), rest);
        });
        // The motor runs, so that the valve is read at each command.
        let mut put = |value, is_held: bool, times| {
            rig.rack().held = Vec::from_iter(is_held.then_some(0));
            for _ in 0..times {
                rig.command(&[value, 100.0]);
            }
            rig.io.last_move(0)
        };
        put(rest, false, 2);
        let opening = put(value, false, 1).expect("its opening is not told");
        put(value, false, 1);
        assert_ne!(put(rest, false, 2).unwrap().earliest, opening.latest, "it has not run");

        let opening = put(value, true, 1).unwrap();
        put(value, true, 1);
        assert_eq!(put(rest, false, 2).unwrap().earliest, opening.latest, "it has run");

        put(value, false, 2);
        assert_eq!(put(rest, true, 1), None, "it is taken to have ended");
    }
}

#[test]
fn a_dose_that_its_device_puts_back_to_a_rest_that_is_not_safe_is_not_opened_again() {
    for value in [0.0, 80.0] {
        let mut rig = Rig::altered(&[Kind::Dose], AMPLE, |line| line.actuators[0].rest = 20.0);
        for value in [20.0, 20.0, value, value] {
            rig.command(&[value]);
        }
        rig.rack().put(0, 20);
        rig.command(&[value]);
        assert_eq!(rig.rack().value(0), 20, "it has opened again");
        assert_eq!(
            until_found(&mut rig.io),
            [Found { position: 0, value: 20.0, has_moved: true, is_inherited: false }]
        );
    }
}

#[test]
fn a_device_whose_every_command_ends_in_a_read_back_is_faulty_and_goes_to_its_safe_state() {
    let mut rig = Rig::new(&[Kind::Motor, Kind::Motor], AMPLE);
    for _ in 0..2 {
        rig.command(&[100.0, 100.0]);
    }
    // So it reads as stopped at each command's look, and as running at each read-back.
    let mut is_off = false;
    rig.rack.reply(move |it| {
        is_off ^= it.reads(Table::Holding, 0);
        if is_off && it.reads(Table::Holding, 0) { Reply::ShowFirst(0) } else { Reply::Serve }
    });
    let mut was_faulty = false;
    until(|| {
        rig.io.scan(&mut Vec::new());
        was_faulty |= rig.io.faults() == [("rack".into(), DeviceFault::MissesCommands)];
        rig.io.write(&[100.0, 0.0]);
        rig.rack().value(1) == 0
    });
    assert!(was_faulty);
}

#[test]
fn outputs_whose_writes_fail_do_not_take_the_rest_of_their_device_out_of_reach() {
    let mut rig = Rig::altered(&[Kind::Motor, Kind::Loop, Kind::Loop], AMPLE, |line| {
        let outputs = &mut line.gateways[0].devices[0].outputs;
        for (_, channel) in outputs.iter_mut() {
            channel.address *= 2;
        }
    });
    // Each refusal brings a read-back, so no command ever gets as far as its last request.
    rig.fail_writes(|at, _| [2, 4].contains(&at.start).then_some(REFUSED));
    let began = std::time::Instant::now();
    until(|| {
        rig.io.scan(&mut Vec::new());
        assert_ne!(rig.io.faults(), [("rack".into(), DeviceFault::MissesCommands)]);
        rig.io.write(&[100.0, 40.0, 40.0]);
        began.elapsed() > Duration::from_millis(1_500) && rig.rack().value(0) == 100
    });
}

#[test]
fn a_feed_is_unconfirmed_until_its_device_acknowledges_that_it_is_shut() {
    let mut rig = Rig::altered(&[Kind::Motor], AMPLE, |line| {
        line.feeds.insert(ActuatorId(0));
        line.keep_only_the_part_of(GatewayId(0));
    });
    rig.command(&[100.0]);
    rig.scan_until(|rig| rig.io.unconfirmed_feeds().is_empty());
    rig.fail_writes(|_, _| Some(Reply::ServeAfter(AMPLE / 2)));
    rig.io.write(&[0.0]);
    until(|| rig.rack().value(0) == 0);
    rig.io.scan(&mut Vec::new());
    assert_eq!(rig.io.unconfirmed_feeds(), [0]);
}
