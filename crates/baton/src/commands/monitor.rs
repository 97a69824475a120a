//! `baton monitor`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::Role;
use baton_admin::files;
use baton_admin::manifest::Process;
use serde_json::{Value, json};

use crate::print::{self, Format};
use crate::target::CredentialsTarget;

const ALERTS: &str = include_str!("../../../../monitoring/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../monitoring/dashboard.json");

#[derive(clap::Args)]
pub struct Args {
    /// Where to write prometheus.yml and what goes with it
    out: PathBuf,
    /// The name of the viewer's token that is made for Prometheus, unless OUT has one
    #[arg(long, default_value = "prometheus")]
    name: String,
    /// How often Prometheus is to ask
    #[arg(long, value_name = "TIME", default_value = "5s")]
    every: humantime::Duration,
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { out, name, every, target, format }: Args) -> Result<ExitCode> {
    let (credentials, lines) = target.open()?;
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    let copies: Vec<_> =
        lines.iter().flat_map(|line| credentials.manifest().copies(line)).collect();
    let every = format!("{}ms", every.as_millis());
    let mut job = json!({
        "job_name": "baton",
        "authorization": { "credentials_file": "token" },
        "static_configs": copies.iter().filter_map(|copy| scrape_target(copy)).collect::<Value>(),
    });
    if let Some(authority) = copies.iter().find_map(|copy| copy.authority.as_ref()) {
        files::write_public(&out.join("authority.pem"), authority.as_bytes())?;
        job["tls_config"] = json!({ "ca_file": "authority.pem" });
    }
    let config = json!({
        "global": { "scrape_interval": every, "evaluation_interval": every },
        "rule_files": ["alerts.yml"],
        "scrape_configs": [job],
    });
    // JSON is YAML too.
    let config = format!("{config:#}\n");
    for (file, text) in
        [("prometheus.yml", &*config), ("alerts.yml", ALERTS), ("dashboard.json", DASHBOARD)]
    {
        files::write_public(&out.join(file), text.as_bytes())?;
    }
    if !out.join("token").exists() {
        let token = credentials.add_token(&lines, &name, Role::Viewer, None, None)?;
        files::write_private(&out.join("token"), token.as_bytes())?;
        credentials.spread()?;
        if credentials.needs_distributing() {
            print::warning("a host accepts the token once its share has been copied there");
        }
    }
    let shown = out.display();
    let text = format!(
        "Run `prometheus --config.file {shown}/prometheus.yml`, and import {shown}/dashboard.json \
         into Grafana."
    );
    format.report(&json!({ "dir": out, "targets": copies.len() }), text)?;
    Ok(ExitCode::SUCCESS)
}

/// The labels come from here and not from the copy, so that one that is down has them too.
fn scrape_target(copy: &Process) -> Option<Value> {
    let (scheme, socket) = copy.http.as_ref()?.split_once("://")?;
    let labels = json!({ "line": copy.line, "copy": copy.id, "__scheme__": scheme });
    Some(json!({ "targets": [socket], "labels": labels }))
}
