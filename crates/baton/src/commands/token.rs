//! `baton token`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::{Credentials, Role};
use serde_json::json;

use crate::print::{self, Format, count};
use crate::target::CredentialsTarget;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a token, and print it this once
    Add {
        /// The person or program that it is for, as the record of changes will show it
        name: String,
        /// What it may do
        #[arg(long)]
        role: Role,
        /// Requests a second at each copy [default: 1000, and no limit for an engineer]
        #[arg(long)]
        rate: Option<NonZeroU32>,
    },
    /// Make a token useless. The one in processes.json is replaced by a new one
    Revoke {
        /// Whose
        name: String,
    },
    /// Show who has a token
    List,
}

pub fn run(Args { command, target, format }: Args) -> Result<ExitCode> {
    let (mut credentials, lines) = target.open()?;
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    match command {
        Command::List => return list(&credentials, &lines, format),
        Command::Add { name, role, rate } => {
            let token = credentials.add_token(&lines, &name, role, rate)?;
            format.report(&json!({ "name": name, "role": role, "token": token }), &token)?;
        }
        Command::Revoke { name } => {
            let replaced = credentials.revoke_token(&lines, &name)?;
            let more = if replaced { ", and processes.json has a new one" } else { "" };
            let report = json!({ "name": name, "replaced": replaced });
            format.report(&report, format!("The token of {name} is revoked{more}."))?;
        }
    }
    if credentials.needs_distributing() {
        print::warning("this takes effect on a host once its share has been copied there");
    }
    Ok(ExitCode::SUCCESS)
}

fn list(credentials: &Credentials, lines: &[&str], format: Format) -> Result<ExitCode> {
    let mut tokens = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        for (name, grant) in credentials.tokens(line)? {
            tokens.entry((name, grant.role, grant.rate())).or_default().push(*line);
        }
    }
    let rows = tokens.iter().map(|((name, role, rate), lines)| {
        let rate = rate.map_or("any".into(), |rate| format!("{rate}/s"));
        let lines =
            if lines.len() > 3 { count(lines.len(), "line", "lines") } else { lines.join(", ") };
        format!("{name}\t{role}\t{rate}\t{lines}")
    });
    let entries = tokens.iter().map(|((name, role, rate), lines)| {
        json!({ "name": name, "role": role, "rate": rate, "lines": lines })
    });
    let report = json!({ "tokens": entries.collect::<Vec<_>>() });
    format.report(&report, print::table("NAME\tROLE\tRATE\tLINES", rows))?;
    Ok(ExitCode::SUCCESS)
}
