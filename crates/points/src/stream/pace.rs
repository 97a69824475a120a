//! When a mirror may ask for pages, and for how many.

use std::time::Duration;

use baton_model::LocalTime;

use super::{Congestion, Limit, Question, Reply};
use crate::window::Window;

/// We ask again when an answer is taking longer than the last one did, within these bounds.
const LEAST_PATIENCE: Duration = Duration::from_millis(150);
const MOST_PATIENCE: Duration = Duration::from_millis(400);

/// An answer that takes this much longer than the quickest has waited in a queue, which loses
/// nothing until it is full.
const QUEUED: Duration = Duration::from_millis(50);

/// The same for any page, even where loss already keeps the window small and jitter adds as much.
const QUEUED_LONG: Duration = Duration::from_millis(125);

/// An answer that comes before this has met no queue, so there is room for another page.
const PROMPT: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
pub(crate) struct Pace {
    /// Whether we still lack something that congestion kept from us. Congestion ends for every line
    /// at once, and whole windows from all of them would bring it back.
    pub is_held_back: bool,
    window: Window,
    asked: LocalTime,
    is_awaiting: bool,
    round_trip: Duration,
    quickest: Option<Duration>,
}

impl Pace {
    pub(super) fn may_ask(&self, now: LocalTime, congestion: Congestion) -> bool {
        let waited = now - self.asked;
        let patience = (self.round_trip * 5 / 4).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let is_expecting = self.is_awaiting && waited < patience;
        let is_pausing = congestion.is_present() && waited < congestion.pause();
        !is_expecting && !is_pausing
    }

    /// Notes that we ask, and says for how much.
    pub(super) fn ask(&mut self, now: LocalTime, congestion: Congestion) -> Limit {
        let was_prompt = now - self.asked < PROMPT;
        (self.asked, self.is_awaiting) = (now, true);
        if !congestion.is_present() && !self.is_held_back {
            return Limit::Pages(self.window.ask());
        }
        self.window.close();
        if congestion.is_present() || was_prompt { Limit::Pages(1) } else { Limit::Spare }
    }

    /// Counts a page of an answer. If a late one counted for the next question, that would seem
    /// prompt, and each would set off more.
    pub fn count(&mut self, now: LocalTime, reply: Reply) {
        self.round_trip = reply.to.age(now);
        let quickest = self.quickest.map_or(self.round_trip, |so_far| so_far.min(self.round_trip));
        self.quickest = Some(quickest);
        let is_last = reply.to == Question::at(self.asked) && self.window.receive(reply.pages);
        self.is_awaiting &= !is_last;
        let allowed = if is_last && !self.window.has_lost_lately() { QUEUED } else { QUEUED_LONG };
        if self.round_trip > quickest + allowed {
            self.window.halve();
        }
    }
}
