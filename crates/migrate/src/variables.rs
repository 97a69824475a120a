//! What an edit does to the variables of a program whose old source need not compile.

use baton_control::RetainedValues;
use baton_log::State;
use baton_logic::{Declared, declared_in, enumerations_in};
use baton_model::Line;

/// The variables that an edit takes from one program or phase, or to which it gives another type.
#[derive(Debug)]
pub struct Dropped {
    tag: String,
    pub is_of_a_phase: bool,
    old: Vec<Declared>,
    new: Vec<Declared>,
}

impl Dropped {
    pub fn between(tag: &str, is_of_a_phase: bool, old: &str, new: &str) -> Self {
        Self { tag: tag.into(), is_of_a_phase, old: declared_in(old), new: declared_in(new) }
    }

    /// Whether this point was one of its inputs, or a part of one, and is now gone or of another type.
    pub fn has_input(&self, point: &str, is_in_the_line: bool) -> bool {
        let path = point.strip_prefix(&self.tag).and_then(|it| it.strip_prefix('.'));
        let Some(name) = path.and_then(|it| it.split(['.', '[']).next()) else { return false };
        let type_in = |all: &[Declared]| {
            let input = all.iter().find(|it| it.is_input && it.name.eq_ignore_ascii_case(name));
            input.map(|it| it.type_name.clone())
        };
        type_in(&self.old).is_some_and(|was| !is_in_the_line || type_in(&self.new) != Some(was))
    }

    /// Says so, if `state` has a retained value that the edited `line` would not take.
    pub fn loses_retained(&self, line: &Line, state: &State) -> Option<String> {
        let program = line.programs.iter().find(|it| it.name == self.tag)?;
        state.book(&RetainedValues::bookmark_of(program))?;
        let lost = self.old.iter().find(|it| it.is_retained && !self.new.contains(it))?;
        Some(format!("drops the retained value of {}.{}", self.tag, lost.name))
    }
}

/// A saved choice is a number. Of two members that shared one, this release asks for one to move.
pub fn renumbered(old: &str, new: &str) -> Vec<String> {
    let (old, new) = (enumerations_in(old), enumerations_in(new));
    let mut changes = Vec::new();
    for (name, was) in &old {
        let Some(now) = new.get(name) else { continue };
        for (member, &number) in was {
            let is_shared = was.values().filter(|&&other| other == number).count() > 1;
            if now.get(member) != Some(&number) && !is_shared {
                changes.push(format!("takes the number {number} from {name}#{member}"));
            }
        }
    }
    changes
}
