//! What the line remembers of the system's own alarms.
//!
//! Each copy works out which stand, even when nothing can be saved. The ledger adds when each was raised and who has
//! acknowledged it, and keeps one of high priority on show until somebody has.
//!
//! The ledger is small, and alarms that chatter fill it. So what still counts of its lines is saved in a [summary](SUMMARIES)
//! before they go.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{CLOCKS_AGREE_MS, RecordKind, SystemAlarm};
use baton_control::AlarmState;
use baton_model::{Append, BookLine, Priority};
use baton_points::{Book, Error, Ledger, Replica};
use serde::{Deserialize, Serialize};

use super::shelves::{Shelf, may_be_shelved};
use super::{Ages, Remark, alarm_text, unix_ms};
use crate::copy::report::history::Outage;

pub const STOPPED: &str = "SYS-STOPPED";

/// By another leader's clock, an outage may seem to have ended this much sooner.
const ENDED_SOONER: Duration = Duration::from_secs(10);

/// The book whose last line is the ledger of alarms, added up as far as that line's number.
pub const SUMMARIES: &str = "alarm summaries";
/// A third of the ledger.
const SUM_UP_AFTER_BYTES: usize = 16 << 10;
/// Of the alarms that are over and await an operator, a summary has the latest so many.
const MOST_RETURNED: usize = 1_000;

/// The ledger of alarms, added up. Disks hold these.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Remembered {
    #[serde(skip)]
    last: Option<BookLine>,
    episodes: BTreeMap<String, Episode>,
    shelves: BTreeMap<String, Shelf>,
}

/// The last time that an alarm stood.
#[derive(Clone, Serialize, Deserialize)]
struct Episode {
    priority: Priority,
    text: String,
    raised_ms: u64,
    cleared_ms: Option<u64>,
    is_acknowledged: bool,
}

impl Episode {
    /// Even once it is over.
    fn awaits_operator(&self) -> bool {
        self.priority == Priority::High && !self.is_acknowledged
    }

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
    pub fn follow(&mut self, book: &Book, summaries: &Book) {
        if book.lines().next_back() != self.last.as_ref() {
            self.add_up(summaries.lines().next_back(), book.after(summaries.last()));
            self.last = book.lines().next_back().cloned();
        }
    }

