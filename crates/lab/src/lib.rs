//! Whole plants of real processes: writes them, runs them and talks to them.
//!
//! Everything here stands outside the nodes. It knows them by their command lines, their HTTP API
//! and their logs, as an operator does.

pub mod arbiter;
pub mod bench;
pub mod client;
pub mod clock;
pub mod credentials;
pub mod drill;
pub mod faults;
pub mod files;
pub mod follow;
pub mod init;
pub mod load;
pub mod manifest;
pub mod ready;
pub mod rig;
pub mod site;
pub mod supervisor;
pub mod survey;
