//! A copy's and a gateway's threads: the sockets, clocks and disks around the protocol machines.
//!
//! `ARCHITECTURE.md` has the map of its modules. A node has these threads:
//!
//! | Thread | In a copy | In a gateway |
//! |---|---|---|
//! | `drive` | the lease socket and the driver | the lease socket, the gateway, its log and its I/O |
//! | main, the *point thread* | the point socket, the replica and HTTP | the point socket and the publisher |
//! | `epoch-file` | | syncs the fence |
//! | `modbus` | | talks to the devices, if it has any |
//! | `point-log` | syncs the point log | |
//! | `positions` | | syncs how far each copy's log has come, and so tries the disk |
//! | `log-sync` | | syncs the log after an action |
//! | `log-probe` | | tries the log's disk, if that is another |
//! | `log-tidy` | | compresses and removes old logs |
//! | `changes` | syncs the file of requests | |
//! | `records` | syncs and searches the records, and fetches those that it lacks | |
//! | `housekeeping` | takes up changed keys, tokens and certificates | takes up changed keys |
//! | `revisions`, `revision-file` | check and prepare a revision; keep it on disk | the same |
//! | `diagnostics` | writes to standard error | the same |
//!
//! A copy's drive thread touches no disk and takes no lock. It meets the other threads only in
//! wait-free queues and atomic words.

pub mod access;
pub mod copy;
pub mod gateway;

mod node;
mod queue;
mod revisions;
mod transport;

pub use node::{Diagnostics, HAS_LEFT, Live, Node, NodeOptions};

/// What this crate decodes, for `checks/formats` to describe.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct Encodings(Vec<transport::Payload>, copy::Remark);

/// The same, for what protocol 15 has added to the records. The list above is part of the released description.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct RecordEncodings(copy::Gloss, copy::Remembered);
