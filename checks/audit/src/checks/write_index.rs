//! Every attempt to write each point, indexed for the checks of G5 and G7.

use std::collections::{BTreeMap, HashMap};

use crate::{Name, Origin, Records, Time, Write, WriteAnswer};

/// The maps are only ever looked up or sorted, so their order cannot reach the report.
pub(super) struct WriteIndex<'a> {
    by_point: HashMap<&'a str, PointWrites<'a>>,
}

/// All attempts to write one point.
#[derive(Default)]
pub(super) struct PointWrites<'a> {
    pub attempts: Vec<Attempt<'a>>,
    /// The attempts' positions, in the order of their values' bits.
    by_value: Vec<usize>,
    by_version: HashMap<&'a str, usize>,
    /// When the highest saved version rose, in order, and by which attempt.
    highs: Vec<(Time, usize)>,
    pub lowest_saved: Option<&'a Name>,
}

/// One point's part in one attempt.
#[derive(Clone, Copy)]
pub(super) struct Attempt<'a> {
    /// The attempt's position among the line's writes.
    pub number: usize,
    pub write: &'a Write,
    pub value: f64,
    /// From the answer, or for an attempt in doubt from the first read that showed its value.
    pub version: Option<&'a Name>,
}

impl<'a> WriteIndex<'a> {
    pub fn of(records: &'a Records) -> Self {
        let mut by_point: HashMap<_, PointWrites<'a>> = HashMap::new();
        for (number, write) in records.writes.iter().enumerate() {
            for written in &write.points {
                let version = written.version.as_ref().filter(|_| write.is_saved());
                let attempt = Attempt { number, write, value: written.value, version };
                by_point.entry(written.point.as_str()).or_default().add(attempt);
            }
        }
        by_point.values_mut().for_each(PointWrites::rank);
        let readings = records.reads.iter().flat_map(|read| &read.points);
        for reading in readings.filter(|reading| reading.origin == Origin::Written) {
            if let (Some(writes), Some(value), Some(version)) =
                (by_point.get_mut(reading.point.as_str()), reading.value, &reading.version)
            {
                writes.resolve_doubt(value, version);
            }
        }
        Self { by_point }
    }

    pub fn of_point(&self, point: &str) -> Option<&PointWrites<'a>> {
        self.by_point.get(point)
    }

    pub fn by_point(&self) -> BTreeMap<&'a str, &PointWrites<'a>> {
        self.by_point.iter().map(|(&point, writes)| (point, writes)).collect()
    }
}

impl<'a> PointWrites<'a> {
    /// The attempt that has this version.
    pub fn with_version(&self, version: &str) -> Option<&Attempt<'a>> {
        self.by_version.get(version).map(|&index| &self.attempts[index])
    }

    /// The attempts that sent this value.
    pub fn with_value(&self, value: f64) -> impl Iterator<Item = &Attempt<'a>> {
        self.positions_of(value).iter().map(|&i| &self.attempts[i])
    }

    /// This point's part in a write.
    pub fn part_of(&self, number: usize) -> &Attempt<'a> {
        &self.attempts[self.attempts.partition_point(|attempt| attempt.number < number)]
    }

    /// The highest of the attempts that were answered as saved before `t`.
    pub fn saved_before(&self, t: Time) -> Option<&Attempt<'a>> {
        let count = self.highs.partition_point(|&(ended, _)| ended < t);
        self.highs[..count].last().map(|&(_, index)| &self.attempts[index])
    }

    fn positions_of(&self, value: f64) -> &[usize] {
        let bits = |&index: &usize| self.attempts[index].value.to_bits();
        let rest = &self.by_value[self.by_value.partition_point(|i| bits(i) < value.to_bits())..];
        &rest[..rest.iter().take_while(|i| bits(i) == value.to_bits()).count()]
    }

    fn add(&mut self, attempt: Attempt<'a>) {
        let index = self.attempts.len();
        if let Some(version) = attempt.version {
            self.by_version.entry(version).or_insert(index);
            self.lowest_saved = Some(self.lowest_saved.map_or(version, |low| low.min(version)));
        }
        self.attempts.push(attempt);
    }

    fn resolve_doubt(&mut self, value: f64, version: &'a Name) {
        if let &[index] = self.positions_of(value)
            && self.attempts[index].write.answer == WriteAnswer::InDoubt
            && self.attempts[index].version.is_none()
            && !self.by_version.contains_key(version.as_str())
        {
            self.attempts[index].version = Some(version);
            self.by_version.insert(version, index);
        }
    }

    fn rank(&mut self) {
        let attempts = &self.attempts;
        self.by_value = (0..attempts.len()).collect();
        self.by_value.sort_by_cached_key(|&i| attempts[i].value.to_bits());
        let saved = (0..attempts.len()).filter(|&i| attempts[i].write.is_saved());
        self.highs = saved.map(|i| (attempts[i].write.call.ended, i)).collect();
        self.highs.sort();
        self.highs.dedup_by(|next, kept| attempts[next.1].version <= attempts[kept.1].version);
    }
}

/// A version, for evidence.
pub(super) fn describe(version: Option<&Name>) -> &str {
    version.map_or("none", Name::as_str)
}
