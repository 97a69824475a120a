//! `baton handover`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use baton_admin::client::{LineClient, State};

use crate::block_on;
use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The copy that shall drive [default: the first other one that is serving]
    #[arg(long, value_name = "COPY")]
    to: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    block_on(async {
        let line = args.target.connect().await?;
        let to = match args.to {
            Some(to) => line.copy(&to)?.id().to_owned(),
            None => standby(&line).await?,
        };
        let status = line.any(async |copy| copy.handover(&to).await).await?;
        let name = line.name();
        ensure!(
            status.holder.as_ref() == Some(&to),
            "{to} has not taken {name}: see `baton status`"
        );
        let epoch = status.epoch;
        args.format.report(&status, format!("{to} drives {name}, in epoch {epoch}"))?;
        Ok(ExitCode::SUCCESS)
    })
}

async fn standby(line: &LineClient) -> Result<String> {
    let mut statuses = line.statuses().await.into_iter().flatten();
    let ready = statuses.find(|s| s.state == State::Serving && s.holder.as_ref() != Some(&s.copy));
    let none = || format!("{} has no other serving copy: see `baton status`", line.name());
    ready.map(|status| status.copy).with_context(none)
}
