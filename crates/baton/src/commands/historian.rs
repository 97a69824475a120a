//! `baton historian`. It is no program of its own, since `cargo run -- up` builds only this one.

use std::process::ExitCode;

use anyhow::Result;
use baton_history::{Options, PROGRAM};

#[derive(clap::Args)]
#[command(mut_arg("memory", |arg| PROGRAM.with_usual_memory(arg)))]
pub struct Args {
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<ExitCode> {
    baton_os::memory::keep_heaps_short();
    PROGRAM.keep_open(&args.options, baton_history::serve).map(|()| ExitCode::SUCCESS)
}
