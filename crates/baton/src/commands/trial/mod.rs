//! `baton try`.

mod script;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_admin::trial::Trial;
use baton_control::batch::Entry;
use baton_logic::Kind;
use baton_model::{BatchUnit, Binding, HoldCause, Line, PointId, Stop};
use humantime::format_duration;
use serde::Serialize;

use self::script::Script;
use crate::print::{self, Format};

/// So many rows fit a screen.
const USUAL_ROWS: u32 = 20;
/// Of virtual time. A line of the usual size takes some minutes for it.
const LONGEST: Duration = Duration::from_secs(7 * 24 * 3_600);

#[derive(clap::Args)]
pub struct Args {
    /// A line's file. No plant is needed, and none is touched
    file: PathBuf,
    /// How much virtual time to run
    #[arg(long = "for", value_name = "TIME", default_value = "1m", value_parser = crate::durations::parse)]
    length: Duration,
    /// Write a point, or force a sensor, as in 5s:START=1. A sensor can also be `bad`, or `free` again
    #[arg(long, value_name = "TIME:TAG=VALUE")]
    set: Vec<String>,
    /// Answer the question that a batch is asking at this time, as in 40s:16
    #[arg(long, value_name = "TIME:VALUE")]
    answer: Vec<String>,
    /// Fail unless this holds at that time, as in '90s:LT > 50', or with no time, in every cycle
    #[arg(long, value_name = "[TIME:]CONDITION")]
    expect: Vec<String>,
    /// Have control lose its memory at this time, and the actuators go to their safe states
    #[arg(long, value_name = "TIME", value_parser = crate::durations::parse)]
    blackout: Vec<Duration>,
    /// The points and actuators to print [default: the outputs and actuators of the unit's programs]
    #[arg(long, value_name = "TAG", value_delimiter = ',')]
    show: Vec<String>,
    /// How often to print them [default: 20 times in all]
    #[arg(long, value_name = "TIME", value_parser = crate::durations::parse)]
    every: Option<Duration>,
    /// The unit whose tags may be written short [default: that of the first program]
    #[arg(long)]
    unit: Option<String>,
    #[command(flatten)]
    format: Format,
}

#[derive(Default, Serialize)]
struct Report {
    tags: Vec<String>,
    rows: Vec<Row>,
    /// The expectations that did not hold, and the programs that faulted, each the first time.
    failures: Vec<String>,
}

#[derive(Serialize)]
struct Row {
    ms: u64,
    /// By tag. A bad one is null.
    values: Vec<Option<f64>>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let line = Line::load(&args.file)?;
    ensure!(args.length <= LONGEST, "--for can be {} at most", format_duration(LONGEST));
    let script = Script::of(&line, &args)?;
    let report = play(&line, &script, &args);
    let cell = |(value, (_, what)): (&Option<f64>, &(_, Binding))| {
        let Some(value) = *value else { return "\tbad".into() };
        let name = match *what {
            Binding::Point(id) => name_of(&line, id, value),
            Binding::Actuator(_) => None,
        };
        format!("\t{}", name.map_or(((value * 100.0).round() / 100.0).to_string(), String::from))
    };
    let row = |Row { ms, values }: &Row| {
        format_duration(Duration::from_millis(*ms)).to_string()
            + &values.iter().zip(&script.shown).map(cell).collect::<String>()
    };
    let mut text =
        print::table(&format!("TIME\t{}", report.tags.join("\t")), report.rows.iter().map(row));
    if report.failures.is_empty() {
        let held = print::count(script.expectations.len(), "expectation", "expectations");
        text += &format!("\nNo program faulted, and {held} held.");
    }
    args.format.report(&report, text)?;
    report.failures.iter().for_each(print::error);
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What a value of a choice or of a program's enumeration is called.
fn name_of(line: &Line, point: PointId, value: f64) -> Option<&str> {
    let variable = line.programs.iter().flat_map(|it| it.variables()).find(|it| it.1 == point);
    match variable.map(|it| &it.0.kind) {
        Some(Kind::Enumeration(members)) => {
            members.0.iter().find(|it| f64::from(it.1) == value).map(|it| &*it.0)
        }
        _ => line.catalog.domain(point).choices.get(value as usize).copied(),
    }
}

/// Why a unit's batch is held, if a phase has faulted.
fn fault_in(trial: &Trial<'_>, unit: &BatchUnit) -> Option<String> {
    trial
        .read(Binding::Point(unit.points.cause))
        .filter(|&it| it == f64::from(HoldCause::Fault as u8))?;
    trial
        .record(unit)
        .rev()
        .find_map(|it| if let Entry::Cause { why, .. } = it.1 { Some(why) } else { None })
}

/// What is given for a time between two cycles comes in the later.
fn play(line: &Line, script: &Script, args: &Args) -> Report {
    let (mut trial, mut rows, mut failures) = (Trial::new(line), Vec::new(), BTreeMap::new());
    let (cycle, mut next_row) = (line.timing.cycle, Duration::ZERO);
    while trial.time() < args.length + cycle {
        let now = trial.time();
        let is_due = |time: Duration| time <= now && now < time + cycle;
        for _ in args.blackout.iter().filter(|&&time| is_due(time)) {
            trial.black_out();
        }
        for it in script.changes.iter().filter(|it| is_due(it.time)) {
            it.make(&mut trial);
        }
        for it in script.answers.iter().filter(|it| is_due(it.time)) {
            if it.give(line, &mut trial).is_none() {
                failures.insert(
                    &it.text,
                    (now, format!("no question stands that takes `{}`", it.text)),
                );
            }
        }
        trial.cycle();
        let due = script.expectations.iter().filter(|it| it.time.is_none_or(is_due));
        let unmet = due.filter_map(|it| Some((&it.text, it.complaint(&trial)?)));
        let faults = line.programs.iter().filter_map(|program| {
            let code = trial.read(Binding::Point(program.fault))?;
            let is_fault = matches!(Stop::of(code), Some(Stop::Fault(_)));
            Some((&program.name, program.explain(code).filter(|_| is_fault)?))
        });
        let phases =
            line.batch_units.iter().filter_map(|it| Some((&it.name, fault_in(&trial, it)?)));
        for (what, words) in unmet.chain(faults).chain(phases) {
            failures.entry(what).or_insert((now, words));
        }
        if now >= next_row {
            let values = script.shown.iter().map(|&(_, what)| trial.read(what)).collect();
            rows.push(Row { ms: now.as_millis() as u64, values });
            next_row += args.every.unwrap_or(args.length / USUAL_ROWS);
        }
    }
    let mut failures = Vec::from_iter(failures.into_values());
    failures.sort();
    let failures =
        failures.into_iter().map(|(time, words)| format!("at {}: {words}", format_duration(time)));
    Report {
        tags: script.shown.iter().map(|(tag, _)| tag.clone()).collect(),
        rows,
        failures: failures.collect(),
    }
}
