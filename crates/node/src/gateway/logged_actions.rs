//! What a gateway's log tells its next life about actions.
//!
//! An action may outlast a dozen files. So may the time for which its id must start nothing. So each
//! file's `start` lists both kinds, and a starting gateway reads only the last.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use baton_line::{LoggedAction, LoggedActions, RecentActions};
use baton_model::{ActionId, BootId, Cut, Outcome};
use serde::{Deserialize, Serialize};

use super::log_files;

/// What a file's `start` says of the actions from before it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    running: Vec<Running>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ended: Vec<Ended>,
    /// For how much longer those lists may lack an action.
    #[serde(skip_serializing_if = "Option::is_none")]
    gap_ms: Option<u64>,
    /// The [mark](log_files::mark_of) of the file that this was written to. Empty if it has none.
    file: String,
}

#[derive(Serialize, Deserialize)]
struct Running {
    id: ActionId,
    /// The life that accepted it.
    boot: String,
    ran_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Ended {
    id: ActionId,
    boot: String,
    outcome: Outcome,
    /// For how long the gateway has run since.
    ago_ms: u64,
}

impl Summary {
    pub fn of(actions: LoggedActions, file: &File) -> Self {
        let gap_ms = Some(actions.gap.as_millis() as u64).filter(|&gap| gap > 0);
        let file = log_files::mark_of(file).unwrap_or_default();
        let mut summary = Self { gap_ms, file, ..Self::default() };
        for LoggedAction { boot, id, outcome, age } in actions.each {
            let (boot, millis) = (format!("{:016x}", boot.0), age.as_millis() as u64);
            if outcome.is_final() {
                summary.ended.push(Ended { id, boot, outcome, ago_ms: millis });
            } else {
                summary.running.push(Running { id, boot, ran_ms: millis });
            }
        }
        summary
    }

    fn actions(self) -> Option<LoggedActions> {
        let running =
            self.running.into_iter().map(|it| (it.id, it.boot, Outcome::Running, it.ran_ms));
        let ended = self.ended.into_iter().map(|it| (it.id, it.boot, it.outcome, it.ago_ms));
        let action = |(id, boot, outcome, millis): (_, String, _, _)| {
            let (boot, age) = (parse_boot(&boot)?, Duration::from_millis(millis));
            Some(LoggedAction { boot, id, outcome, age })
        };
        let each = running.chain(ended).map(action).collect::<Option<_>>()?;
        Some(LoggedActions { each, gap: Duration::from_millis(self.gap_ms.unwrap_or_default()) })
    }
}

/// The actions of the last file that was begun.
pub fn read(dir: &Path) -> Option<LoggedActions> {
    let mut has_gap = log_files::lacks_its_newest(dir);
    let actions = log_files::read_marked(dir).find_map(|(file, mark)| {
        has_gap |= mark != log_files::Mark::Whole;
        of_file(&file)
    })?;
    Some(if has_gap { actions.with_gap() } else { actions })
}

/// As much of any record as matters here.
#[derive(Deserialize)]
struct Logged {
    t: u64,
    kind: String,
    boot: Option<String>,
    id: Option<ActionId>,
    ids: Option<Vec<ActionId>>,
    #[serde(default)]
    ran_ms: u64,
    why: Option<serde_json::Value>,
}

impl Logged {
    fn outcome(&self) -> Option<Outcome> {
        Some(match &*self.kind {
            "action" => Outcome::Running,
            "action_done" => Outcome::Done,
            "action_unconfirmed" => Outcome::Unknown,
            "action_refused" => Outcome::Refused,
            "action_expired" => Outcome::Expired,
            "action_cut" => Outcome::Cut {
                ran: Duration::from_millis(self.ran_ms),
                why: Cut::deserialize(self.why.as_ref()?).unwrap_or(Cut::GatewayRestart),
            },
            _ => return None,
        })
    }
}

fn of_file(file: &[u8]) -> Option<LoggedActions> {
    let lines = file.split(|&byte| byte == b'\n');
    let earlier = serde_json::from_slice::<Summary>(lines.clone().next()?).ok()?.actions()?;
    let mut records = lines.filter_map(|text| serde_json::from_slice::<Logged>(text).ok());
    let start = records.next()?;
    let mut t = Duration::from_nanos(start.t);
    let mut recent = RecentActions::new(t, parse_boot(&start.boot?)?, &earlier);
    for record in records {
        t = Duration::from_nanos(record.t);
        if let Some((id, outcome)) = record.id.as_ref().zip(record.outcome()) {
            recent.note(t, id, outcome);
        } else if record.kind == "log_gap" {
            recent.note_gap(t);
        } else if let Some(ids) = record.ids
            && record.kind == "log_refilled"
        {
            recent.note_refill(t, &ids);
        }
    }
    Some(recent.list(t))
}

fn parse_boot(text: &str) -> Option<BootId> {
    u64::from_str_radix(text, 16).ok().map(BootId)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_line::Record;
    use baton_model::{Action, ActuatorId, Epoch, GatewayId, LocalTime, Stamp};

    use super::*;
    use crate::gateway::log::Log;
    use baton_os::clock::host_time;

    #[test]
    fn a_dose_is_found_behind_later_files_and_behind_a_life_that_logged_nothing() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start = |boot| {
            let earlier = read(dir.path()).unwrap_or_default();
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
            LoggedAction { boot: BootId(1), id: id.clone(), outcome: Outcome::Running, age: ran };
        assert_eq!(read(dir.path()).unwrap().each, std::slice::from_ref(&found));

        log.write(host_time(), &Record::ActionEnded { id, ran, cut }).unwrap();
        let (outcome, age) = (Outcome::Cut { ran, why: Cut::GatewayRestart }, Duration::ZERO);
        assert_eq!(read(dir.path()).unwrap().each, [LoggedAction { outcome, age, ..found }]);
    }

    #[test]
    fn a_dose_that_has_ended_is_found_behind_later_files_and_lives_for_75_minutes_of_running() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let live = |boot, records: &[Record], minutes: u64| {
            let (line, earlier) = (line.clone(), read(dir.path()).unwrap_or_default());
            let log = Log::start(dir.path().into(), line, GatewayId(0), BootId(boot), &earlier);
            let (mut log, t) = (log.unwrap(), host_time());
            for record in records.iter() {
                log.write(t, record).unwrap();
            }
            for minute in 1..=minutes {
                log.write(t + Duration::from_secs(60 * minute), &Record::SafeState).unwrap();
            }
        };
        let (id, ran) = (ActionId("dose".into()), Duration::from_secs(1));
        let (actuator, stamp) = (ActuatorId(1), Stamp::new(BootId(1), LocalTime::default()));
        let action = Action { id: id.clone(), actuator, value: 80.0, duration: ran, stamp };
        let end = Record::ActionEnded { id: id.clone(), ran, cut: None };
        let [refused, expired] = ["refused", "expired"].map(|id| ActionId(id.into()));
        let (refusal, expiry) =
            (Record::ActionRefused { id: refused }, Record::ActionExpired { id: expired });
        live(1, &[Record::Action { epoch: Epoch(8), action }, end, refusal, expiry], 30);
        live(2, &[], 0);
        live(3, &[], 30);
        let in_tens_of_minutes = |age: Duration| (age.as_secs_f32() / 600.0).round();
        let found = read(dir.path())
            .unwrap()
            .each
            .into_iter()
            .map(|it| (it.boot, it.outcome, in_tens_of_minutes(it.age)));
        let outcomes = [Outcome::Done, Outcome::Expired, Outcome::Refused];
        assert_eq!(found.collect::<Vec<_>>(), outcomes.map(|outcome| (BootId(1), outcome, 6.0)));

        live(4, &[], 25);
        assert_eq!(read(dir.path()).unwrap().each, []);
    }

