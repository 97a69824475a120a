//! Changes to genuine bytes.

use arbitrary::Arbitrary;

/// A change to genuine bytes. Made-up ones would rarely get past a boot id or a stamp.
#[derive(Arbitrary, Clone, Debug)]
#[allow(missing_docs, reason = "each does what it says, at a place that wraps round")]
pub enum Edit {
    Set {
        at: u16,
        byte: u8,
    },
    /// Replaces the variable-length integer at that place.
    Number {
        at: u16,
        number: Number,
    },
    Splice {
        at: u16,
        removed: u8,
        inserted: Vec<u8>,
    },
    Replace(Vec<u8>),
}

/// A number that code is likely to get wrong.
#[derive(Arbitrary, Clone, Debug)]
pub enum Number {
    Small(u8),
    /// At the edge of some width.
    Edge {
        bits: u8,
        below: u8,
    },
    Highest,
}

impl Edit {
    /// Makes the change.
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (at, removed, inserted) = match self {
            Self::Set { at, byte } => (*at, 1, vec![*byte]),
            Self::Number { at, number } => {
                let rest = &bytes[usize::from(*at) % bytes.len().max(1)..];
                let length = rest.iter().take_while(|&&byte| byte >= 0x80).count() + 1;
                (*at, length, postcard::to_stdvec(&number.value()).unwrap())
            }
            Self::Splice { at, removed, inserted } => (*at, (*removed).into(), inserted.clone()),
            Self::Replace(all) => (0, bytes.len(), all.clone()),
        };
        let at = usize::from(at) % bytes.len().max(1);
        bytes.splice(at..bytes.len().min(at + removed), inserted);
    }
}

impl Number {
    fn value(&self) -> u64 {
        match *self {
            Self::Small(number) => number.into(),
            Self::Highest => u64::MAX,
            Self::Edge { bits, below } => (u64::MAX >> (bits % 64)).saturating_sub(below.into()),
        }
    }
}
