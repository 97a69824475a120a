//! Time. No clock is ever compared with another process's, and the types keep it so.
//!
//! Linux has no clock that is right for a lease: `MONOTONIC_RAW` stops during suspend, and
//! `BOOTTIME` is slewed by time daemons. So each process derives two from them. [`LocalTime`]
//! advances with whichever moved more, and ends permissions. [`PatientTime`] advances with
//! whichever moved less, and ends promises.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::BootId;

macro_rules! instant {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(Duration);

        impl Add<Duration> for $name {
            type Output = Self;
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span))
            }
        }

        /// An earlier reading, or the first if the clock had not been made by then.
        impl Sub<Duration> for $name {
            type Output = Self;
            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(span))
            }
        }

        /// The span between two readings, or zero if they are the other way round.
        impl Sub for $name {
            type Output = Duration;
            fn sub(self, earlier: Self) -> Duration {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

instant! {
    /// A reading of our own clock that errs late, for timers and for anything that expires.
    /// It has no wire encoding, so it cannot leave this process except as a [`Stamp`].
    LocalTime
}
instant! {
    /// A reading of our own clock that errs early, for waits that others rely on.
    PatientTime
}

/// The present, on both clocks. The default is the moment at which the [`Clock`] was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// For timers and expiry.
    pub local: LocalTime,
    /// For grants.
    pub patient: PatientTime,
}

/// Moves both clocks on together, as virtual time does.
impl Add<Duration> for Now {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self { local: self.local + span, patient: self.patient + span }
    }
}

/// Derives [`Now`] from readings of the two system clocks. It never goes backward.
#[derive(Clone, Debug)]
pub struct Clock {
    last: [Duration; 2],
    now: Now,
}

impl Clock {
    /// Starts at zero, given the two system clocks' present readings.
    pub fn new(readings: [Duration; 2]) -> Self {
        Self { last: readings, now: Now::default() }
    }

    /// Takes new readings of the same two clocks.
    pub fn advance(&mut self, readings: [Duration; 2]) -> Now {
        let [a, b] = [0, 1].map(|i| readings[i].saturating_sub(self.last[i]));
        self.last = readings;
        self.now = Now { local: self.now.local + a.max(b), patient: self.now.patient + a.min(b) };
        self.now
    }

    /// The system clocks' last readings.
    pub fn readings(&self) -> [Duration; 2] {
        self.last
    }

    /// One of this clock's times, for another thread to keep to.
    pub fn deadline(&self, time: LocalTime) -> Deadline {
        Deadline::at(self.last).later_by(time - self.now.local)
    }

    /// This clock's time at a moment that another thread has noted.
    pub fn time_of(&self, moment: Deadline) -> LocalTime {
        let last = Deadline::at(self.last);
        self.now.local + moment.left_at(last) - last.after(moment)
    }
}

/// A [`LocalTime`] in terms of the system's two clocks, so that it means the same on every thread
/// of the process. It has come when either clock says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadline([u64; 2]);

impl Deadline {
    /// The moment at which the two clocks had these readings.
    pub fn at(readings: [Duration; 2]) -> Self {
        Self(readings.map(nanos))
    }

    /// How long is left of it at that moment.
    pub fn left_at(self, now: Self) -> Duration {
        let [one, other] = [0, 1].map(|clock| self.0[clock].saturating_sub(now.0[clock]));
        Duration::from_nanos(one.min(other))
    }

    /// How long after the `earlier` one it is, by the clock that has moved more.
    pub fn after(self, earlier: Self) -> Duration {
        let [one, other] = [0, 1].map(|clock| self.0[clock].saturating_sub(earlier.0[clock]));
        Duration::from_nanos(one.max(other))
    }

    /// The one that comes `span` before it.
    #[must_use]
    pub fn earlier_by(self, span: Duration) -> Self {
        Self(self.0.map(|reading| reading.saturating_sub(nanos(span))))
    }

