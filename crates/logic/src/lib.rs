//! Structured Text (IEC 61131-3): a compiler, and a machine that counts instructions.
//! `docs/programs.md` states the subset, and `journal/decisions/as-it-runs-elsewhere.md` says what is refused, and why.
//!
//! A program has no pointers, no recursion and no heap, so every variable has one address, which is known
//! when it is compiled. A [`Program`] never changes. Each [`Run`] starts from a fresh copy of its memory,
//! into which the caller puts what the program remembers, so a scan that faults leaves nothing behind.
//!
//! ```
//! use baton_logic::{Program, Source};
//!
//! let text = "PROGRAM Count VAR_OUTPUT N : INT := 5; END_VAR N := N + 1; END_PROGRAM";
//! let program = Program::compile("Count", &[Source { name: "count.st", text }]).unwrap();
//! let mut kept = program.initial();
//! let mut run = program.begin(&kept);
//! run.scan(Default::default(), 1_000).unwrap();
//! run.keep(&mut kept);
//! assert_eq!(program.variable("N").unwrap().number(&kept), Some(6.0));
//! ```
//!
//! No source, and no memory, may make anything here panic. The same memory gives the same result on
//! every machine, bit for bit: see [`Scalar`].

mod compiler;
mod expression;
mod foresight;
mod machine;
mod program;
mod scalar;
mod source;
mod standard;
mod syntax;
mod variable;

pub use expression::Expression;
pub use foresight::{Assignee, Assignment};
pub use machine::{Cause, Fault, Moment};
pub use program::{External, Origin, OwnVariable, Program, Run};
pub use scalar::Scalar;
pub use source::{Mistake, Source};
pub use syntax::{Declared, declared_in, enumerations_in, milliseconds_of};
pub use variable::{Enumeration, Kind, Role, Variable};
