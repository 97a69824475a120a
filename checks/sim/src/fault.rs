//! What can be wrong for a while.

use std::time::Duration;

use baton_audit::{FaultKind, Name};
use baton_model::{CopyId, GatewayId, Line, Network, NodeId};

use crate::{Conditions, Device};

/// Each node has a thread and a socket for each plane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    /// Leases, scans and commands.
    Lease,
    /// Points and clients.
    Points,
}

impl Plane {
    pub(crate) const BOTH: [Self; 2] = [Self::Lease, Self::Points];

    /// Whether a fault that is confined to `only`, if to anything, strikes this plane.
    pub(crate) fn is_within(self, only: Option<Self>) -> bool {
        only.is_none_or(|only| only == self)
    }
}

/// The links from some nodes to some others, in that direction.
#[derive(Clone, Debug, PartialEq)]
pub struct Links {
    /// The senders.
    pub from: Vec<NodeId>,
    /// The receivers.
    pub to: Vec<NodeId>,
    /// The one plane that is meant, if not both.
    pub only: Option<Plane>,
}

/// Something that is wrong until it is healed.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// The process is killed. What it had written stays in the kernel's cache.
    Kill(NodeId),
    /// The host loses power, and with it whatever was not synced.
    PowerCut(NodeId),
    /// The copy is asked to stop, and does once it has given the line away.
    Terminate(CopyId),
    /// The paired gateway is asked to stop, and does once its partner has taken over.
    Relieve(GatewayId),
    /// One of the node's threads stands still wherever it is, or both do.
    Stall(NodeId, Option<Plane>),
    /// The host sleeps, and one of its two clocks with it.
    Suspend(NodeId),
    /// The node's threads wake up to this much late, so their inputs come in batches.
    Lag(NodeId, Option<Plane>, Duration),
    /// The queues between the node's threads take up to this long.
    SlowQueues(NodeId, Duration),
    /// These links lose everything.
    Cut(Links),
    /// These links keep everything until the fault is healed, and then deliver it.
    Clog(Links),
    /// These links take so much longer.
    Delay(Links, Duration),
    /// These links lose every datagram of more than so many bytes.
    Narrow(Links, usize),
    /// All links lose, delay and repeat datagrams.
    Network(Conditions),
    /// A fault of links that strikes only this one of two networks. It excuses nothing.
    OnOneNetwork(Network, Box<Fault>),
    /// The node's syncs hang.
    DiskStall(NodeId),
    /// The node's writes fail.
    DiskFull(NodeId),
    /// A gateway has a write in flight, which its device does not answer.
    DeviceStall(NodeId),
    /// A gateway cannot reach one of its devices.
    DeviceLost(GatewayId, Device),
    /// The node's clocks are wrong by this many percent. At -100 they stand still.
    ClockRate(NodeId, i32),
}

/// Names a fault in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(pub(crate) usize);

/// A thread that wakes later than this can no longer be said to be in reach.
const TOLERABLE_LAG: Duration = Duration::from_millis(5);
/// Queues that are slower than a cycle stall the point plane, as far as the driver can tell.
const TOLERABLE_QUEUE_LAG: Duration = Duration::from_millis(100);

impl Fault {
    /// The node that it strikes, unless it strikes the network.
    pub(crate) fn victim(&self) -> Option<NodeId> {
        match *self {
            Self::Terminate(copy) => Some(copy.into()),
            Self::DeviceLost(gateway, _) | Self::Relieve(gateway) => Some(gateway.into()),
            Self::Kill(node)
            | Self::PowerCut(node)
            | Self::Stall(node, _)
            | Self::Suspend(node)
            | Self::Lag(node, ..)
            | Self::SlowQueues(node, _)
            | Self::DiskStall(node)
            | Self::DiskFull(node)
            | Self::DeviceStall(node)
            | Self::ClockRate(node, _) => Some(node),
            Self::Cut(_)
            | Self::Clog(_)
            | Self::Delay(..)
            | Self::Narrow(..)
            | Self::OnOneNetwork(..)
            | Self::Network(_) => None,
        }
    }

    /// What the audit is told. A node's time down is recorded when it really stops and starts.
    pub(crate) fn for_audit(&self, line: &Line) -> FaultKind {
        let name = |node: &NodeId| Name::new(line.name_of(*node));
        let stalled_points = |node| FaultKind::Points(FaultKind::Stalled(name(node)).into());
        match self {
            Self::Relieve(gateway) => FaultKind::Down(name(&(*gateway).into())),
            Self::Terminate(copy) => FaultKind::Handover(name(&(*copy).into())),
            Self::Stall(node, None | Some(Plane::Lease))
            | Self::Suspend(node)
            | Self::DeviceStall(node) => FaultKind::Stalled(name(node)),
            Self::Lag(_, None | Some(Plane::Lease), lag) => {
                FaultKind::Network { severe: *lag > TOLERABLE_LAG }
            }
            Self::Cut(links) | Self::Clog(links) => {
                let [from, to] = [&links.from, &links.to].map(|n| n.iter().map(name).collect());
                let cut = FaultKind::Cut { from, to };
                if Plane::Lease.is_within(links.only) { cut } else { FaultKind::Points(cut.into()) }
            }
            Self::Network(conditions) => FaultKind::Network { severe: conditions.is_severe() },
            // The audit knows of no link that half works, so a story must judge the gaps itself.
            Self::Delay(..) | Self::Narrow(..) => FaultKind::Network { severe: true },
            Self::DiskStall(node) => FaultKind::DiskStalled(name(node)),
            Self::DiskFull(node) => FaultKind::DiskFull(name(node)),
            Self::ClockRate(node, percent) => {
                FaultKind::ClockRate { node: name(node), percent: (*percent).into() }
            }
            Self::Stall(node, _) | Self::Lag(node, ..) => stalled_points(node),
            // They are the only way from a copy's point plane to its driver.
            Self::SlowQueues(node @ NodeId::Copy(_), lag) if *lag > TOLERABLE_QUEUE_LAG => {
                stalled_points(node)
            }
            _ => FaultKind::Other(Name::default()),
        }
    }
}
