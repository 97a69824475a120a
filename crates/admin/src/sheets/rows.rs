//! CSV, as spreadsheets save it.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};

use super::columns::{CHANNELS, Column, Sheet, TAGS, unguard};

/// Without it, some spreadsheets do not take a file for UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Which entry a row is: its owner, its list and its name.
pub type Identity = [String; 3];

/// A sheet that has been read.
pub struct Rows {
    pub(super) file: String,
    pub(super) sheet: &'static Sheet,
    pub(super) has_decimal_commas: bool,
    pub(super) rows: Vec<Row>,
    pub(super) by_identity: HashMap<Identity, usize>,
    /// Those that keep a row from being used.
    pub(super) mistakes: Vec<String>,
}

pub(super) struct Row {
    /// As the spreadsheet counts.
    pub number: usize,
    pub identity: Identity,
    pub cells: Vec<(Column, String)>,
}

impl Rows {
    /// Its headings tell which sheet it is. Mistakes speak of it as `file`.
    pub fn read(file: &str, bytes: &[u8]) -> Result<Self> {
        let text = str::from_utf8(bytes).ok();
        let text = text.with_context(|| format!("{file} is not UTF-8; save it as CSV UTF-8"))?;
        // Where a comma marks decimals, a semicolon parts cells.
        let has_decimal_commas = text.lines().next().is_some_and(|first| first.contains(';'));
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(if has_decimal_commas { b';' } else { b',' })
            .trim(csv::Trim::All)
            .flexible(true)
            .from_reader(text.trim_start_matches(BYTE_ORDER_MARK).as_bytes());
        let headings: Vec<_> = reader.headers()?.iter().map(str::to_lowercase).collect();
        let sheet = sheet_of(&headings).with_context(|| format!("{file}:1"))?;
        let (rows, by_identity, mistakes) = Default::default();
        let mut new =
            Self { file: file.into(), sheet, has_decimal_commas, rows, by_identity, mistakes };
        for (number, record) in (2..).zip(reader.records()) {
            if let Err(error) = new.add(number, &headings, &record?) {
                new.mistakes.push(format!("{file}:{number}: {error}"));
            }
        }
        Ok(new)
    }

    fn add(
        &mut self,
        number: usize,
        headings: &[String],
        record: &csv::StringRecord,
    ) -> Result<()> {
        if record.iter().all(str::is_empty) {
            return Ok(());
        }
        let (given, wanted) = (record.len(), headings.len());
        ensure!(
            given == wanted,
            "the row has {given} cells, and there are {wanted} headings; put a cell that has a comma in quotes"
        );
        let cell = |heading: &str| Some(&record[headings.iter().position(|it| it == heading)?]);
        let [owner, kind, name] =
            self.sheet.identity.map(|it| unguard(cell(it).unwrap_or_default()));
        let list = format!("{}s", kind.to_lowercase());
        if !self.sheet.lists.contains(&&*list) {
            let kinds: Vec<_> =
                self.sheet.lists.iter().map(|it| it.trim_end_matches('s')).collect();
            bail!("`{kind}` is no {}; write one of {}", self.sheet.identity[1], kinds.join(", "));
        }
        let identity = [owner.into(), list, name.into()];
        if let Some(&other) = self.by_identity.get(&identity) {
            bail!("row {} is `{name}` too; remove one", self.rows[other].number);
        }
        let cells = self
            .sheet
            .columns
            .iter()
            .filter_map(|&(heading, it)| Some((it, cell(heading)?.into())));
        self.by_identity.insert(identity.clone(), self.rows.len());
        self.rows.push(Row { number, identity, cells: cells.collect() });
        Ok(())
    }
}

impl Sheet {
    pub(super) fn headings(&self) -> impl Iterator<Item = &'static str> {
        self.identity.into_iter().chain(self.columns.iter().map(|it| it.0))
    }
}

fn sheet_of(headings: &[String]) -> Result<&'static Sheet> {
    let has = |heading: &&str| headings.iter().any(|it| it == heading);
    let sheet = [&TAGS, &CHANNELS].into_iter().find(|sheet| sheet.identity.iter().all(has));
    let [tags, channels] = [&TAGS, &CHANNELS].map(|sheet| sheet.identity.join(", "));
    let sheet =
        sheet.with_context(|| format!("the headings must include {tags}; or else {channels}"))?;
    for (at, heading) in headings.iter().enumerate() {
        let known = sheet.headings().collect::<Vec<_>>();
        ensure!(
            known.contains(&&**heading),
            "unknown heading `{heading}`; write one of {}",
            known.join(", ")
        );
        ensure!(!headings[..at].contains(heading), "two columns are `{heading}`; remove one");
    }
    Ok(sheet)
}
