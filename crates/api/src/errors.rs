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
}
