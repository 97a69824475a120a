//! The commands, run as a user runs them, against real processes.

mod access;
mod arbiter;
mod bad_input;
mod console;
mod control;
mod deployment;
mod first_line;
mod guide;
mod harness;
mod hosts;
mod modbus;
mod nodes;
mod opc_ua;
mod operate;
mod reactor;
mod sparkplug;
mod stories;
mod up;
