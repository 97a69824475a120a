//! `baton batch compare`.

use anyhow::Result;
use baton_admin::client::LineClient;
use baton_api::{ComparedBatch, ComparisonQuery, MissingBatches};

use super::text::number;
use crate::print::{self, Format, table};
use crate::spreadsheet;

const COLUMNS: [&str; 7] = ["unit", "batch", "lot", "recipe", "formula", "state", "began"];

#[derive(clap::Args)]
pub struct Args {
    /// Only batches of this recipe
    #[arg(long)]
    recipe: Option<String>,
    /// Only batches of this formula
    #[arg(long)]
    formula: Option<String>,
    /// Only batches whose lot numbers have this text, in either case
    #[arg(long, value_name = "TEXT")]
    lot: Option<String>,
    /// How many of the newest
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    last: u32,
    /// Print CSV, with every figure in full
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub async fn run(
    line: &LineClient,
    unit: Option<String>,
    args: Args,
    format: Format,
) -> Result<()> {
    let Args { recipe, formula, lot, last, csv } = args;
    let mut query = ComparisonQuery { unit, recipe, formula, lot, last: None, before: None };
    let (mut batches, mut incomplete) = (Vec::new(), false);
    let missing = loop {
        query.last = Some((last as usize - batches.len()).try_into().unwrap_or(u16::MAX));
        let page = line.any(async |copy| copy.compare_batches(&query).await).await?;
        batches.extend(page.batches);
        incomplete |= page.incomplete;
        query.before = page.next;
        if query.before.is_none() || batches.len() >= last as usize {
            break page.missing;
        }
    };
    if let Some(warning) = MissingBatches::warning(&missing) {
        print::warning(warning);
    }
    if incomplete {
        print::warning("the copy that answered may lack some batches: see `baton status`");
    }
    if query.before.is_some() {
        print::warning(format!("these are the newest {last}, and there may be more: raise --last"));
    }
    batches.reverse();
    let text = if csv { as_csv(&batches)? } else { as_table(&batches) };
    Ok(format.report(&batches, text)?)
}

/// In the order in which the newest batch has them.
fn figure_names(batches: &[ComparedBatch]) -> Vec<&str> {
    let mut names = Vec::new();
    for figure in batches.iter().rev().flat_map(|batch| &batch.figures) {
        if !names.contains(&&*figure.name) {
            names.push(&*figure.name);
        }
    }
    names
}

fn cells(
    batch: &ComparedBatch,
    names: &[&str],
    text: impl Fn(&str) -> String,
    figure: impl Fn(f64) -> String,
) -> Vec<String> {
    let words = |it: &Option<String>| text(it.as_deref().unwrap_or_default());
    let mut cells = vec![text(&batch.unit), batch.number.to_string()];
    cells.extend([&batch.lot, &batch.recipe, &batch.formula].map(words));
    cells.extend([text(&batch.state), batch.began_ms.map(print::time).unwrap_or_default()]);
    for name in names {
        let found = batch.figures.iter().find(|it| it.name == *name);
        cells.push(found.map(|it| figure(it.value)).unwrap_or_default());
    }
    cells
}

fn as_csv(batches: &[ComparedBatch]) -> Result<String> {
    let names = figure_names(batches);
    let heading = COLUMNS.iter().chain(&names).map(|name| spreadsheet::text(name));
    let row = |batch| cells(batch, &names, spreadsheet::text, |value| value.to_string());
    spreadsheet::csv(heading, batches.iter().map(row))
}

/// A batch has far more figures than a terminal has columns, so each batch is a column.
fn as_table(batches: &[ComparedBatch]) -> String {
    if batches.is_empty() {
        return "No such batch has ended.".into();
    }
    let names = figure_names(batches);
    let columns = Vec::from_iter(batches.iter().map(|it| cells(it, &names, str::to_owned, number)));
    let mut rows = COLUMNS.iter().chain(&names).enumerate().map(|(at, name)| {
        let cells = columns.iter().map(|it| if it[at].is_empty() { "-" } else { &it[at] });
        cells.fold(name.to_string(), |row, cell| row + "\t" + cell)
    });
    table(&rows.next().unwrap_or_default(), rows)
}
