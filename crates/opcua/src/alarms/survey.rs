//! Asks the copy how its alarms stand.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::client::{CopyClient, Error};
use baton_api::{Reading, SystemAlarm};
use baton_model::Priority;
use opcua::types::{DateTime, StatusCode};
use serde::Deserialize;

use super::event::{Condition, State, hash};
use crate::values::{self, Shown};

pub const ACKNOWLEDGED: &str = ".ACKED";
/// The points in which a process alarm's state is kept.
const STATE_POINTS: [&str; 3] = [".ACTIVE", ACKNOWLEDGED, ".SHELVE"];
const ACTIVE: f64 = 1.0;
const SUPPRESSED: f64 = 2.0;
/// A system alarm whose age says that it began this much later than we knew was raised again.
const CLOCK_SLACK: Duration = Duration::from_secs(2);

/// By tag.
pub type Conditions = BTreeMap<String, Condition>;

/// What we need of `GET /v1/alarms`.
#[derive(Deserialize)]
struct Listed {
    alarms: Vec<Row>,
    journal: Vec<Entry>,
}

#[derive(Deserialize)]
struct Row {
    name: String,
    text: String,
    priority: Priority,
    watched: Watched,
}

#[derive(Deserialize)]
struct Watched {
    point: String,
}

#[derive(Deserialize)]
struct Entry {
    name: String,
    state: String,
    unix_ms: Option<u64>,
}

#[derive(Deserialize)]
struct Overview {
    system_alarms: Vec<SystemAlarm>,
}

/// Every alarm that is not normal, and what has become of those that are `known`.
pub async fn survey(copy: &CopyClient, known: &Conditions) -> Result<Conditions, Error> {
    let (listed, overview): (Listed, Overview) =
        tokio::try_join!(copy.get("/v1/alarms"), copy.get("/v1/overview"))?;
    let (mut all, now) = (known.clone(), DateTime::now());
    for Row { name, text, priority, watched } in listed.alarms {
        let watched = Some(watched.point);
        all.insert(name.clone(), Condition { watched, ..normal(name, text, priority, now) });
    }

    // The list may be a moment old. One read gives each state with its versions and its quality.
    let of_process = all.values().filter(|condition| condition.watched.is_some());
    let names: Vec<_> = of_process.flat_map(|condition| points_of(&condition.name)).collect();
    let readings = if names.is_empty() { BTreeMap::new() } else { copy.read(&names).await?.points };
    for condition in all.values_mut() {
        if condition.watched.is_none() {
            let (edition, quality) = (hash((condition.edition, "cleared")), StatusCode::Good);
            let (state, since) = (State::default(), now);
            *condition = Condition { state, edition, since, quality, ..condition.clone() };
        } else if let [Some(active), Some(acknowledged), Some(shelve)] =
            points_of(&condition.name).map(|point| readings.get(&point))
        {
            take_readings(condition, [active, acknowledged, shelve], now);
            let same = known.get(&condition.name).filter(|it| it.edition == condition.edition);
            let since = same.map(|it| it.since).or_else(|| entered_at(&listed.journal, condition));
            condition.since = since.unwrap_or(now);
        }
    }
    for alarm in overview.system_alarms {
        let before = known.get(&alarm.name);
        all.insert(alarm.name.clone(), of_system(alarm, before, now));
    }
    Ok(all)
}

fn points_of(alarm: &str) -> [String; 3] {
    STATE_POINTS.map(|suffix| format!("{alarm}{suffix}"))
}

fn normal(name: String, text: String, priority: Priority, since: DateTime) -> Condition {
    let (state, quality) = (State::default(), StatusCode::Good);
    Condition { name, text, priority, watched: None, state, edition: 0, since, quality }
}

fn take_readings(condition: &mut Condition, readings: [&Reading; 3], now: DateTime) {
    let [active, acknowledged, shelve] = readings.map(Reading::latest);
    condition.state = State {
        is_active: active == Some(ACTIVE),
        is_suppressed: active == Some(SUPPRESSED),
        is_unacknowledged: acknowledged.is_some_and(|value| value < 0.5),
        is_shelved: shelve.is_some_and(|hours| hours > 0.0),
    };
    // What a survivor takes has no version, so there a state that recurs has the same edition.
    condition.edition = hash((&condition.name, condition.state, readings.map(|it| &it.version)));
    let mut statuses = readings.into_iter().map(|reading| Shown::new(reading, now).status);
    condition.quality = statuses.find(|status| !status.is_good()).unwrap_or(StatusCode::Good);
}

/// By the holder's clock, unless the journal has yet to tell of this state or has forgotten it.
fn entered_at(journal: &[Entry], condition: &Condition) -> Option<DateTime> {
    let state = match condition.state {
        State { is_shelved: true, .. } => "shelved",
        State { is_suppressed: true, .. } => "suppressed",
        State { is_active: true, is_unacknowledged: true, .. } => "unacknowledged",
        State { is_active: true, .. } => "acknowledged",
        State { is_unacknowledged: true, .. } => "returned",
        _ => "normal",
    };
    let newest = journal.iter().find(|entry| entry.name == condition.name)?;
    newest.unix_ms.filter(|_| newest.state == state).map(|ms| values::time_of(ms as i64))
}

/// Each copy raises these for itself, so their editions are this adapter's own.
fn of_system(alarm: SystemAlarm, before: Option<&Condition>, now: DateTime) -> Condition {
    let is_unacknowledged = alarm.acknowledged_by.is_none();
    let state = State { is_active: true, is_unacknowledged, ..State::default() };
    let raised = now.as_chrono() - Duration::from_millis(alarm.raised_ms_ago);
    let before = before
        .filter(|it| it.priority == alarm.priority && raised < it.since.as_chrono() + CLOCK_SLACK);
    let since = match before {
        Some(before) if before.state == state => before.since,
        Some(_) => now,
        None => raised.into(),
    };
    let edition = hash((&alarm.name, state, since.ticks()));
    Condition { state, edition, ..normal(alarm.name, alarm.text, alarm.priority, since) }
}
