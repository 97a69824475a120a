//! What a client asks for beside a change itself: that it be made once, and in time.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Deadline, LocalTime};
use baton_os::clock::{self, SystemClock};
use baton_points::LONGEST_WAIT;

use super::{Refusal, Service};
use crate::copy::TurnedAway;

/// The connection on which somebody waits for an answer.
pub trait Client: Send + Sync {
    /// It is open for as long as the answer is awaited.
    fn socket(&self) -> RawFd;
    /// As of now, however long ago its task last ran. `has_news` says whether anything lies unread in its socket.
    fn has_hung_up(&self, has_news: bool) -> bool;
}

/// The headers of a change. Its times are moments of this process.
#[derive(Clone, Default)]
pub struct Terms {
    /// Who waits for it.
    pub client: Option<Arc<dyn Client>>,
    /// The client's name for a write.
    pub key: Option<String>,
    /// By when it must be begun.
    pub deadline: Option<Deadline>,
    /// The same, from a client that has only said for how long it waits.
    pub patience: Option<Deadline>,
    /// From when its client may have given it up, and written something newer.
    pub sent: Option<Deadline>,
    /// When its client gave it, if that was before it sent this request.
    pub given: Option<Deadline>,
    /// Where a write stands among its client's others.
    pub place: Option<baton_api::PlaceInStream>,
    /// For how long we waited to see whether the client would hang up. It counts against the wait for a majority.
    pub held_back: Duration,
    /// Whether its client sends each change as soon as the last is answered, so that any wait slows all that follow.
    pub is_in_lockstep: bool,
    /// The limit that it is beyond, if any.
    pub excess: Option<Excess>,
    /// A book, and a line for it that is saved in a write's own entry. So a batch's start brings its label.
    pub enclosure: Option<(String, String)>,
}

/// Why a request is to be turned away, unless it has a stop.
#[derive(Clone, Copy, Debug)]
pub struct Excess {
    /// For the metrics.
    pub why: TurnedAway,
    /// For its client.
    pub detail: &'static str,
}

impl Service {
    /// Refuses a change that is beyond a limit, and has no stop.
    pub fn check_limits(
        &self,
        terms: &Terms,
        has_stop: impl FnOnce() -> bool,
    ) -> Result<(), Refusal> {
        let Some(Excess { why, detail }) = terms.excess else { return Ok(()) };
        if has_stop() {
            return Ok(());
        }
        self.count_refusal(why);
        Err(Refusal::Busy(detail.into()))
    }
}

impl Terms {
    /// By when a write that begins `now` must have its place in the order.
    pub(super) fn last_moment(&self, clock: &SystemClock, now: LocalTime) -> LocalTime {
        let limits = self.deadline.into_iter().chain(self.patience).map(|it| clock.time_of(it));
        limits.fold(now + LONGEST_WAIT.saturating_sub(self.held_back), LocalTime::min)
    }

    /// Refuses a change that is too late.
    pub fn check_deadline(&self) -> Result<(), Refusal> {
        let has_passed = self.deadline.is_some_and(|it| clock::left_until(it).is_zero());
        if has_passed { Err(Refusal::Late) } else { Ok(()) }
    }
}
