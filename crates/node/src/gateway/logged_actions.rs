//! What a gateway's log tells its next life about actions.
//!
//! An action may outlast a dozen files. So each file's `start` lists those that have not ended, and
//! a starting gateway reads only the last.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use baton_files::log_files;
use baton_line::{LoggedAction, Record};
use baton_model::{ActionId, BootId, Cut};
use serde::{Deserialize, Serialize};

/// An action that had not ended when a file began.
#[derive(Clone, Serialize, Deserialize)]
pub struct Carried {
    id: ActionId,
    /// The life that accepted it.
    boot: String,
    ran_ms: u64,
}

/// The actions whose end is not in the log, with the times at which this life began its own.
pub struct Unended(BTreeMap<ActionId, (Carried, Option<Duration>)>);

impl Unended {
    pub fn new(earlier: &[LoggedAction]) -> Self {
        let unended = earlier.iter().filter(|action| !action.has_ended);
        Self(unended.map(|a| (a.id.clone(), (Carried::new(&a.id, a.boot, a.ran), None))).collect())
    }

    pub fn note(&mut self, t: Duration, boot: BootId, record: &Record) {
        if let Record::Action { action, .. } = record {
            let carried = Carried::new(&action.id, boot, Duration::ZERO);
            self.0.insert(action.id.clone(), (carried, Some(t)));
        } else if let Record::ActionEnded { id, .. } = record {
            self.0.remove(id);
        }
    }

    pub fn at(&self, t: Duration) -> Vec<Carried> {
        let aged = |(carried, since): &(Carried, Option<Duration>)| Carried {
            ran_ms: since.map_or(carried.ran_ms, |at| t.saturating_sub(at).as_millis() as u64),
            ..carried.clone()
        };
        self.0.values().map(aged).collect()
    }
}

impl Carried {
    fn new(id: &ActionId, boot: BootId, ran: Duration) -> Self {
        Self { id: id.clone(), boot: format!("{:016x}", boot.0), ran_ms: ran.as_millis() as u64 }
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
    #[serde(default)]
    running: Vec<Carried>,
    id: Option<ActionId>,
    #[serde(default)]
    ran_ms: u64,
    why: Option<serde_json::Value>,
}

fn of_file(file: &[u8]) -> Option<Vec<LoggedAction>> {
    let parse = |text| serde_json::from_slice::<Logged>(text).ok();
    let parse_boot = |text: &str| u64::from_str_radix(text, 16).ok().map(BootId);
    let records: Vec<_> = file.split(|&byte| byte == b'\n').filter_map(parse).collect();
    let (start, last) = (records.first()?, records.last()?);
    let life = parse_boot(start.boot.as_ref()?)?;
    let left_after = |record: &Logged| Duration::from_nanos(last.t.saturating_sub(record.t));

    let mut actions = BTreeMap::new();
    let unended = |id: &ActionId, boot, ran| LoggedAction {
        boot,
        id: id.clone(),
        ran,
        has_ended: false,
        cut: None,
    };
    for Carried { id, boot, ran_ms } in &start.running {
        let boot = parse_boot(boot)?;
        let since = if boot == life { left_after(start) } else { Duration::ZERO };
        actions.insert(id, unended(id, boot, Duration::from_millis(*ran_ms) + since));
    }
    for record in &records {
        let Some(id) = &record.id else { continue };
        if record.kind == "action" {
            actions.insert(id, unended(id, life, left_after(record)));
        } else if let Some(action) = actions.get_mut(id) {
            (action.has_ended, action.ran) = (true, Duration::from_millis(record.ran_ms));
            action.cut =
                record.why.as_ref().map(|why| Cut::deserialize(why).unwrap_or(Cut::GatewayRestart));
        }
    }
    Some(actions.into_values().collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_model::{Action, ActuatorKey, Epoch, GatewayId, LocalTime, Stamp};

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
        let (actuator, stamp) = (ActuatorKey(1), Stamp::new(BootId(1), LocalTime::default()));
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
            LoggedAction { boot: BootId(1), id: id.clone(), ran, has_ended: false, cut: None };
        assert_eq!(read(dir.path()), std::slice::from_ref(&found));

        log.write(host_time(), &Record::ActionEnded { id, ran, cut }).unwrap();
        assert_eq!(read(dir.path()), [LoggedAction { has_ended: true, cut, ..found }]);
    }
}
