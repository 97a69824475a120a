//! A device played by hand, for the moments that a real one cannot be made to hold.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use baton_model::Found;
use baton_model::modbus::{Channel, Format, Table};
use baton_os::clock::left_until;

use baton_os::clock::deadline_in;

use super::*;

pub(super) const READ_HOLDING: u8 = 3;
pub(super) const WRITE_HOLDING: u8 = 16;
/// The answer to a write, with the exception for a device that has failed.
const REFUSAL: [u8; 2] = [0x80 | WRITE_HOLDING, 4];
pub(super) const AMPLE: Duration = Duration::from_secs(60);

/// The example's first gateway, with its valve in register 0 and its dosing pump in register 10.
fn gateway(timeout: Duration) -> (Modbus, TcpListener) {
    amended(timeout, |_| {})
}

fn amended(timeout: Duration, amend: impl FnOnce(&mut Line)) -> (Modbus, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let at = |address| Channel::new(Table::Holding, address, Format::U16, [0.0, 100.0]);
    let mut line = baton_model::example(3);
    line.gateways[0].devices.push(Device {
        outputs: vec![(0, at(0)), (1, at(10))],
        ..Device::new("rack", listener.local_addr().unwrap(), timeout)
    });
    line.timing.cycle = AMPLE;
    amend(&mut line);
    (Modbus::start(&line, GatewayId(0), &Waker::new().unwrap(), None).unwrap(), listener)
}

fn connected(timeout: Duration) -> (Modbus, TcpStream) {
    let (mut io, listener) = gateway(timeout);
    let device = accept(&mut io, &listener, 37);
    (io, device)
}

/// Takes a connection, and lets the gateway find the valve where it stands.
fn accept(io: &mut Modbus, listener: &TcpListener, valve: u8) -> TcpStream {
    io.scan(&mut Vec::new());
    let mut device = listener.accept().unwrap().0;
    show_outputs(io, &mut device, valve);
    device
}

/// Answers a read-back, whose result the gateway must then be given.
fn show_outputs(io: &mut Modbus, device: &mut TcpStream, valve: u8) {
    for value in [valve, 0] {
        let request = request(device);
        answer(device, &request, &[READ_HOLDING, 2, 0, value]);
    }
    let found = until_found(io);
    assert_eq!((found[0].value, found[1].value), (valve.into(), 0.0));
}

pub(super) fn until_found(io: &mut Modbus) -> Vec<Found> {
    let mut all = Vec::new();
    until(|| {
        io.scan(&mut Vec::new());
        if let Some(Finding::Found(found)) = io.take_findings().first() {
            all.clone_from(found);
        }
        !all.is_empty()
    });
    all
}

/// Plays a sound device with these registers, for as long as the test lasts.
fn serve(listener: TcpListener, mut registers: [u8; 11]) {
    thread::spawn(move || {
        for mut device in listener.incoming().flatten() {
            let mut bytes = [0; 260];
            while device.read(&mut bytes).is_ok_and(|length| length > 0) {
                let register = &mut registers[usize::from(bytes[9])];
                let body = if bytes[7] == WRITE_HOLDING {
                    *register = bytes[14];
                    bytes[7..12].to_vec()
                } else {
                    [vec![READ_HOLDING, bytes[11] * 2], [0, *register].repeat(bytes[11].into())]
                        .concat()
                };
                _ = device.write_all(&frame(&bytes, &body));
            }
        }
    });
}

fn stands_at(io: &Modbus, position: usize, value: f32) -> bool {
    io.last_move(position).is_some_and(|last| last.value == value)
}

/// The next but for markers, which are the only reads of two registers.
fn request(device: &mut TcpStream) -> Vec<u8> {
    let mut bytes = [0; 260];
    let length = device.read(&mut bytes).unwrap();
    if (bytes[7], bytes[11]) != (READ_HOLDING, 2) {
        return bytes[..length].to_vec();
    }
    answer(device, &bytes, &[READ_HOLDING, 4, 0, 0, 0, 0]);
    request(device)
}

fn answer(device: &mut TcpStream, request: &[u8], body: &[u8]) {
    device.write_all(&frame(request, body)).unwrap();
}

fn frame(request: &[u8], body: &[u8]) -> Vec<u8> {
    [&[request[0], request[1], 0, 0, 0, body.len() as u8 + 1, request[6]], body].concat()
}

/// Takes a write, and gives its register and value with a way to answer it.
fn written(device: &mut TcpStream) -> ((u8, u8), impl FnOnce(&mut TcpStream) + use<>) {
    let request = request(device);
    assert_eq!(request[7], WRITE_HOLDING);
    ((request[9], request[14]), move |device: &mut _| answer(device, &request, &request[7..12]))
}

