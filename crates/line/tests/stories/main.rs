//! One story for each rule of the lease plane, told on virtual time.

mod actions;
mod bad_networks;
mod chronicles;
mod devices;
mod network;
mod restarts;
mod stage;
mod takeovers;
mod tokens;
