//! What a line computes each cycle. It knows nothing of leases or replication.
//!
//! A [`Program`] keeps nothing that a successor cannot recover. What operators decide, and what
//! control latches, is in written points. Where the outputs stand is read back from the gateway.
//! The little that is left is in computed points, which a successor takes as hints and can do
//! without. The [`panel`] turns the same points into what an operator sees.

mod alarm;
mod journal;
mod motor;
pub mod panel;
mod pid;
mod pid_loop;
mod program;
mod scan;
mod split;
mod station;
mod values;
mod watch;

pub use alarm::AlarmState;
pub use motor::{MotorState, Trip};
pub use pid::{Pid, Stuck, Tuning};
pub use program::Program;
pub use scan::Cycle;
