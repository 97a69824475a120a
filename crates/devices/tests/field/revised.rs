//! Devices through a revision.

use std::sync::{Arc, mpsc};

use baton_model::{Duty, Epoch, Proof, Transition};

use super::*;

const METER: &str = "inputs = [{ tag = 'T-S02', table = 'input', address = 0 }]";
const WITHOUT_OUTPUTS: &str = "inputs = [{ tag = 'T-S01', table = 'input', address = 0 }]";

impl Gateway {
    /// Gives what is owed to the outputs that have left.
    fn revise(&mut self, me: GatewayId, line: Line) -> Vec<Arc<Debt>> {
        let old = std::mem::replace(&mut self.line, line.clone());
        let driven = baton_devices::driven_devices(&old, GatewayId(0));
        self.io.revise(&Transition::between(old, line.clone()), me).unwrap();
        self.wanted = self.io.outputs().to_vec();
        let left = driven.into_iter().filter_map(|it| it.without(&line.gateways[0].devices));
        let debts = Vec::from_iter(left.map(|it| Debt::new(it, true)));
        for it in debts.iter() {
            self.io.retire(&line, me, it.clone()).unwrap();
        }
        debts
    }

    fn until_more_requests(&mut self, server: &Rack, count: usize) {
        let before = server.state().requests.len();
        self.until("it goes on", |_| server.state().requests.len() > before + count);
    }
}

#[test]
fn a_bridge_keeps_its_connection_as_a_second_unit_comes_and_goes() {
    let server = Rack::bridge();
    let [first, second] =
        [WITHOUT_OUTPUTS, METER].map(|it| format!("timeout_ms = 10000\npoll_ms = 100\n{it}"));
    let mut gateway = Gateway::start(line(&server, 1, &[&first]));
    gateway.until_more_requests(&server, 3);
    for next in [line(&server, 2, &[&first, &second]), line(&server, 1, &[&first])] {
        gateway.revise(GatewayId(0), next);
        gateway.until_more_requests(&server, 3);
    }
    assert_eq!(server.state().requests.iter().filter(|it| it.origin.answers == 0).count(), 1);
}

#[test]
fn a_dead_unit_that_is_removed_is_still_only_probed() {
    let (tell, told) = mpsc::channel();
    let server = Rack::bridge().with(move |it| {
        if !it.written.is_empty() {
            _ = tell.send(Instant::now());
        }
        if it.origin.unit == 2 { Reply::Ignore } else { Reply::Serve }
    });
    let dead = format!("timeout_ms = 100\n{}", SKID.replace("S01", "S02"));
    let mut gateway = Gateway::start(line(&server, 2, &[WITHOUT_OUTPUTS, &dead]));
    let (began, mut tries) = (Instant::now(), Vec::new());
    gateway.revise(GatewayId(0), line(&server, 1, &[WITHOUT_OUTPUTS]));
    gateway.until("each output is tried", |_| {
        tries.extend(told.try_iter());
        tries.len() >= 3
    });
    assert!(tries[2] - began >= Duration::from_secs(1), "it has over a fifth of the time");
}

#[test]
fn a_second_partner_names_its_turn_to_a_removed_rack_at_its_own_address() {
    let (rack, me) = (Rack::at("127.0.1.1"), GatewayId(1));
    let paired = |keys: &str, unit: &str| {
        let partner = "'127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }";
        let text = text_of_line(&rack, 1, &[keys]).replace("'127.0.0.5' }", partner);
        let on_both = |text: String, host| {
            let both = format!("['127.0.0.{host}', '127.0.1.{host}']");
            text.replace(&format!("'127.0.0.{host}'"), &both)
        };
        Line::parse("line.toml", &(1..=6).fold(text.replace("unit_id = 1", unit), on_both)).unwrap()
    };
    let keys = format!("heartbeat = 100\nturn = 110\ntimeout_ms = 400\n{SKID}");
    let mut writer = Gateway::start_as(paired(&keys, "unit_id = 1"), me);
    rack.set(Holding, 0, &[7000]);
    writer.io.set_duty(Duty::Writer);
    writer.io.set_turn(Epoch(8), 3);
    let debts = writer.revise(me, paired(WITHOUT_OUTPUTS, "unit_id = 2"));
    writer.until("the outputs are safe", |_| debts[0].outcome() == Some(true));
    assert_eq!(rack.moves(Holding, 0), [0]);
    let state = rack.state();
    let first = state.requests.iter().find(|it| !it.written.is_empty()).unwrap();
    assert_eq!((first.first, &first.written[..]), (110, &[0, 0, 0, 8, 0, 3][..]));
}

