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
        assert!(message.starts_with(&format!("tank.toml:{line}:")), "{message}");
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

#[test]
fn a_key_that_would_misread_or_mistime_a_device_is_refused() {
    let (sensors, heater) = ("format = \"i16\"", "\"holding\", address = 0");
    let heater_with = |keys| format!("{heater}, {keys}");
    for (from, to, words) in [
        ("[0, 27648]", "[0, 27.648]", "thousands"),
        ("[0, 27648]", "[4.000, 20.000]", "thousands"),
        ("[0, 27648]", "[6.400, 32000]", "thousands"),
        (sensors, "format = 'f32', fault_codes = [999,9]", "before decimals"),
        (sensors, "fault_codes = [32,767]", "no commas between thousands"),
        (sensors, "fault_codes = [0, -32,768]", "no commas between thousands"),
        (sensors, "fault_codes = [32.000]", "can never read"),
        (sensors, "valid = [3.8, 20.5]", "the device's own numbers"),
        ("heartbeat = 100", "watchdog_ms = 600", "to over 600 ms"),
        ("heartbeat = 100", "watchdog_ms = 1000\ntimeout_ms = 400", "to over 1000 ms"),
        ("heartbeat = 100", "poll_ms = 1000", "read for every scan"),
        ("heartbeat = 100", "most_registers = 1", "`T1-TEMP` does not fit"),
        (sensors, "fault_codes = [65536]", "can never read"),
        (sensors, "fault_codes = [0.5]", "can never read"),
        (sensors, "valid = [9, 1]", "lower end first"),
        (sensors, "bit = 16", "no such bit"),
        (heater, &heater_with("fault_codes = [100]"), "read back as a fault"),
        (heater, &heater_with("valid = [0, 100]"), "read back as a fault"),
        ("\"coil\", address = 0", "\"holding\", address = 9, bit = 0", "other bits"),
    ] {
        let message = edited(from, to).expect_err(to).to_string();
        assert!(message.contains(words), "{message}");
    }
    edited("heartbeat = 100", "watchdog_ms = 601").unwrap();
    edited(sensors, "fault_codes = [32, 767,32767,65535]").unwrap();
    edited("[0, 27648]", "[819.2, 4095]").unwrap();
    edited("[0, 27648]", "[0.0, 100.0]").unwrap();
}

/// The guide's line, with a sensor `M-TOTAL` on a device of its own.
fn with_meter(span: &str, device: &str, channel: &str, blocks: &str) -> Result<Line, ConfigError> {
    let meter = format!(
        "[[unit]]\nname = 'M'\ngateways = ['g1']\nsensors = [{{ name = 'TOTAL', span = {span} }}]\n{blocks}\n\
         [[modbus]]\nname = 'meter'\ngateway = 'g1'\naddress = '127.21.0.5'\nunit_id = 2\n{device}\n\
         inputs = [{{ tag = 'M-TOTAL', table = 'input', address = 0, {channel} }}]\n[[modbus]]"
    );
    edited("[[modbus]]", &meter)
}

#[test]
fn a_count_with_more_digits_than_a_reading_is_refused_unless_it_may_be_rounded() {
    for (span, channel, is_refused) in [
        ("[0, 4e9]", "format = 'u32'", true),
        ("[-2e7, 0]", "format = 'i32'", true),
        ("[0, 1e6]", "format = 'u64', raw = [0, 1000000000]", true),
        ("[0, 99999999]", "format = 'bcd32'", true),
        ("[0, 4e9]", "format = 'u32', rounded = true", false),
        ("[0, 15e6]", "format = 'u32'", false),
        ("[0, 100]", "format = 'i32', raw = [0, 2147483647]", false),
    ] {
        let refusal = with_meter(span, "", channel, "").err().map(|it| it.to_string());
        assert_eq!(refusal.is_some(), is_refused, "{span}, {channel}: {refusal:?}");
        assert!(refusal.is_none_or(|it| it.contains("`M-TOTAL` would lose")));
    }
}

