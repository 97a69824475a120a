//! Batches and their records, for people and for spreadsheets.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use baton_admin::client::{Batch, BatchRecord, BatchStep, BatchUnit, RecordLine};

use crate::print::{BOLD, DOUBTFUL, styled, table};

/// What a batch is, and what it waits for.
pub fn heading(unit: &str, batch: &Batch) -> String {
    let Batch { number, recipe, state, why, questions, .. } = batch;
    let recipe = recipe.as_deref().unwrap_or("a recipe that its record has lost");
    let why = why.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
    let heading =
        format!("{} of {recipe} is {state}{why}", styled(BOLD, format!("{unit} batch {number}")));
    questions.iter().fold(heading, |text, it| {
        format!(
            "{text}\n{} asks: {} ({} to {})",
            it.step,
            styled(DOUBTFUL, &it.text),
            it.min,
            it.max
        )
    })
}

pub fn status(BatchUnit { unit, recipes, batches, live_state }: &BatchUnit) -> String {
    let Some(batch) = batches.first() else {
        let recipes: Vec<_> = recipes.iter().map(|it| &*it.name).collect();
        return format!(
            "{} has made no batch. Its recipes: {}",
            styled(BOLD, unit),
            recipes.join(", ")
        );
    };
    let doubt = match live_state {
        Some(live) if *live == batch.state => String::new(),
        Some(live) => format!("\nControl last showed it {live}, which is not saved yet."),
        None => "\nThat is what is saved: control has not shown it since this copy started.".into(),
    };
    format!("{}{doubt}\n{}", heading(unit, batch), steps(batch))
}

pub fn list(units: &[BatchUnit]) -> String {
    let rows = units.iter().flat_map(|unit| {
        unit.batches.iter().map(|Batch { number, recipe, state, began_ms, ended_ms, .. }| {
            let (recipe, began, ended) =
                (recipe.as_deref().unwrap_or("?"), time(*began_ms), time(*ended_ms));
            format!("{}\t{number}\t{recipe}\t{state}\t{began}\t{ended}", unit.unit)
        })
    });
    table("UNIT\tBATCH\tRECIPE\tSTATE\tBEGAN\tENDED", rows)
}

pub fn record(BatchRecord { unit, is_whole, batch, lines, .. }: &BatchRecord) -> String {
    let lines = table("TIME\tSTEP\tWHAT", lines.iter().map(line));
    let lost = if *is_whole { "" } else { "\nIts first lines have been overwritten." };
    format!("{}{lost}\n\n{}\n\n{lines}", heading(unit, batch), steps(batch))
}

pub fn line(RecordLine { unix_ms, kind, step, name, value, text, by, .. }: &RecordLine) -> String {
    let parts =
        [name.clone(), value.map(number), text.clone(), by.as_ref().map(|by| format!("by {by}"))];
    let what = parts.into_iter().flatten().fold(kind.clone(), |all, part| all + " " + &part);
    format!("{}\t{}\t{what}", time(*unix_ms), step.as_deref().unwrap_or("-"))
}

/// As RFC 4180 has it, with every figure in full.
pub fn csv(BatchRecord { line_name, unit, batch, lines, .. }: &BatchRecord) -> String {
    let row = |RecordLine { line, unix_ms, kind, step, name, value, text, by }: &RecordLine| {
        let words = [step, name, &value.map(|it| it.to_string()), text, by].map(|it| match it {
            Some(it) if it.contains([',', '"', '\n', '\r']) => {
                format!("\"{}\"", it.replace('"', "\"\""))
            }
            it => it.clone().unwrap_or_default(),
        });
        format!(
            "\n{line_name},{unit},{},{line},{},{kind},{}",
            batch.number,
            time(*unix_ms),
            words.join(",")
        )
    };
    "line_name,unit,batch,line,time,kind,step,name,value,text,by".to_owned()
        + &lines.iter().map(row).collect::<String>()
}

fn steps(batch: &Batch) -> String {
    let values = |values: &BTreeMap<String, f64>| {
        values
            .iter()
            .map(|(name, &it)| format!("{name}={}", number(it)))
            .collect::<Vec<_>>()
            .join(" ")
    };
    let row = |BatchStep { name, state, inputs, outputs, .. }: &BatchStep| {
        format!("{name}\t{state}\t{}\t{}", values(inputs), values(outputs))
    };
    table("STEP\tSTATE\tASKED\tREPORTED", batch.steps.iter().map(row))
}

/// To a thousandth.
fn number(value: f64) -> String {
    format!("{value:.3}").trim_end_matches('0').trim_end_matches('.').into()
}

fn time(unix_ms: Option<u64>) -> String {
    let last = Duration::from_secs(253_402_300_799);
    let since = unix_ms.map(|ms| Duration::from_millis(ms).min(last));
    since
        .map(|it| humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + it).to_string())
        .unwrap_or_default()
}
