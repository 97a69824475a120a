//! What one revision hands the next about the line's nodes. A line's file says only which are wanted.

use serde::{Deserialize, Serialize};

use crate::{Copies, CopyConfig, CopyId, GatewayId, Line, Members, NodeId, Roster, Slots, Sockets};

/// Which name has which id, and who votes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeIds {
    /// By [`NodeId::slot`], the last name that each id has had.
    pub(crate) names: Slots<String>,
    /// The nodes of the revision before, if there is one.
    pub(crate) roster: Option<Roster>,
    /// Its copies. A voter stays where it is for some revisions after the file has dropped or moved it.
    pub(crate) copies: Slots<CopyConfig>,
}

impl NodeIds {
    pub(crate) fn of_copies(&self, names: &[&str]) -> Option<Vec<CopyId>> {
        self.assign(names, (0..CopyId::SLOTS as u8).map(CopyId))
    }

    pub(crate) fn of_gateways(&self, names: &[&str]) -> Option<Vec<GatewayId>> {
        self.assign(names, (0..GatewayId::SLOTS as u8).map(GatewayId))
    }

    /// A known name keeps its id. A new one takes an id that nobody has had, or else that of a node
    /// which had gone by the revision before.
    fn assign<Id: Copy + PartialEq + Into<NodeId>>(
        &self,
        names: &[&str],
        ids: impl Iterator<Item = Id> + Clone,
    ) -> Option<Vec<Id>> {
        let last_name = |id: Id| self.names.get(id.into().slot());
        let id_of =
            |name: &&str| ids.clone().find(|&id| last_name(id).is_some_and(|it| it == name));
        let kept: Vec<_> = names.iter().map(id_of).collect();
        let is_taken = |id| kept.contains(&Some(id)) || self.roster.is_some_and(|it| it.has(id));
        let mut spare: Vec<_> = ids.clone().filter(|&id| !is_taken(id)).collect();
        spare.sort_by_key(|&id| last_name(id).is_some());
        let mut spare = spare.into_iter();
        kept.iter().map(|kept| kept.or_else(|| spare.next())).collect()
    }

    /// The next step toward a line on which just the `listed` copies vote, at their addresses.
    ///
    /// A voter that is to move leaves first, and comes back as a newcomer. Otherwise a process that still
    /// ran at the old address could vote beside the new one.
    pub(crate) fn members_toward(&self, listed: Copies, moved: Copies) -> Members {
        let Some(Roster { copies, members, .. }) = self.roster else { return Members::of(listed) };
        let stage = members.stage.next();
        let wanted = listed.without(moved.and(members.new).iter().take(1).collect());
        let in_place = copies.without(moved).or(members.new);
        if members.are_changing() {
            Members { stage, ..Members::of(members.new) }
        } else if wanted != members.new && wanted.without(in_place).is_empty() {
            Members { stage, old: members.new, new: wanted }
        } else {
            members
        }
    }

    /// Whether a copy of the revision before has had none of these addresses.
    pub(crate) fn is_moved(&self, id: CopyId, to: Sockets) -> bool {
        let is_kept = |socket| to.all().any(|it| it == socket);
        self.copies.get(id.index()).is_some_and(|was| !was.lease.all().any(is_kept))
    }
}

impl Line {
    pub(crate) fn node_ids(&self) -> NodeIds {
        let (names, copies) = (self.names.clone(), self.copies.clone());
        NodeIds { names, roster: Some(self.roster()), copies }
    }

    /// Whether the copies that vote are just those of its file. Until they are, each further revision
    /// with the same file takes one more step.
    pub fn is_final(&self) -> bool {
        !self.members.are_changing()
            && self.listed == self.roster().copies
            && self.listed == self.members.new
    }

    /// Its nodes that a later revision lacks. Their ids may have passed to others.
    pub fn nodes_removed_by<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = NodeId> + 'a {
        let stays = |&node: &NodeId| later.node_named(self.name_of(node)) == Some(node);
        self.roster().node_ids().filter(move |node| !stays(node))
    }
}
