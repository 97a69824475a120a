//! A gateway that nobody confirms brings every ordinary device to rest, and gives way only to another writer.

use baton_devices::Beat;
use baton_rack::Request;

use super::*;

const HEARTBEAT: u16 = 100;
/// Here the valve cools, so a reset takes it from its safe value.
const SAFE: [(usize, f32); 3] = [(VALVE, 100.0), (PUMP, 0.0), (DOSE, 0.0)];
/// A gateway that could not see a successor writes for twenty times as long.
const HOLD: Duration = Duration::from_secs(1);
const HOLD_CYCLES: u16 = 20;
/// When a mishap comes, and when the last one is over.
const LATER: u16 = 50;
const END: u16 = 80;

/// What a device, or somebody at it, does in the cycle of this number.
type Habit = fn(&Rack, u16);

fn is_a_read_of(request: &Request, table: Table, first: u16) -> bool {
    request.written.is_empty() && (request.table, request.first) == (table, first)
}

fn answer_reads(rack: &Rack, table: Table, first: u16, reply: Reply) {
    rack.reply(move |it| if is_a_read_of(it, table, first) { reply } else { Reply::Serve });
}

fn is_at_rest(rack: &Rack) -> bool {
    let mut state = rack.state();
    (state.value(0), state.unit(1)[Coil][0], state.value(4)) == (10_000, 0, 0)
}

/// Starts on a skid that is running and dosing. Ends the dose at once and the rest after a hold, and runs until `is_done`.
fn run(keys: &str, habit: Habit, is_done: impl FnMut(&Rack, u16) -> bool) -> Option<Rack> {
    run_for(END * 5, keys, habit, is_done)
}

fn run_for(
    cycles: u16,
    keys: &str,
    habit: Habit,
    mut is_done: impl FnMut(&Rack, u16) -> bool,
) -> Option<Rack> {
    let rack = Rack::at("127.0.0.1");
    rack.set(Holding, 0, &[4_000, 0, 0, 0, 10_000]);
    rack.set(Coil, 0, &[1]);
    habit(&rack, 0);
    let text = text_of_line(&rack, 1, &[&format!("{keys}\n{SKID}")]);
    let line = Line::parse("line.toml", &text.replace("'FV', safe = 0", "'FV', safe = 100"));
    let mut line = line.unwrap();
    line.timing.hold = HOLD;
    let mut gateway = Gateway::start(line);
    gateway.io.watch(Duration::MAX);
    for cycle in 0..cycles {
        habit(&rack, cycle);
        gateway.scan();
        let ordered = if cycle < HOLD_CYCLES { &SAFE[DOSE..] } else { &SAFE };
        let found = std::mem::take(&mut gateway.found);
        let is_due = |&(at, safe): &(usize, f32)| {
            [0, HOLD_CYCLES].contains(&cycle)
                || found.iter().any(|it| it.position == at && it.has_moved && it.value != safe)
        };
        gateway.io.retreat(&Vec::from_iter(ordered.iter().copied().filter(is_due)));
        if is_done(&rack, cycle) {
            return Some(rack);
        }
        std::thread::sleep(gateway.line.timing.cycle);
    }
    None
}

