//! Whether an authentic message names only nodes and epochs that this line can have. Those that do
//! not are dropped, so that a bug in one node cannot crash the others.

use baton_model::{Epoch, GatewayId, Gateways, Roster};

use crate::floor::Recollection;
use crate::message::{Case, PreVote};
use crate::{Lease, Message, Quote, Report, Start, Terms};

impl Message {
    pub(crate) fn fits(&self, roster: Roster) -> bool {
        // A sender may be a revision ahead of us, and know of a newcomer.
        let is_seat = |copy: baton_model::CopyId| copy.index() < Roster::MOST_COPIES;
        let has_all = |gateways: &Gateways| gateways.iter().all(|id| has(roster, id));
        match self {
            Self::Recall { .. }
            | Self::Probe(_)
            | Self::NewTenure(_)
            | Self::Ping(_)
            | Self::Pong(_)
            | Self::Witness { .. }
            | Self::LongProbe(..)
            | Self::AtHome
            | Self::Look(_)
            | Self::Present(_)
            | Self::Statement(_)
            | Self::Yield(_)
            | Self::Drain(_)
            | Self::LongEcho(..) => true,
            Self::Memory { memory, .. } => memory.epoch().is_none_or(|it| roster.could_draw(it)),
            Self::AskFloor(it) => has(roster, it.gateway) && it.lacks.iter().all(is_seat),
            Self::Floor(answer) => {
                let Recollection { gateway, copy, promised, token, lapsed, .. } = answer.body;
                has(roster, gateway)
                    && is_seat(copy)
                    && [promised, token, lapsed].into_iter().all(|it| roster.could_draw(it))
            }
            Self::PreVote(PreVote { suspect, reach, unserved, .. }) => {
                roster.could_draw(*suspect) && has_all(reach) && has_all(unserved)
            }
            Self::PreVoteReply { promised, bound, .. } => {
                roster.could_draw(*promised) && has_all(bound)
            }
            Self::Echo(_, report) | Self::Resting(_, report) | Self::Word(_, report, _) => {
                report.fits(roster, report.quote.gateway)
            }
            Self::Stamps(stamps) => stamps.iter().all(|&(gateway, _)| has(roster, gateway)),
            Self::HiddenFence(quote) => quote.fits(roster),
            Self::Fence(certificate, _) => roster.could_draw(certificate.body),
            Self::Renew { lease, case: Case { reach, serving, present, .. }, .. } => {
                lease.fits(roster)
                    && has_all(reach)
                    && has_all(serving)
                    && present.iter().all(is_seat)
            }
            Self::Cosign { lease, token } => lease.fits(roster) && token.terms.fits(roster),
            Self::Offer(token) => token.terms.fits(roster),
            Self::Promise { epoch, rival, leased, .. } => {
                roster.could_draw(*epoch) && rival.max(leased) <= epoch
            }
            Self::PairedPromise { epoch, rival, leased, quotes, .. } => {
                roster.could_draw(*epoch)
                    && rival.max(leased) <= epoch
                    && roster.could_draw(quotes.token)
                    && quotes.known.iter().all(|it| has(roster, it.gateway))
            }
            Self::Vote { epoch, remainders, .. } => {
                roster.could_draw(*epoch) && remainders.iter().all(|one| has(roster, one.gateway))
            }
            Self::Claim(epoch, ..)
            | Self::Withdraw(epoch)
            | Self::Doubt(epoch)
            | Self::WouldCosign(epoch)
            | Self::Outranked(epoch)
            | Self::ClaimAbove(epoch)
            | Self::TokenRefused { epoch, .. }
            | Self::Reminder { token: epoch, .. }
            | Self::Ceiling { epoch, .. }
            | Self::Invited { epoch, .. }
            | Self::Invite { epoch, .. } => roster.could_draw(*epoch),
        }
    }

    /// The highest epoch in it, which must be within its recipient's sanity limit.
    pub(crate) fn highest_epoch(&self) -> Epoch {
        match self {
            Self::Recall { .. }
            | Self::Probe(_)
            | Self::NewTenure(_)
            | Self::Ping(_)
            | Self::Pong(_)
            | Self::Witness { .. }
            | Self::LongProbe(..)
            | Self::AtHome
            | Self::Look(_)
            | Self::Present(_)
            | Self::Statement(_)
            | Self::Yield(_)
            | Self::Drain(_)
            | Self::LongEcho(..) => Epoch::NONE,
            Self::AskFloor(_) | Self::Stamps(_) => Epoch::NONE,
            Self::Memory { memory, .. } => memory.epoch().unwrap_or_default(),
            Self::Floor(answer) => answer.body.promised.max(answer.body.token),
            Self::Offer(token) => token.terms.epoch,
            Self::PreVote(pre_vote) => pre_vote.suspect,
            Self::Echo(_, report) | Self::Resting(_, report) | Self::Word(_, report, _) => {
                report.highest_epoch()
            }
            Self::HiddenFence(quote) => quote.fence,
            Self::Fence(certificate, _) => certificate.body,
            Self::Renew { lease, .. } | Self::Cosign { lease, .. } => {
                lease.quotes.iter().map(|quote| quote.fence).fold(lease.epoch, Epoch::max)
            }
            Self::PreVoteReply { promised: epoch, .. }
            | Self::Claim(epoch, ..)
            | Self::Withdraw(epoch)
            | Self::Doubt(epoch)
            | Self::WouldCosign(epoch)
            | Self::Promise { epoch, .. }
            | Self::PairedPromise { epoch, .. }
            | Self::Vote { epoch, .. }
            | Self::Outranked(epoch)
            | Self::ClaimAbove(epoch)
            | Self::TokenRefused { epoch, .. }
            | Self::Reminder { token: epoch, .. }
            | Self::Ceiling { epoch, .. }
            | Self::Invited { epoch, .. }
            | Self::Invite { epoch, .. } => *epoch,
        }
    }
}

impl Report {
    pub(crate) fn fits(&self, roster: Roster, from: GatewayId) -> bool {
        self.quote.gateway == from
            && self.quote.fits(roster)
            && roster.could_draw(self.floor.unwrap_or_default())
            && roster.could_draw(self.token())
    }

    pub(crate) fn highest_epoch(&self) -> Epoch {
        self.quote.fence.max(self.floor.unwrap_or_default()).max(self.token())
    }

    fn token(&self) -> Epoch {
        if let Start::Undriven { token, .. } = self.start { token } else { Epoch::NONE }
    }
}

impl Terms {
    pub(crate) fn fits(&self, roster: Roster) -> bool {
        self.number <= Epoch::LAST_GENERATION
            && roster.could_draw(self.epoch)
            && self.stamps.iter().all(|&(id, _)| has(roster, id))
    }
}

impl Lease {
    fn fits(&self, roster: Roster) -> bool {
        roster.could_draw(self.epoch) && self.quotes.iter().all(|quote| quote.fits(roster))
    }
}

impl Quote {
    fn fits(&self, roster: Roster) -> bool {
        has(roster, self.gateway) && roster.could_draw(self.fence)
    }
}

fn has(roster: Roster, gateway: GatewayId) -> bool {
    gateway.index() < roster.gateway_seats().len()
}
