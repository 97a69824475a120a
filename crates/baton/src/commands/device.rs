//! `baton device`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// The device's directory, such as plant/lines/line-01/g1-rack
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    baton_rack::run(&args.dir).map(|()| ExitCode::SUCCESS)
}
