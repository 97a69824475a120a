//! A plant's files and keys: where they lie, what they hold, and how they are first made.
//!
//! It is all that a running node and an operator's machine must agree on.

pub mod batch_archive;
pub mod disk;
pub mod layout;
pub mod load;
pub mod log_files;
pub mod provision;
pub mod sign_in;
pub mod tls;
pub mod tokens;

use std::time::Duration;

/// How often a node looks at its keys, tokens and certificate, and so how soon a change takes effect.
pub const RELOAD_EVERY: Duration = Duration::from_secs(1);
