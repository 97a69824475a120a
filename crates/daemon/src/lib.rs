//! A node's process, from its start to its exit, and the HTTP server through which clients reach a copy.

mod http;
mod run;

pub use baton_node::NodeOptions;

pub use run::{run_copy, run_gateway};
