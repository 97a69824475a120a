//! `baton batch status` and `baton batch list` over many lines.

use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use baton_admin::client::LineClient;
use baton_api::{BatchGlance, BatchUnit, Quality, Question, UnitAtWork};
use serde::Serialize;

use super::{Command, text, units_for};
use crate::many_lines::{self, Answers};
use crate::print::{self, DOUBTFUL, Format, styled};
use crate::target::Target;

/// A question, and whose it is.
#[derive(Serialize)]
pub struct Waiting {
    line: String,
    unit: String,
    batch: u32,
    lot: Option<String>,
    question: Question,
}

pub(super) async fn run(
    target: &Target,
    unit: Option<&str>,
    command: &Command,
    format: Format,
) -> Result<ExitCode> {
    let ask = async |line: &LineClient| {
        let mut units = units_for(line, command).await?;
        units.retain(|it| unit.is_none_or(|unit| it.unit == unit));
        Ok(units)
    };
    let text = |all: &Answers<Vec<BatchUnit>>| {
        if let Command::List = command {
            let rows = |units: &Vec<_>| text::list_rows(units);
            return many_lines::table(
                text::LIST_HEADING,
                all,
                rows,
                "No such unit has made a batch",
            );
        }
        let (heading, rows) = ("UNIT\tBATCH\tRECIPE\tLOT\tSTATE\tSTEP", |units: &Vec<_>| {
            Vec::from_iter(units.iter().map(row))
        });
        let table = many_lines::table(heading, all, rows, "No such unit has recipes");
        let at_work = all.iter().map(|(name, units)| (name, units.iter().map(at_work).collect()));
        with_questions(table, &questions(at_work))
    };
    many_lines::report(target, format, ask, text).await
}

fn at_work(unit: &BatchUnit) -> UnitAtWork {
    UnitAtWork { unit: unit.unit.clone(), batch: unit.batches.first().cloned().map(Into::into) }
}

fn row(unit: &BatchUnit) -> String {
    let doubt = match text::unsaved_state(unit) {
        _ if unit.quality == Quality::Stale => styled(DOUBTFUL, ", which may be old"),
        Some(live) => styled(DOUBTFUL, format!(", but {live} in control")),
        None => String::new(),
    };
    let UnitAtWork { unit, batch } = at_work(unit);
    let Some(BatchGlance { number, recipe, lot, state, why, steps, .. }) = batch else {
        return format!("{unit}\t-\t-\t-\tidle{doubt}\t");
    };
    let (recipe, lot) = (recipe.as_deref().unwrap_or("?"), lot.as_deref().unwrap_or("-"));
    let why = why.map(|why| format!(" ({why})")).unwrap_or_default();
    let doing = (steps.join(", ") + &why).replace(char::is_control, " ");
    format!("{unit}\t{number}\t{recipe}\t{lot}\t{state}{doubt}\t{}", doing.trim_start())
}

/// Those of these lines' units. The oldest is first.
pub fn questions<'a>(lines: impl Iterator<Item = (&'a String, Vec<UnitAtWork>)>) -> Vec<Waiting> {
    let mut all = Vec::new();
    for (line, units) in lines {
        for UnitAtWork { unit, batch } in units {
            let Some(BatchGlance { number, lot, questions, .. }) = batch else { continue };
            for question in questions {
                let (line, unit, lot) = (line.clone(), unit.clone(), lot.clone());
                all.push(Waiting { line, unit, batch: number, lot, question });
            }
        }
    }
    all.sort_by_key(|waiting| waiting.question.asked_ms);
    all
}

/// The text, and a table of them if there are any.
pub fn with_questions(text: String, questions: &[Waiting]) -> String {
    if questions.is_empty() {
        return text;
    }
    let now_ms =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let row = |Waiting { line, unit, batch, lot, question }: &Waiting| {
        let Question { step, text, min, max, asked_ms, .. } = question;
        let age = asked_ms.map_or("-".into(), |ms| print::age(now_ms.saturating_sub(ms)));
        let (lot, text) = (lot.as_deref().unwrap_or("-"), text.replace(char::is_control, " "));
        let text = styled(DOUBTFUL, text);
        format!("{line}\t{unit}\t{batch}\t{lot}\t{step}\t{age}\t{text} ({min} to {max})")
    };
    let heading = "LINE\tUNIT\tBATCH\tLOT\tSTEP\tWAITING\tQUESTION";
    format!("{text}\n\n{}", print::table(heading, questions.iter().map(row)))
}
