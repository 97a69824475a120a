//! The alarm journal: a ring of written points, which the holder fills from states that were committed.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Alarm, Epoch, ForceKey, Line, LogPosition, PointId, Reply, Serial, Writes};

use crate::{AlarmState, Section, State};

const BLANK: f64 = baton_model::Journal::BLANK;
const LENGTH: usize = baton_model::Journal::LENGTH as usize;

/// One change of an alarm's state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    pub sequence: u64,
    /// Since 1970, by the holder's clock, if it knew.
    pub unix_ms: Option<u64>,
    /// The alarm's position among the line's, when the entry was made.
    pub alarm: u16,
    /// Its [key](Alarm::key). The entries of earlier releases have none.
    pub key: Option<u64>,
    pub state: AlarmState,
    /// Of the point that the alarm watches. NaN if it was bad.
    pub value: f32,
    /// Whether that point was forced.
    pub is_forced: bool,
}

impl Entry {
    /// The event is a whole number of 52 bits, from the top: a one, so that it is never blank, the
    /// state in 3, the force in 1, the alarm in 15 and the value in 32.
    fn encode(self) -> [f64; 4] {
        let event = 1 << 51 | (self.state as u64) << 48 | u64::from(self.alarm) << 32;
        let event = event | u64::from(self.is_forced) << 47 | u64::from(self.value.to_bits());
        [Some(self.sequence), self.unix_ms, Some(event), self.key]
            .map(|number| number.map_or(BLANK, |number| number as f64))
    }

    /// Clients can write these points too, so any value must be harmless here.
    fn decode([sequence, time, event, key]: [f64; 4]) -> Option<Self> {
        let event = Some(event as u64).filter(|event| event >> 51 == 1)?;
        Some(Self {
            sequence: Some(sequence as u64).filter(|sequence| sequence >> 52 == 0)?,
            unix_ms: (time > BLANK).then_some(time as u64),
            alarm: (event >> 32) as u16 & 0x7fff,
            is_forced: event >> 47 & 1 == 1,
            key: (key > BLANK).then_some(key as u64),
            state: AlarmState::from_repr((event >> 48) as usize & 0b111)?,
            value: f32::from_bits(event as u32),
        })
    }

    /// Where its alarm now stands among those with these keys, unless the file no longer has it.
    pub fn position_in(self, keys: &[u64]) -> Option<usize> {
        let then = usize::from(self.alarm);
        match (self.key, keys.get(then)) {
            (Some(key), there) if there != Some(&key) => keys.iter().position(|&it| it == key),
            (_, there) => there.and(Some(then)),
        }
    }
}

/// The entries in the ring, oldest first.
pub fn entries(ring: baton_model::Journal, setting: impl Fn(PointId) -> f64) -> Vec<Entry> {
    let mut entries: Vec<_> =
        ring.slots().filter_map(|slot| Entry::decode(slot.map(&setting))).collect();
    entries.sort_by_key(|entry| entry.sequence);
    entries
}

/// One copy's view of the journal, and the entries that it has made and not yet seen saved.
#[derive(Debug)]
pub struct Journal {
    ring: baton_model::Journal,
    /// Each alarm's.
    keys: Vec<u64>,
    /// What a force of each alarm's point is known by, if the line's protocol lets entries say that.
    watched: Vec<Option<ForceKey>>,
    /// The ring's points that have been written.
    saved: BTreeMap<PointId, f64>,
    through: LogPosition,
    /// By the first point of each one's slot.
    unsaved: BTreeMap<PointId, Entry>,
    last_sequence: u64,
    /// Each alarm's state as last entered, and as last noted in this epoch.
    entered: Vec<AlarmState>,
    noted: Vec<Option<AlarmState>>,
    /// What has been noted and has no number yet. Beyond a whole ring of it, changes are merged.
    waiting: Vec<Entry>,
    /// The entries of an earlier release, with the keys that they are to be saved again with.
    keyless: Vec<Entry>,
}

impl Journal {
    /// A line has one if it has any alarm.
    pub fn of(line: &Line) -> Option<Self> {
        let watched = |it: &Alarm| ForceKey::of_sensor(&line.catalog.name(it.when.point));
        Some(Self {
            watched: line
                .alarms
                .iter()
                .map(|it| (line.protocol >= 15).then(|| watched(it)))
                .collect(),
            ring: line.journal?,
            keys: line.alarms.iter().map(Alarm::key).collect(),
            saved: BTreeMap::new(),
            unsaved: BTreeMap::new(),
            last_sequence: 0,
            through: LogPosition::default(),
            entered: vec![AlarmState::Normal; line.alarms.len()],
            noted: vec![None; line.alarms.len()],
            waiting: Vec::new(),
            keyless: Vec::new(),
        })
    }