/// Answers the read with which a command begins while the valve is open.
fn show_valve(device: &mut TcpStream, value: u8) {
    let request = request(device);
    assert_eq!((request[7], request[9]), (READ_HOLDING, 0));
    answer(device, &request, &[READ_HOLDING, 2, 0, value]);
}

pub(super) fn until(mut holds: impl FnMut() -> bool) {
    let deadline = deadline_in(AMPLE);
    while !holds() {
        assert!(!left_until(deadline).is_zero(), "gave up waiting");
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_closing_window_waits_for_the_write_in_flight_and_drops_the_rest() {
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[40.0, 1.0]);
    show_valve(&mut device, 37);
    let (first, acknowledge) = written(&mut device);
    assert_eq!(first, (0, 40));
    io.write(&[41.0, 2.0]);
    io.permit(None);
    assert!(!io.is_settled());
    acknowledge(&mut device);
    until(|| io.is_settled());

    io.retreat(&[(1, 9.0)]);
    assert_eq!(written(&mut device).0, (10, 9));
}

#[test]
fn a_write_that_could_outlast_its_window_never_leaves() {
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE / 2)));
    io.write(&[40.0, 1.0]);
    until(|| io.is_settled());
    io.retreat(&[(1, 9.0)]);
    assert_eq!(written(&mut device).0, (10, 9));
}

#[test]
fn a_value_is_delivered_only_once_its_device_has_acknowledged_it() {
    let (mut io, _device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE / 2)));
    io.write(&[40.0, 80.0]);
    until(|| io.is_settled());
    assert!(!stands_at(&io, 1, 80.0), "it never left");

    for is_refused in [true, false] {
        let (mut io, mut device) = connected(AMPLE);
        io.permit(Some(deadline_in(AMPLE * 2)));
        io.write(&[40.0, 80.0]);
        show_valve(&mut device, 37);
        written(&mut device).1(&mut device);
        let dose = request(&mut device);
        assert!(!stands_at(&io, 1, 80.0), "it has no answer yet");
        answer(&mut device, &dose, if is_refused { &REFUSAL } else { &dose[7..12] });
        until(|| io.is_settled());
        assert_eq!(stands_at(&io, 1, 80.0), !is_refused);
    }
}

#[test]
fn an_unanswered_write_is_settled_by_resetting_its_connection() {
    let (mut io, mut device) = connected(Duration::from_secs(1));
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 1.0]);
    show_valve(&mut device, 37);
    assert_eq!(written(&mut device).0, (0, 40));
    until(|| io.is_settled());
    assert_eq!(device.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn the_safe_state_follows_a_write_that_lands_after_its_timeout() {
    let (mut io, listener) = gateway(Duration::from_secs(1));
    let mut device = accept(&mut io, &listener, 37);
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 0.0]);
    show_valve(&mut device, 37);
    assert_eq!(written(&mut device).0, (0, 40));
    io.permit(None);
    io.retreat(&[(0, 0.0)]);
    until(|| io.is_settled());

    io.scan(&mut Vec::new());
    let mut device = listener.accept().unwrap().0;
    assert_eq!(written(&mut device).0, (0, 0));
}

#[test]
fn a_write_that_lands_even_after_the_safe_state_is_found() {
    let (mut io, listener) = gateway(Duration::from_secs(1));
    let mut device = accept(&mut io, &listener, 37);
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 0.0]);
    show_valve(&mut device, 37);
    let ((_, late), _never) = written(&mut device);
    io.permit(None);
    io.retreat(&[(0, 0.0)]);
    until(|| io.is_settled());

    io.scan(&mut Vec::new());
    let mut device = listener.accept().unwrap().0;
    written(&mut device).1(&mut device);
    show_outputs(&mut io, &mut device, late);
}

#[test]
fn the_end_of_a_dose_is_not_withdrawn_with_a_command_that_agreed_with_it() {
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[40.0, 80.0]);
    show_valve(&mut device, 37);
    let (_, acknowledge) = written(&mut device);
    io.retreat(&[(1, 0.0)]);
    io.write(&[41.0, 0.0]);
    io.permit(None);
    acknowledge(&mut device);
    assert_eq!(written(&mut device).0, (10, 0));
}

#[test]
fn an_output_that_reads_as_safe_stops_a_command_only_if_it_has_been_seen_running() {
    for (shown_before, next_request) in [(0, WRITE_HOLDING), (37, READ_HOLDING)] {
        let (mut io, mut device) = connected(AMPLE);
        io.permit(Some(deadline_in(AMPLE * 2)));
        io.write(&[40.0, 0.0]);
        show_valve(&mut device, shown_before);
        for _ in 0..2 {
            written(&mut device).1(&mut device);
        }
        io.write(&[40.0, 0.0]);
        show_valve(&mut device, 0);
        io.scan(&mut Vec::new());
        assert_eq!(request(&mut device)[7], next_request);
    }
}

