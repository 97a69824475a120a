//! What a copy's driving side knows of whether it has been given every saved write.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, Roster, Timing};

/// The point plane says at every tick that it is in touch. After this long without, it is not.
const IN_TOUCH_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Currency {
    /// The newest epoch for which the point plane has delivered every saved write, and when it did.
    pub refreshed: Epoch,
    refreshed_at: LocalTime,
    /// Until it has for an epoch, whose saved writes it has delivered so far.
    pub sources: (Epoch, Copies),
    in_touch_at: Option<LocalTime>,
    /// When a survivor was last known to be saving its writes.
    pub merging_at: LocalTime,
}

impl Currency {
    pub fn note_refreshed(&mut self, now: LocalTime, epoch: Epoch) {
        assert!(epoch > self.refreshed, "an epoch is refreshed once");
        (self.refreshed, self.refreshed_at) = (epoch, now);
    }

    /// Whether a survivor that is back has had time to save its writes.
    pub fn is_complete(&self, now: LocalTime, epoch: Epoch, timing: &Timing) -> bool {
        let has_waited = now - self.refreshed_at.max(self.merging_at)
            >= timing.on_another_clock(timing.action_deadline);
        self.refreshed >= epoch && !epoch.is_token() && has_waited && self.is_confirmed(now, epoch)
    }

    pub fn note_in_touch(&mut self, now: LocalTime) {
        self.in_touch_at = Some(now);
    }

    pub fn is_confirmed(&self, now: LocalTime, epoch: Epoch) -> bool {
        epoch.is_token() || self.in_touch_at.is_some_and(|at| now - at < IN_TOUCH_FOR)
    }

    /// A survivor's steps count as confirmed, though it may lack saved writes. So its state is of use only
    /// once a majority has confirmed our own settings, or it and our sources meet every majority.
    pub fn may_follow(
        &self,
        now: LocalTime,
        epoch: Epoch,
        survivor: CopyId,
        roster: Roster,
    ) -> bool {
        let mut sources = if self.sources.0 == epoch { self.sources.1 } else { Copies::default() };
        sources.insert(survivor);
        self.refreshed >= epoch
            || self.is_confirmed(now, epoch)
            || roster.voters.are_witnesses(sources)
    }
}
