//! Values that control uses in place of the saved ones.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A value that reached control without the log, and that the log could not save. The point's next write ends it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedOverride {
    /// The point.
    pub point: String,
    /// What control uses.
    pub in_use: OverrideSide,
    /// What a majority has saved.
    pub saved: OverrideSide,
    /// The saved value's version.
    pub version: Option<String>,
    /// Whether it can only stop something, so that to write the saved value again may lift a stop.
    pub is_stop: bool,
    /// The epoch under which control took it.
    pub epoch: u64,
}

/// One of the two values of an overridden point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OverrideSide {
    /// The value.
    pub value: f64,
    /// Whether to write it would be a new order, such as a start, a reset or a manual output.
    pub is_order: bool,
}
