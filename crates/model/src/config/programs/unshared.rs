//! Refuses a variable that looks as if the plant or another program shared it, since none does.

use std::collections::BTreeMap;

use baton_logic::{Mistake, Origin, OwnVariable};

use super::super::scope::Unit;
use super::{PHASE, bind};
use crate::{Binding, Line, PointKind};

/// One unit's program or phase, once its externals are bound.
pub struct Bound<'a> {
    pub unit: &'a Unit<'a>,
    pub tag: String,
    pub is_a_phase: bool,
    pub code: &'a baton_logic::Program,
    pub bindings: Vec<Binding>,
}

impl Bound<'_> {
    /// The globals and statics that it uses, apart from what each phase has of its own.
    fn globals(&self) -> impl Iterator<Item = &OwnVariable> {
        self.code.own_variables().iter().filter(|it| {
            matches!(it.origin, Origin::Global { .. } | Origin::Static)
                && !it.is_private
                && it.place.file != PHASE.name
                && (it.is_read || it.is_assigned)
        })
    }
}

pub fn mistakes(all: &[Bound<'_>], line: &Line) -> Vec<Mistake> {
    let mut mistakes = shared_globals(all);
    for bound in all {
        for variable in bound.code.own_variables() {
            let Some(namesake) = bind::find(bound.unit, &variable.name, line) else { continue };
            // A program that has the unit's under another name knows that they are two.
            if bound.bindings.contains(&namesake) || !passes_for(variable, bound, namesake, line) {
                continue;
            }
            let (name, unit) = (&variable.name, &bound.unit.name);
            let remedy = match variable.origin {
                Origin::Global { .. } => "rename one",
                _ => "declare it in VAR_EXTERNAL, or rename it",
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

/// Whether a reader could take this variable for the unit's point or actuator of that name.
fn passes_for(variable: &OwnVariable, bound: &Bound<'_>, namesake: Binding, line: &Line) -> bool {
    let is_used = variable.is_read || variable.is_assigned;
    match variable.origin {
        Origin::Global { is_external } if variable.place.file == PHASE.name => is_external,
        Origin::Global { is_external } => is_external || is_used,
        Origin::Static => false,
        // Its recipe gives it.
        Origin::Input if bound.is_a_phase => false,
        // It may well be what that follows, or a report of it.
        Origin::Output if variable.is_assigned => can_be_assigned(namesake, line),
        Origin::Input | Origin::Output | Origin::Local => is_used,
    }
}

fn can_be_assigned(binding: Binding, line: &Line) -> bool {
    match binding {
        Binding::Point(id) => line.catalog.kind(id) == PointKind::Written,
        Binding::Actuator(id) => line.actuators[id.index()].follows.is_none(),
    }
}

/// Each program has globals of its own, so it would never see what another assigns to one.
fn shared_globals(all: &[Bound<'_>]) -> Vec<Mistake> {
    let mut writers = BTreeMap::<String, Vec<&str>>::new();
    for bound in all {
        for global in bound.globals().filter(|it| it.is_assigned) {
            writers.entry(global.name.to_ascii_uppercase()).or_default().push(&bound.tag);
        }
    }
    let mut mistakes = Vec::new();
    for reader in all {
        for global in reader.globals().filter(|it| it.is_read) {
            let Some(writers) = writers.get(&global.name.to_ascii_uppercase()) else { continue };
            if let Some(writer) = writers.iter().find(|&&writer| writer != reader.tag) {
                let message = format!(
                    "{} reads `{}` and {writer} assigns to it, but programs share no VAR_GLOBAL or VAR_STAT; \
                     make it one of a unit's `points`, in VAR_EXTERNAL, \
                     or begin the file with {{attribute 'own_globals'}} if each program is to have its own",
                    reader.tag, global.name
                );
                mistakes.push(Mistake { message, ..global.place.clone() });
            }
        }
    }
    mistakes
}
