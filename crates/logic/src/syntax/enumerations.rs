//! The numbers of enumerations' members, in a source that need not compile.

use std::collections::BTreeMap;

use super::{Expression, Form, Literal, Tree, TypeName, parse};
use crate::source::Mistakes;

/// By the names of each enumeration and member, in capitals. One that has no name goes by its variable's.
/// A number that takes arithmetic is left out.
pub fn enumerations_in(text: &str) -> BTreeMap<String, BTreeMap<String, i128>> {
    let mut tree = Tree::default();
    parse(0, text, &mut tree, &mut Mistakes::default());
    let mut all = BTreeMap::new();
    for declaration in tree.types.iter().chain(tree.units.iter().flat_map(|it| &it.variables)) {
        let Ok(TypeName::Enumeration(members, _)) = &declaration.ty else { continue };
        let (mut numbers, mut next) = (BTreeMap::new(), Some(0));
        for (name, given) in members {
            let number = given.as_ref().map_or(next, plain_number);
            numbers.extend(number.map(|number| (name.key(), number)));
            next = number.map(|number| number + 1);
        }
        all.insert(declaration.names[0].key(), numbers);
    }
    all
}

fn plain_number(expression: &Expression<'_>) -> Option<i128> {
    match &expression.form {
        &Form::Literal(Literal::Whole(whole)) => Some(whole.into()),
        Form::Negate(inner) => plain_number(inner).map(|number| -number),
        _ => None,
    }
}
