//! The records of a survivor's values that the log has not saved.

use baton_api::RecordKind;
use baton_model::{LocalTime, PointId};
use baton_points::{Key, Ledger};

use super::point_thread::PointThread;
use super::records::{Keyed, Remark, number_of, unix_ms};

impl PointThread {
    /// Each of a survivor's values comes with the saved one to which it has given way. Every copy makes the same records.
    pub fn record_conflicts(&mut self, now: LocalTime, conflicts: &[(PointId, f64, f64)]) {
        let listed = conflicts.len().min(Ledger::Changes.most_values());
        for (nth, &(point, unsaved, saved)) in (1..).zip(&conflicts[..listed]) {
            let subject = self.line.catalog.name(point);
            let winner = Key { name: self.replica.saved_version(point).to_string(), digest: 0 };
            let number = number_of(Some(&winner), &(&subject, unsaved));
            let mut text = format!("a survivor's {unsaved} gave way to the saved {saved}");
            if nth == listed && listed < conflicts.len() {
                text += &format!(", and so did {} more of its values", conflicts.len() - listed);
            }
            let remark = Remark::new(RecordKind::Write, subject, text);
            self.record_once(now, Keyed::Unsaved, number, unix_ms(), remark);
        }
    }
}
