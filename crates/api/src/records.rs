//! The bodies of the calls about a line's records: who changed what, and what else happened.

use std::collections::BTreeMap;
use std::net::IpAddr;

use baton_model::Priority;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Role;

/// The most records in one answer.
pub const MAX_RECORDS: usize = 1_000;

/// Which records to list. Each field that is given narrows the list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecordsRequest {
    /// The first moment, in Unix time.
    pub from_ms: Option<u64>,
    /// The last.
    pub to_ms: Option<u64>,
    /// Only these kinds.
    pub kinds: Vec<RecordKind>,
    /// Only what the token of this name asked for.
    pub who: Option<String>,
    /// Only the tags that begin with this. Of a write, only those points are given.
    pub tag: Option<String>,
    /// The most to give: 100 if absent.
    #[schema(minimum = 1, maximum = 1_000)]
    pub limit: Option<usize>,
    /// The `next` of the last answer, to go on from there.
    pub before: Option<String>,
}

/// Some of a line's records.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Records {
    /// Newest first.
    pub records: Vec<Record>,
    /// What to give as `before` for older ones, if there may be any.
    pub next: Option<String>,
    /// Whether this copy may lack some that others have: it is still fetching them, or hears no other copy.
    pub incomplete: bool,
    /// For each of their points that stands for a mode or a state, the names that its values have now.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, String>>)]
    pub states: BTreeMap<String, baton_model::States>,
}

/// Something that a client asked for, or that happened on the line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    /// Its name, which is the same at every copy. Ids sort bytewise, oldest first.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub id: String,
    /// When, by the clock of its copy.
    pub unix_ms: u64,
    /// The copy that was asked, or that saw it first.
    pub copy: String,
    /// What sort of thing it is.
    pub kind: RecordKind,
    /// The name of the client's token, or a revision's author.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub who: Option<String>,
    /// That token's role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    /// The client's address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub from: Option<IpAddr>,
    /// What came of the client's request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<Outcome>,
    /// The version that a write was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// A write's points.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub points: BTreeMap<String, Changed>,
    /// The alarm, actuator or node that it is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
    /// An alarm's priority: `low`, `medium` or `high`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub priority: Option<Priority>,
    /// What happened, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// Names something that every copy sees, so that it is listed once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event: Option<String>,
}

/// One point of a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Changed {
    /// What the copy showed when the write came, if it showed anything.
    pub was: Option<f64>,
    /// What the client asked for.
    pub value: f64,
}

/// What a record is about.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    clap::ValueEnum,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum RecordKind {
    /// A client wrote points
    #[default]
    Write,
    /// A client asked for a one-shot action, or how it went
    Action,
    /// A client acknowledged a system alarm
    Acknowledgement,
    /// A client made or released a force or a bypass, or one ended
    Force,
    /// A client asked to move the line
    Handover,
    /// A client asked a gateway to write in place of its partner
    Switch,
    /// A client offered a revision
    Apply,
    /// A client brought the arbiter's token or pass
    Arbiter,
    /// A client asked for more than its role allows
    Forbidden,
    /// A process alarm changed its state
    Alarm,
    /// A system alarm was raised, or cleared
    SystemAlarm,
    /// A copy began to drive the line
    Takeover,
    /// The line took up a revision
    Revision,
    /// A copy could not keep some records
    Lost,
}

/// What came of a request.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    /// A majority has it on disk.
    Saved,
    /// It is in effect at a survivor.
    Unsaved,
    /// The client was told where its action stands, which the text gives.
    Answered,
    /// It was done.
    Done,
    /// Nothing has changed.
    Refused,
    /// It may have taken effect: no majority answered, or the client hung up.
    Unknown,
}

impl Record {
    /// One about `tag`, which has yet to be given its time and its copy.
    pub fn about(kind: RecordKind, tag: impl Into<String>, text: impl Into<String>) -> Self {
        Self { kind, tag: Some(tag.into()), text: Some(text.into()), ..Self::default() }
    }

    /// The same, about the line as a whole.
    pub fn saying(kind: RecordKind, text: impl Into<String>) -> Self {
        Self { kind, text: Some(text.into()), ..Self::default() }
    }
}

/// System alarms to acknowledge, for everyone.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcknowledgeRequest {
    /// Their tags, which begin with `SYS-`.
    #[schema(min_items = 1)]
    pub alarms: Vec<String>,
}