#[test]
fn an_output_that_is_on_is_written_again_only_if_it_is_found_elsewhere() {
    for (shown, first_write) in [(100, (10, 0)), (60, (0, 100))] {
        let (mut io, listener) = gateway(AMPLE);
        let mut device = accept(&mut io, &listener, 100);
        io.permit(Some(deadline_in(AMPLE * 2)));
        io.write(&[100.0, 0.0]);
        show_valve(&mut device, shown);
        assert_eq!(written(&mut device).0, first_write);
    }
}

#[test]
fn a_device_with_no_heartbeat_is_written_to_though_all_its_outputs_are_on() {
    let (mut io, listener) = gateway(AMPLE);
    let mut device = accept(&mut io, &listener, 100);
    device.set_read_timeout(Some(AMPLE / 2)).unwrap();
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[100.0, 80.0]);
    show_valve(&mut device, 100);
    written(&mut device).1(&mut device);
    let show_open = |device: &mut TcpStream| {
        let look = request(device);
        answer(device, &look, &[READ_HOLDING, 2, 0, 80]);
    };
    show_open(&mut device);
    io.write(&[100.0, 80.0]);
    show_valve(&mut device, 100);
    show_open(&mut device);
    assert_eq!(written(&mut device).0, (0, 100), "the dose is the last to be repeated");
}

#[test]
fn an_output_that_came_on_though_its_write_was_refused_is_written_until_that_is_taken() {
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[100.0, 0.0]);
    show_valve(&mut device, 37);
    let start = request(&mut device);
    answer(&mut device, &start, &REFUSAL);
    io.scan(&mut Vec::new());
    show_outputs(&mut io, &mut device, 100);
    io.write(&[100.0, 0.0]);
    show_valve(&mut device, 100);
    device.set_read_timeout(Some(AMPLE / 2)).unwrap();
    let writes = [(); 2].map(|()| {
        let (write, acknowledge) = written(&mut device);
        acknowledge(&mut device);
        write
    });
    assert!(writes.contains(&(0, 100)), "it would count as out of reach for as long as it ran");
}

#[test]
fn a_device_out_of_reach_is_lost_at_every_scan_so_that_a_new_life_doses_nothing_into_it() {
    let (mut io, _never_answers) = gateway(AMPLE);
    for _ in 0..2 {
        io.scan(&mut Vec::new());
        assert_eq!(io.take_findings(), [Finding::Lost(vec![0, 1])]);
    }
}

#[test]
fn a_device_that_talks_nonsense_is_never_found() {
    let (mut io, listener) = gateway(Duration::from_millis(20));
    let mut random = fastrand::Rng::with_seed(1);
    listener.set_nonblocking(true).unwrap();
    let mut answers = 0;
    until(|| {
        io.scan(&mut Vec::new());
        assert!(io.take_findings().iter().all(|finding| matches!(finding, Finding::Lost(_))));
        let mut bytes = [0; 12];
        if let Ok((mut device, _)) = listener.accept()
            && device.read_exact(&mut bytes).is_ok()
        {
            let (function, length) = (random.u8(..44) | random.u8(..2) << 7, random.u8(..12));
            let mut frame = vec![bytes[0], bytes[1], 0, 0, 0, length, bytes[6], function];
            frame.extend(
                (0..10).map(|_| if random.bool() { random.u8(..8) } else { random.u8(..) }),
            );
            drop(device.write_all(&frame));
            drop(device.shutdown(std::net::Shutdown::Write));
            answers += 1;
        }
        answers == 3000
    });
}

#[test]
fn a_device_that_has_never_answered_is_silent_and_its_outputs_are_lost() {
    let (mut io, _listener) = gateway(AMPLE);
    io.scan(&mut Vec::new());
    assert_eq!(io.take_findings(), [Finding::Lost(vec![0, 1])]);
    assert_eq!(io.faults(), [("rack".into(), DeviceFault::Silent)]);
}

#[test]
fn a_device_that_every_command_reaches_too_late_is_faulty_and_goes_to_its_safe_state() {
    let timeout = Duration::from_millis(500);
    let (mut io, listener) = amended(timeout, |line| {
        (line.timing.cycle, line.timing.hold) = (timeout / 50, timeout / 5);
    });
    serve(listener, [37; 11]);
    until_found(&mut io);
    let command_until = |io: &mut Modbus, lease, holds: &dyn Fn(&Modbus) -> bool| {
        until(|| {
            io.scan(&mut Vec::new());
            io.permit(Some(deadline_in(lease)));
            io.write(&[40.0, 0.0]);
            holds(io)
        });
    };
    let is_upset = |finding: &Finding| match finding {
        Finding::Found(found) => {
            found[0] == Found { position: 0, value: 0.0, has_moved: true, ..found[0] }
        }
        Finding::Lost(_) | Finding::Unconfirmed(_) | Finding::Unread => false,
    };
    command_until(&mut io, timeout / 2, &|io| io.findings.iter().any(is_upset));
    assert_eq!(io.faults(), [("rack".into(), DeviceFault::MissesCommands)]);
    command_until(&mut io, AMPLE, &|io| io.faults().is_empty() && stands_at(io, 0, 40.0));
}