    #[test]
    fn a_log_that_has_been_refilled_has_those_ids_and_no_gap_in_later_lives() {
        let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
        let start = |boot, earlier| {
            Log::start(dir.path().into(), line.clone(), GatewayId(0), BootId(boot), &earlier)
                .unwrap()
        };
        let mut log = start(1, LoggedActions::of_no_log(false));
        assert!(!read(dir.path()).unwrap().gap.is_zero());
        let ids = vec![ActionId("dose".into())];
        log.write(host_time(), &Record::LogRefilled { ids: ids.clone() }).unwrap();
        start(2, read(dir.path()).unwrap());
        let LoggedActions { each, gap } = read(dir.path()).unwrap();
        assert!(gap.is_zero() && each.into_iter().map(|it| it.id).eq(ids));
    }

    #[test]
    fn a_log_from_an_image_or_from_before_a_power_cut_has_a_gap_for_75_minutes_of_running() {
        let restore: fn(&Path) = |file| {
            std::fs::copy(file, file.with_file_name("image")).unwrap();
            std::fs::rename(file.with_file_name("image"), file).unwrap();
        };
        let cut_the_power: fn(&Path) = |file| {
            let text = std::fs::read_to_string(file).unwrap();
            std::fs::write(file, text.replace(r#""file":""#, r#""file":"an-earlier-"#)).unwrap();
        };
        for befall in [restore, cut_the_power] {
            let (dir, line) = (tempfile::tempdir().unwrap(), Arc::new(baton_model::example(3)));
            let gap_after_a_life_of = |minutes: u64| {
                let (line, earlier) = (line.clone(), read(dir.path()).unwrap_or_default());
                let log = Log::start(dir.path().into(), line, GatewayId(0), BootId(1), &earlier);
                let end = host_time() + Duration::from_secs(60 * minutes);
                log.unwrap().write(end, &Record::SafeState).unwrap();
                read(dir.path()).unwrap().gap.as_secs().div_ceil(60)
            };
            assert_eq!(gap_after_a_life_of(0), 0);
            befall(&dir.path().read_dir().unwrap().next().unwrap().unwrap().path());
            assert_eq!([0, 30, 45].map(gap_after_a_life_of), [75, 45, 0]);
        }
    }
}
