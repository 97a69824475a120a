//! Finds what has happened on the line since the last look, for its records.
//!
//! Every copy records all that it sees, under a name that they share. So no copy has to be chosen for the
//! task, and nothing is missed while the line has no holder.

use std::collections::BTreeSet;

use baton_api::{Record, RecordKind, RevisionEntry, SystemAlarm, Tenure};
use baton_control::AlarmState;
use baton_control::panel::JournalRow;
use baton_model::ForcePhase;
use baton_points::Version;

use super::Service;
use super::forces::{describe, why_ended};
use crate::copy::records::unix_ms;
use crate::copy::report::Slot;

/// A copy that starts records what is younger than this. If all have restarted, no other may have.
const RECENT_MS: u64 = 60_000;
/// Every gateway has told of a takeover's gap by then.
const SETTLED_MS: u64 = 500;
/// A starting copy hears nobody at first. It is believed once it has caught up, or has looked this often.
const FIRST_LOOKS: u32 = 10;

#[derive(Default)]
pub struct Observer {
    looks: u32,
    revision: u32,
    /// The epochs that the gateways remembered at the last look, once any has spoken.
    epochs: Option<BTreeSet<u64>>,
    /// The numbers and times of the alarm journal's entries, once the copy has caught up.
    journal: Option<BTreeSet<(u64, Option<u64>)>>,
    /// A digest of that journal, which is quicker to compare.
    ring: Option<u64>,
    /// The version of each slot for forces, once the copy has caught up.
    slots: Option<Vec<Option<Version>>>,
    /// The system alarms at the last look, when that was, and those that are recorded as standing.
    seen: Vec<SystemAlarm>,
    seen_at_ms: u64,
    recorded: Vec<SystemAlarm>,
}

impl Observer {
    pub fn news(&mut self, service: &Service) -> Vec<Record> {
        let mut news = self.revisions(service);
        news.extend(self.takeovers(service.holders()));
        news.extend(self.alarms(service).unwrap_or_default());
        news.extend(self.ended_forces(service).unwrap_or_default());
        self.looks = self.looks.saturating_add(1);
        if self.journal.is_some() || self.looks > FIRST_LOOKS {
            news.extend(self.system_alarms(service.system_alarms()));
        }
        news
    }

    /// A revision says when it was made, so each start may record it again.
    fn revisions(&mut self, service: &Service) -> Vec<Record> {
        let newest = service.line().revision.clone();
        let (last, number) = (self.revision, newest.id().number);
        self.revision = number;
        let revisions = match last {
            _ if number == last => Vec::new(),
            _ if last == 0 || number == last + 1 => vec![newest],
            _ => service.revisions().into_iter().filter(|it| it.id().number > last).collect(),
        };
        revisions.iter().filter_map(|it| revision(RevisionEntry::of(it).ok()?)).collect()
    }

    fn takeovers(&mut self, mut tenures: Vec<Tenure>) -> Vec<Record> {
        tenures.retain(|tenure| tenure.began_ms_ago >= SETTLED_MS);
        if tenures.is_empty() {
            return Vec::new();
        }
        let known = self.epochs.replace(tenures.iter().map(|tenure| tenure.epoch).collect());
        tenures.retain(|tenure| match &known {
            Some(known) => !known.contains(&tenure.epoch) && known.first() < Some(&tenure.epoch),
            None => tenure.began_ms_ago < RECENT_MS,
        });
        tenures.into_iter().rev().map(takeover).collect()
    }

    /// It gives nothing while the copy is catching up.
    fn alarms(&mut self, service: &Service) -> Option<Vec<Record>> {
        let line = service.line();
        let slots = line.journal.iter().flat_map(|journal| journal.slots());
        let ids: Vec<_> = slots.map(|[.., event]| event).collect();
        let readings = service.sample_now(&ids).ok()?.1;
        let latest = readings.iter().map(|it| (it.version, it.latest()));
        let latest = Some(baton_model::fingerprint(&latest.collect::<Vec<_>>()));
        if std::mem::replace(&mut self.ring, latest) == latest {
            return None;
        }
        let mut rows = service.at_panel(&line, |panel| panel.journal()).ok()?;
        let known = self.journal.replace(rows.iter().map(|it| (it.sequence, it.unix_ms)).collect());
        rows.retain(|row| match &known {
            Some(known) => !known.contains(&(row.sequence, row.unix_ms)),
            None => row.unix_ms.is_some_and(|ms| ms + RECENT_MS > unix_ms()),
        });
        Some(rows.into_iter().rev().map(alarm).collect())
    }

