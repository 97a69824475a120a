//! The holder's side of the stops that come round the log. Each point of a stop is judged by itself, and none is refused for their number.
//!
//! A stop that the network has held up must not undo what its client has written since. So it echoes a stamp of ours,
//! and says for how long its client would then still wait. It counts only within that time, and only if no client's write
//! of its point has come since the stamp.
//!
//! Its key is that of its entry. So one whose entry we have is not carried out, and that entry ends its override.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{
    Epoch, GatewayId, KeyId, LocalTime, LogPosition, Override, OverrideId, OverrideKind, PointId,
    Renumbering, Writer, Writes,
};
use baton_points::{DirectWrite, LONGEST_WAIT, Request};

use super::{has_only_stops, has_taken};
use crate::driver::Driver;
use crate::driver::lineage::Named;
use crate::driver::task::Task;
use crate::{Stop, Stopped};

/// The holder forgets a stop this long after its client was last known to wait.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// If more of one point wait for their entries, they end only once the log has been told of them.
const MOST_UNSAVED: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Stops {
    open: BTreeMap<(PointId, KeyId), Open>,
    /// When we last gave out a stamp, while that can count.
    stamped_at: Option<LocalTime>,
    /// When each point last had a client's write, meanwhile.
    written_at: BTreeMap<PointId, LocalTime>,
    standing: BTreeMap<PointId, Standing>,
}

#[derive(Debug)]
struct Open {
    stop: Override,
    stage: Stage,
    given_at: LocalTime,
    heard_at: LocalTime,
    /// The gateways that have yet to commit it.
    awaited: Vec<GatewayId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Offered,
    /// A client has written its point. It is offered again only if its own client proves to have waited beyond that.
    Lapsed,
    /// Control has had it before, under its key.
    Repeated,
}

/// A point's override has replaced the earlier ones. So it may end at its entry only once all of those have ended.
#[derive(Debug, Default)]
struct Standing {
    /// Ours, which are all that we have made of the point since the last ended.
    given: Vec<OverrideId>,
    /// Those that are not over. Another holder's has no key.
    unsaved: BTreeMap<OverrideId, Option<KeyId>>,
}

impl Standing {
    fn add(&mut self, id: OverrideId, key: KeyId) {
        if self.given.len() == MOST_UNSAVED {
            self.given.clear();
            self.unsaved = [(id, None)].into();
        }
        self.given.push(id);
        self.unsaved.entry(id).or_insert(Some(key));
    }

    fn note_found(&mut self, found: Option<OverrideId>) {
        if let Some(id) = found.filter(|id| !self.given.contains(id)) {
            self.unsaved.insert(id, None);
        }
    }
}

impl Stops {
    pub fn note_stamp(&mut self, now: LocalTime) {
        self.stamped_at = Some(now);
    }

    /// A client has written this point, by the log or at a survivor.
    pub fn note_write(&mut self, now: LocalTime, point: PointId) {
        if self.stamped_at.is_some() {
            self.written_at.insert(point, now);
        }
    }

    /// Returns whether any has gone.
    pub fn expire(&mut self, now: LocalTime, epoch: Option<Epoch>) -> bool {
        if self.stamped_at.take_if(|at| now - *at >= LONGEST_WAIT).is_some() {
            self.written_at.clear();
        }
        let is_over = |it: &Open| now - it.heard_at >= KEPT_FOR || Some(it.stop.id.epoch) != epoch;
        self.open.extract_if(.., |_, it| is_over(it)).count() > 0
    }

    pub fn revise(&mut self, ids: &Renumbering) {
        self.open.clear();
        self.written_at = ids.keys(std::mem::take(&mut self.written_at));
        self.standing = ids.keys(std::mem::take(&mut self.standing));
    }

    pub fn offered(&self) -> impl Iterator<Item = (PointId, Override)> {
        let offered = self.open.iter().filter(|it| it.1.stage == Stage::Offered);
        offered.map(|(&(point, _), it)| (point, it.stop))
    }

    /// Returns the keys that this has spent.
    pub fn note_commit(&mut self, task: &Task, committed: &Named) -> Vec<(PointId, KeyId)> {
        // A new holder may have made its own before it had the section's state.
        for (&point, standing) in &mut self.standing {
            standing.note_found(task.standing_stop(&committed.state, point));
        }
        let mut spent = Vec::new();
        for (&(point, key), open) in &mut self.open {
            let (value, given) = ((point, open.stop.value, true), (open.stop.id, open.given_at));
            if !open.awaited.contains(&task.gateway()) || !has_taken(task, committed, value, given)
            {
                continue;
            }
            open.awaited.retain(|&it| it != task.gateway());
            if open.stage != Stage::Repeated {
                spent.push((point, key));
            }
        }
        spent
    }

    /// Returns the overrides that these entries end, which have these `keys`.
    fn note_entries(
        &mut self,
        writes: &Writes,
        keys: &BTreeSet<KeyId>,
    ) -> Vec<(PointId, OverrideId)> {
        let mut saved = Vec::new();
        self.standing.retain(|&point, Standing { given, unsaved }| {
            let ended = writes.marks.get(&point).map(|it| it.ended).unwrap_or_default();
            unsaved.retain(|&id, key| id > ended && key.is_none_or(|key| !keys.contains(&key)));
            if unsaved.is_empty() {
                saved.extend(given.last().filter(|&&last| last > ended).map(|&last| (point, last)));
            }
            !unsaved.is_empty()
        });
        saved
    }
}

