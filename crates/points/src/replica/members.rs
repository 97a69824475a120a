//! Following the line's copies as they change.

use baton_model::{Line, NodeId};

use super::{NotYet, Replica};

impl Replica {
    /// Whether the line's nodes are ready for those of `next`, which would follow the revision that we run.
    pub fn check_nodes(&self, next: &Line) -> Result<(), NotYet> {
        self.inheritance.check(&self.cx, next.roster())
    }

    /// The context has the new line already.
    pub(super) fn follow_members(&mut self, old: &Line) {
        let (now, line) = (self.cx.now.local, self.cx.line.clone());
        let remembered = &mut self.cx.log.label.remembered;
        remembered.resize(line.roster().copy_slots().max(remembered.len()), 0);
        for node in old.nodes_removed_by(&line) {
            self.cx.link.forget(node);
            if let NodeId::Copy(copy) = node {
                self.cx.peers.forget(copy);
                self.pulls.forget(now, copy);
                self.inheritance.note_finished(copy, None);
                self.state.withdrawals.forget(copy);
            }
        }
        self.cx.link.revise(&line);
        if line.members.stage != old.members.stage {
            self.begin_stage();
        }
    }

    /// An answer from before may be from a copy that had not yet inherited, so all are asked again.
    fn begin_stage(&mut self) {
        self.cx.peers.change_members(self.cx.line.members);
        self.begin_round();
        self.queries.ask_again(&mut self.cx);
        self.pulls.begin_stage(self.cx.line.members.stage);
        self.inheritance.begin(&self.cx, &self.pulls);
        self.pull_for_surveys(true);
    }
}
