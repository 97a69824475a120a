//! The lease plane: who may drive.
//!
//! Each copy runs an [`Elector`] and each gateway a [`Gate`]. Neither does any I/O.
//!
//! A gateway sends out [`Report`]s, each with a stamp of its own clock. The holder quotes those
//! stamps in a [`Lease`], and each voter that signs it makes a *grant*: for a span on its own clock, no
//! later epoch shall drive on its word. The gateway obeys a majority's [`Certificate`] for a somewhat
//! shorter span from its stamp. The voter counts from when it signed or heard that gateway's clock,
//! so the gateway stops before any grant ends, and no two clocks are ever compared.
//!
//! When gateways complain that commands are late, another copy takes the line in three round trips:
//!
//! 1. **Pre-vote.** Would a majority back it, and do the gateways hear it? This changes no state.
//! 2. **Claim.** A majority gives its *promise* for a new epoch: to sign no older one, ever.
//! 3. **Fence and lease, at once.** Shown that majority, each gateway closes the old window and says
//!    so. Meanwhile each voter signs the new lease, and hands over what is left of its older grants.
//!    A vote counts once all of those have expired or been made void by a fence, and the claimant uses
//!    a certificate only when a majority's votes count. No gateway can check that for it.
//!
//! Without a majority, the arbiter's [`Token`] makes all the gateways the voters instead.
//!
//! See `journal/decisions/lease-timing.md` and `journal/decisions/takeover-by-fence.md`.

mod certificate;
mod copy;
mod effect;
mod figures;
mod fit;
mod floor;
mod gateway;
mod grants;
mod lives;
mod message;
mod outbox;
mod pair;
mod recall;
#[cfg(test)]
mod tests;
mod token;

pub use certificate::{Certificate, Lease, LeaseId, Notary, Quote, Signature, Signer};
pub use copy::{
    Accounts, Cause, Elector, GatewayView, HandoverError, QuotedSince, Readiness, Status,
};
pub use effect::{Closure, Effect, Event};
pub use gateway::{Admission, Audience, Gate, Proof, Rejection};
pub use lives::Tenure;
pub use message::{Complaint, Expiry, Message, Report, Start};
pub use pair::{Obeyed, PairReport, StateId, Statement, Turn};
pub use token::{NoToken, Petition, Tally, Terms, Token, TokenError};
