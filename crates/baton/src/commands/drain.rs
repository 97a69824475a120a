//! `baton drain`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_admin::drain::{Drain, Obstacles};
use serde_json::json;

use crate::block_on;
use crate::print::{self, Format, GOOD, styled};
use crate::target::{Target, find_line};

#[derive(clap::Args)]
pub struct Args {
    /// The machine: its nodes' `host`, or else their first address
    machine: String,
    /// Let it take work again, as it does by itself once its nodes have restarted
    #[arg(long)]
    undo: bool,
    /// How long to wait for doses to end and for the work to move
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = crate::durations::parse)]
    wait: Duration,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { machine, undo, wait, target, format }: Args) -> Result<ExitCode> {
    if !undo {
        target.check_misses_no_line()?;
    }
    let manifest = target.manifest()?;
    let only = target.line.as_deref().map(|line| find_line(&manifest, Some(line))).transpose()?;
    let lines = only.map_or_else(|| manifest.lines(), |line| vec![line]);
    let obstacles =
        block_on(Drain { manifest: &manifest, machine: &machine, undo }.run(&lines, wait))?;

    let text = match (undo, only) {
        (true, _) => format!("{machine} may take work again."),
        (false, Some(line)) => format!("{line} can do without {machine}. No other line was asked."),
        (false, None) => format!(
            "{machine} is drained, and {}. Once it is back, `baton status --wait 2m` says when the next may follow.",
            styled(GOOD, "may go down")
        ),
    };
    if format.json || obstacles.is_empty() {
        let done = obstacles.is_empty();
        format
            .report(&json!({ "machine": machine, "done": done, "obstacles": obstacles }), text)?;
    }
    let list = listed(&obstacles);
    ensure!(obstacles.is_empty() || !undo, "{machine} may still be drained:{list}");
    ensure!(
        obstacles.is_empty(),
        "{machine} must not go down:{list}\nRun this again when that has changed, or give up with `baton drain {machine} --undo`"
    );
    Ok(ExitCode::SUCCESS)
}

fn listed(obstacles: &Obstacles) -> String {
    let mut by_reason = BTreeMap::<_, Vec<_>>::new();
    for (line, why) in obstacles {
        by_reason.entry(why).or_default().push(line.clone());
    }
    by_reason.iter().map(|(why, lines)| format!("\n  {}: {why}", print::some_of(lines))).collect()
}
