//! Everything that travels on the lease plane's socket.

use baton_control::{Sample, Step};
use baton_lease::{Cause, Report, Warrant};
use baton_model::{Action, ActionId, BootId, Epoch, GatewayId, Outcome};
use baton_wire::Packet;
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
    /// In place of a beacon, from a gateway that has been driven: the name of its state, and the steps
    /// that it has committed since the last one. So a standby wakes no more often for them.
    Progress(Report, StateId, Vec<Taken>),
    /// From a copy to a gateway: the steps that lead from the first state to the second.
    Want(Option<StateId>, StateId),
    /// From a gateway to a copy: some of those. If there are none, it no longer has them.
    Steps(Vec<Taken>),
    /// From a copy that is too far behind, to another: the whole state of that gateway's blocks.
    WantState(GatewayId),
    /// Between this life of a copy and another: part of a state, or a receipt for one.
    Packet(BootId, Packet),
}

/// One reading of a gateway's inputs. It is sent again until its command comes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// How the gateway stands at this sending.
    pub report: Report,
    /// What it read.
    pub sample: Sample,
    /// Whether the command for it is still owed.
    pub awaits_command: bool,
    /// The state of the last command that this life of the gateway has obeyed.
    pub state: Option<StateId>,
}

/// Names a section's state by the command that brought it. A later state has a higher name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateId {
    /// The command's epoch.
    pub epoch: Epoch,
    /// Its number within the epoch.
    pub cycle: u64,
}

/// Outputs for all of one gateway's actuators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command {
    /// Why it may be obeyed.
    pub warrant: Warrant,
    /// Why its sender was elected, for the gateway's [`Chronicle`]. A survivor was not.
    pub cause: Option<Cause>,
    /// `None` leaves the actuators where they are, while the holder waits for a state, or with none for
    /// the saved settings. No interlock is being watched meanwhile, so it does not put off the safe state.
    pub computed: Option<Computed>,
}

impl Command {
    /// The name of the state that it brings.
    pub fn id(&self) -> StateId {
        StateId { epoch: self.warrant.certificate.body.epoch, cycle: self.warrant.cycle }
    }
}

/// One step, with all that a standby needs to take it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Taken {
    /// The state that it makes.
    pub id: StateId,
    /// The state that it begins from. `None` is the blank one.
    pub parent: Option<StateId>,
    /// Its inputs. A command leaves out the scan's readings, which the gateway has.
    pub step: Step,
    /// The hash of the state that it made at the holder.
    pub hash: u64,
}

/// The outputs for one gateway, and the steps that gave them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Computed {
    /// The state that the holder last knew the gateway to hold. This one descends from it.
    pub origin: Option<StateId>,
    /// Every step since, and this command's own last.
    pub steps: Vec<Taken>,
    /// In percent of span.
    pub outputs: Vec<f32>,
    /// The [`Sample::upsets`] that it has seen.
    pub upsets: u32,
    /// Whether no exact state survived, so that it began from the settings and the outputs.
    pub is_approximate: bool,
    /// The positions that an interlock is forcing. They take no action.
    pub interlocked: Vec<u16>,
    /// A loop that a fault has stopped, by its position among the line's.
    pub faulted: Option<u16>,
}
