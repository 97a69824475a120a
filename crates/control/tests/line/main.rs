//! The program driving the simulated resin line, in virtual time.

mod generated;
mod loops;
mod motors;
mod rig;
