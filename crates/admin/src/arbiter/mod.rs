//! The arbiter: the one key that can let a single copy drive a line without a majority.
//!
//! A grant has three steps. The survivor is asked for a [`Petition`], the [`Arbiter`] signs a
//! [`Token`] for it, and the token is delivered. Signing needs no network, and the other two steps
//! need no key, so both papers can be carried as files. A [`Pass`], which admits a gateway that
//! waits for absent nodes, takes the same three.

mod delivery;
mod signing;

pub use baton_lease::{Pass, Petition, Token};
pub use delivery::{deliver, deliver_pass, request, request_for_gateway};
pub use signing::{Arbiter, Proposal};
