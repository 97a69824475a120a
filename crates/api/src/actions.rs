//! A one-shot action, and how it ended.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A one-shot action.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ActionRequest {
    /// What it moves.
    #[schema(example = "R01-DP401")]
    pub actuator: String,
    /// Where to, in percent of span.
    #[schema(minimum = 0, maximum = 100)]
    pub value: f64,
    /// For how long: an hour at most.
    #[schema(minimum = 1, maximum = 3_600_000)]
    pub duration_ms: u64,
    /// The client's word that it never gave this id before the line was last reseeded. It is needed
    /// only when the line cannot tell, and says so with 409. An id that the line knows never runs again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fresh: bool,
}

/// The answer to an action.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActionAnswer {
    /// Where it stands.
    pub state: ActionState,
    /// An earlier request gave this id, perhaps days ago. This one started nothing, and the answer is about that one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// With `done`: its gateway has yet to say that it ran for its whole time, so it may still be cut.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub running: bool,
    /// With `cut`: for how long the gateway is sure to have held it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ran_ms: Option<u64>,
    /// With `cut`: `interlock`, `safe_state`, `device_lost`, `gateway_restart`, `late` or `clocks_disagree`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub why: Option<baton_model::Cut>,
}

/// Where an action stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    /// The gateway accepted it. Unless it is `running`, it ran for its whole time.
    Done,
    /// It began, and was ended early.
    Cut,
    /// It is saved and may still run.
    Pending,
    /// Its deadline passed first. It never ran and never will.
    Expired,
    /// The actuator was busy or interlocked. It never ran and never will.
    Refused,
    /// It may have run, and will not run now.
    Unknown,
}
