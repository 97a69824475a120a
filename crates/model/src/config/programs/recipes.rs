//! Recipes: which phases run, with which values, and in which order.

use std::collections::BTreeSet;

use baton_logic::{Role, Scalar};

use super::super::error::{Checked, Mistake, require};
use super::super::file::{self, Name};
use super::super::scope::Unit;
use super::bind::own;
use super::{Programs, fit};
use crate::fingerprint::fingerprint;
use crate::{ActuatorId, BatchUnit, Binding, Given, Line, Phase, PointId, Recipe, RecipeStep};

const MOST_STEPS: usize = BatchUnit::MOST_STEPS;

/// Call this once each unit has all the phases that it can run.
pub fn resolve_all(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    for (position, unit) in units.iter().filter(|unit| unit.table.makes_batches()).enumerate() {
        let phases = &line.batch_units[position].phases;
        let all = unit.table.recipes.iter().map(|table| resolve(unit, table, phases, line));
        line.batch_units[position].recipes = all.collect::<Checked<_>>()?;
    }
    Ok(())
}

fn resolve(
    unit: &Unit<'_>,
    table: &file::Recipe,
    phases: &[Phase],
    line: &Line,
) -> Checked<Recipe> {
    let (at, most) = (&table.name, BatchUnit::MOST_PARAMETERS);
    let count = table.steps.len();
    require!(
        (1..=MOST_STEPS).contains(&count),
        at,
        "recipe {at} has {count} steps",
        "give it 1 to {MOST_STEPS}"
    );
    require!(table.parameters.len() <= most, at, "too many parameters", "keep to {most}");
    let resolver = Resolver { unit, table, phases, line };
    let steps = (0..count).map(|at| resolver.step(at)).collect::<Checked<Vec<_>>>()?;
    resolver.check_parallel(&steps)?;
    let spelled = steps.iter().map(|it| {
        let (phase, with) =
            (&phases[it.phase], BTreeSet::from_iter(it.with.iter().map(|it| line.spell(it))));
        (&it.name, &phase.name, phase.shape(), &it.after, with)
    });
    let names = table.parameters.iter().map(|it| it.name.get_ref());
    Ok(Recipe {
        digest: fingerprint(&Vec::from_iter(spelled)),
        name: at.get_ref().clone(),
        start: resolver.point("START"),
        parameters: names.map(|it| (it.clone(), resolver.point(it))).collect(),
        steps,
    })
}

/// An amount that was forgotten would be zero, and its step would be complete at once.
fn check_inputs(step: &Name, phase: &Phase, with: &[(PointId, Given)]) -> Checked<()> {
    let initial = phase.code.initial();
    for (input, point) in phase.variables(Role::Input) {
        let name = &input.name;
        require!(
            with.iter().any(|it| it.0 == point) || input.number(&initial) != Some(0.0),
            step,
            "step {step} gives its phase no `{name}`",
            "add it to `with`, even if it is 0"
        );
    }
    Ok(())
}

fn given_number(input: &Name, scalar: Scalar, number: f64) -> Checked<Given> {
    require!(
        scalar != Scalar::Time || number == 0.0,
        input,
        "`{input}` is a TIME, and {number} has no unit",
        "write it as in \"T#{number}s\", or \"T#{number}ms\" for milliseconds"
    );
    require!(
        scalar.is_real() || number.fract() == 0.0,
        input,
        "`{input}` takes only whole numbers, and would round {number}",
        "declare it as a REAL, or give a whole number"
    );
    Ok(Given::Number(number))
}

fn given_time(input: &Name, scalar: Scalar, text: &str) -> Checked<Given> {
    require!(scalar == Scalar::Time, input, "`{input}` is no TIME", "give it a number");
    match baton_logic::milliseconds_of(text) {
        Some(ms) => Ok(Given::Number(ms)),
        None => {
            Err(Mistake::at(input, format!("`{text}` is not a TIME"), "write it as in \"T#1h30m\""))
        }
    }
}

/// Whether any step gives this parameter to an input that has no fraction. No point has an id yet.
pub fn goes_to_a_whole_number(
    unit: &Unit<'_>,
    units: &[Unit<'_>],
    programs: &Programs,
    steps: &[file::Step],
    parameter: &Name,
) -> bool {
    for step in steps {
        let wanted = step.phase.as_ref().unwrap_or(&step.name).get_ref();
        let (owner, wanted) = wanted.split_once('.').unwrap_or((&unit.name, wanted));
        let mut phases = units.iter().filter(|it| it.name == owner).flat_map(|it| &it.table.phases);
        let Some(phase) = phases.find(|it| it.name.get_ref() == wanted) else { continue };
        for (input, given) in &step.with {
            if matches!(given, file::Given::Parameter(name) if name == parameter.get_ref())
                && let Some(input) = programs.get(phase).code.variable(input.get_ref())
                && input.kind.scalar().is_some_and(fit::is_whole)
            {
                return true;
            }
        }
    }
    false
}

struct Resolver<'a> {
    unit: &'a Unit<'a>,
    table: &'a file::Recipe,
    phases: &'a [Phase],
    line: &'a Line,
}

