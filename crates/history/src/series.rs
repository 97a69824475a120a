//! What is recorded: for each point its changes, and for the whole line the seconds that were seen.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use baton_api::{Quality, Run};

/// Unix time. Every point is sampled at each whole second.
pub type Second = u32;

/// No file holds more than one period, so this is the most that is merged, sent or dropped at once.
pub const PERIOD: Second = 600;
/// We may yet record these last seconds ourselves.
pub const OURS_TO_RECORD: Second = 2;
/// The [grade](Run::grade) of a second in which no point was stale.
pub const FLAWLESS: u8 = 101;

/// What a point read from one second on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    pub at: Second,
    pub value: Option<f64>,
    pub quality: Quality,
}

/// A point's engineering unit. Release 0.2.0 recorded none.
pub type Unit = Option<Arc<str>>;

/// One point's changes, oldest first.
#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    pub name: Arc<str>,
    pub is_measured: bool,
    pub samples: Vec<Sample>,
    /// Its unit from each of these seconds on.
    pub units: Vec<(Second, Unit)>,
}

/// In the order of their names.
pub type AllSeries<'a> = Box<dyn Iterator<Item = io::Result<Series>> + 'a>;

/// Some seconds of a line's past, complete in themselves.
pub trait Source: Send + Sync {
    /// Those seconds, in order.
    fn runs(&self) -> &[Run];

    /// Every series, or those that it has of the `wanted`, which are sorted.
    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a>;

    /// Of sources that claim one second, only those with the most credit are believed to be of that time.
    /// One without any is not in question. It is the same throughout a run.
    fn credit(&self, _at: Second) -> Option<u32> {
        None
    }
}

impl Sample {
    /// Nothing is known of the point: it did not exist, or nothing was recorded.
    pub fn unknown(at: Second) -> Self {
        Self { at, value: None, quality: Quality::Bad }
    }

    /// Whether it is what the point truly read, and not the last that was heard of it.
    pub fn is_live(&self) -> bool {
        self.value.is_some() && self.quality != Quality::Stale
    }

    pub fn reads_as(&self, other: &Self) -> bool {
        (self.value, self.quality) == (other.value, other.quality)
    }
}

/// From the first second of these runs to the last.
pub fn extent(runs: &[Run]) -> Range<Second> {
    runs.first().map_or(0, |run| run.from)..runs.last().map_or(0, |run| run.until)
}

/// Adds a later run, as a part of the last if it continues that.
pub fn extend(runs: &mut Vec<Run>, run: Run) {
    match runs.last_mut() {
        Some(last) if (last.until, last.grade) == (run.from, run.grade) => last.until = run.until,
        _ => runs.push(run),
    }
}

/// Adds a later unit, unless it is the one in force.
pub fn note_unit(units: &mut Vec<(Second, Unit)>, at: Second, unit: &Unit) {
    if units.last().is_none_or(|last| last.1 != *unit) {
        units.push((at, unit.clone()));
    }
}

pub fn seconds_in(runs: &[Run]) -> u64 {
    runs.iter().map(|run| u64::from(run.until - run.from)).sum()
}

/// The stretch of this length, counted from 1970, that holds `second`.
pub fn aligned(second: Second, length: Second) -> Range<Second> {
    let start = second - second % length;
    start..start.saturating_add(length)
}

/// The part of each period that lies within the extent of these runs, if any of it was recorded.
pub fn periods_of(runs: &[Run]) -> impl Iterator<Item = Range<Second>> {
    let Range { start, end } = extent(runs);
    let starts_in =
        |run: &Run| (aligned(run.from, PERIOD).start..run.until).step_by(PERIOD as usize);
    let mut starts: Vec<_> = runs.iter().flat_map(starts_in).collect();
    starts.dedup();
    starts.into_iter().map(move |at| at.max(start)..aligned(at, PERIOD).end.min(end))
}

pub fn clamped(seconds: u64) -> Second {
    seconds.try_into().unwrap_or(Second::MAX)
}

pub fn in_ms(second: Second) -> u64 {
    u64::from(second) * 1000
}
