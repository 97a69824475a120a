//! Batches and their records, for people and for spreadsheets.

use std::collections::BTreeMap;

use baton_api::{Batch, BatchRecord, BatchStep, BatchUnit, Ownership, Quality, RecordLine};

use crate::print::{BOLD, DOUBTFUL, styled, table};
use crate::spreadsheet;

const COLUMNS: [&str; 12] = [
    "line_name",
    "unit",
    "batch",
    "line",
    "time",
    "kind",
    "step",
    "name",
    "value",
    "text",
    "by",
    "lot",
];

/// What a batch is, and what it waits for.
pub fn heading(unit: &str, batch: &Batch) -> String {
    let Batch { number, recipe, state, why, questions, .. } = batch;
    let recipe = recipe.as_deref().unwrap_or("a recipe that its record has lost");
    let why = why.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
    let why = if batch.is_stranded {
        format!("{why}\nIt cannot go on: {}.", Batch::WHEN_STRANDED)
    } else {
        why
    };
    let formula = batch.formula.as_ref().map(|it| format!("formula {it}"));
    let label = Vec::from_iter(batch.lot.iter().map(|it| format!("lot {it}")).chain(formula));
    let label = if label.is_empty() { String::new() } else { format!(" ({})", label.join(", ")) };
    let name = styled(BOLD, format!("{unit} batch {number}"));
    let heading = format!("{name} of {recipe}{label} is {state}{why}");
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

/// The state in which control shows the batch, if the record has another.
pub fn unsaved_state(unit: &BatchUnit) -> Option<&str> {
    unit.live_state
        .as_deref()
        .filter(|&live| live != unit.batches.first().map_or("idle", |it| &it.state))
}

pub fn status(it @ BatchUnit { unit, recipes, batches, quality, .. }: &BatchUnit) -> String {
    let Some(batch) = batches.first() else {
        let recipes: Vec<_> = recipes.iter().map(|it| &*it.name).collect();
        let since = match it.next {
            0 | 1 => String::new(),
            next => format!(
                " since batch {}, which was before its line was made from a backup",
                next - 1
            ),
        };
        return format!(
            "{} has made no batch{since}. Its recipes: {}",
            styled(BOLD, unit),
            recipes.join(", ")
        );
    };
    let doubt = match unsaved_state(it) {
        _ if *quality == Quality::Stale => {
            "\nThat may be old: this copy hears no majority, or a gateway is not driven.".into()
        }
        Some(live) => format!("\nControl last showed it {live}, which is not saved yet."),
        None => String::new(),
    };
    format!("{}{doubt}\n{}", heading(unit, batch), steps(batch))
}

pub fn list(units: &[BatchUnit]) -> String {
    let rows = units.iter().flat_map(|unit| {
        unit.batches.iter().map(|batch| {
            let Batch { number, recipe, state, began_ms, ended_ms, .. } = batch;
            let [lot, formula] =
                [&batch.lot, &batch.formula].map(|it| it.as_deref().unwrap_or("-"));
            let (recipe, began, ended) =
                (recipe.as_deref().unwrap_or("?"), time(*began_ms), time(*ended_ms));
            format!(
                "{}\t{number}\t{recipe}\t{state}\t{began}\t{ended}\t{formula}\t{lot}",
                unit.unit
            )
        })
    });
    table("UNIT\tBATCH\tRECIPE\tSTATE\tBEGAN\tENDED\tFORMULA\tLOT", rows)
}

pub fn owners(all: &[Ownership]) -> String {
    let row = |Ownership { actuator, owners, now }: &_| {
        format!("{actuator}\t{}\t{}", now.as_deref().unwrap_or("nobody"), owners.join(", "))
    };
    table("ACTUATOR\tNOW\tOWNERS", all.iter().map(row))
}

/// The rows of a record that tell what its last correction has done.
pub fn last_correction(lines: &[RecordLine]) -> String {
    let last = lines.iter().rfind(|row| row.kind == "correction").map(|row| row.line);
    let rows = lines.iter().filter(|row| Some(row.line) == last);
    Vec::from_iter(rows.map(|row| line(row).replace('\t', "  "))).join("\n")
}

pub fn record(BatchRecord { unit, is_whole, batch, lines, .. }: &BatchRecord) -> String {
    let lines = table("TIME\tSTEP\tWHAT", lines.iter().map(line));
    let lost = if *is_whole {
        ""
    } else {
        "\nSome of its lines are missing: a reseed has given them up, or this copy has yet to fetch them."
    };
    format!("{}{lost}\n\n{}\n\n{lines}", heading(unit, batch), steps(batch))
}

pub fn line(RecordLine { unix_ms, kind, step, name, value, text, by, .. }: &RecordLine) -> String {
    let parts =
        [name.clone(), value.map(number), text.clone(), by.as_ref().map(|by| format!("by {by}"))];
    let what = parts.into_iter().flatten().fold(kind.clone(), |all, part| all + " " + &part);
    format!("{}\t{}\t{what}", time(*unix_ms), step.as_deref().unwrap_or("-"))
}

/// With every figure in full.
pub fn csv(
    BatchRecord { line_name, unit, batch, lines, .. }: &BatchRecord,
) -> anyhow::Result<String> {
    let words = |it: &Option<String>| spreadsheet::text(it.as_deref().unwrap_or_default());
    let row = |RecordLine { line, unix_ms, kind, step, name, value, text, by }: &RecordLine| {
        let value = value.map(|it| it.to_string()).unwrap_or_default();
        let [line_name, unit, kind] = [line_name, unit, kind].map(|it| spreadsheet::text(it));
        let [step, name, text, by] = [step, name, text, by].map(words);
        let (lot, batch, line) = (words(&batch.lot), batch.number.to_string(), line.to_string());
        [line_name, unit, batch, line, time(*unix_ms), kind, step, name, value, text, by, lot]
    };
    spreadsheet::csv(COLUMNS, lines.iter().map(row))
}

pub fn values(values: &BTreeMap<String, f64>) -> String {
    Vec::from_iter(values.iter().map(|(name, &it)| format!("{name}={}", number(it)))).join(" ")
}

fn steps(batch: &Batch) -> String {
    let row = |BatchStep { name, state, inputs, outputs, waits_for, .. }: &BatchStep| {
        let state = waits_for.as_ref().map_or(state.clone(), |it| format!("waits for {it}"));
        format!("{name}\t{state}\t{}\t{}", values(inputs), values(outputs))
    };
    table("STEP\tSTATE\tASKED\tREPORTED", batch.steps.iter().map(row))
}

/// To a thousandth.
pub fn number(value: f64) -> String {
    format!("{value:.3}").trim_end_matches('0').trim_end_matches('.').into()
}

fn time(unix_ms: Option<u64>) -> String {
    unix_ms.map(crate::print::time).unwrap_or_default()
}
