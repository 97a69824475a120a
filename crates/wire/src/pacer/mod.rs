//! How many datagrams a node may have on their way, of what no output waits for, if they are to leave no queue.
//!
//! A fixed window will not do. Leases do not slow down for it, so it sits in the queue for as long as the
//! link's *spare* capacity takes to carry it. Even one datagram can be too much, so a sender also rests.
//! Loss alone shrinks nothing. The window is the node's, and not each peer's, since one link may carry them all.
//!
//! A copy has one pacer, for the log's requests and entries and for the pieces of whatever is larger. All their
//! answers time it, and the leases tell it what [`Room`] they find.

mod queue_watch;
mod spacer;
mod width;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{LocalTime, NodeId};

pub use self::queue_watch::QueueWatch;
pub use self::spacer::Spacer;
pub(crate) use self::width::Width;

/// After a pause of this length, nothing is known of the network.
const PAUSE: Duration = Duration::from_secs(1);
const FIRST_WINDOW: f64 = 2.0;
/// The least that an answer adds to the window, however near its round trip is to a queue's.
const LEAST_GROWTH: f64 = 0.1;

/// Jitter delays some datagrams, and a queue all. So a round trip is the shortest of so many, if they are so recent.
const SAMPLES: (usize, Duration) = (3, Duration::from_millis(200));

/// On a narrow link, a round trip that is this much longer than without our load shows a queue of our own.
/// Commands pass that twice, beside other senders' pieces, and must still come within their cycle.
const OWN_QUEUE: Duration = Duration::from_millis(25);
/// Each arrival then takes so much off the window, which halves it in a round trip.
const SHRINKAGE: f64 = 0.5;

/// No round trip warns of another sender that begins at the same moment. So on a narrow link each has only so many
/// full datagrams on their way, and one more for each so much of its distance.
const NARROW_WINDOW: (usize, Duration) = (4, Duration::from_millis(4));

/// No line takes a round trip as short as this for a queue.
const QUICK: Duration = Duration::from_millis(150);

/// With a fifth of a link free, a queue takes so many times its share of the round trip to drain.
const RESTS_PER_DELAY: u32 = 3;
/// Its peers must not think that the sender has given up.
const LONGEST_REST: Duration = Duration::from_millis(400);

/// What the network can spare, as the leases find it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// Whether it is [narrow](crate::LinkTable::is_narrow).
    pub is_narrow: bool,
    /// Whether the leases need all of it, for a takeover or to get out of a queue.
    pub is_needed: bool,
}

/// A window that follows the round trips. It does no I/O and reads no clock.
#[derive(Clone, Debug)]
pub struct Pacer {
    /// As the leases have last found it.
    pub room: Room,
    window: f64,
    /// What an arrival adds to it, by the last round trip.
    growth: f64,
    rests_until: Option<LocalTime>,
    /// When the window was last in use.
    used_at: LocalTime,
    /// The newest sending that anybody has answered quickly. Whatever went before it was in no queue of ours.
    passed: LocalTime,
    paths: BTreeMap<NodeId, Path>,
}

#[derive(Clone, Debug, Default)]
struct Path {
    watch: QueueWatch,
    /// The shortest round trip since the last before the sender began.
    unloaded: Option<Duration>,
    samples: VecDeque<(LocalTime, Duration)>,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            window: FIRST_WINDOW,
            growth: 1.0,
            rests_until: None,
            room: Room::default(),
            used_at: LocalTime::default(),
            passed: LocalTime::default(),
            paths: BTreeMap::new(),
        }
    }
}

impl Pacer {
    /// No window has more datagrams.
    pub const MOST: usize = 120;
    /// A shorter round trip has neither distance nor a queue in it.
    pub const FAR: Duration = Duration::from_millis(3);

    /// Whether the network has so far carried the window with no sign of a queue.
    pub fn is_clear(&self) -> bool {
        let is_clear = |path: &Path| {
            let round_trip = path.samples.iter().map(|it| it.1).min();
            round_trip <= path.unloaded.map(|it| it + OWN_QUEUE)
        };
        self.room == Room::default() && self.paths.values().all(is_clear)
    }

    /// A datagram that this has let go has arrived. The sender never has more than `most` on their way.
    pub fn note_arrival(&mut self, now: LocalTime, at: NodeId, round_trip: Duration, most: usize) {
        self.note_sample(now, at, round_trip);
        self.grow(now, 1.0, most);
    }

