//! The Modbus devices in a line's file.

use baton_model::devices::Table;
use baton_model::{ConfigError, GatewayId, Line};

fn example() -> &'static str {
    let page = include_str!("../../../docs/modbus.md");
    page.split("```toml\n").nth(1).unwrap().split("```").next().unwrap()
}

fn edited(from: &str, to: &str) -> Result<Line, ConfigError> {
    let text = example();
    assert!(text.contains(from), "the file has no `{from}`");
    Line::parse("tank.toml", &text.replacen(from, to, 1))
}

#[test]
fn a_family_takes_consecutive_addresses() {
    let line = edited("format = \"i16\"", "format = \"i32\"").unwrap();
    let inputs = line.gateways[0].devices[0].inputs.iter();
    let inputs = inputs.filter(|(_, channel)| channel.table == Table::Input);
    let found = inputs.map(|(id, channel)| (line.catalog.point(id).name, channel.address));
    assert!(found.eq([("T1-TEMP", 0), ("T1-PT1", 2), ("T1-PT2", 4), ("T1-PT3", 6)]));
}

#[test]
fn a_channel_that_could_not_work_is_refused_where_it_is() {
    let second =
        "[[modbus]]\nname = 'x'\ngateway = 'g1'\naddress = '127.21.0.5'\nport = 5020\n[[modbus]]";
    for (from, to, line, words) in [
        ("\"T1-TEMP\", table", "\"TEMP\", table", 29, "no sensor `TEMP` behind g1"),
        ("\"T1-RUNS\", table", "\"T1-PUMP\", table", 31, "no sensor `T1-PUMP`"),
        ("\"T1-RUNS\", table", "\"T1-PT2\", table", 31, "T1-PT2 has two channels"),
        ("T1-PT{1..3}", "T1-PT{1..2}", 23, "T1-PT3 is behind g1, but on none"),
        ("address = 2,", "address = 65534,", 30, "past address 65535"),
        ("[0, 27648]", "[0, 40000]", 30, "from -32768 to 32767"),
        ("[0, 27648]", "[5, 5]", 30, "two different ends"),
        ("\"coil\"", "\"discrete\"", 35, "cannot be written"),
        ("\"coil\"", "\"coil\", format = \"f32\"", 35, "a bit has no format"),
        ("\"coil\"", "\"holding\"", 35, "address 0 would be written twice"),
        ("heartbeat = 100", "heartbeat = 0", 34, "address 0 would be written twice"),
        ("heartbeat = 100", "timeout_ms = 401", 22, "timeout_ms to 400 at most"),
        ("gateway = \"g1\"", "gateway = \"g2\"", 23, "no gateway `g2`"),
        ("[[modbus]]", second, 27, "two devices are unit 1"),
    ] {
        let message = edited(from, to).expect_err(to).to_string();
        assert!(message.starts_with(&format!("tank.toml:{line}: ")), "{message}");
        assert!(message.contains(words), "{message}");
    }
}

const SINGLE: &str = "address = \"127.21.0.4\" }";

fn paired(partners: &str, from: &str, to: &str) -> Result<Line, ConfigError> {
    let text = example().replacen(SINGLE, &format!("{SINGLE}, {partners}"), 1);
    Line::parse("tank.toml", &text.replacen(from, to, 1))
}

#[test]
fn a_partner_shares_the_section_of_the_gateway_that_it_names() {
    let line = paired("{ name = 'g1b', address = '127.21.0.6', partner_of = 'g1' }", "", "");
    let (line, [first, second]) = (line.unwrap(), [0, 1].map(GatewayId));
    assert_eq!((line.partner(first), line.partner(second)), (Some(second), Some(first)));
    assert!(line.sections().eq([first]) && line.section_of(second) == first);
    assert_eq!(line.write_timeout(second), line.timing.cycle / 2);

    let unpaired = paired("{ name = 'g1b', address = '127.21.0.6' }", "", "").unwrap();
    assert_eq!(unpaired.partner(first), None);
    assert_eq!(
        (line.paired_anew_since(&unpaired), line.paired_anew_since(&line)),
        (Some(first), None)
    );
    assert_ne!(line.fingerprint(), unpaired.fingerprint());
}

#[test]
fn a_pair_that_could_not_work_is_refused() {
    let partner = "{ name = 'g1b', address = '127.21.0.6', partner_of = 'g1' }";
    let third =
        |of| format!("{partner}, {{ name = 'x', address = '127.21.0.7', partner_of = '{of}' }}");
    let spare = "{ name = 'g2', address = '127.21.0.7' }";
    let without_devices = format!("{spare}, {}", partner.replace("= 'g1' ", "= 'g2' "));
    for (partners, from, to, words) in [
        (partner, "heartbeat = 100", "", "rack1 has no heartbeat"),
        (partner, "gateway = \"g1\"", "gateway = 'g1b'", "it is the partner of g1"),
        (partner, "[\"g1\"]", "['g1b']", "it is the partner of g1"),
        (partner, "partner_of = 'g1'", "partner_of = 'g1b'", "a pair is two gateways"),
        (&third("g1"), "", "", "a pair is two gateways"),
        (&third("g1b"), "", "", "it is the partner of g1"),
        (&without_devices, "", "", "g2 has no devices for a partner to share"),
    ] {
        let message = paired(partners, from, to).expect_err(words).to_string();
        assert!(message.contains(words), "{message}");
    }
}

#[test]
fn a_serial_line_or_a_controllers_tag_that_could_not_work_is_refused() {
    let tcp = "address = \"127.21.0.5\"\nport = 5020";
    let second = "serial = { port = 'p' }\n[[modbus]]\nname = 'x'\ngateway = 'g1'\nunit_id = 2\nserial = { port = 'p', baud = 9600 }";
    let controller = |input| {
        format!(
            "[[ethernet_ip]]\nname = 'x'\ngateway = 'g1'\naddress = '::1'\ninputs = [{{ {input} }}]\n[[modbus]]"
        )
    };
    for (from, to, words) in [
        (tcp, "", "either `address` or `serial`"),
        ("port = 5020", "serial = { port = 'p' }", "either `address` or `serial`"),
        (tcp, "serial = { port = 'p', baud = 1234 }", "cannot run at 1234 baud"),
        (tcp, "serial = { port = 'p' }\nunit_id = 0", "no one device is unit 0"),
        (tcp, "serial = { port = 'p' }\nrequests_at_once = 2", "is on a serial line"),
        (tcp, second, "is used in two ways"),
        (
            "[[modbus]]",
            &controller("tag = 'T1-PT{1..3}', path = 'P', type = 'INT'"),
            "needs an array",
        ),
        (
            "[[modbus]]",
            &controller("tag = 'T1-RUNS', path = 'B[1]', type = 'BOOL'"),
            "packs an array",
        ),
        (
            "[[modbus]]",
            &controller("tag = 'T1-RUNS', path = 'A..B', type = 'BOOL'"),
            "no path of a tag",
        ),
    ] {
        let message = edited(from, to).expect_err(to).to_string();
        assert!(message.contains(words), "{message}");
    }
}
