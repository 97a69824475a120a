//! Faults, applied from outside to the binary that ships.
//!
//! There are four means: signals, the node's files while it is down, routing in a network namespace
//! of our own, and a preloaded library. None needs root or another program.

mod disk;
mod fault;
mod injector;
mod log;
mod network;
mod preload;
mod sandbox;

pub use fault::{Direction, Far, Fault, NodeFault};
pub use injector::{Crash, Injected, Injector};
pub use network::{Conditions, NamedNetwork, Traffic};
pub use preload::{Dial, Panel, install as install_preload, with_wrong_clock};
pub use sandbox::Sandbox;
