//! The Modbus devices in a line's file.

use baton_model::modbus::Table;
use baton_model::{ConfigError, Line};

fn edited(from: &str, to: &str) -> Result<Line, ConfigError> {
    let page = include_str!("../../../docs/modbus.md");
    let text = page.split("```toml\n").nth(1).unwrap().split("```").next().unwrap();
    assert!(text.contains(from), "the file has no `{from}`");
    Line::parse("tank.toml", &text.replacen(from, to, 1))
}

#[test]
fn a_family_takes_consecutive_addresses() {
    let line = edited("format = \"i16\"", "format = \"i32\"").unwrap();
    let inputs = line.gateways[0].devices[0].inputs.iter();
    let inputs = inputs.filter(|(_, channel)| channel.table == Table::Input);
    let found = inputs.map(|&(id, channel)| (line.catalog.point(id).name, channel.address));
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

#[test]
fn two_gateways_cannot_share_a_device_by_calling_it_any_unit() {
    let with = |gateway: &str, unit_id: u8| {
        let gateways = "}, { name = 'g2', address = '127.21.0.6' }]";
        let device = format!(
            "[[modbus]]\nname = 'x'\ngateway = '{gateway}'\naddress = '127.21.0.5'\nport = 5020\n\
             unit_id = {unit_id}\nheartbeat = 9\n"
        );
        let other = "[[modbus]]\nname = 'y'\ngateway = 'g2'\naddress = '127.21.0.7'\n";
        edited("}]\n\n[[unit]]", &format!("{gateways}\n{device}{other}[[unit]]"))
    };
    for any in [0, 255] {
        let message = with("g2", any).unwrap_err().to_string();
        assert!(message.contains("x and rack1 may be one device"), "{message}");
        with("g1", any).unwrap();
    }
    with("g2", 2).unwrap();
}
