//! Clients' stops that are not saved in time. The driving side takes those straight to the holder, as overrides.
//! Each has one key on both of those roads, and is followed until its deadline, however many there are.
//!
//! See `journal/decisions/a-stop-has-one-identity.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{LONGEST_WAIT, Refusal};
use baton_model::{KeyId, LocalTime, LogPosition, PointId, Stamp, Transition};

use super::context::Context;
use super::{spent, writes};
use crate::{DirectValue, DirectWrite, Effect, Error, Key, Note, Ticket, Unsaved, Write};

/// Until then the log has the stop to itself, which keeps its write whole.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Halts {
    open: BTreeMap<Ticket, Open>,
}

#[derive(Clone, Debug)]
struct Open {
    write: DirectWrite,
    /// Its write's note and key, until it has been recorded.
    unrecorded: Option<(Box<Note>, Option<Key>)>,
    due: LocalTime,
    /// Why the log has not taken the write, if it has not.
    refusal: Option<Error>,
    has_clients_key: bool,
    is_sent: bool,
    is_taken: bool,
}

/// The stops of a write, with what their record needs.
pub(super) struct Found {
    stops: Vec<(PointId, f64)>,
    asked: Stamp,
    key: KeyId,
    has_clients_key: bool,
    unrecorded: Option<(Box<Note>, Option<Key>)>,
}

/// The part of a write that must get through. A setting goes only if that leaves no half of a batch behind.
pub(super) fn stops_among(cx: &Context, values: &[(PointId, f64)]) -> Vec<(PointId, f64)> {
    if values.iter().all(|it| cx.halts.is_plain(it.0)) {
        return Vec::new();
    }
    let mut values = BTreeMap::from_iter(values.iter().copied());
    if !values.iter().all(|(&point, &value)| cx.halts.halts(point, cx.cell(point).value, value)) {
        values.retain(|&point, value| cx.halts.goes_alone(point, *value));
    }
    values.into_iter().collect()
}

/// Those of a write that is meant for the log, unless it has conditions or is a repeat. It gets a key if it has none.
pub(super) fn find(cx: &mut Context, write: &mut Write) -> Option<Found> {
    let stops = stops_among(cx, &write.values);
    if stops.is_empty() || cx.is_surviving() || !write.conditions.is_empty() {
        return None;
    }
    let first = writes::first_verdict(cx, write);
    let is_judged = first.is_some_and(|first| !matches!(first.refusal, Some(Refusal::Spent(_))));
    if is_judged
        || write.key.as_ref().is_some_and(|key| cx.log.table().key_named(&key.name).is_some())
    {
        return None;
    }
    let (asked, has_clients_key) = (cx.stamp(), write.key.is_some());
    let unrecorded = write.note.clone().map(|note| (note, write.key.clone()));
    let key = write.key.get_or_insert_with(|| Key::made_up(asked)).id();
    Some(Found { stops, asked, key, has_clients_key, unrecorded })
}

/// Whether an error says only that this copy cannot try to save a write now.
fn is_obstacle(error: Error) -> bool {
    matches!(error, Error::CatchingUp | Error::Busy | Error::Swamped)
}

fn as_direct(cx: &Context, stops: Vec<(PointId, f64)>) -> Vec<DirectValue> {
    let stop = |(point, value)| DirectValue { point, value, is_stop: true, issued: None };
    writes::with_marks(cx, stops).into_iter().map(stop).collect()
}

/// When the stops of a write that comes now cease to wait for the rest of it.
pub(super) fn overdue_at(cx: &Context, deadline: Option<LocalTime>) -> LocalTime {
    let left = deadline.map_or(Duration::MAX, |it| it - cx.now.local);
    cx.now.local + OVERDUE_AFTER.min(left / 2)
}

/// When they cease to count.
pub(super) fn last_moment(cx: &Context, deadline: Option<LocalTime>) -> LocalTime {
    deadline.into_iter().fold(cx.now.local + LONGEST_WAIT, LocalTime::min)
}

/// The same write under a later revision's ids.
pub(super) fn renumber(write: &mut DirectWrite, transition: &Transition) {
    let values = write.values.iter().filter_map(|&value| {
        Some(DirectValue { point: transition.ids.point(value.point)?, ..value })
    });
    (write.values, write.revision) = (values.collect(), transition.new.revision);
}

impl super::Replica {
    /// Whether no write of this point is a stop or an order.
    pub fn is_plain(&self, point: PointId) -> bool {
        self.cx.halts.is_plain(point)
    }

    /// The part of a write that goes straight to the holder, should the log fail it.
    pub fn halts_among(&self, values: &[(PointId, f64)]) -> Vec<(PointId, f64)> {
        stops_among(&self.cx, values)
    }
}

