//! The entries of the alarm [journal](Journal), as its points hold them.

mod backlog;
mod wording;

pub use self::backlog::{AlarmChange, Backlog};
pub use self::wording::{WordedEntry, Wording};
use crate::{Journal, PointId};

const BLANK: f64 = Journal::BLANK;
const LAST_NUMBER: u64 = (1 << 52) - 1;

/// One change of an alarm's state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct JournalEntry {
    /// Its number.
    pub sequence: u64,
    /// Since 1970, by the holder's clock, if it knew.
    pub unix_ms: Option<u64>,
    /// The alarm's position among the line's, when the entry was made.
    pub alarm: u16,
    /// Its [key](crate::Alarm::key). The entries of earlier releases have none.
    pub key: Option<u64>,
    /// The number of the state that it entered.
    pub state: u8,
    /// Of the point that the alarm watches. NaN if it was bad.
    pub value: f32,
    /// Whether that point was forced.
    pub is_forced: bool,
}

impl JournalEntry {
    /// The first of the states: active, and not acknowledged.
    pub const RAISED: u8 = 0;
    /// The last of the states, which an alarm has until its first entry.
    pub const NORMAL: u8 = 5;

    /// The event is a whole number of 52 bits, from the top: a one, so that it is never blank, the
    /// state in 3, the force in 1, the alarm in 15 and the value in 32.
    fn encode(self) -> [f64; 4] {
        let event = 1 << 51 | u64::from(self.state) << 48 | u64::from(self.alarm) << 32;
        let event = event | u64::from(self.is_forced) << 47 | u64::from(self.value.to_bits());
        [Some(self.sequence), self.unix_ms, Some(event), self.key]
            .map(|number| number.map_or(BLANK, |number| number as f64))
    }

    /// Clients can write these points too, so any value must be harmless here.
    fn decode([sequence, time, event, key]: [f64; 4]) -> Option<Self> {
        let event = Some(event as u64).filter(|event| event >> 51 == 1)?;
        Some(Self {
            sequence: Some(sequence as u64).filter(|&it| it <= LAST_NUMBER)?,
            unix_ms: (time > BLANK).then_some(time as u64),
            alarm: (event >> 32) as u16 & 0x7fff,
            is_forced: event >> 47 & 1 == 1,
            key: (key > BLANK).then_some(key as u64),
            state: Some((event >> 48) as u8 & 0b111).filter(|&it| it <= Self::NORMAL)?,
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

impl Journal {
    /// Oldest first.
    pub fn entries(&self, setting: impl Fn(PointId) -> f64) -> Vec<JournalEntry> {
        let mut entries: Vec<_> =
            self.slots().filter_map(|slot| JournalEntry::decode(slot.map(&setting))).collect();
        entries.sort_by_key(|entry| entry.sequence);
        entries
    }

    /// What puts an entry into its slot.
    pub fn values_of(&self, entry: JournalEntry) -> impl Iterator<Item = (PointId, f64)> + use<> {
        self.slot(entry.sequence).into_iter().zip(entry.encode())
    }
}