    /// The one that comes `span` after it.
    #[must_use]
    pub fn later_by(self, span: Duration) -> Self {
        Self(self.0.map(|reading| reading.saturating_add(nanos(span))))
    }
}

fn nanos(span: Duration) -> u64 {
    span.as_nanos().try_into().unwrap_or(u64::MAX)
}

/// A clock reading inside a message. Others can echo it, or compare it with another from the same life,
/// but never with a clock of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    boot: BootId,
    micros: u64,
}

impl Stamp {
    /// Stamps `time`, rounding toward the past.
    pub fn new(boot: BootId, time: LocalTime) -> Self {
        Self { boot, micros: time.0.as_micros() as u64 }
    }

    /// The life of the process that issued it.
    pub fn boot(self) -> BootId {
        self.boot
    }

    /// Its reading. That means nothing beside any clock but the one that issued it.
    pub fn millis(self) -> u64 {
        self.micros / 1000
    }

    /// How long ago we issued this stamp, or `None` if this life of ours cannot have issued it.
    pub fn age(self, our_boot: BootId, now: LocalTime) -> Option<Duration> {
        if self.boot == our_boot {
            now.0.checked_sub(Duration::from_micros(self.micros))
        } else {
            None
        }
    }

    /// How long after `earlier` this was issued, on the issuer's clock, if one life issued both.
    pub fn since(self, earlier: Self) -> Option<Duration> {
        let micros = self.micros.saturating_sub(earlier.micros);
        (self.boot == earlier.boot).then_some(Duration::from_micros(micros))
    }

    /// The stamp of a moment that was `span` before this one.
    pub fn earlier_by(self, span: Duration) -> Self {
        let span = span.as_micros().try_into().unwrap_or(u64::MAX);
        Self { micros: self.micros.saturating_sub(span), ..self }
    }

    /// The stamp of a moment that was `span` after this one.
    pub fn later_by(self, span: Duration) -> Self {
        let span = span.as_micros().try_into().unwrap_or(u64::MAX);
        Self { micros: self.micros.saturating_add(span), ..self }
    }

    /// The earliest stamp after this one.
    pub fn next(self) -> Self {
        Self { micros: self.micros.saturating_add(1), ..self }
    }

    /// Whether the same life of the same process issued this stamp before `other`.
    pub fn precedes(self, other: Self) -> bool {
        self.boot == other.boot && self.micros < other.micros
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secs(readings: [u64; 2]) -> [Duration; 2] {
        readings.map(Duration::from_secs)
    }

    #[test]
    fn a_suspend_ends_permissions_but_not_promises() {
        let now = Clock::new(secs([5, 70])).advance(secs([6, 100]));
        assert_eq!(now.local - LocalTime::default(), Duration::from_secs(30));
        assert_eq!(now.patient - PatientTime::default(), Duration::from_secs(1));
    }

    #[test]
    fn a_suspend_ends_a_deadline() {
        let deadline =
            Clock::new(secs([5, 70])).deadline(LocalTime::default() + Duration::from_secs(3));
        assert_eq!(deadline.left_at(Deadline::at(secs([6, 71]))), Duration::from_secs(2));
        assert_eq!(deadline.left_at(Deadline::at(secs([6, 100]))), Duration::ZERO);
    }

    #[test]
    fn a_step_back_is_no_time_at_all() {
        let mut clock = Clock::new(secs([5, 5]));
        assert_eq!(clock.advance(secs([1, 1])), Now::default());
        assert_eq!(clock.advance(secs([2, 2])), Now::default() + Duration::from_secs(1));
    }

    #[test]
    fn a_stamp_has_an_age_only_in_the_life_that_issued_it() {
        let issued = LocalTime::default() + Duration::from_secs(2);
        let stamp = Stamp::new(BootId(1), issued);
        let later = issued + Duration::from_secs(3);
        assert_eq!(stamp.age(BootId(1), later), Some(Duration::from_secs(3)));
        assert_eq!(stamp.age(BootId(2), later), None);
        assert_eq!(stamp.age(BootId(1), LocalTime::default()), None);
    }
}
