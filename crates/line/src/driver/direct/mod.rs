//! The one path round the log. A survivor's write, or a stop that cannot be saved, goes straight to the holder, which
//! makes an [`Override`] of each value and answers once its gateways have obeyed a command that has them.
//!
//! A stop that the network has held up must not undo what its client has written since. So the holder first answers
//! another copy with a stamp, which that echoes only while its client still waits. The stamp lapses when a client's
//! write of those points reaches the holder. Nor does the holder carry out a stop again whose key its copy or
//! its sections know.
//!
//! See `journal/decisions/whatever-goes-round-the-log-is-an-override.md`.

mod asking;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baton_control::Dated;
use baton_model::{
    CopyId, Epoch, GatewayId, KeyId, Line, LocalTime, LogPosition, Now, Override, OverrideId,
    OverrideKind, PointId, Stamp, Writer, Writes,
};
use baton_points::{DirectValue, DirectWrite, Request, SavedKeys};

pub(super) use self::asking::Asking;
use super::Driver;
use super::lineage::Named;
use super::task::Task;
use crate::DirectAnswer;

/// The holder forgets a write this long after its client was last known to wait.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// A survivor waits no longer for a gateway that it hears and does not drive. That gets the write from the table.
const SURVIVORS_PATIENCE: Duration = Duration::from_secs(1);

fn has_only_stops(write: &DirectWrite) -> bool {
    write.values.iter().all(|it| it.is_stop)
}

/// The holder's side.
#[derive(Debug, Default)]
pub(super) struct Taking {
    /// Oldest first.
    open: Vec<Asked>,
    table: Vec<(PointId, Override)>,
    /// Whether the sections have yet to be told of a change in those.
    has_changed: bool,
    /// How many ids we have given out.
    count: u64,
    /// The epoch of our token. A survivor takes writes whether or not any gateway has given it a lease.
    pub token: Option<Epoch>,
    /// The stops that the log has, each with the index of its entry, oldest first.
    saved: VecDeque<(u64, KeyId)>,
    /// Those that have been carried out without it.
    pub spent: BTreeSet<(PointId, KeyId)>,
}

#[derive(Debug)]
struct Asked {
    from: (CopyId, Stamp),
    key: Option<KeyId>,
    after: LogPosition,
    values: Vec<DirectValue>,
    /// Whether it is our own client's under a token, so that our table will keep it.
    is_survivors: bool,
    /// It was drawn when the write first came, and this is when.
    stamp: (Stamp, LocalTime),
    heard_at: LocalTime,
    given: Option<Given>,
}

/// A write that has become overrides.
#[derive(Debug)]
struct Given {
    id: OverrideId,
    base: LogPosition,
    at: LocalTime,
    /// The gateways that have yet to commit it.
    awaited: Vec<GatewayId>,
    /// The points that have had it before, under its key, and do not get it again.
    repeated: Vec<PointId>,
}

impl Asked {
    /// A survivor's write keeps its id whatever happens. With a later one it might lift a stop that has followed it.
    fn is_final(&self) -> bool {
        self.is_survivors && self.given.is_some()
    }
}

impl Taking {
    /// It orders all that this holder puts round the log, control's replies included.
    pub fn next_id(&mut self, epoch: Epoch) -> OverrideId {
        self.count += 1;
        OverrideId { epoch, count: self.count }
    }

    pub fn set_table(&mut self, table: Vec<(PointId, Override)>) {
        (self.table, self.has_changed) = (table, true);
    }

    /// The point plane tells of the table and the writes again, under the new ids.
    pub fn revise(&mut self) {
        self.set_table(Vec::new());
        self.open.retain(Asked::is_final);
        for asked in &mut self.open {
            asked.values.clear();
        }
    }

    /// A client's entry makes the stamps of its points lapse. It may be the stop's own, which then needs no override.
    pub fn note_writes(&mut self, writes: &Writes) {
        let is_clients = |point| {
            let mut settings = writes.settings.iter().filter(|it| it.0 == point);
            settings
                .any(|(_, it)| it.writer != Writer::Control && it.origin == OverrideId::default())
        };
        self.retain(|asked| {
            asked.is_final() || !asked.values.iter().any(|it| is_clients(it.point))
        });
    }

    /// A survivor's write has no entry, so this is how it makes the stamps of other copies' stops lapse.
    fn renew_stamps(&mut self, at: usize, stamp: Stamp) {
        let written = BTreeSet::from_iter(self.open[at].values.iter().map(|it| it.point));
        for asked in self.open.iter_mut().filter(|it| !it.is_survivors && it.given.is_none()) {
            if asked.values.iter().any(|it| written.contains(&it.point)) {
                asked.stamp.0 = stamp.next();
            }
        }
    }

