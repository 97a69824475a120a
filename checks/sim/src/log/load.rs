//! The standard load of writes.

use std::time::Duration;

use fastrand::Rng;

use super::Plant;

/// Writes of one register at random times, through every copy that serves. A few registers get most of them.
#[derive(Debug)]
pub struct Load {
    rng: Rng,
    /// Writes a second on each line.
    rate: f64,
    /// The share of the writes that go to each register or an earlier one.
    shares: Vec<f64>,
}

impl Load {
    /// So many writes a second, spread over so many registers by Zipf's law with an exponent of 0.99.
    pub fn new(rate: f64, registers: u32, seed: u64) -> Self {
        let sums = (1..=registers).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-0.99);
            Some(*sum)
        });
        let sums: Vec<_> = sums.collect();
        let shares = sums.iter().map(|sum| sum / sums[sums.len() - 1]).collect();
        Self { rng: Rng::with_seed(seed), rate, shares }
    }

    /// The time until the next write on any of so many lines, its register, and a number that picks its copy.
    pub fn next(&mut self, lines: usize) -> (Duration, u32, usize) {
        let wait = -(1.0 - self.rng.f64()).ln() / self.rate / lines as f64;
        let share = self.rng.f64();
        let register = self.shares.partition_point(|&it| it < share);
        (Duration::from_secs_f64(wait), register as u32, self.rng.usize(..))
    }

    /// Lets about so much time pass under this load.
    pub fn run(&mut self, plant: &mut Plant, span: Duration) {
        let (end, everyone) = (plant.now() + span, plant.everyone().collect::<Vec<_>>());
        while plant.now() < end {
            let (wait, register, pick) = self.next(plant.setup.lines);
            plant.run_for(wait);
            let at = everyone[pick % everyone.len()];
            if plant.replica(at).is_some_and(|it| it.status().is_serving) {
                plant.write(at, [register]);
            }
        }
    }
}
