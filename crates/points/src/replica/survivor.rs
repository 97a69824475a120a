//! Writes under the arbiter's token. Each goes to control as overrides, and then into the [table](baton_log::Table)
//! on our own disk. It is answered when both have it.
//!
//! See `journal/decisions/a-survivors-table.md`.

use baton_log::{Key, LONGEST_WAIT, Note, Reported};
use baton_model::{
    Epoch, LocalTime, LogPosition, Override, OverrideId, OverrideKind, PointId, Reply, Stamp,
    Transition,
};

use super::context::Context;
use super::halts;
use super::overrides::{Overrides, reported};
use super::writes::{self, Stamps};
use crate::{
    DirectValue, DirectWrite, Effect, Error, Ledger, Ticket, Unsaved, Version, Write, Written,
};

/// No more writes than this are under way at a time, unless they have stops.
const MOST_PENDING: usize = 1_024;

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    /// Oldest first.
    pending: Vec<Pending>,
    /// A disk that we have lost had the log up to here, so our writes come later.
    follows: LogPosition,
    /// That of our last write.
    version: Version,
}

#[derive(Clone, Debug)]
struct Pending {
    write: DirectWrite,
    token: u32,
    key: Option<Key>,
    /// Until it has been recorded.
    note: Option<Box<Note>>,
    /// For its record, from when it is sent: each point, with its value before and after.
    changes: Vec<(PointId, f64, f64)>,
    /// Whether only its stops are left, since the rest could not be kept.
    is_reduced: bool,
    /// Its client's, and then those of its repeats.
    tickets: Vec<Ticket>,
    deadline: LocalTime,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// Nothing can take a write back from control. So the disk must first complete a save beyond so many, in time.
    Probing { saves: u64, until: LocalTime },
    /// It waits for control.
    Sent,
    /// It waits until the disk has so many changes of the table.
    Syncing { changes: u64, version: Version, is_repeat: bool },
}

impl Survivor {
    /// The entries up to here were saved before our next write, though we may lack them.
    pub fn follow(&mut self, position: LogPosition) {
        self.follows = self.follows.max(position);
    }

    pub fn renumber(&mut self, transition: &Transition) {
        for pending in self.pending.iter_mut() {
            halts::renumber(&mut pending.write, transition);
        }
    }

    /// Takes a client's write.
    pub fn write(
        &mut self,
        cx: &mut Context,
        write: Write,
        heard: &Stamps,
    ) -> Result<Ticket, Error> {
        let Write { values, key, conditions, deadline, note, .. } = write;
        if !conditions.is_empty() {
            return Err(Error::ConditionAtSurvivor);
        }
        let stops = writes::with_marks(cx, halts::stops_among(cx, &values));
        let values = writes::with_marks(cx, values);
        let dates = writes::dates(cx, &values, heard);
        let direct = |(point, value)| {
            let (is_stop, issued) = (stops.contains_key(&point), dates.get(&point).copied());
            DirectValue { point, value, is_stop, issued }
        };
        let values = Vec::from_iter(values.into_iter().map(direct));
        let room = self.check_room(cx, &values);
        if stops.is_empty() {
            room?;
        }
        // Its own save may take as long as the probe. And a stop gets to control only while its client waits.
        let mut until =
            (cx.now.local + LONGEST_WAIT / 2).min(deadline.unwrap_or(cx.now.local + LONGEST_WAIT));
        if room.is_err() {
            until = cx.now.local;
        } else if !stops.is_empty() {
            until = until.min(halts::overdue_at(cx, deadline));
        }
        if !cx.log.is_disk_idle_and_slow() {
            cx.log.probe_disk(cx.now);
        }
        let (ticket, stage) = (cx.ticket(), Stage::Probing { saves: cx.log.saves(), until });
        let mut pending = Pending::new(cx, values, key, stage);
        pending.write.after = pending.write.after.max(self.follows).max(furthest_base(cx));
        pending.write.deadline = halts::last_moment(cx, deadline);
        self.pending.push(Pending { note, tickets: vec![ticket], ..pending });
        Ok(ticket)
    }

    fn check_room(&self, cx: &Context, values: &[DirectValue]) -> Result<(), Error> {
        if self.pending.len() >= MOST_PENDING {
            return Err(Error::Busy);
        }
        let (tip, mut all) = (cx.log.status().tip, Vec::new());
        let writes = self.pending.iter().map(|pending| &pending.write.values[..]).chain([values]);
        for (nth, write) in (0..).zip(writes) {
            // No id or version is longer than these.
            let id = OverrideId { epoch: Epoch(u64::MAX), count: u64::MAX - nth };
            let version = Version::of_survivor(Version::of(tip), (u32::MAX, 0));
            all.extend(write.iter().map(|value| kept(cx, value, id, tip.into()).told(version)));
        }
        Ok(cx.log.table().check_room(&all)?)
    }

    /// Takes a key that has no values. Its client repeats it until it has a [first answer](Self::first_answer).
    pub fn keep_key(&mut self, cx: &mut Context, key: Key) {
        if !self.knows(cx, &key) {
            self.pending.push(Pending::new(cx, Vec::new(), Some(key), Stage::Sent));
            let asked = self.pending[self.pending.len() - 1].write.asked;
            self.note_taken(cx, asked, OverrideId::default(), LogPosition::default());
        }
    }

