//! What a revision keeps of what is in use: saved values, batches and forces.
//!
//! A tag that stays keeps its number. Where that would come to mean something else, the revision is refused, or the
//! point is [renewed](super::Renewal) so that no client can miss the change.

use std::collections::BTreeMap;

use baton_logic::{Kind, Role, Variable};

use super::{Refusal, Settlement};
use crate::{BatchState, BatchUnit, Force, ForceKind, Given, Line, PointId, PointKind, Recipe};

type Members<'a> = &'a [(String, i32)];

/// Two revisions of a line, the earlier first.
#[derive(Clone, Copy)]
pub struct Keeping<'a>(pub &'a Line, pub &'a Line);

impl Keeping<'_> {
    /// Refuses what cannot be carried. `value` has, by old id, each saved value and each good computed one.
    pub fn check(
        self,
        value: impl Fn(PointId) -> Option<f64>,
        forces: &[Force],
    ) -> Result<(), Refusal> {
        self.check_choices(|point, choice| value(point) == Some(choice.into()))?;
        forces.iter().filter(|it| it.phase.is_open()).try_for_each(|it| self.check_force(it))?;
        for unit in &self.0.batch_units {
            let state = value(unit.points.state).map(BatchState::of);
            let next = value(unit.points.number).map(|last| last + 1.0);
            let is_started =
                next.is_some() && unit.recipes.iter().any(|it| value(it.start) == next);
            if !is_started && !state.is_none_or(BatchState::is_active) {
                continue;
            }
            if let Some(tag) = self.rescaled_tag(unit) {
                return Err(Refusal::Rescaled { unit: unit.name.clone(), tag });
            }
            if let Some(vessel) = self.lost_vessel(unit) {
                return Err(Refusal::Vessel { unit: unit.name.clone(), vessel });
            }
            // No batch is left to go on behind a gateway that is given up.
            let gateway = self.0.name_of(unit.gateway);
            let stays = self.1.gateways.iter().any(|it| it.name == gateway);
            if (state.is_some() || stays && !unit.recipes.is_empty())
                && let Some(what) = self.moved_footing(unit)
            {
                return Err(Refusal::Footing { unit: unit.name.clone(), what });
            }
        }
        let is_used = |&(unit, recipe): &(&BatchUnit, &Recipe)| {
            let next = value(unit.points.number).map(|last| last + 1.0);
            unit.recipe_in_use(&value).is_some_and(|it| it.name == recipe.name)
                || next.is_some() && value(recipe.start) == next
        };
        self.recipes().filter(is_used).try_for_each(|it| self.check_parameters(it.0, it.1))
    }

    /// By old id, the written points of which a write could overturn that verdict.
    pub fn at_stake(self) -> Vec<PointId> {
        let choices =
            self.enumerations().filter(|it| renumbered(it.1[0], it.1[1]).next().is_some());
        let recipes = self.recipes().filter(|&(unit, recipe)| {
            self.check_parameters(unit, recipe).is_err()
                || self.rescaled_tag(unit).is_some()
                || self.lost_vessel(unit).is_some()
                || self.moved_footing(unit).is_some()
        });
        choices.map(|it| it.0).chain(recipes.map(|it| it.1.start)).collect()
    }

    /// Whether a new force could.
    pub fn rests_on_forces(self) -> bool {
        let (old, new) = (&self.0.catalog, &self.1.catalog);
        let mut inputs = self.0.gateways.iter().flat_map(|it| &it.inputs);
        inputs.any(|&id| new.find(&old.name(id)).is_some_and(|it| new.unit(it) != old.unit(id)))
    }

    fn recipes(&self) -> impl Iterator<Item = (&BatchUnit, &Recipe)> {
        self.0.batch_units.iter().flat_map(|unit| unit.recipes.iter().map(move |it| (unit, it)))
    }

    /// The values that must be saved again with the revision, though they read the same before and after it.
    /// `saved` has, by old id, what the log holds for each point that has been written.
    ///
    /// One that only reads as fitting, since a stopped line was narrowed, would come back under a wider span.
    pub fn rewritten(self, saved: impl Fn(PointId) -> Option<f64>) -> Vec<Settlement> {
        let (old, new) = (&self.0.catalog, &self.1.catalog);
        let rewritten = |was| {
            let point = old.point(was).name;
            let id = new.find(point).filter(|&it| new.kind(it) == PointKind::Written)?;
            let held = saved(was)?;
            let from = old.as_used(was, held);
            if new.as_used(id, held) == from {
                return None;
            }
            let to = new.domain(id).admit(from).ok()?;
            Some(Settlement { point: point.into(), from, to })
        };
        old.range_of(PointKind::Written).map(PointId).filter_map(rewritten).collect()
    }

    /// A saved choice is a number. It cannot be converted, since the log and each gateway change over at their own
    /// moments, and a program would act on the wrong member in between.
    pub fn check_choices(self, may_be_saved: impl Fn(PointId, i32) -> bool) -> Result<(), Refusal> {
        self.enumerations().try_for_each(|(was, members)| {
            check_members(&self.0.catalog.name(was), members, |number| may_be_saved(was, number))
        })
    }

    /// Each point that stands for one in both revisions, by old id, with its members in each.
    fn enumerations(&self) -> impl Iterator<Item = (PointId, [Members<'_>; 2])> {
        let now = choices(self.1);
        choices(self.0).into_iter().filter_map(move |(was, members)| {
            Some((was, [members, now.get(&self.1.catalog.find(&self.0.catalog.name(was))?)?]))
        })
    }

    /// The same as [`Self::check`] for a stopped line, of which nobody can say what is saved or which batch it is making.
    pub(super) fn check_while_stopped(self) -> Result<(), Refusal> {
        self.check_choices(|_, _| true)?;
        for unit in &self.0.batch_units {
            let lost = unit.recipes.iter().find_map(|it| self.lost_parameter(unit, it));
            let lost = lost.or_else(|| self.rescaled_tag(unit));
            lost.map_or(Ok(()), |it| Err(Refusal::ParameterWhileStopped(it)))?;
            if !unit.recipes.is_empty()
                && let Some(vessel) = self.lost_vessel(unit)
            {
                return Err(Refusal::Vessel { unit: unit.name.clone(), vessel });
            }
        }
        Ok(())
    }

    fn check_force(self, force: &Force) -> Result<(), Refusal> {
        let unit = |line: &Line| match line.subject_of(force)?.1.kind {
            ForceKind::Sensor(id) => Some(line.catalog.unit(id).to_owned()),
            ForceKind::Actuator(_) | ForceKind::Interlock(_) => None,
        };
        match unit(self.0).zip(unit(self.1)) {
            Some((was, now)) if was != now => Err(Refusal::Forced(force.subject.clone())),
            _ => Ok(()),
        }
    }

    fn check_parameters(self, unit: &BatchUnit, was: &Recipe) -> Result<(), Refusal> {
        if let Some(parameter) = self.lost_parameter(unit, was) {
            return Err(Refusal::Parameter { unit: unit.name.clone(), parameter });
        }
        // Its own values are not those that are saved for the next batch.
        self.check_choices(|point, _| was.parameters.iter().any(|it| it.1 == point))
    }

    /// A tag by which one of a unit's phases would go in another unit. Its batch keeps its amounts, and its tares, in the old.
    fn rescaled_tag(self, unit: &BatchUnit) -> Option<String> {
        let (old, new) = (&self.0.catalog, &self.1.catalog);
        let now = self.1.batch_units.iter().find(|it| it.name == unit.name)?;
        for phase in &unit.phases {
            let successor = now.phases.iter().find(|it| it.name == phase.name);
            for (external, binding) in phase.code.externals().iter().zip(&phase.bindings) {
                let Some(was) = binding.point().filter(|&it| !old.unit(it).is_empty()) else {
                    continue;
                };
                // The tag may stay, or its variable may be bound to another.
                let rebound = successor.and_then(|it| {
                    let position =
                        it.code.externals().iter().position(|it| it.name == external.name)?;
                    it.bindings[position].point()
                });
                let mut points = [new.find(&old.name(was)), rebound].into_iter().flatten();
                if points.any(|point| new.unit(point) != old.unit(was)) {
                    return Some(old.name(was));
                }
            }
        }
        None
    }

    /// In words, the first thing that a batch of this unit may stand on, and that would change.
    pub fn moved_footing(self, unit: &BatchUnit) -> Option<String> {
        let Some(now) = self.successor_of(unit) else { return Some("the unit itself".into()) };
        for phase in &unit.phases {
            let successor = now.phases.iter().find(|it| it.name == phase.name);
            if !successor.is_some_and(|successor| {
                successor.keeps_the_variables_of(phase)
                    && self.1.footing_of_phase(now, successor)
                        == self.0.footing_of_phase(unit, phase)
            }) {
                let name = &phase.name;
                return Some(format!("the variables, bindings or equipment of phase {name}"));
            }
        }
        (self.0.footing_of_unit(unit) != self.1.footing_of_unit(now))
            .then(|| "its units, their `owns`, or its phases with `on`".into())
    }

    /// The unit of the same name behind the same gateway.
    fn successor_of(&self, was: &BatchUnit) -> Option<&BatchUnit> {
        let gateway = self.0.name_of(was.gateway);
        let mut units = self.1.batch_units.iter();
        units.find(|it| it.name == was.name && self.1.name_of(it.gateway) == gateway)
    }

    /// A shared unit that a batch could forget it has, or come to need unawares. It knows its vessels by the phases of its steps.
    fn lost_vessel(self, unit: &BatchUnit) -> Option<String> {
        let shared = self.0.shared_units(unit.gateway);
        // Only the unit whose batch has left something in a vessel remembers that.
        let can_have = |unit: &BatchUnit, name: &str| self.0.train(unit).any(|it| it.name == name);
        for other in &self.0.batch_units {
            if !other.recipes.is_empty()
                && self.successor_of(other).is_none()
                && let Some(&vessel) =
                    shared.iter().find(|it| can_have(other, it) && can_have(unit, it))
            {
                return Some(vessel.into());
            }
        }
        let now = self.successor_of(unit);
        for phase in unit.phases.iter().filter(|phase| phase.on.is_empty()) {
            let successor = now.and_then(|now| now.phases.iter().find(|it| it.name == phase.name));
            let mut needs = successor.iter().flat_map(|successor| &successor.needs);
            if let Some(added) = needs.find(|&vessel| !phase.needs.contains(vessel)) {
                return Some(added.clone());
            }
            for vessel in [&phase.unit, &unit.name].into_iter().chain(&phase.needs) {
                let is_kept = successor.is_some_and(|successor| {
                    !phase.needs.contains(vessel) || successor.needs.contains(vessel)
                });
                if shared.contains(&**vessel) && !is_kept {
                    return Some(vessel.clone());
                }
            }
        }
        None
    }

    /// A recipe that goes altogether takes its points with it, and its batch has a copy.
    fn lost_parameter(self, unit: &BatchUnit, was: &Recipe) -> Option<String> {
        let units = self.1.batch_units.iter().filter(|it| it.name == unit.name);
        let now = units.flat_map(|it| &it.recipes).find(|it| it.name == was.name)?;
        let (old, new) = (&self.0.catalog, &self.1.catalog);
        let stays = |(name, point): &(String, PointId)| {
            now.parameters.iter().any(|it| it.0 == *name && new.unit(it.1) == old.unit(*point))
        };
        was.parameters.iter().find(|it| !stays(it)).map(|it| old.name(it.1))
    }
}

