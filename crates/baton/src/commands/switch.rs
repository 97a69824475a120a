//! `baton switch`.

use std::cell::Cell;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_admin::client::{CopyClient, Error, LineClient, Status};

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
        let status = switch(&line, &to).await?;
        // A repeat is answered with how things now stand.
        let is_spare = status.gateways.iter().any(|it| it.name == to && it.spare);
        ensure!(!is_spare, "{to} is the spare of its pair: see `baton status`");
        format.report(&status, format!("{to} writes for its pair on {}", line.name()))?;
        Ok(ExitCode::SUCCESS)
    })
}

/// A copy that is out of step with a majority refuses a key, but can switch. So it is asked
/// without one, unless an earlier request may have taken effect.
async fn switch(line: &LineClient, to: &str) -> Result<Status> {
    line.prefer_current_copy().await;
    let key = baton_os::random::number().to_string();
    let is_open =
        |answer: &Result<_, Error>| answer.as_ref().is_err_and(|it| !it.changed_nothing());
    let (needs_key, is_unrepeatable) = (Cell::new(false), Cell::new(false));
    let attempt = async |copy: &CopyClient| {
        if is_unrepeatable.get() {
            return Err(Error::unavailable(
                "not asked, since it would not know the order for a repeat",
            ));
        }
        let answer = copy.switch_once(to, &key).await;
        needs_key.update(|did| did || is_open(&answer));
        if needs_key.get() || !matches!(answer, Err(Error::Refused { status: 503, .. })) {
            return answer;
        }
        let answer = copy.switch(to).await;
        is_unrepeatable.set(is_open(&answer));
        answer
    };
    line.any(attempt).await
}
