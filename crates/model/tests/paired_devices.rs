//! What `baton check` says of a pair's devices and machines.

use std::time::Duration;

use baton_model::{ConfigError, Line};

const SOUND: &str = "
name = 'line'
copy = [
  { name = 'a', address = '10.0.1.1' },
  { name = 'b', address = '10.0.1.2', host = 'm2' },
  { name = 'c', address = '10.0.1.3', host = 'm3' },
]
gateway = [
  { name = 'g1', address = '10.0.1.4', host = 'm2' },
  { name = 'g1b', address = '10.0.1.5', host = 'm3', partner_of = 'g1' },
]
[[unit]]
name = 'T'
gateways = ['g1']
actuators = [{ name = 'FV', safe = 0, actions = true }]
[[modbus]]
name = 'rack'
gateway = 'g1'
address = '10.0.1.9'
heartbeat = 100
outputs = [{ tag = 'T-FV', table = 'holding', address = 0 }]";
const UNPAIRED: (&str, &str) = ("partner_of = 'g1'", "simulate = true");

fn edited(edits: &[(&str, &str)]) -> Result<Line, ConfigError> {
    let edit = |text: String, (from, to): &(&str, &str)| text.replacen(from, to, 1);
    Line::parse("line.toml", &edits.iter().fold(SOUND.into(), edit))
}

#[test]
fn a_pairs_device_has_a_timeout_that_costs_no_cycle_unless_its_file_gives_one() {
    let timeout = |edits| edited(edits).unwrap().gateways[0].devices[0].timeout;
    assert_eq!([timeout(&[]), timeout(&[UNPAIRED])], [40, 200].map(Duration::from_millis));
    assert_eq!(edited(&[]).unwrap().device_warnings(), [""; 0]);
}

#[test]
fn a_gateway_that_is_without_its_partner_names_no_turn() {
    let turn = |edits| edited(edits).unwrap().gateways[0].devices[0].turn;
    let with_a_turn = ("heartbeat", "turn = 9\nheartbeat");
    let (paired, unpaired) = ([with_a_turn], [with_a_turn, UNPAIRED]);
    assert_eq!([turn(&paired[..]), turn(&unpaired[..])], [Some(9), None]);
}

#[test]
fn a_pair_that_cannot_be_safe_is_refused_by_the_name_of_its_setting() {
    let devices = &SOUND[SOUND.find("[[modbus]]").unwrap()..];
    for (edits, words) in [
        (&[("heartbeat = 100", "")][..], "give it a `heartbeat`"),
        (
            &[(devices, ""), ("'g1', address", "'g1', simulate = true, address")],
            "g1b has `partner_of`",
        ),
        (&[("heartbeat", "turn = 95\nheartbeat")], "`turn` takes 6 registers"),
        (&[("heartbeat", "turn = 65531\nheartbeat")], "`turn` takes 6 registers"),
        (&[("heartbeat", "turn = 0\nheartbeat")], "address 0 would be written twice"),
        (&[UNPAIRED, ("'10.0.1.9'", "['10.0.1.9', '10.0.2.9']")], "a second `address`"),
        (&[("'rack'", "'g1b'\nsimulate = true")], "cannot have a node's name"),
    ] {
        let error = edited(edits).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_pair_whose_host_could_hold_a_write_is_refused_unless_the_device_refuses_a_replaced_writer() {
    for (edit, remedy) in [
        (("heartbeat", "timeout_ms = 101\nheartbeat"), "set timeout_ms to 100 at most"),
        (("'10.0.1.9'", "'fd00::9'"), "give it an IPv4 `address`"),
        (("'10.0.1.9'", "['10.0.1.9', 'fd00::9']"), "give it an IPv4 `address`"),
    ] {
        let error = edited(&[edit]).unwrap_err().to_string();
        assert!(error.contains(remedy) && error.contains("`turn`"), "{error}");
        edited(&[edit, ("heartbeat", "turn = 110\nheartbeat")]).unwrap();
    }
    edited(&[("heartbeat", "timeout_ms = 101\nheartbeat"), UNPAIRED]).unwrap();
}

#[test]
fn a_layout_or_a_device_that_would_cost_a_pair_a_cycle_gets_one_warning() {
    for (edit, words) in [
        (("heartbeat", "timeout_ms = 100\nheartbeat"), "timeout_ms of 100"),
        (("heartbeat", "watchdog_ms = 1000\nheartbeat"), "watchdog_ms of 1000"),
        (("heartbeat", "one_connection = true\nheartbeat"), "`one_connection`"),
        (("'10.0.1.4'", "['10.0.1.4', '10.0.2.4']"), "rack has one `address`"),
        (("'m3', partner", "'m2', partner"), "g1 and g1b are both on m2"),
        (
            (
                "'m3', partner_of = 'g1' },",
                "'m3', partner_of = 'g1' }, { name = 'g2', address = '10.0.1.6', host = '10.0.1.1' }",
            ),
            "every copy shares its `host`",
        ),
        (
            ("copy = [", "copy = [{ name = 'd', address = '10.0.1.7', host = 'm2' },"),
            "2 of the 4 copies",
        ),
    ] {
        let warnings = edited(&[edit]).unwrap().device_warnings();
        assert!(matches!(&warnings[..], [only] if only.contains(words)), "{words}: {warnings:?}");
    }
}
