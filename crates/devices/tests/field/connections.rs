//! Servers that are busy, slow, curt or confused, and bridges to several units.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use super::*;

const BUSY: u8 = 6;
const BRIDGE_GOT_NO_ANSWER: u8 = 11;

fn meter(sensor: usize) -> String {
    format!("inputs = [{{ tag = 'T-S{sensor:02}', table = 'input', address = 0 }}]")
}

#[test]
fn an_answer_with_another_address_or_count_acknowledges_no_write() {
    for (function, byte) in [(16, 2), (16, 4), (15, 2), (15, 4)] {
        let server = Rack::bridge().with(move |it| {
            if it.function == function { Reply::Garble(byte) } else { Reply::Serve }
        });
        Gateway::of_a_skid(&server, "").until_faulty(DeviceFault::RefusesWrites);
    }
}

#[test]
fn a_request_that_is_answered_busy_is_made_again_with_no_read_back() {
    let server = Rack::bridge();
    let mut gateway = Gateway::of_a_skid(&server, "heartbeat = 9\ntimeout_ms = 400");
    let mut replies = [Reply::Refuse(BUSY), Reply::Refuse(BUSY), Reply::Serve].into_iter().cycle();
    server.reply(move |_| replies.next().unwrap());
    gateway.put(DOSE, 80.0);
    assert_eq!(gateway.io.last_move(DOSE).unwrap().stray, None);
    gateway.put(DOSE, 0.0);
    assert_eq!(server.moves(Holding, 4), [8000, 0]);
}

