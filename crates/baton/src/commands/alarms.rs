//! `baton alarms`.

use std::cmp::Reverse;
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::client::LineClient;
use baton_api::{Overview, Quality, SystemAlarm, UnitAtWork};
use baton_model::Priority;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::batch::shift;
use crate::block_on;
use crate::many_lines::{self, Answers};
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

/// What awaits an operator on one line.
pub struct Standing {
    /// The system's, and the process's.
    pub alarms: [Vec<Alarm>; 2],
    units: Vec<UnitAtWork>,
}

pub fn run(Args { target, format }: Args) -> Result<ExitCode> {
    let is_one_line = !target.means_several()?;
    let text = |all: &Answers<Standing>| {
        let text = match &by_urgency(all)[..] {
            [] if is_one_line => "No alarms.".into(),
            [] => format!("No alarms on {}.", many_lines::names(all)),
            alarms => {
                print::table("LINE\tPRIORITY\tSTATE\tTAG\tALARM", alarms.iter().copied().map(row))
            }
        };
        shift::with_questions(text, &questions(all))
    };
    let object =
        |all: &Answers<Standing>| json!({ "alarms": by_urgency(all), "questions": questions(all) });
    block_on(many_lines::report_as(&target, format, standing_on, text, object))
}

fn by_urgency(all: &Answers<Standing>) -> Vec<&Alarm> {
    let mut alarms = Vec::from_iter(all.values().flat_map(|it| it.alarms.iter().flatten()));
    alarms.sort_by_key(|it| Reverse((it.awaits_acknowledgement(), it.priority)));
    alarms
}

fn questions(all: &Answers<Standing>) -> Vec<shift::Waiting> {
    shift::questions(all.iter().map(|(name, it)| (name, it.units.clone())))
}

/// A line without a majority has the most to say, so any copy will do then.
pub async fn standing_on(line: &LineClient) -> Result<Standing> {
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
    let alarms = [
        standing.chain(returned).chain(shelved).collect(),
        process.map(|it| Alarm { line: line.name().into(), ..it }).collect(),
    ];
    Ok(Standing { alarms, units: seen.units.unwrap_or_default() })
}

fn row(Alarm { line, name, priority, state, text }: &Alarm) -> String {
    let priority = match priority {
        Priority::High => styled(BAD, "high"),
        Priority::Medium => styled(DOUBTFUL, "medium"),
        Priority::Low => "low".into(),
    };
    format!("{line}\t{priority}\t{state}\t{name}\t{}", text.replace(char::is_control, " "))
}
