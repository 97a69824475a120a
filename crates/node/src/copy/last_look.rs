//! The moment at which a copy first says `serving`, after its start or after a token.
//!
//! Writes go on while it starts, so whatever it has fetched, another may have been saved since. It
//! therefore takes a last look at a majority, and makes its readers wait until that has ended. Nobody
//! who asks after the look has begun hears any state but `serving`, and all that was saved before is shown.

use std::time::Duration;

use baton_api::State;
use baton_model::LocalTime;

/// How long readers wait for the first look. It takes a round trip, and a tick if a write is in flight.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);

/// Each later one gets twice as long, up to this, which outlasts any write that is saved in time.
/// It gets more only while writes are ending: they are then slow, and a shorter look would never outlast them.
const MOST_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LastLook {
    /// The copy says this, and is not yet fit to say more.
    NotDue(State),
    /// It goes on saying this until the look ends. At the deadline it begins another.
    Begun {
        says: State,
        deadline: LocalTime,
        patience: Duration,
        /// How many writes had ceased to be pending when it began.
        settled: u64,
    },
    Done,
}

impl LastLook {
    /// A survivor may have missed saved writes. When its token ends it goes on answering, but vouches for nothing.
    pub const AFTER_A_TOKEN: Self = Self::NotDue(State::Provisional);

    /// What the copy says, if it is otherwise fit to say `fit`.
    pub fn state(self, fit: State) -> State {
        match self {
            Self::NotDue(says) | Self::Begun { says, .. } if fit == State::Serving => says,
            _ => fit,
        }
    }

    /// Returns whether the replica is to begin a look. One that cannot end would only keep readers waiting.
    pub fn advance(
        &mut self,
        now: LocalTime,
        fit: State,
        is_hopeless: bool,
        has_looked: bool,
        settled: u64,
    ) -> bool {
        let says = self.state(fit);
        let begun = |patience| Self::Begun { says, deadline: now + patience, patience, settled };
        let before = *self;
        *self = match before {
            _ if fit == State::Survivor => Self::AFTER_A_TOKEN,
            Self::Done => Self::Done,
            _ if fit != State::Serving || is_hopeless => Self::NotDue(says),
            Self::NotDue(_) => begun(FIRST_PATIENCE),
            Self::Begun { .. } if has_looked => Self::Done,
            Self::Begun { deadline, .. } if now < deadline => before,
            Self::Begun { patience, settled: then, .. } if settled > then => begun(patience * 2),
            Self::Begun { patience, .. } => begun((patience * 2).min(MOST_PATIENCE)),
        };
        self.is_under_way() && *self != before
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Begun { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_says_serving_only_after_a_look_that_began_when_it_was_fit_to() {
        for before in [State::CatchingUp, State::Provisional] {
            let (mut look, now) = (LastLook::NotDue(State::CatchingUp), LocalTime::default());
            assert!(!look.advance(now, before, false, true, 0));
            assert!(look.advance(now, State::Serving, false, true, 0));
            assert!(!look.advance(now, State::Serving, false, false, 0));
            assert_eq!(look.state(State::Serving), before);
            assert!(!look.advance(now, State::Serving, false, true, 0));
            assert_eq!(look.state(State::Serving), State::Serving);
        }
    }

    /// For how long readers wait at a stretch, and whether the copy serves within a minute, if every
    /// look would take `takes`. Writes end that often too, if at all.
    fn longest_wait_and_end(takes: Duration) -> (Duration, bool) {
        let (mut look, start) = (LastLook::NotDue(State::CatchingUp), LocalTime::default());
        let (mut began, mut longest) = (start, Duration::ZERO);
        for now in (0..600).map(|tenths| start + Duration::from_millis(100) * tenths) {
            let settled = (now - start).div_duration_f64(takes) as u64;
            if look.is_under_way() {
                longest = longest.max(now - began);
            }
            if look.advance(now, State::Serving, false, now - began >= takes, settled) {
                began = now;
            }
        }
        (longest, look == LastLook::Done)
    }

    #[test]
    fn a_look_outlasts_slow_writes_but_readers_do_not_wait_for_one_that_is_stuck() {
        for seconds in [3, 5] {
            let takes = Duration::from_secs(seconds);
            assert_eq!(longest_wait_and_end(takes), (takes, true));
        }
        assert_eq!(longest_wait_and_end(Duration::MAX), (MOST_PATIENCE, false));
    }

    #[test]
    fn a_look_that_readers_have_stopped_waiting_for_is_begun_again() {
        let (mut look, now) = (LastLook::NotDue(State::CatchingUp), LocalTime::default());
        assert!(look.advance(now, State::Serving, false, false, 0));
        assert!(look.advance(now + FIRST_PATIENCE, State::Serving, false, false, 0));
        assert!(!look.advance(now + FIRST_PATIENCE, State::Serving, true, false, 0));
        assert!(!look.is_under_way() && look.state(State::Serving) == State::CatchingUp);
    }
}
