//! `baton renew`.

use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::Result;
use baton_admin::credentials::CERTIFICATE_LIFE;
use serde_json::json;

use crate::print::{self, Format};
use crate::target::CredentialsTarget;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { target, format }: Args) -> Result<ExitCode> {
    let (mut credentials, lines) = target.open()?;
    credentials.renew_certificates(&lines.iter().map(String::as_str).collect::<Vec<_>>())?;
    let until = humantime::format_rfc3339_seconds(SystemTime::now() + CERTIFICATE_LIFE).to_string();
    let text = format!(
        "The certificates are good until {until}. Give clients the new authority.pem before their \
         old one expires."
    );
    format.report(&json!({ "expires": until }), text)?;
    if credentials.needs_distributing() {
        print::warning("this takes effect on a host once its share has been copied there");
    }
    Ok(ExitCode::SUCCESS)
}
