//! A meter on a serial bus, where no answer says which request it is to.

use std::fs::File;
use std::io::{Read, Write};
use std::time::Duration;

use baton_model::{DeviceFault, Line};
use nix::pty::{OpenptyResult, openpty};

use crate::{Gateway, Rack, text_of_line};

/// Two registers that take a request each, and whose answers look alike.
fn line(port: &str) -> Line {
    let meter = format!(
        "\n[[modbus]]\nname = 'meter'\ngateway = 'g1'\nserial = {{ port = '{port}' }}\ntimeout_ms = 1000
        inputs = [{{ tag = 'T-S01', table = 'input', address = 11 }}, {{ tag = 'T-S02', table = 'input', address = 22 }}]"
    );
    Line::parse("line.toml", &(text_of_line(&Rack::at("127.0.0.1"), 2, &[]) + &meter)).unwrap()
}

/// Each register holds its own address.
fn answer(request: [u8; 8]) -> Vec<u8> {
    let body = [request[0], request[1], 2, request[2], request[3]];
    let shift = |crc: u16, _| (crc >> 1) ^ ((crc & 1) * 0xA001);
    let crc = body.iter().fold(0xFFFF, |crc, &byte| (0..8).fold(crc ^ u16::from(byte), shift));
    [&body[..], &crc.to_le_bytes()].concat()
}

/// Its meter answers whichever request `choose` gives for each that it hears.
fn start(mut choose: impl FnMut([u8; 8]) -> Option<[u8; 8]> + Send + 'static) -> Gateway {
    let OpenptyResult { master, slave } = openpty(None, None).unwrap();
    let port = nix::unistd::ttyname(&slave).unwrap();
    std::thread::spawn(move || {
        let (mut bus, mut request, _kept_open) = (File::from(master), [0; 8], slave);
        while bus.read_exact(&mut request).is_ok() {
            _ = bus.write_all(&choose(request).map(answer).unwrap_or_default());
        }
    });
    Gateway::start(line(port.to_str().unwrap()))
}

#[test]
fn a_late_answer_on_a_serial_bus_is_not_taken_for_the_next_requests() {
    let mut delay = Some(Duration::from_millis(1200));
    let mut gateway = start(move |request| {
        delay.take_if(|_| request[3] == 22).into_iter().for_each(std::thread::sleep);
        Some(request)
    });
    read_both_rightly(&mut gateway);
}

fn read_both_rightly(gateway: &mut Gateway) {
    gateway.until("both are read", |it| {
        let good = it.readings.iter().filter(|(_, value)| !value.is_nan());
        let right = |tag: &str| if tag == "T-S01" { 11.0 } else { 22.0 };
        good.inspect(|(tag, value)| assert_eq!(**value, right(tag), "{tag}")).count() == 2
    });
}

#[test]
fn a_device_whose_serial_port_is_missing_is_silent() {
    Gateway::start(line("/nonexistent/tty")).until_faulty(DeviceFault::Silent);
}

#[test]
fn a_serial_answer_that_waits_for_the_next_request_is_not_taken_for_that_ones() {
    let (mut withheld, mut is_first) = (None, true);
    let mut gateway = start(move |request| match withheld.take() {
        None if request[3] == 22 && std::mem::take(&mut is_first) => withheld.replace(request),
        late => late.or(Some(request)),
    });
    read_both_rightly(&mut gateway);
}

// Limit: a-serial-answer-can-be-too-late
#[test]
fn a_serial_device_that_stays_a_request_behind_has_each_answer_taken_for_the_next() {
    let mut last = None;
    start(move |request| last.replace(request)).until_it_reads("T-S01", 22.0);
}
