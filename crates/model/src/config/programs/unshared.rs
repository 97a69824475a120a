//! Refuses a variable that looks as if the plant or another program shared it, since none does.

use std::collections::BTreeMap;

use baton_logic::{Mistake, Origin, OwnVariable};

use super::super::scope::Unit;
use super::{PHASE, bind};
use crate::{ActuatorId, Binding, Line};

/// One unit's program or phase, once its externals are bound.
pub struct Bound<'a> {
    pub unit: &'a Unit<'a>,
    pub tag: String,
    pub is_a_phase: bool,
    pub code: &'a baton_logic::Program,
    pub bindings: Vec<Binding>,
}

impl Bound<'_> {
    /// Those that it uses, apart from what each phase has of its own.
    fn globals(&self) -> impl Iterator<Item = &OwnVariable> {
        self.code.own_variables().iter().filter(|it| {
            matches!(it.origin, Origin::Global { .. })
                && it.place.file != PHASE.name
                && (it.is_read || it.is_assigned)
        })
    }
}

pub fn mistakes(
    all: &[Bound<'_>],
    drivers: &BTreeMap<ActuatorId, String>,
    line: &Line,
) -> Vec<Mistake> {
    let mut mistakes = shared_globals(all);
    for bound in all {
        for variable in bound.code.own_variables() {
            let Some(namesake) = bind::find(bound.unit, &variable.name, line) else { continue };
            // A program that has the unit's under another name knows that they are two.
            if bound.bindings.contains(&namesake)
                || !passes_for(variable, bound, namesake, drivers, line)
            {
                continue;
            }
            let (name, unit) = (&variable.name, &bound.unit.name);
            let remedy = match variable.origin {
                Origin::Global { .. } => "rename one",
                Origin::Input | Origin::Local => "declare it in VAR_EXTERNAL, or rename it",
            };
            let message = format!(
                "`{name}` is a variable of {}'s own, and hides the `{name}` of unit {unit}; {remedy}",
                bound.tag
            );
            // The phases' library is no file that could be edited.
            let place = match variable.place.file == PHASE.name {
                true => Mistake { file: bound.code.file().into(), line: 1, column: 1, message },
                false => Mistake { message, ..variable.place.clone() },
            };
            mistakes.push(place);
        }
    }
    mistakes
}

/// Whether the program treats this variable as if it were the unit's point or actuator of that name.
fn passes_for(
    variable: &OwnVariable,
    bound: &Bound<'_>,
    namesake: Binding,
    drivers: &BTreeMap<ActuatorId, String>,
    line: &Line,
) -> bool {
    match (variable.origin, namesake) {
        (Origin::Global { is_external }, _) if variable.place.file == PHASE.name => is_external,
        (Origin::Global { is_external }, _) => {
            is_external || variable.is_read || variable.is_assigned
        }
        // Its recipe gives it.
        (Origin::Input, _) if bound.is_a_phase => false,
        (_, Binding::Point(_)) => variable.is_read && !variable.is_assigned,
        (_, Binding::Actuator(id)) => {
            let actuator = &line.actuators[id.index()];
            let is_driven =
                drivers.contains_key(&id) || actuator.follows.is_some() || actuator.actions;
            variable.is_assigned && !is_driven
        }
    }
}

/// Each program has globals of its own, so one that another assigns to would never change for it.
fn shared_globals(all: &[Bound<'_>]) -> Vec<Mistake> {
    let mut writers = BTreeMap::<String, Vec<&Bound<'_>>>::new();
    for bound in all {
        for global in bound.globals().filter(|it| it.is_assigned) {
            writers.entry(global.name.to_ascii_uppercase()).or_default().push(bound);
        }
    }
    let mut mistakes = Vec::new();
    for reader in all {
        for global in reader.globals().filter(|it| it.is_read) {
            let Some(writers) = writers.get(&global.name.to_ascii_uppercase()) else { continue };
            let is_missed = |writer: &&&Bound<'_>| {
                if !global.is_assigned {
                    return true;
                }
                // Each unit is like a controller of its own, and each file may have a global of this name for itself.
                writer.unit.name == reader.unit.name
                    && writer.tag != reader.tag
                    && writer.globals().any(|it| it.place == global.place)
            };
            if let Some(writer) = writers.iter().find(is_missed) {
                let message = format!(
                    "{} reads `{}` and {} assigns to it, but programs share no VAR_GLOBAL; \
                     make it one of the unit's `points`, in VAR_EXTERNAL",
                    reader.tag, global.name, writer.tag
                );
                mistakes.push(Mistake { message, ..global.place.clone() });
            }
        }
    }
    mistakes
}
