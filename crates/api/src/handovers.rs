//! The requests that move a line to another copy, or a pair to its other gateway.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A planned move of the line.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandoverRequest {
    /// The copy that is to drive.
    #[schema(example = "b")]
    pub to: String,
}

/// A planned switch of a pair of gateways.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SwitchRequest {
    /// The gateway that is to write.
    #[schema(example = "g1b")]
    pub to: String,
}
