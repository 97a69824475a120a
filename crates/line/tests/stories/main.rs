//! One story for each rule of the lease plane, told on virtual time.

mod actions;
mod chronicles;
mod restarts;
mod stage;
mod takeovers;
mod tokens;
