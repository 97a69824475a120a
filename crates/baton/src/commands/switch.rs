//! `baton switch`.

use std::process::ExitCode;

use anyhow::{Result, ensure};

use crate::block_on;
use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The gateway that shall write in place of its partner
    #[arg(long, value_name = "GATEWAY")]
    to: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { to, target, format }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let key = baton_os::random::number().to_string();
        let status = line.any(async |copy| copy.switch_once(&to, &key).await).await?;
        // A repeat is answered with how things now stand.
        let is_spare = status.gateways.iter().any(|it| it.name == to && it.spare);
        ensure!(!is_spare, "{to} is the spare of its pair: see `baton status`");
        format.report(&status, format!("{to} writes for its pair on {}", line.name()))?;
        Ok(ExitCode::SUCCESS)
    })
}
