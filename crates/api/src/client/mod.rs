//! The HTTP client: [`CopyClient`] asks one copy once.

mod bearer;
mod copy;
mod lag;
mod routes;
mod watch;

pub use copy::{CopyClient, Endpoint, Error};
pub use reqwest::Method;
pub use watch::{LONGEST_SILENCE, Watch};
