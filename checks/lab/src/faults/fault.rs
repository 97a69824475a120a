//! The faults that can be injected, by the names that scenario files give them.

use std::fmt;

use baton_admin::manifest::{Kind, ProcessId};
use serde::{Deserialize, Serialize};

use super::Conditions;

/// Something that goes wrong, until it is healed.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// At one node.
    Node(ProcessId, NodeFault),
    /// On every link of the plant. One such fault can be in force at a time.
    Network(Conditions),
}

/// Something that goes wrong at one node. Healing starts a node that the fault ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum NodeFault {
    /// SIGKILL. Its kernel goes on answering that nobody listens.
    Kill,
    /// SIGTERM. Injecting it waits until the process has ended.
    Terminate,
    /// It dies and nothing more comes from its address, not even a reset.
    PowerCut,
    /// The whole process stops, while its clocks run on.
    Stall,
    /// As a machine sleeps: the process stops, and so does `CLOCK_MONOTONIC_RAW`.
    Suspend,
    /// The drive thread alone stops, at its next datagram. Injecting it waits for that.
    StallDrive,
    /// The holder's drive thread stops after checking its lease, with a command in hand.
    StallCommand,
    /// Writes and syncs in its data directory hang.
    DiskStall,
    /// Writes in its data directory fail for lack of space.
    DiskFull,
    /// Syncs in its data directory fail.
    DiskFailing,
    /// It is killed, and its data directory is emptied.
    Wipe,
    /// It is killed, and one bit in each of its files is flipped.
    Corrupt,
    /// It is killed, and its data directory is put back as it was at its last snapshot.
    RollBack,
    /// Its clocks run fast by this percentage, or slow. At -100 they stand still.
    ClockRate(f64),
    /// Its monotonic clocks jump by this many milliseconds, for good.
    ClockStep(i64),
    /// Its wall clock jumps by this many milliseconds, for good.
    WallClockStep(i64),
    /// Some of its links silently lose everything. Clients still reach it.
    Cut {
        /// The other ends.
        from: Far,
        /// Which way is lost.
        #[serde(default)]
        direction: Direction,
    },
    /// It silently loses one of its two networks, for clients too. That excuses nothing.
    Unplug {
        /// 1 or 2.
        network: u8,
        /// Which way is lost.
        #[serde(default)]
        direction: Direction,
    },
}

/// The far ends of a node's links, on its own line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Far {
    /// The copies.
    Peers,
    /// The gateways.
    Gateways,
    /// The simulated racks.
    Devices,
    /// Every other node.
    All,
    /// These nodes.
    #[serde(untagged)]
    Nodes(Vec<String>),
}

/// A direction of a link, as the faulty node sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// It neither hears nor is heard.
    #[default]
    Both,
    /// It is deaf.
    In,
    /// It is mute.
    Out,
}

impl NodeFault {
    /// Whether it takes a network of our own.
    pub fn needs_sandbox(&self) -> bool {
        matches!(self, Self::PowerCut | Self::Cut { .. } | Self::Unplug { .. })
    }
}

impl Far {
    pub(super) fn includes(&self, kind: Kind, name: &str) -> bool {
        match self {
            Self::Peers => kind == Kind::Copy,
            Self::Gateways => kind == Kind::Gateway,
            Self::Devices => kind == Kind::Device,
            Self::All => kind != Kind::Device,
            Self::Nodes(names) => names.iter().any(|named| named == name),
        }
    }
}

impl fmt::Display for NodeFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Kill => "kill",
            Self::Terminate => "terminate",
            Self::PowerCut => "power cut",
            Self::Stall => "stall",
            Self::Suspend => "suspend",
            Self::StallDrive => "stall of the drive thread",
            Self::StallCommand => "stall with a command in hand",
            Self::DiskStall => "disk stall",
            Self::DiskFull => "full disk",
            Self::DiskFailing => "failing disk",
            Self::Wipe => "wipe",
            Self::Corrupt => "corruption",
            Self::RollBack => "rollback",
            Self::ClockRate(percent) => return write!(f, "clock rate {percent:+}%"),
            Self::ClockStep(ms) => return write!(f, "clock step {ms:+} ms"),
            Self::WallClockStep(ms) => return write!(f, "wall clock step {ms:+} ms"),
            Self::Cut { from, direction } => return write!(f, "{direction} {from}"),
            Self::Unplug { network, direction } => {
                return write!(f, "{direction} network {network}");
            }
        })
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Both => "cut from",
            Self::In => "deaf to",
            Self::Out => "unheard by",
        })
    }
}

impl fmt::Display for Far {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Peers => f.write_str("the copies"),
            Self::Gateways => f.write_str("the gateways"),
            Self::Devices => f.write_str("the devices"),
            Self::All => f.write_str("all"),
            Self::Nodes(names) => f.write_str(&names.join(", ")),
        }
    }
}
