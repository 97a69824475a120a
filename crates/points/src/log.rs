//! Decides what goes to the disk, and when: group commit, compaction and recovery from errors.

use std::mem;

use baton_model::CopyId;

use crate::record::{Label, Record, Save};
use crate::version::COUNTER_STEP;

/// The log is replaced by an image once it is this many times heavier.
const GROWTH: usize = 8;

/// How far the ceiling is put above the counter. It is renewed when half is used, so on the busiest line
/// every two seconds. Each start skips as much, which allows for sixteen million of them.
const CEILING_LEAD: u64 = COUNTER_STEP << 16;

/// A save that has taken so many ticks has left too little time for a write that waits for it.
const STALLED_TICKS: u32 = 10;

/// After so many ticks without a save we make an empty one. With the time that it takes to call that
/// stalled, an idle disk that has failed shows within 2 s.
const PROBE_TICKS: u32 = 7;

/// A save's place in this life's sequence of saves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SaveNumber(u64);

/// The replica's side of its disk. One save is in flight at a time, and whatever is recorded
/// meanwhile shares the next.
#[derive(Clone, Debug)]
pub(crate) struct Log {
    pub label: Label,
    records: Vec<Record>,
    /// Whether anything waits for a save that has not begun.
    dirty: bool,
    /// The weight that may yet be appended. Without any, the next save is an image.
    room: Option<usize>,
    least_room: usize,
    begun: SaveNumber,
    synced: SaveNumber,
    /// The label of the save in flight.
    in_flight: Option<Label>,
    synced_label: Label,
    /// Since the last save began.
    ticks_since_save: u32,
    error: Option<String>,
    resting: bool,
}

impl Log {
    /// The first save is an image: what was just read may be only in the kernel's cache, may end
    /// in a torn record, and may be numbered by an older configuration.
    pub fn new(label: Label, registers: usize) -> Self {
        Self {
            label,
            records: Vec::new(),
            dirty: true,
            room: None,
            least_room: 2 * GROWTH * registers,
            begun: SaveNumber(0),
            synced: SaveNumber(0),
            in_flight: None,
            synced_label: Label::default(),
            ticks_since_save: 0,
            error: None,
            resting: false,
        }
    }

    /// Records something that the next barrier covers.
    pub fn record(&mut self, record: Record) {
        self.note(record);
        self.touch();
    }

    /// Records something that is never worth a sync of its own.
    pub fn note(&mut self, record: Record) {
        self.room = self.room.and_then(|room| room.checked_sub(record.weight()));
        match self.room {
            Some(_) => self.records.push(record),
            // The image will hold all of it, which also bounds memory while the disk is stalled.
            None => self.records.clear(),
        }
    }

    /// Asks for an image, because something that was recorded no longer holds.
    pub fn rewrite(&mut self) {
        (self.dirty, self.room) = (true, None);
        self.records.clear();
    }

    /// Asks for a save, if only of the label.
    pub fn touch(&mut self) {
        self.dirty = true;
    }

    /// The save after which everything recorded so far is synced.
    pub fn barrier(&self) -> SaveNumber {
        SaveNumber(self.begun.0 + u64::from(self.dirty))
    }

    pub fn has_synced(&self, barrier: SaveNumber) -> bool {
        self.synced >= barrier
    }

    pub fn synced_position(&self) -> u64 {
        self.synced_label.position
    }

    /// The latest reseed that our next life is sure to have heard of.
    pub fn synced_reseed(&self) -> u32 {
        self.synced_label.reseeds.heard
    }

    /// Whether that is the latest that we have heard of.
    pub fn has_synced_reseed(&self) -> bool {
        self.synced_reseed() == self.label.reseeds.heard
    }

    /// Raises the ceiling well before a counter reaches it.
    pub fn keep_ceiling_above(&mut self, counter: u64) {
        if counter + CEILING_LEAD / 2 > self.label.counter_ceiling {
            self.label.counter_ceiling = counter + CEILING_LEAD;
            self.touch();
        }
    }

    /// Whether our next life is sure to begin at or above this counter.
    pub fn has_synced_ceiling(&self, counter: u64) -> bool {
        counter <= self.synced_label.counter_ceiling
    }

    pub fn error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    /// Whether the disk seems to hang.
    pub fn is_stalled(&self) -> bool {
        self.in_flight.is_some() && self.ticks_since_save > STALLED_TICKS
    }

    /// Whether the disk neither fails nor hangs.
    pub fn seems_to_work(&self) -> bool {
        self.error.is_none() && !self.is_stalled()
    }

    /// Whether something waits for a save that has not begun.
    pub fn is_dirty(&self) -> bool {
        self.dirty
    }

    pub fn wants_save(&self) -> bool {
        let is_due = self.dirty || self.ticks_since_save >= PROBE_TICKS;
        is_due && self.in_flight.is_none() && !self.resting
    }

    pub fn wants_image(&self) -> bool {
        self.room.is_none()
    }

    /// Begins a save, of `image` if [`Self::wants_image`].
    pub fn begin(&mut self, image: Option<Vec<Record>>) -> Save {
        assert!(self.wants_save() && image.is_some() == self.wants_image());
        if let Some(image) = &image {
            let weight: usize = image.iter().map(Record::weight).sum();
            self.room = Some(self.least_room.max(GROWTH * weight));
        }
        // Probes must not grow the file for ever.
        self.room = self.room.and_then(|room| room.checked_sub(usize::from(!self.dirty)));
        self.begun = self.barrier();
        self.dirty = false;
        (self.in_flight, self.ticks_since_save) = (Some(self.label.clone()), 0);
        let appended = mem::take(&mut self.records);
        let is_image = image.is_some();
        Save {
            is_image,
            label: self.label.clone(),
            records: image.unwrap_or(appended),
            then_send: Vec::new(),
        }
    }

    /// Ends the save in flight. After an error nobody can say what the file holds, even if a
    /// later sync succeeds, so the next save is an image.
    pub fn finish(&mut self, error: Option<String>) {
        let label = self.in_flight.take().expect("a save was in flight");
        if error.is_none() {
            (self.synced, self.synced_label) = (self.begun, label);
        } else {
            (self.dirty, self.room, self.resting) = (true, None, true);
            self.records.clear();
        }
        self.error = error;
    }

    /// Remembers of ourselves the position that we have synced.
    pub fn remember_ours(&mut self, me: CopyId) {
        let ours = &mut self.label.remembered[me.index()];
        *ours = self.synced_label.position.max(*ours);
    }

    /// Lets a failed disk be tried again.
    pub fn tick(&mut self) {
        self.resting = false;
        self.ticks_since_save = self.ticks_since_save.saturating_add(1);
    }
}
