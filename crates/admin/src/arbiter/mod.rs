//! The arbiter: the one key that can let a single copy drive a line without a majority.
//!
//! A grant has three steps. The survivor is asked for a [`Petition`], the [`Arbiter`] signs a
//! [`Token`] for it, and the token is delivered. Signing needs no network, and the other two steps
//! need no key, so both papers can be carried as files.

mod delivery;
mod floor;
mod signing;

pub use baton_lease::{Petition, Token};
pub use delivery::{await_gateway, deliver, has_met_a_majority, request};
pub(crate) use floor::raise_floor;
use serde::{Deserialize, Serialize};
pub use signing::{Arbiter, Proposal, Risk};
pub(crate) use signing::{records_of, succeed_a_line};

/// A petition, which knows nodes only by their seats, with the names that its survivor has for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    #[serde(flatten)]
    petition: Petition,
    /// The survivor's signed revision, for an arbiter whose files lack a step of a change of nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    applied: Option<baton_api::SignedRevision>,
    /// That of the survivor, and then those of its gateways in the order of their seats. The API itself gives none.
    #[serde(default)]
    names: Vec<String>,
    /// The revision that the survivor runs. Nor does the API give this.
    revision: Option<u64>,
}