pub(super) fn check_members(
    point: &str,
    [was, now]: [Members<'_>; 2],
    may_be_saved: impl Fn(i32) -> bool,
) -> Result<(), Refusal> {
    match renumbered(was, now).find(|it| may_be_saved(it.1)).cloned() {
        Some((choice, number)) => Err(Refusal::Choice { point: point.into(), choice, number }),
        None => Ok(()),
    }
}

/// The members whose numbers no longer stand for them. One that has only been renamed is the same choice.
pub(super) fn renumbered<'a>(
    was: Members<'a>,
    now: Members<'a>,
) -> impl Iterator<Item = &'a (String, i32)> {
    let is_known = |name: &str| was.iter().any(|it| it.0.eq_ignore_ascii_case(name));
    was.iter().filter(move |(name, number)| {
        now.iter().any(|it| match it.0.eq_ignore_ascii_case(name) {
            true => it.1 != *number,
            false => it.1 == *number && is_known(&it.0) && !was.contains(it),
        })
    })
}

impl BatchUnit {
    /// That of the batch which it is making, going by its computed points.
    pub fn recipe_in_use(&self, value: impl Fn(PointId) -> Option<f64>) -> Option<&Recipe> {
        let state = |point| BatchState::of(value(point).unwrap_or_default());
        let has_begun =
            |it: &&Recipe| it.steps.iter().any(|it| state(it.state) != BatchState::Idle);
        if state(self.points.state).is_active() {
            self.recipes.iter().find(has_begun)
        } else {
            None
        }
    }
}

