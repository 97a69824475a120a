//! A device played by hand, for the moments that a real one cannot be made to hold.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use baton_model::modbus::{Channel, Format, Table, WordOrder};

use super::*;

const READ_HOLDING: u8 = 3;
const WRITE_HOLDING: u8 = 16;
/// The answer to a write, with the exception for a device that has failed.
const REFUSAL: [u8; 2] = [0x80 | WRITE_HOLDING, 4];
const AMPLE: Duration = Duration::from_secs(60);

/// The example's first gateway, with its valve in register 0 and its dosing pump in register 10.
fn gateway(timeout: Duration) -> (Modbus, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (format, word_order, span) = (Format::U16, WordOrder::HighFirst, [0.0, 100.0]);
    let at =
        |address| Channel { table: Table::Holding, address, format, word_order, raw: span, span };
    let mut line = baton_model::example(3);
    line.gateways[0].devices.push(Device {
        name: "rack".into(),
        address: listener.local_addr().unwrap(),
        unit_id: 1,
        network: None,
        timeout,
        heartbeat: None,
        inputs: Vec::new(),
        outputs: vec![(0, at(0)), (1, at(10))],
    });
    line.timing.cycle = AMPLE;
    (Modbus::start(&line, GatewayId(0), &Waker::new().unwrap(), None).unwrap(), listener)
}

fn connected(timeout: Duration) -> (Modbus, TcpStream) {
    let (mut io, listener) = gateway(timeout);
    let device = accept(&mut io, &listener, 37);
    (io, device)
}

/// Takes a connection, and lets the gateway find the valve where it stands.
fn accept(io: &mut Modbus, listener: &TcpListener, valve: u8) -> TcpStream {
    let mut device = listener.accept().unwrap().0;
    for value in [valve, 0] {
        let request = request(&mut device);
        answer(&mut device, &request, &[READ_HOLDING, 2, 0, value]);
    }
    until(|| {
        io.scan(&mut Vec::new());
        io.take_findings().contains(&Finding::Found(vec![(0, valve.into()), (1, 0.0)]))
    });
    device
}

fn request(device: &mut TcpStream) -> Vec<u8> {
    let mut bytes = [0; 260];
    let length = device.read(&mut bytes).unwrap();
    bytes[..length].to_vec()
}

fn answer(device: &mut TcpStream, request: &[u8], body: &[u8]) {
    let header = [request[0], request[1], 0, 0, 0, body.len() as u8 + 1, request[6]];
    device.write_all(&[&header, body].concat()).unwrap();
}

/// Takes a write, and gives its register and value with a way to answer it.
fn written(device: &mut TcpStream) -> ((u8, u8), impl FnOnce(&mut TcpStream) + use<>) {
    let request = request(device);
    assert_eq!(request[7], WRITE_HOLDING);
    ((request[9], request[14]), move |device: &mut _| answer(device, &request, &request[7..12]))
}

fn until(mut holds: impl FnMut() -> bool) {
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
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE / 2)));
    io.write(&[40.0, 80.0]);
    until(|| io.is_settled());
    assert!(!io.has_delivered(1, 80.0), "it never left");

    io.permit(Some(deadline_in(AMPLE * 2)));
    for is_refused in [true, false] {
        io.write(&[40.0, 80.0]);
        written(&mut device).1(&mut device);
        let dose = request(&mut device);
        assert!(!io.has_delivered(1, 80.0), "it has no answer yet");
        answer(&mut device, &dose, if is_refused { &REFUSAL } else { &dose[7..12] });
        until(|| io.is_settled());
        assert_eq!(io.has_delivered(1, 80.0), !is_refused);
    }
}

#[test]
fn an_unanswered_write_is_settled_by_resetting_its_connection() {
    let (mut io, mut device) = connected(Duration::from_secs(1));
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 1.0]);
    assert_eq!(written(&mut device).0, (0, 40));
    until(|| io.is_settled());
    assert_eq!(device.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn a_write_that_lands_after_its_timeout_is_found_and_the_safe_state_still_follows() {
    let (mut io, listener) = gateway(Duration::from_secs(1));
    let mut device = accept(&mut io, &listener, 37);
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 0.0]);
    let ((_, late), _never) = written(&mut device);
    io.permit(None);
    io.retreat(&[(0, 0.0)]);
    until(|| io.is_settled());

    let mut device = accept(&mut io, &listener, late);
    assert_eq!(written(&mut device).0, (0, 0));
}

#[test]
fn the_end_of_a_dose_is_not_withdrawn_with_a_command_that_agreed_with_it() {
    let (mut io, mut device) = connected(AMPLE);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[40.0, 80.0]);
    let (_, acknowledge) = written(&mut device);
    io.retreat(&[(1, 0.0)]);
    io.write(&[41.0, 0.0]);
    io.permit(None);
    acknowledge(&mut device);
    assert_eq!(written(&mut device).0, (10, 0));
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