#[rustfmt::skip]
const ORDINARY: [(&str, Habit); 21] = [
    ("is sound", |_, _| ()),
    ("ignores reads of its heartbeat", |it, _| answer_reads(it, Holding, HEARTBEAT, Reply::Ignore)),
    ("leaves those to its bridge", |it, _| answer_reads(it, Holding, HEARTBEAT, Reply::Refuse(11))),
    ("refuses them", |it, _| answer_reads(it, Holding, HEARTBEAT, Reply::Refuse(2))),
    ("counts its heartbeat down", |it, n| it.set(Holding, HEARTBEAT, &[1_000 - n])),
    ("counts cycles in it", |it, n| it.set(Holding, HEARTBEAT, &[n])),
    ("clears it", |it, n| it.set(Holding, HEARTBEAT, &[if n < 2 { 77 } else { 0 }])),
    ("toggles it", |it, n| it.set(Holding, HEARTBEAT, &[n % 2])),
    ("counts seconds in it", |it, n| it.set(Holding, HEARTBEAT, &[n / 10])),
    ("counts milliseconds in it", |it, n| it.set(Holding, HEARTBEAT, &[n * 100])),
    ("has a slow valve", |it, n| answer_reads(it, Holding, 0, Reply::ShowFirst(n.clamp(20, 50) * 200))),
    ("is slow to show a stop", |it, n| answer_reads(it, Coil, 0, if n < 28 { Reply::Show(1) } else { Reply::Serve })),
    ("has a noisy valve", |it, n| answer_reads(it, Holding, 0, Reply::ShowFirst(10_000 - n / 3 % 2 * 300))),
    ("gives no position", |it, _| answer_reads(it, Holding, 0, Reply::ShowFirst(0xffff))),
    ("refuses a read-back", |it, _| answer_reads(it, Coil, 0, Reply::Refuse(2))),
    ("is off at first", |it, n| it.reply(move |_| if n < LATER { Reply::Refuse(11) } else { Reply::Serve })),
    ("is in local mode at first", |it, n| it.state().held = if n < LATER { vec![0, 4] } else { vec![] }),
    ("resets twice", |it, n| if [LATER, END].contains(&n) { it.set(Holding, 0, &[0; 101]) }),
    ("has a watchdog that shuts the valve", |it, n| if n == LATER { it.set(Holding, 0, &[0]) }),
    ("has a start button", |it, n| if [LATER, LATER + 10, END].contains(&n) { it.set(Coil, 0, &[1]) }),
    ("takes a write of the last life late", |it, n| if n == 10 { it.set(Holding, 4, &[10_000]) }),
];

#[test]
fn no_ordinary_device_is_left_running() {
    let left_running = std::thread::scope(|scope| {
        let cases = ORDINARY.iter().flat_map(|it| ["", "heartbeat = 100"].map(|keys| (it, keys)));
        let runs = Vec::from_iter(cases.map(|(&(name, habit), keys)| {
            let rests = |rack: &Rack, cycle| cycle > END && is_at_rest(rack);
            scope.spawn(move || run(keys, habit, rests).is_none().then_some((name, keys)))
        }));
        Vec::from_iter(runs.into_iter().filter_map(|it| it.join().unwrap()))
    });
    assert_eq!(left_running, []);
}

/// Runs until the device has heard nothing for two holds, and gives the writes that it had.
fn writes_until_left_alone(keys: &str, successor: Habit) -> Vec<Request> {
    let mut last = (0, 0);
    let is_alone = |rack: &Rack, cycle| {
        let requests = rack.state().requests.len();
        last = if requests == last.0 { last } else { (requests, cycle) };
        cycle > last.1 + HOLD_CYCLES * 2
    };
    let rack = run(keys, successor, is_alone).expect("the gateway goes on");
    rack.state().requests.iter().filter(|it| !it.written.is_empty()).cloned().collect()
}

#[test]
fn a_successors_heartbeat_keeps_every_write_away() {
    let beat: Habit = |it, _| {
        let last = Beat::of(it.state().value(HEARTBEAT));
        it.set(Holding, HEARTBEAT, &[last.map_or(Beat::any(), Beat::next).word()]);
    };
    assert_eq!(writes_until_left_alone("heartbeat = 100", beat).len(), 0);
}

#[test]
fn so_does_one_that_a_bridge_shows_only_every_sixth_cycle() {
    let beat: Habit = |it, n| {
        let beats = std::iter::successors(Beat::of(1), |beat| Some(beat.next()));
        let shown = beats.take(usize::from(n / 6 * 6) + 1).last().unwrap();
        it.set(Holding, HEARTBEAT, &[shown.word()]);
    };
    assert_eq!(writes_until_left_alone("heartbeat = 100\nwatchdog_ms = 3000", beat).len(), 0);
}

