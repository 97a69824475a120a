//! What a gateway's log tells its next life about actions.

use std::time::Duration;

use baton_audit::Time;
use baton_line::{LoggedAction, RecentActions, Record};
use baton_model::BootId;

#[derive(Default)]
pub(super) struct ActionLog {
    recent: Option<RecentActions>,
    last_record: Duration,
}

impl ActionLog {
    pub fn note(&mut self, t: Time, record: &Record) {
        self.last_record = t - Time(0);
        self.recent.iter_mut().for_each(|recent| recent.note_record(t - Time(0), record));
    }

    pub fn begin_life(&mut self, t: Time, boot: BootId) -> Vec<LoggedAction> {
        let found = self.recent.as_mut().map(|it| it.list(self.last_record)).unwrap_or_default();
        self.last_record = t - Time(0);
        self.recent = Some(RecentActions::new(self.last_record, boot, &found));
        found
    }
}
