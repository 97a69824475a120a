//! What a gateway's log tells its next life about actions.

use std::time::Duration;

use baton_audit::Time;
use baton_line::{LoggedActions, RecentActions, Record};
use baton_model::BootId;

#[derive(Default)]
pub(super) struct ActionLog {
    recent: Option<RecentActions>,
    last_record: Duration,
    /// A log is not synced, so one whose machine has rebooted may lack its end.
    pub has_lost_power: bool,
    pub has_had_a_gap: bool,
}

impl ActionLog {
    pub fn note(&mut self, t: Time, record: &Record) {
        self.last_record = t - Time(0);
        self.has_had_a_gap |= *record == Record::LogGap;
        for recent in self.recent.iter_mut() {
            recent.note_record(t - Time(0), record);
        }
    }

    pub fn begin_life(&mut self, t: Time, boot: BootId, is_blank: bool) -> LoggedActions {
        let found = self.recent.as_mut().map(|it| it.list(self.last_record));
        let has_lost_power = std::mem::take(&mut self.has_lost_power);
        let found = found.map(|it| if has_lost_power { it.with_gap() } else { it });
        let found = found.unwrap_or_else(|| LoggedActions::of_no_log(is_blank));
        self.has_had_a_gap |= !found.gap.is_zero();
        self.last_record = t - Time(0);
        self.recent = Some(RecentActions::new(self.last_record, boot, &found));
        found
    }
}
