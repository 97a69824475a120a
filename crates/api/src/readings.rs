//! The bodies that read, watch and write points.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::State;

pub use baton_points::MAX_BATCH;

/// A read.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    /// The names of the points.
    #[schema(example = json!(["R01-RCP001", "R01-FT101"]))]
    pub points: Vec<String>,
    /// Whether to ask a majority first, so that no write that is saved by now can be missing.
    #[serde(default)]
    pub confirm: bool,
}

/// The answer to a read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Readings {
    /// The state of the copy that answered.
    pub state: State,
    /// The points asked for, by name.
    pub points: BTreeMap<String, Reading>,
    /// The revision whose catalog describes them.
    #[serde(default)]
    pub revision: u64,
}

/// One event of a watch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WatchEvent {
    /// The state of the copy that sent it.
    pub state: State,
    /// The points whose value or quality has changed, by name.
    pub points: BTreeMap<String, Reading>,
    /// The revision whose catalog describes them.
    #[serde(default)]
    pub revision: u64,
    /// How long after the watch's first event it was sent. If more time has passed at the client, it is that far behind.
    pub sent_ms: u64,
}

/// One point's value.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    /// The value, if this copy can vouch for one. At one copy it never goes backward.
    pub value: Option<f64>,
    /// Its place in the fixed order. A point's versions sort bytewise. An actuator has none.
    pub version: Option<String>,
    /// How far the value can be trusted.
    pub quality: Quality,
    /// How old it is.
    pub age_ms: Option<u64>,
    /// Something newer that a survivor has, and that no majority is known to have saved. Its write is shown whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved: Option<f64>,
    /// What control uses instead, such as a listed override. The rest of its write may be missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_use: Option<f64>,
    /// In place of `value`, something that may be older than what this copy showed before it restarted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_known: Option<f64>,
    /// What control reads in place of a forced sensor's `value`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forced: Option<f64>,
}

impl Reading {
    /// The newest that the copy has, which is what a display shows beside the `quality`.
    pub fn latest(&self) -> Option<f64> {
        self.forced.or(self.beyond_saved()).or(self.value).or(self.last_known)
    }

    /// What control uses in place of a written point's `value`.
    pub fn beyond_saved(&self) -> Option<f64> {
        self.in_use.or(self.unsaved)
    }
}

impl From<baton_points::Reading> for Reading {
    fn from(reading: baton_points::Reading) -> Self {
        Self {
            value: reading.value,
            version: reading.version.map(|version| version.to_string()),
            quality: reading.quality.into(),
            age_ms: reading.age.map(|age| age.as_millis() as u64),
            unsaved: reading.unsaved,
            in_use: reading.in_use,
            last_known: reading.last_known,
            forced: reading.forced,
        }
    }
}

impl From<baton_points::Quality> for Quality {
    fn from(quality: baton_points::Quality) -> Self {
        match quality {
            baton_points::Quality::Good => Quality::Good,
            baton_points::Quality::Unconfirmed => Quality::Unconfirmed,
            baton_points::Quality::Forced => Quality::Forced,
            baton_points::Quality::Stale => Quality::Stale,
            baton_points::Quality::Unsaved => Quality::Unsaved,
            baton_points::Quality::Bad => Quality::Bad,
        }
    }
}

/// How far a value can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Quality {
    /// It is current.
    Good,
    /// There is no value yet, or the sensor has failed.
    Bad,
    /// This copy is cut off from its source, so there may be a newer one.
    Stale,
    /// This copy is provisional or a survivor, and may lack a saved write.
    Unconfirmed,
    /// Control uses what is in `in_use` or `unsaved`, which no majority has saved.
    Unsaved,
    /// A force or a bypass stands on it, or on its block.
    Forced,
}

/// A write, which becomes visible whole.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteRequest {
    /// The new values, by name.
    #[schema(example = json!({"R01-RCP001": 42}), value_type = BTreeMap<String, f64>)]
    pub points: crate::NamedValues,
    /// Nothing changes unless each of these written points, 5,000 at most, is at that version. `null` is for one with no value yet.
    #[schema(example = json!({}))]
    #[serde(rename = "if", default, deserialize_with = "baton_model::strict::distinct_keys")]
    pub conditions: BTreeMap<String, Option<String>>,
    /// Nothing changes unless each of these points takes its new value in this unit, or, if it has none, by this name.
    #[schema(example = json!({}))]
    #[serde(
        rename = "as",
        default,
        deserialize_with = "baton_model::strict::distinct_keys",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    pub meanings: BTreeMap<String, String>,
}

/// What a [write](WriteRequest::meanings) says of a value, for a point with this unit and these states.
pub fn meaning_of<'a>(value: f64, unit: &'a str, states: &'a BTreeMap<i32, String>) -> &'a str {
    states.get(&(value as i32)).filter(|_| unit.is_empty()).map_or(unit, String::as_str)
}

/// The answer to a write.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Written {
    /// Whether a majority has it on disk. Only a survivor says no.
    pub saved: bool,
    /// The version that each point got.
    pub versions: BTreeMap<String, String>,
    /// An earlier request had this key. This one changed nothing, and the answer is that one's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
}
