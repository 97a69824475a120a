//! What readings say of writes that a device has acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Deadline, DeviceFault, ROUNDING};
use baton_os::clock::{moment, since};

use super::by_position::ByPosition;

/// A dose's move that has not shown is looked for this often, for as long as the dose can still be on time.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
const LOOK_FOR: Duration = Duration::from_millis(200);
/// An output is stuck if it reads this far from where it is put, in percent, for this long without
/// coming nearer. A coarse step or a valve's lower limit is less, and a slow one has begun to move by then.
const STUCK_BEYOND: f32 = 5.0;
const STUCK_AFTER: Duration = Duration::from_secs(2);

/// A dose's last move, and for how much of the time since then readings vouch for it.
///
/// A valve is taken to stand where it was put, except on either side of a reading that lacks the move.
pub struct Evidence {
    /// Where it was put before.
    pub from: f32,
    acknowledged_at: Deadline,
    /// That, or the last reading that showed the move.
    vouched_at: Deadline,
    last: Reading,
    /// The time before `vouched_at` for which it may have been elsewhere.
    unvouched: Duration,
}

#[derive(Clone, Copy)]
enum Reading {
    Awaited,
    Lacked(Deadline),
    Shown,
}

impl Evidence {
    pub fn new(from: f32, acknowledged_at: Deadline) -> Self {
        let (vouched_at, last, unvouched) = (acknowledged_at, Reading::Awaited, Duration::ZERO);
        Self { from, acknowledged_at, vouched_at, last, unvouched }
    }

    pub fn note(&mut self, is_shown: bool) {
        if !is_shown {
            self.last = Reading::Lacked(moment());
            return;
        }
        if self.is_lacking() {
            self.unvouched += since(self.vouched_at);
        }
        (self.last, self.vouched_at) = (Reading::Shown, moment());
    }

    pub fn is_lacking(&self) -> bool {
        matches!(self.last, Reading::Lacked(_))
    }

    /// How soon the valve is to be read, without waiting for a command.
    pub fn look_due_in(&self) -> Option<Duration> {
        match self.last {
            Reading::Awaited => Some(Duration::ZERO),
            Reading::Lacked(at) if since(self.acknowledged_at) <= LOOK_FOR => {
                Some(LOOK_AGAIN_AFTER.saturating_sub(since(at)))
            }
            _ => None,
        }
    }

    /// The time up to which a dose counts as open, if it was ended no sooner than `earliest`.
    pub fn counts_until(&self, earliest: Deadline) -> Deadline {
        let is_sooner = self.is_lacking() && since(self.vouched_at) > since(earliest);
        (if is_sooner { self.vouched_at } else { earliest }).earlier_by(self.unvouched)
    }
}

/// Whether the outputs read back what they are given.
#[derive(Default)]
pub struct Stuck {
    /// Those that were last read far from where they were put, by position.
    far: BTreeMap<usize, Standstill>,
    /// Whether each has been written since it was last read where it was put.
    is_written: ByPosition<bool>,
}

struct Standstill {
    /// The nearest that it has come, unless it gives no position.
    at: Option<f32>,
    began: Deadline,
    /// Until the last reading.
    lasted: Duration,
    /// Whether a write had been acknowledged before that. If not, something may just have moved it.
    was_written: bool,
}

impl Stuck {
    pub fn note(&mut self, position: usize, given: f32, found: Option<f32>) {
        let distance = |at: Option<f32>| at.map_or(f32::INFINITY, |at| (at - given).abs());
        let before = self.far.remove(&position);
        if distance(found) <= STUCK_BEYOND {
            self.is_written.modify(position, |it| *it = false);
            return;
        }
        let before = before.filter(|it| {
            it.at.is_some() == found.is_some() && distance(found) + ROUNDING >= distance(it.at)
        });
        let (at, began) = before.map_or((found, moment()), |it| (it.at, it.began));
        let was_written = self.is_written.get(position) == Some(&true);
        self.far.insert(position, Standstill { at, began, lasted: since(began), was_written });
    }

    /// An output that has been told to stand where it was read may have moved since.
    pub fn note_given(&mut self, position: usize, given: f32) {
        self.is_written.insert(position, true);
        let at = self.far.get(&position).and_then(|it| it.at);
        if at.is_some_and(|at| (at - given).abs() <= STUCK_BEYOND) {
            self.far.remove(&position);
        }
    }

    pub fn renumbered(self, places: &super::revision::Places) -> Self {
        Self { far: places.keys(self.far), is_written: places.keys(self.is_written) }
    }

    /// Whether its last reading was no position.
    pub fn gives_no_position(&self, position: usize) -> bool {
        self.far.get(&position).is_some_and(|it| it.at.is_none())
    }

    /// Whether its last reading did not show a write that had been acknowledged.
    pub fn does_not_follow(&self, position: usize) -> bool {
        self.far.get(&position).is_some_and(|it| it.was_written)
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let stuck = self.far.values().find(|standstill| standstill.lasted > STUCK_AFTER)?;
        Some(stuck.at.map_or(DeviceFault::RefusesReadBack, |_| DeviceFault::RefusesWrites))
    }
}
