//! Writes a new plant: its configuration, keys, data directories and manifest.

mod options;

pub use options::{Copies, PlantOptions, Restart, Takeover};
