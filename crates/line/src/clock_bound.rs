//! How long ago another node can have issued a stamp, on our own clock.
//!
//! When a scan arrived says nothing of that: it may have lain in a queue for ten seconds. But a gateway that
//! shows our epoch, or names our command, stamped that report after we had made them known.

use std::time::Duration;

use baton_model::{LocalTime, Stamp, Timing};

/// One of another node's stamps, and the earliest that it can have been issued.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockBound(Option<(Stamp, LocalTime)>);

impl ClockBound {
    pub fn new(stamp: Stamp, earliest: LocalTime) -> Self {
        Self(Some((stamp, earliest)))
    }

    /// `stamp` was issued no sooner than `earliest`.
    pub fn learn(&mut self, stamp: Stamp, earliest: LocalTime, timing: &Timing) {
        if self.earliest(stamp, timing).is_none_or(|known| known < earliest) {
            self.0 = Some((stamp, earliest));
        }
    }

    /// `stamp` has arrived. If it cannot have been issued yet, a clock has been wrong, and what we
    /// learned would go on making old readings look young.
    pub fn check(&mut self, stamp: Stamp, now: LocalTime, timing: &Timing) {
        if self.earliest(stamp, timing) > Some(now) {
            self.0 = None;
        }
    }

    /// The longest ago that `stamp` can have been issued, if anything is known of its life.
    pub fn age(&self, now: LocalTime, stamp: Stamp, timing: &Timing) -> Option<Duration> {
        let (earliest, sooner) = self.reckon(stamp, timing)?;
        Some(now + sooner - earliest)
    }

    /// By how much our clock has fallen behind, if `stamp` has arrived before it can have been issued.
    pub fn lost(&self, now: LocalTime, stamp: Stamp, timing: &Timing) -> Option<Duration> {
        Some(self.earliest(stamp, timing)? - now)
    }

    pub fn earliest(&self, stamp: Stamp, timing: &Timing) -> Option<LocalTime> {
        self.reckon(stamp, timing).map(|(earliest, sooner)| earliest - sooner)
    }

    /// A time, and how much sooner `stamp` may have been issued. That can be before our clock began.
    fn reckon(&self, stamp: Stamp, timing: &Timing) -> Option<(LocalTime, Duration)> {
        let (known, earliest) = self.0?;
        let (after, before) = (stamp.since(known)?, known.since(stamp)?);
        Some((earliest + timing.least_on_another_clock(after), timing.on_another_clock(before)))
    }
}
