//! Clients' halts that are not saved in time. The driving side takes those straight to the holder.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::Refusal;
use baton_model::{LocalTime, PointId, Stamp, Transition, fingerprint_of_bytes};

use super::context::Context;
use super::writes;
use crate::{Effect, Error, Halt, Key, Note, Notice, Ticket, Unsaved, Write};

/// Sooner, it might race a halt that is only slow, and make void an order that follows that.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// One that this copy cannot even try to save waits so long for the holder.
const PATIENCE: Duration = Duration::from_secs(1);

/// Each is sent again and again on the leases' sockets, so only so many go at a time, the oldest first.
const MOST_AT_ONCE: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Halts {
    open: BTreeMap<Ticket, Open>,
    last_id: Option<Stamp>,
    /// Those that the driving side has.
    told: Vec<Stamp>,
}

#[derive(Clone, Debug)]
struct Open {
    halt: Halt,
    /// Its write's note and key, until it has been recorded.
    unrecorded: Option<(Box<Note>, Option<Key>)>,
    due: LocalTime,
    /// Why the log has not taken the write, if it has not.
    refusal: Option<Error>,
    is_done: bool,
}

/// A halt, with what its record needs.
pub(super) struct Found {
    halt: Halt,
    unrecorded: Option<(Box<Note>, Option<Key>)>,
}

/// The part of a write that must get through. A setting goes only if that leaves no half of a batch behind.
fn among(cx: &Context, write: &Write) -> Vec<(PointId, f64)> {
    if write.values.iter().all(|it| cx.halts.is_plain(it.0)) {
        return Vec::new();
    }
    let first = writes::first_verdict(cx, write);
    let is_open = first.is_none_or(|it| matches!(it.refusal, Some(Refusal::Spent(_))));
    let is_kept = write.key.is_some() && cx.log.slips().any(|it| it.key == write.key);
    let is_plain = write.conditions.is_empty() && is_open && !is_kept;
    let mut values = BTreeMap::from_iter(write.values.iter().copied().filter(|_| is_plain));
    if !values.iter().all(|(&point, &value)| cx.halts.halts(point, cx.cell(point).value, value)) {
        values.retain(|&point, value| cx.halts.goes_alone(point, *value));
    }
    values.into_iter().collect()
}

impl super::Replica {
    /// The part of a write that goes straight to the holder, should the log fail it.
    pub fn halts_among(&self, values: &[(PointId, f64)]) -> Vec<(PointId, f64)> {
        among(&self.cx, &values.to_vec().into())
    }
}

impl Halts {
    /// The halt in a write, if it has one. That write needs a key, by which the holder will know its entry.
    pub fn find(&mut self, cx: &Context, write: &mut Write) -> Option<Found> {
        let values = Some(among(cx, write)).filter(|it| !it.is_empty())?;
        let stamp = Stamp::new(cx.boot, cx.now.local);
        let id = self.last_id.filter(|it| !it.precedes(stamp)).map_or(stamp, Stamp::next);
        self.last_id = Some(id);
        let key = write.key.get_or_insert_with(|| {
            let name = fingerprint_of_bytes(format!("{:?}", (cx.me, id)).as_bytes());
            Key { name: format!("{name:x}"), digest: 0 }.made_up()
        });
        let halt = Halt { id, key: key.id(), revision: cx.line.revision, values };
        Some(Found { halt, unrecorded: write.note.clone().map(|note| (note, write.key.clone())) })
    }

