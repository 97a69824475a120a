//! A line's tags and I/O channels, to and from a spreadsheet.
//!
//! An import edits the file in place, and touches only the values that differ. So comments, the order of
//! things and the keys that have no column all stay.

mod columns;
mod lists;
mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use baton_model::{ConfigError, Diagnostic, Line};
use serde::Serialize;
use toml_edit::{Array, DocumentMut, InlineTable, Item, TableLike};

use self::columns::guard;
pub use self::columns::{CHANNELS, Sheet, TAGS};
use self::rows::Row;
pub use self::rows::Rows;

/// Without it, some spreadsheets do not take a file for UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// What an import makes of a file. Entries are named as in `T1: sensor FT1`.
#[derive(Debug, Default, Serialize)]
pub struct Import {
    /// The new file, which passes the line's checks.
    #[serde(skip)]
    pub text: String,
    /// The entries that are new.
    pub added: Vec<String>,
    /// Those with other values.
    pub changed: Vec<String>,
    /// Those that were in no row, and are gone.
    pub removed: Vec<String>,
    /// How many were in no row, and have stayed.
    pub kept: usize,
}

/// One of the sheets of a line's file, as CSV.
pub fn export(text: &str, sheet: &Sheet) -> Result<String> {
    let (file, mut csv) = (parse(text)?, row(sheet.headings().map(String::from).collect())?);
    for owner in sheet.owners.iter().flat_map(|&key| lists::entries(file.get(key))) {
        for &list in sheet.lists {
            for entry in lists::entries(owner.get(list)) {
                let name = text_of(entry, sheet.identity[2]);
                let identity =
                    [text_of(owner, "name"), list.trim_end_matches('s'), name].map(guard);
                let cells = sheet.columns.iter().map(|(_, column)| column.cell(entry));
                csv += &row(identity.into_iter().chain(cells).collect())?;
            }
        }
    }
    Ok(if csv.is_ascii() { csv } else { format!("{BYTE_ORDER_MARK}{csv}") })
}

/// Some spreadsheets part cells at semicolons and tabs too, and what follows one could be a formula.
fn row(cells: Vec<String>) -> Result<String> {
    let could_split = cells.iter().any(|it| it.contains([';', '\t']));
    let style = if could_split { csv::QuoteStyle::NonNumeric } else { csv::QuoteStyle::Necessary };
    let mut writer = csv::WriterBuilder::new().quote_style(style).from_writer(Vec::new());
    writer.write_record(cells)?;
    Ok(String::from_utf8(writer.into_inner()?)?)
}

/// Puts sheets into the `text` of the file at `path`. With `removes`, what is in none of their rows goes.
pub fn import(path: &Path, text: &str, sheets: &[Rows], removes: bool) -> Result<Import> {
    let kinds: BTreeSet<_> = sheets.iter().map(|it| it.sheet.identity).collect();
    ensure!(kinds.len() == sheets.len(), "give one sheet of tags and one of channels at most");
    let (mut file, mut import, mut mistakes) = (parse(text)?, Import::default(), Vec::new());
    for rows in sheets {
        mistakes.extend_from_slice(&rows.mistakes);
        mistakes.extend(Merge { rows, removes, import: &mut import }.run(&mut file));
    }
    import.text = file.to_string();
    if text.contains("\r\n") {
        import.text = import.text.replace("\r\n", "\n").replace('\n', "\r\n");
    }
    match Line::parse_at(path, &import.text) {
        Ok(_) => {}
        // Rows that could not be used would only show up again here, as what is missing.
        Err(_) if !mistakes.is_empty() => {}
        Err(ConfigError::Invalid { mistakes: found, .. }) => {
            mistakes.extend(found.iter().map(|it| blame(it, sheets)));
        }
        Err(error) => return Err(error.into()),
    }
    if !mistakes.is_empty() {
        bail!("{}\n{} is unchanged", mistakes.join("\n"), path.display());
    }
    Ok(import)
}

fn parse(text: &str) -> Result<DocumentMut> {
    let file: DocumentMut =
        text.parse().ok().context("the line's file is not TOML; `baton check` says where")?;
    ensure!(file.contains_key("unit"), "the file has no [[unit]]; name one line's own file");
    Ok(file)
}

