//! The bodies of the calls about the past, and of those by which a history is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Kind, Quality};

/// The content type of the bodies that are not JSON.
pub const BYTES: &str = "application/octet-stream";

/// A question about the past.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HistoryRequest {
    /// The names of the points.
    #[schema(example = json!(["R01-FT101"]))]
    pub points: Vec<String>,
    /// The first moment, in Unix time.
    #[schema(format = "uint64")]
    pub from_ms: u64,
    /// The last.
    #[schema(format = "uint64")]
    pub to_ms: u64,
    /// The most samples to give of each point.
    #[schema(format = "uint64", minimum = 1)]
    pub max_samples: Option<u64>,
}

/// Unix time in milliseconds, the value if there was one, and its quality.
pub type HistorySample = (u64, Option<f64>, Quality);

/// Unix time in milliseconds, and a point's unit from then on, if that was recorded.
pub type HistoryUnit = (u64, Option<String>);

/// Unix time in milliseconds, and the names of a point's values from then on.
pub type HistoryStates = (u64, BTreeMap<i32, String>);

/// Begins the names of a point's values, where they stand in place of its unit.
const STATES: char = '\0';

/// What points read in the past.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// For each point its samples, oldest first: `[ms, value, quality]`.
    #[schema(value_type = BTreeMap<String, Vec<Vec<serde_json::Value>>>)]
    pub points: BTreeMap<String, Vec<HistorySample>>,
    /// Present if there were more seconds than samples may be given, so that only the notable ones are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub thinned: bool,
    /// Present if seconds are missing that a damaged file, or a history that does not answer, may have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
    /// For each point that had a unit, which it was from each moment on: `[ms, unit]`. It is null where none was recorded.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<Vec<serde_json::Value>>>)]
    pub units: BTreeMap<String, Vec<HistoryUnit>>,
    /// For each point whose values were codes, their names from each moment on: `[ms, {value: name}]`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Vec<Vec<serde_json::Value>>>)]
    pub states: BTreeMap<String, Vec<HistoryStates>>,
    /// The clock of this history's machine, in Unix time, if no point was asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = "uint64")]
    pub clock_ms: Option<u64>,
}

/// A request for a [`Feed`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedRequest {
    /// The `number` of the last feed that the history took.
    pub after: Option<u64>,
}

/// What has changed since a history last asked. It travels in postcard's format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Feed {
    /// To be quoted in the next request.
    pub number: u64,
    /// The newest epoch that the copy knows.
    pub epoch: u64,
    /// The number of the revision that it runs.
    pub revision: u64,
    /// Every point, if this feed does not continue the last. Then all of them have changed.
    pub points: Option<Vec<FeedPoint>>,
    /// Places in that list, with what a display would now show. Some may be no news.
    pub changes: Vec<(u32, Option<f64>, Quality)>,
    /// What the clock of each other copy that it hears says now, in Unix time.
    pub clocks_ms: Vec<u64>,
}

/// What a history must know of a point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedPoint {
    /// Its tag.
    pub name: String,
    /// Who gives it values.
    pub kind: Kind,
    /// The width of its span.
    pub span: f64,
    /// Its unit, or [the names of its values](Self::unit_for). The units follow the rest of a feed, and release 0.2.0 neither sends nor reads them.
    #[serde(skip)]
    pub unit: Option<String>,
}

impl FeedPoint {
    /// Names say what a number means, as a unit does, so a history keeps them in its place.
    pub fn unit_for(states: &BTreeMap<i32, String>) -> String {
        format!("{STATES}{}", serde_json::json!(states))
    }

    /// The reverse, unless this is a true unit.
    pub fn states_in(unit: &str) -> Option<BTreeMap<i32, String>> {
        serde_json::from_str(unit.strip_prefix(STATES)?).ok()
    }
}

impl Feed {
    /// As it is sent.
    pub fn to_bytes(&self) -> Vec<u8> {
        let units = Vec::from_iter(self.points.iter().flatten().map(|point| &point.unit));
        postcard::to_stdvec(&(self, units)).expect("it is plain data")
    }

    /// As it was sent, if these bytes are one.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut feed, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        let units = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
        for (point, unit) in feed.points.iter_mut().flatten().zip(units) {
            point.unit = unit;
        }
        Some(feed)
    }
}

/// What one history asks of another: whatever that one saw better, within these seconds of Unix time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MendRequest {
    /// The first second.
    pub from: u32,
    /// The one after the last.
    pub until: u32,
    /// What the asker has, in order.
    pub known: Vec<Run>,
    /// Only these, which are sorted. If absent, all.
    pub points: Option<Vec<String>>,
}

/// Seconds that were all recorded, and equally well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    /// The first, in Unix time.
    pub from: u32,
    /// The one after the last.
    pub until: u32,
    /// One more than the percentage of the points that were current. A copy that is cut off has few.
    pub grade: u8,
}

impl Run {
    /// Whether each has some seconds, and follows the one before.
    pub fn are_in_order(runs: &[Self]) -> bool {
        runs.iter().all(|run| run.from < run.until)
            && runs.windows(2).all(|pair| pair[0].until <= pair[1].from)
    }
}
