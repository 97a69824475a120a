//! One module for each command, with its `Args` and its `run`.

mod completions;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Print a shell's completions for this program
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Completions(args) => completions::run(args),
        }
    }
}