#[test]
fn a_slow_meter_is_refused_only_where_it_would_hold_up_control() {
    let alarm = "alarms = [{ name = 'HIGH', when = 'TOTAL > 50', text = 'High' }]";
    let slow = |keys, blocks| {
        with_meter("[0, 100]", &format!("timeout_ms = 900\n{keys}"), "format = 'u16'", blocks)
    };
    slow("", "").unwrap();
    let message = slow("", alarm).unwrap_err().to_string();
    assert!(message.contains("reads M-TOTAL"), "{message}");
    assert!(slow("port = 5020", "").unwrap_err().to_string().contains("share a connection"));
    slow("port = 5020\nown_connection = true", "").unwrap();
}

#[test]
fn a_manuals_numbers_and_channels_that_overlap_get_a_warning() {
    assert_eq!(edited("rack1", "rack1").unwrap().device_warnings(), [""; 0]);
    for (from, to, words) in [
        ("\"holding\", address = 0", "\"holding\", address = 40001", "a manual's 40001, write 0"),
        ("\"input\", address = 2", "\"input\", address = 30003", "a manual's 30003, write 2"),
        ("heartbeat = 100", "heartbeat = 40101", "the heartbeat is at holding 40101"),
        ("heartbeat = 100", "", "neither `heartbeat` nor `watchdog_ms`"),
        ("address = 2,", "address = 1,", "T1-TEMP and T1-PT1 overlap at input 1"),
        ("\"input\", address = 0", "\"holding\", address = 99", "and the heartbeat overlap"),
    ] {
        let warnings = edited(from, to).unwrap().device_warnings();
        assert!(matches!(&warnings[..], [only] if only.contains(words)), "{warnings:?}");
    }
}

const ON_TCP: &str = "address = \"127.21.0.5\"\nport = 5020";

#[test]
fn requests_on_a_serial_bus_are_kept_to_half_their_timeout() {
    let line = edited(ON_TCP, "serial = { port = '/dev/ttyS9', baud = 9600 }").unwrap();
    assert_eq!(line.gateways[0].devices[0].manners.most_registers, 33);
}

#[test]
fn a_serial_device_that_could_not_work_is_refused() {
    let bus = "serial = { port = '/dev/ttyS9' }";
    let second = "[[modbus]]\nname = 'x'\ngateway = 'g1'";
    for (to, words) in [
        ("", "needs either `address` or `serial`"),
        (&format!("{ON_TCP}\n{bus}"), "needs either `address` or `serial`"),
        ("serial = { port = 'COM3' }", "not the full path"),
        ("serial = { port = '/dev/ttyS9', stop_bits = 3 }", "use 1 or 2"),
        ("serial = { port = '/dev/ttyS9', parity = 'E' }", "even"),
        ("serial = { port = '/dev/ttyS9', baud = 1200 }", "over half of 200 ms"),
        (&format!("{bus}\nunit_id = 0"), "units are 1 to 247"),
        (&format!("{bus}\nreads_at_once = 2"), "only for Modbus TCP"),
        (&format!("{bus}\n{second}\n{bus}"), "two devices are unit 1"),
        (
            &format!(
                "{bus}\n{second}\nunit_id = 2\nserial = {{ port = '/dev/ttyS9', baud = 9600 }}"
            ),
            "different settings",
        ),
    ] {
        let message = edited(ON_TCP, to).expect_err(to).to_string();
        assert!(message.contains(words), "{message}");
    }
}

#[test]
fn a_watchdog_must_outlast_a_neighbours_timeout() {
    let with = |watchdog_ms: u32| {
        let text =
            format!("heartbeat = 100\nwatchdog_ms = {watchdog_ms}\ntimeout_ms = 50\nport = 5020");
        with_meter("[0, 100]", &text, "", "")
    };
    // Two cycles, its own timeout, and two of the rack's.
    assert!(with(650).unwrap_err().to_string().contains("share its connection"));
    with(651).unwrap();
    let pausing = "heartbeat = 100\nwatchdog_ms = 1000\nconnect_pause_ms = 1000\nport = 5020";
    assert!(with_meter("[0, 100]", pausing, "", "").is_err());
}
