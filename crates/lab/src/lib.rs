//! Putting a plant of real processes to the test: load, faults, drills and benchmarks.
//!
//! Everything here stands outside the nodes. It harms the binary that ships, and learns what came of
//! that from the HTTP API and the gateways' logs.

pub mod bench;
pub mod clock;
pub mod drill;
pub mod faults;
pub mod follow;
pub mod load;
pub mod rig;
pub mod site;

use baton_admin::{client, files, init, manifest, ready, supervisor};
