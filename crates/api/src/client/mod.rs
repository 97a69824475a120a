//! The HTTP client: [`CopyClient`] asks one copy once.

mod copy;
mod relay;
mod routes;
mod watch;

pub use copy::{CopyClient, Endpoint, Error};
pub use relay::Relay;
pub use reqwest::Method;
pub use watch::Watch;
