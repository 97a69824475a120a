//! `baton adapters`.

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::Credentials;
use baton_admin::manifest::Process;
use serde_json::json;

use crate::print::{self, Format};
use crate::target::DEFAULT_PLANT;

#[derive(clap::Args)]
pub struct Args {
    /// The directory in which `baton init` ran
    #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
    dir: PathBuf,
    /// A shell command that copies the hosts' shares to them
    #[arg(long, value_name = "COMMAND", env = "BATON_DISTRIBUTE")]
    distribute: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { dir, distribute, format }: Args) -> Result<ExitCode> {
    let mut credentials = Credentials::open(&dir, distribute)?;
    crate::block_on(baton_admin::unlisted::check_lists_every_line(credentials.manifest(), &dir))?;
    crate::block_on(credentials.catch_up(None))?;
    credentials.provide_adapters(&env::current_exe()?)?;
    let adapters: Vec<_> = credentials.manifest().adapters().collect();
    let row = |adapter: &&Process| format!("{}\t{}", adapter.process_id(), adapter.argv.join(" "));
    let text = match adapters.is_empty() {
        true => {
            "No line's file has [opcua], [mqtt] or [history], so the plant has no adapters.".into()
        }
        false => print::table("ADAPTER\tCOMMAND", adapters.iter().map(row)),
    };
    if credentials.needs_distributing() {
        print::warning("copy the shares to their hosts, or give --distribute");
    }
    format.report(&json!({ "adapters": adapters }), text)?;
    Ok(ExitCode::SUCCESS)
}
