//! Whatever is on has a living owner, and a batch charges what its record says.

mod amounts;
mod chains;
mod doses;
mod generated;
mod holds;
mod orders;
mod rest;
mod stops;
mod timed;

use baton_control::batch::Entry;
use baton_model::{BatchState, Line};

use crate::rig::Rig;

const UNIT: &str = r#"
name = "test"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }, { name = "g2", address = "127.0.0.5" }]
[[unit]]
name = "FAR"
gateways = ["g2"]
sensors = [{ name = "KG", span = [0, 100], simulate = { start = 50 } }]
[[unit]]
name = "D"
gateways = ["g1"]
actuators = [{ name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP", interlocks = ["K-ODD = 2"] }]
[[unit]]
name = "K"
gateways = ["g1"]
points = [{ name = "ODD", span = [0, 9] }, { name = "OPEN", span = [0, 1] }, { name = "NOTE", span = [0, 9] }]
actuators = [{ name = "FEED", safe = 0 }, { name = "FV", safe = 0 }, { name = "XV", safe = 0, follows = "OPEN" }, { name = "YV", safe = 0 }]
sensors = [{ name = "KG", span = [0, 100], simulate = { start = 50 } }, { name = "FT", span = [0, 100], simulate = { start = 10, noise_percent = 0 } }]
loops = [{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 40, gain = 1, integral_s = 1, mode = "manual" }]
"#;

const RECIPE: &str = r#"phases = [{ name = "P", file = "k.st" }, { name = "Q", file = "k.st" }]
recipes = [{ name = "R", parameters = [{ name = "Kg", span = [0, 500] }], steps = [{ name = "P" }] }]"#;

const EXTERNALS: &str = r#"VAR_EXTERNAL KG, ODD, NOTE : REAL; FEED, OPEN : BOOL; Far AT "FAR-KG" : REAL; Pump AT "D-PUMP.CMD" : BOOL;
    Mode AT "FIC.MODE" : INT; Man AT "FIC.MAN" : REAL; Sp AT "FIC.SP" : REAL; END_VAR"#;

fn parse(text: &str, source: String) -> Line {
    Line::parse_with("k.toml", text, &[("k.st".into(), source)].into())
        .unwrap_or_else(|it| panic!("{it}"))
}

/// Its phases P and Q both have this body. They need KG, and fault while ODD is 1.
fn line(body: &str, edits: &[(&str, &str)]) -> Line {
    let text = edits.iter().fold([UNIT, RECIPE].concat(), |text, (from, to)| {
        assert!(text.contains(from), "there is no `{from}`");
        text.replace(from, to)
    });
    let ends = if text.contains("phases") { "VAR Lab : PROMPT; END_VAR Done := Done;" } else { "" };
    let pulse = if body.contains("Pulse") { "Pulse : TP;" } else { "" };
    let source = format!(
        "PROGRAM P {EXTERNALS} VAR_OUTPUT Out : REAL; On : BOOL; END_VAR VAR Once : BOOL; N : REAL; T, U : TON; {pulse} END_VAR
        {ends} N := KG / (ODD - 1.0); {body} END_PROGRAM"
    );
    parse(&text, source)
}

/// A second into its batch.
fn started(body: &str, edits: &[(&str, &str)]) -> Rig {
    let mut rig = Rig::of(line(body, edits));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig
}

/// The example, with a batch about to start.
fn kettle() -> Rig {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/resin-kettle/kettle.toml");
    let mut kettle = Line::load(file).unwrap();
    // The rig has no pairs.
    kettle.gateways.truncate(1);
    let mut rig = Rig::of(kettle);
    rig.set("K1-UF.START", 1.0);
    rig
}

fn give(rig: &mut Rig, point: &str, value: f64, then_s: f64) {
    rig.set(point, value);
    rig.run(then_s);
}

fn state(rig: &Rig) -> BatchState {
    BatchState::of(rig.get("K-BATCH.STATE"))
}

fn record(rig: &Rig) -> Vec<(u64, Entry)> {
    let lines = rig.books.get("batch/K").into_iter().flat_map(|it| it.iter());
    lines.map(|it| (it.number, Entry::of(it).unwrap())).collect()
}

fn resume(rig: &mut Rig) {
    let held_at = record(rig).into_iter().rfind(|it| matches!(it.1, Entry::State { .. }));
    rig.set("K-BATCH.RESTART", held_at.map_or(0, |it| it.0) as f64);
}

/// For how long an actuator is on in so many seconds.
fn seconds_on(rig: &mut Rig, actuator: &str, seconds: u32) -> f64 {
    (0..seconds * 10).filter(|_| (rig.run(0.1), rig.output(actuator) > 0.0).1).count() as f64 / 10.0
}
