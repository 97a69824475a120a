//! What a copy says of the machines that its line runs on.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One machine, as far as it concerns one line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MachineStatus {
    /// Its nodes' `host`, or else their first address.
    pub name: String,
    /// The line's copies and gateways on it.
    pub nodes: Vec<String>,
    /// Those that are not heard.
    pub silent: Vec<String>,
    /// Those that have been drained, and take work only if no other node can.
    pub drained: Vec<String>,
    /// What it does that draining would move elsewhere.
    pub work: Vec<Work>,
    /// What its loss would cost now.
    pub loss: MachineLoss,
    /// Why, in plain words, unless that is nothing.
    pub why: Option<String>,
}

/// Something that one node at a time does for its line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Work {
    /// The node.
    pub node: String,
    /// What it does.
    pub does: Job,
}

/// A kind of [`Work`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// It drives the line.
    Holds,
    /// It orders the log.
    Leads,
    /// It is the writer of a pair.
    Writes,
    /// It has a partner, and a dose that has not ended.
    Doses,
}

/// What the loss of a machine would cost a line, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MachineLoss {
    /// No cycle, on a healthy network.
    Nothing,
    /// Output would pause while a lease is waited out.
    Pause,
    /// Some actuators would get no commands until it is back.
    StopsActuators,
    /// No majority would be left.
    StopsLine,
}

/// An order to move a line's work off a machine.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainRequest {
    /// The machine, as the status names it.
    #[schema(example = "m2")]
    pub machine: String,
    /// Whether to let it take work again instead.
    #[serde(default)]
    pub undo: bool,
}
