//! Everything that travels on the lease plane's socket.

use baton_lease::{Cause, Report, Warrant};
use baton_model::{Action, ActionId, Epoch, Outcome, Stamp};
use serde::{Deserialize, Serialize};

use crate::Chronicle;

/// A message between a line's drivers and gateways.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// About who may drive.
    Lease(baton_lease::Message),
    /// From a gateway to the copy that owns its fence.
    Scan(Scan),
    /// From a gateway to the copies that need no inputs.
    Beacon(Report),
    /// From the holder to a gateway.
    Command(Command),
    /// From any copy to a gateway: how did this action end? The holder adds its epoch, which makes
    /// it an order to run the action if it has not.
    Pursue(Action, Option<Epoch>),
    /// From a gateway to a copy.
    Outcome(ActionId, Outcome),
    /// From a gateway to every copy, for operators to see.
    Chronicle(Chronicle),
}

/// One reading of a gateway's inputs. It is sent again until its command comes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// How the gateway stands at this sending.
    pub report: Report,
    /// When the inputs were read.
    pub taken: Stamp,
    /// How many cycles this life of the gateway had begun by then.
    pub number: u64,
    /// The inputs, in the configuration's order. A bad one is NaN.
    pub inputs: Vec<f32>,
    /// Whether the command for it is still owed.
    pub awaits_command: bool,
    /// Where control starts from. Present until it has computed outputs in the open window.
    pub readback: Option<Readback>,
}

/// Where a gateway's actuators were left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Readback {
    /// Their outputs, apart from any action that is running.
    pub outputs: Vec<f32>,
    /// The last [`Outputs::interlocked`]. It is the only witness of a trip that was not saved.
    pub interlocked: Vec<u16>,
    /// Whether they have gone to the safe state since control last computed them.
    pub after_safe_state: bool,
}

/// Outputs for all of one gateway's actuators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// Why it may be obeyed.
    pub warrant: Warrant,
    /// Why its sender was elected, for the gateway's [`Chronicle`]. A survivor was not.
    pub cause: Option<Cause>,
    /// `None` leaves the actuators where they are, while a new holder waits for the saved setpoints.
    /// No interlock is being watched meanwhile, so it does not put off the safe state.
    pub outputs: Option<Outputs>,
}

/// What control computed for one gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outputs {
    /// In percent of span.
    pub values: Vec<f32>,
    /// The positions that an interlock or a trip is forcing. They take no action.
    pub interlocked: Vec<u16>,
}
