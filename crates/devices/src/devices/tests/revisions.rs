//! A gateway whose map of devices changes while it runs.

use super::*;

fn running() -> (Line, Devices, TcpStream) {
    let (line, listener) = line(AMPLE);
    let mut io = start(&line);
    let device = accept(&mut io, &listener, 37);
    io.permit(Some(deadline_in(AMPLE * 2)));
    (line, io, device)
}

#[test]
fn a_moved_output_is_read_back_before_it_is_written_and_its_neighbour_is_not_disturbed() {
    let (mut line, mut io, mut device) = running();
    line.gateways[0].devices[0].outputs[1].1.address = 11;
    io.revise(&line, GatewayId(0)).unwrap();
    io.scan(&mut Vec::new());
    assert_eq!(io.take_findings(), [Finding::Lost(vec![1])]);
    read(&mut device, 0, 37);
    io.write(&[40.0, 0.0]);
    read(&mut device, 11, 5);
    assert_eq!(take(&mut device), (0, 40));

    until(|| io.is_settled());
    until_found(&mut io, &[(1, 5.0)]);
    io.write(&[41.0, 6.0]);
    assert_eq!([take(&mut device), take(&mut device)], [(0, 41), (11, 6)]);
}

#[test]
fn an_output_that_is_taken_away_still_gets_its_safe_state() {
    let (mut line, mut io, mut device) = running();
    io.write(&[40.0, 80.0]);
    take(&mut device);
    let (_, acknowledge) = written(&mut device);
    io.retreat(&[(1, 9.0)]);
    line.gateways[0].devices[0].outputs.pop();
    io.revise(&line, GatewayId(0)).unwrap();
    acknowledge(&mut device);
    assert_eq!(take(&mut device), (10, 9));
}

#[test]
fn a_device_that_is_taken_away_is_waited_for_and_then_let_go() {
    let (mut line, mut io, mut device) = running();
    io.write(&[40.0, 80.0]);
    let (_, acknowledge) = written(&mut device);
    line.gateways[0].devices.clear();
    io.revise(&line, GatewayId(0)).unwrap();
    assert!(!io.is_settled());
    acknowledge(&mut device);
    assert_eq!(device.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(io.is_settled());
}

#[test]
fn a_sensor_that_is_given_another_scale_has_no_bad_reading_meanwhile() {
    let (mut line, listener) = line(AMPLE);
    let channel = line.gateways[0].devices[0].outputs.drain(..).next().unwrap().1;
    line.gateways[0].devices[0].inputs = [(PointId(7), channel)].into_iter().collect();
    let (mut io, mut device) = (start(&line), listener.accept().unwrap().0);
    read(&mut device, 0, 50);
    until(|| io.unreached() == 0);

    let halved = Channel { raw: [0.0, 200.0], ..channel };
    line.gateways[0].devices[0].inputs = [(PointId(7), halved)].into_iter().collect();
    io.revise(&line, GatewayId(0)).unwrap();
    let mut changed = Vec::new();
    io.scan(&mut changed);
    assert_eq!(changed, [(PointId(7), 25.0)]);
}
