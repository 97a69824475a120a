//! Ended batches side by side.

use baton_api::{BatchRecord, BatchStep, ComparedBatch, Comparison, ComparisonQuery, Figure};
use baton_files::batch_archive::BatchId;

use super::kept::MOST_READ;
use super::{Refusal, Service};

const USUAL_COUNT: u16 = 50;

impl Service {
    /// The newest that meet a query.
    pub async fn compare_batches(&self, query: ComparisonQuery) -> Result<Comparison, Refusal> {
        let ComparisonQuery { unit, recipe, formula, lot, last, before } = query;
        let (before, last) =
            (self.begin_page(before, false).await?, last.unwrap_or(USUAL_COUNT).into());
        let is_a_search = recipe.is_some() || formula.is_some() || lot.is_some();
        let most = if is_a_search { MOST_READ } else { MOST_READ.min(last) };
        let is_its = |id: &BatchId| unit.as_ref().is_none_or(|unit| id.unit == *unit);
        let mut listed = self.archive().list(before.as_ref(), most + 1, is_its);
        let has_more = listed.len() > most;
        listed.truncate(most);
        let ids = Vec::from_iter(listed.iter().map(|(id, _)| id.clone()));
        let mut rows = self.read_kept(ids, |name, _, record| (name, row(record))).await?;
        let incomplete = rows.len() < listed.len() || self.may_lack_batches();
        let lot = lot.map(|lot| lot.to_lowercase());
        rows.retain(|(_, row)| {
            let has =
                |part: &String| row.lot.as_ref().is_some_and(|it| it.to_lowercase().contains(part));
            (recipe.is_none() || row.recipe == recipe)
                && (formula.is_none() || row.formula == formula)
                && lot.as_ref().is_none_or(has)
        });
        let next = if rows.len() > last {
            rows.truncate(last);
            rows.last().map(|(name, _)| name.clone())
        } else if has_more {
            listed.last().map(|(id, edition)| id.name(*edition))
        } else {
            None
        };
        let mut missing = self.archive().missing();
        missing.retain(|it| unit.as_ref().is_none_or(|unit| it.unit == *unit));
        let batches = rows.into_iter().map(|(_, row)| row).collect();
        Ok(Comparison { batches, next, incomplete, missing })
    }
}

fn row(record: BatchRecord) -> ComparedBatch {
    let figures = figures(&record);
    let BatchRecord { unit, batch, .. } = record;
    ComparedBatch {
        unit,
        number: batch.number,
        lot: batch.lot,
        recipe: batch.recipe,
        formula: batch.formula,
        state: batch.state,
        began_ms: batch.began_ms,
        figures,
    }
}

fn figures(record @ BatchRecord { batch, lines, .. }: &BatchRecord) -> Vec<Figure> {
    let mut all: Vec<Figure> = Vec::new();
    // Of several answers to one question, the last counts.
    let mut add = |name: String, value: Option<f64>| {
        all.retain(|figure| figure.name != name);
        all.extend(value.map(|value| Figure { name, value }));
    };
    // No name of a parameter has a space.
    add("batch time (s)".into(), seconds_between(batch.began_ms, batch.ended_ms));
    add("time held (s)".into(), seconds_held(record));
    add("corrections taken".into(), Some(batch.corrections.into()));
    for line in lines.iter().filter(|line| line.kind == "parameter") {
        let Some(name) = &line.name else { continue };
        let amount = batch.corrected.get(name).or(batch.parameters.get(name)).copied();
        add(line.text.as_ref().map_or(name.clone(), |unit| format!("{name} ({unit})")), amount);
    }
    for step in &batch.steps {
        add(format!("{} time (s)", step.name), seconds_between(step.began_ms, step.ended_ms));
        for (name, &value) in &step.outputs {
            add(format!("{}.{name}", step.name), Some(value));
        }
    }
    for line in lines.iter().filter(|line| line.kind == "answered") {
        if let (Some(step), Some(name)) = (&line.step, &line.name) {
            add(format!("{}.{name}", run_at(&batch.steps, step, line.unix_ms)), line.value);
        }
    }
    all
}

/// The present name of the run of a step that was under way at some time. An earlier run has got a number since.
fn run_at<'a>(rows: &'a [BatchStep], step: &'a str, unix_ms: Option<u64>) -> &'a str {
    let is_a_run = |row: &&BatchStep| {
        let number = row.name.strip_prefix(step).and_then(|rest| rest.strip_prefix('.'));
        row.name == step || number.is_some_and(|it| it.parse::<u32>().is_ok())
    };
    let begun = rows
        .iter()
        .filter(is_a_run)
        .filter(|row| row.began_ms.is_some() && row.began_ms <= unix_ms);
    begun.max_by_key(|row| row.began_ms).map_or(step, |row| &row.name)
}

fn seconds_between(from_ms: Option<u64>, to_ms: Option<u64>) -> Option<f64> {
    Some(to_ms?.checked_sub(from_ms?)? as f64 / 1000.0)
}

fn seconds_held(record: &BatchRecord) -> Option<f64> {
    let states = Vec::from_iter(record.lines.iter().filter(|line| line.kind == "state"));
    let mut total_ms = 0;
    for (state, next) in states.iter().zip(states.iter().skip(1)) {
        if matches!(state.text.as_deref(), Some("holding" | "held")) {
            total_ms += next.unix_ms?.saturating_sub(state.unix_ms?);
        }
    }
    record.is_whole.then_some(total_ms as f64 / 1000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_stays_with_the_run_that_asked_for_it() {
        let row = |(name, at): (&str, u64)| BatchStep {
            name: name.into(),
            began_ms: Some(at),
            ..BatchStep::default()
        };
        let rows = [("UREA.1", 10), ("UREA.hand1", 12), ("UREA", 20)].map(row);
        let runs = [Some(15), Some(25), None].map(|at| run_at(&rows, "UREA", at));
        assert_eq!(runs, ["UREA.1", "UREA", "UREA"]);
    }
}
