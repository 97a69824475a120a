//! The shapes of chance that a run is drawn from.

use std::time::Duration;

use fastrand::Rng;

use crate::network::up_to;

pub(super) struct Dice(Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Rng::with_seed(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn one_in(&mut self, n: u32) -> bool {
        self.0.u32(..n) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    /// Throws once for nothing, so that the seeds which once failed keep the throws that follow.
    pub fn skip(&mut self) -> &mut Self {
        self.0.u64(..);
        self
    }

    /// `count` of the choices, in any order.
    pub fn some<T: Copy>(&mut self, choices: &[T], count: usize) -> Vec<T> {
        let mut choices = choices.to_vec();
        self.0.shuffle(&mut choices);
        choices.truncate(count);
        choices
    }

    /// Each of the choices, or not.
    pub fn subset<T: Copy>(&mut self, choices: &[T]) -> Vec<T> {
        choices.iter().copied().filter(|_| self.0.bool()).collect()
    }

    pub fn between(&mut self, least: i32, most: i32) -> i32 {
        self.0.i32(least..=most)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        up_to(most, &mut self.0)
    }

    /// A span of any order of magnitude, from a thousandth of `most` up.
    pub fn any_scale(&mut self, most: Duration) -> Duration {
        let halvings = self.0.u32(..10);
        self.up_to(most / (1 << halvings))
    }
}
