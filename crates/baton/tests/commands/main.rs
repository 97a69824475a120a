//! The commands, run as a user runs them, against real processes.

mod arbiter;
mod bad_input;
mod harness;
mod hosts;
mod nodes;
mod operate;
mod up;
