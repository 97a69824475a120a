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
}

impl ActionLog {
    pub fn note(&mut self, t: Time, record: &Record) {
        for (action, since) in self.actions.values_mut() {
            action.ran = since.map_or(action.ran, |since| t - since);
        }
        if let Record::Action { action, .. } = record {
            let (boot, id, ran) = (action.stamp.boot(), action.id.clone(), Duration::ZERO);
            let logged = LoggedAction { boot, id, ran, has_ended: false, cut: None };
            self.actions.insert(action.id.clone(), (logged, Some(t)));
        } else if let Record::ActionEnded { id, ran, cut } = record
            && let Some((action, since)) = self.actions.get_mut(id)
        {
            (action.has_ended, action.ran, action.cut, *since) = (true, *ran, *cut, None);
        }
    }

    /// As in a real node, only those that have not ended are carried into the new life's file.
    pub fn begin_life(&mut self) -> Vec<LoggedAction> {
        let found = self.actions.values().map(|(action, _)| action.clone()).collect();
        self.actions.retain(|_, (action, _)| !action.has_ended);
        self.actions.values_mut().for_each(|(_, since)| *since = None);
        found
    }
}
