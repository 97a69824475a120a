//! Judges records against Baton's promises. It shares no code with the protocols that it judges.

mod fault;
mod history;
mod log;
mod time;

pub use fault::{Fault, FaultKind, Run};
pub use history::{
    Action, ActionAnswer, Call, Origin, Read, Reading, Record, State, Write, WriteAnswer, Written,
};
pub use log::{Closure, LogEvent, LogRecord};
pub use time::Time;

/// The name of a line, node, point, action or version. Cloning one is cheap.
pub type Name = smol_str::SmolStr;
