//! `baton batch`.

mod compare;
pub mod formulas;
pub mod text;

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_admin::client::LineClient;
use baton_api::client::{CopyClient, Error};
use baton_api::{Batch, BatchOrder, BatchRecord, BatchUnit, State};

use super::set;
use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

/// An order is repeated for so long, which outlasts a takeover and a gateway's restart.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(mut_args = |it| it.global(true))]
pub struct Args {
    /// The unit; needless if only one makes batches
    #[arg(short, long)]
    unit: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show where each unit's batch stands
    Status,
    /// Start a batch
    Start {
        /// The recipe's name
        recipe: String,
        /// Any that are left out have the formula's amounts. With no formula they have the recipe's, or what `baton set` has given them for this batch
        #[arg(value_name = "PARAMETER=VALUE")]
        parameters: Vec<String>,
        /// The batch's lot number, which every list and record shows
        #[arg(long, value_name = "TEXT")]
        lot: Option<String>,
        /// One of the recipe's formulas
        #[arg(long, value_name = "NAME")]
        formula: Option<String>,
    },
    /// Show or change the named sets of amounts that a start can take
    #[command(subcommand, visible_alias = "formulas")]
    Formula(formulas::Command),
    /// Have the batch wait, in a safe condition
    Hold,
    /// Let a batch that is held go on
    #[command(visible_alias = "restart")]
    Resume,
    /// Give parameters of a held batch other amounts, for every step that is not yet complete
    Set {
        #[arg(value_name = "NAME=VALUE", required = true)]
        parameters: Vec<String>,
    },
    /// Leave out a step of a held batch, or the rest of it
    Skip {
        /// The step's name
        step: String,
    },
    /// Have a step of a held batch run again from its beginning, once the batch is resumed
    Repeat {
        /// The step's name
        step: String,
    },
    /// Run one phase of a held batch now. The batch is then held again
    Run {
        /// The phase's name
        phase: String,
        /// A time is in seconds
        #[arg(value_name = "INPUT=VALUE")]
        inputs: Vec<String>,
    },
    /// Show who has each actuator that batches own
    Owners,
    /// End the batch early, in good order
    Stop,
    /// End the batch as fast as can be
    Abort,
    /// Answer the batch's question
    Answer {
        /// The answer
        #[arg(allow_hyphen_values = true, value_parser = number)]
        value: f64,
        /// The step whose question it is, if several ask
        #[arg(long)]
        step: Option<String>,
    },
    /// Print what happens until the batch ends, is held or asks a question
    Follow {
        /// Go on until it ends
        #[arg(long)]
        to_the_end: bool,
    },
    /// Show each unit's latest batches
    List,
    /// Compare ended batches by their times, amounts and results
    Compare(compare::Args),
    /// Print a batch's record
    Record {
        /// The batch's number [default: the latest]
        number: Option<u32>,
        /// Print its lines as CSV
        #[arg(long, conflicts_with = "json")]
        csv: bool,
    },
}

pub fn number(text: &str) -> Result<f64, &'static str> {
    let remedy = "write a number, with a point for decimals and no commas between thousands";
    text.trim().parse().ok().filter(|it: &f64| it.is_finite()).ok_or(remedy)
}

pub fn run(Args { unit, target, format, command }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let mut units = units_for(&line, &command).await?;
        // The only unit that makes batches need not be named, whichever once did.
        if matches!(command, Command::Record { .. })
            && unit.is_none()
            && units.iter().any(|it| !it.recipes.is_empty())
        {
            units.retain(|it| !it.recipes.is_empty());
        }
        let names = units.iter().map(|it| &*it.unit).collect::<Vec<_>>().join(", ");
        ensure!(!units.is_empty(), "no unit of {} has recipes: see docs/batches.md", line.name());
        units.retain(|it| unit.as_ref().is_none_or(|unit| it.unit == *unit));
        // The only unit that has a recipe need not be named.
        if let Command::Start { recipe, .. } = &command {
            narrow_to_recipe(&mut units, recipe);
        } else if let Command::Formula(command) = &command
            && let Some(recipe) = command.recipe()
        {
            narrow_to_recipe(&mut units, recipe);
        }
        match (command, &units[..]) {
            (Command::Formula(command), _) if unit.is_some() || command.recipe().is_none() => {
                formulas::run(&line, unit, command, format).await?;
            }
            (Command::Formula(command), [only]) => {
                formulas::run(&line, Some(only.unit.clone()), command, format).await?;
            }
            (Command::Status, [_, ..]) => {
                let all: Vec<_> = units.iter().map(text::status).collect();
                format.report(&units, all.join("\n\n"))?;
            }
            (Command::Compare(args), [_, ..]) => compare::run(&line, unit, args, format).await?,
            (Command::Owners, _) => {
                let owners = line.any(async |copy| copy.owners().await).await?;
                format.report(&owners, text::owners(&owners))?;
            }
            (Command::List, [_, ..]) => format.report(&units, text::list(&units))?,
            (command, [unit]) => Session { line: &line, unit, format }.run(command).await?,
            _ => bail!("choose a unit with --unit: {names}"),
        }
        Ok(ExitCode::SUCCESS)
    })
}

