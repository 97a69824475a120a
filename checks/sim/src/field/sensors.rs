//! What one gateway's sensors read.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::PointId;
use fastrand::Rng;

use crate::Setup;
use crate::setup::Tank;

pub(crate) struct Sensors {
    flow: PointId,
    more_flows: Vec<PointId>,
    temperature: PointId,
    /// Those that read what they were last set to, the flow among them.
    steady: BTreeMap<PointId, f32>,
    /// What the gateway was last told of those.
    told: BTreeMap<PointId, f32>,
    noise: f32,
    /// Those that only operators look at, with their readings.
    displayed: Vec<(PointId, f32)>,
    pub changes_per_scan: usize,
    /// How old the readings already are when they are scanned.
    pub lag: Duration,
    /// In the present life of the gateway.
    scans: u32,
    /// Whether the next scan is to tell of every sensor.
    is_untold: bool,
    /// Its own, so that noise changes nothing else that is left to chance.
    rng: Rng,
}

impl Sensors {
    pub fn new(setup: &Setup, tank: &Tank, seed: u64) -> Self {
        Self {
            flow: tank.flow,
            more_flows: tank.more_flows.clone(),
            temperature: tank.temperature,
            steady: [(tank.flow, setup.flow)].into(),
            told: BTreeMap::new(),
            noise: setup.noise_percent,
            displayed: tank.displayed.iter().map(|&point| (point, 0.0)).collect(),
            changes_per_scan: setup.changes_per_scan,
            lag: Duration::ZERO,
            scans: 0,
            is_untold: true,
            rng: Rng::with_seed(seed),
        }
    }

    pub fn set(&mut self, point: PointId, value: f32) {
        self.displayed.retain(|&(displayed, _)| displayed != point);
        self.steady.insert(point, value);
    }

    pub fn reconnect(&mut self) {
        self.scans = 0;
        self.tell_again();
    }

    /// Real I/O tells of every sensor in its first scan under a revision, too.
    pub fn tell_again(&mut self) {
        self.is_untold = true;
        self.told.clear();
    }

    /// The readings that changed, by id. Every fourth scan of a quiet tank has none.
    pub fn scan(&mut self, flow_is_lost: bool) -> Vec<(PointId, f32)> {
        self.scans += 1;
        let mut changed = self.scan_displayed();
        let is_untold = std::mem::take(&mut self.is_untold);
        if is_untold {
            changed.extend(self.displayed.iter().copied());
        }
        if (is_untold || !self.scans.is_multiple_of(4))
            && !self.steady.contains_key(&self.temperature)
        {
            changed.insert(self.temperature, (self.scans % 100) as f32);
        }
        for &point in &self.more_flows {
            let noise = self.noise * (self.rng.f32() * 2.0 - 1.0);
            changed.insert(point, self.steady[&self.flow] + noise);
        }
        for (&point, &value) in &self.steady {
            let reading = match point == self.flow {
                true if flow_is_lost => f32::NAN,
                // Bumps are judged at this meter's valve, and more noise would pass for one.
                true => {
                    value
                        + self.noise.min(crate::swarm::NOISE_PERCENT) * (self.rng.f32() * 2.0 - 1.0)
                }
                false => value,
            };
            if self.told.insert(point, reading).map(f32::to_bits) != Some(reading.to_bits()) {
                changed.insert(point, reading);
            }
        }
        changed.into_iter().collect()
    }

    fn scan_displayed(&mut self) -> BTreeMap<PointId, f32> {
        let count = self.displayed.len();
        if self.scans == 1 {
            return BTreeMap::new();
        }
        // The first steps of a shuffle choose that many, and none twice.
        let changes = self.changes_per_scan.min(count);
        for at in 0..changes {
            self.displayed.swap(at, self.rng.usize(at..count));
            self.displayed[at].1 = self.rng.f32() * 100.0;
        }
        self.displayed[..changes].iter().copied().collect()
    }
}
