//! What was done to a line. G3 and G4 can be judged only against this.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Name, Time};

/// A statement that every fault of the line between two times is on record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// When the watch began.
    pub from: Time,
    /// When it ended, before the plant was stopped.
    pub until: Time,
    /// Every copy that the line had at some time. Each is down while it is no member.
    pub copies: Vec<Name>,
    /// Every gateway of the line.
    pub gateways: Vec<Name>,
    /// How long a voter's promise lasts.
    pub lease_ms: u64,
    /// How long an action may wait to be accepted.
    pub action_deadline_ms: u64,
    /// How long control may run on settings that no majority has confirmed.
    #[serde(default = "usual_settings_age_ms")]
    pub max_settings_age_ms: u64,
    /// Whether a restarting copy counts toward G4's majority. It does not if the line's
    /// catch-up rate is too low to fetch the written points in half a lease.
    #[serde(default)]
    pub restarts_count: bool,

    /// Whose votes counted when. If it is empty, every copy's always did.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voters: Vec<Voters>,
}

fn usual_settings_age_ms() -> u64 {
    30_000
}

/// A set of copies whose votes counted. While one gives way to the next, their times overlap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voters {
    /// Before this, no node counted by it.
    pub from: Time,
    /// By this time, the log had gone on without it.
    pub until: Time,
    /// Its members.
    pub copies: Vec<Name>,
}

/// One fault, from its start to its end. For an instant's work, `until` is when it was done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// No later than it began.
    pub from: Time,
    /// No earlier than it ended, or [`Time::NEVER`].
    pub until: Time,
    /// The longest that applying or lifting it may have taken. It was surely in force from
    /// `from + slack` to `until - slack`.
    pub slack_ms: u64,
    /// What it was.
    pub what: FaultKind,
}

/// What a fault did. Nodes are named as on their line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The node was not running: killed, without power, or ended by itself. It starts at `until`.
    Down(Name),
    /// The node's machine booted afresh while it was down.
    Rebooted(Name),
    /// The node was paused, or at least the thread that drives was.
    Stalled(Name),
    /// The node was asked to give up the line, by a handover or a signal.
    Handover(Name),
    /// Nothing that these nodes sent reached those. A partition is two cuts.
    Cut {
        /// The senders.
        from: Vec<Name>,
        /// The receivers.
        to: Vec<Name>,
    },
    /// Links lost, delayed or repeated packets.
    Network {
        /// Whether it was bad enough that nodes cannot be said to reach each other, as G4 needs.
        severe: bool,
    },
    /// The node's syncs hung.
    DiskStalled(Name),
    /// The node's writes failed.
    DiskFull(Name),
    /// The node's data was wiped or corrupted while it was down.
    DiskLost(Name),
    /// The node's data was replaced by an older copy while it was down.
    DiskRolledBack(Name),
    /// The node's monotonic clocks ran at the wrong rate.
    ClockRate {
        /// The node.
        node: Name,
        /// The error: positive is fast, and -100 is frozen.
        percent: f64,
    },
    /// The node's monotonic clocks jumped.
    ClockStep {
        /// The node.
        node: Name,
        /// How far: positive is forward.
        ms: i64,
    },
    /// The arbiter granted a token. It lasts from before its stamps were taken until its duration
    /// has passed since they were.
    Token {
        /// The copy that it names.
        survivor: Name,
        /// Gateways that it declares isolated.
        without: Vec<Name>,
        /// Whether copies with lost disks may start from the survivor's points.
        reseed: bool,
    },
    /// A cut or a stall of the point plane alone. A restarting copy needs that plane to vote, and a holder
    /// for its settings.
    Points(Box<FaultKind>),
    /// A revision changed this point's unit, or the members of its enumeration. That gives a written point's value
    /// a new version, and a sensor shows nothing until its next reading.
    UnitChanged(Name),
    /// Something that excuses nothing, such as a step of the wall clock or a burst of load.
    Other(Name),
}

impl Fault {
    /// When it was surely in force.
    pub(crate) fn surely(&self) -> (Time, Time) {
        let slack = Duration::from_millis(self.slack_ms);
        (self.from + slack, self.until - slack)
    }

    /// Whether it may have been in force at some time in this span.
    pub(crate) fn overlaps(&self, from: Time, until: Time) -> bool {
        self.from < until && from < self.until
    }
}

impl FaultKind {
    /// Whether it keeps the node from taking any step.
    pub(crate) fn halts(&self, node: &str) -> bool {
        matches!(self, Self::Down(victim) | Self::Stalled(victim) if victim == node)
    }

    /// Whether it keeps what one node sends from being acted on by another.
    pub(crate) fn blocks(&self, sender: &Name, receiver: &Name) -> bool {
        match self {
            Self::Cut { from, to } => {
                sender != receiver && from.contains(sender) && to.contains(receiver)
            }
            _ => self.halts(sender) || self.halts(receiver),
        }
    }

    /// The same, on either plane.
    pub(crate) fn blocks_points(&self, sender: &Name, receiver: &Name) -> bool {
        match self {
            Self::Points(what) => what.blocks(sender, receiver),
            _ => self.blocks(sender, receiver),
        }
    }

    /// Whether it stops this copy, or cuts it off with fewer than a majority of `copies`.
    pub(crate) fn is_aimed_at(&self, copy: &Name, copies: &[Name]) -> bool {
        let isolates = |side: &[Name]| {
            side.contains(copy)
                && side.iter().filter(|node| copies.contains(node)).count() <= copies.len() / 2
        };
        match self {
            Self::Cut { from, to } => isolates(from) || isolates(to),
            Self::Handover(victim) => victim == copy,
            _ => self.halts(copy),
        }
    }
}
