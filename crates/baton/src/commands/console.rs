//! `baton console`.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use baton_admin::client::LineClient;
use serde_json::{Value, json};

use crate::block_on;
use crate::print::Format;
use crate::target::{Target, find_line, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    /// How long the link may wait to be opened
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = crate::durations::parse)]
    expires_in: Duration,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { expires_in, target, format }: Args) -> Result<ExitCode> {
    let manifest = target.manifest()?;
    let line = target.line.as_deref().or(manifest.lines().first().copied());
    let line = find_line(&manifest, line)?;
    let (running, root, list) = block_on(async {
        let client = LineClient::new(&manifest, line);
        let Some(running) = client.statuses().await.iter().position(Result::is_ok) else {
            return Ok((0, None, Value::Null));
        };
        let copy = &client.copies()[running];
        let list = copy.get("/sign-in").await.unwrap_or_default();
        Ok((running, Some(copy.root().to_owned()), list))
    })?;
    let copy = manifest.copies(line).nth(running).context("the line has no copies")?;
    let expires = SystemTime::now().checked_add(expires_in);
    let plant = plant_dir(target.plant.as_deref());
    let link =
        copy.console_link(plant, root.as_deref(), &manifest.token, expires, list["list"].as_str());
    let link = link.context("a link can be made only where `baton init` ran")?;
    format.report(&json!({ "console": link }), &link)?;
    Ok(ExitCode::SUCCESS)
}
