//! What is on the disk, and what to save next. One save is in flight at a time, and takes all that has changed.
//!
//! See `journal/decisions/what-a-save-costs.md`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_model::LocalTime;
use baton_wire::{HEARTBEAT, LEAST_TIMEOUT};

use crate::entry::size_of;
use crate::history::History;
use crate::message::ROOM;
use crate::node::CYCLE;
use crate::store::Label;
use crate::timer::Timer;
use crate::writes::{LONGEST_WAIT, Unsaved};
use crate::{Event, Mark, Save, Table, View};

/// The file is rewritten when it has grown about so many times.
const GROWTH: usize = 8;
/// A smaller state counts as this large, so that its file is not rewritten all the time.
const LEAST_WEIGHT: usize = 2 << 10;
/// What a frame adds to its entries, roughly.
const FRAME_BYTES: usize = 50;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A disk that takes longer is not waited for: the others are asked too.
const LONGEST_USUAL_SYNC: Duration = Duration::from_millis(25);
/// So many bytes of entries are not put off, since a leader wakes a follower that owes it a datagram's worth.
const MOST_PUT_OFF: usize = ROOM / 2;

/// What a save leaves on the disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Contents {
    pub label: Label,
    pub tip: Mark,
    /// How often a survivor's table had changed.
    pub unsaved: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Saver {
    /// Nothing is known until this life's first save, since the last life may not have synced what we read.
    synced: Option<Contents>,
    in_flight: Option<(Contents, LocalTime)>,
    /// The bytes since the last image, unless the next save must be one.
    appended: Option<usize>,
    failed_at: Option<LocalTime>,
    successes: u64,
    usual_sync: Duration,
    /// The newest first.
    last_syncs: [Duration; 3],
    pub wants_probe: bool,
    /// Whether the next save is not to be put off.
    pub is_hurried: bool,
    /// Since when one has been.
    put_off_at: Option<LocalTime>,
    /// Whether the result of the save in flight may come late, and so says nothing of the disk.
    pub is_unawaited: bool,
    /// Whether the file is to be kept when it is next replaced, and whether the save in flight does that.
    sets_aside: (bool, bool),
}

impl Saver {
    pub fn synced(&self) -> Option<Contents> {
        self.synced
    }

    /// How many saves have succeeded.
    pub fn successes(&self) -> u64 {
        self.successes
    }

    /// Whether the disk has completed all that it was given, but so slowly that a write may have no time for two saves.
    pub fn is_idle_and_slow(&self) -> bool {
        self.in_flight.is_none()
            && self.failed_at.is_none()
            && self.last_syncs[0] > LONGEST_WAIT / 3
    }

    pub fn has_promised(&self, view: View) -> bool {
        self.synced.is_some_and(|it| it.label.promised >= view)
    }

    /// How much of this view's log is on the disk, once our joining is.
    pub fn synced_in(&self, view: View) -> Option<Mark> {
        self.synced.filter(|it| it.label.joined == view).map(|it| it.tip)
    }

    /// The tip of the save in flight, if that has nothing new but entries.
    pub fn only_appends(&self) -> Option<Mark> {
        if self.failed_at.is_some() {
            return None;
        }
        let (synced, (next, _)) = self.synced.zip(self.in_flight)?;
        (next != synced && next == Contents { tip: next.tip, ..synced }).then_some(next.tip)
    }

    /// Whether the save in flight will leave nothing to be saved.
    pub fn is_saving(&self, all: Contents) -> bool {
        self.in_flight.is_some_and(|it| it.0 == all)
    }

    /// How much longer than a round trip an answer may take that waits for a disk like ours.
    pub fn allowance(&self) -> Duration {
        self.usual_sync * 2
    }

    /// The same before anything is repeated. Where every sync is slow, a repeat only finds the others still syncing.
    pub fn patience(&self) -> Duration {
        let quickest = self.last_syncs.into_iter().min().unwrap_or_default();
        // The result of a sync that nothing waits for may lie unread for a cycle.
        self.allowance().max(quickest.saturating_sub(CYCLE).min(HEARTBEAT))
    }

