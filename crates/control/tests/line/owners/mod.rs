//! Whatever is on has a living owner, and a batch charges what its record says.

mod amounts;
mod called;
mod chains;
mod doses;
mod feeds;
mod gaps;
mod generated;
mod holds;
mod library;
mod motors;
mod orders;
mod passing;
mod recounts;
mod refusals;
mod rest;
mod resumed;
mod stops;
mod timed;
mod trains;

use std::collections::BTreeMap;

use baton_control::batch::{Entry, FED_AT_LEAST, FED_AT_MOST, settles_a_dose};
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

const RECIPE: &str = r#"phases = [{ name = "P", file = "k.st", P_KEYS }, { name = "Q", file = "k.st", Q_KEYS }]
recipes = [{ name = "R", parameters = [{ name = "Kg", span = [0, 500] }], steps = [{ name = "P" }] }]"#;

const EXTERNALS: &str = r#"VAR_EXTERNAL KG, ODD, NOTE : REAL; FEED, OPEN : BOOL; Far AT "FAR-KG" : REAL; Pump AT "D-PUMP.CMD" : BOOL;
    Mode AT "FIC.MODE" : INT; Man AT "FIC.MAN" : REAL; Sp AT "FIC.SP" : REAL; END_VAR"#;

const HALTS: [&str; 3] = ["K-BATCH.HOLD", "K-BATCH.STOP", "K-BATCH.ABORT"];
const THROUGH_HOLD: (&str, &str) = ("P_KEYS", "through_hold = true, P_KEYS");
const FOLLOWS_ON: (&str, &str) = ("\"YV\",", "'YV', follows = 'P.On',");

fn try_parse(text: &str, sources: &[(&str, &str)]) -> Result<Line, String> {
    let text = text.replace(", P_KEYS", "").replace(", Q_KEYS", "");
    let sources = sources.iter().map(|&(name, source)| (name.into(), source.into())).collect();
    Line::parse_with("k.toml", &text, &sources).map_err(|error| error.to_string())
}

#[track_caller]
fn parse(text: &str, source: String) -> Line {
    try_parse(text, &[("k.st", &source)]).unwrap_or_else(|error| panic!("{error}"))
}

fn edited(text: &str, edits: &[(&str, &str)]) -> String {
    edits.iter().fold(text.into(), |text: String, (from, to)| {
        assert!(text.contains(from), "there is no `{from}`");
        text.replace(from, to)
    })
}

/// A phase with this body owns all that it moves, and is timed by that if it reads the time.
fn keys_for(body: &str, text: &str) -> String {
    let moves = [
        ("FEED", body.contains("FEED :=")),
        ("D-PUMP", body.contains("Pump :=")),
        ("FV", ["Mode :=", "Man :=", "Sp :="].iter().any(|it| body.contains(it))),
        ("XV", body.contains("OPEN :=")),
        ("YV", text.contains("'YV', follows")),
    ];
    let owns = Vec::from_iter(moves.iter().filter(|(_, is_moved)| *is_moved).map(|(tag, _)| tag));
    let is_timed = body.contains("T#") || body.contains("TIME()");
    format!("owns = {owns:?}, clock = {:?}", if is_timed { &owns[..] } else { &[] })
}

/// It needs KG, and faults while ODD is 1.
fn program(body: &str, is_a_phase: bool) -> String {
    let ends = if is_a_phase { "VAR Lab : PROMPT; END_VAR Done := Done;" } else { "" };
    let is_called = |(name, _): &(&str, &str)| body.contains(&format!("{name}("));
    let timers = [("T", "TON"), ("U", "TON"), ("Pulse", "TP")].into_iter().filter(is_called);
    let timers = String::from_iter(timers.map(|(name, kind)| format!("{name} : {kind};")));
    format!(
        "PROGRAM P {EXTERNALS} VAR_OUTPUT Out : REAL; On : BOOL; END_VAR VAR Once : BOOL; N : REAL; Since : TIME; {timers} END_VAR
        {ends} N := KG / (ODD - 1.0); {body} END_PROGRAM"
    )
}

/// Its phases P and Q both have this body.
#[track_caller]
fn line(body: &str, edits: &[(&str, &str)]) -> Line {
    line_with(body, &[], edits)
}

