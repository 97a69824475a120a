//! CSV, as spreadsheets save it.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};

use super::columns::{CHANNELS, Column, Sheet, TAGS, unguard};

/// What may part cells, each with the mark of decimals that goes with it, if one does.
const DIALECTS: [(u8, Option<char>); 3] = [(b',', Some('.')), (b';', Some(',')), (b'\t', None)];
/// A title and notes may stand above the headings.
const LAST_ROW_OF_HEADINGS: usize = 20;

/// What a spreadsheet saves in place of a value that it could not work out.
const FAILED_FORMULAS: [&str; 7] =
    ["#REF!", "#N/A", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!"];

/// Which entry a row is: its owner, its list and its name.
pub type Identity = [String; 3];

/// A sheet that has been read.
pub struct Rows {
    pub(super) file: String,
    pub(super) sheet: &'static Sheet,
    /// The headings of the columns that mean nothing here, such as an author's remarks.
    pub ignored: Vec<String>,
    decimal_mark: Option<char>,
    pub(super) rows: Vec<Row>,
    pub(super) by_identity: HashMap<Identity, usize>,
    /// Those that keep a row from being used.
    pub(super) mistakes: Vec<String>,
}

pub(super) struct Row {
    /// Of its line in the file.
    pub number: usize,
    pub identity: Identity,
    pub cells: Vec<(Column, String)>,
}

impl Rows {
    /// Its headings tell which sheet it is. Mistakes speak of it as `file`.
    pub fn read(file: &str, text: &str) -> Result<Self> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        for (delimiter, decimal_mark) in DIALECTS {
            let mut records = records(&text, delimiter);
            let found = records.by_ref().take(LAST_ROW_OF_HEADINGS).find_map(|(number, record)| {
                let headings = Vec::from_iter(
                    record.iter().map(|it| it.trim().to_lowercase().replace([' ', '-'], "_")),
                );
                Some((
                    number,
                    [&TAGS, &CHANNELS].into_iter().find(|it| it.is_headed_by(&headings))?,
                    headings,
                ))
            });
            let Some((number, sheet, headings)) = found else { continue };
            let ignored =
                sheet.others_among(&headings).with_context(|| format!("{file}:{number}"))?;
            let records = Vec::from_iter(records);
            let decimal_mark =
                decimal_mark.filter(|&it| !sheet.has_another_mark(it, &headings, &records));
            let (rows, by_identity, mistakes) = Default::default();
            let mut new = Self {
                file: file.into(),
                sheet,
                ignored,
                decimal_mark,
                rows,
                by_identity,
                mistakes,
            };
            for (number, record) in records {
                if let Err(error) = new.add(number, &headings, record) {
                    new.mistakes.push(format!("{file}:{number}: {error}"));
                }
            }
            ensure!(
                new.rows.len() + new.mistakes.len() > 0,
                "{file} has no rows below its headings"
            );
            return Ok(new);
        }
        let [tags, channels] = [&TAGS, &CHANNELS].map(|sheet| sheet.identity.join(", "));
        bail!(
            "{file}: the headings must include {tags}; or else {channels}. Part them with commas, semicolons or tabs"
        )
    }

    fn add(
        &mut self,
        number: usize,
        headings: &[String],
        mut record: csv::StringRecord,
    ) -> Result<()> {
        record.iter().try_for_each(|cell| self.sheet.check_quotes(cell))?;
        record.trim();
        if record.iter().all(str::is_empty) {
            return Ok(());
        }
        let (given, wanted) = (record.len(), headings.len());
        ensure!(
            given == wanted,
            "the row has {given} cells, and there are {wanted} headings; put a cell that has a comma in quotes"
        );
        let stray = record
            .iter()
            .zip(headings)
            .find(|(cell, heading)| heading.is_empty() && !cell.is_empty());
        if let Some((cell, _)) = stray {
            bail!("`{cell}` is in a column with no heading; give it one, or remove it");
        }
        let cell = |heading: &str| Some(&record[headings.iter().position(|it| it == heading)?]);
        let [owner, kind, name] =
            self.sheet.identity.map(|it| unguard(cell(it).unwrap_or_default()));
        if let Some(at) = [owner, kind, name].iter().position(|it| it.is_empty()) {
            bail!("the row has no `{}`; fill it in, or remove the row", self.sheet.identity[at]);
        }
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
        let given =
            self.sheet.columns.iter().filter_map(|&(heading, it)| Some((it, cell(heading)?)));
        let cells = given.map(|(column, cell)| match column.takes_numbers() {
            _ if FAILED_FORMULAS.contains(&cell) => {
                bail!("`{cell}` is a formula that has failed; mend it")
            }
            true => {
                // Most of a device's numbers are whole, and the line's checks never see the zeros of 4.000.
                let is_round = self.sheet.identity == CHANNELS.identity && cell.ends_with('0');
                Ok((column, with_decimal_point(cell, self.decimal_mark.filter(|_| !is_round))?))
            }
            false => Ok((column, cell.into())),
        });
        let cells = cells.collect::<Result<_>>()?;
        self.by_identity.insert(identity.clone(), self.rows.len());
        self.rows.push(Row { number, identity, cells });
        Ok(())
    }
}

