//! Tells the audit whose majority counts.

use baton_audit::{Members, Time};
use baton_model::Line;

use super::Judge;

impl Judge {
    /// A joint stage has been chosen, or a revision with other gateways.
    pub fn change_begins(&mut self, t: Time, line: &Line) {
        self.change_ends(t);
        self.records.members.push(Members {
            from: t,
            until: Time::NEVER,
            copies: line.members.new.iter().map(|copy| self.name(copy)).collect(),
            // Each half of a move is a change of its own here.
            moved: Vec::new(),
            gateways: line.roster().gateway_ids().map(|gateway| self.name(gateway)).collect(),
        });
        self.fewest_voters = self.fewest_voters.min(line.members.new.len());
    }

    pub fn change_ends(&mut self, t: Time) {
        self.records.members.last_mut().into_iter().for_each(|it| it.until = it.until.min(t));
    }

    pub fn are_members_changing(&self) -> bool {
        self.records.members.last().is_some_and(|change| change.until == Time::NEVER)
    }
}
