//! The body of any error.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Any error, as RFC 9457 describes them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The name of the HTTP status.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What went wrong, and what to do.
    pub detail: String,
    /// What this request has changed.
    #[serde(default)]
    pub effect: Effect,
    /// Why, where a program may need to know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<Reason>,
}

/// What a request that has failed has changed. It says nothing of another under the same key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    /// Nothing, and it never will.
    None,
    /// Its stops are in effect. The rest may or may not follow.
    Stops,
    /// It may or may not take effect.
    #[default]
    Unknown,
}

/// Why a request has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The copy takes no requests yet.
    CatchingUp,
    /// A survivor takes none of this kind.
    Survivor,
    /// A later write has gone ahead of it.
    Overtaken,
    /// It is refused, but no majority has heard of that, so a repeat may be taken.
    UnsavedRefusal,
}
