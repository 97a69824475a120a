//! When two lines' files name the same device.

use baton_model::{GatewayId, Line};

const WRITES: &str = "outputs = [{ tag = 'U-V', table = 'holding', address = 0 }]";

/// A line whose gateway is 10.0.`subnet`.4, and has one device. That is written only if the keys say so.
fn line(subnet: u8, device: &str) -> Line {
    let copy = |name, host| format!("{{ name = '{name}', address = '10.0.{subnet}.{host}' }}");
    let actuators = if device.contains(WRITES) { "{ name = 'V', safe = 0 }" } else { "" };
    let text = format!(
        "name = 'L{subnet}'
         copy = [{}, {}, {}]
         gateway = [{}]
         unit = [{{ name = 'U', gateways = ['g'], sensors = [{{ name = 'T', span = [0, 1] }}], actuators = [{actuators}] }}]
         [[modbus]]
         name = 'rack'
         gateway = 'g'
         inputs = [{{ tag = 'U-T', table = 'input', address = 0 }}]
         {device}",
        copy("a", 1), copy("b", 2), copy("c", 3), copy("g", 4)
    );
    Line::parse("line.toml", &text).unwrap()
}

fn clash(ours: &Line, theirs: &Line) -> bool {
    let [one_way, other_way] =
        [(ours, theirs), (theirs, ours)].map(|(a, b)| a.check_devices_apart(GatewayId(0), b));
    assert_eq!(one_way.is_err(), other_way.is_err());
    one_way.is_err()
}

#[test]
fn a_device_that_one_line_writes_is_no_others() {
    let writer = line(1, &format!("address = '10.9.0.1'\n{WRITES}"));
    for (other, is_refused) in [
        (&*format!("address = '10.9.0.1'\n{WRITES}"), true),
        ("address = '10.9.0.1'", true),
        ("address = '::ffff:10.9.0.1'\nport = 502\nunit_id = 1", true),
        ("address = '10.9.0.1'\nunit_id = 255", true),
        ("address = '10.9.0.1'\nnetwork = 'east'", true),
        ("address = '10.9.0.1'\nunit_id = 2", false),
        ("address = '10.9.0.1'\nport = 503", false),
        ("address = '10.9.0.2'", false),
    ] {
        assert_eq!(clash(&writer, &line(2, other)), is_refused, "{other}");
    }
}

#[test]
fn lines_may_read_one_device_if_neither_writes_even_a_heartbeat() {
    let reader = line(1, "address = '10.9.0.1'");
    assert!(!clash(&reader, &line(2, "address = '10.9.0.1'")));
    assert!(clash(&reader, &line(2, "address = '10.9.0.1'\nheartbeat = 9")));
}

#[test]
fn an_address_may_be_used_again_on_another_network_or_on_another_hosts_loopback() {
    let on =
        |subnet, name| line(subnet, &format!("address = '10.9.0.1'\nnetwork = '{name}'\n{WRITES}"));
    assert!(!clash(&on(1, "east"), &on(2, "west")));
    assert!(clash(&on(1, "east"), &on(2, "east")));
    assert!(clash(&on(1, "east"), &on(1, "west")), "one host has one route to it");

    let local = |subnet| line(subnet, &format!("address = '127.0.0.1'\n{WRITES}"));
    assert!(!clash(&local(1), &local(2)) && clash(&local(1), &local(1)));
}

#[test]
fn a_glance_at_a_file_finds_a_device_however_its_address_is_spelt() {
    let finds = |address: &str| {
        let text = format!("[[modbus]]\naddress = \"{address}\"");
        baton_model::has_device_at(
            &text,
            &[baton_model::modbus::Place::Tcp("10.0.0.1:502".parse().unwrap())],
        )
    };
    assert!(["10.0.0.1", "::FFFF:a00:1", r"10.0.0.\u0031"].into_iter().all(finds));
    assert!(!finds("10.0.0.12"));
}

#[test]
fn a_serial_port_belongs_to_one_line_of_its_host_even_if_it_is_only_read() {
    let on = |subnet, unit| {
        line(subnet, &format!("serial = {{ port = '/dev/ttyS9' }}\nunit_id = {unit}"))
    };
    assert!(clash(&on(1, 1), &on(1, 2)));
    assert!(!clash(&on(1, 1), &on(2, 1)));
}
