//! Our own disk: how its saves go, and whether it has come back old.
//!
//! Every node remembers how far each copy's disk has come: the last view that it joined, and its last committed entry.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, Roster};

use super::context::Context;
use crate::positions::OwnWords;
use crate::{Event, Loss, Notice, Position, Recovered, View};

/// A save that has taken so long has left too little time for a write that waits for it.
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// After so long without a save we make an empty one, so an idle disk that has failed shows within 2 s.
const PROBE_AFTER: Duration = Duration::from_millis(700);

/// A save's place in this life's sequence of saves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SaveNumber(u64);

/// What one save leaves on the disk.
#[derive(Clone, Copy, Debug, Default)]
struct Contents {
    number: SaveNumber,
    joined: View,
    /// There is none once a snapshot has replaced that log.
    tip: Option<Position>,
}

#[derive(Clone, Debug)]
pub(super) struct OwnDisk {
    synced: Contents,
    /// The last save, and when it began.
    begun: (Contents, LocalTime),
    is_saving: bool,
    error: Option<String>,
    /// How far it had come when we started, until that has been found old.
    found: Option<Position>,
    /// The first view that this life joined.
    first_view: Option<View>,
    /// By copy.
    remembered: Vec<Position>,
    own_words: OwnWords,
}

impl Contents {
    fn has(self, entry: Position) -> bool {
        self.tip.is_some_and(|tip| tip.view >= entry.view && tip.index >= entry.index)
    }
}

/// Saves.
impl OwnDisk {
    pub fn new(roster: Roster, recovered: &Recovered, now: LocalTime) -> Self {
        Self {
            synced: Contents::default(),
            begun: (Contents::default(), now),
            is_saving: false,
            error: None,
            found: recovered.loss().is_none().then(|| recovered.position()),
            first_view: None,
            own_words: OwnWords::default(),
            remembered: vec![Position::default(); roster.copy_seats()],
        }
    }

    pub fn begin_save(&mut self, now: LocalTime, log: &baton_log::Status) {
        let contents =
            Contents { number: self.next_save(), joined: log.joined, tip: Some(log.tip) };
        (self.begun, self.is_saving) = ((contents, now), true);
    }

    pub fn finish_save(&mut self, error: Option<String>) {
        if error.is_none() {
            self.synced = self.begun.0;
        }
        (self.is_saving, self.error) = (false, error);
    }

    /// A snapshot has replaced the log.
    pub fn note_replaced(&mut self) {
        (self.synced.tip, self.begun.0.tip) = (None, None);
    }

    pub fn next_save(&self) -> SaveNumber {
        SaveNumber(self.begun.0.number.0 + 1)
    }

    /// The save after which the disk has this entry.
    pub fn save_with(&self, entry: Position) -> SaveNumber {
        let known = [self.synced, self.begun.0].into_iter().find(|it| it.has(entry));
        known.map_or(self.next_save(), |it| it.number)
    }

    pub fn has_synced(&self, save: SaveNumber) -> bool {
        self.synced.number >= save
    }

    /// Whether it has a view that this life has joined.
    pub fn has_joined(&self) -> bool {
        self.first_view.is_some_and(|view| self.synced.joined >= view) && self.synced.tip.is_some()
    }

    pub fn error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    pub fn is_stalled(&self, now: LocalTime) -> bool {
        self.is_saving && now - self.begun.1 > STALLED_AFTER
    }

    pub fn seems_to_work(&self, now: LocalTime) -> bool {
        self.error.is_none() && !self.is_stalled(now)
    }

    pub fn tick(&self, cx: &mut Context) {
        cx.log.hurry_save(cx.now);
        if !self.is_saving && cx.now.local - self.begun.1 >= PROBE_AFTER {
            cx.log.probe_disk(cx.now);
        }
    }
}

/// Positions.
impl OwnDisk {
    pub fn revise(&mut self, roster: Roster) {
        self.remembered.resize(roster.copy_seats(), Position::default());
    }

    pub fn remembered(&self) -> &[Position] {
        &self.remembered
    }

    pub fn advance(&mut self, cx: &Context, log: &baton_log::Status) {
        self.first_view = log.first_view;
        if let Some(tip) = self.synced.tip
            && self.has_joined()
        {
            let ours = &mut self.remembered[cx.me.index()];
            // An entry that is not committed may yet be dropped, and a later view may commit another in its place.
            let is_same_log = log.open.max(log.joined) <= self.synced.joined;
            let index = tip.index.min(if is_same_log { log.committed.index } else { ours.index });
            let present = Position { view: self.synced.joined, index };
            *ours = if ours.view == present.view { present.max(*ours) } else { present };
        }
    }

    pub fn note_own_word(
        &mut self,
        now: LocalTime,
        from: CopyId,
        its: &[Position],
        is_caught_up: bool,
    ) {
        self.own_words.note(now, from, its, is_caught_up);
    }

    /// Takes the positions that another node remembers. They may show our disk to have been old.
    pub fn remember(&mut self, cx: &mut Context, theirs: &[Position]) {
        self.own_words.remember(cx.now.local, &mut self.remembered, theirs);
        let log @ baton_log::Status { first_view, .. } = cx.log.status();
        let earlier =
            theirs.get(cx.me.index()).filter(|it| first_view.is_none_or(|first| it.view < first));
        // A reseed brings every copy into sync. A log from before it would elect without some that have saved writes since.
        let is_short = cx.roster().copy_ids().any(|it| !log.in_sync.counts_fully(it));
        let missed_a_reseed = is_short
            && first_view.is_none()
            && theirs.iter().any(|it| it.view.reseed() > log.joined.reseed());
        let is_old = self.found.take_if(|found| earlier > Some(found) || missed_a_reseed).is_some();
        if is_old {
            cx.log.handle_old_disk(cx.now);
            announce_loss(cx, Loss::Old);
        }
    }
}

pub(super) fn announce_loss(cx: &mut Context, loss: Loss) {
    cx.effects.report(Event::DiskLost(loss));
    if loss == Loss::Old {
        cx.effects.notify(Notice::OldDisk);
    }
}
