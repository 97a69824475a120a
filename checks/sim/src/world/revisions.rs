//! Engineers who change the line, and the part of each node that verifies and compiles what they made.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Contents, CopyId, Line, NodeId, Revision, RevisionId};

use super::{World, trace};
use crate::network::up_to;
use crate::thread::Input;
use crate::{Plane, ms};

/// The longest that a node takes to compile a revision.
const COMPILE_TIME: Duration = ms(30);

/// Every revision that the plant's key has signed, compiled once for all nodes.
#[derive(Default)]
pub(super) struct Revisions {
    signed: BTreeMap<RevisionId, Arc<Line>>,
    /// By number, the one that some node has been told to run.
    chosen: BTreeMap<u32, RevisionId>,
    /// The copies that the engineers want, unless those are the first file's.
    pub listed: Option<String>,
}

impl World {
    /// The line as a copy has it, if that answers.
    pub fn line_at(&mut self, copy: CopyId) -> Option<Arc<Line>> {
        let at = self.position(copy);
        self.hosts[at].replica(self.now).map(|(replica, _)| replica.line().clone())
    }

    /// Applies the line's first files with these amendments, each a text in one and what replaces that.
    /// The answer goes into the [history](crate::History::applies).
    pub fn apply(&mut self, copy: CopyId, amendments: &[(&str, &str)]) -> Option<RevisionId> {
        let mut files = self.line.next().files;
        for (old, new) in amendments {
            let text = files.values_mut().find(|text| text.contains(old));
            let text = text.unwrap_or_else(|| panic!("the line's files have no {old}"));
            *text = text.replacen(old, new, 1);
        }
        files
            .entry(Contents::LINE_FILE.into())
            .and_modify(|it| *it = self.with_listed_copies(it.clone()));
        Some(self.line_at(copy)?.next()).map(|next| self.activate(copy, Contents { files, ..next }))
    }

    /// Signs a revision, and hands it to a copy.
    pub fn activate(&mut self, copy: CopyId, contents: Contents) -> RevisionId {
        let note = self.revisions.signed.len().to_string();
        let revision = Revision::seal(&Contents { note, ..contents }, |_| [0; 64]);
        let line = Line::of(&revision).unwrap_or_else(|error| panic!("{error}"));
        let (id, line) = (revision.id(), Arc::new(self.setup.finish(line)));
        trace!(self, Story, Some(copy.into()), "is given {id:?}");
        self.revisions.signed.insert(id, line.clone());
        self.ask(copy, Plane::Points, Input::Activate(line));
        id
    }

    /// The number of the latest revision that any node has been told to run.
    pub fn latest_revision(&self) -> u32 {
        self.revisions.chosen.keys().next_back().copied().unwrap_or(1)
    }

    /// The line of that revision.
    pub fn latest_line(&self) -> Arc<Line> {
        let latest = self.revisions.chosen.values().next_back();
        latest.map_or(&self.line, |id| &self.revisions.signed[id]).clone()
    }

    /// Whether a revision with other voters may yet be chosen, or has yet to reach all of them.
    pub(crate) fn may_members_change(&self) -> bool {
        let latest = self.latest_line();
        let is_refused = |id| {
            self.history
                .applies
                .get(&id)
                .is_some_and(|it| *it != Err(baton_points::Error::NoMajority))
        };
        let is_open = |id| id > latest.revision.id() && !is_refused(id);
        let mut later = self.revisions.signed.values().filter(|it| is_open(it.revision.id()));
        self.judge.are_members_changing() || later.any(|line| line.members != latest.members)
    }

    pub(super) fn prepare(
        &mut self,
        (at, plane): (usize, Plane),
        revision: &Revision,
        is_chosen: bool,
    ) {
        let (node, id) = (self.hosts[at].node, revision.id());
        let Some(line) =
            self.revisions.signed.get(&id).filter(|it| it.revision == *revision).cloned()
        else {
            return;
        };
        if is_chosen {
            self.note_chosen(node, line.clone());
            if !line.has(node) {
                return;
            }
        }
        let input =
            if is_chosen { Input::Revision(line) } else { Input::Checked(revision.clone()) };
        let time = self.now + up_to(COMPILE_TIME, &mut self.rng);
        self.hand(at, plane, time, input);
    }

    fn note_chosen(&mut self, node: NodeId, line: Arc<Line>) {
        let id = line.revision.id();
        trace!(self, Story, Some(node), "adopts {id:?}");
        let (is_news, before) = (id.number > self.latest_revision(), self.latest_line().roster());
        let first = *self.revisions.chosen.entry(id.number).or_insert(id);
        if first != id && !self.judge.is_beyond_assumptions() {
            self.judge.accuse(self.now, format!("G11: both {first:?} and {id:?} were chosen"));
        }
        let is_joint_anew =
            line.members.are_changing() && line.members.stage > before.members.stage;
        if is_joint_anew || is_news && line.roster().gateways != before.gateways {
            self.judge.change_begins(self.now, &line);
        }
        if is_news {
            self.start_newcomers(&line);
        }
        self.judge.revision_chosen(line);
    }

    /// An engineer who is told "applied" has the one that runs, and one who is refused has not.
    pub(super) fn note_activated(
        &mut self,
        id: RevisionId,
        result: Result<(), baton_points::Error>,
    ) {
        let is_chosen = self.revisions.chosen.get(&id.number) == Some(&id);
        let is_in_doubt = result == Err(baton_points::Error::NoMajority);
        if result.is_ok() != is_chosen && !is_in_doubt && !self.judge.is_beyond_assumptions() {
            self.judge.accuse(self.now, format!("G11: {id:?} was answered {result:?}"));
        }
        self.history.applies.insert(id, result);
    }
}
