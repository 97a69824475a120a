//! The words that every part of Baton shares: ids, epochs, time and a line's configuration.

pub mod bounded;
pub mod modbus;
mod stops;
pub mod strict;

mod account;
mod action;
mod adapters;
mod blocks;
mod book;
mod catalog;
mod config;
mod device_warnings;
mod domain;
mod epoch;
mod fingerprint;
mod force;
mod founding;
mod gateway_part;
mod graphic;
mod halts;
mod ids;
mod io;
mod journal;
mod line;
mod logic_warnings;
mod network;
mod overrides;
mod owner;
mod pair_warnings;
mod pairs;
mod place;
mod precision;
mod readable;
mod release;
mod revision;
mod roster;
mod sanity_limit;
mod sensors;
mod sets;
mod setting;
mod shared_devices;
mod simulation;
mod system_alarms;
mod text;
mod time;
mod timing;
pub mod words;

pub use account::{Access, Account, Past, Proof, Sharing, Unreached};
pub use action::{Action, ActionId, Cut, Outcome};
pub use adapters::{Broker, ClientCertificates, Mqtt, OpcUa, Retention};
pub use blocks::{
    Actuators, Alarm, BatchPoints, BatchState, BatchUnit, Binding, BlockId, Calculation, Command,
    Comparison, Condition, Conduct, Confirmation, Described, Equipment, Feedforward, Flow, Formula,
    Given, HoldCause, Input, Leg, Link, Loop, LoopPoints, Mode, Motor, OnOff, Phase, Priority,
    Program, Prompt, Purpose, Reading, Recipe, RecipeStep, Remote, Request, Schedule, Select,
    Sources, Stop, Target, Test, Total, Tracking, Tunable, safe_output, value_at_rest, value_of,
};
pub use book::{Append, BookLine, OpenBooks};
pub use catalog::{Catalog, Point, PointKind, Usage};
pub use config::{
    ConfigError, Descriptions, Diagnostic, Entries, Remembering, differing_entries, entries,
    example, has_device_at, with_addresses,
};
pub use domain::{Domain, Misfit, Steps};
pub use epoch::{Epoch, LoggedCeiling};
pub use fingerprint::{Digests, fingerprint_of_bytes};
pub use force::{Force, ForceKey, ForceKind, ForcePhase, Forceable, Forces};
pub use founding::{Founding, Member};
pub use graphic::{Drawing, Graphic};
pub use halts::Halts;
pub use ids::{ActuatorId, BootId, CopyId, GatewayId, NodeId, PointId};
pub use io::{DeviceFault, Duty, Finding, Found, Io, Move, ROUNDING, SHOWN_WITHIN, stands_safe};
pub use journal::{AlarmChange, Wording};
pub use line::{Actuator, CopyConfig, GatewayConfig, Line, Takeover};
pub use network::{Network, Sockets};
pub use overrides::{Override, OverrideId, OverrideKind, OverrideMarks};
pub use owner::{Foreign, Identity, Owner};
pub use precision::as_shown;
pub use release::Release;
pub use revision::{
    Admission, Applied, Declined, Deed, Farewell, Fate, Keeping, Meanings, Membership, Refusal,
    Renewal, Renumbering, Revision, RevisionId, Settlement, Signed, Step, Succession, Terminal,
    Transition, Whereabouts,
};
pub use roster::{Roster, Voters};
pub use sanity_limit::SanityLimit;
pub use sets::{Copies, Gateways, Loops};
pub use setting::{
    Issued, KeyId, LogPosition, MOST_AT_ORDERS, Reply, Setting, ValueAtOrder, Writer, Writes,
};
pub use shared_devices::SharedDevice;
pub use simulation::{Influence, Reactor, Response, Simulation};
pub use stops::StopPoint;
pub use system_alarms::{AlarmTally, SystemAlarmKind};
pub use text::read_text;
pub use time::{Clock, Deadline, LocalTime, Now, PatientTime, Stamp};
pub use timing::Timing;

/// What this crate decodes, for `checks/formats` to describe.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct Encodings(revision::StoredDeed);

/// The same for what may follow a deed and its claims.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct DeedsEnd(Meanings, revision::FormerDevices, bool, revision::FormerReadings);
