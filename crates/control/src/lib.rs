//! What a line computes each cycle. It knows nothing of leases, replication or time of day.
//!
//! A [`Program`] keeps nothing that a successor cannot recover. What operators decide is in
//! written points. Where the outputs stand is read back from the gateway. The little that is left
//! is in computed points, which a successor takes as hints and can do without.

mod motor;
mod pid;
mod pid_loop;
mod program;
mod values;

pub use pid::{Pid, Tuning};
pub use program::{Cycle, Program};