    /// The same for so many datagrams whose own round trips are not known, as when their answers wait for a disk.
    pub fn grow(&mut self, now: LocalTime, datagrams: f64, most: usize) {
        let (least, most) = (self.window.min(FIRST_WINDOW), self.window.max(most as f64));
        self.window = (self.window + self.growth * datagrams).clamp(least, most);
        self.used_at = now;
    }

    /// How many datagrams may be on their way, for a sender that never rests.
    pub fn window(&self) -> usize {
        if self.room.is_needed { 1 } else { self.window as usize }
    }

    /// Anything else has been answered. A slow answer that a quick one has overtaken shows at most a queue on
    /// its own link, of which arrivals will tell, and its sender may be dead.
    pub fn note_round_trip(&mut self, now: LocalTime, from: NodeId, round_trip: Duration) {
        if round_trip > QUICK && now - round_trip < self.passed {
            return;
        }
        self.note_sample(now, from, round_trip);
        if self.paths.values().all(|path| !path.watch.has_queue()) {
            (self.window, self.rests_until) = (self.window.max(FIRST_WINDOW), None);
        }
    }

    fn note_sample(&mut self, now: LocalTime, from: NodeId, sample: Duration) {
        if sample <= QUICK {
            self.passed = self.passed.max(now - sample);
        }
        let Path { watch, samples, unloaded } = self.paths.entry(from).or_default();
        samples.push_front((now, sample));
        samples.truncate(SAMPLES.0);
        let recent = samples.iter().filter(|&&(at, _)| now - at < SAMPLES.1);
        let round_trip = recent.map(|&(_, took)| took).fold(sample, Duration::min);
        watch.note(now, round_trip);
        let unloaded = *unloaded.insert(unloaded.map_or(sample, |it| it.min(sample)));
        let used = round_trip
            .saturating_sub(unloaded)
            .div_duration_f64(watch.limit().saturating_sub(unloaded));
        // On a narrow link any delay is a queue, and none is jitter.
        let is_too_wide = self.room.is_narrow && round_trip > unloaded + OWN_QUEUE;
        self.growth = if is_too_wide { -SHRINKAGE } else { (1.0 - used).max(LEAST_GROWTH) };
        if watch.has_queue() {
            self.growth = 0.0;
            let rest = round_trip.saturating_sub(watch.limit()) * RESTS_PER_DELAY;
            (self.window, self.rests_until) = (1.0, Some(now + rest.min(LONGEST_REST)));
        }
    }

    /// The longest of the round trips that have just been seen, since one queue may hold them all.
    pub fn round_trip(&self, now: LocalTime) -> Option<Duration> {
        let latest = self.paths.values().filter_map(|path| path.samples.front());
        latest.filter(|&&(at, _)| now - at < SAMPLES.1).map(|it| it.1.min(LONGEST_REST)).max()
    }

    /// Whether every path that has just been timed shows a queue. One slow peer is none.
    pub fn has_queue(&self, now: LocalTime) -> bool {
        let is_fresh =
            |path: &&Path| path.samples.front().is_some_and(|it| now - it.0 < LONGEST_REST);
        self.paths.values().filter(is_fresh).map(|path| path.watch.has_queue()).min() == Some(true)
    }

    /// What the shortest path takes without our load.
    pub(crate) fn distance(&self) -> Duration {
        self.paths.values().filter_map(|path| path.unloaded).min().unwrap_or_default()
    }

    /// Whether one more full datagram may join so many that are on their way to peers that answer.
    pub fn has_room(&self, in_flight: usize) -> bool {
        let most = || NARROW_WINDOW.0 + self.distance().div_duration_f64(NARROW_WINDOW.1) as usize;
        self.rests_until.is_none()
            && in_flight < self.window()
            && (!self.room.is_narrow || in_flight < most())
    }

    /// Call this at the [deadline](Self::deadline), and before the window is used.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.rests_until.take_if(|until| now >= *until);
        if now - self.used_at > PAUSE && self.rests_until.is_none() {
            self.window = FIRST_WINDOW;
            for it in self.paths.values_mut() {
                it.unloaded = it.samples.front().map(|it| it.1);
            }
        }
    }

    /// When a rest will end.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.rests_until
    }
}