/// A line's units, with as many of their batches as the command needs.
async fn units_for(line: &LineClient, command: &Command) -> Result<Vec<BatchUnit>> {
    line.prefer_current_copy().await;
    let ask = async |copy: &CopyClient| match command {
        Command::List => copy.batch_units_ever(u16::MAX).await,
        Command::Compare(_) | Command::Record { .. } => copy.batch_units_ever(1).await,
        _ => copy.batch_units(1).await,
    };
    let units = line.any(ask).await?;
    // What control shows takes longer to reach a copy than what it has saved.
    if matches!(command, Command::Status)
        && units.iter().any(|it| text::unsaved_state(it).is_some())
    {
        tokio::time::sleep(LOOK_EVERY * 3).await;
        return line.any(ask).await;
    }
    Ok(units)
}

fn narrow_to_recipe(units: &mut Vec<BatchUnit>, recipe: &str) {
    let has_it = |unit: &BatchUnit| unit.recipes.iter().any(|it| it.name == recipe);
    if units.iter().any(has_it) {
        units.retain(has_it);
    }
}

/// Each is given as `NAME=VALUE`.
fn amounts(given: &[String]) -> Result<BTreeMap<String, f64>> {
    let mut amounts = BTreeMap::new();
    for (name, text) in set::parse(given)? {
        let Ok(amount) = number(text) else { bail!("{name} takes a number, and `{text}` is none") };
        amounts.insert(name.into(), amount);
    }
    Ok(amounts)
}

struct Session<'a> {
    line: &'a LineClient,
    /// As it stood when the command began.
    unit: &'a BatchUnit,
    format: Format,
}

