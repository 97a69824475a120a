//! Bad networks, and what each does to a datagram. No I/O: time is an argument.

use std::collections::{HashMap, HashSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

/// What the network does to every datagram between nodes. The default does nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Conditions {
    /// The share of datagrams that each direction of each link loses.
    pub loss_percent: f64,
    /// The mean length of a burst of loss. At zero, losses are independent.
    pub burst_ms: f64,
    /// A fixed delay.
    pub delay_ms: f64,
    /// A further delay, uniform from zero to this.
    pub jitter_ms: f64,
    /// A further delay, exponential with this mean.
    pub exponential_delay_ms: f64,
    /// The share of datagrams that arrive twice.
    pub duplicate_percent: f64,
    /// For how long in each minute everything is lost.
    pub blackout_ms: f64,
    /// The rate of one queue that all lines share, as a multiple of the healthy traffic.
    pub capacity: Option<f64>,
    /// How deep that queue is.
    pub queue_ms: f64,
}

/// The networks on which Baton is measured.
#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NamedNetwork {
    /// As the machine gives it
    Healthy,
    /// 1% loss, up to 20 ms of jitter, and a 200 ms blackout each minute
    Busy,
    /// 10% of datagrams lost, each independently, and no delay
    Lossy,
    /// 10% loss in bursts, 30 ms of mean delay, and one short queue for all lines
    Congested,
}

impl NamedNetwork {
    /// What must be injected to make it.
    pub fn conditions(self) -> Option<Conditions> {
        match self {
            Self::Healthy => None,
            Self::Busy => Some(Conditions::busy()),
            Self::Lossy => Some(Conditions::lossy()),
            Self::Congested => Some(Conditions::congested()),
        }
    }
}

impl Conditions {
    /// A little loss and jitter, and a ring that reconverges once a minute.
    pub fn busy() -> Self {
        Self { loss_percent: 1.0, jitter_ms: 20.0, blackout_ms: 200.0, ..Self::default() }
    }

    /// Heavy loss and nothing else, which a message of many datagrams seldom gets through whole.
    pub fn lossy() -> Self {
        Self { loss_percent: 10.0, ..Self::default() }
    }

    /// Heavy loss in bursts, long delays, and hardly more bandwidth than the plant needs.
    pub fn congested() -> Self {
        Self {
            loss_percent: 10.0,
            burst_ms: 50.0,
            exponential_delay_ms: 30.0,
            capacity: Some(1.25),
            queue_ms: 50.0,
            ..Self::default()
        }
    }

    /// Whether it is worse than [`Self::congested`], the worst on which output is promised.
    pub fn is_severe(&self) -> bool {
        let worst = Self::congested();
        let mean_delay_ms = self.delay_ms + self.jitter_ms / 2.0 + self.exponential_delay_ms;
        self.loss_percent > worst.loss_percent
            || self.burst_ms > worst.burst_ms
            || mean_delay_ms > worst.exponential_delay_ms
            || self.blackout_ms > Self::busy().blackout_ms
            || self.capacity.is_some()
                && (self.capacity < worst.capacity || self.queue_ms > worst.queue_ms)
    }
}

/// The datagrams that nodes sent over some span, and what became of them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    /// The span.
    pub seconds: f64,
    /// How many were sent.
    pub datagrams: u64,
    /// Their size, with IP and UDP headers.
    pub bytes: u64,
    /// How many bytes a second the shared queues take, if they are limited.
    pub capacity: Option<f64>,
    /// How many found the shared queue full.
    pub overflowed: u64,
    /// How many were lost on their link.
    pub lost: u64,
    /// The longest that the relay was seen to be behind, in taking them in or in handing them back.
    /// It should be a few milliseconds.
    pub relay_late_ms: u64,
}

/// One direction between two addresses.
pub type Link = (Ipv4Addr, Ipv4Addr);

/// [`Conditions`] in force. Times are milliseconds since they began.
pub struct Weather {
    conditions: Conditions,
    bytes_per_ms: Option<f64>,
    /// The addresses that are on a second network. The next two are for each network.
    second: HashSet<Ipv4Addr>,
    queue_empties_at: [f64; 2],
    blackout_phase: [f64; 2],
    /// When each link last carried a datagram, and whether it lost it.
    links: HashMap<Link, (f64, bool)>,
    traffic: Traffic,
    rng: Rng,
}

const MINUTE_MS: f64 = 60_000.0;

impl Weather {
    pub fn new(conditions: Conditions, healthy: Traffic, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let healthy_bytes_per_ms = healthy.bytes as f64 / healthy.seconds / 1e3;
        Self {
            conditions,
            bytes_per_ms: conditions.capacity.map(|times| times * healthy_bytes_per_ms),
            second: HashSet::new(),
            queue_empties_at: [0.0; 2],
            blackout_phase: [rng.f64() * MINUTE_MS; 2],
            links: HashMap::new(),
            traffic: Traffic {
                capacity: conditions.capacity.map(|times| times * healthy_bytes_per_ms * 1e3),
                ..Traffic::default()
            },
            rng,
        }
    }

    /// Gives these addresses a network of their own, which is as bad and has half the healthy traffic.
    pub fn with_second_network(mut self, addresses: HashSet<Ipv4Addr>) -> Self {
        if !addresses.is_empty() {
            self.bytes_per_ms = self.bytes_per_ms.map(|of_both| of_both / 2.0);
            (self.second, self.blackout_phase[1]) = (addresses, self.rng.f64() * MINUTE_MS);
        }
        self
    }

