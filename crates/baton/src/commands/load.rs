//! `baton load`: puts the standard load on a running plant, and records it for the audit.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_lab::load::Workload;
use baton_lab::site::visit::Visit;

use crate::print::Format;
use crate::target::{find_line, manifest_in, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the clients' histories
    records: PathBuf,
    /// The plant's directory [default: ./plant, or this directory if it is a plant]
    #[arg(short, long, value_name = "DIR", env = "BATON_PLANT")]
    plant: Option<PathBuf>,
    /// Lines by name or number. Only one load may run on a line [default: all of them]
    #[arg(short, long, value_name = "LINE,...", value_delimiter = ',')]
    lines: Vec<String>,
    /// For how long
    #[arg(long, default_value = "1m", value_parser = crate::durations::parse)]
    duration: Duration,
    /// Also send one-shot actions and writes of several points
    #[arg(long)]
    actions: bool,
    /// Leave out the recipe of 2,400 points that each line gets once a minute
    #[arg(long)]
    no_recipe: bool,
    /// Decides the requests [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let plant = plant_dir(args.plant.as_deref());
    let mut manifest = manifest_in(plant)?;
    let named = args.lines.iter().map(|line| find_line(&manifest, Some(line)).map(String::from));
    let chosen = named.collect::<Result<Vec<_>>>()?;
    manifest.processes.retain(|process| chosen.is_empty() || chosen.contains(&process.line));

    let standard = Workload::standard().with_recipe(!args.no_recipe);
    let visit = Visit {
        plant,
        manifest,
        records: &args.records,
        workload: if args.actions { standard.with_actions() } else { standard },
        span: args.duration,
        seed: args.seed.unwrap_or_else(|| fastrand::u64(..)),
    };
    let summary = visit.run()?;
    args.format.report(&summary, &summary)?;
    Ok(if summary.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
