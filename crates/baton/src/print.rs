//! What commands print. Results go to standard output and remarks to standard error, in colour
//! only on a terminal. A remark that cannot be written is dropped.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use anstyle::{AnsiColor, Style};
use baton_os::output::last_words;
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
        self.offer(value, text).map(drop)
    }

    /// The same, and says whether anybody still reads.
    pub fn offer(self, value: &impl Serialize, text: impl Display) -> io::Result<bool> {
        if self.json { offer(serde_json::to_string(value)?) } else { offer(text) }
    }
}

pub fn line(text: impl Display) -> io::Result<()> {
    offer(text).map(drop)
}

/// A reader that has seen enough, `head` for example, is no error: the command goes on to its own verdict.
fn offer(text: impl Display) -> io::Result<bool> {
    match writeln!(anstream::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        written => written.map(|()| true),
    }
}

/// Asks, unless the flag has said `yes`. Any other answer is an error that begins with `otherwise`.
pub fn confirm(yes: bool, question: &str, otherwise: &str) -> anyhow::Result<()> {
    if !yes {
        write!(anstream::stderr(), "{question} Type yes: ")?;
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        let agreed = matches!(answer.trim().to_lowercase().as_str(), "yes" | "y");
        anyhow::ensure!(agreed, "{otherwise}: answer yes, or give --yes");
    }
    Ok(())
}

pub fn remark(text: impl Display) {
    drop(writeln!(anstream::stderr(), "{text}"));
}

pub fn warning(text: impl Display) {
    remark(as_warning(text));
}

pub fn error(text: impl Display) {
    remark(as_error(text));
}

/// The error with which we exit. A node has taken SIGTERM over, so it must not wait here for ever.
pub fn last_error(text: impl Display) {
    last_words(anstream::stderr, &as_error(text));
}

pub fn as_warning(text: impl Display) -> String {
    format!("{} {text}", styled(DOUBTFUL.bold(), "warning:"))
}

fn as_error(text: impl Display) -> String {
    format!("{} {text}", styled(BAD.bold(), "error:"))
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

/// A time since 1970, in UTC. One whose year has over four digits is shown as the last that has not.
pub fn time(unix_ms: u64) -> String {
    let since = Duration::from_millis(unix_ms.min(253_402_300_799_000));
    humantime::format_rfc3339_millis(UNIX_EPOCH + since).to_string()
}

/// "1 line", "60 lines".
pub fn count(number: usize, one: &str, many: &str) -> String {
    format!("{number} {}", if number == 1 { one } else { many })
}

/// "a, b", "a, b and 58 more".
pub fn some_of(names: &[String]) -> String {
    match names {
        [first, second, rest @ ..] if rest.len() > 1 => {
            format!("{first}, {second} and {} more", rest.len())
        }
        few => few.join(", "),
    }
}
