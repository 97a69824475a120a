//! `baton alarms`.

use std::cmp::Reverse;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::client::LineClient;
use baton_api::{Overview, Quality, SystemAlarm};
use baton_model::Priority;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use crate::block_on;
use crate::print::{self, BAD, DOUBTFUL, Format, styled};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

/// An alarm of the process or of the system.
#[derive(Serialize, Deserialize)]
pub struct Alarm {
    #[serde(default)]
    line: String,
    pub name: String,
    priority: Priority,
    state: String,
    text: String,
}

#[derive(Deserialize)]
struct OfProcess {
    quality: Quality,
    alarms: Vec<Alarm>,
}

impl Alarm {
    pub fn awaits_acknowledgement(&self) -> bool {
        ["unacknowledged", "returned"].contains(&&*self.state)
    }
}

pub fn run(Args { target, format }: Args) -> Result<ExitCode> {
    let ask = async |(_, target): (String, Target)| standing_on(&target.connect().await?).await;
    let answers = block_on(async { Ok(join_all(target.each_line()?.into_iter().map(ask)).await) })?;
    let errors =
        Vec::from_iter(answers.iter().filter_map(|it| Some(format!("{:#}", it.as_ref().err()?))));
    let mut alarms =
        Vec::from_iter(answers.into_iter().flatten().flat_map(|it| it.into_iter().flatten()));
    alarms.sort_by_key(|it| Reverse((it.awaits_acknowledgement(), it.priority)));
    let table = print::table("LINE\tPRIORITY\tSTATE\tTAG\tALARM", alarms.iter().map(row));
    let text = if alarms.is_empty() && errors.is_empty() { "No alarms.".into() } else { table };
    format.report(&serde_json::json!({ "alarms": alarms }), text)?;
    errors.iter().for_each(print::error);
    Ok(if errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The system's alarms, and the process's. A line without a majority has the most to say, so any copy will do then.
pub async fn standing_on(line: &LineClient) -> Result<[Vec<Alarm>; 2]> {
    _ = line.current_copy().await;
    let seen: Overview = line.any(async |copy| copy.get("/v1/overview").await).await?;
    let process = line.any(async |copy| copy.get::<OfProcess>("/v1/alarms").await).await.ok();
    if process.as_ref().is_none_or(|it| it.quality != Quality::Good) {
        print::warning(format!("the process alarms of {} are not known for sure", line.name()));
    }
    let of_system = |SystemAlarm { name, priority, text, acknowledged, .. }, state: &str| {
        let state = if acknowledged { "acknowledged" } else { state }.into();
        Alarm { line: line.name().into(), name, priority, state, text }
    };
    let standing = seen.system_alarms.into_iter().map(|it| of_system(it, "unacknowledged"));
    let returned = seen.returned_alarms.into_iter().map(|it| of_system(it, "returned"));
    let shelved = seen.shelved_alarms.into_iter().map(|it| of_system(it, "shelved"));
    let process =
        process.into_iter().flat_map(|it| it.alarms).filter(|it| it.state != "suppressed");
    Ok([
        standing.chain(returned).chain(shelved).collect(),
        process.map(|it| Alarm { line: line.name().into(), ..it }).collect(),
    ])
}

fn row(Alarm { line, name, priority, state, text }: &Alarm) -> String {
    let priority = match priority {
        Priority::High => styled(BAD, "high"),
        Priority::Medium => styled(DOUBTFUL, "medium"),
        Priority::Low => "low".into(),
    };
    format!("{line}\t{priority}\t{state}\t{name}\t{}", text.replace(char::is_control, " "))
}
