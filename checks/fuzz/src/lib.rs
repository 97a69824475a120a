//! A fuzz target for every parser of outside input. Each is a function of one case's bytes, which
//! panics if Baton does, or if ordinary work cannot go on afterwards.

pub mod configuration;
pub mod datagrams;
pub mod disks;
pub mod gateway_logs;
pub mod http;
pub mod keys;
pub mod log_messages;
pub mod messages;
pub mod modbus;
pub mod mqtt;
pub mod opc_ua_channel;
pub mod opc_ua_services;
pub mod programs;
pub mod tokens;

mod edit;
mod snapshot;

use arbitrary::{Arbitrary, Unstructured};

pub use edit::Edit;

/// A case's bytes, as the value that they stand for.
pub fn case<'a, T: Arbitrary<'a>>(bytes: &'a [u8]) -> Option<T> {
    T::arbitrary_take_rest(Unstructured::new(bytes)).ok()
}
