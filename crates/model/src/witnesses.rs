//! The place of a write among the steps of control, which orders it beside a halt that has gone round the log.
//!
//! No two clocks are compared for that, so no pause or drift can confuse the order.

use serde::{Deserialize, Serialize};

use crate::{CopyId, Epoch, LocalTime};

/// A moment in one epoch, on its copy's clock. A gateway obeys steps in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DriveTime {
    /// Only one life of one copy drives in it.
    pub epoch: Epoch,
    /// How long that life had lasted.
    pub micros: u64,
}

/// Where control stood between a write's request and its entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witnesses {
    /// Each copy's earlier steps lie before its time, and no later one does. The last speaks for any other copy.
    pub times: Vec<(CopyId, DriveTime)>,
    /// The tokens up to this number were over.
    pub last_token: u32,
}

impl DriveTime {
    /// That of a step which is made now.
    pub fn new(epoch: Epoch, now: LocalTime) -> Self {
        Self { epoch, micros: (now - LocalTime::default()).as_micros() as u64 }
    }

    /// The first after all of an epoch's.
    pub fn after(epoch: Epoch) -> Self {
        Self { epoch: Epoch(epoch.0 + 1), micros: 0 }
    }

    /// The first after this one.
    pub fn next(self) -> Self {
        Self { micros: self.micros.saturating_add(1), ..self }
    }
}

impl Witnesses {
    /// Whether the write came after the step of this time.
    pub fn follow(&self, step: DriveTime) -> bool {
        let own = self.times.iter().find(|it| it.0 == step.epoch.owner());
        own.or(self.times.last()).is_some_and(|it| step < it.1)
    }
}
