//! `baton audit`: judges records against the promises.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_admin::manifest::Manifest;
use baton_audit::{Options, audit_paths};
use baton_lab::site::outages;

use crate::print::Format;
use crate::target::plant_dir;

#[derive(clap::Args)]
pub struct Args {
    /// A plant's directory, gateways' log directories, or .jsonl and .jsonl.gz files
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Also fail if any time between accepted cycles is longer than this, whatever the cause
    #[arg(long, value_name = "MS")]
    max_gap_ms: Option<u64>,
    /// Pass a gateway's log that ends before the others. What came after its end is still not judged
    #[arg(long)]
    allow_early_ends: bool,
    /// Order the logs by their wall clocks: for different hosts, or one that was rebooted
    #[arg(long)]
    wall_clock: bool,
    /// How far any host's clock may have been from true time
    #[arg(long, value_name = "MS", default_value_t = 0)]
    clock_error_ms: u64,
    /// A list of what was done to whole machines during the run; reports the gaps of each
    #[arg(long, value_name = "FILE")]
    outages: Option<PathBuf>,
    /// The plant's directory, which says what ran on those machines [default: ./plant]
    #[arg(short, long, value_name = "DIR", requires = "outages")]
    plant: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let options = Options {
        wall_clock: args.wall_clock,
        clock_error: Duration::from_millis(args.clock_error_ms),
        max_gap: args.max_gap_ms.map(Duration::from_millis),
        allow_early_ends: args.allow_early_ends,
        ..Options::default()
    };
    let report = if let Some(file) = &args.outages {
        let manifest = Manifest::load(plant_dir(args.plant.as_deref()))?;
        let review = outages::review(&args.paths, options, &manifest, file)?;
        args.format.report(&review, &review)?;
        review.report
    } else {
        let report = audit_paths(&args.paths, &options)?;
        args.format.report(&report, &report)?;
        report
    };
    Ok(if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