#[test]
fn a_scan_says_how_old_the_readings_are_that_control_uses() {
    let (mut io, listener) = amended(AMPLE, |line| {
        let gateway = &mut line.gateways[0];
        let rack = &mut gateway.devices[0];
        rack.inputs = [(gateway.inputs[0], rack.outputs[0].1.clone())].into_iter().collect();
        line.timing.max_input_age = AMPLE * 2;
    });
    serve(listener, [37; 11]);
    until_found(&mut io);
    let taken = io.oldest_reading().unwrap();
    io.scan(&mut Vec::new());
    assert_eq!(io.oldest_reading(), Some(taken), "it is no younger for being scanned again");
}

#[test]
fn neither_write_of_a_dose_waits_for_the_rest_of_a_poll() {
    let (mut io, listener) = amended(AMPLE, |line| {
        let gateway = &mut line.gateways[0];
        let rack = &mut gateway.devices[0];
        let at = |address| (gateway.inputs[0], Channel { address, ..rack.outputs[0].1.clone() });
        rack.inputs = [at(2), at(4), at(6)].into_iter().collect();
        // Each scan is due at once, so it is polled for at once.
        line.timing.cycle = Duration::ZERO;
        rack.outputs.remove(0);
    });
    io.scan(&mut Vec::new());
    let mut device = listener.accept().unwrap().0;
    let read = |device: &mut TcpStream, meanwhile: &mut dyn FnMut()| {
        let request = request(device);
        assert_eq!(request[7], READ_HOLDING);
        meanwhile();
        answer(device, &request, &[READ_HOLDING, 2, 0, 0]);
    };
    for _ in 0..4 {
        read(&mut device, &mut || ());
    }
    until_found(&mut io);

    io.permit(Some(deadline_in(AMPLE * 2)));
    read(&mut device, &mut || io.write(&[0.0, 80.0]));
    let (opening, acknowledge) = written(&mut device);
    acknowledge(&mut device);
    // The valve is read first, and then the poll goes on.
    read(&mut device, &mut || ());
    read(&mut device, &mut || io.retreat(&[(1, 0.0)]));
    assert_eq!([opening, written(&mut device).0], [(10, 80), (10, 0)]);
}

#[test]
fn a_failed_write_is_a_stray_unless_the_read_back_shows_that_it_has_made_its_move() {
    for (stood, shown, stray) in [(37, 37, Some(40.0)), (37, 40, None), (40, 40, Some(40.0))] {
        let (mut io, listener) = gateway(AMPLE);
        let mut device = accept(&mut io, &listener, stood);
        io.permit(Some(deadline_in(AMPLE * 2)));
        io.write(&[40.0, 0.0]);
        show_valve(&mut device, stood);
        assert_eq!(written(&mut device).0, (0, 40));
        drop(device);
        until(|| io.is_settled());
        let mut device = accept(&mut io, &listener, shown);
        io.retreat(&[(0, 0.0)]);
        written(&mut device).1(&mut device);
        until(|| stands_at(&io, 0, 0.0));
        assert_eq!(io.last_move(0).unwrap().stray.map(|(value, _)| value), stray);
    }
}

#[test]
fn a_dose_that_reads_as_shut_is_not_the_output_that_is_written_for_the_watchdog() {
    let (mut io, listener) =
        amended(AMPLE, |line| _ = line.gateways[0].devices[0].outputs.remove(0));
    io.scan(&mut Vec::new());
    let mut device = listener.accept().unwrap().0;
    let show_shut = |device: &mut TcpStream| {
        let look = request(device);
        answer(device, &look, &[READ_HOLDING, 2, 0, 0]);
    };
    // The first answer is thrown away.
    for _ in 0..2 {
        show_shut(&mut device);
    }
    until_found(&mut io);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[0.0, 80.0]);
    written(&mut device).1(&mut device);
    io.write(&[0.0, 80.0]);
    device.set_nonblocking(true).unwrap();
    until(|| {
        let mut next = [0; 8];
        if device.peek(&mut next).is_ok() {
            assert_ne!(next[7], WRITE_HOLDING, "it is opened again");
            show_shut(&mut device);
        }
        io.is_settled()
    });
}
