//! What a holder and a pair of gateways tell each other, so that only one of the two writes at a time.
//!
//! The holder gives them *turns*. Each command carries a short *permit*, without which nothing is
//! written. A turn begins once the last one's permits have ended, or its gateway has stood down.

use std::time::Duration;

use baton_model::{Epoch, Stamp};
use serde::{Deserialize, Serialize};

/// Until when a paired gateway may write for one command, the device's timeout included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritePermit {
    /// The turn, which rises within an epoch and a pair.
    pub turn: u32,
    /// The stamp of the gateway's from which it counts.
    pub from: Stamp,
    /// How long it lasts.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub span: Duration,
    /// Whether the partner has stood down, and so has no action left to end.
    pub is_alone: bool,
}

/// An order to obey no more commands of a turn, or of any before it. A later order is a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StandDown {
    /// The holder's epoch.
    pub epoch: Epoch,
    /// The turn that is over.
    pub turn: u32,
    /// What the gateway is to do next.
    pub then: Then,
}

/// What a gateway does once it has stood down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Then {
    /// It keeps control's state, since its partner has none yet.
    Wait,
    /// It forgets that state, since its partner has a later one.
    Idle,
    /// It forgets it too, and the next turn is its own.
    Prepare,
}

/// The last command whose state a paired gateway has committed in this life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its number, which rises within an epoch whichever partner it is for.
    pub cycle: u64,
    /// The stamp of its scan.
    pub scan: Stamp,
}

/// What a paired gateway adds to its report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairReport {
    /// The epoch and the number of the last command that has reached it in its turn, in time or not.
    pub received: Option<(Epoch, u64)>,
    /// The last that it has committed, even if it has since forgotten the state.
    pub committed: Option<Committed>,
    /// The last order that it has carried out. Nothing of that turn can still leave for a device.
    pub stood_down: Option<StandDown>,
    /// How many of its devices it cannot reach or move.
    pub unreached: u16,
    /// The number of the newest revision that it has. A new writer can begin only with the holder's.
    pub revision: u32,
    /// Whether it is about to stop.
    pub is_leaving: bool,
}
