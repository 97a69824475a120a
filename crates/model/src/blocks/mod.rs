//! The control blocks of a line, as configured. Operators reach a block only through its points.

mod alarm;
mod batch;
mod calculation;
mod condition;
mod motor;
mod pid_loop;
mod program;

pub use alarm::{Alarm, Journal, Priority};
pub use batch::{
    BatchPoints, BatchState, BatchUnit, Given, HoldCause, Phase, Prompt, Recipe, RecipeStep,
    RecordRing,
};
pub use calculation::{Calculation, Formula, Total};
pub use condition::{Comparison, Condition};
pub use motor::{Command, Confirmation, Motor, OnOff};
pub use pid_loop::{Feedforward, Leg, Loop, LoopPoints, Mode, Remote, Select, Target, Tracking};
pub use program::{Binding, Program, Stop};
