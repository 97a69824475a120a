//! What becomes of a message between two nodes.

use std::time::Duration;

use baton_audit::Time;
use fastrand::Rng;

use crate::{Plane, ms};

/// More than any simulated line has.
const MOST_NODES: usize = 10;
const LONGEST_BURST: Duration = ms(400);
pub(crate) const LONGEST_STRAGGLE: Duration = ms(6_000);

/// How all links behave. Messages overtake one another whenever their delays differ.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The chance that a message is lost.
    pub loss: f32,
    /// The chance that its link goes dark, for up to 400 ms.
    pub bursts: f32,
    /// The chance that it arrives twice.
    pub duplication: f32,
    /// The longest ordinary delay.
    pub delay: Duration,
    /// The chance that it takes up to 6 s instead.
    pub stragglers: f32,
}

impl Conditions {
    /// Whether nodes can no longer be said to reach each other, as the promise of 2 s requires.
    pub(crate) fn is_severe(&self) -> bool {
        self.loss + self.stragglers > 0.01 || self.bursts > 0.0 || self.delay > ms(5)
    }
}

/// One direction between two nodes, which are named by their positions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub plane: Plane,
    pub from: usize,
    pub to: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Passage {
    #[default]
    Open,
    Clogged,
    Cut,
}

type PerLink<T> = [[[T; MOST_NODES]; MOST_NODES]; 2];

#[derive(Debug, Default)]
pub(crate) struct Network {
    pub conditions: Conditions,
    passages: PerLink<Passage>,
    dark_until: PerLink<Time>,
}

impl Network {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn obstruct(&mut self, Link { plane, from, to }: Link, how: Passage) {
        let passage = &mut self.passages[plane as usize][from][to];
        *passage = how.max(*passage);
    }

    pub fn passage(&self, Link { plane, from, to }: Link) -> Passage {
        self.passages[plane as usize][from][to]
    }

    /// How many times a message that is sent now sets out.
    pub fn departures(&mut self, now: Time, link: Link, rng: &mut Rng) -> usize {
        if self.passage(link) == Passage::Cut {
            return 0;
        }
        let dark_until = &mut self.dark_until[link.plane as usize][link.from][link.to];
        if rng.f32() < self.conditions.bursts {
            *dark_until = now + up_to(LONGEST_BURST, rng);
        }
        if now < *dark_until || rng.f32() < self.conditions.loss {
            return 0;
        }
        1 + usize::from(rng.f32() < self.conditions.duplication)
    }

    pub fn delay(&self, rng: &mut Rng) -> Duration {
        let straggles = rng.f32() < self.conditions.stragglers;
        let most = if straggles { LONGEST_STRAGGLE } else { self.conditions.delay };
        Duration::from_micros(30) + up_to(most + Duration::from_micros(200), rng)
    }
}

/// Any span from zero to `most`.
pub(crate) fn up_to(most: Duration, rng: &mut Rng) -> Duration {
    Duration::from_nanos(rng.u64(..=most.as_nanos() as u64))
}
