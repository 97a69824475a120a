//! The line's records: who changed what, with its alarms, takeovers and revisions.

use std::collections::{BTreeMap, BTreeSet};

use baton_control::AlarmState;
use baton_model::Priority;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Clocks that differ by no more agree. A record from further in the future was dated by a fast one.
pub const CLOCKS_AGREE_MS: u64 = 2_000;

/// What a record is of. Disks hold these by number, so a new one goes last.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RecordKind {
    /// A client's write.
    Write,
    /// A one-shot action.
    Action,
    /// A force or a bypass, or its end.
    Force,
    /// A change of an alarm's state.
    Alarm,
    /// Somebody has acknowledged an alarm.
    Acknowledgement,
    /// A copy has begun to drive.
    Takeover,
    /// The line has been given a revision.
    Revision,
    /// A handover, a pair's switch, or the arbiter's token.
    Order,
    /// Somebody has shelved a system alarm, or brought it back.
    Shelving,
    /// Records before this one have been lost.
    Gap,
    /// An engineer has changed a recipe's formula.
    Formula,
}

/// One thing that happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Record {
    /// When, since 1970, by the clock of the copy that made the record.
    pub unix_ms: u64,
    /// The series in which it is numbered.
    pub series: String,
    /// With that and its time, this names it at every copy.
    pub number: u64,
    /// What it is of.
    pub kind: RecordKind,
    /// The name of the token that asked for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub who: Option<String>,
    /// That client's address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// The tag or the node that it concerns. A write has `points` instead.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub subject: String,
    /// What happened, in words.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub text: String,
    /// An alarm's: `low`, `medium` or `high`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub priority: Option<Priority>,
    /// The change of a process alarm, or of a motor's trip.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alarm: Option<AlarmDetail>,
    /// What a write changed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub points: BTreeMap<String, Changed>,
    /// How many more points it wrote than are listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub more: Option<usize>,
    /// The version that it gave them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}

/// What the holder saw when an alarm changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AlarmDetail {
    /// The state that it entered.
    pub state: AlarmState,
    /// The value of the point that it watches, if that was good. An expression has only `words`.
    pub value: Option<f32>,
    /// That point's unit at the time.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub unit: String,
    /// The name of that value, or whether the expression was true.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub words: Option<String>,
    /// Whether a point that it watches was forced.
    pub forced: bool,
    /// Whether a copy found it so as it began to drive. The change itself may be earlier.
    pub found: bool,
    /// For a raising: the index of an entry of the log that was saved before it. No earlier acknowledgement counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_entry: Option<u64>,
}

/// One point of a write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Changed {
    /// The value that it replaced.
    pub was: f64,
    /// The new one.
    pub value: f64,
    /// The unit of both, at the time.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub unit: String,
    /// Both by their names, if they have any: `auto → manual`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub words: Option<String>,
}

/// Which records to list. They must meet every field that is given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RecordQuery {
    /// Its subject, or one of its points, begins with this, in either case.
    pub prefix: String,
    /// It was asked for by the token of this name.
    pub who: Option<String>,
    /// It is of one of these.
    pub kinds: Vec<RecordKind>,
    /// It is from this Unix time or later.
    pub from_ms: Option<i64>,
    /// It is from this one or earlier.
    pub to_ms: Option<i64>,
    /// Whether to list the last few hundred writes of programs too.
    pub bulk: bool,
    /// The newest so many: 100 if absent.
    #[schema(minimum = 1, maximum = 2000)]
    pub limit: Option<usize>,
}

/// What one copy has of the records.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Records {
    /// Newest first.
    pub records: Vec<Record>,
    /// Whether some may be missing, since the copy is cut off, is still fetching them, or cannot use its disk.
    pub incomplete: bool,
    /// Whether the `limit` has left out earlier ones. For those, ask again with the last one's time as `to_ms`.
    #[serde(default)]
    pub truncated: bool,
    /// If programs' writes were asked for, and some in that time have been dropped: the time of the oldest that is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bulk_from_ms: Option<u64>,
}

impl RecordQuery {
    /// The most records in one answer.
    pub const MOST: usize = 2_000;

    /// How many it asks for.
    pub fn count(&self) -> usize {
        self.limit.unwrap_or(100)
    }

    /// Whether a record is one of those.
    pub fn admits(&self, record: &Record) -> bool {
        let mut tags = record.points.keys().chain([&record.subject]);
        tags.any(|tag| {
            tag.get(..self.prefix.len()).is_some_and(|it| it.eq_ignore_ascii_case(&self.prefix))
        }) && (self.who.is_none() || self.who == record.who)
            && (self.kinds.is_empty() || self.kinds.contains(&record.kind))
            && self.spans(record.unix_ms)
    }

    /// Whether one of this time can be.
    pub fn spans(&self, unix_ms: u64) -> bool {
        (self.from_ms.unwrap_or(0)..=self.to_ms.unwrap_or(i64::MAX)).contains(&(unix_ms as i64))
    }

    /// The newest of several answers, each once. Of two in one place, the earlier answer's counts.
    ///
    /// Each answer keeps its order, since its copy knows when a misdated record came. Where they differ, or
    /// only an incomplete answer has it, it goes last.
    pub fn merge(&self, answers: &[Records], now_ms: u64) -> Records {
        let places =
            Vec::from_iter(answers.iter().map(|answer| {
                BTreeMap::from_iter(answer.records.iter().map(|it| (it.place(), it)))
            }));
        let mut rests = Vec::from_iter(answers.iter().map(|it| (&it.records[..], it.incomplete)));
        let (mut merged, mut taken) = (Vec::new(), BTreeSet::new());
        while merged.len() < self.count() {
            let is_past = |it: &Record| it.unix_ms <= now_ms + CLOCKS_AGREE_MS;
            let past_is_due = rests.iter().any(|it| !it.1 && it.0.first().is_some_and(is_past));
            let heads = rests.iter().filter_map(|&(rest, incomplete)| {
                let place = rest.first()?.place();
                let is_next = rests.iter().zip(&places).all(|(other, has)| {
                    other.1 || !has.contains_key(&place) || other.0[0].place() == place
                });
                Some((is_next, is_past(&rest[0]) || !(incomplete || past_is_due), place))
            });
            let Some((.., place)) = heads.max() else { break };
            merged.extend(places.iter().find_map(|it| it.get(&place).copied().cloned()));
            taken.insert(place);
            for (rest, _) in &mut rests {
                *rest = &rest[rest.iter().take_while(|it| taken.contains(&it.place())).count()..];
            }
        }
        let has_more = rests.iter().any(|(rest, _)| !rest.is_empty());
        Records {
            records: merged,
            incomplete: answers.iter().all(|answer| answer.incomplete),
            truncated: has_more || answers.iter().any(|answer| answer.truncated),
            bulk_from_ms: answers.iter().filter_map(|answer| answer.bulk_from_ms).min(),
        }
    }
}

impl Record {
    /// It names the record, and gives its place in the list unless it is from the future.
    pub fn place(&self) -> (u64, &str, u64) {
        (self.unix_ms, &self.series, self.number)
    }
}
