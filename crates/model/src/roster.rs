//! Which seats of a line are taken, and whose votes count.

use serde::{Deserialize, Serialize};

use crate::{Copies, CopyId, GatewayId, Gateways, NodeId};

/// The nodes of one revision of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Roster {
    /// Every copy, even one that is on its way in or out and has no vote.
    pub copies: Copies,
    /// Every gateway.
    pub gateways: Gateways,
    /// The copies that count.
    pub voters: Voters,
    /// How many seats copies and gateways have ever had.
    pub(crate) seats: (u8, u8),
}

/// The copies whose votes count. While they change, a majority is one of both sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    /// The set before the change.
    pub old: Copies,
    /// The set after it. It is the same unless a change is under way.
    pub new: Copies,
    /// How many sets the line had before `new`.
    pub number: u32,
}

impl Voters {
    /// A line's first.
    pub const fn first(copies: Copies) -> Self {
        Self { old: copies, new: copies, number: 0 }
    }

    /// Whether a change is under way.
    pub fn are_joint(self) -> bool {
        self.old != self.new
    }

    /// Those of either set.
    pub fn all(self) -> Copies {
        self.old.with(self.new)
    }

    /// The number of `old`.
    pub fn old_number(self) -> u32 {
        self.number - u32::from(self.are_joint())
    }

    /// The set of this number, if it is one of the two.
    pub fn set(self, number: u32) -> Option<Copies> {
        let sets = [(self.number, self.new), (self.old_number(), self.old)];
        sets.into_iter().find(|it| it.0 == number).map(|it| it.1)
    }

    /// Whether a revision may give a line the `next` in their place. Joint ones last until the lease and the log `have_changed`.
    /// There is no way back from them, so those that are `serving` must be enough.
    pub fn may_become(self, next: Self, have_changed: bool, serving: Copies) -> bool {
        next == self
            || match self.are_joint() {
                true => have_changed && next == Self { old: self.new, ..self },
                false => {
                    next.are_joint()
                        && next.is_majority(serving)
                        && (next.old, next.old_number()) == (self.new, self.number)
                }
            }
    }

    /// How many of these copies could be lost, and leave a majority. It is negative if they are none.
    pub fn spare(self, copies: Copies) -> i64 {
        let of = |set: Copies| copies.within(set).len() as i64 - set.majority() as i64;
        of(self.old).min(of(self.new))
    }

    /// Whether these are more than half.
    pub fn is_majority(self, copies: Copies) -> bool {
        self.spare(copies) >= 0
    }

    /// Whether these share a member with every majority of either set.
    pub fn are_witnesses(self, copies: Copies) -> bool {
        [self.old, self.new].iter().all(|set| set.without(copies).len() < set.majority())
    }

    /// The lowest of these copies' values that a majority is not above.
    pub fn lowest_of_a_majority<T: Ord>(
        self,
        values: impl Iterator<Item = (CopyId, T)>,
    ) -> Option<T> {
        let (mut values, mut copies) = (Vec::from_iter(values), Copies::default());
        values.sort_by(|a, b| a.1.cmp(&b.1));
        values.into_iter().find_map(|(copy, value)| {
            copies.insert(copy);
            self.is_majority(copies).then_some(value)
        })
    }
}

impl Copies {
    /// The fewest of them that are more than half.
    pub fn majority(self) -> usize {
        self.len() / 2 + 1
    }
}

impl Roster {
    /// An epoch has three bits for its owner. Two neighbouring sets of voters have this many copies at most.
    pub const MOST_COPIES: usize = 7;

    /// That of a new line with so many nodes.
    pub const fn of(copies: u8, gateways: u8) -> Self {
        let all = Copies::first(copies);
        Self {
            copies: all,
            gateways: Gateways::first(gateways),
            voters: Voters::first(all),
            seats: (copies, gateways),
        }
    }

    /// The length of a table by [`CopyId`].
    pub fn copy_seats(self) -> usize {
        self.seats.0.into()
    }

    /// The ids of a table by [`GatewayId`], some of which may be of gateways that have left.
    pub fn gateway_seats(self) -> impl ExactSizeIterator<Item = GatewayId> + Clone {
        (0..self.seats.1).map(GatewayId)
    }

    /// Whether a node is on the line.
    pub fn has(self, node: impl Into<NodeId>) -> bool {
        match node.into() {
            NodeId::Copy(copy) => self.copies.contains(copy),
            NodeId::Gateway(gateway) => self.gateways.contains(gateway),
        }
    }

    /// Every copy, in order.
    pub fn copy_ids(self) -> impl Iterator<Item = CopyId> + Clone {
        self.copies.iter()
    }

    /// Every gateway, in order.
    pub fn gateway_ids(self) -> impl Iterator<Item = GatewayId> + Clone {
        self.gateways.iter()
    }

    /// Every node, copies first.
    pub fn node_ids(self) -> impl Iterator<Item = NodeId> + Clone {
        self.copy_ids().map(NodeId::Copy).chain(self.gateway_ids().map(NodeId::Gateway))
    }
}