    /// After how long a datagram arrives: never, once or twice.
    pub fn fate(&mut self, now: Duration, link: Link, bytes: usize) -> [Option<Duration>; 2] {
        let now = now.as_secs_f64() * 1e3;
        self.traffic.datagrams += 1;
        self.traffic.bytes += bytes as u64;
        let network = usize::from(self.second.contains(&link.0));
        let Some(queued) = self.enqueue(now, network, bytes) else {
            self.traffic.overflowed += 1;
            return [None; 2];
        };
        let dark = (now + self.blackout_phase[network]) % MINUTE_MS < self.conditions.blackout_ms;
        if self.loses(now, link) || dark {
            self.traffic.lost += 1;
            return [None; 2];
        }
        let twice = self.rng.f64() * 100.0 < self.conditions.duplicate_percent;
        [true, twice]
            .map(|sent| sent.then(|| Duration::from_secs_f64((queued + self.delay()) / 1e3)))
    }

    pub fn traffic(&self, now: Duration) -> Traffic {
        Traffic { seconds: now.as_secs_f64(), ..self.traffic }
    }

    /// How long the datagram spends in the shared queue, or `None` if that is full.
    fn enqueue(&mut self, now: f64, network: usize, bytes: usize) -> Option<f64> {
        let Some(bytes_per_ms) = self.bytes_per_ms else { return Some(0.0) };
        let empties_at = &mut self.queue_empties_at[network];
        let wait = (*empties_at - now).max(0.0);
        (wait <= self.conditions.queue_ms).then(|| {
            *empties_at = now + wait + bytes as f64 / bytes_per_ms;
            *empties_at - now
        })
    }

    /// A link is either up or in a burst, for exponential spans (Gilbert's model in continuous
    /// time). Its memory of the last state fades with the time since, however little it carries.
    fn loses(&mut self, now: f64, link: Link) -> bool {
        let share = self.conditions.loss_percent / 100.0;
        let memory_ms = self.conditions.burst_ms * (1.0 - share);
        let chance = match self.links.get(&link) {
            Some(&(then, lost)) if memory_ms > 0.0 => {
                share + (f64::from(lost) - share) * ((then - now) / memory_ms).exp()
            }
            _ => share,
        };
        let lost = self.rng.f64() < chance;
        self.links.insert(link, (now, lost));
        lost
    }

    fn delay(&mut self) -> f64 {
        let Conditions { delay_ms, jitter_ms, exponential_delay_ms, .. } = self.conditions;
        let exponential = -exponential_delay_ms * (1.0 - self.rng.f64()).ln();
        (delay_ms + jitter_ms * self.rng.f64() + exponential).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: Link = (Ipv4Addr::new(127, 0, 0, 2), Ipv4Addr::new(127, 0, 0, 3));

    /// The delays of one datagram of `bytes` each millisecond, where 100 bytes is healthy.
    fn delays(conditions: Conditions, seconds: u64, bytes: usize) -> Vec<Option<f64>> {
        let healthy = Traffic { seconds: 1.0, bytes: 100_000, ..Traffic::default() };
        let mut weather = Weather::new(conditions, healthy, 1);
        let fates =
            (0..seconds * 1000).map(|t| weather.fate(Duration::from_millis(t), LINK, bytes));
        fates.map(|[delay, _]| delay.map(|delay| delay.as_secs_f64() * 1e3)).collect()
    }

    fn bursts(delays: &[Option<f64>]) -> Vec<f64> {
        let lost = delays.split(Option::is_some).filter(|run| !run.is_empty());
        lost.map(|run| run.len() as f64).collect()
    }

    fn mean(samples: &[f64]) -> f64 {
        samples.iter().sum::<f64>() / samples.len() as f64
    }

    fn assert_near(found: f64, wanted: f64) {
        assert!((found / wanted - 1.0).abs() < 0.05, "{found} is not near {wanted}");
    }

    #[test]
    fn a_congested_link_loses_a_tenth_in_bursts_of_50_ms_and_delays_by_30() {
        let delays = delays(Conditions::congested(), 3000, 100);
        assert_near(bursts(&delays).iter().sum::<f64>() / delays.len() as f64, 0.1);
        assert_near(mean(&bursts(&delays)), 50.0);
        assert_near(mean(&delays.into_iter().flatten().collect::<Vec<_>>()), 30.8);
    }

    #[test]
    fn a_busy_link_goes_dark_once_a_minute_and_otherwise_loses_one_in_a_hundred() {
        let delays = delays(Conditions::busy(), 600, 100);
        let (long, short): (Vec<_>, Vec<_>) = bursts(&delays).iter().partition(|&&ms| ms >= 200.0);
        assert_eq!(long.len(), 10);
        assert_near(short.iter().sum::<f64>() / delays.len() as f64, 0.01);
        assert!(delays.iter().flatten().all(|&delay| delay <= 20.0));
    }

    #[test]
    fn a_queue_offered_twice_its_capacity_drops_half_and_holds_the_rest_for_its_depth() {
        let queue = Conditions { capacity: Some(1.25), queue_ms: 50.0, ..Conditions::default() };
        let arrived: Vec<_> = delays(queue, 100, 250).into_iter().flatten().collect();
        assert_near(arrived.len() as f64, 50_000.0);
        assert_near(mean(&arrived), 51.0);
    }
}
