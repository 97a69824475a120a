//! `baton completions`.

use std::process::ExitCode;

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::print;

#[derive(clap::Args)]
pub struct Args {
    /// The shell; for bash, run `source <(baton completions bash)`
    shell: Shell,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "baton", &mut script);
    print::line(String::from_utf8(script)?.trim_end())?;
    Ok(ExitCode::SUCCESS)
}
