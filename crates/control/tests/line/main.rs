//! The program driving the simulated resin line, in virtual time.

mod alarms;
mod batches;
mod connections;
mod expressions;
mod forces;
mod generated;
mod loops;
mod memory;
mod motors;
mod programs;
mod reactor;
mod revisions;
mod rig;
mod strategies;
