//! Who and what is on a line. A node's id is a slot, which it keeps while others come and go.

use serde::{Deserialize, Serialize};

use crate::{Copies, Gateways, Members, Slots};

macro_rules! position {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            /// The position, for indexing.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

position! {
    /// One copy of a line's controller.
    CopyId(u8)
}
position! {
    /// One gateway of a line.
    GatewayId(u8)
}
position! {
    /// One point of a line, in every revision. These are far from dense.
    PointId(u32)
}
position! {
    /// One actuator of a line, by its position in one revision.
    ActuatorId(u16)
}
position! {
    /// One actuator of a line, in every revision. Only this is sent or saved.
    ActuatorKey(u16)
}

impl CopyId {
    /// How many ids there are: as many as an epoch can name.
    pub const SLOTS: usize = 8;
}

impl GatewayId {
    /// How many ids there are, and so how many gateways a line can have.
    pub const SLOTS: usize = 16;
}

/// Any process of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// A copy of the controller.
    Copy(CopyId),
    /// A gateway.
    Gateway(GatewayId),
}

impl NodeId {
    /// How many ids there are.
    pub const SLOTS: usize = CopyId::SLOTS + GatewayId::SLOTS;

    /// Its place in a table of all ids, copies first.
    pub fn slot(self) -> usize {
        match self {
            Self::Copy(copy) => copy.index(),
            Self::Gateway(gateway) => CopyId::SLOTS + gateway.index(),
        }
    }
}

impl From<CopyId> for NodeId {
    fn from(copy: CopyId) -> Self {
        Self::Copy(copy)
    }
}

impl From<GatewayId> for NodeId {
    fn from(gateway: GatewayId) -> Self {
        Self::Gateway(gateway)
    }
}

/// One life of a process. It is drawn at random, so it says nothing about which life came first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u64);

/// Which nodes a line has. Their ids may have holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Its copies.
    pub copies: Copies,
    /// Those of them that vote.
    pub members: Members,
    /// Its gateways.
    pub gateways: Gateways,
}

impl Roster {
    /// Every id that there can be. A message or a record may name a node that has since gone, or one
    /// of which we have yet to hear.
    pub const ANY: Self =
        Self { copies: Copies::ALL, members: Members::of(Copies::ALL), gateways: Gateways::ALL };

    /// Whether the line has that node.
    pub fn has(self, node: impl Into<NodeId>) -> bool {
        match node.into() {
            NodeId::Copy(copy) => self.copies.contains(copy),
            NodeId::Gateway(gateway) => self.gateways.contains(gateway),
        }
    }

    /// Every copy, in order.
    pub fn copy_ids(self) -> impl Iterator<Item = CopyId> + Clone {
        self.copies.iter()
    }

    /// Every gateway, in order.
    pub fn gateway_ids(self) -> impl Iterator<Item = GatewayId> + Clone {
        self.gateways.iter()
    }

    /// Every node, copies first.
    pub fn node_ids(self) -> impl Iterator<Item = NodeId> + Clone {
        self.copy_ids().map(NodeId::Copy).chain(self.gateway_ids().map(NodeId::Gateway))
    }

    /// A table with something for each gateway.
    pub fn per_gateway<T>(self, mut each: impl FnMut(GatewayId) -> T) -> Slots<T> {
        self.gateway_ids().map(|gateway| (gateway.index(), each(gateway))).collect()
    }

    /// The length of the shortest table that has a place for every copy.
    pub fn copy_slots(self) -> usize {
        self.copy_ids().last().map_or(0, |last| last.index() + 1)
    }
}
