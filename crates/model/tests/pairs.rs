//! Gateways with partners, and nodes that share machines.

use baton_model::{ConfigError, CopyId, GatewayId, Line};

const LINE: &str = "name = 'l'
copy = [
  { name = 'a', address = '10.0.1.1' },
  { name = 'b', address = '10.0.1.2', host = 'edge2' },
  { name = 'c', address = '10.0.1.3' },
]
gateway = [
  { name = 'g1b', address = '10.0.1.5', host = 'edge2', partner_of = 'g1' },
  { name = 'g1', address = '10.0.1.3', simulate = true, lease_port = 1, points_port = 2, quiet_port = 3 },
]
[[unit]]
name = 'T'
gateways = ['g1']
actuators = [{ name = 'V', safe = 0 }]
[[modbus]]
name = 'rack'
gateway = 'g1'
address = '10.0.1.9'
heartbeat = 9
outputs = [{ tag = 'T-V', table = 'holding', address = 0, raw = [0, 100] }]";

fn edited(from: &str, to: &str) -> Result<Line, ConfigError> {
    assert!(LINE.contains(from));
    Line::parse("line.toml", &LINE.replacen(from, to, 1))
}

#[test]
fn a_partner_has_the_section_of_the_gateway_that_it_names() {
    let (line, second, first) = (edited("", "").unwrap(), GatewayId(0), GatewayId(1));
    assert_eq!(Vec::from_iter(line.pairs()), [[first, second]]);
    assert_eq!(Vec::from_iter(line.sections()), [first]);
    assert_eq!([first, second].map(|it| line.partner(it)), [Some(second), Some(first)]);
    assert_eq!(line.behind(second).actuators, 0..1);
}

#[test]
fn home_is_the_copy_that_shares_neither_a_host_nor_an_address_with_a_gateway() {
    assert_eq!(Vec::from_iter(edited("", "").unwrap().homes().iter()), [CopyId(0)]);
    assert!(edited(", partner_of = 'g1'", "").unwrap().homes().is_empty());
}

#[test]
fn pairs_and_hosts_that_make_no_sense_are_refused() {
    for (from, to, words) in [
        ("partner_of = 'g1'", "partner_of = 'g1b'", "cannot have this partner"),
        ("simulate = true", "partner_of = 'g1b'", "cannot have this partner"),
        ("partner_of = 'g1'", "partner_of = 'g9'", "there is no gateway `g9`"),
        ("name = 'a',", "name = 'a', partner_of = 'g1',", "a copy has no partner"),
        ("gateways = ['g1']", "gateways = ['g1b']", "write `g1`"),
        ("host = 'edge2'", "host = 'edge 2'", "cannot be a machine's name"),
        ("'10.0.1.1' }", "'10.0.1.5', host = 'edge1' }", "on both edge1 and edge2"),
    ] {
        let message = edited(from, to).unwrap_err().to_string();
        assert!(message.contains(words), "{message}");
    }
}
