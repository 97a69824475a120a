//! What the line remembers of the system's own alarms.
//!
//! Each copy works out which stand, even when nothing can be saved. The ledger adds when each was raised and who has
//! acknowledged it, and keeps one of high priority on show until somebody has.

use std::collections::BTreeMap;

use baton_api::{RecordKind, SystemAlarm};
use baton_control::AlarmState;
use baton_model::{BookLine, Priority};
use baton_points::{Book, Ledger, Note};

use super::shelves::{Shelf, may_be_shelved};
use super::{Remark, alarm_text};

pub const STOPPED: &str = "SYS-STOPPED";

/// The ledger of alarms, added up.
#[derive(Default)]
pub struct Remembered {
    last: Option<BookLine>,
    episodes: BTreeMap<String, Episode>,
    shelves: BTreeMap<String, Shelf>,
}

/// The last time that an alarm stood.
struct Episode {
    priority: Priority,
    text: String,
    raised_ms: u64,
    cleared_ms: Option<u64>,
    is_acknowledged: bool,
}

impl Episode {
    fn when_over(&self, name: &str) -> SystemAlarm {
        SystemAlarm {
            name: name.into(),
            priority: self.priority,
            text: self.text.clone(),
            remedy: "it is over; the records say when, and what followed".into(),
            raised_unix_ms: Some(self.raised_ms),
            acknowledged: false,
            shelvable: may_be_shelved(name, self.priority),
            shelved_until_unix_ms: None,
        }
    }
}

impl Remembered {
    pub fn follow(&mut self, book: &Book) {
        if book.lines().next_back() != self.last.as_ref() {
            *self = Self { last: book.lines().next_back().cloned(), ..Self::default() };
            book.lines().for_each(|line| self.take(line));
        }
    }

    fn take(&mut self, line: &BookLine) {
        let Some((Remark { kind, subject, text, priority, .. }, _)) = Remark::of(line) else {
            return;
        };
        self.shelves.extend(Shelf::of(line).map(|it| (subject.clone(), it)));
        if let Some(priority) = priority {
            let text = text.split_once(": ").map_or(&*text, |it| it.1).into();
            let (raised_ms, cleared_ms, is_acknowledged) = (line.unix_ms, None, false);
            self.episodes.insert(
                subject,
                Episode { priority, text, raised_ms, cleared_ms, is_acknowledged },
            );
        } else if let Some(episode) = self.episodes.get_mut(&subject) {
            match kind {
                RecordKind::Acknowledgement => episode.is_acknowledged = true,
                // When it comes back, it is news again.
                RecordKind::Shelving => episode.is_acknowledged = false,
                _ => episode.cleared_ms = Some(line.unix_ms),
            }
        }
    }

    /// One whose priority has changed is a new alarm.
    fn episode_of(&self, alarm: &SystemAlarm) -> Option<&Episode> {
        let episode = self.episodes.get(&alarm.name)?;
        (episode.cleared_ms.is_none() && episode.priority == alarm.priority).then_some(episode)
    }

    pub fn annotate(&self, alarm: &mut SystemAlarm) {
        if let Some(episode) = self.episode_of(alarm) {
            (alarm.raised_unix_ms, alarm.acknowledged) =
                (Some(episode.raised_ms), episode.is_acknowledged);
        }
    }

    /// Those of high priority that have gone unacknowledged, and are not among the `standing`.
    pub fn returned(&self, standing: &[SystemAlarm]) -> Vec<SystemAlarm> {
        let unseen = self.episodes.iter().filter(|(name, it)| {
            it.priority == Priority::High && !it.is_acknowledged && !has(standing, name)
        });
        unseen.map(|(name, it)| it.when_over(name)).collect()
    }

    /// Those that are set aside now, whether or not they are among the `standing`.
    pub fn shelved(&self, standing: &[SystemAlarm], now_ms: u64) -> Vec<SystemAlarm> {
        let shelved = self.shelves.iter().filter_map(|(name, shelf)| {
            let stands = standing.iter().find(|it| it.name == *name).cloned();
            let alarm = stands.or_else(|| Some(self.episodes.get(name)?.when_over(name)))?;
            let until = shelf.hides_until(alarm.priority, now_ms)?;
            Some(SystemAlarm { shelved_until_unix_ms: Some(until), ..alarm })
        });
        shelved.collect()
    }

    /// When an alarm was last shelved or brought back.
    pub fn shelved_at(&self, name: &str) -> Option<u64> {
        self.shelves.get(name).map(|it| it.from_ms)
    }

    /// The line that raises an alarm, unless the ledger has it.
    pub fn raising(&self, alarm: &SystemAlarm) -> Option<Remark> {
        let SystemAlarm { name, text, priority, .. } = alarm;
        self.episode_of(alarm).is_none().then(|| raised(name, text, *priority))
    }

    /// What the ledger lacks of the alarms that stand, and of those that no longer do.
    pub fn news(&self, standing: &[SystemAlarm]) -> impl Iterator<Item = Remark> {
        let over = self
            .episodes
            .iter()
            .filter(|(name, it)| it.cleared_ms.is_none() && !has(standing, name));
        let raised = standing.iter().filter_map(|it| self.raising(it));
        raised.chain(over.map(|(name, it)| cleared(name, &it.text)))
    }

    /// The lines of a time without output, unless it was recorded while it lasted. Mostly nothing could be then.
    pub fn outage(&self, from_ms: u64, to_ms: u64) -> Option<[Note; 2]> {
        let middle = from_ms.midpoint(to_ms);
        let is_new = |it: &Episode| it.cleared_ms.is_some_and(|cleared| cleared < middle);
        let text = format!("Output stopped for {:.1} s", (to_ms - from_ms) as f64 / 1e3);
        self.episodes.get(STOPPED).is_none_or(is_new).then(|| {
            let began = raised(STOPPED, &text, Priority::High).note_at(Ledger::Alarms, from_ms);
            [began, cleared(STOPPED, &text).note_at(Ledger::Alarms, to_ms)]
        })
    }
}

fn has(alarms: &[SystemAlarm], name: &str) -> bool {
    alarms.iter().any(|it| it.name == name)
}

fn raised(name: &str, text: &str, priority: Priority) -> Remark {
    let text = alarm_text(AlarmState::Unacknowledged, text);
    Remark { priority: Some(priority), ..Remark::new(RecordKind::Alarm, name, text) }
}

fn cleared(name: &str, text: &str) -> Remark {
    Remark::new(RecordKind::Alarm, name, alarm_text(AlarmState::Returned, text))
}