    /// Those that control has ended. A client's own requests are recorded as they are made.
    fn ended_forces(&mut self, service: &Service) -> Option<Vec<Record>> {
        let (slots, line) = (service.slots().ok()?, service.line());
        let known = self.slots.replace(slots.iter().map(|slot| slot.version).collect());
        let record = |&Slot { version, force, until_unix_ms, .. }: &Slot| {
            let force = force.filter(|it| !it.is_open() && it.phase != ForcePhase::Released)?;
            let is_news = match &known {
                Some(known) => !known.contains(&version),
                // After a blackout, control may end it before any copy has looked.
                None => {
                    force.phase == ForcePhase::Restarted && until_unix_ms + RECENT_MS > unix_ms()
                }
            };
            let version = version.filter(|_| is_news)?;
            let name = describe(&line, force.subject).map_or("?".into(), |it| it.name);
            let text = format!("ended, because {}", why_ended(force.phase));
            let event = Some(format!("force {version}"));
            Some(Record { event, ..Record::about(RecordKind::Force, name, text) })
        };
        Some(slots.iter().filter_map(record).collect())
    }

    /// One is recorded once two looks have found it alike, since every takeover raises some for an instant.
    fn system_alarms(&mut self, standing: Vec<SystemAlarm>) -> Vec<Record> {
        let is_among = |all: &[SystemAlarm], alarm: &SystemAlarm| {
            all.iter().any(|it| (&it.name, &it.text) == (&alarm.name, &alarm.text))
        };
        let is_cleared = |alarm: &mut SystemAlarm| standing.iter().all(|it| it.name != alarm.name);
        let cleared = self.recorded.extract_if(.., is_cleared);
        let mut news: Vec<_> = cleared.map(|alarm| system_alarm(&alarm, "cleared")).collect();
        for alarm in &standing {
            if is_among(&self.seen, alarm) && !is_among(&self.recorded, alarm) {
                let stood = self.recorded.extract_if(.., |it| it.name == alarm.name).count() > 0;
                let record = system_alarm(alarm, if stood { "changed" } else { "raised" });
                news.push(Record { unix_ms: self.seen_at_ms, ..record });
                self.recorded.push(alarm.clone());
            }
        }
        (self.seen, self.seen_at_ms) = (standing, unix_ms());
        news
    }
}

fn revision(
    RevisionEntry { number, author, unix_ms, note, changes }: RevisionEntry,
) -> Option<Record> {
    let parts: Vec<_> = [note].into_iter().filter(|note| !note.is_empty()).chain(changes).collect();
    let text = format!("revision {number}: {:.2000}", parts.join("; "));
    let (who, event) = (Some(author), Some(format!("revision {number}")));
    Some(Record { unix_ms: unix_ms?, who, event, ..Record::saying(RecordKind::Revision, text) })
}

fn takeover(Tenure { epoch, holder, cause, began_ms_ago, gaps_ms, .. }: Tenure) -> Record {
    let gap =
        gaps_ms.into_values().reduce(f64::max).map(|ms| format!(", after a gap of {ms:.0} ms"));
    let (cause, gap) = (cause.replace('_', " "), gap.unwrap_or_default());
    let text = format!("copy {holder} drives the line in epoch {epoch} ({cause}){gap}");
    let (unix_ms, event) = (unix_ms().saturating_sub(began_ms_ago), Some(format!("epoch {epoch}")));
    Record { unix_ms, event, ..Record::about(RecordKind::Takeover, holder, text) }
}

fn alarm(
    JournalRow { sequence, unix_ms, name, text, priority, state, value, value_name }: JournalRow,
) -> Record {
    let change = match state {
        AlarmState::Unacknowledged => "raised",
        AlarmState::Returned => "returned to normal",
        AlarmState::Acknowledged => "acknowledged",
        AlarmState::Shelved => "shelved",
        AlarmState::Suppressed => "suppressed",
        AlarmState::Normal => "cleared",
    };
    let value = value_name.map(String::from).or(value.map(|value| value.to_string()));
    let value = value.map(|value| format!(" (at {value})")).unwrap_or_default();
    let record = Record::about(RecordKind::Alarm, name, format!("{change}: {text}{value}"));
    // A holder's last entries may be lost with it, and their numbers given again.
    let unix_ms = unix_ms.unwrap_or(0);
    let event = Some(format!("journal {sequence} {unix_ms}"));
    Record { unix_ms, event, priority: Some(priority), ..record }
}

fn system_alarm(SystemAlarm { name, priority, text, .. }: &SystemAlarm, change: &str) -> Record {
    let record = Record::about(RecordKind::SystemAlarm, name, format!("{change}: {text}"));
    let event = Some(format!("{name} {}", if change == "cleared" { change } else { text }));
    Record { event, priority: Some(*priority), ..record }
}
