//! Putting a plant of real processes to the test: load, faults, drills and benchmarks.
//!
//! Everything here stands outside the nodes. It harms the binary that ships, and learns what came of
//! that from the HTTP API and the gateways' logs.

pub mod bench;
mod changes;
pub mod clock;
pub mod drill;
pub mod faults;
mod layout;
pub mod load;
mod log_tails;
mod machine;
mod rig;
pub mod site;
mod statistics;

/// A run of some hours leaves logs that have been packed.
fn audit_options() -> baton_audit::Options {
    baton_audit::Options { unpack: Some(baton_files::log_files::unpack), ..Default::default() }
}
