//! What a copy says of its line's pairs and machines, and of what one more failure would stop.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Status;

/// Two gateways that reach the same devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pair {
    /// The one that writes, or that last did.
    pub writer: String,
    /// The other.
    pub spare: String,
    /// Whether that one could take over now.
    pub spare_state: SpareState,
}

/// Whether the idle gateway of a pair could take over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SpareState {
    /// It is heard, and reads all its devices.
    Ready,
    /// It is heard, but a device admits only one connection, so it cannot show that it would get in.
    Unproven,
    /// It has not finished starting.
    Starting,
    /// It cannot reach some of its devices, or they refuse it.
    CutFromDevices,
    /// It is not heard.
    Silent,
}

/// Nodes that fail together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Machine {
    /// The `host` of the line's file, or else its address.
    pub name: String,
    /// The line's copies and gateways on it.
    pub nodes: Vec<String>,
    /// Whether any of them is heard.
    pub heard: bool,
}

/// Something that would stop output if it alone were to fail now. Devices are not listed: each stops its own actuators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Risk {
    /// Such as `machine edge1`, `copy b`, `gateway g1` or `the network`.
    pub failure: String,
    /// The gateways whose actuators would stop, or none if the whole line would.
    pub gateways: Vec<String>,
}

impl SpareState {
    /// Whether all is as well as can be known.
    pub fn is_well(self) -> bool {
        matches!(self, Self::Ready | Self::Unproven)
    }
}

impl Risk {
    /// What it would stop, in words.
    pub fn stops(&self) -> String {
        match self.gateways.join(", ") {
            none if none.is_empty() => "the line".into(),
            names => format!("the actuators of {names}"),
        }
    }
}

impl Status {
    /// The pair of which this gateway is the idle one.
    pub fn pair_with_spare(&self, gateway: &str) -> Option<&Pair> {
        self.pairs.iter().find(|pair| pair.spare == gateway)
    }

    /// Whether the holder's commands are taken by this gateway, or by its partner for it.
    pub fn is_covered(&self, gateway: &str) -> bool {
        let writer = self.pair_with_spare(gateway).map_or(gateway, |pair| &pair.writer);
        self.driven.iter().any(|driven| driven == writer)
    }
}
