//! Baton's command line.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// A replicated edge controller: never two copies on one valve.
#[derive(Parser)]
#[command(name = "baton", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

// No thread may start before the command runs: only a lone thread can enter a user namespace.
fn main() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
