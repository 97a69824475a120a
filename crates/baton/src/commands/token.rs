//! `baton token`.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use baton_admin::credentials::{Credentials, Reach, Role};
use serde_json::json;

use crate::block_on;
use crate::print::{self, Format, count};
use crate::target::CredentialsTarget;

const CENTURY: Duration = Duration::from_hours(24 * 36_525);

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
        /// How long it lasts, such as 12h or 90d [default: until it is revoked]
        #[arg(long, value_name = "TIME", value_parser = from_now)]
        expires_in: Option<SystemTime>,
    },
    /// Make a token useless, and fail unless every copy confirms it. The one in processes.json is replaced by a new one
    Revoke {
        /// Whose
        name: String,
    },
    /// Show who has a token
    List,
}

pub fn run(Args { command, target, format }: Args) -> Result<ExitCode> {
    let reach = if target.is_whole_plant() { Reach::Plant } else { Reach::Lines };
    let (mut credentials, lines) = target.open()?;
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    match command {
        Command::List => return list(&credentials, &lines, format),
        Command::Add { name, role, rate, expires_in: expires } => {
            let token = credentials.add_token((&lines, reach), &name, role, rate, expires)?;
            let expires = expires.map(date);
            let report = json!({ "name": name, "role": role, "token": token, "expires": expires });
            // The token is shown even if some host is out of reach, since there is no second chance.
            let spread = spread(&credentials, &lines);
            format.report(&report, &token)?;
            spread?;
        }
        Command::Revoke { name } => {
            let replaced = block_on(credentials.revoke_token(&lines, &name))?;
            let more = if replaced { ", and processes.json has a new one" } else { "" };
            let report = json!({ "name": name, "replaced": replaced });
            format.report(&report, format!("The token of {name} is revoked{more}."))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Gives new tokens to the copies.
pub fn spread(credentials: &Credentials, lines: &[&str]) -> Result<()> {
    let behind = block_on(credentials.spread(lines))?;
    if let Some(first) = behind.first() {
        let copies = count(behind.len(), "copy", "copies");
        print::warning(format!(
            "the token has yet to reach {copies}, such as {first}; each gets it from the others of its line, or with its share"
        ));
    }
    Ok(())
}

fn list(credentials: &Credentials, lines: &[&str], format: Format) -> Result<ExitCode> {
    let mut tokens = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        for (name, grant) in credentials.tokens(line)? {
            tokens.entry((name, grant.role, grant.rate(), grant.expires)).or_default().push(*line);
        }
    }
    let rows = tokens.iter().map(|((name, role, rate, expires), lines)| {
        let rate = rate.map_or("any".into(), |rate| format!("{rate}/s"));
        let lines =
            if lines.len() > 3 { count(lines.len(), "line", "lines") } else { lines.join(", ") };
        let expires = match *expires {
            Some(time) if time <= SystemTime::now() => format!("{} (expired)", date(time)),
            time => time.map_or("never".into(), date),
        };
        format!("{name}\t{role}\t{rate}\t{expires}\t{lines}")
    });
    let entries = tokens.iter().map(|((name, role, rate, expires), lines)| {
        json!({ "name": name, "role": role, "rate": rate, "expires": expires.map(date), "lines": lines })
    });
    let report = json!({ "tokens": entries.collect::<Vec<_>>() });
    format.report(&report, print::table("NAME\tROLE\tRATE\tEXPIRES\tLINES", rows))?;
    Ok(ExitCode::SUCCESS)
}

fn from_now(span: &str) -> Result<SystemTime> {
    let span = crate::durations::parse(span)?;
    ensure!(span <= CENTURY, "leave it out for a token that never expires");
    Ok(SystemTime::now() + span)
}

fn date(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time).to_string()
}
