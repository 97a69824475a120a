//! `baton history`.

use std::process::ExitCode;

pub use baton_adapter::Options as Args;

pub fn run(args: &Args) -> ExitCode {
    baton_history::PROGRAM.run_with(args, baton_history::serve)
}
