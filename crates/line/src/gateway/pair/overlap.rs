//! A writer whose clock has stood still cannot know that it has been replaced, until it hears so. It can then tell
//! whether its last command may have followed its partner's first, and says so.
//! `journal/bugs/a-paused-writer-obeys-an-old-command.md` has the reasons.

use std::time::Duration;

use baton_lease::Obeyed;
use baton_model::{LocalTime, Stamp, Timing};

use crate::StateId;

/// It is over at once, and is told for so long, to be seen.
const TOLD_FOR: Duration = Duration::from_secs(600);

/// The last command that may have been written after the partner's, and when we learned that.
#[derive(Debug, Default)]
pub(super) struct Overlap(Option<(StateId, LocalTime)>);

impl Overlap {
    /// The holder says that the partner has been writing for this long. A delay of that word only makes it too short,
    /// so clocks that keep their margin never show an overlap.
    pub fn check(
        &mut self,
        (now, stamp): (LocalTime, Stamp),
        last: Obeyed,
        partner_writes_for: Duration,
        timing: &Timing,
    ) {
        let Some(obeyed_ago) = stamp.since(last.at) else { return };
        let is_known = self.0.is_some_and(|(command, _)| command == last.state);
        if !is_known && timing.on_another_clock(obeyed_ago) < partner_writes_for {
            self.0 = Some((last.state, now));
        }
    }

    pub fn is_recent(&self, now: LocalTime) -> bool {
        self.0.is_some_and(|(_, learned_at)| now - learned_at < TOLD_FOR)
    }
}
