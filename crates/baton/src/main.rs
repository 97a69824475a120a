//! Baton's command line.

mod backup;
mod commands;
mod durations;
mod founding;
mod help;
mod last_known;
mod moment;
mod plant_flags;
mod points;
mod print;
mod side_by_side;
mod spreadsheet;
mod target;

use std::process::ExitCode;
use std::sync::LazyLock;

use baton_model::Release;
use clap::{CommandFactory, FromArgMatches, Parser};

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (protocol {})", Release::THIS, Release::THIS.newest));

/// A replicated edge controller: never two copies on one valve.
#[derive(Parser)]
#[command(name = "baton", version = VERSION.as_str(), after_help = "To see a line run: baton up")]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

// No thread may start before the command runs: only a lone thread can enter a user namespace.
fn main() -> ExitCode {
    if baton_admin::supervisor::die_with_supervisor().is_err() {
        return ExitCode::FAILURE;
    }
    run().unwrap_or_else(|error| {
        print::last_error(format_args!("{error:#}"));
        ExitCode::FAILURE
    })
}

fn run() -> anyhow::Result<ExitCode> {
    baton_os::first_process::step_aside()?;
    let matches = help::by_task(Cli::command()).try_get_matches();
    match matches.and_then(|matches| Cli::from_arg_matches(&matches)) {
        Ok(cli) => cli.command.run(),
        Err(misuse) if misuse.use_stderr() => misuse.exit(),
        // The parser would exit with 0 whether or not it could print this.
        Err(help) => {
            print::line(help.render().ansi().to_string().trim_end())?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

/// Runs a command that talks to a plant.
fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
