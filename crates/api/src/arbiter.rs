//! What passes between the arbiter and a survivor.

use baton_lease::{Petition, Token};
use serde::{Deserialize, Serialize};

/// What the arbiter must see before it signs a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenRequest {
    /// This life of the copy, and a stamp from each gateway that it hears.
    #[serde(flatten)]
    pub petition: Petition,
    /// The revision that the copy runs, if the line's nodes have ever changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applied: Option<crate::SignedRevision>,
}

/// The arbiter's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TokenDelivery {
    /// The signed token.
    pub token: Token,
}

/// Why a copy refuses a token under which it has driven, and which has ended.
pub const TOKEN_IS_SPENT: &str =
    "the token has been used, and the line has since moved on to a later epoch";
