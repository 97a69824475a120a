//! `baton act`.

use std::cell::Cell;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use baton_admin::client::{
    ActionAnswer, ActionRequest, ActionState, CopyClient, Error, LineClient,
};
use baton_model::Cut;
use serde_json::json;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

/// Well past an action's deadline, by which its gateway has settled it one way or the other.
const PATIENCE: Duration = Duration::from_secs(12);
/// An action that every copy refuses for certain is tried through a takeover or a gateway's start, and no longer.
const PATIENCE_WITH_REFUSALS: Duration = Duration::from_millis(2500);
/// The bounds of the pause before asking again.
const SOONEST: Duration = Duration::from_millis(100);
const LATEST: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// An actuator that takes actions
    actuator: String,
    /// Where to move it, in percent of span
    #[arg(value_parser = super::batch::number)]
    value: f64,
    /// For how long
    #[arg(long, value_name = "MS")]
    duration_ms: u64,
    /// The action's name. The same name never runs twice [default: a new one]
    #[arg(long, value_parser = parse_id)]
    id: Option<String>,
    /// Run it even if the line, after a reseed, cannot tell whether this id has been used
    #[arg(long, requires = "id")]
    fresh: bool,
    /// Return when it has ended, not when it has begun
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { actuator, value, duration_ms, id, fresh, wait, target, format } = args;
    let action = ActionRequest { actuator, value, duration_ms, fresh: fresh || id.is_none() };
    let may_be_used = id.is_some();
    let id = id.unwrap_or_else(|| format!("act-{:016x}", fastrand::u64(..)));
    let answer = block_on(async {
        let line = target.connect().await?;
        // Said first, so that whoever interrupts us can still ask again without a second dose.
        print::remark(format!("action {id}: to ask again, repeat this command with --id {id}"));
        pursue(&line, &id, &action, wait, may_be_used).await
    })?;

    let mut report = json!(answer);
    report["id"] = id.into();
    format.report(&report, describe(answer, &action))?;
    let is_well = answer.state == ActionState::Done && !(wait && answer.running);
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn describe(answer: ActionAnswer, action: &ActionRequest) -> String {
    let ActionRequest { actuator, value, duration_ms, .. } = action;
    match answer.state {
        ActionState::Done if answer.running => format!(
            "started: {actuator} at {value}%, and its gateway has not yet said how it ended; \
             ask again, or use --wait"
        ),
        ActionState::Done if answer.repeat => {
            format!(
                "done when this id was first given: {actuator} at {value}% for {duration_ms} ms"
            )
        }
        ActionState::Done => format!("done: {actuator} at {value}% for {duration_ms} ms"),
        ActionState::Cut => {
            let ran_ms = answer.ran_ms.unwrap_or_default();
            let why = answer.why.map_or("it ended early", explain);
            format!("cut: {actuator} at {value}% for {ran_ms} ms of {duration_ms}: {why}")
        }
        ActionState::Pending => "pending: its gateway has not said whether it ran".into(),
        ActionState::Expired => "expired: it reached no gateway in time, and will never run".into(),
        ActionState::Refused => "refused: the actuator is busy or interlocked; it never ran".into(),
        ActionState::Unknown => "unknown: it may have run, so check the process first".into(),
    }
}

fn explain(cut: Cut) -> &'static str {
    match cut {
        Cut::Interlock => "an interlock ended it",
        Cut::SafeState => "commands stopped, and the outputs went to their safe state",
        Cut::DeviceLost => "its device was lost, so check the process for how much went in",
        Cut::Revision => "a revision changed its actuator",
        Cut::Switch => "its gateway's partner took over, so check the process for how much went in",
        Cut::Late => "it was ended late, so check the process for how much went in",
        Cut::ClocksDisagree => {
            "the nodes' clocks disagree on its time, so check the process for how much went in"
        }
        Cut::GatewayRestart => "its gateway stopped, so check the process for how much went in",
    }
}

async fn pursue(
    line: &LineClient,
    id: &str,
    action: &ActionRequest,
    to_its_end: bool,
    may_be_used: bool,
) -> Result<ActionAnswer> {
    let started = Instant::now();
    let patience =
        PATIENCE + Duration::from_millis(if to_its_end { action.duration_ms } else { 0 });
    let is_open = |answer: &ActionAnswer| {
        answer.state == ActionState::Pending || to_its_end && answer.running
    };
    // Only our first answer says whether somebody gave the id before us, unless a request of ours was lost.
    let (was_lost, mut was_given) = (Cell::new(false), None);
    // Its refusal lasts until a person has brought a majority back.
    let met_survivor = Cell::new(false);
    loop {
        let ask = async |copy: &CopyClient| {
            let answer = copy.act(id, action).await;
            was_lost.set(was_lost.get() || answer.as_ref().is_err_and(|it| !it.changed_nothing()));
            met_survivor.set(met_survivor.get() || answer.as_ref().is_err_and(is_a_survivors));
            answer
        };
        let answer = line.any(ask).await.map(|answer| {
            if was_given.is_none() && answer.repeat && was_lost.get() && may_be_used {
                print::warning(format!(
                    "a request got no answer, so the line cannot tell whether {id} had been used before"
                ));
            }
            ActionAnswer { repeat: *was_given.get_or_insert(answer.repeat && !was_lost.get()), ..answer }
        });
        let out_of_time = started.elapsed() > patience;
        let is_in_doubt = was_lost.get() || was_given.is_some();
        let is_final = met_survivor.get()
            || answer.as_ref().is_err_and(|it| it.downcast_ref().is_some_and(Error::is_final));
        match answer {
            Ok(answer) if !is_open(&answer) || out_of_time => return Ok(answer),
            Err(error) if is_in_doubt && (is_final || out_of_time) => {
                return Err(anyhow!("{id} may or may not run: {error:#}"));
            }
            Err(error) if is_final => return Err(error),
            Err(error) if !is_in_doubt && started.elapsed() > PATIENCE_WITH_REFUSALS => {
                return Err(anyhow!("this command has started nothing: {error:#}"));
            }
            // Each request is a line in the copy's record of changes, so a long wait asks less often.
            _ => tokio::time::sleep((started.elapsed() / 10).clamp(SOONEST, LATEST)).await,
        }
    }
}

fn is_a_survivors(refusal: &Error) -> bool {
    refusal.is_for(baton_api::Reason::Survivor)
}

/// The id becomes part of a URL, where other characters could turn it into another id.
fn parse_id(id: &str) -> Result<String, &'static str> {
    let plain = id.chars().all(|c| c.is_ascii_alphanumeric() || "-_.:".contains(c));
    let valid = plain && id.starts_with(|c: char| c.is_ascii_alphanumeric());
    valid.then(|| id.into()).ok_or("use letters and digits, with - _ . or : between them")
}
