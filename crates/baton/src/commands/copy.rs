//! `baton copy`.

use std::process::ExitCode;

use anyhow::Result;
pub use baton_daemon::NodeOptions as Args;

pub fn run(args: Args) -> Result<ExitCode> {
    baton_daemon::run_copy(args).map(|()| ExitCode::SUCCESS)
}
