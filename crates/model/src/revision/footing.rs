//! What a running batch stands on: all of its units and phases but their statements and private variables.
//! Batches' records have these digests, so a release that changes how they are made must go on knowing the old ones.
//!
//! See `journal/decisions/a-batch-keeps-its-footing.md`.

use std::collections::{BTreeMap, BTreeSet};

use baton_logic::{Kind, Role, Variable};

use crate::fingerprint::fingerprint;
use crate::{Actuators, BatchUnit, Binding, Equipment, Line, Phase};

impl Line {
    /// A digest of a phase's inputs, outputs, bindings and equipment, and of what calls it and what it needs.
    pub fn footing_of_phase(&self, unit: &BatchUnit, phase: &Phase) -> u64 {
        // A batch has the amount of an input as a number.
        let mut members = BTreeMap::new();
        for (input, _) in phase.variables(Role::Input) {
            let own =
                if let Kind::Enumeration(it) = &input.kind { it.0.to_vec() } else { Vec::new() };
            members.insert(input.identity(), own);
        }
        let mut bindings = BTreeMap::new();
        for (external, &binding) in phase.code.externals().iter().zip(&phase.bindings) {
            let tag = match binding {
                Binding::Actuator(id) => self.actuators[id.index()].name.clone(),
                Binding::Point(id) => self.catalog.name(id),
            };
            let request = unit.requests.iter().find(|it| binding == Binding::Point(it.point));
            let moves = external.is_assigned.then(|| request.map(|it| self.tags_of(&it.moves)));
            bindings.insert(&external.name, (tag, moves));
        }
        let Equipment { owns, leaves, hands_on, leaves_to_batch, clock, tolerance_ms: _ } =
            &phase.equipment;
        let moved = self.moved_by(unit, phase);
        let equipment =
            [owns, leaves, hands_on, leaves_to_batch, clock, &moved].map(|it| self.tags_of(it));
        let calls = (BTreeSet::from_iter(&phase.needs), &phase.on, phase.through_hold);
        fingerprint(&(&phase.name, phase.shape(), members, bindings, equipment, calls))
    }

    /// A digest of what any batch of this unit has, whatever its steps: its vessels, what they own, and the phases that a
    /// hold, a stop or an abort calls.
    pub fn footing_of_unit(&self, unit: &BatchUnit) -> u64 {
        let vessels = self.train(unit).map(|it| (&it.name, self.tags_of(&it.owns)));
        let called = unit.phases.iter().filter(|phase| !phase.on.is_empty());
        let called = BTreeSet::from_iter(called.map(|phase| self.footing_of_phase(unit, phase)));
        fingerprint(&(BTreeMap::from_iter(vessels), called))
    }

    fn tags_of(&self, actuators: &Actuators) -> BTreeSet<&str> {
        actuators.iter().map(|id| &*self.actuators[id.index()].name).collect()
    }
}

impl Phase {
    /// Whether it has every variable in which an earlier edition of it may remember something.
    pub fn keeps_the_variables_of(&self, earlier: &Self) -> bool {
        let ours = BTreeSet::from_iter(self.code.variables().iter().map(Variable::identity));
        // Those of `phase.st` are set anew for each scan.
        let is_fleeting = |it: &Variable| {
            let global = it.name.strip_prefix("VAR_GLOBAL.");
            matches!(global, Some("State" | "Done" | "Failed" | "Report"))
        };
        earlier.code.variables().iter().all(|it| is_fleeting(it) || ours.contains(&it.identity()))
    }
}
