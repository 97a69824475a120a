//! Who a bearer token stands for, and which ones a copy accepts.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Role;

/// The owner of a bearer token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// The name under which its changes are recorded.
    pub name: String,
    /// What it may do.
    pub role: Role,
}

/// Which tokens a copy accepts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TokensInForce {
    /// A digest of them all, which is the same at copies that accept the same.
    pub fingerprint: String,
    /// For an engineer: their list, if the plant's key has signed it. The next is made from that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub list: Option<crate::SignedRevision>,
    /// Whether its disk has yet to take them, so that a restart could bring earlier ones back.
    #[serde(default)]
    pub unsaved: bool,
}
