//! The file as a tree of tables and lists, each of which knows where it was written.

use std::ops::Range;

use toml::Spanned;
use toml::de::{DeArray, DeTable, DeValue};

pub type Node<'a> = Spanned<DeValue<'a>>;

/// From a table or a list to one of its values.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Key(String),
    Index(usize),
}

/// The way to the innermost key or value that was written at this byte.
pub fn path_to(node: &Node<'_>, offset: usize) -> Option<Vec<Step>> {
    let below = |step: &dyn Fn() -> Step, child| {
        path_to(child, offset).map(|rest| [vec![step()], rest].concat())
    };
    let inner = match node.get_ref() {
        DeValue::Table(table) => table.iter().find_map(|(key, child)| {
            let step = || Step::Key(key.get_ref().to_string());
            below(&step, child).or_else(|| key.span().contains(&offset).then(|| vec![step()]))
        }),
        DeValue::Array(list) => {
            list.iter().enumerate().find_map(|(at, child)| below(&|| Step::Index(at), child))
        }
        _ => None,
    };
    inner.or_else(|| node.span().contains(&offset).then(Vec::new))
}

pub fn get<'a, 'b>(root: &'b Node<'a>, path: &[Step]) -> Option<&'b Node<'a>> {
    path.iter().try_fold(root, |node, step| match step {
        Step::Key(key) => node.get_ref().get(key.as_str()),
        Step::Index(at) => node.get_ref().get(*at),
    })
}

pub fn get_mut<'a, 'b>(root: &'b mut Node<'a>, path: &[Step]) -> Option<&'b mut Node<'a>> {
    path.iter().try_fold(root, |node, step| match (node.get_mut(), step) {
        (DeValue::Table(table), Step::Key(key)) => table.get_mut(key.as_str()),
        (DeValue::Array(list), Step::Index(at)) => list.as_mut().get_mut(*at),
        _ => None,
    })
}

pub fn remove<'a>(root: &mut Node<'a>, path: &[Step]) -> Option<Node<'a>> {
    let (last, parent) = path.split_last()?;
    match (get_mut(root, parent)?.get_mut(), last) {
        (DeValue::Table(table), Step::Key(key)) => table.remove(key.as_str()),
        (DeValue::Array(list), Step::Index(at)) => {
            let mut all: Vec<_> = std::mem::replace(list, DeArray::new()).into_iter().collect();
            let removed = all.remove(*at);
            *list = all.into_iter().collect();
            Some(removed)
        }
        _ => None,
    }
}

/// The text of one of a table's keys.
pub fn text<'b>(node: &'b Node<'_>, key: &str) -> Option<&'b str> {
    node.get_ref().get(key)?.get_ref().as_str()
}

/// What an entry of a list is known by. A channel has a tag, and a motor takes its actuator's name.
pub fn name_of<'b>(entry: &'b Node<'_>) -> Option<&'b str> {
    ["name", "tag", "actuator"].into_iter().find_map(|key| text(entry, key))
}

/// Such as `unit[T1].loops[FIC1].gain`. A value in a list has no name, and is left out.
pub fn spell(root: &Node<'_>, path: &[Step]) -> String {
    let steps = path.iter().enumerate().map(|(at, step)| match step {
        Step::Key(key) => format!(".{key}"),
        Step::Index(_) => match get(root, &path[..=at]).and_then(name_of) {
            Some(name) => format!("[{name}]"),
            None => String::new(),
        },
    });
    steps.collect::<String>().trim_start_matches('.').to_owned()
}

/// Sets a key of a table, as if it had been written at `span`.
pub fn set<'a>(table: &mut Node<'a>, key: &'a str, value: DeValue<'a>, span: Range<usize>) {
    if let DeValue::Table(table) = table.get_mut() {
        table.insert(Spanned::new(span.clone(), key.into()), Spanned::new(span, value));
    }
}

pub fn empty_table<'a>(span: Range<usize>) -> Node<'a> {
    Spanned::new(span, DeValue::Table(DeTable::new()))
}