#[test]
fn a_busy_device_is_not_asked_again_for_a_command_that_has_been_withdrawn() {
    let (server, (tell, told), (go_on, may_go_on)) =
        (Rack::bridge(), std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let mut gateway = Gateway::of_a_skid(&server, "timeout_ms = 400");
    let mut is_first = true;
    server.reply(move |it| {
        if it.written != [4000] || !std::mem::take(&mut is_first) {
            return Reply::Serve;
        }
        _ = (tell.send(()), may_go_on.recv());
        Reply::Refuse(BUSY)
    });
    gateway.wanted[VALVE] = 40.0;
    gateway.until("it is asked", |_| told.try_recv().is_ok());
    gateway.io.permit(None);
    go_on.send(()).unwrap();
    while !gateway.io.is_settled() {
        std::thread::yield_now();
    }
    assert_eq!(server.moves(Holding, 0), [0_u16; 0]);
}

#[test]
fn a_device_that_hangs_up_after_a_few_answers_is_read_and_driven() {
    for most in [1, 2, 3] {
        let server = Rack::bridge().with(move |it| {
            if it.origin.answers + 1 == most { Reply::ServeAndHangUp } else { Reply::Serve }
        });
        server.set(Input, 0, &[5000]);
        let mut gateway = Gateway::of_a_skid(&server, "heartbeat = 9");
        gateway.until_it_reads("T-S01", 50.0);
        gateway.put(DOSE, 80.0);
        gateway.put(DOSE, 0.0);
        assert_eq!(server.moves(Holding, 4), [8000, 0]);
    }
}

#[test]
fn a_device_that_no_longer_hangs_up_keeps_its_connection() {
    let mut spell = [Reply::ServeAndHangUp; 3].into_iter();
    let server = Rack::bridge().with(move |_| spell.next().unwrap_or(Reply::Serve));
    Gateway::of_a_skid(&server, "heartbeat = 9").until("one connection lasts", |_| {
        server.state().requests.iter().any(|it| it.origin.answers > 5)
    });
}

#[test]
fn a_hang_up_is_given_as_the_reason() {
    let device = &line(&Rack::bridge(), 1, &[&meter(1)]).gateways[0].devices[0];
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let error = runtime.block_on(baton_devices::read_device(tokio::io::empty(), device));
    assert_eq!(error.unwrap_err().root_cause().to_string(), "it closed the connection");
}

#[test]
fn units_behind_a_bridge_that_takes_one_connection_are_all_read_and_driven() {
    let server = Rack::bridge();
    for (unit, word) in (1..).zip([1000, 20, 30]) {
        server.state().unit(unit)[Input][0] = word;
    }
    let mut gateway = Gateway::start(line(&server, 3, &[SKID, &meter(2), &meter(3)]));
    let all = [10.0, 20.0, 30.0];
    gateway.until("all are read", |it| it.readings.values().eq(&all) && it.read_backs > 0);
    gateway.put(VALVE, 40.0);
}

#[test]
fn dead_units_behind_a_bridge_leave_most_of_its_turns_to_the_living() {
    let turns = Arc::<[AtomicUsize; 2]>::default();
    let counted = turns.clone();
    let server = Rack::bridge().with(move |it| {
        counted[usize::from(it.origin.unit > 1)].fetch_add(1, SeqCst);
        if it.origin.unit > 1 { Reply::Ignore } else { Reply::Serve }
    });
    let mut gateway = Gateway::start(line(&server, 3, &[&meter(1), &meter(2), &meter(3)]));
    gateway.until("the dead are probed", |_| turns[1].load(SeqCst) > 4);
    let living = turns[0].load(SeqCst);
    gateway.until("they are probed again", |_| turns[1].load(SeqCst) > 6);
    assert!(turns[0].load(SeqCst) > living + 4, "the living have no more turns than the dead");
    server.mend();
    gateway.until("all are back", |it| it.io.faults().is_empty());
}

#[test]
fn a_meter_that_its_bridge_cannot_reach_is_silent() {
    let server = Rack::bridge();
    let mut gateway = Gateway::start(line(&server, 1, &[&meter(1)]));
    gateway.until("it is read", |it| it.io.faults().is_empty());
    server.reply(|_| Reply::Refuse(BRIDGE_GOT_NO_ANSWER));
    gateway.until_faulty(DeviceFault::Silent);
}

#[test]
fn a_device_whose_readings_grow_too_old_between_its_answers_is_faulty() {
    let server = Rack::bridge();
    let mut gateway = Gateway::of_a_skid(&server, "heartbeat = 9\ntimeout_ms = 400");
    server.reply(|_| Reply::ServeAfter(Duration::from_millis(120)));
    gateway.until("it is slow", |it| format!("{:?}", it.io.faults()).contains("Slow"));
}

#[test]
fn the_opening_of_a_dose_is_no_command_for_other_devices() {
    let (rack, dose) = SKID.split_once("{ tag = 'T-DOSE'").unwrap();
    let devices = [format!("{rack}]"), format!("outputs = [{{ tag = 'T-DOSE'{dose}")];
    let server = Rack::bridge();
    let mut gateway = Gateway::start(line(&server, 1, &[&devices[0], &devices[1]]));
    gateway.until("both are found", |it| it.read_backs > 1);
    gateway.dosed = Some([40.0, 0.0, 80.0]);
    gateway.until("the dose opens", |_| server.state().unit(2)[Holding][4] == 8000);
    assert_eq!(server.moves(Holding, 0), [0_u16; 0]);
}

#[test]
fn a_written_unit_is_fed_between_the_misses_of_its_neighbours() {
    let server = Rack::bridge();
    let devices =
        Vec::from_iter([format!("heartbeat = 9\n{SKID}")].into_iter().chain((2..=9).map(meter)));
    let mut gateway =
        Gateway::start(line(&server, 9, &Vec::from_iter(devices.iter().map(|it| &**it))));
    gateway.until("all are read", |it| it.read_backs > 0 && it.io.faults().is_empty());
    let (tell, told) = std::sync::mpsc::channel();
    server.reply(move |it| {
        _ = tell.send(it.origin.unit);
        if it.origin.unit > 1 { Reply::Ignore } else { Reply::Serve }
    });
    let mut turns = Vec::new();
    gateway.until("each has missed", |_| {
        turns.extend(told.try_iter());
        (2..=9).all(|unit| turns.contains(&unit))
    });
    assert!(turns.split(|&unit| unit == 1).all(|misses| misses.len() < 8), "{turns:?}");
}

#[test]
fn no_transaction_id_is_used_again_on_the_next_connection() {
    use std::io::Read;
    for reads_at_once in [1, 2] {
        let door = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let keys = format!(
            "reads_at_once = {reads_at_once}
            inputs = [{{ tag = 'T-S01', table = 'input', address = 0 }}, {{ tag = 'T-S02', table = 'input', address = 9 }}]"
        );
        let (unused, (tell, told)) = (Rack::bridge(), std::sync::mpsc::channel());
        let [from, to] =
            [unused.socket, door.local_addr().unwrap()].map(|it| format!("port = {}", it.port()));
        let text = text_of_line(&unused, 2, &[&keys]).replace(&from, &to);
        std::thread::spawn(move || {
            let first_id = |mut stream: std::net::TcpStream| {
                let mut id = [0; 2];
                stream.read_exact(&mut id).map(|()| id)
            };
            _ = tell.send(Vec::from_iter(door.incoming().flatten().flat_map(first_id).take(2)));
        });
        let mut ids = None;
        Gateway::start(Line::parse("line.toml", &text).unwrap()).until(
            "it has asked twice",
            |_| {
                ids = told.try_recv().ok();
                ids.is_some()
            },
        );
        assert!(matches!(ids.as_deref(), Some([first, second]) if first != second), "{ids:?}");
    }
}

#[test]
fn a_slow_written_neighbour_does_not_go_ahead_of_each_request_between_two_heartbeats() {
    let server = Rack::bridge();
    let drive = format!("heartbeat = 9\nwatchdog_ms = 1500\ntimeout_ms = 400\n{SKID}");
    let other = format!("heartbeat = 9\ntimeout_ms = 400\n{}", meter(2));
    let mut gateway = Gateway::start(line(&server, 2, &[&drive, &other]));
    gateway.until("both are read", |it| it.read_backs > 0 && it.io.faults().is_empty());
    gateway.put(PUMP, 100.0);
    let (tell, told) = std::sync::mpsc::channel();
    server.reply(move |it| {
        if it.origin.unit == 2 || it.writes(9).is_some() {
            _ = tell.send(it.origin.unit);
        }
        if it.origin.unit == 2 {
            Reply::ServeAfter(Duration::from_millis(250))
        } else {
            Reply::Serve
        }
    });
    let mut turns = Vec::new();
    gateway.until("the other has long been slow", |_| {
        turns.extend(told.try_iter());
        turns.iter().filter(|&&unit| unit == 2).count() > 12
    });
    // Five of its answers would take most of the watchdog's time.
    assert!(turns.split(|&unit| unit == 1).all(|slow| slow.len() < 5), "{turns:?}");
    gateway.put(VALVE, 40.0);
}

#[test]
fn a_server_that_has_missed_our_reset_is_called_from_the_port_of_that_connection() {
    use std::io::{Read, Write};
    let door = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let text = text_of_line_at(door.local_addr().unwrap().port(), 1, &[&meter(1)]);
    std::thread::spawn(move || {
        let mut kept = None;
        for (mut stream, from) in std::iter::from_fn(|| door.accept().ok()) {
            let (value, most) = match kept {
                None => (1, 3),
                Some(kept) => (2, if kept == from { usize::MAX } else { 0 }),
            };
            let mut frame = [0; 12];
            for _ in 0..most {
                let Ok(()) = stream.read_exact(&mut frame) else { break };
                let [high, low, .., unit, function, _, _, _, count] = frame;
                let head = vec![high, low, 0, 0, 0, count * 2 + 3, unit, function, count * 2];
                _ = stream.write_all(&[head, [0, value].repeat(count.into())].concat());
                kept = Some(from);
            }
        }
    });
    let patient =
        Line::parse("line.toml", &(text + "\ntimeout_ms = 10000\npoll_ms = 100")).unwrap();
    Gateway::start(patient).until_it_reads("T-S01", 2.0);
}
