//! Field protocols. Together they are one [`baton_model::Io`], which is all that a gateway knows of them.
//!
//! The `devices` thread has a link for each device, which deals only in blocks of words. The drive
//! thread knows what the words mean. It leaves each link orders and picks up its reports through a
//! mailbox, and never waits for it.

pub mod channels;

mod blocks;
mod connection;
mod devices;
mod link;
mod mailbox;
mod protocols;
mod refusals;

pub use devices::Devices;
pub use protocols::read_device;