impl Session<'_> {
    async fn run(&self, command: Command) -> Result<()> {
        let order = match command {
            Command::Start { recipe, parameters, lot, formula } => {
                let (parameters, units) = (amounts(&parameters)?, BTreeMap::new());
                let start = BatchOrder::Start { recipe, lot, formula, parameters, units };
                return self.order(self.unit.next, start).await;
            }
            Command::Hold => return self.halt(BatchOrder::Hold {}).await,
            Command::Resume => BatchOrder::Restart { line: self.batch()?.line },
            Command::Set { parameters } => {
                BatchOrder::Set { line: self.batch()?.line, parameters: amounts(&parameters)? }
            }
            Command::Skip { step } => BatchOrder::Skip { line: self.batch()?.line, step },
            Command::Repeat { step } => BatchOrder::Repeat { line: self.batch()?.line, step },
            Command::Run { phase, inputs } => {
                BatchOrder::Run { line: self.batch()?.line, phase, inputs: amounts(&inputs)? }
            }
            Command::Stop => return self.halt(BatchOrder::Stop {}).await,
            Command::Abort => return self.halt(BatchOrder::Abort {}).await,
            Command::Answer { value, step } => {
                BatchOrder::Answer { line: self.question(step)?, value }
            }
            Command::Follow { to_the_end } => return self.follow(to_the_end).await,
            Command::Record { number, csv } => {
                // A line that was made from a backup may have only earlier ones.
                let latest = self.unit.next.checked_sub(1).filter(|&latest| latest > 0);
                let number =
                    number.or(latest).map_or_else(|| self.batch().map(|it| it.number), Ok)?;
                let record = self.record(number).await?;
                let text = if csv { text::csv(&record)? } else { text::record(&record) };
                return Ok(self.format.report(&record, text)?);
            }
            Command::Status
            | Command::List
            | Command::Compare(_)
            | Command::Owners
            | Command::Formula(_) => {
                unreachable!("they take any number of units")
            }
        };
        self.order(self.batch()?.number, order).await
    }

    async fn halt(&self, order: BatchOrder) -> Result<()> {
        let number = self.unit.starting.map_or_else(|| self.batch().map(|it| it.number), Ok)?;
        self.order(number, order).await
    }

    fn batch(&self) -> Result<&Batch> {
        let unit = &self.unit.unit;
        self.unit
            .batches
            .first()
            .with_context(|| format!("{unit} has made no batch: see `baton batch start --help`"))
    }

    fn question(&self, step: Option<String>) -> Result<u64> {
        let mut questions = self
            .batch()?
            .questions
            .iter()
            .filter(|it| step.as_ref().is_none_or(|step| it.step == *step));
        let question =
            questions.next().context("no such question stands: see `baton batch status`")?;
        ensure!(questions.next().is_none(), "several steps ask: choose one with --step");
        Ok(question.line)
    }

    async fn record(&self, number: u32) -> Result<BatchRecord> {
        self.line.any(async |copy| copy.batch_record(&self.unit.unit, number).await).await
    }

    async fn order(&self, number: u32, order: BatchOrder) -> Result<()> {
        let name = order.name_if_it_sets_going();
        let can_lapse = name.is_some() || matches!(order, BatchOrder::Answer { .. });
        let unit = &self.unit.unit;
        let mut earlier_halt = None;
        if name.is_some() {
            earlier_halt = self.line.any(async |copy| last_halt(copy, unit, number).await).await?;
        }
        if can_lapse {
            self.line.prefer_hearing_copy().await;
        }
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let give = async |copy: &CopyClient| {
                if let Some(name) = name
                    && last_halt(copy, unit, number).await? > earlier_halt
                {
                    // To repeat the start of a batch that has begun only fetches the answer.
                    let is_a_start = matches!(order, BatchOrder::Start { .. });
                    if !is_a_start || copy.batch_record(unit, number).await.is_err() {
                        return Ok(Err(anyhow!(
                            "batch {number} was held, stopped or aborted while its {name} waited, so that is not repeated"
                        )));
                    }
                }
                copy.order_batch(unit, number, &order).await.map(Ok)
            };
            let receipt = self.line.any(give).await??;
            if let Some(batch) = receipt.batch
                && receipt.is_taken
            {
                let mut text = text::heading(unit, &batch);
                if let BatchOrder::Skip { .. }
                | BatchOrder::Repeat { .. }
                | BatchOrder::Set { .. } = order
                {
                    let record = self.record(number).await.map(|it| it.lines).unwrap_or_default();
                    text = format!("{text}\n{}", text::last_correction(&record));
                }
                return Ok(self.format.report(&batch, text.trim_end())?);
            }
            if let BatchOrder::Start { .. } | BatchOrder::Restart { .. } = order {
                self.line.try_next_copy();
            }
        }
        let outcome = match self.line.any(async |copy| copy.status().await).await?.state {
            State::Survivor => {
                "a survivor has the order, which is NOT SAVED, and control does not show it taken"
            }
            _ => "the order is saved, but the record does not show it taken",
        };
        bail!("{outcome}: see `baton batch status` and `baton status`")
    }

    /// It outlasts any outage, as the batch does.
    async fn follow(&self, to_the_end: bool) -> Result<()> {
        let number = self.batch()?.number;
        let (mut printed, mut is_heard) = (None, true);
        loop {
            let record = self.record(number).await;
            if let (Err(error), true) = (&record, std::mem::replace(&mut is_heard, record.is_ok()))
            {
                print::warning(error);
            }
            if let Ok(BatchRecord { batch, lines, .. }) = record {
                let printed = printed.get_or_insert(lines.last().map_or(0, |it| it.line));
                for line in lines.iter().filter(|it| it.line > *printed) {
                    if !self.format.offer(line, text::line(line).replace('\t', "  "))? {
                        return Ok(());
                    }
                }
                *printed = lines.iter().map(|it| it.line).fold(*printed, u64::max);
                let needs_operator = batch.state == "held" || !batch.questions.is_empty();
                if batch.has_ended() || needs_operator && !to_the_end {
                    return Ok(self
                        .format
                        .report(&batch, text::heading(&self.unit.unit, &batch))?);
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

/// The version of the last saved hold, stop or abort that names this batch.
async fn last_halt(copy: &CopyClient, unit: &str, number: u32) -> Result<Option<String>, Error> {
    let names = ["HOLD", "STOP", "ABORT"].map(|it| format!("{unit}-BATCH.{it}"));
    let readings = copy.read_confirmed(&names.each_ref().map(String::as_str)).await?;
    let halts = readings.points.into_values().filter(|it| it.value == Some(number.into()));
    Ok(halts.filter_map(|it| it.version).max())
}
