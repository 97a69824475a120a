//! What a gateway's log tells its next life about actions.
//!
//! An action may outlast a dozen files. So may the time for which its id must start nothing. So each
//! file's `start` lists both kinds, and a starting gateway reads only the last.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use baton_line::{LoggedAction, MOST_REMEMBERED, Record};
use baton_model::{ActionId, BootId, Cut};
use baton_points::ACTION_RETENTION;
use serde::{Deserialize, Serialize};

use super::log_files;

/// An action from before a file began.
#[derive(Clone, Serialize, Deserialize)]
struct Carried {
    id: ActionId,
    /// The life that accepted it.
    boot: String,
    ran_ms: u64,
    /// If it has ended: for how long the gateway has run since, and why it was cut.
    #[serde(skip_serializing_if = "Option::is_none")]
    ago_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    why: Option<Cut>,
}

/// What a file's `start` says of actions.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    running: Vec<Carried>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ended: Vec<Carried>,
}

/// The actions that the next file must list, each as it stood at some time in this life.
pub struct Recent {
    boot: BootId,
    actions: BTreeMap<ActionId, (LoggedAction, Duration)>,
}

impl Recent {
    pub fn new(t: Duration, boot: BootId, earlier: &[LoggedAction]) -> Self {
        Self { boot, actions: earlier.iter().map(|it| (it.id.clone(), (it.clone(), t))).collect() }
    }

    pub fn note(&mut self, t: Duration, record: &Record) {
        match record {
            Record::Action { action, .. } => self.begin(t, &action.id),
            Record::ActionEnded { id, ran, cut } => self.end(t, id, *ran, *cut),
            _ => {}
        }
    }

    /// Forgets those that ended too long ago, and lists the rest.
    pub fn summary(&mut self, t: Duration) -> Summary {
        let mut actions = self.at(t);
        actions.retain(|action| action.ended_ago.is_none_or(|ago| ago < ACTION_RETENTION));
        actions.sort_by_key(|action| action.ended_ago);
        let running = actions.partition_point(|action| action.ended_ago.is_none());
        actions.truncate(running + MOST_REMEMBERED);
        *self = Self::new(t, self.boot, &actions);
        let carried = |actions: &[LoggedAction]| actions.iter().map(Carried::of).collect();
        Summary { running: carried(&actions[..running]), ended: carried(&actions[running..]) }
    }

    fn begin(&mut self, t: Duration, id: &ActionId) {
        let (boot, ran) = (self.boot, Duration::ZERO);
        let action = LoggedAction { boot, id: id.clone(), ran, ended_ago: None, cut: None };
        self.actions.insert(id.clone(), (action, t));
    }

    fn end(&mut self, t: Duration, id: &ActionId, ran: Duration, cut: Option<Cut>) {
        if let Some((action, as_of)) = self.actions.get_mut(id) {
            (action.ran, action.cut, action.ended_ago, *as_of) =
                (ran, cut, Some(Duration::ZERO), t);
        }
    }

    /// An earlier life's action stopped running with that life.
    fn at(&self, t: Duration) -> Vec<LoggedAction> {
        let aged = |(action, as_of): &(LoggedAction, Duration)| {
            let (mut action, since) = (action.clone(), t.saturating_sub(*as_of));
            match &mut action.ended_ago {
                Some(ago) => *ago += since,
                None if action.boot == self.boot => action.ran += since,
                None => {}
            }
            action
        };
        self.actions.values().map(aged).collect()
    }
}

impl Carried {
    fn of(action: &LoggedAction) -> Self {
        let millis = |span: Duration| span.as_millis() as u64;
        Self {
            id: action.id.clone(),
            boot: format!("{:016x}", action.boot.0),
            ran_ms: millis(action.ran),
            ago_ms: action.ended_ago.map(millis),
            why: action.cut,
        }
    }

    fn action(&self) -> Option<LoggedAction> {
        Some(LoggedAction {
            boot: parse_boot(&self.boot)?,
            id: self.id.clone(),
            ran: Duration::from_millis(self.ran_ms),
            ended_ago: self.ago_ms.map(Duration::from_millis),
            cut: self.why,
        })
    }
}

/// The actions of the last file that was begun.
pub fn read(dir: &Path) -> Vec<LoggedAction> {
    log_files::read_backward(dir).find_map(|file| of_file(&file)).unwrap_or_default()
}

