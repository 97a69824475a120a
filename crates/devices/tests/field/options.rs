//! The keys for devices that depart from the standard.

use super::numbers::assert_readings;
use super::*;

#[test]
fn a_channel_can_say_which_numbers_are_faults() {
    let loop_current = "raw = [4000, 20000], valid = [3800, 20500]";
    assert_readings(&[
        (loop_current, &[3500], None),
        (loop_current, &[21_500], None),
        (loop_current, &[3840], Some(-1.0)),
        ("format = 'i16', fault_codes = [0xFFFF]", &[0xffff], None),
        ("format = 'i16', fault_codes = [7, -1]", &[0xffff], None),
        ("format = 'i16', fault_codes = [-1]", &[0xfffe], Some(-2.0)),
        ("format = 'f32', fault_codes = [-0.1]", &[0xbdcc, 0xcccd], None),
    ]);
}

#[test]
fn a_channel_can_have_its_own_orders_or_be_a_bit_or_decimal() {
    assert_readings(&[
        (
            "format = 'f32', byte_order = 'low_first', word_order = 'low_first'",
            &[0, 0x7a42],
            Some(62.5),
        ),
        ("format = 'f32', byte_order = 'low_first'", &[0x7a42, 0], Some(62.5)),
        ("bit = 3", &[0x0008], Some(100.0)),
        ("bit = 3", &[0xfff7], Some(0.0)),
        ("bit = 15", &[0xffff], Some(100.0)),
        ("format = 'bcd16'", &[0x0042], Some(42.0)),
        ("format = 'bcd16'", &[0x004a], None),
        ("format = 'f64'", &[0x404f, 0x4000, 0, 0], Some(62.5)),
        ("format = 'i64'", &[0xffff; 4], Some(-1.0)),
    ]);
}

#[test]
fn a_device_with_only_single_writes_is_driven_and_its_echoes_are_checked() {
    for (function, byte) in [(5, 2), (5, 3), (6, 2), (6, 4)] {
        let server =
            Rack::bridge().with(|it| if it.function > 6 { Reply::Refuse(1) } else { Reply::Serve });
        let skid = SKID.replace("address = 4", "address = 1");
        let mut gateway =
            Gateway::start(line(&server, 1, &[&format!("single_writes = true\n{skid}")]));
        gateway.until("the outputs are found", |it| it.read_backs > 0);
        gateway.put(VALVE, 40.0);
        gateway.put(PUMP, 100.0);
        gateway.put(PUMP, 0.0);
        assert_eq!([Holding, Coil].map(|table| server.moves(table, 0)), [vec![4000], vec![1, 0]]);
        server.reply(
            move |it| if it.function == function { Reply::Garble(byte) } else { Reply::Serve },
        );
        gateway.until_faulty(DeviceFault::RefusesWrites);
    }
}

#[test]
fn no_request_asks_for_more_registers_than_its_device_gives() {
    let server =
        Rack::bridge().with(|it| if it.count > 81 { Reply::Refuse(3) } else { Reply::Serve });
    server.set(Input, 0, &[0x427a, 0].repeat(50));
    let meter = "most_registers = 81\ninputs = [{ tag = 'T-S{01..50}', table = 'input', address = 0, format = 'f32' }]";
    let mut gateway = Gateway::start(line(&server, 50, &[meter]));
    gateway.until("all are read", |it| it.readings.values().eq(&[62.5; 50]));
}

#[test]
fn a_device_gets_its_pauses_after_connecting_and_between_requests() {
    let server = Rack::bridge().with(|it| {
        let needed = Duration::from_millis(if it.origin.answers == 0 { 600 } else { 5 });
        if it.origin.idle < needed { Reply::HangUp } else { Reply::Serve }
    });
    Gateway::of_a_skid(&server, "connect_pause_ms = 1000\nrequest_pause_ms = 6").put(VALVE, 40.0);
}

#[test]
fn a_device_that_is_only_read_may_take_longer_than_a_write_could() {
    let server = Rack::bridge().with(|_| Reply::ServeAfter(Duration::from_millis(600)));
    server.set(Input, 0, &[42]);
    let meter = "timeout_ms = 2000\ninputs = [{ tag = 'T-S01', table = 'input', address = 0 }]";
    let mut gateway = Gateway::start(line(&server, 1, &[meter]));
    gateway.until_it_reads("T-S01", 42.0);
    server.set(Input, 0, &[43]);
    gateway.until("it is read again", |it| {
        assert!(!it.readings["T-S01"].is_nan(), "it is bad between two polls");
        it.readings["T-S01"] == 43.0
    });
    assert_eq!(gateway.io.faults(), []);
}

#[test]
fn reads_that_leave_together_each_get_their_own_answer_and_one_refusal_spoils_no_other() {
    let server =
        Rack::bridge().with(|it| if it.first == 4 { Reply::Refuse(2) } else { Reply::Serve });
    server.set(Input, 0, &[0x4120, 0, 0x41a0, 0, 0x41f0, 0, 0x4220, 0]);
    let keys = "reads_at_once = 3\nmost_registers = 2
        inputs = [{ tag = 'T-S{01..04}', table = 'input', address = 0, format = 'f32' }]";
    let mut gateway = Gateway::start(line(&server, 4, &[keys]));
    gateway.until_it_reads("T-S04", 40.0);
    assert_eq!(format!("{:?}", gateway.readings.values()), "[10.0, 20.0, NaN, 40.0]");

    // Only the second word of the value changes.
    server.set(Input, 3, &[0x8000]);
    gateway.until_it_reads("T-S02", 20.0625);
}
