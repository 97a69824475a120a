//! The HTTP client: [`CopyClient`] asks one copy once.

mod bearer;
mod copy;
mod deadline;
mod lag;
mod relay;
mod routes;
mod watch;
mod write;

pub use copy::{CopyClient, Endpoint, Error, Way};
pub use relay::Relay;
pub use reqwest::Method;
pub use watch::{LONGEST_SILENCE, Watch};
pub use write::{Write, new_key};
