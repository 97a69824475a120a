//! The paths round the log. A survivor's write, or a stop that cannot be saved, goes straight to the holder, which
//! makes an [`Override`](baton_model::Override) of each value and answers once its gateways have obeyed a command that has them.
//!
//! | Part | |
//! |---|---|
//! | [`asking`] | The copy whose clients wait |
//! | [`stops`] | The holder's side, for any copy's stops |
//! | [`keys`] | Which of those it must not carry out again |
//! | [`surviving`] | The holder's side, for its own clients' writes under a token |
//!
//! See `journal/decisions/whatever-goes-round-the-log-is-an-override.md` and `a-stop-has-one-identity.md`.

mod asking;
mod keys;
mod stops;
mod surviving;

use baton_control::Dated;
use baton_model::{
    CopyId, Epoch, GatewayId, LocalTime, LogPosition, Now, OverrideId, PointId, RevisionId, Stamp,
    Transition,
};
use baton_points::{DirectWrite, Request};

pub(super) use self::asking::Asking;
use self::keys::Keys;
use self::stops::Stops;
use self::surviving::Surviving;
use super::Driver;
use super::lineage::Named;
use super::task::Task;
use crate::{Direct, Message, Stopped};

fn has_only_stops(write: &DirectWrite) -> bool {
    write.values.iter().all(|it| it.is_stop)
}

/// The holder's side.
#[derive(Debug, Default)]
pub(super) struct Taking {
    stops: Stops,
    pub keys: Keys,
    pub surviving: Surviving,
    /// Whether the sections have yet to be told of a change in those.
    has_changed: bool,
    /// How many ids we have given out.
    count: u64,
}

impl Taking {
    /// It orders all that this holder puts round the log, control's replies included.
    pub fn next_id(&mut self, epoch: Epoch) -> OverrideId {
        self.count += 1;
        OverrideId { epoch, count: self.count }
    }

    pub fn set_table(&mut self, table: Vec<(PointId, baton_model::Override)>) {
        (self.surviving.table, self.has_changed) = (table, true);
    }

    /// The point plane tells of the table and the writes again, under the new ids.
    pub fn revise(&mut self, transition: &Transition) {
        self.set_table(Vec::new());
        self.surviving.revise();
        self.stops.revise(&transition.ids);
    }

    /// Oldest first.
    fn overrides(&self) -> Vec<(PointId, Dated)> {
        let mut all = self.surviving.overrides();
        // Its own entry may have been carried out, so a stop that could not be saved is no new order.
        all.extend(self.stops.offered().map(|(point, it)| (point, (it, None))));
        all.sort_by_key(|&(point, (it, _))| (it.id, point));
        all.dedup_by_key(|&mut (point, (it, _))| (it.id, point));
        all
    }
}

impl Driver {
    /// Has our own clients' writes carried out, and tells the sections of every override that we have for them.
    pub(super) fn tend_direct_writes(&mut self, now: Now) {
        let epoch = self.elector.leased_epoch(now.local);
        self.taking.has_changed |= self.taking.stops.expire(now.local, epoch);
        self.taking.has_changed |= self.taking.surviving.expire(now.local);

        let mut open = std::mem::take(&mut self.asking.open);
        // A survivor gives out versions as it hears from us, and those must be in the order of the ids.
        let (mut is_in_turn, mut stopped) = (true, Vec::new());
        open.retain(|write| {
            if !self.taking.surviving.is_for(write) {
                stopped.extend(self.take_own_stop(now.local, write));
                return true;
            }
            let Some((id, base)) =
                self.take_survivors_write(now.local, write).filter(|_| is_in_turn)
            else {
                is_in_turn = false;
                return true;
            };
            self.request(Request::Taken { asked: write.asked, id, base });
            false
        });
        self.asking.open = open;
        self.note_stopped(self.line.revision, &stopped);

        if self.asking.poll(now.local) {
            for copy in self.line.roster().copy_ids() {
                if copy != self.me {
                    self.tell_copy(now, copy, Message::Direct(Direct::WantStamp));
                }
            }
        }
        if std::mem::take(&mut self.taking.has_changed) {
            let all = self.taking.overrides();
            for task in self.tasks.iter_mut() {
                task.set_overrides(&all);
            }
        }
    }

    pub(super) fn handle_direct(&mut self, now: Now, from: CopyId, message: Direct) {
        let answers = match message {
            Direct::WantStamp if self.elector.leased_epoch(now.local).is_some() => {
                self.taking.stops.note_stamp(now.local);
                vec![Direct::Stamp(Stamp::new(self.boot, now.local))]
            }
            Direct::Stamp(echo) => self.asking.round(now.local, from, echo, self.line.revision),
            Direct::Stops { echo, revision, stops } if revision == self.line.revision => {
                let Some(age) = echo.age(self.boot, now.local) else { return };
                let stopped = stops.iter().filter_map(|stop| self.take_stop(now.local, stop, age));
                match Vec::from_iter(stopped) {
                    stopped if stopped.is_empty() => return,
                    stopped => vec![Direct::Stopped(revision, stopped)],
                }
            }
            Direct::Stopped(revision, stopped) => return self.note_stopped(revision, &stopped),
            Direct::WantStamp | Direct::Stops { .. } => return,
        };
        for answer in answers {
            self.tell_copy(now, from, Message::Direct(answer));
        }
    }

    fn note_stopped(&mut self, revision: RevisionId, stopped: &[Stopped]) {
        for taken in self.asking.note_stopped(revision, stopped) {
            self.request(taken);
        }
    }

    /// A gateway has obeyed the command that left this state.
    pub(super) fn note_direct_commit(&mut self, gateway: GatewayId, committed: &Named) {
        let task = &self.tasks[gateway.index()];
        self.taking.surviving.note_commit(task, committed);
        let spent = self.taking.stops.note_commit(task, committed);
        if !spent.is_empty() {
            self.request(Request::Spent(spent));
        }
    }

    /// The base of an override that is made now, for a write that follows the entries up to `after`.
    fn base_after(&self, after: LogPosition) -> LogPosition {
        self.tasks.iter().map(Task::furthest).fold(after, Ord::max)
    }

    /// Whether the point is one of this line's, and takes the value.
    fn fits(&self, point: PointId, value: f64) -> bool {
        let catalog = &self.line.catalog;
        point.index() < catalog.len() && catalog.as_used(point, value) == value
    }
}

/// Whether a committed state has this value of an override that was made at that time.
fn has_taken(
    task: &Task,
    committed: &Named,
    (point, value, is_stop): (PointId, f64, bool),
    (id, given_at): (OverrideId, LocalTime),
) -> bool {
    let Some(point) = task.own_id(point) else { return true };
    // Another gateway may have had the stop saved, so that this one takes it from the log.
    let is_stopped = is_stop
        && committed.made_at > Some(given_at)
        && task.section.read(&committed.state, point) == Some(value);
    task.section.has_taken(&committed.state, point, id) || is_stopped
}
