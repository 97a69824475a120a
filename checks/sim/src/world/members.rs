//! Copies that come, go and move. A removed one is left running, as if nobody had stopped it.

use std::fmt::Write;
use std::sync::Arc;

use baton_model::{CopyId, Line, NodeId};

use super::World;

impl World {
    /// Every copy that has a host, whether it is on the line or not.
    pub fn copies(&self) -> Vec<CopyId> {
        (0..self.setup.copy_hosts()).map(CopyId).collect()
    }

    /// Those and the gateways.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.hosts.iter().map(|host| host.node).collect()
    }

    /// From now on, every file that is [applied](Self::apply) lists these copies, each by its letter.
    /// A capital is the same copy at another address.
    pub fn list_copies(&mut self, letters: &str) {
        self.revisions.listed = Some(letters.into());
    }

    /// Whether the latest revision has just the copies that were last listed, and they all vote.
    pub fn has_listed_copies(&self) -> bool {
        let line = self.latest_line();
        let is_listed = |text: &str| self.with_listed_copies(text.into()) == text;
        line.is_final() && is_listed(line.next().text())
    }

    pub(super) fn with_listed_copies(&self, mut text: String) -> String {
        let Some(letters) = &self.revisions.listed else { return text };
        while let Some(at) = text.find("[[copy]]") {
            let length: usize = text[at..].split_inclusive('\n').take(3).map(str::len).sum();
            text.drain(at..at + length);
        }
        for letter in letters.chars() {
            let name = letter.to_ascii_lowercase();
            let host = name as u8 - b'a' + 1;
            let is_first_place = letter == name && host <= self.setup.copies;
            let place = if is_first_place { 0 } else { 1 + u8::from(letter != name) };
            writeln!(text, "[[copy]]\nname = '{name}'\naddress = '127.0.{place}.{host}'")
                .expect("a string takes any text");
        }
        text
    }

    /// A newcomer's host is given the revision that adds it, and no later one.
    pub(super) fn start_newcomers(&mut self, line: &Arc<Line>) {
        let newcomers = line.roster().copies.without(line.members.voters());
        for copy in newcomers.iter() {
            self.hosts[copy.index()].given = Some(line.clone());
        }
        if !newcomers.is_empty() {
            self.apply_faults();
        }
    }

    /// A change is over once each of the new set has stored its last step.
    pub(super) fn see_if_change_is_over(&mut self) {
        if !self.judge.are_members_changing() {
            return;
        }
        let roster = self.latest_line().roster();
        let members = roster.members;
        let has_stored =
            |copy: CopyId| {
                self.hosts[copy.index()].disk.revision.as_ref().is_some_and(|it| {
                    it.members == members && it.roster().gateways == roster.gateways
                })
            };
        if !members.are_changing() && members.new.iter().all(has_stored) {
            self.judge.change_ends(self.now);
        }
    }
}
