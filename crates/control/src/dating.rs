//! Whether a saved write came after a halt that went round the log.
//!
//! A later stamp of the gateway proves that. Failing one, the write's time is counted back from now by its age, which is
//! too late only if the clocks of all its copies have stood still. To count on from its copy's last stamp can show
//! that up. But that never lifts a halt, since it is too late if the gateway's clock has stood still.

use std::time::Duration;

use baton_model::Timing;

use crate::scan::Millis;

/// What a write's dates show by themselves, if anything. On the section's clock, they are its copy's last stamp, and the
/// least that this can have come to.
pub fn is_later(
    timing: &Timing,
    (heard, least): (Millis, Millis),
    halted_at: Millis,
) -> Option<bool> {
    if heard >= halted_at {
        return Some(true);
    }
    let silence = timing.on_another_clock(Duration::from_millis(least - heard));
    (timing.on_another_clock(silence) < Duration::from_millis(halted_at - heard)).then_some(false)
}