impl Driver {
    /// The sections have just been given these entries.
    pub(in crate::driver) fn judge_stops_by(&mut self, now: LocalTime, writes: &Writes) {
        let (stops, halts) = (&mut self.taking.stops, self.tasks[0].newest_halts());
        let mut written = BTreeSet::new();
        for &(point, it) in &writes.settings {
            let is_clients = it.writer != Writer::Control && it.origin == OverrideId::default();
            if is_clients && !halts.is_plain(point) {
                stops.note_write(now, point);
                written.insert(point);
            }
        }
        for (&(point, _), open) in &mut stops.open {
            if open.stage == Stage::Offered && written.contains(&halts.without_mark(point)) {
                (open.stage, self.taking.has_changed) = (Stage::Lapsed, true);
            }
        }
        let saved = stops.note_entries(writes, &std::mem::take(&mut self.taking.keys.new));
        if !saved.is_empty() {
            for task in &mut self.tasks {
                task.end_stops(&saved);
            }
            self.request(Request::Saved(saved));
        }
    }

    /// Our own point plane tells us at once of a client that has gone, so it needs no stamp.
    pub(super) fn take_own_stop(&mut self, now: LocalTime, write: &DirectWrite) -> Option<Stopped> {
        if write.revision != self.line.revision || !has_only_stops(write) {
            return None;
        }
        let values = Vec::from_iter(write.values.iter().map(|it| (it.point, it.value)));
        if now < write.deadline {
            self.give(now, write.key, &values, write.after);
        }
        self.stopped(write.key, &values)
    }

    /// Another copy's, which echoes a stamp of this `age`.
    pub(super) fn take_stop(
        &mut self,
        now: LocalTime,
        stop: &Stop,
        age: Duration,
    ) -> Option<Stopped> {
        // Either clock may be 10% wrong.
        if age < stop.left.min(LONGEST_WAIT) * 4 / 5 {
            let (written_at, halts) = (&self.taking.stops.written_at, self.tasks[0].newest_halts());
            let mut values = stop.values.clone();
            values.retain(|it| written_at.get(&halts.without_mark(it.0)) < Some(&(now - age)));
            self.give(now, stop.key, &values, LogPosition::default());
        }
        self.stopped(stop.key, &stop.values)
    }

    /// Makes overrides of values whose client still waits, and has waited beyond the last write of their points.
    fn give(&mut self, now: LocalTime, key: KeyId, values: &[(PointId, f64)], after: LogPosition) {
        let Some(epoch) = self.elector.leased_epoch(now) else { return };
        let mut due = Vec::new();
        for &(point, value) in values {
            let is_due = match self.taking.stops.open.get_mut(&(point, key)) {
                Some(open) => {
                    open.heard_at = now;
                    open.stage == Stage::Lapsed && !open.awaited.is_empty()
                }
                None => self.fits(point, value),
            };
            if is_due {
                due.push((point, value));
            }
        }
        if due.is_empty() {
            return;
        }
        let (id, base) = (self.taking.next_id(epoch), self.base_after(after));
        let (is_saved, halts) = (self.taking.keys.is_saved(key), self.tasks[0].newest_halts());
        let mut offered = Vec::new();
        for (point, value) in due {
            let users = self.tasks.iter().filter(|task| task.uses(point));
            let Stops { open, standing, .. } = &mut self.taking.stops;
            let open = open.entry((point, key)).or_insert_with(|| Open {
                stop: Override { id, value, base, kind: OverrideKind::Stop },
                stage: Stage::Repeated,
                given_at: now,
                heard_at: now,
                awaited: users.clone().map(|task| task.gateway()).collect(),
            });
            if is_saved
                || self.taking.keys.is_carried_out(&self.tasks, halts.without_mark(point), key)
            {
                open.stage = Stage::Repeated;
                continue;
            }
            if open.stop.id == id {
                let standing = standing.entry(point).or_default();
                for task in users {
                    standing.note_found(task.parent().and_then(|it| task.standing_stop(it, point)));
                }
                standing.add(id, key);
            }
            (open.stage, open.stop.base) = (Stage::Offered, base);
            offered.push((point, value));
        }
        self.chains.note_write(offered.into_iter());
        self.taking.has_changed = true;
    }

    /// Those of a stop's values for which no gateway is to be waited for, if there are any.
    fn stopped(&self, key: KeyId, values: &[(PointId, f64)]) -> Option<Stopped> {
        let mut stopped = None;
        for &(point, value) in values {
            let Some(open) = self.taking.stops.open.get(&(point, key)) else { continue };
            if open.awaited.iter().all(|it| self.tasks[it.index()].is_spared_by(point, value)) {
                let Override { id, base, .. } = open.stop;
                stopped
                    .get_or_insert(Stopped { key, points: Vec::new(), id, base })
                    .points
                    .push(point);
            }
        }
        stopped
    }
}
