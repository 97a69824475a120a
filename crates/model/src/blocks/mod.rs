//! The control blocks of a line, as configured. Operators reach a block only through its points.

mod alarm;
mod batch;
mod calculation;
mod condition;
mod motor;
mod ownership;
mod pid_loop;
mod program;
mod reading;
mod schedule;
mod steering;

pub use alarm::{Alarm, Priority, Tunable};
pub use batch::{
    BatchPoints, BatchState, BatchUnit, Given, HoldCause, Phase, Prompt, Recipe, RecipeStep,
};
pub use calculation::{Calculation, Formula, Input, Total};
pub use condition::{Comparison, Condition};
pub use motor::{Command, Confirmation, Motor, OnOff};
pub use ownership::{Actuators, Conduct, Equipment, Flow, Request, safe_output, value_at_rest};
pub use pid_loop::{Feedforward, Leg, Loop, LoopPoints, Mode, Remote, Select, Target, Tracking};
pub use program::{Binding, Program, Sources, Stop, value_of};
pub use reading::{BlockId, Described, Purpose, Reading, Test};
pub(crate) use schedule::circles;
pub use schedule::{Link, Schedule};
