//! The HTTP client: [`CopyClient`] asks one copy once, and [`LineClient`] finds a copy that answers.

mod copy;
mod line;
mod watch;

pub use baton_daemon::api::*;
pub use copy::{CopyClient, Error};
pub use line::LineClient;
pub use reqwest::Method;
pub use watch::Watch;

/// How many lines to ask at once, so that their connections fit the usual limit of 1,024 open files.
pub const LINES_AT_ONCE: usize = 128;
