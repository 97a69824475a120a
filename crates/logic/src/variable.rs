//! The table of what a program remembers: name, type and offset.

use std::sync::Arc;

use crate::Scalar;
use crate::machine::Text;

/// One value that a program remembers. Arrays, structures and function blocks are listed by their parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Variable {
    /// As it would be written in the program, such as `Valves[2].Delay.ET`.
    pub name: Box<str>,
    /// Its type.
    pub kind: Kind,
    /// Its first word among those that are kept.
    pub offset: u32,
    /// What it is to the outside.
    pub role: Role,
    /// Whether it is to outlast a loss of memory: `RETAIN` or `PERSISTENT`.
    pub is_retained: bool,
    /// Whether it is retained, and worked out from its own last value, as in `Batches := Batches + 1`, or is part of such a whole.
    pub is_count: bool,
    /// Whether it is retained, and the reading of the clock at which a standard timer began.
    pub is_timers_start: bool,
}

/// The type of a [`Variable`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An elementary type.
    Scalar(Scalar),
    /// An enumeration, which is kept as a `DINT`.
    Enumeration(Arc<Enumeration>),
    /// A `STRING` of at most so many characters.
    Text(u8),
}

/// The members of an enumeration, and their values.
#[derive(Debug, PartialEq, Eq)]
pub struct Enumeration(pub Vec<(String, i32)>);

/// What a [`Variable`] is to the outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// The program's `VAR_INPUT`.
    Input,
    /// The program's `VAR_OUTPUT`.
    Output,
    /// The program's `VAR`, a member of one, or an output of one of its function blocks.
    Visible,
    /// Anything deeper, an element of an array, or a `VAR_GLOBAL`.
    Inner,
}

impl Enumeration {
    pub(crate) fn value_of(&self, name: &str) -> Option<i32> {
        self.0.iter().find(|(own, _)| own.eq_ignore_ascii_case(name)).map(|&(_, value)| value)
    }
}

impl Kind {
    /// The elementary type of its word, unless it is a string.
    pub fn scalar(&self) -> Option<Scalar> {
        match *self {
            Self::Scalar(scalar) => Some(scalar),
            Self::Enumeration(_) => Some(Scalar::Dint),
            Self::Text(_) => None,
        }
    }
}

impl Variable {
    /// Its value among the words that are `kept`, unless it is a string.
    pub fn number(&self, kept: &[u64]) -> Option<f64> {
        Some(self.kind.scalar()?.number(kept[self.offset as usize]))
    }

    /// Its value among the words that are `kept`, if it is a string.
    pub fn text(&self, kept: &[u64]) -> Option<String> {
        let Kind::Text(capacity) = self.kind else { return None };
        Some(Text { at: self.offset, capacity }.read(kept).into_iter().map(char::from).collect())
    }

    /// What names it in every revision that can take its value.
    pub fn identity(&self) -> String {
        let name = self.name.to_ascii_uppercase();
        match self.kind {
            Kind::Scalar(scalar) => format!("{name} {scalar}"),
            Kind::Enumeration(_) => format!("{name} ()"),
            Kind::Text(_) => format!("{name} STRING"),
        }
    }

    /// Its value among the words that are `kept`, in a form that any such revision can [take](Self::unpack).
    pub fn pack(&self, kept: &[u64]) -> Vec<u8> {
        let word = kept[self.offset as usize];
        match &self.kind {
            &Kind::Text(capacity) => Text { at: self.offset, capacity }.read(kept),
            Kind::Enumeration(all) => {
                let member = all.0.iter().find(|it| it.1 as u64 == word);
                member.map(|it| it.0.clone().into_bytes()).unwrap_or_default()
            }
            Kind::Scalar(_) => bytes_of(word),
        }
    }

    /// Gives it a value that was [packed](Self::pack).
    pub fn unpack(&self, kept: &mut [u64], packed: &[u8]) {
        let word = match &self.kind {
            &Kind::Text(capacity) => return Text { at: self.offset, capacity }.write(kept, packed),
            Kind::Enumeration(all) => {
                all.value_of(&String::from_utf8_lossy(packed)).map(|it| it as u64)
            }
            Kind::Scalar(_) => Some(word_of(packed)),
        };
        if let Some(it) = word {
            kept[self.offset as usize] = it;
        }
    }

