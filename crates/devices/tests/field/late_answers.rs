//! The only unit behind a bridge that gives each answer the id of whichever request waits.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use baton_model::Duty;

use super::*;

/// Two registers that take a request each, and whose answers look alike.
const METER: &str = "inputs = [{ tag = 'T-S01', table = 'input', address = 11 }, { tag = 'T-S02', table = 'input', address = 22 }]";
/// The answer to a read of the second.
const LATE: [u8; 4] = [4, 2, 0, 22];

#[derive(Default)]
struct Bridge {
    /// Whether the unit's next answer with the second register is to be late.
    is_armed: bool,
    owed: Option<Vec<u8>>,
    served: usize,
}

impl Bridge {
    /// Each register holds the first address that was asked for. The unit is deaf while it owes an answer.
    fn answer(&mut self, [function, _, first, _, count]: [u8; 5]) -> Option<Vec<u8>> {
        self.served += 1;
        let own = [vec![function, count * 2], [0, first].repeat(count.into())].concat();
        if own == LATE && std::mem::take(&mut self.is_armed) {
            return self.owed.replace(own);
        }
        self.owed.take().or(Some(own))
    }
}

/// Gives the text of a line with that unit.
fn serve(bridge: &Arc<Mutex<Bridge>>, keys: &str) -> String {
    let (door, bridge) = (TcpListener::bind("127.0.0.1:0").unwrap(), bridge.clone());
    let port = door.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for mut stream in door.incoming().flatten() {
            let mut frame = [0; 12];
            while stream.read_exact(&mut frame).is_ok() {
                let [high, low, _, _, _, _, unit, request @ ..] = frame;
                let Some(answer) = bridge.lock().unwrap().answer(request) else { continue };
                // A wrong reading must last until a scan could see it.
                std::thread::sleep(Duration::from_millis(70));
                _ = stream.write_all(
                    &[&[high, low, 0, 0, 0, answer.len() as u8 + 1, unit], &answer[..]].concat(),
                );
            }
        }
    });
    text_of_line_at(port, 2, &[&format!("timeout_ms = 400\n{keys}")])
}

fn read_only_rightly(gateway: &mut Gateway, bridge: &Mutex<Bridge>) {
    gateway.until("both are read again and again", |it| {
        serial::count_right_readings(it) == 2 && bridge.lock().unwrap().served > 10
    });
}

#[test]
fn a_lone_units_late_answer_is_not_taken_for_the_next_requests() {
    for reads_at_once in [1, 2] {
        let bridge = Arc::new(Mutex::new(Bridge { is_armed: true, ..Bridge::default() }));
        let text = serve(&bridge, &format!("reads_at_once = {reads_at_once}\n{METER}"));
        read_only_rightly(&mut Gateway::start(Line::parse("line.toml", &text).unwrap()), &bridge);
    }
}

#[test]
fn an_answer_that_a_bridge_owes_the_last_process_is_not_taken_for_ours() {
    let bridge = Arc::new(Mutex::new(Bridge { owed: Some(LATE.into()), ..Bridge::default() }));
    let line = Line::parse("line.toml", &serve(&bridge, METER)).unwrap();
    read_only_rightly(&mut Gateway::start(line), &bridge);
}

#[test]
fn an_answer_that_a_bridge_owes_the_partner_is_not_taken_for_a_read_back() {
    let bridge = Arc::<Mutex<Bridge>>::default();
    let outputs = SKID[SKID.find("outputs").unwrap()..]
        .replace("'coil', address = 0", "'holding', address = 2");
    let partner = "'127.0.0.5' }, { name = 'g1b', address = '127.0.0.6', partner_of = 'g1' }";
    let text =
        serve(&bridge, &format!("one_connection = true\nheartbeat = 100\n{METER}\n{outputs}"));
    let mut line = patient_pair(&text.replace("'127.0.0.5' }", partner));
    // Its read-back takes most of the usual age, and no scan follows that would bring a younger one.
    line.timing.max_input_age = PATIENCE;
    let mut gateway = Gateway::start(line);
    for owed in [None, Some(vec![3, 2, 31, 64])] {
        bridge.lock().unwrap().owed = owed;
        gateway.io.keep_connections(deadline_in(PATIENCE));
        gateway.io.set_duty(Duty::Called);
        assert_eq!(gateway.valve_at_first_fresh_scan(), 0.0);
        gateway.io.set_duty(Duty::Spare);
        gateway.idle_until(|it| it.io.account().unread().count() == 1);
    }
}

#[test]
fn a_meter_that_ignores_made_up_reads_gets_two_at_a_start_and_none_if_it_has_one_read() {
    let lone = "inputs = [{ tag = 'T-S01', table = 'input', address = 11 }]";
    for (inputs, ignored) in [(lone, 0), (METER, 2)] {
        let is_usual = |it: &baton_rack::Request| (it.table, it.count) == (Input, 1);
        let rack = Rack::at("127.0.0.1")
            .with(move |it| if is_usual(it) { Reply::Serve } else { Reply::Ignore });
        rack.set(Input, 11, &[11]);
        Gateway::start(line(&rack, 1 + ignored / 2, &[inputs])).until_it_reads("T-S01", 11.0);
        assert_eq!(rack.state().requests.iter().position(is_usual), Some(ignored));
    }
}
