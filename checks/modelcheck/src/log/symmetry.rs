//! While every copy votes, no rule tells one from another. So states that differ only by their names count once.

use super::{Ballot, COPIES, Side, State, View};
use crate::set::{Set, order_by};

impl State {
    pub(super) fn with_copies_sorted(&self, copies: usize) -> Self {
        let part_in = |view: &View, copy: usize| {
            let unnamed = |it: Ballot| (it.after.len(), Ballot { after: Set::default(), ..it });
            (
                view.owner == Some(copy as u8),
                view.acknowledged[copy],
                view.ballots[copy].map(unnamed),
            )
        };
        let order: [usize; COPIES] = order_by(|copy| {
            (copy >= copies, self.nodes[copy], self.views.each_ref().map(|it| part_in(it, copy)))
        });
        let views = self.views.map(|view| view.renamed(order));
        Self { nodes: order.map(|copy| self.nodes[copy]), views, ..*self }
    }
}

impl View {
    fn renamed(mut self, order: [usize; COPIES]) -> Self {
        for side in
            self.log.entries[..self.log.length.into()].iter_mut().flat_map(|it| &mut it.sets)
        {
            *side = Side { in_sync: side.in_sync.renamed(&order), ..*side };
        }
        let ballot = |it: Ballot| Ballot { after: it.after.renamed(&order), ..it };
        Self {
            owner: order.iter().position(|&it| self.owner == Some(it as u8)).map(|it| it as u8),
            ballots: order.map(|copy| self.ballots[copy].map(ballot)),
            acknowledged: order.map(|copy| self.acknowledged[copy]),
            ..self
        }
    }
}
