//! The names that went with the entries set aside. A later mistake that mentions one may only be its echo.

use toml::de::DeValue;

use super::tree::{self, Node};

/// Keys whose value names something that cannot do without the entry: a master needs its follower.
const TIES: [&str; 6] = ["cascade", "master", "select_low", "select_high", "gateway", "partner_of"];

/// Each is a full tag, or the name of a unit, node or device. It may hold ranges.
#[derive(Default)]
pub struct Lost(Vec<String>);

impl Lost {
    /// Adds the names of an entry, or of a list of them, and of all that lies inside.
    pub fn add_all(&mut self, unit: Option<&str>, node: &Node<'_>) {
        match node.get_ref() {
            DeValue::String(name) => self.add(unit, name),
            DeValue::Array(list) => {
                for entry in list.iter() {
                    self.add_all(unit, entry);
                }
            }
            DeValue::Table(table) => {
                if let Some(name) = tree::name_of(node) {
                    self.add(unit, name);
                }
                let has_entries = |it: &Node<'_>| {
                    it.get_ref().get(0).is_some_and(|first| first.get_ref().is_table())
                };
                let inner = table
                    .iter()
                    .filter(|(key, value)| TIES.contains(&&**key.get_ref()) || has_entries(value));
                let unit = unit.or(tree::name_of(node).filter(|_| table.contains_key("gateways")));
                for (_, value) in inner {
                    self.add_all(unit, value);
                }
            }
            _ => {}
        }
    }

    /// Inside a unit, a name with a dash may also be another unit's tag.
    pub fn add(&mut self, unit: Option<&str>, name: &str) {
        self.0.extend(unit.map(|unit| format!("{unit}-{name}")));
        self.0.extend((unit.is_none() || name.contains('-')).then(|| name.to_owned()));
    }

    /// Whether a text, written about this unit, mentions any.
    pub fn is_in(&self, unit: Option<&str>, text: &str) -> bool {
        let (text, unit) = (first_of(text), unit.map(first_of));
        // A step names another unit's phase with a dot, where its tag has a dash.
        let text = format!("{text} {}", text.replace('.', "-"));
        let mut words = text.split(|c: char| !c.is_ascii_alphanumeric() && !"-_".contains(c));
        let is_lost = |word: &str| self.0.iter().any(|lost| begins_with(word, lost));
        words.any(|word| {
            !word.is_empty()
                && (is_lost(word) || unit.iter().any(|unit| is_lost(&format!("{unit}-{word}"))))
        })
    }
}

/// The text with each range cut down to its first number.
fn first_of(text: &str) -> String {
    let mut parts = text.split('{');
    let head = parts.next().unwrap_or_default().to_owned();
    parts.fold(head, |text, part| match part.split_once("..").zip(part.split_once('}')) {
        Some(((first, _), (_, rest))) => text + first + rest,
        None => text + part,
    })
}

/// Whether the word is this name, or a tag below it. A range stands for any number, and case is ignored, as programs do.
fn begins_with(word: &str, name: &str) -> bool {
    let (stem, range) =
        name.split_once('{').map_or((name, None), |(stem, rest)| (stem, Some(rest)));
    let Some((head, rest)) = word.split_at_checked(stem.len()) else { return false };
    head.eq_ignore_ascii_case(stem)
        && match range.map(|it| it.split_once('}').map_or("", |(_, after)| after)) {
            Some(after) => {
                let tail = rest.trim_start_matches(|c: char| c.is_ascii_digit());
                tail.len() < rest.len() && begins_with(tail, after)
            }
            None => rest.is_empty() || rest.starts_with('-'),
        }
}
