//! Putting a plant of real processes to the test: load, faults, drills and benchmarks.
//!
//! Everything here stands outside the nodes. It harms the binary that ships, and learns what came of
//! that from the HTTP API and the gateways' logs.

pub mod bench;
pub mod clock;
mod counts;
pub mod drill;
pub mod faults;
mod guests;
pub mod load;
mod log_tails;
mod machine;
mod revising;
mod rig;
pub mod site;
mod statistics;
