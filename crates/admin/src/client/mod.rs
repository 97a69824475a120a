//! The HTTP client: [`CopyClient`] asks one copy once, and [`LineClient`] finds a copy that answers.

mod line;
mod writing;

pub use baton_api::client::*;
pub use baton_api::*;
pub use line::LineClient;
pub(crate) use line::STATUS_TIMEOUT;

/// How many lines to ask at once, so that their connections fit the usual limit of 1,024 open files.
pub const LINES_AT_ONCE: usize = 128;
