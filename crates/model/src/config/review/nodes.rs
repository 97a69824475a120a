//! Stand-ins for nodes. Every unit needs its gateway, so a faulty node is replaced, and not just set aside.

use std::ops::Range;

use toml::de::{DeArray, DeValue};

use super::tree::{self, Node, Step};

/// A span that holds no byte, so that no mistake is ever found in what is put there.
const NOWHERE: Range<usize> = usize::MAX..usize::MAX;
const LEAST: [(&str, usize); 3] = [("copy", 3), ("gateway", 1), ("unit", 0)];

pub fn is_node(path: &[Step]) -> bool {
    matches!(path, [Step::Key(list), Step::Index(_)] if list == "copy" || list == "gateway")
}

/// A node with nothing wrong, unless it is its name. No two have the same `number`.
pub fn stand_in<'a>(name: Option<&str>, number: usize, span: Range<usize>) -> Node<'a> {
    let mut node = tree::empty_table(span.clone());
    let name = name.map_or_else(|| format!("stand-in-{number}"), str::to_owned);
    tree::set(&mut node, "name", DeValue::String(name.into()), span);
    let address = DeValue::String(format!("2001:db8::{number:x}").into());
    tree::set(&mut node, "address", address, NOWHERE);
    node
}

/// Gives the line as many nodes as it must have.
pub fn fill<'a>(root: &mut Node<'a>, numbers: &mut impl Iterator<Item = usize>) {
    for (key, least) in LEAST {
        let given = root.get_ref().get(key).map(|it| it.get_ref().as_array());
        let Some(count) = given.map_or(Some(0), |list| list.map(|it| it.len())) else { continue };
        if given.is_none() {
            tree::set(root, key, DeValue::Array(DeArray::new()), NOWHERE);
        }
        if let Some(DeValue::Array(list)) = list_mut(root, key) {
            let missing = numbers.take(least.saturating_sub(count));
            missing.for_each(|number| list.push(stand_in(None, number, NOWHERE)));
        }
    }
}

/// Lets every gateway do without devices, since what showed that it simulates may have been set aside.
pub fn excuse_gateways(root: &mut Node<'_>) {
    let Some(DeValue::Array(list)) = list_mut(root, "gateway") else { return };
    for gateway in list.as_mut().iter_mut().filter(|it| it.get_ref().get("simulate").is_none()) {
        tree::set(gateway, "simulate", DeValue::Boolean(true), NOWHERE);
    }
}

fn list_mut<'a, 'b>(root: &'b mut Node<'a>, key: &str) -> Option<&'b mut DeValue<'a>> {
    tree::get_mut(root, &[Step::Key(key.into())]).map(Node::get_mut)
}
