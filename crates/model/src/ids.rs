//! Who and what is on a line. Ids are positions in the line's configuration. A node's is its *seat*, which it keeps.

use serde::{Deserialize, Serialize};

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
    /// One point of a line's catalog.
    PointId(u32)
}
position! {
    /// One actuator of a line.
    ActuatorId(u16)
}

/// Any process of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// A copy of the controller.
    Copy(CopyId),
    /// A gateway.
    Gateway(GatewayId),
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
