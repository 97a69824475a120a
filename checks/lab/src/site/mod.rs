//! Checking a plant that runs on several machines, which we neither started nor harm ourselves.

pub mod clocks;
pub mod outages;
pub mod visit;
