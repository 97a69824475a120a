//! The control blocks of a line, as configured. Operators reach a block only through its points.

mod alarm;
mod condition;
mod motor;
mod pid_loop;

pub use alarm::{Alarm, Journal, Priority};
pub use condition::{Comparison, Condition};
pub use motor::{Command, Confirmation, Motor, OnOff};
pub use pid_loop::{Feedforward, Leg, Loop, LoopPoints, Mode, Remote, Target, Tracking};