/// A rack that has seen a later turn elsewhere, and a pair's line without it and with it.
fn moved_rack() -> (Rack, [Line; 2]) {
    let (rack, mut highest) = (Rack::at("127.0.0.1"), vec![0, 0, 0, 800, 0, 7]);
    rack.set(Holding, 110, &highest);
    rack.reply(move |it| match it.writes(110) {
        Some(_) if it.written < highest => Reply::Refuse(3),
        Some(_) => {
            highest.clone_from(&it.written);
            Reply::Serve
        }
        None => Reply::Serve,
    });
    let paired = |keys: &str, unit: &str| {
        let partner = "'127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }";
        let text = text_of_line(&rack, 1, &[keys]).replace("'127.0.0.5' }", partner);
        Line::parse("line.toml", &text.replace("unit_id = 1", unit)).unwrap()
    };
    let with_it = paired(&format!("heartbeat = 100\nturn = 110\ntimeout_ms = 400\n{SKID}"), "");
    let without_it = paired(WITHOUT_OUTPUTS, "unit_id = 2");
    (rack, [without_it, with_it])
}

fn new_writer([without_it, with_it]: [Line; 2]) -> Gateway {
    let mut writer = Gateway::start(without_it);
    writer.revise(GatewayId(0), with_it);
    writer.io.set_duty(Duty::Writer);
    writer.io.set_turn(Epoch(8), 1);
    writer
}

fn have_writes_failed(writer: &Gateway) -> bool {
    writer.io.account().iter().any(|it| it.writes == Proof::Failed)
}

#[test]
fn the_wait_for_a_lap_is_a_fault_but_no_reason_to_switch_unless_no_lap_will_help() {
    let (rack, lines) = moved_rack();
    let mut writer = new_writer(lines.clone());
    writer.until_faulty(DeviceFault::RefusesWrites);
    writer.until("its turn is taken", |it| {
        assert!(!have_writes_failed(it));
        rack.state().value(115) == 1
    });

    drop(writer);
    rack.reply(|it| if it.written.is_empty() { Reply::Serve } else { Reply::Refuse(3) });
    let mut writer = new_writer(lines);
    writer.until_faulty(DeviceFault::RefusesWrites);
    writer.until("the refusal counts", have_writes_failed);
}

#[test]
fn a_rack_that_has_seen_a_later_turn_elsewhere_obeys_its_new_pair_in_order() {
    let (rack, [without_it, with_it]) = moved_rack();
    let mut first = Gateway::start(without_it);
    first.revise(GatewayId(0), with_it.clone());
    let mut second = Gateway::start_as(with_it, GatewayId(1));
    for (turn, writer) in [(1, &mut first), (2, &mut second)] {
        writer.io.set_duty(Duty::Writer);
        writer.io.set_turn(Epoch(8), turn.into());
        writer.until("its turn is taken", |_| rack.state().value(115) == turn);
    }
    first.until_faulty(DeviceFault::RefusesWrites);
    assert_eq!(rack.moves(Holding, 115), [1, 2]);
}

/// A person states a lap above the device's, in a revision.
fn obeys_once_its_lap_is_stated(rack: &Rack, mut writer: Gateway) {
    writer.until_faulty(DeviceFault::RefusesWrites);
    let (began, long) = (Instant::now(), writer.line.timing.lease * 3);
    writer.until("a lap would have begun", |_| began.elapsed() > long);
    assert_ne!(rack.state().value(115), 1, "it has taken the rack from its last owner unasked");
    let mut stated = Line::clone(&writer.line);
    stated.gateways[0].devices[0].lap = 1;
    writer.revise(GatewayId(0), stated);
    writer.until("its turn is taken", |_| rack.state().value(115) == 1);
    assert_eq!(rack.state().value(110), 32);
}

/// A new line's gateway starts so, and one that restarts before it has written.
#[test]
fn a_moved_rack_obeys_a_gateway_that_has_it_from_its_start() {
    let (rack, [_, with_it]) = moved_rack();
    let start = |line, turn| {
        let mut writer = Gateway::start(line);
        writer.io.set_duty(Duty::Writer);
        writer.io.set_turn(Epoch(8), turn);
        writer
    };
    obeys_once_its_lap_is_stated(&rack, start(with_it, 1));

    let (rack, [_, mut stated]) = moved_rack();
    stated.gateways[0].devices[0].lap = 1;
    start(stated, 2).until("its first turn is taken", |_| rack.state().value(115) == 2);
}

#[test]
fn a_moved_rack_obeys_its_new_pair_though_its_number_cannot_be_read() {
    let (rack, lines) = moved_rack();
    let highest = vec![0, 0, 0, 800, 0, 7];
    rack.reply(move |it| match it.first {
        110 if it.written.is_empty() => Reply::Refuse(2),
        110 if it.written < highest => Reply::Refuse(3),
        _ => Reply::Serve,
    });
    obeys_once_its_lap_is_stated(&rack, new_writer(lines));
}