impl Halts {
    /// Follows a write that has these stops, and that has `begun` or been refused.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        found: Option<Found>,
        deadline: Option<LocalTime>,
        begun: Result<Ticket, Error>,
    ) -> Result<Ticket, Error> {
        let Some(Found { stops, asked, key, has_clients_key, unrecorded }) = found else {
            return begun;
        };
        if deadline.is_some_and(|it| it <= cx.now.local) {
            return begun;
        }
        let (ticket, due) = match begun {
            Ok(ticket) => (ticket, overdue_at(cx, deadline)),
            Err(error) if is_obstacle(error) => (cx.ticket(), cx.now.local),
            Err(_) => return begun,
        };
        let write = DirectWrite {
            asked,
            revision: cx.line.revision,
            key,
            deadline: last_moment(cx, deadline),
            is_survivors: false,
            after: LogPosition::default(),
            values: as_direct(cx, stops),
        };
        let (refusal, is_sent, is_taken) = (begun.err(), false, false);
        let open = Open { write, unrecorded, due, refusal, has_clients_key, is_sent, is_taken };
        self.open.insert(ticket, open);
        Ok(ticket)
    }

    pub fn renumber(&mut self, transition: &Transition) {
        for open in self.open.values_mut() {
            renumber(&mut open.write, transition);
        }
    }

    pub fn note_taken(&mut self, asked: Stamp) {
        for open in self.open.values_mut().filter(|open| open.write.asked == asked) {
            open.is_taken = true;
        }
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        if self.open.remove(&ticket).is_some_and(|it| it.refusal.is_some()) {
            cx.effects.push(Effect::Written(ticket, Err(Error::NoMajority)));
        }
    }

    /// The log refuses a write whole if one of its stops is spent, or if it has no room for it. Any other stop
    /// has yet to get through.
    fn keep_unspent(&mut self, cx: &mut Context) {
        let errors = cx.effects.answers().filter_map(|it| Some((it.0, it.1.err()?)));
        for (ticket, error) in
            Vec::from_iter(errors.filter(|it| matches!(it.1, Error::Spent(_)) || is_obstacle(it.1)))
        {
            let Some(Open { write, due, refusal: refusal @ None, .. }) = self.open.get_mut(&ticket)
            else {
                continue;
            };
            let is_spent = |point| spent::logged(cx, write.key, point).is_some();
            let stops =
                write.values.iter().filter(|it| !cx.halts.is_mark(it.point) && !is_spent(it.point));
            write.values = as_direct(cx, stops.map(|it| (it.point, it.value)).collect());
            if write.values.is_empty() {
                self.open.remove(&ticket);
            } else {
                (*due, *refusal) = (cx.now.local, Some(error));
                cx.effects.withhold(ticket);
            }
        }
    }

    /// Puts right the answers that are about to be given, and sends the stops that are overdue.
    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.local;
        self.keep_unspent(cx);
        for (&ticket, open) in &self.open {
            if let Some(error) = open.refusal
                && (open.is_taken || now >= open.write.deadline)
            {
                cx.effects.push(Effect::Written(ticket, Err(error)));
            }
        }
        for (ticket, result) in cx.effects.answers() {
            match (self.open.remove(&ticket), result) {
                (Some(open), Err(error)) if open.is_taken => *error = Error::HaltedUnsaved,
                // It can no longer be said that nothing has changed.
                (Some(open), Err(error)) if open.is_sent => *error = Error::NoMajority,
                // Its entry has met the stop that control had saved, but its client has asked only once.
                (Some(open), Ok(written)) if !open.has_clients_key => written.is_repeat = false,
                _ => {}
            }
        }
        for open in self.open.values_mut().filter(|open| open.due <= now && !open.is_sent) {
            open.is_sent = true;
            // It may act though no answer comes back, so it is recorded as it is sent.
            if let Some((note, key)) = open.unrecorded.take() {
                let asked = open.write.values.iter().filter(|it| !cx.halts.is_mark(it.point));
                let values =
                    asked.map(|it| (it.point, cx.cell(it.point).value, it.value)).collect();
                cx.effects.push(Effect::Unsaved(Unsaved { note, key, values, version: None }));
            }
        }
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        let next = |open: &Open| match open.is_sent {
            false => Some(open.due),
            true => open.refusal.and(Some(open.write.deadline)),
        };
        self.open.values().filter_map(next).min()
    }

    /// Those that the holder has yet to take.
    pub fn overdue(&self) -> impl Iterator<Item = &DirectWrite> {
        self.open.values().filter(|open| open.is_sent && !open.is_taken).map(|open| &open.write)
    }
}