#[test]
fn a_device_with_a_watchdog_and_no_heartbeat_to_read_is_left_to_that() {
    assert_eq!(writes_until_left_alone("watchdog_ms = 3000", |_, _| ()).len(), 0);
    let refuses: Habit = |it, _| answer_reads(it, Holding, HEARTBEAT, Reply::Refuse(2));
    assert_eq!(writes_until_left_alone("watchdog_ms = 3000\nheartbeat = 100", refuses).len(), 0);
}

#[test]
fn a_device_that_counts_its_own_heartbeat_and_undoes_writes_is_brought_to_rest() {
    let counts_and_restarts: Habit = |it, n| {
        it.set(Holding, HEARTBEAT, &[n]);
        if n < END {
            it.set(Coil, 0, &[1]);
        }
    };
    let rests = |rack: &Rack, cycle| cycle > END && is_at_rest(rack);
    assert!(run("heartbeat = 100\nwatchdog_ms = 3000", counts_and_restarts, rests).is_some());
}

#[test]
fn with_neither_key_the_writes_beside_a_successor_come_to_an_end() {
    let hidden: Habit = |it, _| {
        it.set(Holding, 0, &[4_000]);
        answer_reads(it, Holding, 0, Reply::ShowFirst(4_000));
    };
    // The doubling pauses put the seventh write 31.5 s after the first.
    let rack = run("", hidden, |_, cycle| cycle == END * 5 - 1).unwrap();
    let writes = rack.moves(Holding, 0).len();
    assert!((1..=6).contains(&writes), "{writes}");
}

#[test]
fn so_do_those_to_a_device_that_hides_its_successors_heartbeat() {
    let clears: Habit = |it, _| {
        it.set(Holding, 0, &[4_000]);
        it.set(Holding, HEARTBEAT, &[0]);
    };
    // Every other reading is of the sequence.
    let toggles: Habit = |it, n| {
        it.set(Holding, 0, &[4_000]);
        it.set(Holding, HEARTBEAT, &[n % 2]);
    };
    // Every reading is of the sequence.
    let holds: Habit = |it, _| {
        it.set(Holding, 0, &[4_000]);
        it.set(Holding, HEARTBEAT, &[1]);
    };
    let shows_one_number: Habit = |it, _| {
        it.set(Holding, 0, &[4_000]);
        answer_reads(it, Holding, HEARTBEAT, Reply::Show(21_124));
    };
    std::thread::scope(|scope| {
        for habit in [clears, toggles, holds, shows_one_number] {
            scope.spawn(move || {
                let keys = "heartbeat = 100\nwatchdog_ms = 3000";
                let rack = run(keys, habit, |_, cycle| cycle == END * 5 - 1).unwrap();
                let shuts =
                    |it: &&Request| !it.written.is_empty() && (it.table, it.first) == (Holding, 0);
                let writes = rack.state().requests.iter().filter(shuts).count();
                assert!((1..=7).contains(&writes), "{writes}");
            });
        }
    });
}

#[test]
fn a_heartbeat_that_keeps_its_number_lets_a_gateway_stop_a_pump_however_late_it_comes_on() {
    const AFTER_THE_MINUTE: u16 = HOLD_CYCLES * 21;
    let starts_late: Habit = |it, n| match n {
        0 => it.set(Holding, HEARTBEAT, &[21_124]),
        AFTER_THE_MINUTE => it.set(Coil, 0, &[1]),
        _ => {}
    };
    let rests = |rack: &Rack, cycle| cycle > AFTER_THE_MINUTE && is_at_rest(rack);
    let rack = run_for(AFTER_THE_MINUTE + END, "heartbeat = 100", starts_late, rests);
    let rack = rack.expect("it runs on");
    let beats = rack.moves(Holding, HEARTBEAT).len();
    assert_eq!(beats, 1, "the watchdog is fed");
}
