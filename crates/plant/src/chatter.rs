//! The thousands of sensors that only monitor. They are the load on the point plane.
//!
//! Nothing is stored for each one, so half a million cost no more memory than a dozen. A sensor's
//! *rank* says how busy it is, and a fixed shuffle scatters the ranks over the ids.

use std::ops::Range;

use baton_model::{Line, PointId};
use fastrand::Rng;

/// Where each tier ends, in percent of the ranks, and its share of the changes not yet given out.
/// So the busiest 2% of sensors make half of the changes, and the busiest 20% make four fifths.
const TIERS: [(usize, f64); 3] = [(2, 0.5), (20, 0.6), (100, 1.0)];
/// A prime above any number of sensors, so that multiplying by it shuffles them.
const SHUFFLE: u64 = 2_654_435_761;
/// How far a reading strays from its sensor's usual value, as a share of the span.
const SPREAD: f64 = 0.01;

#[derive(Debug)]
pub struct Chatter {
    /// Runs of neighbouring sensors with one span, in order.
    runs: Vec<Run>,
    count: usize,
}

#[derive(Debug)]
struct Run {
    /// How many sensors the runs before this one have.
    after: usize,
    ids: Range<u32>,
    span: (f64, f64),
}

impl Chatter {
    pub fn new(line: &Line, sensors: impl Iterator<Item = PointId>) -> Self {
        let mut chatter = Self { runs: Vec::new(), count: 0 };
        for id in sensors {
            let span = line.catalog.span(id);
            match chatter.runs.last_mut() {
                Some(run) if run.ids.end == id.0 && run.span == span => run.ids.end += 1,
                _ => chatter.runs.push(Run { after: chatter.count, ids: id.0..id.0 + 1, span }),
            }
            chatter.count += 1;
        }
        chatter
    }

    /// Appends new readings of `wanted` different sensors, or of all if there are fewer.
    pub fn read(&self, wanted: usize, random: &mut Rng, changed: &mut Vec<(PointId, f32)>) {
        let (mut left, mut start) = (wanted.min(self.count), 0);
        for (end_percent, share) in TIERS {
            let end = self.count * end_percent / 100;
            let (size, beyond_later_tiers) = (end - start, left.saturating_sub(self.count - end));
            let taken = ((left as f64 * share) as usize).max(beyond_later_tiers).min(size);
            let first = random.usize(..size.max(1));
            changed.extend((first..first + taken).map(|i| self.reading(start + i % size, random)));
            (left, start) = (left - taken, end);
        }
    }

    fn reading(&self, rank: usize, random: &mut Rng) -> (PointId, f32) {
        let position = (rank as u64 * SHUFFLE % self.count as u64) as usize;
        let run = &self.runs[self.runs.partition_point(|run| run.after <= position) - 1];
        let id = run.ids.start + (position - run.after) as u32;
        (PointId(id), run.reading(id, random))
    }

    /// A new reading of one sensor, if it is one of these.
    pub fn value_of(&self, PointId(id): PointId, random: &mut Rng) -> Option<f32> {
        Some(self.runs.iter().find(|run| run.ids.contains(&id))?.reading(id, random))
    }
}

impl Run {
    fn reading(&self, id: u32, random: &mut Rng) -> f32 {
        let (usual, (min, max)) = (0.3 + 0.3 * Rng::with_seed(id.into()).f64(), self.span);
        (min + (max - min) * (usual + SPREAD * random.f64())) as f32
    }
}
