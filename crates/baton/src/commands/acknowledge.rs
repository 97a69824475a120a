//! `baton acknowledge`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_api::client::Write;

use super::alarms::{Alarm, standing_on};
use crate::target::Target;
use crate::{block_on, print};

#[derive(clap::Args)]
pub struct Args {
    /// Their tags, as `baton alarms` shows them
    #[arg(value_name = "ALARM", required = true)]
    alarms: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { alarms, target }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let standing = standing_on(&line).await?;
        for name in &alarms {
            let stands = standing.iter().flatten().any(|it| it.name == *name);
            ensure!(
                stands,
                "no alarm {name} stands on {}: `baton alarms` lists those that do",
                line.name()
            );
        }
        let is_meant = |it: &&Alarm| it.awaits_acknowledgement() && alarms.contains(&it.name);
        let [system, process] = standing
            .each_ref()
            .map(|all| Vec::from_iter(all.iter().filter(is_meant).map(|it| &*it.name)));
        if !system.is_empty() {
            let key = baton_api::client::new_key();
            line.any(async |copy| copy.acknowledge(&system, &key).await).await?;
        }
        let mut saved = true;
        if !process.is_empty() {
            let values = Vec::from_iter(process.iter().map(|name| (format!("{name}.ACKED"), 1.0)));
            saved = line.write(&Write::new(&values)).await?.saved;
        }
        let count = print::count(system.len() + process.len(), "alarm", "alarms");
        print::line(format!("acknowledged {count}{}", unless_saved(saved)))?;
        Ok(ExitCode::SUCCESS)
    })
}

/// What to add to the report of a write, if only a survivor has it.
pub(super) fn unless_saved(saved: bool) -> &'static str {
    if saved { "" } else { ": in effect, NOT SAVED" }
}
