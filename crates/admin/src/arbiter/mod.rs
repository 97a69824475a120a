//! The arbiter: the one key that can let a single copy drive a line without a majority.
//!
//! A grant has three steps. The survivor is asked for a [`Petition`], the [`Arbiter`] signs a
//! [`Token`] for it, and the token is delivered. Signing needs no network, and the other two steps
//! need no key, so both papers can be carried as files.

mod delivery;
mod signing;

pub use baton_lease::{Petition, Token};
pub use delivery::{await_gateway, deliver, request};
pub use signing::{Arbiter, Proposal, Risk};
