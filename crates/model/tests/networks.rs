//! Nodes with two addresses.

use baton_model::{ConfigError, Line, Network};

const UNIT: &str =
    "[[unit]]\nname = 'T'\ngateways = ['g1']\nactuators = [{ name = 'V', safe = 0 }]";

/// Three copies and a gateway, each with these keys beside its name.
fn line([a, b, c, g1]: [&str; 4]) -> Result<Line, ConfigError> {
    let copies = format!("{{ name = 'a', {a} }}, {{ name = 'b', {b} }}, {{ name = 'c', {c} }}");
    let gateway = "name = 'g1', simulate = true, lease_port = 1, points_port = 2, quiet_port = 3";
    let text = format!("name = 'l'\ncopy = [{copies}]\ngateway = [{{ {gateway}, {g1} }}]\n{UNIT}");
    Line::parse("line.toml", &text)
}

const A: &str = "address = ['10.0.1.1', '10.0.2.1']";
const B: &str = "address = '10.0.1.2'";
const C: &str = "address = '10.0.1.3'";

#[test]
fn a_node_with_two_addresses_has_each_port_on_both() {
    let line = line([A, B, C, B]).unwrap();
    let sockets = Vec::from_iter(line.copies[0].lease.all().map(|socket| socket.to_string()));
    assert_eq!(sockets, ["10.0.1.1:7401", "10.0.2.1:7401"]);
    assert_eq!(line.copies[1].lease.on(Network::Second), None);
}

#[test]
fn addresses_that_make_no_sense_are_refused() {
    for (g1, words) in [
        ("address = []", "0 addresses"),
        ("address = ['10.0.1.4', '10.0.2.4', '10.0.3.4']", "3 addresses"),
        ("address = ['10.0.1.4', '10.0.1.4']", "used twice"),
        ("address = ['10.0.1.4', '0.0.0.0']", "cannot reach"),
        ("address = ['10.0.1.4', 'edge']", "IP address"),
        ("address = ['10.0.1.4', '::1']", "one IPv4 and one IPv6"),
        ("address = ['10.0.2.1', '10.0.1.1']", "first address and another's second"),
    ] {
        let message = line([A, B, C, g1]).unwrap_err().to_string();
        assert!(message.starts_with("line.toml:3:") && message.contains(words), "{message}");
    }
}

#[test]
fn a_node_whose_networks_are_swapped_is_refused() {
    let message = line([A, B, C, "address = ['10.0.2.4', '10.0.1.4']"]).unwrap_err().to_string();
    assert!(message.contains("in opposite orders"), "{message}");
    line([A, B, C, "address = ['10.0.1.4', '10.0.1.5']"]).unwrap();
}
