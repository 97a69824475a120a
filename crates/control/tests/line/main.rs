//! The program driving the simulated resin line, in virtual time.

mod alarms;
mod control_law;
mod dead_devices;
mod floods;
mod generated;
mod loops;
mod memory;
mod motors;
mod orders;
mod outages;
mod reactor;
mod rig;
mod strategies;
