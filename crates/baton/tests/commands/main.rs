//! The commands, run as a user runs them, against real processes.

mod access;
mod arbiter;
mod bad_input;
mod certificates;
mod console;
mod control;
mod deployment;
mod doors;
mod doses;
mod first_line;
mod floods;
mod guide;
mod harness;
mod hosts;
mod modbus;
mod monitoring;
mod nodes;
mod opc_ua;
mod operate;
mod reactor;
mod rotation;
mod shares;
mod slow_links;
mod sparkplug;
mod stories;
mod up;
