//! The variables whose values are saved, in a source that need not compile.

use super::{Class, Tree, TypeName, UnitKind, parse};
use crate::source::Mistakes;

/// An input of a program, or a retained variable.
#[derive(Debug, PartialEq, Eq)]
pub struct Declared {
    /// In capitals.
    pub name: String,
    /// That of its type or its elements' type, in capitals. It is empty if that has none.
    pub type_name: String,
    /// Whether it is a program's input.
    pub is_input: bool,
    /// Whether it is `RETAIN` or `PERSISTENT`.
    pub is_retained: bool,
}

/// All of those.
pub fn declared_in(text: &str) -> Vec<Declared> {
    let mut tree = Tree::default();
    parse(0, text, &mut tree, &mut Mistakes::default());
    let in_units = tree
        .units
        .iter()
        .flat_map(|unit| unit.variables.iter().map(|it| (it, unit.kind == UnitKind::Program)));
    let mut all = Vec::new();
    for (declaration, is_a_programs) in in_units.chain(tree.globals.iter().map(|it| (it, false))) {
        let is_input = is_a_programs && declaration.class == Class::Input;
        let is_retained = declaration.is_retained == Some(true);
        for name in declaration.names.iter().filter(|_| is_input || is_retained) {
            let type_name = declaration.ty.as_ref().map(name_of).unwrap_or_default();
            all.push(Declared { name: name.key(), type_name, is_input, is_retained });
        }
    }
    all
}

fn name_of(ty: &TypeName<'_>) -> String {
    match ty {
        TypeName::Named(name) => name.key(),
        TypeName::Array(_, _, element) => name_of(element),
        _ => String::new(),
    }
}
