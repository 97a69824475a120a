//! A line's file as a flat list of what it declares, for comparing with another.
//!
//! It knows only how the file nests. So it needs no change when a table gains a key, and can miss none.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use toml::{Spanned, Table, Value};

use super::names::Pattern;

/// By kind and tag, such as `loop` and `R07-FIC101`: the text of each key's value.
pub type Entries = BTreeMap<(String, String), Rc<BTreeMap<String, String>>>;

/// The keys that can name an entry, in the order in which they are looked for.
const NAMING: [&str; 3] = ["name", "tag", "actuator"];

/// A table of the file, which may name a whole family: its kind, what goes before its names, its name and its keys.
type Listed = (String, String, String, Rc<BTreeMap<String, String>>);

/// What a file that has been checked declares, with every family spelled out.
pub fn entries(text: &str) -> Entries {
    spelled(listed(text).iter())
}

/// The same for two files, without the tables that both have. A small edit thus spells out next to nothing.
pub fn differing_entries(texts: [&str; 2]) -> [Entries; 2] {
    let [old, new] = texts.map(listed);
    [(&old, &new), (&new, &old)].map(|(ours, theirs)| {
        let theirs = BTreeSet::from_iter(theirs);
        spelled(ours.iter().filter(|it| !theirs.contains(it)))
    })
}

fn spelled<'a>(all: impl Iterator<Item = &'a Listed>) -> Entries {
    let mut entries = Entries::new();
    for (kind, prefix, name, keys) in all {
        for name in members(name) {
            entries.insert((kind.clone(), format!("{prefix}{name}")), keys.clone());
        }
    }
    entries
}

fn listed(text: &str) -> Vec<Listed> {
    let (mut file, mut entries) = (text.parse::<Table>().unwrap_or_default(), Vec::new());
    for mut unit in file.remove("unit").and_then(|it| tables(&it)).unwrap_or_default() {
        let gateways =
            unit.remove("gateways").and_then(|it| it.as_array().cloned()).unwrap_or_default();
        for (name, gateway) in
            members(&take_name(&mut unit)).into_iter().zip(gateways.iter().cycle())
        {
            let mut own = unit.clone();
            for (kind, mut part) in take_parts(&mut own) {
                part.insert("gateway".into(), gateway.clone());
                add(&mut entries, &kind, &format!("{name}-"), part);
            }
            entries.push(("unit".into(), String::new(), name, keys(own)));
        }
    }
    for (kind, mut node) in take_parts(&mut file) {
        let prefix = format!("{}/", members(&take_name(&mut node.clone())).concat());
        for (kind, channel) in take_parts(&mut node) {
            add(&mut entries, &kind, &prefix, channel);
        }
        add(&mut entries, &kind, "", node);
    }
    add(&mut entries, "line", "", file);
    entries
}

fn add(entries: &mut Vec<Listed>, kind: &str, prefix: &str, mut table: Table) {
    entries.push((kind.into(), prefix.into(), take_name(&mut table), keys(table)));
}

/// The tables in a table's lists, each with its kind.
fn take_parts(table: &mut Table) -> Vec<(String, Table)> {
    let mut parts = Vec::new();
    table.retain(|key, value| {
        let kind = if key == "modbus" { "device" } else { key.trim_end_matches('s') };
        tables(value)
            .map(|all| parts.extend(all.into_iter().map(|it| (kind.to_owned(), it))))
            .is_none()
    });
    parts
}

fn tables(value: &Value) -> Option<Vec<Table>> {
    value.as_array()?.iter().map(|it| it.as_table().cloned()).collect()
}

fn take_name(table: &mut Table) -> String {
    let name = NAMING.iter().find_map(|&key| table.remove(key));
    name.as_ref().and_then(Value::as_str).unwrap_or_default().to_owned()
}

fn members(name: &str) -> Vec<String> {
    let name = Spanned::new(0..0, name.to_owned());
    Pattern::parse(&name).map_or_else(|_| vec![name.to_string()], |it| it.names().collect())
}

/// A table within it gives dotted keys.
fn keys(table: Table) -> Rc<BTreeMap<String, String>> {
    let each = table.into_iter().flat_map(|(key, value)| match value {
        Value::Table(inner) if !inner.is_empty() => {
            inner.iter().map(|(part, value)| (format!("{key}.{part}"), text(value))).collect()
        }
        _ => vec![(key, text(&value))],
    });
    Rc::new(each.collect())
}

/// 40 and 40.0 are one number.
fn text(value: &Value) -> String {
    match value {
        Value::Float(number) => number.to_string(),
        Value::Array(all) => format!("[{}]", Vec::from_iter(all.iter().map(text)).join(", ")),
        Value::Table(all) => {
            let each = all.iter().map(|(key, value)| format!(" {key} = {}", text(value)));
            format!("{{{} }}", Vec::from_iter(each).join(","))
        }
        other => other.to_string(),
    }
}
