//! Mistakes in a line's file, and where they are.

use std::fmt;
use std::path::Path;

use toml::Spanned;

/// Why a line's file, or another that people edit, was refused.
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
    /// It has mistakes, or the files that it names have. Each is shown on a line of its own.
    #[error("{}{}", lines(mistakes), if *has_more { MORE } else { "" })]
    Invalid {
        /// In the order of their places. There is at least one.
        mistakes: Vec<Diagnostic>,
        /// Whether there were too many to find them all.
        has_more: bool,
    },
}

const MORE: &str = "\nthere may be more; mend these, and check again";

fn lines(mistakes: &[Diagnostic]) -> String {
    Vec::from_iter(mistakes.iter().map(ToString::to_string)).join("\n")
}

impl From<Vec<Diagnostic>> for ConfigError {
    fn from(mistakes: Vec<Diagnostic>) -> Self {
        Self::Invalid { mistakes, has_more: false }
    }
}

/// One mistake, and where it is.
#[derive(Clone, Debug, PartialEq)]
pub struct Diagnostic {
    /// The line's file, or one that it names.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// Counted from 1, in characters.
    pub column: usize,
    /// Such as `unit[T1].loops[FIC1].gain`, or empty. It is for a text that its author has not seen.
    pub key: String,
    /// What is wrong.
    pub problem: String,
    /// What to do about it, unless the problem says so itself.
    pub remedy: String,
}

impl Diagnostic {
    /// One that comes right after the text `before`.
    pub(crate) fn after(file: &str, before: &str, problem: &str, remedy: &str) -> Self {
        let (line, last) = (1..).zip(before.split('\n')).last().expect("a text has a line");
        let [file, key, problem, remedy] = [file, "", problem, remedy].map(String::from);
        Self { file, line, column: 1 + last.chars().count(), key, problem, remedy }
    }

    /// All but its place.
    pub fn message(&self) -> String {
        let Self { problem, remedy, .. } = self;
        if remedy.is_empty() { problem.clone() } else { format!("{problem}; {remedy}") }
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}: {}", self.file, self.line, self.column, self.message())
    }
}

pub(super) type Checked<T> = Result<T, Mistake>;

pub(super) enum Mistake {
    /// At a byte of the file.
    Here(Fault),
    /// In the programs or graphics that it names.
    InPrograms(Vec<baton_logic::Mistake>),
    /// In reading a file that it names.
    Elsewhere(ConfigError),
}

pub(super) struct Fault {
    pub offset: usize,
    pub problem: String,
    pub remedy: String,
    /// If it is that nothing names this entry: the keys that would have.
    pub for_want_of: &'static [&'static str],
}

impl Fault {
    /// Whether it is the key that is wrong, and not its value.
    pub fn is_in_key(&self) -> bool {
        self.problem.starts_with("unknown key")
    }

    pub fn locate(&self, file: &str, text: &str) -> Diagnostic {
        let before = &text[..text.floor_char_boundary(self.offset)];
        Diagnostic::after(file, before, &self.problem, &self.remedy)
    }
}

/// `line_file` is the one that names the program.
pub(super) fn in_program(line_file: &str, mistake: baton_logic::Mistake) -> Diagnostic {
    let file = Path::new(line_file).with_file_name(mistake.file).display().to_string();
    let (line, column) = (mistake.line as usize, mistake.column as usize);
    Diagnostic { line, column, ..Diagnostic::after(&file, "", &mistake.message, "") }
}

impl Mistake {
    pub fn new(offset: usize, problem: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self::Here(Fault {
            offset,
            problem: problem.into(),
            remedy: remedy.into(),
            for_want_of: &[],
        })
    }

    pub fn for_want_of(self, keys: &'static [&'static str]) -> Self {
        match self {
            Self::Here(fault) => Self::Here(Fault { for_want_of: keys, ..fault }),
            other => other,
        }
    }

    pub fn at<T>(
        value: &Spanned<T>,
        problem: impl Into<String>,
        remedy: impl Into<String>,
    ) -> Self {
        Self::new(value.span().start, problem, remedy)
    }

    /// An error, unless there are none. A family of units has each of its program's many times.
    pub fn in_programs(mut all: Vec<baton_logic::Mistake>) -> Checked<()> {
        let place = |it: &baton_logic::Mistake| (it.file.clone(), it.line, it.column);
        all.sort_by_key(place);
        all.dedup_by_key(|it| place(it));
        if all.is_empty() { Ok(()) } else { Err(Self::InPrograms(all)) }
    }

    pub fn locate(self, file: &str, text: &str) -> ConfigError {
        match self {
            Self::Here(fault) => vec![fault.locate(file, text)].into(),
            Self::InPrograms(all) => {
                Vec::from_iter(all.into_iter().map(|it| in_program(file, it))).into()
            }
            Self::Elsewhere(error) => error,
        }
    }
}

impl From<toml::de::Error> for Fault {
    fn from(error: toml::de::Error) -> Self {
        let offset = error.span().map_or(0, |span| span.start);
        let message = error.message().replace(" field `", " key `");
        let (problem, remedy) = match message.split_once(", expected ") {
            Some((problem, expected)) => {
                (problem.into(), format!("write {}", in_plain_words(expected)))
            }
            None if message.starts_with("missing") => (message, "add it here".into()),
            None => (message, "see docs/configuration.md for the format".into()),
        };
        Self { offset, problem, remedy, for_want_of: &[] }
    }
}

/// Serde speaks of Rust's types.
fn in_plain_words(expected: &str) -> String {
    let nonzero = if expected.starts_with("a nonzero ") { "nonzero " } else { "" };
    let whole = |most: u32| format!("a {nonzero}whole number up to {most}, with no sign");
    match expected.trim_start_matches("a nonzero ") {
        "u8" => whole(u8::MAX.into()),
        "u16" => whole(u16::MAX.into()),
        "u32" => whole(u32::MAX),
        "f64" => "a number".into(),
        "a boolean" => "true or false".into(),
        "a string" => "a text in quotes".into(),
        "a sequence" => "a list, in [ ]".into(),
        "a map" => "a table".into(),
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
