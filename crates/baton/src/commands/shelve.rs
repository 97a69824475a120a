//! `baton shelve`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_api::ShelveRequest;
use baton_api::client::Write;

use super::acknowledge::unless_saved;
use crate::target::Target;
use crate::{block_on, print};

#[derive(clap::Args)]
pub struct Args {
    /// Its tag, as `baton alarms` shows it
    alarm: String,
    /// How long, such as 15m or 8h. 0 brings it back
    #[arg(long = "for", value_name = "TIME", value_parser = crate::durations::parse)]
    span: Duration,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { alarm, span, target }: Args) -> Result<ExitCode> {
    block_on(async {
        let line = target.connect().await?;
        let saved = if alarm.starts_with("SYS-") {
            let duration_ms = span.as_millis().try_into().unwrap_or(u64::MAX);
            let request = ShelveRequest { alarm: alarm.clone(), duration_ms };
            let key = baton_api::client::new_key();
            line.any(async |copy| copy.shelve(&request, &key).await).await?;
            true
        } else {
            let values = [(format!("{alarm}.SHELVE"), span.as_secs_f64() / 3_600.0)];
            line.write(&Write::new(&values)).await?.saved
        };
        let done = if span.is_zero() { "unshelved" } else { "shelved" };
        print::line(format!("{done} {alarm}{}", unless_saved(saved)))?;
        Ok(ExitCode::SUCCESS)
    })
}
