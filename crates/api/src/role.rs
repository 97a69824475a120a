//! The roles that a bearer token can have.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a token may do. Each role may do all that those before it may.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    clap::ValueEnum,
    strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// Reads points, status and metrics
    Viewer,
    /// Also writes setpoints, modes and recipes, deals with alarms and runs actions
    Operator,
    /// Also tunes loops, forces, moves the line and delivers the arbiter's tokens
    Engineer,
}
