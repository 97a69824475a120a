//! The sources as they are written. What has a mistake in it is `Err`.

use super::Literal;
use crate::source::{At, Checked};

#[derive(Default)]
pub struct Tree<'a> {
    /// Whether it stands for an expression on its own.
    pub is_lone: bool,
    pub units: Vec<Unit<'a>>,
    pub types: Vec<Declaration<'a>>,
    pub globals: Vec<Declaration<'a>>,
    /// By file.
    pub attributes: Vec<Attributes>,
}

/// What a file says of itself.
#[derive(Clone, Copy, Default)]
pub struct Attributes {
    pub dialect: Option<Dialect>,
    /// `{attribute 'own_globals'}`: no program is meant to see another's globals.
    pub has_own_globals: bool,
}

/// The system that a file was written for, as an attribute of this name says.
#[derive(Clone, Copy, PartialEq, Eq, strum::EnumString)]
#[strum(ascii_case_insensitive)]
pub enum Dialect {
    /// Our own, in which `TIME_TO_REAL` and its kin count milliseconds.
    #[strum(serialize = "Baton", serialize = "milliseconds")]
    Baton,
    #[strum(serialize = "CODESYS", serialize = "TwinCAT")]
    Codesys,
    OpenPlc,
}

#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub text: &'a str,
    pub at: At,
}

impl Name<'_> {
    /// Names are the same in either case.
    pub fn key(&self) -> String {
        self.text.to_ascii_uppercase()
    }
}

impl std::fmt::Display for Name<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "`{}`", self.text)
    }
}

/// The standard's "program organisation unit".
pub struct Unit<'a> {
    pub kind: UnitKind,
    pub name: Name<'a>,
    /// A function's result is one of them, under the function's name.
    pub variables: Vec<Declaration<'a>>,
    pub body: Vec<Statement<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnitKind {
    Program,
    Function,
    FunctionBlock,
}

/// The block that a variable is declared in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Input,
    Output,
    InOut,
    Local,
    Temporary,
    /// `VAR_STAT`: all calls and all instances share it.
    Static,
    External,
    Global,
    Constant,
    Result,
}

/// Variables, members of a structure, or a type.
pub struct Declaration<'a> {
    pub names: Vec<Name<'a>>,
    pub class: Class,
    /// `RETAIN` or `PERSISTENT`, or else `NON_RETAIN`, if its block has one of those.
    pub is_retained: Option<bool>,
    /// What follows `AT`: a tag, or an address.
    pub tag: Option<&'a str>,
    pub location: Option<&'a str>,
    pub ty: Checked<TypeName<'a>>,
    pub edge: Option<Edge>,
    /// The `pack_mode` of its structure.
    pub packing: Option<u8>,
    pub initial: Option<Initial<'a>>,
}

impl<'a> Declaration<'a> {
    pub fn new(names: Vec<Name<'a>>, class: Class, ty: Checked<TypeName<'a>>) -> Self {
        Self {
            names,
            class,
            is_retained: None,
            tag: None,
            location: None,
            ty,
            edge: None,
            packing: None,
            initial: None,
        }
    }
}

/// `R_EDGE` or `F_EDGE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edge {
    Rising,
    Falling,
}

pub enum TypeName<'a> {
    Named(Name<'a>),
    Text(Option<Expression<'a>>),
    Array(At, Vec<Span<'a>>, Box<Self>),
    Structure(Vec<Declaration<'a>>),
    /// With the type of its values, if that is given.
    Enumeration(Vec<(Name<'a>, Option<Expression<'a>>)>, Option<Name<'a>>),
    /// It is refused only if it is used, so a library may have such units.
    Pointer(At),
}

/// `low..high`, or in a `CASE`, one value.
pub struct Span<'a> {
    pub low: Expression<'a>,
    pub high: Option<Expression<'a>>,
}

pub enum Initial<'a> {
    Value(Expression<'a>),
    /// Each with how often it is repeated.
    List(At, Vec<(u64, Self)>),
    Members(At, Vec<(Name<'a>, Self)>),
}

pub struct Statement<'a> {
    pub at: At,
    pub action: Action<'a>,
}

pub enum Action<'a> {
    Assign(Expression<'a>, Expression<'a>),
    Call(Call<'a>),
    If(Vec<(Expression<'a>, Vec<Statement<'a>>)>, Vec<Statement<'a>>),
    Case(Expression<'a>, Vec<(Vec<Span<'a>>, Vec<Statement<'a>>)>, Vec<Statement<'a>>),
    For(Checked<Box<Counter<'a>>>, Vec<Statement<'a>>),
    While(Expression<'a>, Vec<Statement<'a>>),
    Repeat(Vec<Statement<'a>>, Expression<'a>),
    Exit,
    Continue,
    Return,
}

pub struct Counter<'a> {
    pub variable: Expression<'a>,
    pub from: Expression<'a>,
    pub to: Expression<'a>,
    pub by: Option<Expression<'a>>,
}

pub struct Expression<'a> {
    pub at: At,
    pub form: Form<'a>,
}

pub enum Form<'a> {
    Literal(Literal),
    /// `INT#5`
    Typed(Name<'a>, Box<Expression<'a>>),
    Name(Name<'a>),
    Member(Box<Expression<'a>>, Name<'a>),
    /// `a[i, j]` is `a[i][j]`.
    Element(Box<Expression<'a>>, Box<Expression<'a>>),
    Bit(Box<Expression<'a>>, u64),
    Dereference,
    Negate(Box<Expression<'a>>),
    Not(Box<Expression<'a>>),
    Binary(Operator, Box<[Expression<'a>; 2]>),
    Call(Box<Call<'a>>),
    Mistake,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Or,
    OrElse,
    Xor,
    And,
    AndThen,
    Equal,
    Unequal,
    Less,
    AtMost,
    Greater,
    AtLeast,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Power,
}

impl Operator {
    pub fn is_a_comparison(self) -> bool {
        use Operator::*;
        matches!(self, Equal | Unequal | Less | AtMost | Greater | AtLeast)
    }

    pub fn is_bitwise(self) -> bool {
        matches!(self, Self::Or | Self::OrElse | Self::Xor | Self::And | Self::AndThen)
    }
}

pub struct Call<'a> {
    pub callee: Expression<'a>,
    pub arguments: Vec<Argument<'a>>,
}

pub struct Argument<'a> {
    pub name: Option<Name<'a>>,
    /// Whether it is written with `=>`.
    pub is_output: bool,
    pub value: Expression<'a>,
}
