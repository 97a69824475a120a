//! `baton monitor`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::{Credentials, Reach, Role};
use baton_admin::files;
use baton_admin::manifest::{Manifest, Process};
use serde_json::{Value, json};

use crate::print::Format;
use crate::target::CredentialsTarget;

const ALERTS: &str = include_str!("../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/dashboard.json");

#[derive(clap::Args)]
pub struct Args {
    /// Where to write prometheus.yml and what goes with it
    out: PathBuf,
    /// The name of the viewer's token that is made for Prometheus on each line, unless OUT has one
    #[arg(long, default_value = "prometheus")]
    name: String,
    /// How often Prometheus is to ask
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = crate::durations::parse)]
    every: std::time::Duration,
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { out, name, every, target, format }: Args) -> Result<ExitCode> {
    let (mut credentials, lines) = target.open()?;
    let manifest = credentials.manifest().clone();
    let copies: Vec<_> = lines.iter().flat_map(|line| manifest.copies(line)).collect();
    let every = format!("{}ms", every.as_millis());
    if let Some(authority) = credentials.widest_authority() {
        files::write_public(&out.join("authority.pem"), authority.as_bytes())?;
    }
    let config = json!({
        "global": { "scrape_interval": every, "evaluation_interval": every },
        "rule_files": ["alerts.yml"],
        "scrape_configs": lines.iter().map(|line| job(&manifest, line)).collect::<Value>(),
    });
    // JSON is YAML too.
    let config = format!("{config:#}\n");
    for (file, text) in
        [("prometheus.yml", &*config), ("alerts.yml", ALERTS), ("dashboard.json", DASHBOARD)]
    {
        files::write_public(&out.join(file), text.as_bytes())?;
    }
    provide_tokens(&mut credentials, &lines, &name, &out)?;
    let shown = out.display();
    let text = format!(
        "Run `prometheus --config.file {shown}/prometheus.yml`, and import {shown}/dashboard.json \
         into Grafana."
    );
    format.report(&json!({ "dir": out, "targets": copies.len() }), text)?;
    Ok(ExitCode::SUCCESS)
}

/// Prometheus shows its token whole, so each line gets one that is good nowhere else.
fn provide_tokens(
    credentials: &mut Credentials,
    lines: &[String],
    name: &str,
    out: &Path,
) -> Result<()> {
    let lacking: Vec<_> =
        lines.iter().filter(|line| !out.join(token_file(line)).exists()).collect();
    if lacking.is_empty() {
        return Ok(());
    }
    for line in lacking {
        let token =
            credentials.add_token((&[line], Reach::Lines), name, Role::Viewer, None, None)?;
        files::write_private(&out.join(token_file(line)), token.as_bytes())?;
    }
    super::token::spread(credentials, &Vec::from_iter(lines.iter().map(String::as_str)))
}

fn token_file(line: &str) -> String {
    format!("tokens/{line}")
}

fn job(manifest: &Manifest, line: &str) -> Value {
    let mut job = json!({
        "job_name": format!("baton-{line}"),
        "authorization": { "credentials_file": token_file(line) },
        "static_configs": manifest.copies(line).filter_map(scrape_target).collect::<Value>(),
    });
    if manifest.copies(line).any(|copy| copy.authority.is_some()) {
        job["tls_config"] = json!({ "ca_file": "authority.pem" });
    }
    job
}

/// The labels come from here and not from the copy, so that one that is down has them too.
fn scrape_target(copy: &Process) -> Option<Value> {
    let (scheme, socket) = copy.http.as_ref()?.split_once("://")?;
    let labels =
        json!({ "job": "baton", "line": copy.line, "copy": copy.id, "__scheme__": scheme });
    Some(json!({ "targets": [socket], "labels": labels }))
}
