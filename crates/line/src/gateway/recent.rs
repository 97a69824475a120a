//! What a gateway's log must tell its next life about actions.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{ActionId, BootId, Outcome};
use baton_points::ACTION_RETENTION;

use super::Record;
use super::verdicts::{MOST_REMEMBERED, ending};

/// What the log shows of an action that some life has decided.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedAction {
    /// That life.
    pub boot: BootId,
    /// The client's name for it.
    pub id: ActionId,
    /// It is `Running` if the log shows no end.
    pub outcome: Outcome,
    /// For how long the gateway has run since it ended, or else for how long that life ran with it.
    pub age: Duration,
}

/// All that a log shows of the actions that are running or whose ids are still taken.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LoggedActions {
    /// Those that it shows.
    pub each: Vec<LoggedAction>,
    /// For how much longer an action that it has lost would have been among them.
    pub gap: Duration,
}

impl LoggedActions {
    /// Only a gateway whose disk `is_blank`, as `init` left it, has had no log to lose.
    pub fn of_no_log(is_blank: bool) -> Self {
        if is_blank { Self::default() } else { Self::default().with_gap() }
    }

    /// The same, from a log that may have lost its end.
    pub fn with_gap(self) -> Self {
        Self { gap: ACTION_RETENTION, ..self }
    }

    /// Whether it is the end of the last life that may be missing.
    pub(super) fn has_new_gap(&self) -> bool {
        self.gap == ACTION_RETENTION
    }
}

/// The actions that are running or whose ids are still taken. Times are on the log's clock.
#[derive(Debug)]
pub struct RecentActions {
    boot: BootId,
    /// Each with the time at which it had that age.
    actions: BTreeMap<ActionId, (LoggedAction, Duration)>,
    gap_until: Duration,
}

impl RecentActions {
    /// Goes on in the life `boot`, from what was known at `t`.
    pub fn new(t: Duration, boot: BootId, earlier: &LoggedActions) -> Self {
        let actions = earlier.each.iter().map(|it| (it.id.clone(), (it.clone(), t))).collect();
        Self { boot, actions, gap_until: t + earlier.gap }
    }

    /// Takes a record of this life.
    pub fn note_record(&mut self, t: Duration, record: &Record) {
        match *record {
            Record::Action { ref action, .. } => self.note(t, &action.id, Outcome::Running),
            Record::ActionEnded { ref id, ran, cut } => self.note(t, id, ending(ran, cut)),
            Record::ActionUnconfirmed { ref id, .. } => self.note(t, id, Outcome::Unknown),
            Record::ActionRefused { ref id } => self.note(t, id, Outcome::Refused),
            Record::ActionExpired { ref id } => self.note(t, id, Outcome::Expired),
            Record::LogGap => self.note_gap(t),
            Record::LogRefilled { ref ids } => self.note_refill(t, ids),
            _ => {}
        }
    }

    /// The same, as it is read from a file.
    pub fn note(&mut self, t: Duration, id: &ActionId, outcome: Outcome) {
        // A later life logs the end of an action that a crash cut off.
        let running = self.actions.get(id).filter(|(it, _)| !it.outcome.is_final());
        let boot = running.map_or(self.boot, |(action, _)| action.boot);
        let action = LoggedAction { boot, id: id.clone(), outcome, age: Duration::ZERO };
        self.actions.insert(id.clone(), (action, t));
    }

    /// Any action from before `t` may be missing.
    pub fn note_gap(&mut self, t: Duration) {
        self.gap_until = t + ACTION_RETENTION;
    }

    /// These were all that was missing. Nobody knows how they ended.
    pub fn note_refill(&mut self, t: Duration, ids: &[ActionId]) {
        for id in ids.iter() {
            self.note(t, id, Outcome::Unknown);
        }
        self.gap_until = t;
    }

    /// Forgets those that ended too long ago, and gives the rest as they stand at `t`. If they are
    /// too many, those that never ran go first: a flood of refusals must not free a dose's id.
    pub fn list(&mut self, t: Duration) -> LoggedActions {
        let aged = |(mut action, as_of): (LoggedAction, Duration)| {
            if action.outcome.is_final() || action.boot == self.boot {
                action.age += t.saturating_sub(as_of);
            }
            action
        };
        let mut actions: Vec<_> =
            std::mem::take(&mut self.actions).into_values().map(aged).collect();
        actions.retain(|action| !action.outcome.is_final() || action.age < ACTION_RETENTION);
        actions.sort_by_key(|LoggedAction { outcome, age, .. }| {
            (outcome.is_final(), matches!(outcome, Outcome::Refused | Outcome::Expired), *age)
        });
        if actions.len() > MOST_REMEMBERED {
            actions.truncate(MOST_REMEMBERED);
            self.note_gap(t);
        }
        let logged = LoggedActions { each: actions, gap: self.gap_until.saturating_sub(t) };
        *self = Self::new(t, self.boot, &logged);
        logged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_refusals_does_not_push_out_a_dose_that_ran() {
        let (dose, later) = (ActionId("dose".into()), Duration::from_secs(1));
        let mut recent = RecentActions::new(Duration::ZERO, BootId(1), &LoggedActions::default());
        recent.note(Duration::ZERO, &dose, Outcome::Done);
        for n in 0..2 * MOST_REMEMBERED {
            recent.note(later, &ActionId(n.to_string()), Outcome::Refused);
        }
        let LoggedActions { each: actions, gap } = recent.list(later);
        assert_eq!(gap, ACTION_RETENTION);
        assert_eq!((actions.len(), &actions[0].id), (MOST_REMEMBERED, &dose));
    }
}
