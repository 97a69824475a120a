//! What commands print. Results go to standard output and remarks to standard error, in colour
//! only on a terminal.

use std::fmt::Display;
use std::io::{self, Write};

use anstyle::{AnsiColor, Style};
use serde::Serialize;
use tabwriter::TabWriter;

pub const GOOD: Style = AnsiColor::Green.on_default();
pub const DOUBTFUL: Style = AnsiColor::Yellow.on_default();
pub const BAD: Style = AnsiColor::Red.on_default();
pub const BOLD: Style = Style::new().bold();

/// The flag that every reporting command has.
#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    /// Report in JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Prints `value` for a program, or `text` for a person.
    pub fn report(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        if self.json { line(serde_json::to_string(value)?) } else { line(text) }
    }
}

pub fn line(text: impl Display) -> io::Result<()> {
    writeln!(anstream::stdout(), "{text}")
}

/// Asks, and returns whether the answer is yes.
pub fn ask(question: impl Display) -> io::Result<bool> {
    anstream::eprint!("{question} Type yes: ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(matches!(answer.trim().to_lowercase().as_str(), "yes" | "y"))
}

pub fn warning(text: impl Display) {
    anstream::eprintln!("{} {text}", styled(DOUBTFUL.bold(), "warning:"));
}

pub fn error(text: impl Display) {
    anstream::eprintln!("{} {text}", styled(BAD.bold(), "error:"));
}

pub fn styled(style: Style, text: impl Display) -> String {
    format!("{style}{text}{style:#}")
}

/// Aligns rows under a heading. Tabs part the cells of both.
pub fn table(heading: &str, rows: impl IntoIterator<Item = String>) -> String {
    let text = rows.into_iter().fold(styled(BOLD, heading), |text, row| text + "\n" + &row);
    let mut table = TabWriter::new(Vec::new()).ansi(true);
    table.write_all(text.as_bytes()).expect("memory takes any write");
    let aligned = table.into_inner().expect("memory takes any write");
    String::from_utf8_lossy(&aligned).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}
/// "1 line", "60 lines".
pub fn count(number: usize, one: &str, many: &str) -> String {
    format!("{number} {}", if number == 1 { one } else { many })
}
