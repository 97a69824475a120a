//! Mistakes in a line's file, and where they are.

use std::collections::BTreeSet;
use std::fmt;

use toml::Spanned;

/// Why a line's file was refused.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// It could not be read.
    #[error("cannot read {file}: {error}; check the path and its permissions")]
    Unreadable {
        /// Its path.
        file: String,
        /// What the system said.
        error: std::io::Error,
    },
    /// It came as a revision, which makes no sense.
    #[error(transparent)]
    Damaged(#[from] crate::Damaged),
    /// It has mistakes, or the files that it names have. Each is shown on a line of its own.
    #[error("{}{}", lines(mistakes), if *has_more { MORE } else { "" })]
    Invalid {
        /// In the order of the files.
        mistakes: Vec<Diagnostic>,
        /// Whether there were too many to find them all.
        has_more: bool,
    },
}

const MORE: &str = "\nthere may be more; mend these, and check again";

fn lines(mistakes: &[Diagnostic]) -> String {
    mistakes.iter().map(ToString::to_string).collect::<Vec<_>>().join("\n")
}

/// One mistake, and where it is.
#[derive(Debug, PartialEq)]
pub struct Diagnostic {
    /// The line's file, or one that it names.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// Only in a program.
    pub column: Option<usize>,
    /// Such as `unit[T1].loops[FIC1].gain`, or empty.
    pub key: String,
    /// What is wrong, and what to do about it.
    pub message: String,
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, line, column, key, message } = self;
        let column = column.map_or(String::new(), |column| format!(":{column}"));
        let key = if key.is_empty() { String::new() } else { format!("{key}: ") };
        write!(f, "{file}:{line}{column}: {key}{message}")
    }
}

pub(super) type Checked<T> = Result<T, Mistake>;

/// A mistake at a byte of the file.
pub(super) struct Mistake {
    pub offset: usize,
    pub problem: String,
    pub remedy: String,
    /// If there are any, they stand in its place.
    pub in_programs: Vec<baton_logic::Mistake>,
    /// If it is that nothing names this entry: the keys that would have.
    pub for_want_of: &'static [&'static str],
}

impl Mistake {
    pub fn new(offset: usize, problem: impl Into<String>, remedy: impl Into<String>) -> Self {
        let (problem, remedy) = (problem.into(), remedy.into());
        Self { offset, problem, remedy, in_programs: Vec::new(), for_want_of: &[] }
    }

    /// The units of a family would each give the same ones.
    pub fn in_programs(mut all: Vec<baton_logic::Mistake>) -> Checked<()> {
        let mut places = BTreeSet::new();
        all.retain(|it| places.insert((it.file.clone(), it.line, it.column)));
        if all.is_empty() { Ok(()) } else { Err(Self { in_programs: all, ..Self::new(0, "", "") }) }
    }

    pub fn at<T>(
        value: &Spanned<T>,
        problem: impl Into<String>,
        remedy: impl Into<String>,
    ) -> Self {
        Self::new(value.span().start, problem, remedy)
    }

    pub fn for_want_of(self, keys: &'static [&'static str]) -> Self {
        Self { for_want_of: keys, ..self }
    }

    /// Whether it is the key that is wrong, and not its value.
    pub fn is_in_key(&self) -> bool {
        self.problem.starts_with("unknown key")
    }

    pub fn locate(&self, file: &str, text: &str, key: String) -> Diagnostic {
        let line = 1 + text.bytes().take(self.offset).filter(|&byte| byte == b'\n').count();
        let message = format!("{}; {}", self.problem, self.remedy);
        Diagnostic { file: file.into(), line, column: None, key, message }
    }
}

impl From<toml::de::Error> for Mistake {
    fn from(error: toml::de::Error) -> Self {
        let offset = error.span().map_or(0, |span| span.start);
        let message = error.message().replace(" field `", " key `");
        match message.split_once(", expected ") {
            Some((problem, expected)) => Self::new(
                offset,
                what_is_given(problem),
                format!("write {}", in_plain_words(expected)),
            ),
            None if message.starts_with("missing") => Self::new(offset, message, "add it here"),
            None => Self::new(offset, message, "see docs/configuration.md for the format"),
        }
    }
}

fn what_is_given(problem: &str) -> String {
    match problem.strip_prefix("invalid type: ").or(problem.strip_prefix("invalid value: ")) {
        Some("map") => "a table does not belong here".into(),
        Some("sequence") => "a list does not belong here".into(),
        Some(value) => {
            format!("the {} does not belong here", value.replace("floating point", "number"))
        }
        None => problem.replace("unknown variant", "unknown word"),
    }
}

/// Serde speaks of Rust's types.
fn in_plain_words(expected: &str) -> String {
    let least = u8::from(expected.starts_with("a nonzero "));
    let whole = |most: u32| format!("a whole number from {least} to {most}");
    match expected.trim_start_matches("a nonzero ") {
        "u8" => whole(u8::MAX.into()),
        "u16" => whole(u16::MAX.into()),
        "u32" => whole(u32::MAX),
        "f64" => "a number".into(),
        "a boolean" => "true or false".into(),
        "a string" | "path string" => "a text in quotes".into(),
        "a sequence" => "a list, in [ ]".into(),
        "an array of length 2" => "a list of two".into(),
        table if table == "a map" || table.starts_with("struct ") => "a table".into(),
        other => other.into(),
    }
}

/// Returns a [`Mistake`] at a spanned value unless the condition holds. Both texts are format strings.
macro_rules! require {
    ($condition:expr, $at:expr, $problem:literal, $remedy:literal) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::config::Mistake::at($at, format!($problem), format!($remedy)));
        }
    };
}
pub(super) use require;