impl Sheet {
    pub(super) fn headings(&self) -> impl Iterator<Item = &'static str> {
        self.identity.into_iter().chain(self.columns.iter().map(|it| it.0))
    }

    /// A lone quote opens a cell that runs on to the next, and takes in the rows between.
    fn check_quotes(&self, cell: &str) -> Result<()> {
        let is_a_kind = |it: &str| {
            self.lists.contains(&&*format!("{}s", it.trim_matches([' ', '_', '"']).to_lowercase()))
        };
        let is_a_row = |line: &str| {
            let cells = line.split(DIALECTS.map(|it| char::from(it.0)));
            cells.clone().count() >= self.identity.len() && cells.clone().any(is_a_kind)
        };
        ensure!(
            !cell.lines().skip(1).any(is_a_row),
            "a quote in this row is not closed, so it takes in the rows below; remove it, or write it as \"\"\"\""
        );
        Ok(())
    }

    fn has_another_mark(
        &self,
        mark: char,
        headings: &[String],
        records: &[(usize, csv::StringRecord)],
    ) -> bool {
        let takes_numbers =
            |heading: &str| self.columns.iter().any(|it| it.0 == heading && it.1.takes_numbers());
        let other = if mark == '.' { ',' } else { '.' };
        let mut cells = records.iter().flat_map(|(_, record)| record.iter().zip(headings));
        cells.any(|(cell, heading)| cell.contains(other) && takes_numbers(heading))
    }

    fn is_headed_by(&self, headings: &[String]) -> bool {
        self.identity.iter().all(|own| headings.iter().any(|it| it == own))
    }

    /// One that is nearly a heading that is missing is taken for a slip.
    fn others_among(&self, headings: &[String]) -> Result<Vec<String>> {
        let mut others = Vec::new();
        for (at, heading) in headings.iter().enumerate().filter(|it| !it.1.is_empty()) {
            self.check_quotes(heading)?;
            if self.headings().any(|it| it == heading) {
                ensure!(
                    !headings[..at].contains(heading),
                    "two columns are `{heading}`; remove one"
                );
                continue;
            }
            let mut near = self.headings().filter(|it| strsim::levenshtein(it, heading) <= 2);
            if let Some(meant) = near.find(|own| !headings.iter().any(|it| it == own)) {
                bail!("unknown heading `{heading}`; write `{meant}`, or a heading less like it");
            }
            others.push(heading.clone());
        }
        Ok(others)
    }
}

/// Each with the number of the line that it begins on.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, csv::StringRecord)> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder.from_reader(text.as_bytes()).into_records().map(|record| {
        let record = record.expect("any text can be read as rows of any length");
        // The reader's position lies before any empty lines that it has skipped.
        let at = record.position().expect("a record that was read has one");
        let skipped =
            text.as_bytes()[at.byte() as usize..].iter().take_while(|&&it| it == b'\n').count();
        (at.line() as usize + skipped, record)
    })
}

/// `27.648` and `27,648` may each have decimals or thousands, so they are taken only with the sheet's own mark.
fn with_decimal_point(cell: &str, decimal_mark: Option<char>) -> Result<String> {
    let digits = cell.replace(',', ".");
    if digits.parse::<f64>().is_err() {
        return Ok(cell.into());
    }
    let Some((whole, rest)) = digits.split_once('.') else {
        return Ok(cell.into());
    };
    let may_be_thousands = rest.len() == 3
        && whole.parse::<i16>().is_ok_and(|it| (1..1000).contains(&it.unsigned_abs()));
    ensure!(
        !may_be_thousands || decimal_mark.is_some_and(|it| cell.contains(it)),
        "`{cell}` can be read in two ways; write {whole}{rest} or {cell}0"
    );
    Ok(digits)
}
