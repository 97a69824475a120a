//! The clock that every answer shows, and by which clients give their deadlines.
//!
//! It begins at a random reading. So a time that was meant for another copy, or for an earlier life of this
//! one, lies years away, and needs no name beside it.

use std::sync::LazyLock;
use std::time::Duration;

use baton_api::FURTHEST_DEADLINE;
use baton_model::Deadline;
use baton_os::{clock, random};

/// Even in microseconds, every reading is a number that JavaScript holds exactly.
const HIGHEST_START_MS: u64 = 1 << 42;

static START: LazyLock<(Duration, Deadline)> =
    LazyLock::new(|| (Duration::from_millis(random::number() % HIGHEST_START_MS), clock::moment()));

pub fn read() -> Duration {
    START.0 + clock::since(START.1)
}

/// The moment of this reading, or a little before, unless it cannot be of this clock.
pub fn moment_of(reading: Duration) -> Option<Deadline> {
    // In this order, so that a stall between the two cannot put the moment off.
    let (furthest, now) = (clock::deadline_in(FURTHEST_DEADLINE), read());
    let before = (now + FURTHEST_DEADLINE).checked_sub(reading)?;
    (reading + FURTHEST_DEADLINE >= START.0).then(|| furthest.earlier_by(before))
}
