//! `baton act`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use baton_admin::client::{ActionRequest, ActionState, Error, LineClient};
use serde_json::json;

use crate::block_on;
use crate::print::Format;
use crate::target::Target;

/// Well past an action's deadline, by which its gateway has settled it one way or the other.
const PATIENCE: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
pub struct Args {
    /// An actuator that takes actions
    actuator: String,
    /// Where to move it, in percent of span
    value: f64,
    /// For how long
    #[arg(long, value_name = "MS")]
    duration_ms: u64,
    /// The action's name. The same name never runs twice [default: a new one]
    #[arg(long, value_parser = parse_id)]
    id: Option<String>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { actuator, value, duration_ms, id, target, format } = args;
    let action = ActionRequest { actuator, value, duration_ms };
    let id = id.unwrap_or_else(|| format!("act-{:016x}", fastrand::u64(..)));
    let state = block_on(async {
        let line = target.connect().await?;
        // Said first, so that whoever interrupts us can still ask again without a second dose.
        anstream::eprintln!("action {id}: to ask again, repeat this command with --id {id}");
        pursue(&line, &id, &action).await
    })?;

    let text = match state {
        ActionState::Done => format!("done: {} at {value}% for {duration_ms} ms", action.actuator),
        ActionState::Pending => "pending: its gateway has not said whether it ran".into(),
        ActionState::Expired => "expired: it reached no gateway in time, and will never run".into(),
        ActionState::Refused => "refused: the actuator is busy or interlocked; it never ran".into(),
        ActionState::Unknown => "unknown: it may have run, so check the process first".into(),
    };
    format.report(&json!({ "id": id, "state": state }), text)?;
    Ok(if state == ActionState::Done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn pursue(line: &LineClient, id: &str, action: &ActionRequest) -> Result<ActionState> {
    let started = Instant::now();
    loop {
        let answer = line.any(async |copy| copy.act(id, action).await).await;
        let out_of_time = started.elapsed() > PATIENCE;
        match answer {
            Ok(state) if state != ActionState::Pending || out_of_time => return Ok(state),
            Err(error) if error.downcast_ref().is_some_and(Error::is_final) => return Err(error),
            Err(error) if out_of_time => return Err(anyhow!("{id} may or may not run: {error:#}")),
            _ => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

/// The id becomes part of a URL, where other characters could turn it into another id.
fn parse_id(id: &str) -> Result<String, &'static str> {
    let plain = id.chars().all(|c| c.is_ascii_alphanumeric() || "-_.:".contains(c));
    let valid = plain && id.starts_with(|c: char| c.is_ascii_alphanumeric());
    valid.then(|| id.into()).ok_or("use letters and digits, with - _ . or : between them")
}
