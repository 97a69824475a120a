//! `baton force`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_api::client::CopyClient;
use baton_api::{ForceRequest, Interlocks, StandingForce};

use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Have control read a sensor as this value, or put an actuator there
    #[command(allow_negative_numbers = true)]
    Set {
        /// The sensor or the actuator
        tag: String,
        /// In the sensor's unit, or in percent
        #[arg(value_parser = super::batch::number)]
        value: f64,
        #[command(flatten)]
        terms: Terms,
    },
    /// Have a block ignore one interlock or permissive
    Bypass {
        /// Its name, from `baton force interlocks`
        interlock: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// End a force or a bypass now
    Release {
        /// What it is on
        subject: String,
        #[command(flatten)]
        target: Target,
    },
    /// List those that stand
    List(Target),
    /// List what can be bypassed
    Interlocks(Target),
}

#[derive(clap::Args)]
struct Terms {
    /// For how long, from 1s to 24h
    #[arg(long = "for", value_name = "TIME", value_parser = crate::durations::parse)]
    span: Duration,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { step, format }: Args) -> Result<ExitCode> {
    block_on(async {
        let forces = match step {
            Step::Set { tag, value, terms } => impose(tag, Some(value), terms).await?,
            Step::Bypass { interlock, terms } => impose(interlock, None, terms).await?,
            Step::Release { subject, target } => current(&target).await?.release(&subject).await?,
            Step::List(target) => current(&target).await?.get("/v1/forces").await?,
            Step::Interlocks(target) => return list_interlocks(&target, format).await,
        };
        let table = print::table("SUBJECT\tIS\tBY\tUNTIL", forces.iter().map(row));
        let text = if forces.is_empty() { "Nothing is forced or bypassed.".into() } else { table };
        format.report(&serde_json::json!({ "forces": forces }), text)?;
        Ok(ExitCode::SUCCESS)
    })
}

async fn current(target: &Target) -> Result<CopyClient> {
    Ok(target.connect().await?.current_copy().await?.clone())
}

/// It goes to one copy only. A repeat could undo a stop that has ended the first.
async fn impose(subject: String, value: Option<f64>, terms: Terms) -> Result<Vec<StandingForce>> {
    let duration_ms = terms.span.as_millis().try_into().unwrap_or(u64::MAX);
    let request = ForceRequest { subject, value, duration_ms, meant: None };
    Ok(current(&terms.target).await?.force(&request).await?)
}

async fn list_interlocks(target: &Target, format: Format) -> Result<ExitCode> {
    let all: Interlocks =
        target.connect().await?.any(async |copy| copy.get("/v1/interlocks").await).await?;
    let rows = all.interlocks.iter().map(|(name, condition)| format!("{name}\t{condition}"));
    format.report(&all, print::table("NAME\tCONDITION", rows))?;
    Ok(ExitCode::SUCCESS)
}

fn row(StandingForce { subject, text, who, until_unix_ms, taken, .. }: &StandingForce) -> String {
    let doubt = if *taken { "" } else { ", not yet taken" };
    format!("{subject}\t{text}{doubt}\t{who}\t{}", print::time(*until_unix_ms))
}