    /// Follows a write that has this halt, and that has `begun` or been refused.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        halt: Option<Found>,
        deadline: Option<LocalTime>,
        begun: Result<Ticket, Error>,
    ) -> Result<Ticket, Error> {
        let (now, left) = (cx.now.local, deadline.map_or(Duration::MAX, |it| it - cx.now.local));
        let Some(Found { halt, unrecorded }) = halt.filter(|_| !left.is_zero()) else {
            return begun;
        };
        let (ticket, due) = match begun {
            Ok(ticket) => (ticket, now + OVERDUE_AFTER.min(left / 2)),
            Err(Error::CatchingUp | Error::Busy | Error::Swamped | Error::Unwitnessed)
                if self.open.len() < MOST_AT_ONCE =>
            {
                (cx.ticket(), now)
            }
            Err(_) => return begun,
        };
        self.open
            .insert(ticket, Open { halt, unrecorded, due, refusal: begun.err(), is_done: false });
        Ok(ticket)
    }

    /// This write is not about to be saved, so any halt in it waits no longer.
    pub fn hurry(&mut self, cx: &Context, ticket: Ticket) {
        self.open.entry(ticket).and_modify(|it| it.due = it.due.min(cx.now.local));
    }

    pub fn revise(&mut self, cx: &mut Context, transition: &Transition) {
        for Open { halt, .. } in self.open.values_mut() {
            halt.values = transition.ids.keys(std::mem::take(&mut halt.values));
            halt.revision = transition.new.revision;
        }
        let told = self.open.values().map(|it| &it.halt).filter(|it| self.told.contains(&it.id));
        cx.effects.notify(Notice::Halts(told.cloned().collect()));
    }

    pub fn note_done(&mut self, id: Stamp) {
        for open in self.open.values_mut().filter(|it| it.halt.id == id && !it.is_done) {
            open.is_done = true;
        }
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        if self.open.remove(&ticket).is_some_and(|it| it.refusal.is_some()) {
            cx.effects.push(Effect::Written(ticket, Err(Error::NoMajority)));
        }
    }

    /// The log refuses a write whole if one of its halts is spent, or if it has no room for the key. Any other halt
    /// has yet to get through.
    fn keep_unspent(&mut self, cx: &mut Context) {
        let answers = cx.effects.answers().filter_map(|it| Some((it.0, it.1.err()?)));
        for (ticket, error) in
            Vec::from_iter(answers.filter(|it| matches!(it.1, Error::Spent(_) | Error::Busy)))
        {
            let Some(Open { halt, due, refusal: refusal @ None, .. }) = self.open.get_mut(&ticket)
            else {
                continue;
            };
            halt.values.retain(|it| cx.spent(halt.key, it.0).is_none());
            if halt.values.is_empty() {
                self.open.remove(&ticket);
            } else {
                (*due, *refusal) = (cx.now.local, Some(error));
                cx.effects.withhold(ticket);
            }
        }
    }

    /// Puts right the answers that are about to be given, and tells the driving side whose clients still wait.
    pub fn advance(&mut self, cx: &mut Context) {
        let now = cx.now.local;
        self.keep_unspent(cx);
        for (&ticket, open) in &self.open {
            let refusal = open.refusal.filter(|_| open.is_done || now - open.due >= PATIENCE);
            refusal
                .into_iter()
                .for_each(|error| cx.effects.push(Effect::Written(ticket, Err(error))));
        }
        for (ticket, result) in cx.effects.answers() {
            match (self.open.remove(&ticket), result) {
                (Some(open), Err(error)) if open.is_done => *error = Error::HaltedUnsaved,
                // It can no longer be said that nothing has changed.
                (Some(open), Err(error)) if self.told.contains(&open.halt.id) => {
                    *error = Error::NoMajority
                }
                _ => {}
            }
        }
        // It may act though no answer comes back, so it is recorded as it is sent.
        for open in self.open.values_mut().filter(|open| open.due <= now) {
            let Some((note, key)) = open.unrecorded.take() else { continue };
            let with_old = |&(point, value): &(_, f64)| (point, cx.cell(point).value, value);
            let values = open.halt.values.iter().map(with_old).collect();
            cx.effects.push(Effect::Unsaved(Unsaved { note, key, values, are_stops: true }));
        }
        let overdue =
            self.open.values().filter(|it| it.due <= now && !it.is_done).take(MOST_AT_ONCE);
        let ids = Vec::from_iter(overdue.clone().map(|it| it.halt.id));
        if ids != self.told {
            self.told = ids;
            cx.effects.notify(Notice::Halts(overdue.map(|it| it.halt.clone()).collect()));
        }
    }
}