    /// The file holds a history that the line has given up.
    pub fn set_aside(&mut self) {
        (self.sets_aside.0, self.appended) = (true, None);
    }

    pub fn poll(
        &mut self,
        timer: &Timer,
        (label, open): (Label, View),
        history: &mut History,
        unsaved: &Unsaved,
        is_lazy: bool,
    ) -> Option<Save> {
        let contents = Contents { label, tip: history.tip(), unsaved: unsaved.changes() };
        let is_resting = || self.failed_at.is_some_and(|at| !timer.has_come(at + RETRY_AFTER));
        let is_done =
            self.synced == Some(contents) && self.failed_at.is_none() && !self.wants_probe;
        if self.in_flight.is_some() || is_resting() {
            return None;
        }
        let may_wait = !std::mem::take(&mut self.is_hurried) && is_lazy;
        if is_done || may_wait && self.puts_off(timer, contents, history) {
            return None;
        }
        self.put_off_at = None;
        (self.in_flight, self.wants_probe) = (Some((contents, timer.now.local)), false);
        let weight = history.state().weight() + size_of(unsaved.table());
        let most = weight.max(LEAST_WEIGHT) * GROWTH;
        let appended = self.appended.filter(|&bytes| bytes < most);
        let unchanged = history.take_unchanged();
        let unchanged = if appended.is_some() { unchanged } else { None };
        let after = unchanged.and_then(|it| history.mark_at(it)).unwrap_or(history.committed());
        let entries = history.after(after.index());
        let has_table = match unchanged.and(self.synced) {
            Some(synced) => synced.unsaved != contents.unsaved,
            None => *unsaved.table() != Table::default(),
        };
        let table = has_table.then(|| Arc::new(unsaved.table().clone()));
        let bytes =
            FRAME_BYTES + size_of(&table) + entries.clone().map(|it| it.size).sum::<usize>();
        self.appended = Some(unchanged.and(appended).map_or(0, |before| before + bytes));
        self.sets_aside = (false, self.sets_aside.0);
        Some(Save {
            sets_aside: self.sets_aside.1,
            label,
            snapshot: unchanged.is_none().then(|| history.state().clone()),
            after,
            entries: entries.map(|it| it.entry.clone()).collect(),
            committed: history.committed().index(),
            open,
            merges: None,
            table,
        })
    }

    /// A few committed entries wait for a cycle at most, to share a sync with those that follow.
    fn puts_off(&mut self, timer: &Timer, contents: Contents, history: &History) -> bool {
        let is_routine = |it: &Contents| {
            contents == Contents { tip: contents.tip, ..*it }
                && history.mark_at(it.tip.index()) == Some(it.tip)
        };
        let Some(synced) = self.synced.filter(is_routine) else { return false };
        self.appended.is_some()
            && !self.wants_probe
            && contents.tip == history.committed()
            && history.after(synced.tip.index()).map(|it| it.size).sum::<usize>() < MOST_PUT_OFF
            && !timer.has_come(*self.put_off_at.get_or_insert(timer.now.local) + CYCLE)
    }

    pub fn finish(&mut self, now: LocalTime, result: io::Result<()>) -> Option<Event> {
        let (contents, begun) = self.in_flight.take().expect("a save was in flight");
        match result {
            Ok(()) => {
                self.synced = Some(contents);
                self.successes += 1;
                self.last_syncs.rotate_right(1);
                self.last_syncs[0] = now - begun;
                let most = if self.is_unawaited { self.usual_sync } else { LONGEST_USUAL_SYNC };
                // One sync that has hung says nothing of the next.
                let most = (self.usual_sync * 2 + LEAST_TIMEOUT).min(most);
                self.usual_sync = (self.usual_sync * 7 + (now - begun).min(most)) / 8;
                self.failed_at.take().map(|_| Event::DiskRecovered)
            }
            Err(error) => {
                self.appended = None;
                self.sets_aside.0 |= self.sets_aside.1;
                self.failed_at.replace(now).is_none().then(|| Event::DiskFailing(error.to_string()))
            }
        }
    }
}
