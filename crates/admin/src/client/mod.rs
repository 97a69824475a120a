//! The HTTP client: [`CopyClient`] asks one copy once, and [`LineClient`] finds a copy that answers.

mod line;
mod writing;

pub use baton_api::client::*;
pub use baton_api::*;
pub use line::LineClient;
pub(crate) use line::STATUS_TIMEOUT;
pub use writing::Delivery;

/// How many lines to ask at once, so that their connections fit the usual limit of 1,024 open files.
pub const LINES_AT_ONCE: usize = 128;

/// What to do about a copy that runs, if it has refused our token.
pub fn token_remedy(error: &Error) -> Option<&'static str> {
    matches!(error, Error::Refused { status: 401, .. }).then_some(
        "it runs, and does not know this token. If it has missed a `baton token revoke`, run that again",
    )
}
