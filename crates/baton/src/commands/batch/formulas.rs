//! `baton batch formula`.

use anyhow::Result;
use baton_admin::client::LineClient;
use baton_api::{Formula, FormulaChange, FormulaRequest};

use super::{amounts, text};
use crate::print::{self, Format, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the formulas, and their amounts
    List,
    /// Make a formula, or change some of its amounts. No batch that has begun is affected
    Set {
        /// The recipe's name
        recipe: String,
        /// The formula's name
        name: String,
        /// A parameter that the formula leaves out has the recipe's amount
        #[arg(value_name = "PARAMETER=VALUE")]
        amounts: Vec<String>,
        /// Drop the amounts that are not given here
        #[arg(long)]
        replace: bool,
    },
    /// Remove a formula
    Remove {
        /// The recipe's name
        recipe: String,
        /// The formula's name
        name: String,
    },
}

impl Command {
    /// The recipe that it is about, if it is a change.
    pub fn recipe(&self) -> Option<&str> {
        match self {
            Self::List => None,
            Self::Set { recipe, .. } | Self::Remove { recipe, .. } => Some(recipe),
        }
    }
}

/// A change needs a `unit`. A list without one has them all.
pub async fn run(
    line: &LineClient,
    unit: Option<String>,
    command: Command,
    format: Format,
) -> Result<()> {
    let (recipe, name, change, amounts) = match command {
        Command::List => return list(line, unit, format).await,
        Command::Set { recipe, name, amounts: given, replace } => {
            let change = if replace { FormulaChange::Replace } else { FormulaChange::Set };
            (recipe, name, change, amounts(&given)?)
        }
        Command::Remove { recipe, name } => (recipe, name, FormulaChange::Remove, [].into()),
    };
    let unit = unit.unwrap_or_default();
    let request = FormulaRequest {
        unit,
        recipe,
        name,
        change,
        if_version: None,
        amounts,
        meanings: [].into(),
    };
    let mut formulas = save(line, &request).await?;
    formulas.retain(|it| (&it.unit, &it.recipe) == (&request.unit, &request.recipe));
    Ok(format.report(&formulas, shown(&formulas))?)
}

/// Returns all the formulas, as they then are.
pub async fn save(line: &LineClient, request: &FormulaRequest) -> Result<Vec<Formula>> {
    let key = format!("formula-{:016x}", baton_os::random::number());
    Ok(line.any(async |copy| copy.change_formula(request, &key).await).await?.formulas)
}

async fn list(line: &LineClient, unit: Option<String>, format: Format) -> Result<()> {
    let mut all = line.any(async |copy| copy.formulas().await).await?;
    if !all.confirmed {
        print::warning("no majority has confirmed these, so they may be old");
    }
    all.formulas.retain(|formula| unit.as_ref().is_none_or(|unit| formula.unit == *unit));
    Ok(format.report(&all.formulas, shown(&all.formulas))?)
}

fn shown(formulas: &[Formula]) -> String {
    if formulas.is_empty() {
        return "There is no formula. `baton batch formula set` makes one.".into();
    }
    let row = |Formula { unit, recipe, name, version, who, unix_ms, amounts, unfit, .. }: &_| {
        let (amounts, changed) = (text::values(amounts), print::time(*unix_ms));
        let unfit = unfit.as_ref().map(|why| format!(" (UNFIT: {why})")).unwrap_or_default();
        format!("{unit}\t{recipe}\t{name}\t{version}\t{changed}\t{who}\t{amounts}{unfit}")
    };
    table("UNIT\tRECIPE\tFORMULA\tVERSION\tCHANGED\tBY\tAMOUNTS", formulas.iter().map(row))
}
