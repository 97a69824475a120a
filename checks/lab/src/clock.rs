//! The clock that gateways' logs, histories and the record of faults share.

use std::time::Duration;

use baton_audit::Time;
use nix::time::{ClockId, clock_gettime};

/// The host's `CLOCK_MONOTONIC`.
pub fn now() -> Time {
    Duration::from(clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock")).into()
}
