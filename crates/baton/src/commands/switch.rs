//! `baton switch`.

use std::process::ExitCode;

use anyhow::Result;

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
        let status = line.any(async |copy| copy.switch(&to).await).await?;
        format.report(&status, format!("{to} writes for its pair on {}", line.name()))?;
        Ok(ExitCode::SUCCESS)
    })
}
