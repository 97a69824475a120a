//! The alarm journal: a ring of written points, saved in the same batch as the change it records.

use std::time::Duration;

use baton_model::{Line, PointId};

use crate::AlarmState;
use crate::scan::Scan;
use crate::values::Values;

const BLANK: f64 = baton_model::Journal::BLANK;

/// One change of an alarm's state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub sequence: u64,
    /// Since 1970, by the holder's clock, if it knew.
    pub unix_ms: Option<u64>,
    pub alarm: u16,
    pub state: AlarmState,
    /// Of the point that the alarm watches. NaN if it was bad.
    pub value: f32,
}

impl Entry {
    /// The event is a whole number of 52 bits, from the top: a one, so that it is never blank, the
    /// state in 3, the alarm in 16 and the value in 32.
    fn encode(self) -> [f64; 3] {
        let event = 1 << 51 | (self.state as u64) << 48 | u64::from(self.alarm) << 32;
        let event = event | u64::from(self.value.to_bits());
        [self.sequence as f64, self.unix_ms.map_or(BLANK, |ms| ms as f64), event as f64]
    }

    /// Clients can write these points too, so any value must be harmless here.
    fn decode([sequence, time, event]: [f64; 3]) -> Option<Self> {
        let event = Some(event as u64).filter(|event| event >> 51 == 1)?;
        Some(Self {
            sequence: Some(sequence as u64).filter(|sequence| sequence >> 52 == 0)?,
            unix_ms: (time > BLANK).then_some(time as u64),
            alarm: (event >> 32) as u16,
            state: AlarmState::from_repr((event >> 48) as usize & 0b111)?,
            value: f32::from_bits(event as u32),
        })
    }
}

/// The entries in the ring, oldest first.
pub fn entries(ring: baton_model::Journal, setting: impl Fn(PointId) -> f64) -> Vec<Entry> {
    let mut entries: Vec<_> =
        ring.slots().filter_map(|slot| Entry::decode(slot.map(&setting))).collect();
    entries.sort_by_key(|entry| entry.sequence);
    entries
}

#[derive(Debug)]
pub struct Journal {
    ring: baton_model::Journal,
    last_sequence: u64,
    /// Each alarm's state as last noted, if that is known.
    states: Vec<Option<AlarmState>>,
    pub time_of_day: Option<Duration>,
}

impl Journal {
    pub fn of(line: &Line) -> Option<Self> {
        let states = vec![None; line.alarms.len()];
        Some(Self { ring: line.journal?, last_sequence: 0, states, time_of_day: None })
    }

    /// Goes on from the entries of earlier holders.
    pub fn restore(&mut self, values: &Values) {
        let entries = entries(self.ring, |id| values.setting(id));
        let is_whole = entries.len() < baton_model::Journal::LENGTH as usize;
        self.states.fill(is_whole.then_some(AlarmState::Normal));
        self.last_sequence = entries.last().map_or(0, |entry| entry.sequence);
        for entry in entries {
            if let Some(state) = self.states.get_mut(usize::from(entry.alarm)) {
                *state = Some(entry.state);
            }
        }
    }

    /// Makes an entry if the alarm is known to have been in another state.
    pub fn note(&mut self, scan: &mut Scan<'_>, alarm: u16, state: AlarmState, watched: PointId) {
        if self.states[usize::from(alarm)].replace(state).is_none_or(|before| before == state) {
            return;
        }
        self.last_sequence += 1;
        let entry = Entry {
            sequence: self.last_sequence,
            unix_ms: self.time_of_day.map(|time| (time.as_millis() as u64).clamp(1, 1 << 52)),
            alarm,
            state,
            value: scan.values.get(watched).map_or(f32::NAN, |value| value as f32),
        };
        for (point, value) in self.ring.slot(entry.sequence).into_iter().zip(entry.encode()) {
            scan.save(point, value);
        }
    }
}
