//! The HTTP client: [`CopyClient`] asks one copy once, and [`LineClient`] finds a copy that answers.

mod api;
mod copy;
mod line;

pub use api::*;
pub use copy::{CopyClient, Error};
pub use line::LineClient;
pub use reqwest::Method;
