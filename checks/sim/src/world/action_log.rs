//! What a gateway's log tells its next life about actions.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_audit::Time;
use baton_line::{LoggedAction, Record};
use baton_model::ActionId;

#[derive(Default)]
pub(super) struct ActionLog {
    /// Each with the time at which it began, while the life that accepted it lasts.
    actions: BTreeMap<ActionId, (LoggedAction, Option<Time>)>,
    /// When this life last logged anything.
    last_record: Option<Time>,
}

impl ActionLog {
    pub fn note(&mut self, t: Time, record: &Record) {
        let passed = t - self.last_record.replace(t).unwrap_or(t);
        for (action, since) in self.actions.values_mut() {
            action.ran = since.map_or(action.ran, |since| t - since);
            action.ended_ago = action.ended_ago.map(|ago| ago + passed);
        }
        if let Record::Action { action, .. } = record {
            let (boot, id, ran) = (action.stamp.boot(), action.id.clone(), Duration::ZERO);
            let logged = LoggedAction { boot, id, ran, ended_ago: None, cut: None };
            self.actions.insert(action.id.clone(), (logged, Some(t)));
        } else if let Record::ActionEnded { id, ran, cut } = record
            && let Some((action, since)) = self.actions.get_mut(id)
        {
            (action.ran, action.cut, *since) = (*ran, *cut, None);
            action.ended_ago = Some(Duration::ZERO);
        }
    }

    pub fn begin_life(&mut self) -> Vec<LoggedAction> {
        self.last_record = None;
        self.actions.values_mut().for_each(|(_, since)| *since = None);
        self.actions.values().map(|(action, _)| action.clone()).collect()
    }
}
