//! A section changes to a later revision when its gateway's scans do.
//!
//! The driver speaks in the newest revision's ids. A section that is behind goes on taking every write, by name,
//! so a gateway that is slow to change over still gets its stops.

use std::sync::Arc;

use baton_control::{Carry, Section, Settings, State};
use baton_model::{Catalog, Duty, Halts, PointId, Transition, Writes};
use baton_points::Request;

use super::Task;
use crate::driver::reporter::Reporter;
use crate::driver::staging::{Arrears, Staging};
use crate::transfer::Snapshot;
use crate::{Scan, StateId};

/// A section under the revision that it has yet to change to.
#[derive(Debug)]
pub(in crate::driver) struct Successor {
    pub transition: Arc<Transition>,
    pub halts: Arc<Halts>,
    pub section: Section,
    pub settings: Settings,
    pub carry: Carry,
    /// By old position.
    pub positions: Vec<Option<usize>>,
    /// By its old id, the `.CMD` of each motor whose start waits for other blocks. None starts meanwhile.
    pub unsettled: Vec<PointId>,
}

impl Task {
    pub fn snapshot(&self, id: StateId, state: &State) -> Snapshot {
        Snapshot { id, revision: self.line.revision, patch: state.since(&self.section.blank()) }
    }

    /// Our id for a point of the newest revision.
    pub fn own_id(&self, point: PointId) -> Option<PointId> {
        self.successor.as_ref().map_or(Some(point), |it| it.transition.back.point(point))
    }

    /// The other way.
    pub fn newest_id(&self, point: PointId) -> Option<PointId> {
        self.successor.as_ref().map_or(Some(point), |it| it.transition.ids.point(point))
    }

    /// A request in our ids, as the point plane takes it.
    pub fn for_points(&self, request: Request) -> Request {
        self.successor.iter().fold(request, |request, it| request.renumbered(&it.transition))
    }

    /// Hands `take` the settings of each revision, with the writes in its ids.
    pub fn update(
        &mut self,
        writes: &Writes,
        take: fn(&mut Settings, &Section, &Catalog, &Writes),
    ) {
        let Some(next) = &mut self.successor else {
            return take(&mut self.settings, &self.section, &self.line.catalog, writes);
        };
        take(&mut next.settings, &next.section, &next.transition.new.catalog, writes);
        let writes = next.transition.back.writes(writes);
        take(&mut self.settings, &self.section, &self.line.catalog, &writes);
    }

    /// Changes over if this scan's gateway has, and then gives each actuator's new position.
    pub fn keep_up_with(&mut self, scan: &Scan) -> Option<Vec<Option<usize>>> {
        self.successor.as_ref().filter(|it| it.transition.new.revision == scan.revision)?;
        self.change_over()
    }

    /// Whether we may answer a scan. A gateway that holds no state may have obeyed the newest revision in an
    /// earlier life, and so may the partner of one that is called. Neither is driven by any other.
    pub fn admits(&mut self, scan: &Scan) -> bool {
        if scan.revision != self.line.revision || self.successor.is_some() && begins_anew(scan) {
            return false;
        }
        // A state that is carried by way of a revision can differ from one that is carried past it.
        if let Some((id, digest)) = scan.state.zip(scan.carried)
            && let Some(ours) =
                self.lineage.take_if(|it| it.state(id).is_some_and(|it| it.digest() != digest))
        {
            // Nothing has been obeyed from the gateway's, so a spare can go on from ours.
            (self.set_aside, self.last) = (Some(ours), None);
        }
        scan.sample.inputs.len() == self.line.gateways[self.gateway.index()].inputs.len()
    }

    /// There is a later revision, so a scan that has yet to be answered is judged again.
    pub fn fall_behind(&mut self, successor: Successor) {
        self.successor = Some(successor.into());
        self.scan.take_if(|it| begins_anew(&it.0));
    }

    /// Goes on under the successor, if there is one.
    pub fn change_over(&mut self) -> Option<Vec<Option<usize>>> {
        let Successor { transition, halts, section, settings, carry, positions, .. } =
            *self.successor.take()?;
        (self.line, self.halts) = (transition.new.clone(), halts);
        (self.section, self.settings) = (section, settings);
        for it in self.lineage.iter_mut().chain(&mut self.ended).chain(&mut self.set_aside) {
            it.carry(&carry);
        }
        (self.scan, self.inputs, self.last) = (None, None, None);
        (self.staging, self.arrears) = (Staging::Idle, Arrears::default());
        self.reporter = Reporter::default();
        Some(positions)
    }
}

fn begins_anew(scan: &Scan) -> bool {
    scan.state.is_none() || scan.report.pair.is_some_and(|it| it.duty != Duty::Writer)
}
