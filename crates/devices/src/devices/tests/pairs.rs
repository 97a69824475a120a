//! A gateway that shares its device with a partner.

use super::*;

const HEARTBEAT: u8 = 20;

/// It has connected, and found the valve at 37.
fn partner(timeout: Duration) -> (Devices, TcpStream) {
    partner_with(timeout, AMPLE)
}

fn partner_with(timeout: Duration, max_input_age: Duration) -> (Devices, TcpStream) {
    let (mut line, listener) = line(timeout);
    line.timing.max_input_age = max_input_age;
    line.gateways[0].devices[0].heartbeat = Some((Table::Holding, HEARTBEAT.into()));
    line.gateways[1].partner_of = Some(GatewayId(0));
    let mut io = start(&line);
    let (mut device, from) = listener.accept().unwrap();
    assert_eq!(from.ip(), line.gateways[0].lease.first().ip());
    // Once to find the outputs, and once in its first poll.
    (0..2).for_each(|_| read_back(&mut device, 37));
    until_found(&mut io, &[(0, 37.0), (1, 0.0)]);
    (io, device)
}

fn read_back(device: &mut TcpStream, valve: u8) {
    read(device, 0, valve);
    read(device, 10, 0);
}

/// Makes the next poll due, and answers it.
fn poll(io: &mut Devices, device: &mut TcpStream, valve: u8) {
    io.cycle = Duration::ZERO;
    io.scan(&mut Vec::new());
    io.cycle = AMPLE;
    read_back(device, valve);
}

#[test]
fn an_idle_partner_writes_nothing_and_follows_what_the_writer_does() {
    let (mut io, mut device) = partner(AMPLE);
    for valve in 38..48 {
        poll(&mut io, &mut device, valve);
        until_found(&mut io, &[(0, valve.into()), (1, 0.0)]);
        assert_eq!(io.outputs()[0], f32::from(valve));
    }
}

#[test]
fn only_a_command_feeds_the_watchdog_and_its_own_writes_are_no_news() {
    let (mut io, mut device) = partner(AMPLE);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[40.0, 0.0]);
    assert_eq!([(); 3].map(|()| take(&mut device)), [(0, 40), (10, 0), (HEARTBEAT, 1)]);
    for _ in 0..3 {
        poll(&mut io, &mut device, 40);
        assert_eq!(io.take_findings(), []);
    }
}

#[test]
fn the_end_of_a_dose_is_sent_once_and_is_waited_for() {
    let (mut io, mut device) = partner(AMPLE);
    io.retreat(&[(1, 0.0)]);
    let (write, acknowledge) = written(&mut device);
    assert_eq!(write, (10, 0));
    assert!(!io.is_settled());
    acknowledge(&mut device);
    until(|| io.is_settled());
    (0..3).for_each(|_| poll(&mut io, &mut device, 37));
}

#[test]
fn a_write_that_gets_no_answer_counts_its_device_as_unreached_before_any_scan() {
    let (mut io, mut device) = partner(Duration::from_secs(1));
    assert_eq!(io.unreached(), 0);
    io.permit(Some(deadline_in(AMPLE)));
    io.write(&[40.0, 0.0]);
    assert_eq!(written(&mut device).0, (0, 40));
    io.retreat(&[(1, 0.0)]);
    until(|| io.unreached() == 1 && io.is_settled());
}

#[test]
fn a_gateway_that_has_been_away_moves_nothing_until_it_has_seen_what_the_watchdog_did() {
    let (mut io, mut device) = partner_with(AMPLE, Duration::from_secs(1));
    until(|| io.unreached() == 1);
    io.scan(&mut Vec::new());
    assert_eq!(io.take_findings(), [Finding::Lost(vec![0, 1])]);
    io.permit(Some(deadline_in(AMPLE * 2)));
    io.write(&[37.0, 0.0]);
    assert_eq!(take(&mut device), (HEARTBEAT, 1));
    poll(&mut io, &mut device, 0);
    until_found(&mut io, &[(0, 0.0), (1, 0.0)]);
}
