//! Enters in the journal the changes of alarms that this copy has seen, however long ago it ceased to drive.
//!
//! Each batch is one write, on the condition that nobody has taken its first number. So no number is used twice.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{LONGEST_WAIT, Ledger, Note, Operation, Request, Ticket};
use baton_model::{Alarm, AlarmChange, Backlog, JournalEntry, LocalTime, PointId};

use super::Replica;
use super::context::Context;
use crate::registers::Purpose;

/// If the log has taken nothing for so long, our own disk keeps what waits.
const KEPT_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Scribe {
    backlog: Backlog,
    in_flight: Option<Ticket>,
    is_due: bool,
    /// When the backlog was last empty, or a batch was saved.
    moved_at: LocalTime,
    /// Whether the backlog has been through a token or a restart, and so will not be in the journal soon.
    is_stranded: bool,
    has_lost_some: bool,
}

impl Replica {
    /// Whether the backlog has overflowed since this was last asked.
    pub fn take_loss_of_alarms(&mut self) -> bool {
        std::mem::take(&mut self.scribe.has_lost_some)
    }

    /// What this copy shows after the journal's saved entries.
    pub fn survivors_alarms(&self) -> Backlog {
        if self.scribe.is_stranded { self.scribe.backlog.clone() } else { Backlog::default() }
    }
}

impl Scribe {
    pub fn new(cx: &Context) -> Self {
        let backlog = Backlog::from_numbers(cx.log.memo());
        let is_stranded = !backlog.is_empty();
        Self {
            backlog,
            in_flight: None,
            is_due: false,
            moved_at: cx.now.local,
            is_stranded,
            has_lost_some: false,
        }
    }

    pub fn take(&mut self, cx: &Context, changes: Vec<AlarmChange>) {
        self.has_lost_some |=
            self.backlog.add(&entered(cx), cx.log.status().committed.index, changes);
        self.is_due = true;
        self.is_stranded |= cx.is_surviving();
    }

    pub fn take_answer(&mut self, cx: &Context, ticket: Ticket, is_saved: bool) {
        if self.in_flight.take_if(|it| *it == ticket).is_some() && is_saved {
            (self.is_due, self.moved_at) = (true, cx.now.local);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.is_due = !self.backlog.is_empty();
        if !self.is_due {
            (self.moved_at, self.is_stranded) = (cx.now.local, false);
        }
        let is_stuck = self.is_stranded || cx.now.local - self.moved_at >= KEPT_AFTER;
        if is_stuck || !cx.log.memo().is_empty() {
            cx.log.set_memo(cx.now, self.backlog.to_numbers());
        }
    }

    /// While a new holder `is_refreshing`, it cannot tell which of the states that it has found are news.
    pub fn advance(&mut self, cx: &mut Context, is_refreshing: bool) {
        let is_informed = cx.is_surviving() || cx.is_caught_up() && !is_refreshing;
        if !is_informed || !std::mem::take(&mut self.is_due) {
            return;
        }
        if cx.line.journal.is_none() {
            self.backlog = Backlog::default();
        }
        let (entered, keys) = (entered(cx), Vec::from_iter(cx.line.alarms.iter().map(Alarm::key)));
        self.backlog.sift(&entered, &keys);
        if self.in_flight.is_none()
            && cx.log.status().leader.is_some()
            && cx.log.unsaved().is_empty()
            && let Some(write) = self.next_write(cx, &entered, &keys)
        {
            let body = self.backlog.next_line(&entered);
            let note = Note { ledger: Ledger::Journal, unix_ms: 0, body, signatures: vec![] };
            let note = cx.log.state().book(Ledger::Changes.mark()).map(|_| note.into());
            let request = Request { note, ..write.into() };
            self.in_flight = cx.log.submit(cx.now, request, cx.now.local + LONGEST_WAIT).ok();
        }
    }

    fn next_write(
        &self,
        cx: &Context,
        entered: &[JournalEntry],
        keys: &[u64],
    ) -> Option<Operation> {
        let batch = self.backlog.next_batch(entered, keys);
        let ring = cx.line.journal.filter(|_| !batch.is_empty())?;
        let register = |point| cx.registers.of(Purpose::Point(point));
        let [next, ..] = ring.slot(entered.last().map_or(0, |it| it.sequence) + 1);
        let outdated = self.outdated_acknowledgements(cx, keys);
        let mut values = BTreeMap::from_iter(batch.into_iter().flat_map(|it| ring.values_of(it)));
        values.extend(outdated.iter().map(|&it| (it, 0.0)));
        let values = values.into_iter().map(|(point, value)| Some((register(point)?, value)));
        let unchanged = outdated.into_iter().chain([next]);
        let conditions = unchanged.map(|it| Some((register(it)?, cx.as_read(it).version)));
        Some(Operation::Write {
            values: values.collect::<Option<_>>()?,
            conditions: conditions.collect::<Option<_>>()?,
        })
    }

    /// Those that stand from before a raising. Control takes them back itself, unless it has lost its state since.
    fn outdated_acknowledgements(&self, cx: &Context, keys: &[u64]) -> Vec<PointId> {
        let raisings = self.backlog.raisings();
        let outdated = cx.line.alarms.iter().zip(keys).filter(|&(it, key)| {
            raisings
                .get(key)
                .is_some_and(|&index| cx.setting(it.acknowledged).position.index <= index)
                && [it.active, it.acknowledged, it.shelve].map(|it| cx.cell(it).value)
                    == [1.0, 1.0, 0.0]
        });
        outdated.map(|it| it.0.acknowledged).collect()
    }
}

fn entered(cx: &Context) -> Vec<JournalEntry> {
    cx.line.journal.map(|ring| ring.entries(|it| cx.cell(it).value)).unwrap_or_default()
}