    /// A [packed](Self::pack) value as exact text, such as `TRUE`, `12.5`, `T#90000ms`, `Stirring` or `'lot 7'`.
    pub fn spell(&self, packed: &[u8]) -> String {
        let word = word_of(packed);
        match self.kind {
            Kind::Text(_) => {
                format!("'{}'", String::from_iter(packed.iter().map(|&it| it as char)))
            }
            Kind::Enumeration(_) => String::from_utf8_lossy(packed).into(),
            Kind::Scalar(Scalar::Bool) => if word == 0 { "FALSE" } else { "TRUE" }.into(),
            Kind::Scalar(Scalar::Real) => format!("{:?}", f32::from_bits(word as u32)),
            Kind::Scalar(Scalar::Lreal) => format!("{:?}", f64::from_bits(word)),
            Kind::Scalar(scalar) => {
                let (before, after) = around_a_count(scalar);
                format!("{before}{}{after}", scalar.whole(word))
            }
        }
    }

    /// The reverse, unless this variable cannot hold that.
    pub fn parse(&self, text: &str) -> Option<Vec<u8>> {
        let word = match self.kind {
            Kind::Text(capacity) => {
                let inside = text.strip_prefix('\'')?.strip_suffix('\'')?;
                let bytes: Vec<u8> =
                    inside.chars().map(|it| it.try_into().ok()).collect::<Option<_>>()?;
                return (bytes.len() <= capacity.into()).then_some(bytes);
            }
            Kind::Enumeration(ref all) => return all.value_of(text).map(|_| text.into()),
            Kind::Scalar(Scalar::Bool) => {
                ["FALSE", "TRUE"].iter().position(|&it| it == text)? as u64
            }
            Kind::Scalar(Scalar::Real) => Scalar::Real.word(text.parse::<f32>().ok()?.into()),
            Kind::Scalar(Scalar::Lreal) => Scalar::Lreal.word(text.parse().ok()?),
            Kind::Scalar(scalar) => {
                let (before, after) = around_a_count(scalar);
                let whole = text.strip_prefix(before)?.strip_suffix(after)?.parse().ok()?;
                scalar.holds(whole).then_some(whole as u64)?
            }
        };
        Some(bytes_of(word))
    }

    /// For each of its words, how many bits can change.
    pub fn widths(&self) -> impl Iterator<Item = u32> {
        let words = if let Kind::Text(capacity) = self.kind { Text::words(capacity) } else { 1 };
        std::iter::repeat_n(self.kind.scalar().map_or(u64::BITS, Scalar::bits), words as usize)
    }

    /// Whether it can take the value of a variable of that name in an earlier revision.
    pub(crate) fn is_like(&self, old: &Self) -> bool {
        match (&self.kind, &old.kind) {
            (Kind::Scalar(new), Kind::Scalar(old)) => new == old,
            (Kind::Text(_), Kind::Text(_)) | (Kind::Enumeration(_), Kind::Enumeration(_)) => true,
            _ => false,
        }
    }

    /// A member of an enumeration goes by its name, since members may have been added before it.
    pub(crate) fn carry(&self, kept: &mut [u64], old: &Self, old_kept: &[u64]) {
        self.unpack(kept, &old.pack(old_kept));
    }
}

fn bytes_of(word: u64) -> Vec<u8> {
    word.to_be_bytes().into_iter().skip_while(|&it| it == 0).collect()
}

fn word_of(packed: &[u8]) -> u64 {
    packed.iter().fold(0, |word, &it| word << 8 | u64::from(it))
}

/// What keeps a time from passing for a plain number, or for a time of another kind.
fn around_a_count(scalar: Scalar) -> (&'static str, &'static str) {
    match scalar {
        Scalar::Time => ("T#", "ms"),
        Scalar::Tod => ("TOD#", "ms"),
        Scalar::Date => ("D#", "s"),
        Scalar::Dt => ("DT#", "s"),
        _ => ("", ""),
    }
}
