//! Following the line's nodes as they change. `journal/decisions/changing-the-members.md` has the rules.

use baton_model::{Fate, LocalTime, NodeId, Now, Transition};

use super::Elector;
use super::quoted::Quoted;
use super::witnesses::Witnesses;

impl Elector {
    /// Goes on with the nodes of a later revision.
    pub fn handle_revision(&mut self, now: Now, Transition { old, new, .. }: &Transition) {
        self.home.revise(new.homes());
        if old.membership == new.membership {
            return;
        }
        let (roster, had_pairs) = (new.roster(), self.out.has_pairs);
        let before = std::mem::replace(&mut self.out.roster, roster).voters;
        self.out.has_pairs = new.pairs().next().is_some();
        self.out.lives.ours.voters = roster.voters.number;
        let is_same = |it: NodeId| old.fate_in(new, it) != Fate::Forgotten;
        let others = roster.node_ids().filter(|&it| it != self.me.into());
        self.out.links.change_peers(now.local, others, is_same);
        self.detector.revise(new);
        self.aging.resize(new.gateways.len(), Default::default());
        if let Some(starting) = self.role.starting_mut()
            && !(old.roster().gateways == roster.gateways
                && roster.gateway_ids().all(|it| is_same(it.into())))
        {
            starting.witnesses = Witnesses::new(now.local, &self.out);
        }
        if !had_pairs || before != roster.voters {
            // Nobody has kept track of when each gateway was last quoted, or those that have may be leaving.
            self.quoted.untracked = Quoted::forgotten();
        }
        if before != roster.voters {
            self.count_by_other_voters();
        } else if old.roster().gateways != roster.gateways {
            self.floors.forget_answers();
        }
        self.out.wake_at(now.local);
    }

    /// A gateway that knows of other voters or more gateways shows that we would ask too few.
    pub(super) fn hear_word(
        &mut self,
        now: Now,
        asked: baton_model::Stamp,
        report: &crate::Report,
        all: baton_model::Gateways,
    ) {
        let ours = self.out.roster;
        let is_ahead = report.voters > ours.voters.number || !all.without(ours.gateways).is_empty();
        if let Some(starting) = self.role.starting_mut()
            && !is_ahead
        {
            starting.witnesses.hear_word(now.local, asked, report);
        }
    }

    fn count_by_other_voters(&mut self) {
        if let Some(it) = self.role.recall_mut() {
            it.forget_answers();
        }
        self.floors.forget_answers();

        let terms = self.role.member_mut().into_iter().flat_map(|it| it.office.terms_mut());
        for it in terms {
            it.count_by(self.out.roster.voters);
        }
    }

    /// Whether it is to give the line away: it is stopping, or is not among the newest voters.
    pub(super) fn stands_aside(&self) -> bool {
        self.is_leaving || !self.out.roster.voters.new.contains(self.me)
    }

    /// An outgoing voter takes a line that nobody drives, since the new voters may all be stand-ins, which never stand.
    pub(super) fn may_stand(&self, now: LocalTime) -> bool {
        let still_counts = !self.is_leaving && self.out.roster.voters.old.contains(self.me);
        !self.stands_aside() || still_counts && self.is_line_dark(now)
    }

    /// Whether a holder that is one of the new voters has found that they can do without the old.
    pub(super) fn has_changed_voters(&self, now: Now) -> bool {
        let voters = self.out.roster.voters;
        let renewal = self.role.voter().and_then(|it| it.last_renewal(now.local, &self.out));
        renewal.is_some_and(|it| {
            it.case.has_changed_voters
                && it.case.voters == voters.number
                && voters.new.contains(it.epoch.owner())
        })
    }
}