/// The written points that stand for an enumeration: programs' inputs, and the parameters that steps give to phases'.
pub(super) fn choices(line: &Line) -> BTreeMap<PointId, Members<'_>> {
    let inputs = line.programs.iter().flat_map(|it| it.variables());
    let inputs = inputs.filter(|it| line.catalog.kind(it.1) == PointKind::Written);
    let mut all = BTreeMap::from_iter(inputs.filter_map(members));
    for unit in &line.batch_units {
        let inputs = unit.phases.iter().flat_map(|it| it.variables(Role::Input));
        let inputs = BTreeMap::from_iter(inputs.filter_map(members));
        for (input, given) in unit.recipes.iter().flat_map(|it| &it.steps).flat_map(|it| &it.with) {
            if let (Given::Parameter(point), Some(members)) = (*given, inputs.get(input)) {
                all.insert(point, members);
            }
        }
    }
    all
}

/// The computed points of programs that stand for an enumeration.
pub(super) fn shown_choices(line: &Line) -> BTreeMap<PointId, Members<'_>> {
    let all = line.programs.iter().flat_map(|it| it.variables());
    all.filter(|it| line.catalog.kind(it.1) == PointKind::Computed).filter_map(members).collect()
}

impl Line {
    /// The members of the enumeration that a recipe's parameter stands for, by their numbers.
    pub fn choices_of_parameter(&self, point: PointId) -> Option<BTreeMap<i32, String>> {
        let point = self.recipe_parameters().find(|&it| it == point)?;
        Some(
            choices(self)
                .get(&point)?
                .iter()
                .map(|(name, value)| (*value, name.to_string()))
                .collect(),
        )
    }
}

fn members((variable, point): (&Variable, PointId)) -> Option<(PointId, Members<'_>)> {
    let Kind::Enumeration(members) = &variable.kind else { return None };
    Some((point, &members.0))
}
