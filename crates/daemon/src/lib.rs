//! Runs one node of a line: the sockets, clocks, disks and threads around the protocol machines.

// Until the nodes run.
#![allow(dead_code, unused_imports)]

pub mod api;
pub mod layout;
pub mod provision;

mod access;
mod disk;
mod entropy;