impl Resolver<'_> {
    fn point(&self, suffix: &str) -> PointId {
        own(self.line, &self.unit.tag(format_args!("{}.{suffix}", self.table.name)))
    }

    fn step(&self, position: usize) -> Checked<RecipeStep> {
        let file::Step { name, phase, with, after } = &self.table.steps[position];
        let wanted = phase.as_ref().unwrap_or(name);
        let phase = self.phases.iter().position(|it| it.name == *wanted.get_ref());
        let phase = phase.ok_or_else(|| self.unknown_phase(wanted))?;
        require!(
            self.phases[phase].on.is_empty(),
            wanted,
            "phase {wanted} has `on`, and is a step of a recipe too",
            "list its program twice, under two names"
        );
        let earlier = |name: &Name| {
            self.table.steps[..position].iter().position(|it| it.name == *name).ok_or_else(|| {
                let problem = format!("no step above this one is called `{name}`");
                Mistake::at(name, problem, "list each step after those that it waits for")
            })
        };
        let after = match after {
            Some(names) => names.iter().map(earlier).collect::<Checked<_>>()?,
            None => position.checked_sub(1).into_iter().collect(),
        };
        for (position, name) in with.keys().enumerate() {
            let is_twin = |other: &Name| other.get_ref().eq_ignore_ascii_case(name.get_ref());
            require!(
                !with.keys().take(position).any(is_twin),
                name,
                "`{name}` is given twice, since a phase ignores case",
                "remove one"
            );
        }
        let with = with.iter().map(|(name, given)| self.give(&self.phases[phase], name, given));
        let with = with.collect::<Checked<Vec<_>>>()?;
        check_inputs(name, &self.phases[phase], &with)?;
        Ok(RecipeStep {
            name: name.get_ref().clone(),
            state: own(self.line, &self.unit.tag(format_args!("{}-{name}.STATE", self.table.name))),
            phase,
            after,
            with,
        })
    }

    fn unknown_phase(&self, wanted: &Name) -> Mistake {
        let ours = &self.unit.name;
        let mut phases = self.line.batch_units.iter().flat_map(BatchUnit::own_phases);
        let is_meant = |it: &&Phase| {
            [".", "-"].iter().any(|sign| *wanted.get_ref() == [&*it.unit, &it.name].join(sign))
        };
        let remedy = match phases.find(is_meant) {
            Some(Phase { name, unit, .. }) if unit == ours => format!("write \"{name}\""),
            Some(Phase { name, unit, needs, .. }) => {
                let used = [unit].into_iter().chain(needs).filter(|&it| it != ours);
                format!(
                    "write \"{unit}.{name}\", and have {:?} in {ours}'s `uses`",
                    Vec::from_iter(used)
                )
            }
            None => {
                "name one of its `phases`, or write UNIT.PHASE for a unit that it `uses`".into()
            }
        };
        Mistake::at(wanted, format!("unit {ours} has no phase `{wanted}`"), remedy)
            .for_want_of(&["uses"])
    }

    fn give(&self, phase: &Phase, name: &Name, given: &file::Given) -> Checked<(PointId, Given)> {
        let mut inputs = phase.variables(Role::Input);
        let input = inputs.find(|(it, _)| it.name.eq_ignore_ascii_case(name.get_ref()));
        let (variable, input) = input.ok_or_else(|| {
            let problem = format!("phase {} has no input `{name}`", phase.name);
            Mistake::at(name, problem, "declare it in VAR_INPUT")
        })?;
        let scalar = variable.kind.scalar().expect("an input is a number");
        let given = match given {
            file::Given::Number(number) => given_number(name, scalar, number.0)?,
            file::Given::Parameter(text) if text.contains('#') => given_time(name, scalar, text)?,
            file::Given::Parameter(parameter) => self.given_parameter(name, scalar, parameter)?,
        };
        let (least, most) = match given {
            Given::Number(number) => (number, number),
            Given::Parameter(point) => self.line.catalog.span(point),
            Given::Time { parameter, unit_ms } => {
                let (least, most) = self.line.catalog.span(parameter);
                (least * unit_ms, most * unit_ms)
            }
        };
        let (min, max) = self.line.catalog.span(input);
        require!(
            min <= least && most <= max,
            name,
            "`{name}` holds only {min} to {max}",
            "keep to that, or give it another type"
        );
        Ok((input, given))
    }

    fn given_parameter(&self, input: &Name, scalar: Scalar, name: &str) -> Checked<Given> {
        let Some(declared) = self.table.parameters.iter().find(|it| it.name.get_ref() == name)
        else {
            let problem = format!("this recipe has no parameter `{name}`");
            return Err(Mistake::at(input, problem, "add it to `parameters`, or write a number"));
        };
        let parameter = self.point(name);
        if scalar != Scalar::Time {
            return Ok(Given::Parameter(parameter));
        }
        match fit::milliseconds_in(&declared.unit) {
            Some(1.0) => Ok(Given::Parameter(parameter)),
            Some(unit_ms) => Ok(Given::Time { parameter, unit_ms }),
            None => Err(Mistake::at(
                &declared.name,
                format!("`{name}` goes to the TIME `{input}`, but has no unit of time"),
                "give it unit = \"ms\", \"s\", \"min\", \"h\" or \"d\"",
            )),
        }
    }

    /// Two steps can be active at once unless one waits for the other. They must then share nothing.
    fn check_parallel(&self, steps: &[RecipeStep]) -> Checked<()> {
        let mut before: Vec<BTreeSet<usize>> = Vec::new();
        for (step, table) in steps.iter().zip(&self.table.steps) {
            let waited = step.after.iter().flat_map(|&at| before[at].iter().copied().chain([at]));
            let waited: BTreeSet<_> = waited.collect();
            for other in (0..before.len()).filter(|at| !waited.contains(at)).map(|at| &steps[at]) {
                let (at, other_name) = (&table.name, &other.name);
                if let Some(shared) = self.shared(step.phase, other.phase) {
                    let problem =
                        format!("{at} and {other_name} can run at once, and both use {shared}");
                    return Err(Mistake::at(
                        at,
                        problem,
                        format!("add {other_name} to its `after`"),
                    ));
                }
                self.check_waits(at, step, other)?;
                self.check_waits(at, other, step)?;
            }
            before.push(waited);
        }
        Ok(())
    }

    /// A step that has shared equipment must end whatever other batches do, since one of them may be waiting for that.
    /// If it reads anything, it may be waiting for what the step beside it does, so that one must never have to wait.
    fn check_waits(&self, at: &Name, step: &RecipeStep, beside: &RecipeStep) -> Checked<()> {
        let (phase, other) = (&self.phases[step.phase], &self.phases[beside.phase]);
        let shared = self.line.shared_equipment();
        let tag = |id: &ActuatorId| &self.line.actuators[id.index()].name;
        let Some(kept) = phase.equipment.owns.intersection(&shared).next().map(tag) else {
            return Ok(());
        };
        let mut externals = phase.code.externals().iter().zip(&phase.bindings);
        if !externals.any(|(it, &read)| it.is_read && phase.targets().all(|own| own != read)) {
            return Ok(());
        }
        let (step, beside) = (&step.name, &beside.name);
        let circle = |awaited: &str, remedy: String| {
            let problem = format!(
                "{step} keeps {kept} and may wait for {beside}, which may wait for {awaited}: \
                 another batch could have that, and wait for {kept}"
            );
            Err(Mistake::at(at, problem, remedy))
        };
        let in_turn = format!("put one of {step} and {beside} `after` the other");
        let shared_units = self.line.shared_units(self.unit.gateway);
        for unit in [&other.unit].into_iter().chain(&other.needs) {
            let has_it =
                [&self.unit.name, &phase.unit].contains(&unit) || phase.needs.contains(unit);
            if shared_units.contains(&**unit) && !has_it {
                let name = &phase.name;
                return circle(
                    unit,
                    format!("add {unit} to the `needs` of phase {name}, or {in_turn}"),
                );
            }
        }
        match other.equipment.owns.intersection(&shared).next() {
            Some(id) => circle(tag(id), in_turn),
            None => Ok(()),
        }
    }

    fn shared(&self, one: usize, other: usize) -> Option<String> {
        if one == other {
            return Some(format!("phase {}", self.phases[one].name));
        }
        let is_others = |it: &Binding| self.phases[other].targets().any(|other| other == *it);
        Some(match self.phases[one].targets().find(is_others)? {
            Binding::Actuator(id) => self.line.actuators[id.index()].name.clone(),
            Binding::Point(id) => self.line.catalog.point(id).name.into(),
        })
    }
}