    /// Whether we have taken a write under this key's name, and the log has yet to hear of it.
    pub fn knows(&self, cx: &Context, key: &Key) -> bool {
        self.place_of(key).is_some() || cx.log.table().key_named(&key.name).is_some()
    }

    fn place_of(&self, key: &Key) -> Option<usize> {
        let has_name = |it: &Pending| it.key.as_ref().is_some_and(|it| it.name == key.name);
        self.pending.iter().position(has_name)
    }

    /// The answer to that write, once it has had one.
    pub fn first_answer(&self, cx: &Context, key: &Key) -> Option<Result<Written, Error>> {
        let (first, version) = cx.log.table().key_named(&key.name)?;
        if first != key {
            return Some(Err(Error::KeyReused));
        }
        self.place_of(key).is_none().then_some(Ok(Written {
            version,
            saved: false,
            is_repeat: true,
        }))
    }

    /// Gives a repeat of such a write the first one's answer, which may have yet to come.
    pub fn repeat(&mut self, cx: &mut Context, key: &Key) -> Option<Result<Ticket, Error>> {
        if self.place_of(key).is_none() {
            let (first, version) = cx.log.table().key_named(&key.name)?;
            let stage =
                Stage::Syncing { changes: cx.log.table_changes(), version, is_repeat: true };
            let first = Some(first.clone());
            self.pending.push(Pending::new(cx, Vec::new(), first, stage));
        }
        let place = self.place_of(key)?;
        if self.pending[place].key.as_ref() != Some(key) {
            return Some(Err(Error::KeyReused));
        }
        let ticket = cx.ticket();
        self.pending[place].tickets.push(ticket);
        Some(Ok(ticket))
    }

    /// A write whose client has gone is dropped, unless control may have it.
    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        let is_its =
            |it: &mut Pending| it.tickets == [ticket] && matches!(it.stage, Stage::Probing { .. });
        for mut pending in self.pending.extract_if(.., is_its) {
            pending.answer(cx, Err(Error::NoMajority));
        }
    }

    /// Control has a write, which may be ours.
    pub fn note_taken(
        &mut self,
        cx: &mut Context,
        asked: Stamp,
        id: OverrideId,
        base: LogPosition,
    ) {
        let is_it = |it: &&mut Pending| it.write.asked == asked && it.stage == Stage::Sent;
        let Some(pending) = self.pending.iter_mut().find(is_it) else { return };
        let after = Version::of(base.into()).max(self.version);
        let version = Version::of_survivor(after, (pending.token, self.version.serial().1 + 1));
        self.version = version;
        let values = pending
            .write
            .values
            .iter()
            .map(|value| kept(cx, value, id, base).told(version))
            .collect();
        let key = if pending.is_reduced { None } else { pending.key.clone() };
        cx.log.keep(cx.now, pending.token, values, key.map(|key| (key, version)));
        pending.stage =
            Stage::Syncing { changes: cx.log.table_changes(), version, is_repeat: false };
        pending.record(cx, Some(version));
    }

    /// Keeps control's own writes. It asks again until the log has them.
    pub fn keep_reply(&self, cx: &mut Context, reply: &Reply) {
        let mut values = Vec::new();
        for &(point, value, follows) in &reply.values {
            let it = Override {
                id: reply.id,
                value,
                base: reply.seen,
                kind: OverrideKind::Control { follows },
            };
            let kept = cx.log.table().get(cx.line.catalog.point(point).name).map(Reported::get);
            let is_kept = kept.is_some_and(|kept| {
                (kept.value, kept.kind) == (value, it.kind) && kept.stands(&cx.marks(point))
            });
            if !is_kept {
                values.push(reported(cx, point, it));
            }
        }
        if let Some(token) = cx.token
            && !values.is_empty()
        {
            cx.log.keep(cx.now, token, values, None);
        }
    }

    /// Moves each write on, in their order.
    pub fn advance(&mut self, cx: &mut Context, overrides: &mut Overrides) {
        let now = cx.now.local;
        // No write may follow the stop of a later one to control.
        let last_overdue = self.pending.iter().rposition(|it| it.has_stop() && it.is_overdue(now));
        let mut place = 0;
        self.pending.retain_mut(|pending| {
            let is_passed = Some(place) <= last_overdue;
            place += 1;
            pending.advance(cx, overrides, is_passed)
        });
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        let due = |pending: &Pending| match pending.stage {
            Stage::Probing { until, .. } => Some(until),
            _ => (!pending.tickets.is_empty()).then_some(pending.deadline),
        };
        self.pending.iter().filter_map(due).min()
    }

    pub fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The writes that control has yet to take.
    pub fn sent(&self) -> impl Iterator<Item = &DirectWrite> {
        self.pending.iter().filter(|it| it.stage == Stage::Sent).map(|it| &it.write)
    }

    /// The points of the writes that control may have, and our disk does not.
    pub fn unfinished_points(&self) -> impl Iterator<Item = PointId> {
        let begun = self.pending.iter().filter(|it| !matches!(it.stage, Stage::Probing { .. }));
        begun.flat_map(|it| &it.write.values).map(|it| it.point)
    }
}

