//! Clients' stops that are not saved in time. The driving side takes those straight to the holder, as overrides.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_log::{Operation, Report, Reported};
use baton_model::{
    KeyId, LocalTime, LogPosition, Override, OverrideId, OverrideKind, PointId, Stamp, Transition,
};

use super::context::Context;
use super::overrides::reported;
use super::writes;
use crate::{DirectValue, DirectWrite, Effect, Error, Key, Note, Ticket, Unsaved, Write};

/// Sooner, it might race a stop that is only slow, and outlast an order that follows that.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// One that this copy cannot even try to save waits so long for the holder.
const PATIENCE: Duration = Duration::from_secs(1);

/// Each is sent again and again on the leases' sockets, so only so many go at a time, the oldest first.
const MOST_AT_ONCE: usize = 64;

/// The keys of so many that control has taken are remembered.
const MOST_REMEMBERED: usize = 1_024;

#[derive(Clone, Debug, Default)]
pub(super) struct Halts {
    open: BTreeMap<Ticket, Open>,
    /// Oldest first.
    carried_out: VecDeque<CarriedOut>,
}

/// The stops of a write with a key. Its repeat must not undo a later write.
#[derive(Clone, Debug)]
struct CarriedOut {
    key: Key,
    stops: Vec<Reported>,
    at: LocalTime,
}

#[derive(Clone, Debug)]
struct Open {
    write: DirectWrite,
    key: Option<Key>,
    /// Until it has been recorded.
    note: Option<Box<Note>>,
    /// Whether its client's write had nothing else.
    is_whole: bool,
    due: LocalTime,
    /// Why the log has not taken the write, if it has not.
    refusal: Option<Error>,
    is_sent: bool,
    is_taken: bool,
}

/// The stops of a write, with what their record needs.
pub(super) struct Found {
    stops: Vec<(PointId, f64)>,
    key: Option<Key>,
    note: Option<Box<Note>>,
    is_whole: bool,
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

/// Those of a write that is meant for the log, unless it has conditions or is a repeat.
pub(super) fn find(cx: &Context, write: &Write) -> Option<Found> {
    let stops = stops_among(cx, &write.values);
    if stops.is_empty() || cx.is_surviving() || !write.conditions.is_empty() {
        return None;
    }
    if let Some(key) = &write.key
        && (cx.log.state().verdict_under(key).is_some()
            || cx.log.table().key_named(&key.name).is_some())
    {
        return None;
    }
    let is_whole = stops.len() == write.values.len();
    Some(Found { stops, key: write.key.clone(), note: write.note.clone(), is_whole })
}

/// When the stops of a write that comes now cease to wait for the rest of it.
pub(super) fn overdue_at(cx: &Context, deadline: Option<LocalTime>) -> LocalTime {
    let left = deadline.map_or(Duration::MAX, |it| it - cx.now.local);
    cx.now.local + OVERDUE_AFTER.min(left / 2)
}

/// The same write under a later revision's ids.
pub(super) fn renumber(write: &mut DirectWrite, transition: &Transition) {
    let values = write.values.iter().filter_map(|&value| {
        Some(DirectValue { point: transition.ids.point(value.point)?, ..value })
    });
    (write.values, write.revision) = (values.collect(), transition.new.revision);
}

impl super::Replica {
    /// The part of a write that goes straight to the holder, should the log fail it.
    pub fn halts_among(&self, values: &[(PointId, f64)]) -> Vec<(PointId, f64)> {
        stops_among(&self.cx, values)
    }
}

impl Halts {
    fn first_under(&self, key: Option<&Key>) -> Option<&CarriedOut> {
        self.carried_out.iter().find(|first| Some(&first.key) == key)
    }

    /// Refuses the repeat of a write whose stop has been carried out and lifted, unless the log can answer it.
    pub fn check_repeat(&self, cx: &Context, write: &Write) -> Result<(), Error> {
        let Some(first) = self.first_under(write.key.as_ref()) else { return Ok(()) };
        if writes::first_verdict(cx, write).is_some() {
            return Ok(());
        }
        for stop in &first.stops {
            let Some(point) = cx.written_point(stop.name()) else { continue };
            let (it, marks) = (stop.get(), cx.marks(point));
            let later = match cx.log.table().get(stop.name()).map(Reported::get) {
                Some(kept) if kept.outranks(&it) => kept.value,
                _ if !it.stands(&marks) => cx.cell(point).value,
                _ => continue,
            };
            if later != it.value && !cx.halts.is_mark(point) {
                return Err(Error::Spent(point));
            }
        }
        Ok(())
    }

    pub fn tick(&mut self, cx: &Context) {
        self.carried_out.retain(|first| cx.now.local - first.at < KeyId::USUALLY_HONOURED);
    }

