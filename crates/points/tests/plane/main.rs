//! The point plane alone, on virtual time. Every story also runs under the checks in
//! `harness::promises`.

mod actions;
mod catching_up;
mod harness;
mod lost_disks;
mod random_faults;
mod recipes;
mod store;
mod streams;
mod survivor;
mod swamped;
mod writes;
