//! The bodies of the calls that force inputs and outputs, and bypass interlocks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A force or a bypass to make, or to make anew.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForceRequest {
    /// A sensor, an actuator, or one of the line's interlocks.
    #[schema(example = "R01-FT101")]
    pub name: String,
    /// The sensor's reading, or the actuator's position in percent. A bypass has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<f64>,
    /// How long it may last.
    #[schema(minimum = 1_000, maximum = 86_400_000)]
    pub duration_ms: u64,
}

/// A force or a bypass to end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// What it is on.
    pub name: String,
}

/// A force or a bypass that stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Forced {
    /// The sensor, the actuator or the interlock.
    pub name: String,
    /// Which of those it is.
    pub kind: ForceKind,
    /// What a sensor or an actuator is forced to.
    pub value: Option<f64>,
    /// The unit of that.
    pub unit: String,
    /// What a bypassed interlock tests.
    pub condition: Option<String>,
    /// How long it has left.
    pub left_ms: u64,
    /// The name of the token that made it, unless that has since been revoked.
    pub who: Option<String>,
    /// Whether control has said that it uses it. That follows within a few cycles, while a copy drives.
    pub taken: bool,
}

/// What a force is put on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ForceKind {
    /// A sensor.
    Input,
    /// An actuator.
    Output,
    /// An interlock or a permissive, which is bypassed.
    Interlock,
}

/// A condition that can be bypassed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InterlockEntry {
    /// Its block's tag, and its place in that block's list.
    pub name: String,
    /// What it tests, as the line's file has it.
    pub condition: String,
}
