//! Tables for spreadsheets, as CSV.

/// A cell of words. A spreadsheet would run one that begins like a formula, so that gets an apostrophe.
pub fn text(words: &str) -> String {
    let is_formula =
        words.starts_with(['\t', '\r']) || words.trim_start().starts_with(['=', '+', '-', '@']);
    format!("{}{words}", if is_formula { "'" } else { "" })
}

/// The rows, with no line break after the last. Words are quoted, since some spreadsheets split at a semicolon.
pub fn csv(
    heading: impl IntoIterator<Item = impl AsRef<[u8]>>,
    rows: impl IntoIterator<Item = impl IntoIterator<Item = String>>,
) -> anyhow::Result<String> {
    let mut table =
        csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).from_writer(Vec::new());
    table.write_record(heading)?;
    rows.into_iter().try_for_each(|row| table.write_record(row))?;
    Ok(String::from_utf8(table.into_inner()?)?.trim_end().into())
}
