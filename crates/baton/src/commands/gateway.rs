//! `baton gateway`.

use std::process::ExitCode;

use anyhow::Result;
pub use baton_daemon::NodeOptions as Args;

pub fn run(args: Args) -> Result<ExitCode> {
    baton_daemon::run_gateway(args).map(|()| ExitCode::SUCCESS)
}
