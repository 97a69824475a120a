//! The two sheets, and how a cell stands for a key.

use toml_edit::{Array, TableLike, Value};

/// One row for each entry of some lists of the file.
pub struct Sheet {
    /// The headings that tell which entry a row is: its owner, its list and its name. The last is also a key.
    pub(super) identity: [&'static str; 3],
    /// The lists of the file whose tables own entries.
    pub(super) owners: &'static [&'static str],
    /// An owner's lists. A cell names one in the singular.
    pub(super) lists: &'static [&'static str],
    /// Each with its heading.
    pub(super) columns: &'static [(&'static str, Column)],
}

/// Points, sensors and actuators.
pub const TAGS: Sheet = Sheet {
    identity: ["equipment", "kind", "name"],
    owners: &["unit"],
    lists: &["points", "sensors", "actuators"],
    columns: &[
        ("description", Column::Text("description")),
        ("unit", Column::Text("unit")),
        ("low", Column::End("span", 0)),
        ("high", Column::End("span", 1)),
        ("initial", Column::Plain("initial")),
        ("safe", Column::Plain("safe")),
        ("rest", Column::Plain("rest")),
        ("actions", Column::Plain("actions")),
        ("follows", Column::Text("follows")),
    ],
};

/// The inputs and outputs of devices.
pub const CHANNELS: Sheet = Sheet {
    identity: ["device", "direction", "tag"],
    owners: &["modbus"],
    lists: &["inputs", "outputs"],
    columns: &[
        ("table", Column::Word("table")),
        ("address", Column::Plain("address")),
        ("format", Column::Word("format")),
        ("bit", Column::Plain("bit")),
        ("word_order", Column::Word("word_order")),
        ("raw_low", Column::End("raw", 0)),
        ("raw_high", Column::End("raw", 1)),
    ],
};

/// Each has its key.
#[derive(Clone, Copy)]
pub(super) enum Column {
    Text(&'static str),
    /// A number, `true`, `false` or a word. The line's checks say whether it is the right one.
    Plain(&'static str),
    /// One number of a pair.
    End(&'static str, usize),
    /// One of the file's own words, which a spreadsheet may have given a capital.
    Word(&'static str),
}

/// A spreadsheet takes a cell that begins with one of these for a formula, unless an apostrophe comes first.
const FORMULA_SIGNS: [char; 7] = ['\t', '\r', '=', '+', '-', '@', '\''];

pub(super) fn guard(text: &str) -> String {
    if needs_a_guard(text) { format!("'{text}") } else { text.into() }
}

pub(super) fn unguard(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|rest| needs_a_guard(rest)).unwrap_or(cell)
}

fn needs_a_guard(text: &str) -> bool {
    text.starts_with(FORMULA_SIGNS) || text.trim_start().starts_with(FORMULA_SIGNS)
}

impl Column {
    /// What an entry has in this column. It is empty for a key that is left out.
    pub fn cell(self, entry: &dyn TableLike) -> String {
        let value = entry.get(self.key()).and_then(|item| item.as_value());
        let list = value.and_then(Value::as_array).into_iter().flatten();
        match self {
            Self::Text(_) | Self::Word(_) | Self::Plain(_) => value.map(spell).unwrap_or_default(),
            Self::End(_, at) => list.map(spell).nth(at).unwrap_or_default(),
        }
    }

    /// Gives an entry this cell, and returns whether that changed it. What is the same keeps its spelling.
    pub fn set(self, entry: &mut dyn TableLike, cell: &str) -> bool {
        let text = unguard(cell);
        let value = match self {
            Self::Plain(_) | Self::End(..) => plain(text),
            Self::Text(_) => text.into(),
            Self::Word(_) => text.to_lowercase().into(),
        };
        if spell(&value) == self.cell(entry).trim() {
            return false;
        }
        let new = match self {
            Self::End(key, at) => with_end(entry.get(key).and_then(|it| it.as_array()), at, value),
            _ if text.is_empty() => None,
            _ => Some(value),
        };
        match (new, entry.get_mut(self.key()).and_then(|it| it.as_value_mut())) {
            // A comment after a value belongs to that value.
            (Some(mut new), Some(old)) => {
                *new.decor_mut() = old.decor().clone();
                *old = new;
            }
            (Some(new), None) => drop(entry.insert(self.key(), new.into())),
            (None, _) => drop(entry.remove(self.key())),
        }
        true
    }

    pub fn takes_numbers(self) -> bool {
        matches!(self, Self::Plain(_) | Self::End(..))
    }

    fn key(self) -> &'static str {
        let (Self::Text(key) | Self::Plain(key) | Self::End(key, _) | Self::Word(key)) = self;
        key
    }
}

fn spell(value: &Value) -> String {
    match value {
        Value::String(text) => guard(text.value()),
        Value::Integer(number) => number.value().to_string(),
        Value::Float(number) => number.value().to_string(),
        other => other.clone().decorated("", "").to_string(),
    }
}

/// A column's format may give `7.00` or `1.4E+03` for an address.
fn plain(cell: &str) -> Value {
    let cell = cell.to_lowercase();
    let shortest =
        |it: f64| if f64::from(it as i32) == it { Value::from(it as i64) } else { it.into() };
    let number = cell.parse::<i64>().map(Value::from).or(cell.parse().map(shortest));
    number.or(cell.parse::<bool>().map(Value::from)).unwrap_or(cell.into())
}

/// An end that is missing is an empty text, which the line's checks refuse.
fn with_end(pair: Option<&Array>, at: usize, value: Value) -> Option<Value> {
    let mut pair = pair.filter(|it| it.len() == 2).cloned().unwrap_or(Array::from_iter(["", ""]));
    pair.replace(at, value);
    let has_any = pair.iter().any(|end| end.as_str() != Some(""));
    has_any.then(|| pair.into())
}
