//! When a starting copy may begin to answer.
//!
//! Its points usually catch up long before its lease side's silence ends. If it is cut off in
//! between, they are old by the time it can vote, so it must be level with a majority once more.

use std::time::Duration;

use baton_lease::Readiness;
use baton_model::LocalTime;
use baton_points::Standing;

/// What the copy still waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// To be able to vote.
    Lease,
    /// To have caught up.
    Points,
    /// To have been level with a majority since this time, when both of those were first true.
    Level(LocalTime),
    Over,
}

impl Start {
    pub fn note_lease(&mut self, readiness: &Readiness) {
        match readiness {
            Readiness::Voting if *self == Self::Lease => {
                *self = Self::Points;
            }
            Readiness::Voting | Readiness::SavingCeiling => {}
            _ => *self = Self::Lease,
        }
    }

    /// `age` is how long ago the points were level with a majority.
    pub fn note_points(&mut self, now: LocalTime, standing: Standing, age: Duration) {
        *self = match (*self, standing) {
            (Self::Points, Standing::Serving) => Self::Level(now),
            (Self::Level(since), Standing::Serving) if age < now - since => Self::Over,
            (unchanged, _) => unchanged,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_os::clock::SystemClock;

    #[test]
    fn points_that_caught_up_before_a_cut_do_not_serve_when_it_heals() {
        let (healed, ms) = (SystemClock::start().now().local, Duration::from_millis);
        let mut start = Start::Lease;
        start.note_points(healed, Standing::Serving, ms(3000));
        start.note_lease(&Readiness::Voting);
        start.note_points(healed, Standing::Serving, ms(3000));
        start.note_points(healed + ms(50), Standing::Serving, ms(3050));
        assert_ne!(start, Start::Over);
        start.note_points(healed + ms(100), Standing::Serving, ms(10));
        assert_eq!(start, Start::Over);
    }
}
