//! Forces and bypasses.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A force or a bypass to make. It replaces any of the same subject.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForceRequest {
    /// A sensor that control reads, an actuator, or an interlock's name.
    pub subject: String,
    /// The sensor's reading, or the actuator's position in percent. A bypass has none.
    pub value: Option<f64>,
    /// For how long.
    #[schema(minimum = 1000, maximum = 86_400_000)]
    pub duration_ms: u64,
    /// Nothing changes unless this is the unit of the value.
    #[serde(rename = "as", default, skip_serializing_if = "Option::is_none")]
    pub meant: Option<String>,
}

/// A force or a bypass to end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// What it is on.
    pub subject: String,
}

/// A force or a bypass that stands.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StandingForce {
    /// What it is on.
    pub subject: String,
    /// The reading or the position. A bypass has none.
    pub value: Option<f64>,
    /// What it does, in words.
    pub text: String,
    /// The name of the token that gave it.
    pub who: String,
    /// About when it ends, since 1970. Control goes by the gateway's clock.
    pub until_unix_ms: u64,
    /// Whether control has said that it has taken it.
    pub taken: bool,
}

/// What can be bypassed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Interlocks {
    /// Each condition, by its name.
    pub interlocks: BTreeMap<String, String>,
}
