//! Mistakes in a line's file, and where they are.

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
    /// It has a mistake.
    #[error("{file}:{line}: {problem}; {remedy}")]
    Invalid {
        /// Its name.
        file: String,
        /// The line of the mistake, counted from 1.
        line: usize,
        /// What is wrong.
        problem: String,
        /// What to do about it.
        remedy: String,
    },
    /// Its programs have mistakes.
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("\n"))]
    InPrograms(Vec<baton_logic::Mistake>),
}

pub(super) type Checked<T> = Result<T, Mistake>;

pub(super) enum Mistake {
    /// At a byte of the file.
    Here { offset: usize, problem: String, remedy: String },
    /// In the files that it names.
    Elsewhere(ConfigError),
}

impl Mistake {
    pub fn new(offset: usize, problem: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self::Here { offset, problem: problem.into(), remedy: remedy.into() }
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
        if all.is_empty() { Ok(()) } else { Err(Self::Elsewhere(ConfigError::InPrograms(all))) }
    }

    pub fn locate(self, file: &str, text: &str) -> ConfigError {
        match self {
            Self::Here { offset, problem, remedy } => {
                let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
                ConfigError::Invalid { file: file.into(), line, problem, remedy }
            }
            Self::Elsewhere(ConfigError::InPrograms(mut all)) => {
                for it in &mut all {
                    it.file = Path::new(file).with_file_name(&it.file).display().to_string();
                }
                ConfigError::InPrograms(all)
            }
            Self::Elsewhere(error) => error,
        }
    }
}

impl From<toml::de::Error> for Mistake {
    fn from(error: toml::de::Error) -> Self {
        let offset = error.span().map_or(0, |span| span.start);
        let message = error.message().replace(" field `", " key `");
        match message.split_once(", expected ") {
            Some((problem, expected)) => Self::new(offset, problem, format!("write {expected}")),
            None if message.starts_with("missing") => Self::new(offset, message, "add it here"),
            None => Self::new(offset, message, "see docs/configuration.md for the format"),
        }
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
