//! `baton rotate`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_admin::credentials::Step;
use serde_json::{Map, json};

use crate::block_on;
use crate::print::{self, Format, count};
use crate::target::CredentialsTarget;

#[derive(clap::Args)]
pub struct Args {
    /// How long to wait for every node to take each step
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { patience, target, format }: Args) -> Result<ExitCode> {
    let with_arbiter = target.is_whole_plant();
    let (mut credentials, lines) = target.open()?;
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    if credentials.needs_distributing() {
        print::warning("copy the shares to their hosts after each step, or give --distribute");
    }
    if !credentials.unfinished_rotations(&lines)?.is_empty() {
        print::warning("an earlier rotation was interrupted; it is finished first");
    }
    let old_arbiter = credentials.public_keys(lines[0])?.arbiter;
    block_on(credentials.rotate(&lines, with_arbiter, patience, tell))?;
    let is_arbiter_new = credentials.public_keys(lines[0])?.arbiter != old_arbiter;

    let edition =
        |&line: &&str| Ok((line.to_owned(), credentials.public_keys(line)?.edition.into()));
    let editions: Map<_, _> = lines.iter().map(edition).collect::<Result<_>>()?;
    let arbiter = match is_arbiter_new {
        true => "So has the arbiter: replace any spare copy of arbiter.key.",
        false => "The arbiter's is as it was.",
    };
    let lines = count(lines.len(), "line", "lines");
    let text = format!("Every node of {lines} has a new key. {arbiter}");
    format.report(&json!({ "editions": editions, "arbiter_replaced": is_arbiter_new }), text)?;
    Ok(ExitCode::SUCCESS)
}

fn tell(step: Step) {
    let words = match step {
        Step::Trust => "1/3 Every node gets a new key, and learns the others'.",
        Step::Switch => "2/3 They sign with the new keys.",
        Step::Retire => "3/3 They forget the old ones.",
    };
    print::remark(words);
}
