//! Which points the clients touch, and with what values.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use baton_admin::client::{Catalog, CatalogLoop, CopyClient, Kind};
use baton_audit::Name;
use fastrand::Rng;

const ZIPF_EXPONENT: f64 = 0.99;
const POINTS_PER_READ: usize = 100;
/// Reads take settings in the same groups as writes do, so that they would see half a batch.
pub(super) const GROUP: usize = 5;
/// The points of a recipe: all the parameters of a line of the usual size. A smaller line has fewer.
const RECIPE_POINTS: usize = 2400;
/// The generated points that take any value, and that no block reads.
const PARAMETER_TAG: &str = "-RCP";
/// The generated loops that get steps: they are quick, and disturb no other.
const PROBE_TAG: &str = "-FIC305";
/// As shares of a setpoint's span: an operator's trim, and a step that the output must show.
const TRIM: f64 = 0.005;
const STEP: f64 = 0.05;

/// The points of a generated line, by how often clients want them.
pub struct Targets {
    /// Loops' setpoints and recipe parameters, the most wanted first.
    pub(super) settings: Vec<Setting>,
    /// Setpoints that are only ever stepped, so that each step can be found at the actuator.
    pub(super) probes: Vec<Setting>,
    /// The parameters that a recipe sets.
    pub(super) recipe: Vec<Setting>,
    /// Measured and computed points, the most wanted first.
    pub(super) live: Vec<Name>,
    /// Actuators that take actions.
    pub(super) dosers: Vec<String>,
    /// Every loop.
    pub loops: Vec<CatalogLoop>,
    setting_ranks: Zipf,
    live_ranks: Zipf,
}

/// A written point, and the values that it may be given.
#[derive(Clone)]
pub(super) struct Setting {
    pub name: Name,
    low: f64,
    width: f64,
    span: f64,
}

impl Setting {
    /// With 52 random bits no value comes twice, so a value that is read names its write.
    pub fn fresh_value(&self, rng: &mut Rng) -> f64 {
        self.low + self.width * rng.f64()
    }

    pub fn step(&self) -> f64 {
        self.span * STEP
    }
}

impl Targets {
    /// Asks a copy what its line has. The ranking is fixed, so that all runs are alike.
    pub(super) async fn survey(copy: &CopyClient) -> Result<Self> {
        let Catalog { points, loops, actuators, .. } = copy.catalog().await?;
        let setpoints: Vec<_> = loops.iter().map(|block| &block.sp).collect();
        let present: BTreeMap<_, _> = copy.read(&setpoints).await?.points;
        let (mut settings, mut probes, mut live) = (Vec::new(), Vec::new(), Vec::new());
        for point in &points {
            let (name, span) = (Name::from(&point.name), point.max - point.min);
            if point.kind != Kind::Written {
                live.push(name);
            } else if let Some(reading) = present.get(&point.name) {
                // The process is real enough to be upset by a setpoint drawn from all of its span.
                let usual = reading.value.unwrap_or(point.min + span / 2.0);
                let width = span * TRIM;
                let low = (usual - width / 2.0).clamp(point.min, point.max - width - span * STEP);
                let list = if Self::is_probe(&name) { &mut probes } else { &mut settings };
                list.push(Setting { name, low, width, span });
            } else if name.contains(PARAMETER_TAG) {
                settings.push(Setting { name, low: point.min, width: span, span });
            }
        }
        let dosers: Vec<_> = actuators.into_iter().filter(|a| a.actions).map(|a| a.name).collect();
        ensure!(
            settings.len().min(live.len()) >= POINTS_PER_READ && !probes.is_empty(),
            "the load is made for the lines that `baton init` writes"
        );
        dosers.first().context("the line has no actuator that takes actions")?;
        let parameters = settings.iter().filter(|setting| setting.name.contains(PARAMETER_TAG));
        let recipe = parameters.take(RECIPE_POINTS).cloned().collect();
        let mut rng = Rng::with_seed(0);
        rng.shuffle(&mut settings);
        rng.shuffle(&mut live);
        let (setting_ranks, live_ranks) = (Zipf::new(settings.len()), Zipf::new(live.len()));
        Ok(Self { settings, probes, recipe, live, dosers, loops, setting_ranks, live_ranks })
    }

    /// Whether each write of this setpoint is a step of 5% of its span, up and down by turns.
    pub fn is_probe(setpoint: &str) -> bool {
        setpoint.contains(PROBE_TAG)
    }

    /// A group of `size` settings that always go together.
    pub(super) fn draw_settings(&self, size: usize, rng: &mut Rng) -> &[Setting] {
        let first = self.setting_ranks.draw(rng) / size * size;
        &self.settings[first.min(self.settings.len() - size)..][..size]
    }

    /// The points of one read: half of them written, and half live.
    pub(super) fn draw_read(&self, rng: &mut Rng) -> [BTreeSet<&Name>; 2] {
        let (mut written, mut live) = (BTreeSet::new(), BTreeSet::new());
        while written.len() < POINTS_PER_READ / 2 {
            written.extend(self.draw_settings(GROUP, rng).iter().map(|setting| &setting.name));
        }
        while written.len() + live.len() < POINTS_PER_READ {
            live.insert(&self.live[self.live_ranks.draw(rng)]);
        }
        [written, live]
    }

    /// Every point that the load may write.
    pub(super) fn all_written(&self) -> BTreeSet<&Name> {
        self.settings.iter().chain(&self.probes).map(|setting| &setting.name).collect()
    }
}

/// Ranks, drawn with a chance that falls as a power of the rank.
struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    fn new(ranks: usize) -> Self {
        let add = |sum: &mut f64, rank: usize| {
            *sum += (rank as f64).powf(-ZIPF_EXPONENT);
            Some(*sum)
        };
        Self { cumulative: (1..=ranks).scan(0.0, add).collect() }
    }

    fn draw(&self, rng: &mut Rng) -> usize {
        let chance = rng.f64() * self.cumulative[self.cumulative.len() - 1];
        self.cumulative.partition_point(|&sum| sum < chance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_rank_is_drawn_about_ten_times_as_often_as_the_tenth() {
        let (zipf, mut rng, mut counts) = (Zipf::new(100), Rng::with_seed(1), [0.0; 100]);
        for _ in 0..200_000 {
            counts[zipf.draw(&mut rng)] += 1.0;
        }
        assert!((counts[0] / counts[9] / 10f64.powf(ZIPF_EXPONENT) - 1.0).abs() < 0.05);
        assert!(counts[99] > 0.0);
    }
}