    /// Follows a write that has these stops, and that has `begun` or been refused.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        found: Option<Found>,
        deadline: Option<LocalTime>,
        begun: Result<Ticket, Error>,
    ) -> Result<Ticket, Error> {
        let Some(Found { stops, key, note, is_whole }) = found else { return begun };
        if deadline.is_some_and(|it| it <= cx.now.local) {
            return begun;
        }
        let (ticket, due) = match begun {
            Ok(ticket) => (ticket, overdue_at(cx, deadline)),
            Err(Error::CatchingUp | Error::Busy | Error::Swamped)
                if self.open.len() < MOST_AT_ONCE =>
            {
                (cx.ticket(), cx.now.local)
            }
            Err(_) => return begun,
        };
        let stop = |(point, value)| DirectValue { point, value, is_stop: true, issued: None };
        let values = writes::with_marks(cx, stops).into_iter().map(stop).collect();
        let write = DirectWrite {
            asked: cx.stamp(),
            revision: cx.line.revision,
            key: key.as_ref().map(Key::id),
            after: LogPosition::default(),
            values,
        };
        let refusal = begun.err();
        let is_taken = self.first_under(key.as_ref()).is_some();
        let open = Open { write, key, note, is_whole, due, refusal, is_sent: false, is_taken };
        self.open.insert(ticket, open);
        Ok(ticket)
    }

    pub fn renumber(&mut self, transition: &Transition) {
        self.open.values_mut().for_each(|open| renumber(&mut open.write, transition));
    }

    /// Control has a write, which may be ours. Only we can tell the log its key.
    pub fn note_taken(
        &mut self,
        cx: &mut Context,
        asked: Stamp,
        id: OverrideId,
        base: LogPosition,
    ) {
        let is_it = |open: &&mut Open| open.write.asked == asked && !open.is_taken;
        let Some(open) = self.open.values_mut().find(is_it) else { return };
        open.is_taken = true;
        let Some(key) = open.key.clone() else { return };
        let stop = |it: &DirectValue| {
            reported(cx, it.point, Override { id, value: it.value, base, kind: OverrideKind::Stop })
        };
        let stops = Vec::from_iter(open.write.values.iter().map(stop));
        // By then the write's own entry has landed, or never will.
        if open.is_whole && cx.chores.operations().count() < MOST_AT_ONCE {
            let report = Report::of_stops(stops.clone(), key.clone());
            cx.chores.add_from(cx.now.local + OVERDUE_AFTER, Operation::Override(report.into()));
        }
        if self.carried_out.len() == MOST_REMEMBERED {
            self.carried_out.pop_front();
        }
        self.carried_out.push_back(CarriedOut { key, stops, at: cx.now.local });
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        if self.open.remove(&ticket).is_some_and(|it| it.refusal.is_some()) {
            cx.effects.push(Effect::Written(ticket, Err(Error::NoMajority)));
        }
    }

    /// The log refuses a write whole if it has no room for the key. Its stops have yet to get through.
    fn keep_refused(&mut self, cx: &mut Context) {
        let refused = cx.effects.answers().filter(|it| *it.1 == Err(Error::Busy));
        for ticket in Vec::from_iter(refused.map(|it| it.0)) {
            if let Some(Open { due, refusal: refusal @ None, .. }) = self.open.get_mut(&ticket) {
                (*due, *refusal) = (cx.now.local, Some(Error::Busy));
                cx.effects.withhold(ticket);
            }
        }
    }

    /// Puts right the answers that are about to be given, and sends the stops that are overdue.
    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.local;
        self.keep_refused(cx);
        for (&ticket, open) in &self.open {
            if let Some(error) = open.refusal
                && (open.is_taken || now - open.due >= PATIENCE)
            {
                cx.effects.push(Effect::Written(ticket, Err(error)));
            }
        }
        for (ticket, result) in cx.effects.answers() {
            match (self.open.remove(&ticket), result) {
                (Some(open), Err(error)) if open.is_taken => *error = Error::HaltedUnsaved,
                // It can no longer be said that nothing has changed.
                (Some(open), Err(error)) if open.is_sent => *error = Error::NoMajority,
                _ => {}
            }
        }
        let overdue = self.open.values_mut().filter(|open| open.due <= now && !open.is_taken);
        for open in overdue.take(MOST_AT_ONCE) {
            open.is_sent = true;
            // It may act though no answer comes back, so it is recorded as it is sent.
            if let Some(note) = open.note.take() {
                let key = open.key.clone();
                let asked = open.write.values.iter().filter(|it| !cx.halts.is_mark(it.point));
                let values =
                    asked.map(|it| (it.point, cx.cell(it.point).value, it.value)).collect();
                cx.effects.push(Effect::Unsaved(Unsaved { note, key, values, are_stops: true }));
            }
        }
    }

    /// Those that the holder has yet to take.
    pub fn overdue(&self) -> impl Iterator<Item = &DirectWrite> {
        self.open.values().filter(|open| open.is_sent && !open.is_taken).map(|open| &open.write)
    }
}
