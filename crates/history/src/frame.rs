//! One second of every point, as it waits in memory to be saved.

use std::sync::Arc;

use baton_api::{Kind, Quality, Run, Snapshot, SnapshotPoint};

use crate::block::POWERS_OF_TEN;
use crate::series::{AllSeries, Sample, Second, Series, Source};

/// A sensor's span is kept in at least this many steps, which is finer than most transmitters
/// measure. The digits beyond are noise, and would take more room than all the rest.
const LEAST_STEPS: f64 = 10_000.0;
/// Series of the line itself, in the order of [`Frame::new`]. No point has a colon in its name.
const OF_THE_LINE: [&str; 2] = ["line:epoch", "line:revision"];

/// The points of one catalog, by name.
#[derive(Default)]
pub struct Layout(Vec<Entry>);

struct Entry {
    name: Arc<str>,
    /// Its place in a snapshot.
    place: usize,
    is_measured: bool,
    /// What it is multiplied by to be rounded, if it is.
    scale: Option<f64>,
}

pub struct Frame {
    run: [Run; 1],
    layout: Arc<Layout>,
    readings: Vec<(Option<f64>, Quality)>,
}

impl Layout {
    pub fn new(points: Vec<SnapshotPoint>) -> Self {
        let line = OF_THE_LINE.map(|name| SnapshotPoint {
            name: name.into(),
            kind: Kind::Written,
            span: f64::INFINITY,
        });
        let entry = |(place, SnapshotPoint { name, kind, span })| {
            let is_measured = kind == Kind::Measured;
            let is_fine = |scale: &f64| span * scale >= LEAST_STEPS;
            // A span as wide as that says little of which digits matter.
            let is_rounded = is_measured && span <= LEAST_STEPS;
            let scale = POWERS_OF_TEN.into_iter().find(is_fine).filter(|_| is_rounded);
            Entry { name: name.into(), place, is_measured, scale }
        };
        let mut entries: Vec<_> = points.into_iter().chain(line).enumerate().map(entry).collect();
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Self(entries)
    }

    /// Before the first snapshot, no name is known to be wrong.
    pub fn lacks(&self, name: &str) -> bool {
        !self.0.is_empty() && self.find(name).is_none()
    }

    fn find(&self, name: &str) -> Option<&Entry> {
        Some(&self.0[self.0.binary_search_by(|entry| (*entry.name).cmp(name)).ok()?])
    }
}

impl Frame {
    /// Unless the snapshot is of another layout.
    pub fn new(at: Second, layout: Arc<Layout>, snapshot: Snapshot) -> Option<Self> {
        let Snapshot { mut readings, epoch, revision, .. } = snapshot;
        let is_current = |quality| !matches!(quality, Quality::Stale | Quality::Bad);
        let current = readings.iter().filter(|reading| is_current(reading.1)).count();
        let grade = (1 + 100 * current / readings.len().max(1)) as u8;
        readings.extend([epoch, revision].map(|number| (Some(number as f64), Quality::Good)));
        let run = [Run { from: at, until: at.checked_add(1)?, grade }];
        (readings.len() == layout.0.len()).then_some(Self { run, layout, readings })
    }

    fn series_of(&self, entry: &Entry) -> Series {
        let (value, quality) = self.readings[entry.place];
        let round = |value: f64| entry.scale.map_or(value, |scale| (value * scale).round() / scale);
        let value = value.map(round).filter(|value| value.is_finite());
        let samples = vec![Sample { at: self.run[0].from, value, quality }];
        Series { name: entry.name.clone(), is_measured: entry.is_measured, samples }
    }
}

impl Source for Frame {
    fn runs(&self) -> &[Run] {
        &self.run
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        let series = |entry| Ok(self.series_of(entry));
        match wanted {
            None => Box::new(self.layout.0.iter().map(series)),
            Some(names) => Box::new(names.iter().filter_map(|it| self.layout.find(it)).map(series)),
        }
    }
}
