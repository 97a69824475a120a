//! Exhaustive models of the rules that keep a line safe.
//!
//! Each model is a [`Specification`]: a start, and steps that an adversary takes in any order.
//! [`explore`] visits every state that can be reached. Each model also names its rules, and any
//! one can be left out, to get a short story of what that rule prevents.
//!
//! The models share no code with the product. `README.md` says what they leave out.

pub mod accounts;
pub mod action;
pub mod backing;
pub mod bequest;
pub mod ceiling;
pub mod chain;
pub mod claims;
pub mod commit;
pub mod drift;
pub mod ending;
pub mod eras;
pub mod halts;
pub mod handback;
pub mod held_up;
pub mod inheritance;
pub mod laps;
pub mod lease;
pub mod lineage;
pub mod log;
pub mod members;
pub mod overrides;
pub mod pair;
pub mod partners;
pub mod revision;
pub mod rollback;
pub mod silence;
pub mod standing_in;
pub mod surveys;
pub mod token;
pub mod vouching;

mod explore;
mod faults;
mod set;
mod specification;

pub use explore::{Counterexample, Coverage, explore, refute, wander};
pub use faults::{Budget, Clocks, Disks, Takeover};
pub use specification::{Guarantee, Observer, Specification};
