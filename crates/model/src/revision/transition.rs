//! A node's step from the revision that it runs to a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use super::keeping::{renumbered, shown_choices};
use super::terminals::terminals;
use crate::{ActuatorId, GatewayId, Line, NodeId, PointId, Renumbering};

/// Two revisions of a line, and how their ids correspond.
pub struct Transition {
    /// The earlier.
    pub old: Arc<Line>,
    /// The later.
    pub new: Arc<Line>,
    /// From the old ids to the new.
    pub ids: Renumbering,
    /// And the other way.
    pub back: Renumbering,
    /// By their new ids, the points that another gateway's blocks now keep, or whose numbers mean something else.
    moved: BTreeSet<PointId>,
}

impl Transition {
    /// This looks every name up, which takes milliseconds: keep it off a drive thread.
    pub fn between(mut old: Line, new: Line) -> Self {
        assert!(old.has_the_frame_of(&new), "a change of timing has no transition");
        // A new gateway's section goes on from an empty one.
        for (it, seat) in
            new.gateways.iter().zip(new.roster().gateway_seats()).skip(old.gateways.len())
        {
            old.gateways.push(crate::GatewayConfig::bare(
                it.name.clone(),
                it.host.clone(),
                [it.lease, it.points, it.quiet],
            ));
            old.membership.former.1.insert(seat);
        }
        let (ids, back) = (Renumbering::between(&old, &new), Renumbering::between(&new, &old));
        let keepers = BTreeMap::from_iter(old.keepers());
        let has_moved = |&(point, keeper): &(_, _)| {
            back.point(point).and_then(|it| keepers.get(&it)).is_some_and(|&was| was != keeper)
        };
        let has_another_unit = |&point: &_| {
            back.point(point).is_some_and(|was| old.catalog.unit(was) != new.catalog.unit(point))
        };
        let before = shown_choices(&old);
        let reordered = shown_choices(&new).into_iter().filter(|&(point, now)| {
            let was = back.point(point).and_then(|it| before.get(&it));
            was.is_some_and(|was| renumbered(was, now).next().is_some())
        });
        let moved = new.keepers().filter(has_moved).map(|it| it.0).chain(reordered.map(|it| it.0));
        // So a motor's state shows when control has stepped, and has renumbered its trip.
        let moved = moved.chain(old.motors_renumbered_by(&new).map(|motor| motor.state));
        let moved = moved.chain(new.catalog.ids().filter(has_another_unit)).collect();
        Self { old: old.into(), new: new.into(), ids, back, moved }
    }

    /// See [`Line::keep_only_the_inputs_of`].
    pub fn keep_only_the_inputs_of(&mut self, node: NodeId) {
        for line in [&mut self.old, &mut self.new] {
            Arc::make_mut(line).keep_only_the_inputs_of(node);
        }
    }

    /// The new id of a measured or computed point, if its values go on coming from where they did, with the same meaning.
    pub fn streamed(&self, point: PointId) -> Option<PointId> {
        self.ids.point(point).filter(|it| !self.moved.contains(it))
    }

    /// By its old position in a section, the new one of each actuator that stays on its terminal.
    pub fn positions(&self, section: GatewayId) -> Vec<Option<usize>> {
        let [old, new] =
            [&self.old, &self.new].map(|line| BTreeMap::from_iter(terminals(line, section)));
        let [from, to] = [&self.old, &self.new].map(|it| &it.gateways[section.index()].actuators);
        let position = |was| {
            let id = self.ids.actuator(was).filter(|it| to.contains(&it.0))?;
            if old.get(&was) == new.get(&id) { Some(usize::from(id.0 - to.start)) } else { None }
        };
        from.clone().map(ActuatorId).map(position).collect()
    }
}

impl fmt::Debug for Transition {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "revision {} to {}", self.old.revision.number, self.new.revision.number)
    }
}