    fn add_up<'a>(
        &mut self,
        summary: Option<&BookLine>,
        since: impl Iterator<Item = &'a BookLine>,
    ) {
        *self = summary.and_then(|it| postcard::from_bytes(&it.body).ok()).unwrap_or_default();
        for line in since {
            self.take(line);
        }
    }

    /// The next summary, if it is due.
    pub fn sum_up(&mut self, book: &Book, summaries: &Book, now_ms: u64) -> Option<Append> {
        self.follow(book, summaries);
        let since: usize = book.after(summaries.last()).map(|it| it.body.len()).sum();
        (since >= SUM_UP_AFTER_BYTES).then(|| Append {
            book: SUMMARIES.into(),
            lines: vec![self.summary(book.last(), now_ms)],
            keep_from: Some(book.last()),
        })
    }

    fn summary(&self, number: u64, unix_ms: u64) -> BookLine {
        let mut shelves = self.shelves.clone();
        shelves.retain(|_, shelf| !shelf.is_long_over(unix_ms));
        let (mut episodes, mut over): (Vec<_>, Vec<_>) =
            self.episodes.clone().into_iter().partition(|(name, it)| {
                it.cleared_ms.is_none() || shelves.contains_key(name) || name == STOPPED
            });
        over.retain(|it| it.1.awaits_operator());
        over.sort_by_key(|it| it.1.raised_ms);
        episodes.extend(over.into_iter().rev().take(MOST_RETURNED));
        let summary = Self { last: None, episodes: episodes.into_iter().collect(), shelves };
        BookLine {
            number,
            unix_ms,
            body: postcard::to_stdvec(&summary).expect("our types encode").into(),
        }
    }

    fn take(&mut self, line: &BookLine) {
        let Some((remark, _)) = Remark::of(line) else { return };
        self.shelves.extend(Shelf::of(line).map(|it| (remark.subject.clone(), it)));
        self.take_remark(line.unix_ms, remark);
    }

    pub(super) fn take_remark(&mut self, unix_ms: u64, remark: Remark) {
        let Remark { kind, subject, text, priority, .. } = remark;
        if let Some(priority) = priority {
            let text = text.split_once(": ").map_or(&*text, |it| it.1).into();
            let (raised_ms, cleared_ms, is_acknowledged) = (unix_ms, None, false);
            self.episodes.insert(
                subject,
                Episode { priority, text, raised_ms, cleared_ms, is_acknowledged },
            );
        } else if let Some(episode) = self.episodes.get_mut(&subject) {
            match kind {
                RecordKind::Acknowledgement => episode.is_acknowledged = true,
                // When it comes back, it is news again.
                RecordKind::Shelving => episode.is_acknowledged = false,
                _ => episode.cleared_ms = Some(unix_ms),
            }
        }
    }

    /// One whose priority has changed is a new alarm.
    fn episode_of(&self, alarm: &SystemAlarm) -> Option<&Episode> {
        let episode = self.episodes.get(&alarm.name)?;
        (episode.cleared_ms.is_none() && episode.priority == alarm.priority).then_some(episode)
    }

    pub fn annotate(&self, alarm: &mut SystemAlarm) {
        let episode = self.episode_of(alarm);
        alarm.raised_unix_ms = episode.map(|it| it.raised_ms);
        alarm.acknowledged = episode.is_some_and(|it| it.is_acknowledged);
    }

    /// Those of high priority that have gone unacknowledged, and are not among the `standing`.
    pub fn returned(&self, standing: &[SystemAlarm]) -> Vec<SystemAlarm> {
        let unseen =
            self.episodes.iter().filter(|(name, it)| it.awaits_operator() && !has(standing, name));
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

    /// When an alarm was last raised or cleared.
    pub fn changed_at(&self, name: &str) -> Option<u64> {
        self.episodes.get(name).map(|it| it.cleared_ms.unwrap_or(it.raised_ms))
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

    /// The dated changes of a time without output, unless it was recorded while it lasted. Mostly nothing could be then.
    pub fn outage(
        &self,
        Outage { ago, gap, is_measured }: Outage,
        ages: &Ages,
    ) -> Option<[(u64, Remark); 2]> {
        let within = ago + ENDED_SOONER.min(gap / 2);
        // The end of an earlier stop may have missed the record. Its acknowledgement must not cover this one. If nobody
        // saw this one begin, it may be the same, but to ask twice is better than to hide a blackout.
        let before = ago.saturating_add(gap).saturating_add(Duration::from_millis(CLOCKS_AGREE_MS));
        let is_new = |it: &Episode| {
            it.cleared_ms.is_some_and(|cleared| ages.of(cleared) > within)
                || (it.is_acknowledged && ages.of(it.raised_ms) > before)
        };
        let text = if is_measured {
            format!("Output stopped for {:.1} s", gap.as_secs_f64())
        } else {
            "Output stopped for as long as the line was down".into()
        };
        let [from_ms, to_ms] = [ago.saturating_add(gap), ago]
            .map(|it| unix_ms().saturating_sub(it.as_millis() as u64));
        self.episodes.get(STOPPED).is_none_or(is_new).then(|| {
            [(from_ms, raised(STOPPED, &text, Priority::High)), (to_ms, cleared(STOPPED, &text))]
        })
    }

    /// When each alarm was last raised and cleared.
    pub fn times(&self) -> impl Iterator<Item = u64> {
        self.episodes.values().flat_map(|it| [Some(it.raised_ms), it.cleared_ms]).flatten()
    }
}

/// The ledger of alarms, and its summaries.
pub fn books(replica: &Replica) -> Result<[Arc<Book>; 2], Error> {
    Ok([replica.book(Ledger::Alarms.name())?, replica.book(SUMMARIES)?])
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::records::numbered;

    /// Whether an outage that has just ended is news, after a stop that was acknowledged and is not cleared.
    fn is_news(raised_s_ago: u64, gap_s: u64, is_measured: bool) -> bool {
        let (mut alarms, at) = (Remembered::default(), unix_ms() - raised_s_ago * 1_000);
        alarms.take_remark(at, raised(STOPPED, "Output has stopped", Priority::High));
        alarms.take_remark(at, Remark::new(RecordKind::Acknowledgement, STOPPED, ""));
        let outage = Outage { ago: Duration::ZERO, gap: Duration::from_secs(gap_s), is_measured };
        alarms.outage(outage, &Ages::default()).is_some()
    }

    #[test]
    fn an_acknowledgement_covers_only_the_outage_in_which_its_alarm_was_raised() {
        assert!(is_news(600, 300, true));
        assert!(!is_news(200, 300, true));
    }

    #[test]
    fn an_acknowledged_stop_hides_no_blackout_of_unknown_length() {
        assert!(is_news(600, 2, false));
    }

    #[test]
    fn a_summary_keeps_a_returned_alarm_an_acknowledgement_and_a_shelf_without_their_lines() {
        let [gone, seen, aside] = ["SYS-SENSOR-GONE", "SYS-SENSOR-SEEN", "SYS-SENSOR-ASIDE"];
        let remarks =
            [gone, seen, aside].map(|it| raised(it, "It failed", Priority::High)).into_iter();
        let remarks =
            remarks.chain([cleared(gone, ""), Remark::new(RecordKind::Acknowledgement, seen, "")]);
        let shelf =
            Shelf::note(&Remark::new(RecordKind::Shelving, aside, ""), 600_000, Priority::High);
        let now_ms = shelf.unix_ms;
        let lines = numbered(
            Ledger::Alarms,
            (1..).zip(remarks.map(|it| it.note(Ledger::Alarms)).chain([shelf])),
        )
        .lines;
        let mut alarms = Remembered::default();
        alarms.add_up(None, lines.iter());
        let mut standing = [seen, aside].map(|it| alarms.episodes[it].when_over(it));

        alarms.add_up(Some(&alarms.summary(6, now_ms)), [].iter());
        alarms.annotate(&mut standing[0]);
        assert!(standing[0].acknowledged);
        assert_eq!(alarms.returned(&standing)[0].name, gone);
        assert_eq!(alarms.shelved(&standing, now_ms)[0].name, aside);
    }
}
