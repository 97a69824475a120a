//! Finds the changes of alarms in committed states. The point plane numbers them, and sees that they are saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Alarm, AlarmChange, ForceKey, JournalEntry, Line, Program, Wording};

use crate::{AlarmState, Section, State};

const _: () = assert!(AlarmState::Unacknowledged as u8 == JournalEntry::RAISED);
const _: () = assert!(AlarmState::Normal as u8 == JournalEntry::NORMAL);

/// What a holder has noted for the alarm journal.
#[derive(Debug)]
pub struct Journal {
    /// Each alarm's.
    keys: Vec<u64>,
    wordings: Vec<Arc<Wording>>,
    /// By position, the alarms that watch a program, and say why that has stopped.
    explained: BTreeMap<usize, (Alarm, Program)>,
    /// What a force of each alarm's point is known by.
    watched: Vec<ForceKey>,
    /// Each alarm's state as saved when this epoch began, and as last noted in it.
    saved: Vec<AlarmState>,
    noted: Vec<Option<AlarmState>>,
}

impl Journal {
    /// One that has noted nothing.
    pub fn of(line: &Line) -> Self {
        let watched = |it: &Alarm| ForceKey::of_sensor(&line.catalog.name(it.when.point));
        let programs = BTreeMap::from_iter(line.programs.iter().map(|it| (it.fault, it)));
        let explained = line.alarms.iter().enumerate().filter_map(|(at, it)| {
            programs.get(&it.when.point).map(|&program| (at, (it.clone(), program.clone())))
        });
        Self {
            wordings: line.alarms.iter().map(|it| Wording::of(it, &it.text).into()).collect(),
            explained: explained.collect(),
            watched: line.alarms.iter().map(watched).collect(),
            keys: line.alarms.iter().map(Alarm::key).collect(),
            saved: vec![AlarmState::Normal; line.alarms.len()],
            noted: vec![None; line.alarms.len()],
        }
    }

    /// Begins an epoch, with each alarm's state as the point plane shows it before we have replied.
    /// That stands in for the last entry of an alarm which the ring no longer names.
    pub fn begin(&mut self, shown: impl IntoIterator<Item = AlarmState>) {
        self.saved = shown.into_iter().collect();
        self.noted.fill(None);
    }

    /// What may be news in a state. `time` is since 1970.
    pub fn note(
        &mut self,
        section: &Section,
        committed: &State,
        time: Option<Duration>,
    ) -> Vec<AlarmChange> {
        let mut changes = Vec::new();
        for (alarm, state, value) in section.alarms(committed) {
            let at = usize::from(alarm);
            let last = self.noted[at].replace(state);
            if last != Some(state) {
                let entry = JournalEntry {
                    sequence: 0,
                    unix_ms: time.map(|time| (time.as_millis() as u64).clamp(1, 1 << 52)),
                    alarm,
                    key: Some(self.keys[at]),
                    state: state as u8,
                    value: value.unwrap_or(f32::NAN),
                    is_forced: section.is_forced(committed, self.watched[at]),
                };
                let found_over = last.is_none().then_some(self.saved[at] as u8);
                let wording = self.wording(at, value);
                changes.push(AlarmChange { entry, wording, found_over, saved_before: 0 });
            }
        }
        changes
    }

    fn wording(&self, at: usize, watched: Option<f32>) -> Arc<Wording> {
        let explained = self.explained.get(&at).and_then(|(alarm, program)| {
            Some(Wording::of(alarm, &program.explain(watched?.into())?).into())
        });
        explained.unwrap_or_else(|| self.wordings[at].clone())
    }
}