    pub fn note_keys(&mut self, SavedKeys { kept, new }: SavedKeys) {
        self.saved.drain(..self.saved.partition_point(|it| !kept.contains(&it.0)));
        self.saved.extend(new);
    }

    /// The keys of the saved stops that a section has yet to pass.
    pub fn keys_beyond(&self, task: &Task) -> Vec<(u64, KeyId)> {
        let passed = task.parent().and_then(|state| task.section.position(state));
        let first = self.saved.partition_point(|it| it.0 <= passed.unwrap_or_default().index);
        self.saved.range(first..).copied().collect()
    }

    /// Returns the news of the keys that this has spent.
    pub fn note_commit(
        &mut self,
        gateway: GatewayId,
        task: &Task,
        committed: &Named,
    ) -> Vec<Request> {
        let mut news = Vec::new();
        let (section, state) = (&task.section, &committed.state);
        for Asked { key, values, given, .. } in &mut self.open {
            let Some(given) = given.as_mut().filter(|it| it.awaited.contains(&gateway)) else {
                continue;
            };
            let is_taken = |it: &DirectValue| {
                let Some(point) = task.own_id(it.point) else { return true };
                // Another gateway may have had the stop saved, so that this one takes it from the log.
                let is_stopped = it.is_stop
                    && committed.made_at > Some(given.at)
                    && section.read(state, point) == Some(it.value);
                section.has_taken(state, point, given.id) || is_stopped
            };
            if !values.iter().all(is_taken) {
                continue;
            }
            given.awaited.retain(|&it| it != gateway);
            let points = values.iter().map(|it| it.point);
            let points =
                Vec::from_iter(points.filter(|it| task.uses(*it) && !given.repeated.contains(it)));
            if let Some(key) = *key
                && !points.is_empty()
            {
                news.push(Request::Spent(key, points));
            }
        }
        news
    }

    /// The points of a write that have had it before, with their marks.
    fn repeated(&self, line: &Line, tasks: &[Task], asked: &Asked) -> Vec<PointId> {
        let Some(key) = asked.key else { return Vec::new() };
        let is_saved = self.saved.iter().any(|it| it.1 == key);
        // One section may have passed the entry, and another still need the stop.
        let is_passed = |point| {
            let mut users = tasks.iter().filter(|task| task.uses(point)).peekable();
            users.peek().is_some() && users.all(|task| task.has_passed_unknown_stop(key))
        };
        let mut repeated = asked.values.clone();
        repeated
            .retain(|it| is_saved || self.spent.contains(&(it.point, key)) || is_passed(it.point));
        let marks = line.marks(|point| Some(repeated.iter().find(|it| it.point == point)?.value));
        repeated.iter().map(|it| it.point).chain(marks.into_iter().map(|it| it.0)).collect()
    }

    fn retain(&mut self, is_kept: impl Fn(&Asked) -> bool) {
        let before = self.open.len();
        self.open.retain(is_kept);
        self.has_changed |= self.open.len() != before;
    }

    /// The table's values, and then those of the open writes, which alone have dates.
    fn overrides(&self) -> Vec<(PointId, Dated)> {
        let mut all = Vec::new();
        for Asked { values, given, is_survivors, .. } in &self.open {
            let Some(Given { id, base, ref repeated, .. }) = *given else { continue };
            for &DirectValue { point, value, is_stop, issued } in values {
                if repeated.contains(&point) {
                    continue;
                }
                let kind = if is_stop { OverrideKind::Stop } else { OverrideKind::Setting };
                // Its own entry may have been carried out, so a stop that could not be saved is no new order.
                let issued = if *is_survivors { issued } else { None };
                all.push((point, (Override { id, value, base, kind }, issued)));
            }
        }
        all.extend(self.table.iter().map(|&(point, it)| (point, (it, None))));
        all.sort_by_key(|&(point, (it, _))| (it.id, point));
        all.dedup_by_key(|&mut (point, (it, _))| (it.id, point));
        all
    }
}

impl Driver {
    /// Has our own clients' writes carried out, and tells the sections of every override that we have for them.
    pub(super) fn tend_direct_writes(&mut self, now: Now) {
        let epoch = self.elector.leased_epoch(now.local);
        self.taking.retain(|asked| {
            let is_current = asked.given.as_ref().is_none_or(|it| Some(it.id.epoch) == epoch);
            now.local - asked.heard_at < KEPT_FOR && (is_current || asked.is_final())
        });
        let mut open = std::mem::take(&mut self.asking.open);
        // A survivor gives out versions as it hears from us, and those must be in the order of the ids.
        let mut is_in_turn = true;
        open.retain(|write| match self.take_direct_write(now, self.me, write, None) {
            Some(DirectAnswer::Done(id, base)) if is_in_turn || !id.epoch.is_token() => {
                self.request(Request::Taken { asked: write.asked, id, base });
                false
            }
            Some(_) => {
                is_in_turn = false;
                true
            }
            None => true,
        });
        self.asking.open = open;
        let others = Vec::from_iter(self.line.roster().copy_ids().filter(|&it| it != self.me));
        for (copy, message) in self.asking.poll(now.local, &others) {
            self.tell_copy(now, copy, message);
        }
        if std::mem::take(&mut self.taking.has_changed) {
            let all = self.taking.overrides();
            for task in self.tasks.iter_mut() {
                task.set_overrides(&all);
            }
        }
    }

