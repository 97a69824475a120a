//! Runs one node of a line: the sockets, clocks, disks and threads around the protocol machines.
//!
//! | Thread | In a copy | In a gateway |
//! |---|---|---|
//! | `drive` | the lease socket and the driver | the lease socket, the gateway, its log and its I/O |
//! | main, the *point thread* | the point socket, the replica and HTTP | the point socket and the publisher |
//! | `epoch-file` | syncs the ceiling | syncs the fence |
//! | `modbus` | | talks to the devices, if it has any |
//! | `point-log` | syncs the point log | |
//! | `changes` | syncs the record of who changed what | |
//! | `chores` | takes up changed keys, tokens and certificates | takes up changed keys |
//! | `opc-ua`, `sparkplug` | the doors, if the line has them | |
//! | `diagnostics` | writes to standard error | the same |
//!
//! A copy's drive thread touches no disk and takes no lock. It meets the other threads only in
//! wait-free queues and atomic words.

pub mod access;
pub mod api;
pub mod layout;
pub mod provision;
pub mod tls;

mod chores;
mod clock;
mod copy;
mod directory;
mod disk;
mod doors;
mod entropy;
mod gateway;
mod http;
mod node;
mod queue;
mod shield;
mod systemd;
mod threads;
mod traffic;
mod transport;
mod vitals;

pub use chores::EVERY as RELOAD_EVERY;
pub use copy::run_copy;
pub use disk::EpochFile;
pub use gateway::run_gateway;
pub use node::NodeOptions;
