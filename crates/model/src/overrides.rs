//! Values that reach control without the log, and when they end.
//!
//! The log and control both go by [`Override::stands`], so they agree on every entry.
//! `journal/decisions/whatever-goes-round-the-log-is-an-override.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{Epoch, LogPosition};

/// Orders the overrides of one point. Only an epoch's holder gives out its counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OverrideId {
    /// The holder's.
    pub epoch: Epoch,
    /// It rises within the epoch, from 1.
    pub count: u64,
}

/// What an override is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverrideKind {
    /// A client's write that can only stop something.
    Stop,
    /// Any other write that a survivor has taken.
    Setting,
    /// A value in use that a reseed has given up. As the entry that it was, it lifts no stop of which control knew nothing.
    Kept {
        /// The last client's override of the point that control had taken.
        follows: OverrideId,
    },
    /// Control's own write, such as a trip.
    Control {
        /// The last client's override of the point that control had taken. That ends with this one.
        follows: OverrideId,
    },
}

/// A value that control uses in place of the log's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Override {
    /// All the values of one write have the same.
    pub id: OverrideId,
    /// The value.
    pub value: f64,
    /// The furthest entry that its holder or any section had when it was made.
    pub base: LogPosition,
    /// What it is.
    pub kind: OverrideKind,
}

/// What the log says of one point's overrides, after some entry.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OverrideMarks {
    /// The entry of the saved value, if a client wrote that in the ordinary way.
    pub client_entry: Option<LogPosition>,
    /// Every override up to this one is over.
    pub ended: OverrideId,
    /// Control's last saved write, or a kept value that is over. Every override up to it is over too, except for clients' stops.
    pub replied: OverrideId,
    /// The latest client's stop that it has been told of, and the entry that told it.
    pub last_stop: (OverrideId, LogPosition),
    /// One that stands and cannot be saved. Every copy shows it, until a client writes the point.
    pub listed: Option<Override>,
}

impl OverrideId {
    /// It is later than all the overrides of earlier epochs, and earlier than this one's.
    pub fn start_of(epoch: Epoch) -> Self {
        Self { epoch, count: 0 }
    }

    /// The first after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }
}

impl Override {
    /// Whether the log leaves it in force.
    pub fn stands(&self, marks: &OverrideMarks) -> bool {
        if self.id <= marks.ended {
            return false;
        }
        // Nothing tells whether an entry came before a stop or after it, until the log has been told of that stop.
        if self.kind == OverrideKind::Stop {
            return true;
        }
        let (stop, told_at) = marks.last_stop;
        if matches!(self.kind, OverrideKind::Kept { follows } if follows < stop)
            && self.base < told_at
        {
            return false;
        }
        self.id > marks.replied && !self.is_opposed(marks)
    }

    /// Whether it is no write, but a value that was found in use. It is over if the log turns out to have that.
    pub fn is_inherited(&self) -> bool {
        self.id.count == 0
    }

    /// Whether a client has saved a value that its holder had not seen.
    pub fn is_opposed(&self, marks: &OverrideMarks) -> bool {
        marks.client_entry.is_some_and(|entry| entry > self.base)
    }

    /// Whether it counts in place of another. The later does, unless control wrote or kept it without knowing of a stop.
    pub fn outranks(&self, other: &Self) -> bool {
        if self.id == other.id {
            // Two sections have found them in use, and one had more of the log.
            self.base > other.base
        } else if self.id > other.id {
            other.kind != OverrideKind::Stop || self.last_of_clients() >= other.id
        } else {
            self.kind == OverrideKind::Stop && other.last_of_clients() < self.id
        }
    }

    /// The last of clients' overrides that this one is, or replaces.
    pub fn last_of_clients(&self) -> OverrideId {
        match self.kind {
            OverrideKind::Stop | OverrideKind::Setting => self.id,
            OverrideKind::Control { follows } | OverrideKind::Kept { follows } => follows,
        }
    }
}

impl OverrideMarks {
    /// Notes that an override is over, and with it those that it replaced.
    pub fn end(&mut self, it: &Override) {
        self.ended = self.ended.max(it.last_of_clients());
        if matches!(it.kind, OverrideKind::Control { .. } | OverrideKind::Kept { .. }) {
            self.replied = self.replied.max(it.id);
        }
    }

    /// The override that a section is to use, given the one that it has.
    pub fn in_force(&self, held: Option<Override>) -> Option<Override> {
        let held = held.filter(|held| held.stands(self));
        match (held, self.listed) {
            (Some(held), Some(listed)) if listed.outranks(&held) => Some(listed),
            _ => held.or(self.listed),
        }
    }
}
