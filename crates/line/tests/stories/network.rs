//! The three networks on which takeovers are measured, without their shared queue.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::NodeId;

pub struct Network {
    /// How many messages have been sent.
    pub sent: usize,
    kind: Kind,
    dice: fastrand::Rng,
    /// For each direction of each link: whether it is in a burst of loss, and until when.
    bursts: BTreeMap<(NodeId, NodeId), (bool, Duration)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// A millisecond's delay.
    Quiet,
    /// 1% loss, up to 20 ms of jitter, and a blackout of 200 ms each minute.
    Busy,
    /// 10% loss in bursts of 50 ms on average, and a delay of 30 ms on average.
    Congested,
    /// The same, with the shared queue full: 50 ms more, and 5% more loss.
    Saturated,
    /// A second in a queue, which is too long for any lease.
    Swamped,
}

impl Network {
    pub fn new(kind: Kind, seed: u64) -> Self {
        Self { sent: 0, kind, dice: fastrand::Rng::with_seed(seed), bursts: BTreeMap::new() }
    }

    pub fn quiet() -> Self {
        Self::new(Kind::Quiet, 0)
    }

    /// When a message that is sent now arrives, if it does.
    pub fn arrival(&mut self, now: Duration, from: NodeId, to: NodeId) -> Option<Duration> {
        self.sent += 1;
        let dice = &mut self.dice;
        let mut exponential =
            |ms: f64| Duration::from_secs_f64(-(1.0 - dice.f64()).ln() * ms / 1e3);
        match self.kind {
            Kind::Quiet => Some(now),
            Kind::Swamped => Some(now + Duration::from_secs(1)),
            Kind::Busy if (30_000..30_200).contains(&(now.as_millis() % 60_000)) => None,
            Kind::Busy => {
                (dice.f64() >= 0.01).then(|| now + Duration::from_micros(dice.u64(..20_000)))
            }
            Kind::Congested | Kind::Saturated => {
                let (is_lossy, until) = self.bursts.entry((from, to)).or_default();
                while *until <= now {
                    *is_lossy = !*is_lossy;
                    *until += exponential(if *is_lossy { 50.0 } else { 450.0 });
                }
                let due = (!*is_lossy).then(|| now + exponential(30.0))?;
                match self.kind {
                    Kind::Congested => Some(due),
                    _ => (dice.f64() >= 0.05).then(|| due + Duration::from_millis(50)),
                }
            }
        }
    }
}
