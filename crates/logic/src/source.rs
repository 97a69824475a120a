//! Source files, places in them, and mistakes.

use std::fmt;

/// One file of Structured Text.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// What mistakes call it.
    pub name: &'a str,
    /// Its text.
    pub text: &'a str,
}

/// A place in one of the sources. Lines and columns count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct At {
    pub file: usize,
    pub line: u32,
    pub column: u32,
}

/// Something that the compiler refuses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mistake {
    /// The name of its source.
    pub file: String,
    /// Its line, counted from 1.
    pub line: u32,
    /// Its column, in characters, counted from 1.
    pub column: u32,
    /// What is wrong, and then what to do about it.
    pub message: String,
}

impl fmt::Display for Mistake {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}:{}: {}", self.file, self.line, self.column, self.message)
    }
}

/// Shows that a mistake has been noted, so that whatever follows from it can be passed over in silence.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Noted;

pub(crate) type Checked<T = ()> = Result<T, Noted>;

#[derive(Default)]
pub(crate) struct Mistakes(Vec<(At, String)>);

impl Mistakes {
    pub fn note<T>(&mut self, at: At, message: impl Into<String>) -> Checked<T> {
        self.0.push((at, message.into()));
        Err(Noted)
    }

    /// For a mistake after which the work can go on.
    pub fn add(&mut self, at: At, message: impl Into<String>) {
        self.0.push((at, message.into()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In the order of the text, and the first for each place.
    pub fn located(mut self, sources: &[Source<'_>]) -> Vec<Mistake> {
        self.0.sort_by_key(|&(at, _)| at);
        self.0.dedup_by_key(|&mut (at, _)| at);
        let locate = |(At { file, line, column }, message)| {
            let file = sources.get(file).map_or("the standard library", |it| it.name).into();
            Mistake { file, line, column, message }
        };
        self.0.into_iter().map(locate).collect()
    }
}
