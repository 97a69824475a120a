//! The part of a gateway's readings that goes to the holder.

use baton_model::{GatewayId, Line, LocalTime, PointId, Transition};

/// The latest reading of each sensor that control reads.
///
/// The I/O tells only of changes, so whoever scans it keeps this, from one life of the
/// [`Gateway`](crate::Gateway) to the next.
#[derive(Clone, Debug)]
pub struct Inputs {
    points: Vec<PointId>,
    pub(super) readings: Vec<f32>,
    /// When the oldest good one was taken, if the I/O reads ahead of the scan.
    pub oldest: Option<LocalTime>,
}

impl Inputs {
    /// Every reading is bad until it has been taken.
    pub fn new(line: &Line, gateway: GatewayId) -> Self {
        let points = line.behind(gateway).inputs.clone();
        assert!(points.is_sorted(), "the configuration lists inputs by id");
        Self { readings: vec![f32::NAN; points.len()], points, oldest: None }
    }

    /// The same under the next revision. The I/O tells of every sensor in its first scan under that.
    #[must_use]
    pub fn revised(&self, transition: &Transition, gateway: GatewayId) -> Self {
        let mut next = Self { oldest: self.oldest, ..Self::new(&transition.new, gateway) };
        let known = self.points.iter().copied().zip(self.readings.iter().copied());
        next.update(&transition.ids.keys::<_, Vec<_>>(known));
        next
    }

    /// Takes the readings that changed in a scan, and keeps those that control reads.
    pub fn update(&mut self, changed: &[(PointId, f32)]) {
        for (point, reading) in changed {
            if let Ok(position) = self.points.binary_search(point) {
                self.readings[position] = *reading;
            }
        }
    }
}
