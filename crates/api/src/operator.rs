//! The bodies of the calls that show a line to its operators.

use std::collections::BTreeMap;

use baton_control::panel::{AlarmRow, LoopPlate, MotorPlate};
use baton_model::Priority;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Quality, Record, State, Status};

/// Where every line of a plant answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Directory {
    /// For each line, the root of each copy's API, by name.
    pub lines: BTreeMap<String, BTreeMap<String, String>>,
    /// For each of those roots whose copy is on a second network, its root there.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub second_roots: BTreeMap<String, String>,
}

/// What to watch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WatchRequest {
    /// The names of the points.
    pub points: Vec<String>,
    /// How often to look: 200 if absent. It is rounded up to 100 ms, and to 20 ms a thousand points.
    #[schema(maximum = 10_000)]
    pub every_ms: Option<u64>,
}

/// A whole line, as one copy sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// What the copy says of itself.
    pub status: Status,
    /// The state of each copy that it hears, itself included.
    pub copies: BTreeMap<String, State>,
    /// How many more copies may fail before the majority is gone. Below zero, it is gone.
    pub spare: i64,
    /// The share of the points that it has fetched, from 0 to 1, while it catches up.
    pub fetched: Option<f64>,
    /// The newest holder that a gateway has told it of.
    pub latest: Option<Tenure>,
    /// What has failed in the controller or in the field, and the forces, the most urgent first.
    pub system_alarms: Vec<SystemAlarm>,
    /// Those of high priority that are over, and that nobody has acknowledged.
    #[serde(default)]
    pub returned_alarms: Vec<SystemAlarm>,
    /// Those that an operator has set aside. They are in neither of those lists.
    #[serde(default)]
    pub shelved_alarms: Vec<SystemAlarm>,
    /// How many process alarms stand, unless the copy is catching up.
    pub process_alarms: Option<AlarmCount>,
    /// How far that count can be trusted, as the `quality` of `/v1/alarms` says.
    pub alarm_quality: Option<Quality>,
    /// The newest version of `.ACTIVE` among those that are active and unacknowledged. Each raising brings a higher one.
    #[serde(default)]
    pub latest_raising: Option<String>,
}

/// One holder's time at the head of the line, as the gateways saw it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tenure {
    /// Its epoch.
    pub epoch: u64,
    /// The copy.
    pub holder: String,
    /// The holder before it, if a gateway remembers one. After a gateway's restart that is the same copy.
    pub follows: Option<String>,
    /// Why it took the line: `vacant`, `holder_failed`, `gateways_lost`, `handover`,
    /// `majority_returned`, `outranked` or `token`.
    pub cause: String,
    /// How long ago its first command was obeyed.
    pub began_ms_ago: u64,
    /// How long ago its last was, if it drives no more.
    pub ended_ms_ago: Option<u64>,
    /// At each gateway that saw both, the time from its predecessor's last command to its first.
    /// A gap of one cycle means that none was lost.
    pub gaps_ms: BTreeMap<String, f64>,
}

/// An alarm that nobody has to configure.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SystemAlarm {
    /// Its tag, which begins with `SYS-`.
    pub name: String,
    /// `low`, `medium` or `high`.
    #[schema(value_type = String)]
    pub priority: Priority,
    /// What is wrong.
    pub text: String,
    /// What an operator can do about it.
    pub remedy: String,
    /// When it was raised, since 1970, once that has been saved.
    pub raised_unix_ms: Option<u64>,
    /// Whether somebody has acknowledged it.
    #[serde(default)]
    pub acknowledged: bool,
    /// Whether it may be shelved.
    #[serde(default)]
    pub shelvable: bool,
    /// When it comes back, since 1970, if it is shelved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelved_until_unix_ms: Option<u64>,
}

/// An alarm that a copy raises about itself, as it tells the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ailment {
    /// Its tag, after `SYS-`.
    pub name: String,
    /// How urgent it is.
    pub priority: Priority,
    /// What is wrong.
    pub text: String,
    /// What an operator can do about it.
    pub remedy: String,
}

/// A system alarm to set aside.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShelveRequest {
    /// Its tag.
    pub alarm: String,
    /// For how long. 0 brings it back.
    #[schema(maximum = 86_400_000)]
    pub duration_ms: u64,
}

/// System alarms to acknowledge.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcknowledgeRequest {
    /// Their tags.
    pub alarms: Vec<String>,
}

/// The process alarms that are active or unacknowledged and not set aside, and those that are shelved.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AlarmCount {
    /// Of high priority.
    pub high: usize,
    /// Of medium priority.
    pub medium: usize,
    /// Of low priority.
    pub low: usize,
    /// How many of them nobody has acknowledged.
    pub unacknowledged: usize,
    /// How many others are shelved.
    pub shelved: usize,
}

/// The process alarms.
#[derive(Debug, Serialize, ToSchema)]
pub struct Alarms<'a> {
    /// `good`, `unconfirmed` or `stale`. Unless it is `good`, an alarm may be missing.
    pub quality: Quality,
    /// Those that are not normal: by state, and then the most urgent first.
    pub alarms: Vec<AlarmRow<'a>>,
    /// The latest changes of state, newest first.
    pub journal: Vec<JournalRow>,
    /// The same for the system's alarms.
    pub system_journal: Vec<Record>,
}

/// An entry of the alarm journal, which is a view of the records.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct JournalRow {
    /// Its record's number: one more than the highest that its holder knew of.
    pub sequence: u64,
    /// The time of its cycle, since 1970.
    pub unix_ms: Option<u64>,
    /// The alarm's tag.
    pub name: String,
    /// What the alarm told the operator.
    pub text: String,
    /// How urgent it was.
    #[schema(value_type = String)]
    pub priority: baton_model::Priority,
    /// What the holder saw.
    #[serde(flatten)]
    pub change: crate::AlarmDetail,
}

/// Faceplates. Each field names the point to write or to watch.
#[derive(Debug, Serialize, ToSchema)]
pub struct Faceplates<'a> {
    /// Of control loops.
    pub loops: Vec<LoopPlate<'a>>,
    /// Of motors and on/off valves.
    pub motors: Vec<MotorPlate<'a>>,
}
