//! Runs one node of a line: the sockets, clocks, disks and threads around the protocol machines.
//!
//! A module uses only those below it:
//!
//! ```text
//! run        a process, from start to exit      provision  the keys and disks of a new plant
//! http       the API and the console            doors      OPC UA and Sparkplug
//! copy       a copy's threads, and its service  gateway    a gateway's threads, log and devices
//! api        the bodies of the API
//! access     who may do what                    transport  one plane's socket
//! node       configuration and keys
//! disk       the data directory, and small files
//! os         clocks, threads and systemd        layout     where files lie      tls  certificates
//! ```
//!
//! | Thread | In a copy | In a gateway |
//! |---|---|---|
//! | `drive` | the lease socket and the driver | the lease socket, the gateway, its log and its I/O |
//! | main, the *point thread* | the point socket, the replica and HTTP | the point socket and the publisher |
//! | `epoch-file` | syncs the ceiling | syncs the fence |
//! | `modbus` | | talks to the devices, if it has any |
//! | `point-log` | syncs the point log | |
//! | `changes` | syncs the record of who changed what | |
//! | `housekeeping` | takes up changed keys, tokens and certificates | takes up changed keys |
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

mod copy;
mod disk;
mod doors;
mod gateway;
mod http;
mod node;
mod os;
mod run;
mod transport;

pub use disk::EpochFile;
pub use node::{NodeOptions, RELOAD_EVERY};
pub use run::{run_copy, run_gateway};
