//! A device may take a second to show a write, and nothing is undone for that.

use super::*;

/// Has the outputs read back, while the device shows each as 0. Gives nothing if the machine was too busy to do so in time.
fn read_back_as_off(rack: &Rack, gateway: &mut Gateway, began: Instant) -> Option<Vec<f32>> {
    let (before, mut is_first) = (gateway.read_backs, true);
    rack.reply(move |it| match it.table {
        Input if std::mem::take(&mut is_first) => Reply::HangUp,
        _ if it.written.is_empty() => Reply::Show(0),
        _ => Reply::Serve,
    });
    gateway.until("they are read back", |it| it.read_backs > before);
    (began.elapsed() < baton_model::SHOWN_WITHIN).then(|| gateway.wanted.clone())
}

fn started(shows: Reply) -> Vec<f32> {
    let tried = (0..20).find_map(|_| {
        let rack = Rack::at("127.0.0.1");
        let mut gateway = Gateway::of_a_skid(&rack, "watchdog_ms = 3000");
        rack.reply(move |it| if it.written.is_empty() { shows } else { Reply::Serve });
        let began = Instant::now();
        gateway.wanted[VALVE] = 40.0;
        gateway.put(PUMP, 100.0);
        rack.state().requests.clear();
        gateway
            .until("the pump is read", |_| rack.state().requests.iter().any(|it| it.function == 1));
        read_back_as_off(&rack, &mut gateway, began)
    });
    tried.expect("some try takes less than a second")
}

#[test]
fn a_read_back_undoes_no_write_that_the_device_has_yet_to_show() {
    assert_eq!(started(Reply::Show(0)), [40.0, 100.0, 0.0]);
}

#[test]
fn a_reset_just_after_a_start_that_was_shown_is_believed() {
    assert_eq!(started(Reply::Serve), [0.0; 3]);
}

#[test]
fn a_gateway_that_starts_finds_a_move_that_its_first_read_back_did_not_show() {
    let rack = Rack::at("127.0.0.1");
    rack.set(Holding, 0, &[1000]);
    rack.reply_once(|it| it.function == 3 && it.first == 0, Reply::ShowFirst(8000), Reply::Serve);
    let (mut gateway, began) = (Gateway::start(line(&rack, 1, &[SKID])), Instant::now());
    while gateway.wanted[VALVE] != 10.0 {
        assert!(began.elapsed() < PATIENCE, "control would go on from {:?}", gateway.wanted);
        gateway.scan();
        std::thread::sleep(gateway.line.timing.cycle);
    }
}

/// The rack's time counts from its last heartbeat, so a busy machine only makes it trip sooner.
#[test]
fn a_trip_that_the_device_has_yet_to_show_is_not_undone() {
    const WATCHDOG: Duration = Duration::from_secs(3);
    let rack = Rack::at("127.0.0.1");
    let mut gateway = Gateway::of_a_skid(&rack, "heartbeat = 100\nwatchdog_ms = 3000");
    gateway.put(VALVE, 80.0);
    let (tell, told) = std::sync::mpsc::channel();
    let mut fed_at = None;
    rack.reply(move |it| match fed_at.map(|at: Instant| at.elapsed()) {
        None => {
            fed_at = it.writes(100).map(|_| Instant::now()).inspect(|_| tell.send(()).unwrap());
            Reply::Serve
        }
        Some(unfed) if unfed < WATCHDOG => Reply::Ignore,
        Some(unfed) if unfed < WATCHDOG + Duration::from_millis(800) && it.reads(Holding, 0) => {
            Reply::ShowFirst(8000)
        }
        Some(_) => Reply::Serve,
    });
    gateway.until("the rack falls silent", |_| told.try_recv().is_ok());
    rack.set(Holding, 0, &[0]);
    gateway.until("the trip is found", |it| it.wanted[VALVE] == 0.0);
    assert_eq!(rack.moves(Holding, 0), [8000]);
}