    /// How far a write has got, if we may take it.
    pub(super) fn take_direct_write(
        &mut self,
        Now { local: now, .. }: Now,
        from: CopyId,
        write: &DirectWrite,
        echo: Option<Stamp>,
    ) -> Option<DirectAnswer> {
        let is_own = from == self.me;
        let at = match self.taking.open.iter().position(|it| it.from == (from, write.asked)) {
            Some(at) => at,
            None => {
                let is_survivors = is_own && self.taking.token.is_some();
                if !is_survivors {
                    self.elector.leased_epoch(now)?;
                }
                if !self.fits(write) || !is_survivors && !has_only_stops(write) {
                    return None;
                }
                self.taking.open.push(Asked {
                    from: (from, write.asked),
                    key: write.key,
                    after: write.after,
                    values: write.values.clone(),
                    is_survivors,
                    stamp: (Stamp::new(self.boot, now), now),
                    heard_at: now,
                    given: None,
                });
                self.taking.open.len() - 1
            }
        };
        let (stamp, _) = self.taking.open[at].stamp;
        if is_own || echo == Some(stamp) {
            self.taking.open[at].heard_at = now;
            self.give(now, at);
        }
        Some(self.done(now, &self.taking.open[at]).unwrap_or(DirectAnswer::Echo(stamp)))
    }

    /// The last answer to a write, once no gateway is to be waited for.
    fn done(&self, now: LocalTime, asked: &Asked) -> Option<DirectAnswer> {
        let given = asked.given.as_ref()?;
        let is_over = self.taking.token != Some(given.id.epoch)
            || now - asked.stamp.1 >= SURVIVORS_PATIENCE + self.line.timing.cycle * 2;
        let is_excused = |&gateway: &GatewayId| match asked.is_survivors {
            true => is_over || !self.is_heard(now, gateway),
            false => self.tasks[gateway.index()].is_spared_by(&asked.values),
        };
        given.awaited.iter().all(is_excused).then_some(DirectAnswer::Done(given.id, given.base))
    }

    fn fits(&self, write: &DirectWrite) -> bool {
        let catalog = &self.line.catalog;
        let fits = |it: &DirectValue| {
            it.point.index() < catalog.len() && catalog.as_used(it.point, it.value) == it.value
        };
        write.revision == self.line.revision && write.values.iter().all(fits)
    }

    fn is_heard(&self, now: LocalTime, gateway: GatewayId) -> bool {
        self.tasks[gateway.index()].in_flight_for(now, &self.line.timing).is_some()
    }

    /// Makes overrides of the open write at this position, if that is due.
    fn give(&mut self, now: LocalTime, at: usize) {
        let asked = &self.taking.open[at];
        let epoch =
            if asked.is_survivors { self.taking.token } else { self.elector.leased_epoch(now) };
        let (Some(epoch), None) = (epoch, &asked.given) else { return };
        // The base must cover what the gateways' states have taken, and a new survivor has yet to fetch those.
        let is_fetching = |gateway: GatewayId| {
            self.is_heard(now, gateway) && !self.tasks[gateway.index()].is_followed_in(epoch)
        };
        let is_patient = asked.is_survivors && now - asked.stamp.1 < SURVIVORS_PATIENCE;
        if is_patient && self.line.roster().gateway_ids().any(is_fetching) {
            return;
        }
        let id = self.taking.next_id(epoch);
        let base = self.tasks.iter().map(Task::furthest).fold(self.taking.open[at].after, Ord::max);
        let repeated = self.taking.repeated(&self.line, &self.tasks, &self.taking.open[at]);
        let asked = &mut self.taking.open[at];
        let uses = |gateway: &GatewayId| {
            asked.values.iter().any(|it| self.tasks[gateway.index()].uses(it.point))
        };
        let awaited = self.line.roster().gateway_ids().filter(uses).collect();
        let new = asked.values.iter().filter(|it| !repeated.contains(&it.point));
        self.chains.note_write(new.map(|it| (it.point, it.value)));
        asked.given = Some(Given { id, base, at: now, awaited, repeated });
        self.taking.has_changed = true;
        if asked.is_survivors {
            self.taking.renew_stamps(at, Stamp::new(self.boot, now));
        }
    }
}
