//! `baton acknowledge`.

use std::process::ExitCode;

use anyhow::Result;

use crate::block_on;
use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Their tags, such as SYS-REDUNDANCY. For a process alarm, set its .ACKED to 1
    #[arg(required = true, value_name = "ALARM")]
    alarms: Vec<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { alarms, target, format }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let standing = line.any(async |copy| copy.acknowledge(&alarms).await).await?;
        format.report(&standing, format!("acknowledged {}", alarms.join(", ")))?;
        Ok(ExitCode::SUCCESS)
    })
}