    /// Takes the next committed entries of the line's log.
    pub fn update(&mut self, writes: &Writes) {
        self.through = writes.through;
        for (point, setting) in writes.settings.iter().filter(|it| self.ring.has(it.0)) {
            self.saved.insert(*point, setting.value);
            if self.unsaved.get(point).is_some_and(|it| it.sequence as f64 <= setting.value) {
                self.unsaved.remove(point);
            }
        }
    }

    /// Begins an epoch, with each alarm's state as the point plane shows it before we have replied.
    /// That stands in for the last entry of an alarm which the ring no longer names.
    pub fn begin(&mut self, shown: impl IntoIterator<Item = AlarmState>) {
        self.entered = shown.into_iter().collect();
        self.noted.fill(None);
        self.waiting.clear();
    }

    /// Goes on from the entries of earlier holders. Call it in each epoch, once those are known.
    pub fn resume(&mut self) {
        let entries = entries(self.ring, |id| self.saved.get(&id).copied().unwrap_or(BLANK));
        if entries.len() < LENGTH {
            self.entered.fill(AlarmState::Normal);
        }
        self.unsaved.clear();
        self.keyless.clear();
        self.last_sequence = entries.last().map_or(0, |entry| entry.sequence);
        for entry in entries {
            let Some(position) = entry.position_in(&self.keys) else { continue };
            self.entered[position] = entry.state;
            if entry.key.is_none() {
                self.keyless.push(Entry { key: Some(self.keys[position]), ..entry });
            }
        }
    }

    /// Notes what may be news in a state, even before the entries can be numbered. `time` is since 1970.
    pub fn note(&mut self, section: &Section, committed: &State, time: Option<Duration>) {
        for (alarm, state, value) in section.alarms(committed) {
            if self.waiting.len() < self.noted.len() + LENGTH
                && self.noted[usize::from(alarm)].replace(state) != Some(state)
            {
                let unix_ms = time.map(|time| (time.as_millis() as u64).clamp(1, 1 << 52));
                let value = value.unwrap_or(f32::NAN);
                let key = Some(self.keys[usize::from(alarm)]);
                let is_forced = self.watched[usize::from(alarm)]
                    .is_some_and(|it| section.is_forced(committed, it));
                self.waiting.push(Entry {
                    sequence: 0,
                    unix_ms,
                    alarm,
                    key,
                    state,
                    value,
                    is_forced,
                });
            }
        }
    }

    /// Makes an entry of each change that has been noted, as far as the ring has room. The journal must have been resumed.
    pub fn enter(&mut self, epoch: Epoch) -> Reply {
        let mut entries = std::mem::take(&mut self.keyless);
        let mut waiting = std::mem::take(&mut self.waiting).into_iter();
        while entries.len() < LENGTH
            && self.is_free(self.last_sequence + 1)
            && let Some(entry) = waiting.next()
        {
            let last = std::mem::replace(&mut self.entered[usize::from(entry.alarm)], entry.state);
            if last != entry.state {
                self.last_sequence += 1;
                entries.push(Entry { sequence: self.last_sequence, ..entry });
            }
        }
        self.waiting.extend(waiting);
        let slot = |entry: Entry| (self.ring.slot(entry.sequence)[0], entry);
        let newest = BTreeMap::from_iter(entries.into_iter().map(slot));
        self.unsaved.extend(&newest);
        self.reply(epoch, newest.values())
    }

    /// An entry that is replaced before the log has had it would be in no record.
    fn is_free(&self, sequence: u64) -> bool {
        let first = self.ring.slot(sequence)[0];
        self.unsaved
            .get(&first)
            .is_none_or(|it| self.saved.get(&first) == Some(&(it.sequence as f64)))
    }

    /// The entries that have yet to be seen saved.
    pub fn unsaved(&self, epoch: Epoch) -> Reply {
        self.reply(epoch, self.unsaved.values())
    }

    fn reply<'a>(&self, epoch: Epoch, entries: impl Iterator<Item = &'a Entry>) -> Reply {
        let values =
            entries.flat_map(|it| self.ring.slot(it.sequence).into_iter().zip(it.encode()));
        let values = values.map(|(point, value)| (point, value, Serial::default())).collect();
        Reply {
            keys: Vec::new(),
            seen: self.through,
            number: (epoch, self.last_sequence),
            cutoffs: BTreeMap::new(),
            values,
        }
    }
}