/// As much of any record as matters here.
#[derive(Deserialize)]
struct Logged {
    t: u64,
    kind: String,
    boot: Option<String>,
    id: Option<ActionId>,
    #[serde(default)]
    ran_ms: u64,
    why: Option<serde_json::Value>,
}

fn of_file(file: &[u8]) -> Option<Vec<LoggedAction>> {
    let lines = file.split(|&byte| byte == b'\n');
    let Summary { running, ended } = serde_json::from_slice(lines.clone().next()?).ok()?;
    let carried: Option<Vec<_>> = running.iter().chain(&ended).map(Carried::action).collect();
    let mut records = lines.filter_map(|text| serde_json::from_slice::<Logged>(text).ok());
    let start = records.next()?;
    let mut t = Duration::from_nanos(start.t);
    let mut recent = Recent::new(t, parse_boot(&start.boot?)?, &carried?);
    for record in records {
        t = Duration::from_nanos(record.t);
        let cut = record.why.map(|why| Cut::deserialize(why).unwrap_or(Cut::GatewayRestart));
        match &record.id {
            Some(id) if record.kind == "action" => recent.begin(t, id),
            Some(id) => recent.end(t, id, Duration::from_millis(record.ran_ms), cut),
            None => {}
        }
    }
    Some(recent.at(t))
}

fn parse_boot(text: &str) -> Option<BootId> {
    u64::from_str_radix(text, 16).ok().map(BootId)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_model::{Action, ActuatorId, Epoch, GatewayId, LocalTime, Stamp};

    use super::*;
    use crate::gateway::log::Log;
    use baton_os::clock::host_time;

    #[test]
    fn a_dose_is_found_behind_later_files_and_behind_a_life_that_logged_nothing() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start = |boot| {
            let earlier = read(dir.path());
            Log::start(dir.path().into(), line.clone(), GatewayId(0), BootId(boot), &earlier)
                .unwrap()
        };
        let (id, minutes) = (ActionId("dose".into()), |n: u64| Duration::from_secs(60 * n));
        let (actuator, stamp) = (ActuatorId(1), Stamp::new(BootId(1), LocalTime::default()));
        let action = Action { id: id.clone(), actuator, value: 80.0, duration: minutes(60), stamp };
        let (mut log, t) = (start(1), host_time());
        log.write(t, &Record::Action { epoch: Epoch(8), action }).unwrap();
        for minute in 1..=12 {
            log.write(t + minutes(minute), &Record::SafeState).unwrap();
        }
        start(2);
        let mut log = start(3);
        let (ran, cut) = (minutes(12), Some(Cut::GatewayRestart));
        let found =
            LoggedAction { boot: BootId(1), id: id.clone(), ran, ended_ago: None, cut: None };
        assert_eq!(read(dir.path()), std::slice::from_ref(&found));

        log.write(host_time(), &Record::ActionEnded { id, ran, cut }).unwrap();
        let ended_ago = Some(Duration::ZERO);
        assert_eq!(read(dir.path()), [LoggedAction { ended_ago, cut, ..found }]);
    }

    #[test]
    fn a_dose_that_has_ended_is_found_behind_later_files_and_lives_for_75_minutes_of_running() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let live = |boot, records: &[Record], minutes: u64| {
            let (line, earlier) = (line.clone(), read(dir.path()));
            let log = Log::start(dir.path().into(), line, GatewayId(0), BootId(boot), &earlier);
            let (mut log, t) = (log.unwrap(), host_time());
            records.iter().for_each(|record| log.write(t, record).unwrap());
            for minute in 1..=minutes {
                log.write(t + Duration::from_secs(60 * minute), &Record::SafeState).unwrap();
            }
        };
        let (id, ran) = (ActionId("dose".into()), Duration::from_secs(1));
        let (actuator, stamp) = (ActuatorId(1), Stamp::new(BootId(1), LocalTime::default()));
        let action = Action { id: id.clone(), actuator, value: 80.0, duration: ran, stamp };
        let end = Record::ActionEnded { id: id.clone(), ran, cut: None };
        live(1, &[Record::Action { epoch: Epoch(8), action }, end], 30);
        live(2, &[], 0);
        live(3, &[], 30);
        let [found] = &read(dir.path())[..] else { panic!("it has been forgotten") };
        assert_eq!((found.boot, &found.id, found.ran, found.cut), (BootId(1), &id, ran, None));
        assert_eq!((found.ended_ago.unwrap().as_secs_f32() / 600.0).round(), 6.0, "an hour");

        live(4, &[], 25);
        assert_eq!(read(dir.path()), []);
    }
}
