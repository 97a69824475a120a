//! The program driving the simulated resin line, in virtual time.

mod alarm_timing;
mod alarms;
mod amounts;
mod batches;
mod bindings;
mod connections;
mod control_law;
mod dead_devices;
mod expressions;
mod floods;
mod forces;
mod generated;
mod interruptions;
mod loops;
mod memory;
mod motors;
mod orders;
mod outages;
mod owners;
mod programs;
mod reactor;
mod retained;
mod returns;
mod revisions;
mod rig;
mod strategies;
