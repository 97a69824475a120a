//! Administering a plant: writing it, starting it, talking to it, and keeping its keys.
//!
//! This is what runs on an operator's machine. It stands outside the nodes, and knows them by their
//! files, their command lines and their HTTP API. Nothing here injects a fault: that is `baton_lab`.

pub mod apply;
pub mod arbiter;
pub mod client;
pub mod credentials;
pub mod drain;
pub mod files;
pub mod init;
pub mod machines;
pub mod manifest;
pub mod plan;
pub mod ready;
pub mod sheets;
pub mod supervisor;
pub mod survey;
pub mod trial;
pub mod unlisted;
