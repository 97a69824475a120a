//! A meter on a serial bus, where no answer says which request it is to.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_model::{DeviceFault, Line};
use nix::pty::{OpenptyResult, openpty};

use crate::{Gateway, Rack, text_of_line};

/// Two registers that take a request each, and whose answers look alike.
const METER: &str = "timeout_ms = 1000
    inputs = [{ tag = 'T-S01', table = 'input', address = 11 }, { tag = 'T-S02', table = 'input', address = 22 }]";

fn line(port: &str, keys: &str) -> Line {
    let unit = format!(
        "\n[[modbus]]\nname = 'unit'\ngateway = 'g1'\nserial = {{ port = '{port}' }}\n{keys}"
    );
    let sensors = if keys.contains("..24") { 24 } else { 2 };
    Line::parse("line.toml", &(text_of_line(&Rack::at("127.0.0.1"), sensors, &[]) + &unit)).unwrap()
}

/// Each register, and each byte of bits, holds the first address that was asked for.
fn answer([unit, function, _, first, _, count, ..]: [u8; 8]) -> Vec<u8> {
    let data = match function {
        1 | 2 => vec![first; count.div_ceil(8).into()],
        _ => [0, first].repeat(count.into()),
    };
    let body = [&[unit, function, data.len() as u8], &data[..]].concat();
    let shift = |crc: u16, _| (crc >> 1) ^ ((crc & 1) * 0xA001);
    let crc = body.iter().fold(0xFFFF, |crc, &byte| (0..8).fold(crc ^ u16::from(byte), shift));
    [&body[..], &crc.to_le_bytes()].concat()
}

/// Its meter answers whichever request `choose` gives for each that it hears.
fn start(mut choose: impl FnMut([u8; 8]) -> Option<[u8; 8]> + Send + 'static) -> Gateway {
    start_with(METER, move |request| choose(request).map(answer).unwrap_or_default())
}

fn start_with(keys: &str, mut serve: impl FnMut([u8; 8]) -> Vec<u8> + Send + 'static) -> Gateway {
    let OpenptyResult { master, slave } = openpty(None, None).unwrap();
    let port = nix::unistd::ttyname(&slave).unwrap();
    std::thread::spawn(move || {
        let (mut bus, mut request, _kept_open) = (File::from(master), [0; 8], slave);
        while bus.read_exact(&mut request).is_ok() {
            _ = bus.write_all(&serve(request));
        }
    });
    Gateway::start(line(port.to_str().unwrap(), keys))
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
    gateway.until("both are read", |it| count_right_readings(it) == 2);
}

pub fn count_right_readings(gateway: &Gateway) -> usize {
    let good = gateway.readings.iter().filter(|(_, value)| !value.is_nan());
    let right = |tag: &str| if tag == "T-S01" { 11.0 } else { 22.0 };
    good.inspect(|(tag, value)| assert_eq!(**value, right(tag), "{tag}")).count()
}

#[test]
fn a_device_whose_serial_port_is_missing_is_silent() {
    Gateway::start(line("/nonexistent/tty", METER)).until_faulty(DeviceFault::Silent);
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

#[test]
fn a_serial_device_that_stays_behind_gives_no_wrong_reading() {
    for lag in [1, 2, 3] {
        let (mut waiting, heard) = (VecDeque::new(), Arc::new(AtomicUsize::new(0)));
        let count = heard.clone();
        let mut gateway = start_with(&METER.replace("1000", "50"), move |request| {
            count.fetch_add(1, SeqCst);
            waiting.push_back(request);
            if waiting.len() > lag { answer(waiting.pop_front().unwrap()) } else { Vec::new() }
        });
        gateway.until("it has been asked often", |it| {
            count_right_readings(it);
            heard.load(SeqCst) > 30
        });
    }
}

#[test]
fn an_answer_to_the_last_process_is_not_taken_for_ours() {
    let mut earlier = Some([1, 4, 0, 22, 0, 1, 0, 0]);
    read_both_rightly(&mut start(move |request| {
        // The wrong reading must last until a scan could see it.
        std::thread::sleep(Duration::from_millis(120));
        earlier.take().or(Some(request))
    }));
}

#[test]
fn a_unit_that_ignores_every_unknown_read_is_read_all_the_same() {
    let is_known = |request: &[u8; 8]| request[1] == 4 && request[5] == 1;
    let serve = move |request| Some(request).filter(is_known).map(answer).unwrap_or_default();
    read_both_rightly(&mut start_with(&METER.replace("1000", "200"), serve));
}

#[test]
fn an_adapters_echo_is_not_taken_for_bits() {
    let heard = Arc::new(AtomicUsize::new(0));
    let count = heard.clone();
    let switches = "inputs = [{ tag = 'T-S{01..24}', table = 'discrete', address = 1000 }]";
    let mut gateway = start_with(switches, move |request| {
        count.fetch_add(1, SeqCst);
        request.into()
    });
    gateway.until("it has been asked often", |it| {
        assert!(it.readings.values().all(|it| it.is_nan()), "{:?}", it.readings);
        heard.load(SeqCst) > 20
    });
    let mut gateway = start_with(switches, answer);
    // Each byte of an answer is the low one of its first address.
    let bits =
        (0..24).map(|bit| 100.0 * f32::from([0xE8_u8, 0xE8, 0xF8][bit / 8] >> (bit % 8) & 1));
    gateway.until("they are read", |it| it.readings.values().copied().eq(bits.clone()));
}

#[test]
fn a_unit_that_ignores_markers_is_sent_none_after_a_lost_answer() {
    let (mut known, (tell, told)) = (0, std::sync::mpsc::channel());
    let mut gateway = start_with(&METER.replace("1000", "200"), move |request| {
        let is_known = request[1] == 4 && request[5] == 1;
        if known == 5 {
            _ = tell.send(is_known);
        }
        known += usize::from(is_known);
        if is_known && known != 5 { answer(request) } else { Vec::new() }
    });
    gateway.until("it is asked again", |_| {
        told.try_recv().inspect(|is_known| assert!(is_known)).is_ok()
    });
    read_both_rightly(&mut gateway);
}
