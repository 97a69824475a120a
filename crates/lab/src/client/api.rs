//! The bodies of the HTTP API, as a client sees them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a copy says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Its line.
    pub line: String,
    /// Its name.
    pub copy: String,
    /// How far its answers can be trusted.
    pub state: State,
    /// The newest epoch that it knows.
    pub epoch: Option<u64>,
    /// The copy that it believes is driving.
    pub holder: Option<String>,
    /// Whatever else it says.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

/// How far a copy's answers can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It answers nothing but its status.
    CatchingUp,
    /// It is as good as the disks of a bare majority.
    Provisional,
    /// It holds every saved write.
    Serving,
    /// It drives alone, under the arbiter's token.
    Survivor,
}

/// All that a line has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog {
    /// Its points.
    pub points: Vec<CatalogPoint>,
    /// Its control loops.
    pub loops: Vec<CatalogLoop>,
    /// Its actuators.
    pub actuators: Vec<CatalogActuator>,
}

/// One point of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogPoint {
    /// Its tag.
    pub name: String,
    /// `written`, `measured` or `computed`.
    pub kind: String,
    /// Its engineering unit.
    pub unit: String,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
}

/// One control loop of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogLoop {
    /// Its tag.
    pub name: String,
    /// The point that it controls.
    pub pv: String,
    /// The point that holds its setpoint.
    pub sp: String,
    /// What it moves.
    pub actuator: String,
}

/// One actuator of a catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogActuator {
    /// Its tag.
    pub name: String,
    /// The gateway that reaches it.
    pub gateway: String,
    /// Whether it takes one-shot actions.
    pub actions: bool,
}

/// The answer to a read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Readings {
    /// The state of the copy that answered.
    pub state: State,
    /// The points asked for, by name.
    pub points: BTreeMap<String, Reading>,
}

/// One point's value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The value, if it has one yet.
    pub value: Option<f64>,
    /// Its place in the fixed order. A point's versions sort bytewise.
    pub version: Option<String>,
    /// How far the value can be trusted.
    pub quality: String,
    /// How old it is.
    pub age_ms: Option<u64>,
}

/// The answer to a write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Written {
    /// Whether a majority has it on disk. Only a survivor says no.
    pub saved: bool,
    /// The version that each point got.
    #[serde(default)]
    pub versions: BTreeMap<String, String>,
}

/// A one-shot action.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActionRequest {
    /// What it moves.
    pub actuator: String,
    /// Where to, in percent of span.
    pub value: f64,
    /// For how long.
    pub duration_ms: u64,
}

/// Where an action stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    /// The gateway accepted it.
    Done,
    /// It is saved and may still run.
    Pending,
    /// Its deadline passed first. It never ran and never will.
    Expired,
    /// The actuator was busy or interlocked. It never ran and never will.
    Refused,
    /// It may have run, and will not run now.
    Unknown,
}
