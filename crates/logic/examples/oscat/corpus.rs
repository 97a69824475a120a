//! Splits the library into units, without the compiler's help, so that it cannot choose its own test.

use std::collections::BTreeSet;

pub struct Unit {
    pub name: String,
    /// It has one, or uses a unit that has.
    pub needs_pointers: bool,
    is_function: bool,
    /// Without comments, in upper case.
    text: String,
}

pub fn units(library: &str) -> Vec<Unit> {
    let bare = without_comments(library).to_ascii_uppercase();
    let mut units: Vec<_> = bare.split("END_FUNCTION").filter_map(Unit::of).collect();
    loop {
        let unsafe_ones: BTreeSet<_> =
            units.iter().filter(|it| it.needs_pointers).map(|it| it.name.clone()).collect();
        let is_new = |unit: &&mut Unit| {
            !unit.needs_pointers && unit.uses().any(|it| unsafe_ones.contains(it))
        };
        if units.iter_mut().filter(is_new).map(|unit| unit.needs_pointers = true).count() == 0 {
            return units;
        }
    }
}

impl Unit {
    fn of(text: &str) -> Option<Self> {
        let text = &text[text.find("FUNCTION")?..];
        let (keyword, name) = (words(text).next()?, words(text).nth(1)?);
        Some(Self {
            name: name.into(),
            needs_pointers: text.contains('^')
                || words(text).any(|it| ["REF_TO", "REF"].contains(&it)),
            is_function: keyword == "FUNCTION",
            text: text.into(),
        })
    }

    /// The names that it calls, or gives as types.
    fn uses(&self) -> impl Iterator<Item = &str> {
        let called = self.text.split('(').filter_map(|before| words(before).next_back());
        called.chain(
            self.text
                .split(':')
                .filter(|it| !it.starts_with('='))
                .filter_map(|it| words(it).next()),
        )
    }

    /// A program that declares the unit's parameters as its own variables, and passes them all.
    pub fn caller(&self) -> String {
        let blocks = self.text.split("END_VAR").filter_map(|block| {
            Some(block.split_once("VAR_INPUT").or_else(|| block.split_once("VAR_IN_OUT"))?.1)
        });
        let (mut variables, mut arguments) = (String::new(), Vec::new());
        for (names, ty) in
            blocks.flat_map(|block| block.split(';')).filter_map(|it| it.split_once(':'))
        {
            for name in words(names) {
                variables += &format!("My_{name} : {ty};\n");
                arguments.push(format!("{name} := My_{name}"));
            }
        }
        let (name, arguments) = (&self.name, arguments.join(", "));
        let (instance, callee) = if self.is_function {
            (String::new(), &**name)
        } else {
            (format!("It : {name};"), "It")
        };
        format!(
            "PROGRAM Caller VAR {variables} {instance} END_VAR {callee}({arguments}); END_PROGRAM"
        )
    }
}

fn words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

fn without_comments(text: &str) -> String {
    let (mut bare, mut depth) = (String::new(), 0);
    for (position, opened) in text.split("(*").enumerate() {
        depth += usize::from(position > 0);
        for (position, part) in opened.split("*)").enumerate() {
            depth = depth.saturating_sub((position > 0).into());
            bare += if depth == 0 { part } else { "" };
        }
    }
    bare
}
