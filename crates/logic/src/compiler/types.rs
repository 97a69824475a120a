//! Types, and what is known of a unit once its declarations are resolved.

use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use super::Scope;
use crate::machine::{Address, Text};
use crate::syntax::{Class, Edge, Name, UnitKind};
use crate::{Enumeration, Scalar};

#[derive(Clone)]
pub enum Type {
    Scalar(Scalar),
    Enumeration(Arc<Enumeration>),
    Text(u8),
    Array(Rc<Array>),
    Structure(Rc<Vec<Field>>),
    Block(Rc<Unit>),
}

/// A type, and the words that a variable of it starts with.
#[derive(Clone)]
pub struct Declared {
    pub ty: Type,
    pub initial: Vec<u64>,
    /// How many arrays, structures and blocks deep it goes.
    pub depth: u32,
}

pub struct Array {
    pub low: i32,
    pub count: u16,
    pub element: Type,
    pub stride: u16,
}

pub struct Field {
    pub name: String,
    /// What other systems call it, if it is an input of a standard block.
    pub other_name: Option<&'static str>,
    pub class: Class,
    /// Unless its own declaration says, it is as the variable that it is part of.
    pub is_retained: Option<bool>,
    /// There is none if its declaration has a mistake.
    pub ty: Option<Type>,
    pub offset: u32,
    pub words: u32,
    /// These two say how other systems lay it out: by its structure's `pack_mode`, and as a `BIT`.
    pub packing: Option<u8>,
    pub is_a_bit: bool,
}

/// A frame is the instance, then what each call passes, and then what each call starts afresh.
pub struct Unit {
    pub name: String,
    pub kind: UnitKind,
    /// Its position in the queue.
    pub number: usize,
    /// In the order of their declarations.
    pub fields: Vec<Field>,
    pub frame: Address,
    pub instance: Vec<u64>,
    pub depth: u32,
    /// Where the initial values of the rest of the frame are.
    pub defaults: Address,
    /// The part of the frame that each call starts afresh.
    pub fresh: std::ops::Range<u32>,
    pub edges: Vec<EdgeInput>,
    pub scope: Scope,
    /// A function block that has none is only a structure.
    pub has_statements: bool,
}

/// An input with `R_EDGE` or `F_EDGE`, by three addresses in the frame.
pub struct EdgeInput {
    pub edge: Edge,
    /// As it is given now, as it was in the last call, and as the body sees it.
    pub given: Address,
    pub last: Address,
    pub seen: Address,
}

impl Field {
    pub fn is_called(&self, name: Name<'_>) -> bool {
        self.name.eq_ignore_ascii_case(name.text)
            || self.other_name.is_some_and(|it| it.eq_ignore_ascii_case(name.text))
    }
}

impl Unit {
    /// The first entry is the program's.
    pub fn entry(&self) -> u32 {
        self.number as u32 + 1
    }

    /// Where the initial value is of what lies at this offset in the frame, beyond the instance.
    pub fn default_of(&self, offset: u32) -> Address {
        self.defaults + offset - self.instance.len() as u32
    }
}

impl Type {
    pub fn words(&self) -> u32 {
        match self {
            Self::Scalar(_) | Self::Enumeration(_) => 1,
            Self::Text(capacity) => Text::words(*capacity),
            Self::Array(array) => u32::from(array.count) * u32::from(array.stride),
            Self::Structure(fields) => fields.last().map_or(0, |it| it.offset + it.words).max(1),
            Self::Block(unit) => unit.instance.len() as u32,
        }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Scalar(a), Self::Scalar(b)) => a == b,
            (Self::Enumeration(a), Self::Enumeration(b)) => a == b,
            (Self::Text(a), Self::Text(b)) => a == b,
            (Self::Array(a), Self::Array(b)) => a.count == b.count && a.element.is_same(&b.element),
            (Self::Structure(a), Self::Structure(b)) => Rc::ptr_eq(a, b),
            (Self::Block(a), Self::Block(b)) => Rc::ptr_eq(a, b),
            _ => false,
        }
    }

    /// The members of a structure, or what an instance keeps.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        let fields = match self {
            Self::Structure(fields) => &fields[..],
            Self::Block(unit) => &unit.fields,
            _ => &[],
        };
        fields.iter().filter(|it| matches!(it.class, Class::Input | Class::Output | Class::Local))
    }
}

impl fmt::Display for Type {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(scalar) => write!(out, "{scalar}"),
            Self::Enumeration(members) => write!(out, "the enumeration ({}, ...)", members.0[0].0),
            Self::Text(capacity) => write!(out, "STRING[{capacity}]"),
            Self::Array(array) => {
                let high = i64::from(array.low) + i64::from(array.count) - 1;
                write!(out, "ARRAY[{}..{high}] OF {}", array.low, array.element)
            }
            Self::Structure(_) => write!(out, "a structure"),
            Self::Block(unit) => write!(out, "{}", unit.name),
        }
    }
}
