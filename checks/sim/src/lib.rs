//! Runs the protocol code that ships on a simulated network, clocks and disks: one thread, one seed.
//!
//! A [`World`] is one small line and everything around it. It does nothing unbidden: a story tells
//! it what to break and when, and [`run`] draws all of that from a seed. Either way `baton_audit`
//! judges the records. `README.md` is the guide.

pub mod log;

mod agenda;
mod clock;
mod disk;
mod editor;
mod fault;
mod field;
mod history;
mod judge;
mod network;
mod notary;
mod path;
mod revising;
mod search;
mod setup;
mod swarm;
mod thread;
mod world;

pub use disk::Damage;
pub use editor::{Edit, Editor, Replacement};
pub use fault::{Fault, FaultId, Links, Plane};
pub use field::Device;
pub use history::History;
pub use judge::{Accepted, Answer, CallId, Compared, Verdict};
pub use network::{Conditions, Queue, Traffic, datagram_sizes};
pub use path::{Path, Tally};
pub use search::{Summary, search};
pub use setup::{DOSING_VALVE, MOTOR, PUMP, SAWTOOTH, STATION, Setup, VALVE};
pub use swarm::{Hazard, run};
pub use world::{Aim, Detail, Moment, World};

/// So many milliseconds.
pub const fn ms(millis: u64) -> std::time::Duration {
    std::time::Duration::from_millis(millis)
}