fn text_of<'a>(table: &'a dyn TableLike, key: &str) -> &'a str {
    table.get(key).and_then(Item::as_str).unwrap_or_default()
}

/// Puts a mistake at the row that made it, if one did. Its line is of a text that nobody has seen.
fn blame(mistake: &Diagnostic, sheets: &[Rows]) -> String {
    let (Diagnostic { file, key, .. }, message) = (mistake, mistake.message());
    let mut names = key.split(['[', ']']);
    let identity =
        [1, 0, 0].map(|skip| names.nth(skip).unwrap_or_default().trim_matches('.').to_owned());
    let row =
        sheets.iter().find_map(|it| Some((&it.file, &it.rows[*it.by_identity.get(&identity)?])));
    match row {
        Some((sheet, row)) => format!("{sheet}:{}: {key}: {message}", row.number),
        None if key.is_empty() => mistake.to_string(),
        None => format!("{file}: {key}: {message}"),
    }
}

struct Merge<'a> {
    rows: &'a Rows,
    removes: bool,
    import: &'a mut Import,
}

impl Merge<'_> {
    /// Returns the mistakes.
    fn run(mut self, file: &mut DocumentMut) -> Vec<String> {
        let Rows { sheet, rows, file: shown, .. } = self.rows;
        let lists = file.iter_mut().filter(|(key, _)| sheet.owners.contains(&key.get()));
        let mut owners: Vec<_> = lists.flat_map(|(_, it)| lists::entries_mut(Some(it))).collect();
        let mut used = BTreeSet::new();
        for owner in &mut owners {
            let name = text_of(*owner, "name").to_owned();
            for &key in sheet.lists {
                used.extend(
                    owner
                        .get_mut(key)
                        .map(|list| self.update(&name, key, list))
                        .into_iter()
                        .flatten(),
                );
            }
        }
        let mut mistakes = Vec::new();
        for row in rows.iter().filter(|row| !used.contains(&row.number)) {
            let (name, what) = (&row.identity[0], sheet.identity[0]);
            match owners.iter_mut().find(|owner| text_of(**owner, "name") == name) {
                Some(owner) => self.add(*owner, row),
                None => mistakes.push(format!(
                    "{shown}:{}: the line's file has no {what} `{name}`; add it there first",
                    row.number
                )),
            }
        }
        mistakes
    }

    /// Returns the numbers of the rows that it has used.
    fn update(&mut self, owner: &str, key: &str, list: &mut Item) -> Vec<usize> {
        let (mut used, mut reshaped, mut gone) = (Vec::new(), Vec::new(), Vec::new());
        for (at, entry) in lists::entries_mut(Some(list)).into_iter().enumerate() {
            let identity =
                [owner, key, text_of(entry, self.rows.sheet.identity[2])].map(String::from);
            match self.rows.by_identity.get(&identity).map(|&at| &self.rows.rows[at]) {
                Some(row) => {
                    used.push(row.number);
                    if row.fill(entry) {
                        reshaped.push(at);
                        self.import.changed.push(spell(&identity));
                    }
                }
                None if self.removes => {
                    gone.push(at);
                    self.import.removed.push(spell(&identity));
                }
                None => self.import.kept += 1,
            }
        }
        for at in reshaped {
            lists::tidy(list, at);
        }
        for at in gone.into_iter().rev() {
            lists::remove(list, at);
        }
        used
    }

    fn add(&mut self, owner: &mut dyn TableLike, row: &Row) {
        let [_, key, name] = &row.identity;
        let mut entry = InlineTable::from_iter([(self.rows.sheet.identity[2], name)]);
        row.fill(&mut entry);
        lists::push(owner.entry(key).or_insert(Array::new().into()), entry);
        self.import.added.push(spell(&row.identity));
    }
}

impl Row {
    /// Returns whether anything changed.
    fn fill(&self, entry: &mut dyn TableLike) -> bool {
        self.cells.iter().filter(|(column, cell)| column.set(entry, cell)).count() > 0
    }
}

fn spell([owner, list, name]: &rows::Identity) -> String {
    format!("{owner}: {} {name}", list.trim_end_matches('s'))
}
