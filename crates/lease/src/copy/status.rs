//! How the line looks from one copy.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, GatewayId, Line, NodeId, Now};

use super::role::Role;
use super::{Accounts, Elector};
use crate::recall::Recall;
use crate::{Report, TokenError};

/// How the line looks from one copy.
#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    /// Whether this copy can vote.
    pub readiness: Readiness,
    /// The holder's epoch, or the newest that a gateway has shown.
    pub epoch: Epoch,
    /// Who drives, as far as this copy can tell.
    pub holder: Option<CopyId>,
    /// The epoch of the last token under which it drove.
    pub token_used: Option<Epoch>,
    /// Why its last token was refused, or ended.
    pub token_refusal: Option<TokenError>,
    /// What is left of this copy's own lease.
    pub lease_left: Option<Duration>,
    /// The copies that vote for the holder, and whose votes this one could ask for.
    pub present: Copies,
    /// The number of the new voters, once they can do without the old.
    pub changed_voters: Option<u32>,
    /// The nodes that do not answer on links which a takeover would need.
    pub blocked: Vec<NodeId>,
    /// Those whose links carry only short datagrams.
    pub narrow: Vec<NodeId>,
    /// The last word from each gateway, by id. While one rests, its stamp comes by way of the holder.
    pub gateways: Vec<Option<GatewayView>>,
    /// What those with partners have said of their devices.
    pub accounts: Accounts,
}

/// Whether a copy can vote, or what it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// It keeps silent for this much longer, in case its last life made a grant.
    Silent(Duration),
    /// It waits for its points to catch up.
    CatchingUp,
    /// Its points wait for an absent copy, or a disk. Meanwhile it votes for the others, for this much longer.
    StandingIn(Duration),
    /// It waits for these copies to say what the newest epoch is.
    Recalling(Copies),
    /// It waits for the log to save a higher ceiling.
    SavingCeiling,
    /// It votes.
    Voting,
}

/// The last word from a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatewayView {
    /// What it said.
    pub report: Report,
    /// How long ago.
    pub age: Duration,
}

impl GatewayView {
    /// Of the views of each gateway, that of the one which writes for a section, or did last. Orders and doses
    /// bear its stamps.
    pub fn of_writer(views: &[Option<Self>], line: &Line, section: GatewayId) -> Option<Self> {
        let both = line.partner(section).into_iter().chain([section]);
        let heard = both.filter_map(|gateway| *views.get(gateway.index())?);
        heard.max_by_key(|view| Some(view.report.pair?.obeyed?.state))
    }
}

impl Elector {
    /// What a gateway last said.
    pub fn gateway_view(&self, now: Now, gateway: GatewayId) -> Option<GatewayView> {
        let heard = self.detector.last_heard(gateway)?;
        Some(GatewayView { report: heard.report, age: now.local - heard.at })
    }

    /// What each gateway last said.
    pub fn gateway_views(&self, now: Now) -> impl Iterator<Item = Option<GatewayView>> {
        self.out.roster.gateway_seats().map(move |gateway| self.gateway_view(now, gateway))
    }

    /// What the paired gateways have said of their devices.
    pub fn accounts(&self) -> &Accounts {
        &self.detector.accounts
    }

    /// Whether this copy is the survivor.
    pub fn has_token(&self) -> bool {
        self.survival.is_some()
    }

    /// How the line looks from here.
    pub fn status(&self, now: Now) -> Status {
        let held = self.held_epoch(now);
        let leased_until = self.terms().filter_map(|term| term.leased_until(&self.out)).max();
        let blocked = Vec::from_iter(self.out.links.blocked(now.local));
        let present = self
            .present(now.local)
            .within(self.out.roster.copies)
            .iter()
            .filter(|&it| !blocked.contains(&it.into()));
        let view =
            |gateway| Some(self.relay.view_of(now.local, self.detector.last_heard(gateway)?));
        Status {
            readiness: self.readiness(now),
            epoch: held.unwrap_or(self.detector.newest_fence()),
            holder: held.map(Epoch::owner),
            token_used: self.token_used,
            token_refusal: self.token_refusal,
            lease_left: leased_until.map(|until| until - now.local),
            present: present.collect(),
            changed_voters: self.has_changed_voters(now).then_some(self.out.roster.voters.number),
            blocked,
            narrow: self.out.links.narrow().collect(),
            gateways: self.out.roster.gateway_seats().map(view).collect(),
            accounts: self.accounts().clone(),
        }
    }

    /// The newest epoch that we have cause to think is driving.
    pub(super) fn held_epoch(&self, now: Now) -> Option<Epoch> {
        let open = self.detector.audible(now.local).filter(|heard| heard.report.idle.is_some());
        let renewed = match self.role.voter() {
            Some(voter) if self.detector.reach(now.local).is_empty() => voter
                .last_renewal(now.local, &self.out)
                .filter(|last| !last.case.serving.is_empty()),
            _ => None,
        };
        let others = open.map(|heard| heard.report.quote.fence).chain(renewed.map(|r| r.epoch));
        // Of our own epochs we know better than any report does.
        others.filter(|epoch| epoch.owner() != self.me).chain(self.leased_epoch(now.local)).max()
    }

    fn readiness(&self, now: Now) -> Readiness {
        let others = self.out.roster.voters.all().iter().filter(|&copy| copy != self.me);
        let unheard = |recall: &Recall| others.filter(|&copy| !recall.is_live(copy)).collect();
        match &self.role {
            Role::Starting(it) if it.recall.is_silent(now) => {
                Readiness::Silent(it.recall.silence_left(now))
            }
            Role::Starting(it) if self.is_caught_up => Readiness::Recalling(unheard(&it.recall)),
            Role::Starting(_) => Readiness::CatchingUp,
            _ if !self.is_caught_up => {
                self.standing_in_for(now.local).map_or(Readiness::CatchingUp, Readiness::StandingIn)
            }
            _ if self.ceiling.is_unsaved() => Readiness::SavingCeiling,
            Role::Voting(_) => Readiness::Voting,
        }
    }
}
