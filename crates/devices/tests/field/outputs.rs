//! Outputs that do not read back what they were given.

use super::*;

/// Reads of one output's address give this, whatever it has been given.
fn show(server: &Rack, table: Table, address: u16, word: u16) {
    server.reply(move |it| if it.reads(table, address) { Reply::Show(word) } else { Reply::Serve });
}

#[test]
fn an_output_that_reads_a_fault_code_goes_on_from_its_safe_value() {
    for code in [0xffff, 0x7fff, 12_000] {
        let server = Rack::bridge();
        server.set(Holding, 0, &[code]);
        let mut gateway = Gateway::of_a_skid(&server, "");
        assert_eq!(gateway.found[VALVE].value, 0.0, "{code:#x}");
        gateway.until("it is written", |_| server.moves(Holding, 0) == [0]);
    }
}

#[test]
fn an_open_valve_that_begins_to_read_a_fault_code_goes_to_its_safe_value_and_is_a_fault() {
    let server = Rack::bridge();
    let mut gateway = Gateway::of_a_skid(&server, "");
    gateway.put(VALVE, 40.0);
    show(&server, Holding, 0, 0xffff);
    gateway.until("it is shut", |_| server.moves(Holding, 0) == [4000, 0]);
    gateway.until("it is faulty", |it| !it.io.faults().is_empty());
}

#[test]
fn a_fault_code_does_not_show_that_a_dose_has_ended() {
    let (server, raw) = (Rack::bridge(), "address = 4, raw = [4000, 20000]");
    let mut gateway =
        Gateway::start(line(&server, 1, &[&SKID.replace("address = 4, raw = [0, 10000]", raw)]));
    gateway.until("the outputs are found", |it| it.read_backs > 0);
    gateway.put(DOSE, 50.0);
    let mut is_ended = false;
    server.reply(move |it| {
        is_ended |= it.written == [4000];
        if is_ended && it.reads(Holding, 4) { Reply::Show(0) } else { Reply::Serve }
    });
    gateway.wanted[DOSE] = 0.0;
    gateway.until("it is faulty", |it| !it.io.faults().is_empty());
    assert_eq!(gateway.io.last_move(DOSE), None);
}

#[test]
fn an_output_that_shows_an_input_is_not_sent_to_it_after_a_new_connection() {
    for (position, table, given, shown) in [(VALVE, Holding, 10.0, 6200), (PUMP, Coil, 0.0, 1)] {
        let server = Rack::bridge();
        show(&server, table, 0, shown);
        let mut gateway = Gateway::of_a_skid(&server, "");
        gateway.wanted[position] = given;
        gateway.until_faulty(DeviceFault::RefusesWrites);
        let (read_backs, mut is_first) = (gateway.read_backs, true);
        server.reply(move |it| match std::mem::take(&mut is_first) {
            true => Reply::HangUp,
            false if it.reads(table, 0) => Reply::Show(shown),
            false => Reply::Serve,
        });
        gateway.until("it is read back", |it| it.read_backs > read_backs);
        assert!(gateway.found[position].value <= given, "{:?}", gateway.found);
    }
}

#[test]
fn an_output_that_shows_a_restless_input_does_not_pass_for_a_slow_valve() {
    let mut flows = [6200, 6400, 6100, 6500].into_iter().cycle();
    let server = Rack::bridge().with(move |it| match it.reads(Holding, 0) {
        true => Reply::Show(flows.next().unwrap()),
        false => Reply::Serve,
    });
    let mut gateway = Gateway::of_a_skid(&server, "");
    gateway.put(VALVE, 10.0);
    gateway.until_faulty(DeviceFault::RefusesWrites);
}

#[test]
fn a_refused_read_back_is_not_called_silence_and_leaves_the_sensors_good() {
    for (table, address, code) in [(Holding, 4, 2), (Coil, 0, 1)] {
        let server = Rack::bridge().with(move |it| {
            if it.reads(table, address) { Reply::Refuse(code) } else { Reply::Serve }
        });
        server.set(Input, 0, &[5000]);
        let mut gateway = Gateway::start(line(&server, 1, &[SKID]));
        gateway.until_it_reads("T-S01", 50.0);
        gateway
            .until("it is named", |it| format!("{:?}", it.io.faults()).contains("RefusesReadBack"));
        server.mend();
        gateway.until("it is mended", |it| it.io.faults().is_empty());
    }
}

#[test]
fn a_valve_that_holds_and_fails_open_is_not_shut_again_when_its_device_has_opened_it() {
    let rack = Rack::at("127.0.0.1");
    rack.set(Coil, 0, &[1]);
    let text = text_of_line(&rack, 1, &[SKID])
        .replace("'PUMP', safe = 0", "'PUMP', safe = 'hold'")
        .replace("actuator = 'PUMP'", "actuator = 'PUMP', fails_open = true");
    let mut line = Line::parse("line.toml", &text).unwrap();
    line.keep_only_the_part_of(GatewayId(0));
    let mut gateway = Gateway::start(line);
    gateway.until("the outputs are found", |it| it.read_backs > 0);
    gateway.put(PUMP, 0.0);
    rack.set(Coil, 0, &[1]);
    gateway.until("it is found open", |it| it.wanted[PUMP] == 100.0);
    assert_eq!(rack.moves(Coil, 0), [0]);
}
