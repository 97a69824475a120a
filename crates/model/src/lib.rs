//! The words that every part of Baton shares: ids, epochs, time and a line's configuration.

pub mod bounded;
pub mod devices;

mod action;
mod adapters;
mod blocks;
mod catalog;
mod config;
mod epoch;
mod fingerprint;
mod force;
mod formats;
mod graphic;
mod ids;
mod io;
mod labels;
mod line;
mod members;
mod network;
mod node_ids;
mod numbering;
mod outputs;
mod pairs;
mod revision;
mod sanity_limit;
mod sets;
mod setting;
mod simulation;
mod slots;
mod time;
mod timing;

pub use action::{Action, ActionId, Cut, Outcome};
pub use adapters::{Broker, ClientCertificates, History, Mqtt, OpcUa};
pub use blocks::{
    Alarm, BatchPoints, BatchState, BatchUnit, Binding, Calculation, Command, Comparison,
    Condition, Confirmation, Feedforward, Formula, Given, HoldCause, Journal, Leg, Loop,
    LoopPoints, Mode, Motor, OnOff, Phase, Priority, Program, Prompt, Recipe, RecipeStep,
    RecordRing, Remote, Select, Stop, Target, Total, Tracking,
};
pub use catalog::{Catalog, Point, PointKind};
pub use config::{ConfigError, Diagnostic, example, schema};
pub use epoch::Epoch;
pub use fingerprint::fingerprint;
pub use force::{Force, ForcePhase, ForceSlot, Interlock, Subject};
pub use formats::Formats;
pub use graphic::{Child, Element, Graphic};
pub use ids::{ActuatorId, ActuatorKey, BootId, CopyId, GatewayId, NodeId, PointId, Roster};
pub use io::{DeviceFault, Finding, Io};
pub use labels::{States, state_name, state_value};
pub use line::{Actuator, CopyConfig, GatewayConfig, Line, Restart, Takeover};
pub use members::{Members, Stage};
pub use network::{Network, Sockets};
pub use node_ids::NodeIds;
pub use numbering::{Keys, Numbering, Roll};
pub use pairs::Pair;
pub use revision::{Contents, Damaged, Revision, RevisionId};
pub use sanity_limit::SanityLimit;
pub use sets::{Copies, Gateways};
pub use setting::{Issued, Rank, Reply, Serial, Setting, Update};
pub use simulation::{Influence, Reactor, Response, Simulation};
pub use slots::Slots;
pub use time::{Clock, Deadline, LocalTime, Now, PatientTime, Stamp};
pub use timing::Timing;