/// The same, with phases C0 and so on, each with what it is `on`, and its body.
#[track_caller]
fn line_with(body: &str, called: &[(&str, &str)], edits: &[(&str, &str)]) -> Line {
    let mut text = edited(&[UNIT, RECIPE].concat(), edits);
    let mut sources = vec![("k.st".to_owned(), program(body, text.contains("phases")))];
    for (number, (on, body)) in called.iter().enumerate() {
        let (file, keys) = (format!("c{number}.st"), keys_for(body, ""));
        let entry =
            format!("phases = [{{ name = 'C{number}', file = '{file}', on = [{on}], {keys} }}, ");
        text = text.replace("phases = [", &entry);
        sources.push((file, program(body, true)));
    }
    let text =
        text.replace("P_KEYS", &keys_for(body, &text)).replace("Q_KEYS", &keys_for(body, ""));
    let sources = Vec::from_iter(sources.iter().map(|(name, text)| (&**name, &**text)));
    try_parse(&text, &sources).unwrap_or_else(|error| panic!("{error}"))
}

/// A second into its batch.
#[track_caller]
fn started(body: &str, edits: &[(&str, &str)]) -> Rig {
    start(line(body, edits))
}

fn start(line: Line) -> Rig {
    let mut rig = Rig::of(line);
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
    record_of(rig, "K")
}

fn record_of(rig: &Rig, unit: &str) -> Vec<(u64, Entry)> {
    let lines = rig.books.get(&format!("batch/{unit}")).into_iter().flat_map(|it| it.iter());
    lines.map(|it| (it.number, Entry::of(it).unwrap())).collect()
}

fn resume(rig: &mut Rig) {
    resume_in(rig, "K");
}

fn resume_in(rig: &mut Rig, unit: &str) {
    let held_at = record_of(rig, unit).into_iter().rfind(|it| matches!(it.1, Entry::State { .. }));
    rig.set(&format!("{unit}-BATCH.RESTART"), held_at.map_or(0, |it| it.0) as f64);
}

/// For how long an actuator is on in so many seconds.
fn seconds_on(rig: &mut Rig, actuator: &str, seconds: u32) -> f64 {
    (0..seconds * 10).filter(|_| (rig.run(0.1), rig.output(actuator) > 0.0).1).count() as f64 / 10.0
}

/// The question that stands of how long a dose has fed: its line, and its least and greatest answer.
fn doubt(rig: &Rig) -> Option<(u64, f64, f64)> {
    for (line, entry) in record(rig).into_iter().rev() {
        match entry {
            Entry::Asked { prompt, span: (least, most), .. } if settles_a_dose(&prompt) => {
                return Some((line, least, most));
            }
            Entry::Answered { .. } | Entry::Begun { .. } => return None,
            _ => {}
        }
    }
    None
}

/// An operator who knows for how long the dose has fed says so, if that is asked. It must be in the record's interval.
#[track_caller]
fn say_what_was_fed(rig: &mut Rig, fed_s: f64) {
    let Some((line, least, most)) = doubt(rig) else { return };
    assert!((least - 1e-6..=most + 1e-6).contains(&fed_s), "{fed_s} s is not {least} to {most}");
    let answer = fed_s.clamp(least, most);
    rig.set_together(&[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", answer)], 0.0);
    rig.run(0.3);
}

/// The values in the last line of the record that has any.
fn last_outputs(rig: &Rig) -> BTreeMap<String, f64> {
    let outputs = record(rig).into_iter().rev().find_map(|(_, entry)| match entry {
        Entry::Phase { outputs, .. } | Entry::Report { outputs, .. } if !outputs.is_empty() => {
            Some(outputs)
        }
        _ => None,
    });
    BTreeMap::from_iter(outputs.unwrap())
}

fn last_interval(rig: &Rig) -> [f64; 2] {
    let outputs = last_outputs(rig);
    [outputs[FED_AT_LEAST], outputs[FED_AT_MOST]]
}

fn has_held_for(rig: &Rig, words: &str) -> bool {
    let says = |entry: &Entry| matches!(entry, Entry::Cause { why, .. } if why.contains(words));
    record(rig).iter().any(|(_, entry)| says(entry))
}
