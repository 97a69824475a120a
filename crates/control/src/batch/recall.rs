//! What each line of the record does to a batch, whether it is new or recalled.

use baton_model::{BatchState, HoldCause};

use super::{BatchBlock, Entry, Kind, Numbered, Recorded, WatchedAlarm};
use crate::scan::Scan;
use crate::state::Word;

/// How much a state knows of the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::FromRepr)]
pub enum Recall {
    /// It is blank, or a revision has just added the unit.
    #[default]
    Nothing,
    /// An earlier holder may yet turn out to have saved more. The batch can be held, but no line is saved, so nothing runs.
    Provisional,
    /// All of it.
    Complete,
}

impl Word for Recall {
    fn of_word(word: u64) -> Self {
        Self::from_repr(word as usize).unwrap_or_default()
    }

    fn to_word(self) -> u64 {
        self as u64
    }
}

impl BatchBlock {
    pub(super) fn take_record(&self, scan: &mut Scan<'_>, recorded: &Recorded) {
        match *recorded {
            Recorded::Saved(line) => self.outbox.confirm(scan, line),
            Recorded::Recalled { lines, ref batch, is_complete } => {
                if scan.get(self.recall) == Recall::Nothing || scan.get(self.recalled) != lines {
                    self.recall_batch(scan, lines, batch);
                }
                scan.set(
                    self.recall,
                    if is_complete { Recall::Complete } else { Recall::Provisional },
                );
            }
        }
    }

    pub(super) fn apply(&self, scan: &mut Scan<'_>, line: u64, entry: Entry) {
        let Entry { kind, step, subject, value } = entry;
        match kind {
            Kind::Begun => {
                self.forget_batch(scan);
                scan.set(self.recipe, Some(subject));
                scan.set(self.number, value as u64);
                scan.set(self.began_at, line);
            }
            Kind::Parameter => self.parameters.get(&subject).into_iter().for_each(|it| {
                scan.set(it.is_given, true);
                scan.set(it.given, value);
            }),
            Kind::Revision => scan.set(self.revision, value as u64),
            Kind::State => {
                scan.set(self.number, step.0.into());
                scan.set(self.state, entry.state());
                scan.set(self.entered_at, line);
                if !matches!(entry.state(), BatchState::Holding | BatchState::Held) {
                    scan.set(self.cause, 0.0);
                }
            }
            Kind::Cause => scan.set(self.cause, value),
            Kind::Step => {
                self.steps.get(&step).into_iter().for_each(|&it| scan.set(it, entry.state()));
                let phase = self.phases.iter().find(|it| it.config.state == subject);
                phase.into_iter().for_each(|it| it.enter(scan, step, entry.state()));
            }
            Kind::Input | Kind::Output => {
                let value = entry.number().unwrap_or(f64::NAN);
                self.phases.iter().for_each(|it| it.set_value(scan, subject, value));
            }
            Kind::Alarm => {
                let alarm = self.alarms.iter().find(|it| it.config.active == subject);
                alarm
                    .into_iter()
                    .for_each(|it| scan.set(it.entered, WatchedAlarm::word(value as u8)));
            }
            Kind::Full => scan.set(self.is_full, true),
            Kind::Asked | Kind::Answered | Kind::Order | Kind::By => {}
        }
    }

    /// A step that the record shows as running may have done all, part or none of its work, so the batch is held.
    fn recall_batch(&self, scan: &mut Scan<'_>, lines: u64, batch: &[Numbered]) {
        self.forget_batch(scan);
        self.outbox.go_on_from(scan, lines);
        scan.set(self.recalled, lines);
        batch.iter().for_each(|it| self.apply(scan, it.line, it.entry));
        self.phases.iter().for_each(|it| scan.set(it.has_lost_memory, true));
        if matches!(
            scan.get(self.state),
            BatchState::Running | BatchState::Holding | BatchState::Held | BatchState::Restarting
        ) {
            self.hold(scan, HoldCause::MemoryLost, Entry::NOTHING);
            // The plant may have moved, so even one that was held runs its logic for that again.
            let held = |scan: &Scan<'_>| {
                self.phases.iter().find(|it| scan.get(it.state) == BatchState::Held)
            };
            while let Some(phase) = held(scan) {
                self.enter_step(scan, phase, BatchState::Holding);
            }
        }
    }

    fn forget_batch(&self, scan: &mut Scan<'_>) {
        scan.set(self.recipe, None);
        scan.set(self.cause, 0.0);
        scan.set(self.revision, 0);
        scan.set(self.is_full, false);
        self.parameters.values().for_each(|it| scan.set(it.is_given, false));
        self.alarms.iter().for_each(|it| scan.set(it.entered, 0));
        let phases = self.phases.iter().map(|it| &it.state);
        let states = self.steps.values().chain(phases).chain([&self.state]);
        states.for_each(|&it| scan.set(it, BatchState::Idle));
    }
}