impl Pending {
    fn new(cx: &mut Context, values: Vec<DirectValue>, key: Option<Key>, stage: Stage) -> Self {
        let asked = cx.stamp();
        Self {
            write: DirectWrite {
                asked,
                revision: cx.line.revision,
                key: Key::made_up(asked).id(),
                deadline: cx.now.local + LONGEST_WAIT,
                is_survivors: true,
                after: cx.log.status().tip.into(),
                values,
            },
            token: cx.token.unwrap_or_default(),
            key,
            note: None,
            changes: Vec::new(),
            is_reduced: false,
            tickets: Vec::new(),
            deadline: cx.now.local + LONGEST_WAIT,
            stage,
        }
    }

    fn has_stop(&self) -> bool {
        self.write.values.iter().any(|value| value.is_stop)
    }

    fn is_overdue(&self, now: LocalTime) -> bool {
        matches!(self.stage, Stage::Probing { until, .. } if until <= now)
    }

    /// Returns whether it is still pending.
    fn advance(&mut self, cx: &mut Context, overrides: &mut Overrides, is_passed: bool) -> bool {
        let now = cx.now.local;
        match self.stage {
            Stage::Probing { .. }
                if is_passed || self.is_overdue(now) || cx.token != Some(self.token) =>
            {
                if !self.has_stop() {
                    self.answer(
                        cx,
                        Err(if cx.is_surviving() { Error::NoMajority } else { Error::Busy }),
                    );
                    return false;
                }
                self.is_reduced = self.write.values.iter().any(|value| !value.is_stop);
                self.write.values.retain(|value| value.is_stop);
                self.send(cx, overrides);
            }
            Stage::Probing { saves, .. } => {
                if cx.log.saves() > saves || cx.log.is_disk_idle_and_slow() {
                    self.send(cx, overrides);
                }
            }
            // Control may yet say that it has the write, and the table must then have all of it.
            Stage::Sent if now >= self.deadline => {
                self.record(cx, None);
                self.answer(cx, Err(Error::NoMajority));
                if now - self.deadline >= LONGEST_WAIT {
                    overrides.show_write(&[]);
                    return false;
                }
            }
            Stage::Sent => {}
            Stage::Syncing { changes, version, is_repeat } => {
                let result = if self.is_reduced {
                    Err(Error::HaltedUnsaved)
                } else if cx.log.has_synced_table(changes) {
                    Ok(Written { version, saved: false, is_repeat })
                } else if now < self.deadline {
                    return true;
                } else {
                    Err(if self.has_stop() { Error::HaltedUnsaved } else { Error::NoMajority })
                };
                overrides.show_write(&self.write.values);
                self.answer(cx, result);
                return false;
            }
        }
        true
    }

    fn send(&mut self, cx: &mut Context, overrides: &mut Overrides) {
        self.stage = Stage::Sent;
        self.write.after = self.write.after.max(cx.log.status().tip.into());
        for &DirectValue { point, value, .. } in &self.write.values {
            let before = overrides.note_sent(point, value).unwrap_or(cx.cell(point).value);
            if !cx.halts.is_mark(point) {
                self.changes.push((point, before, value));
            }
        }
        if self.is_reduced {
            self.record(cx, None);
        }
    }

    /// Without a `version` control has not said that it has the write, which may act all the same.
    fn record(&mut self, cx: &mut Context, version: Option<Version>) {
        let Some(note) = self.note.take() else { return };
        let mut values = std::mem::take(&mut self.changes);
        if version.is_none() {
            // Each then gets a record of its own.
            let mut room = if note.ledger == Ledger::Bulk { 0 } else { note.ledger.most_values() };
            let stops = self.write.values.iter().filter(|it| it.is_stop);
            let stops = std::collections::BTreeSet::from_iter(stops.map(|it| it.point));
            values.retain(|(point, ..)| {
                let has_room = room > 0;
                room = room.saturating_sub(1);
                has_room || stops.contains(point)
            });
        }
        cx.effects.push(Effect::Unsaved(Unsaved { note, key: self.key.clone(), values, version }));
    }

    fn answer(&mut self, cx: &mut Context, result: Result<Written, Error>) {
        for (nth, ticket) in self.tickets.drain(..).enumerate() {
            let result = result.map(|it| Written { is_repeat: it.is_repeat || nth > 0, ..it });
            cx.effects.push(Effect::Written(ticket, result));
        }
    }
}

/// Our table has values that follow entries which only a gateway's state had, and that may be gone by now.
fn furthest_base(cx: &Context) -> LogPosition {
    let table = cx.log.table();
    table.values().chain(table.inherited()).map(|it| it.get().base).max().unwrap_or_default()
}

fn kept(cx: &Context, direct: &DirectValue, id: OverrideId, base: LogPosition) -> Reported {
    let kind = if direct.is_stop { OverrideKind::Stop } else { OverrideKind::Setting };
    reported(cx, direct.point, Override { id, value: direct.value, base, kind })
}
