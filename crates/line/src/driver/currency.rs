//! What a copy's driving side knows of whether it has been given every saved write.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, Roster};

/// The point plane says at every tick that it is in touch. After this long without, it is not.
const IN_TOUCH_FOR: Duration = Duration::from_secs(1);
/// It says as often that a table is pending.
const PENDING_FOR: Duration = Duration::from_millis(250);
/// Nothing is driven meanwhile.
const TABLE_AWAITED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Currency {
    /// The newest epoch for which the point plane has delivered every saved write.
    pub refreshed: Epoch,
    /// Until it has for an epoch, whose saved writes it has delivered so far.
    pub sources: (Epoch, Copies),
    in_touch_at: Option<LocalTime>,
    /// When a survivor's table was last known to be on its way to the log.
    pub table_pending_at: Option<LocalTime>,
}

impl Currency {
    pub fn note_refreshed(&mut self, epoch: Epoch) {
        assert!(epoch > self.refreshed, "an epoch is refreshed once");
        self.refreshed = epoch;
    }

    /// Whether a holder that has lost a state, and made its epoch known at `claimed_at`, is to wait for such a table.
    pub fn awaits_a_table(&self, now: LocalTime, claimed_at: LocalTime) -> bool {
        self.table_pending_at.is_some_and(|at| now - at < PENDING_FOR)
            && now - claimed_at < TABLE_AWAITED_FOR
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
