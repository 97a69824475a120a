//! `baton bench`: measures a plant under load and faults.

use std::process::ExitCode;

use anyhow::Result;
use baton_lab::bench::{self, Options};
use baton_lab::faults::Sandbox;

use crate::print::{self, Format};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let sandbox = Sandbox::enter();
    let progress = |step: &str| print::remark(format!("bench: {step}"));
    let report = bench::run(&sandbox, &args.options, &std::env::current_exe()?, &progress)?;
    args.format.report(&report, &report)?;
    Ok(if report.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
