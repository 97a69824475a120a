//! Tells when the network has no room for the sensors' full stream.
//!
//! Leases share the wire and get no exemption, and every loss makes somebody send again. So to stop
//! growing under loss is not enough: the sensors, which are half of all traffic, must make room.
//! A deep queue loses nothing and only delays, so a long round trip counts as congestion too.

use std::time::Duration;

/// Congestion begins when this share of the gateways' scans is lost, and ends below the second.
const BEGINS: f64 = 0.055;
const ENDS: f64 = 0.025;

/// After this many scans in a row without a loss we try the full stream again, until the next loss.
const CLEAR_RUN: u32 = 32;

/// About how many scans the estimate remembers.
const MEMORY: u32 = 128;

/// A round trip of this length is slow, and the sensors make room.
const SLOW: Duration = Duration::from_millis(250);

/// A queue stands, and stops the line, from a round trip of this length until one is not slow.
const QUEUE: Duration = Duration::from_millis(400);

/// Two heartbeats that lie unread for a tick each add 200 ms to a round trip. So when one seems
/// slow they begin to wake their readers, and so many ticks later we know.
const TICKS_TO_BE_SURE: u32 = 3;

/// For how many ticks we still make room afterwards. The lines that were stopped are electing
/// holders, which takes four times the leases' usual traffic. Writes return first, and then sensors.
const AFTER_QUEUE: u32 = 20;
const AFTER_SLOW: u32 = 35;

/// While we make room, we ask for each stream's pages this often, or half as often if it is slow.
const PAUSE: Duration = Duration::from_millis(250);

/// The share of the gateways' recent scans that never reached us, and how long the network takes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Congestion {
    loss: f64,
    samples: u32,
    since_loss: u32,
    is_lossy: bool,
    /// The round trip, while a queue stands.
    queue: Option<Duration>,
    /// For how many ticks in a row the network has seemed slow.
    suspect_ticks: u32,
    /// The ticks that are left of each aftermath.
    after_slow: u32,
    after_queue: u32,
}

impl Congestion {
    /// Notes that a scan has come. However many were `missed` before it, that is one loss: a long
    /// run of them was an outage, which says nothing about load.
    pub fn note_scan(&mut self, missed: u64) {
        if missed > 0 {
            self.sample(1.0);
        }
        self.sample(0.0);
    }

    /// A copy that has just started has the most to fetch and no estimate, so it takes the others'.
    pub fn note_others_have_it(&mut self) {
        if self.samples < MEMORY / 4 {
            (self.loss, self.is_lossy) = (self.loss.max(BEGINS), true);
        }
    }

    /// Notes, at each tick, the round trip to the other copies, if any of them answers.
    pub fn note_round_trip(&mut self, round_trip: Option<Duration>) {
        let seems_slow = round_trip.filter(|&round_trip| round_trip >= SLOW);
        self.suspect_ticks = seems_slow.map_or(0, |_| self.suspect_ticks.saturating_add(1));
        let slow = seems_slow.filter(|_| self.suspect_ticks > TICKS_TO_BE_SURE || self.was_slow());
        self.queue = slow.filter(|&slow| self.has_queue() || slow >= QUEUE);
        self.after_slow = slow.map_or(self.after_slow.saturating_sub(1), |_| AFTER_SLOW);
        self.after_queue = self.queue.map_or(self.after_queue.saturating_sub(1), |_| AFTER_QUEUE);
    }

    pub fn has_queue(self) -> bool {
        self.queue.is_some()
    }

    /// Whether a queue stands, or has only just gone.
    pub fn had_queue(self) -> bool {
        self.after_queue > 0
    }

    /// Whether the network is slow, or was just now.
    pub fn was_slow(self) -> bool {
        self.after_slow > 0
    }

    pub fn needs_exact_timing(self) -> bool {
        self.suspect_ticks > 0 || self.was_slow()
    }

    pub fn is_present(self) -> bool {
        self.was_slow() || (self.is_lossy && self.since_loss < CLEAR_RUN)
    }

    /// Whether it is present, or will be found if scans go on being lost as they have since our
    /// start. To be sure of that takes seconds.
    pub fn is_present_or_coming(self) -> bool {
        let share_seen = f64::from(self.samples.clamp(MEMORY / 2, MEMORY)) / f64::from(MEMORY);
        self.is_present() || self.loss > BEGINS * share_seen
    }

    /// How much longer than usual to wait before asking again. The answer is probably in the queue.
    pub fn grace(self) -> Duration {
        self.queue.unwrap_or_default() * 2
    }

    /// The time between two questions about a stream, while we make room.
    pub fn pause(self) -> Duration {
        (PAUSE + self.grace() * 2).max(PAUSE * if self.was_slow() { 2 } else { 1 })
    }

    fn sample(&mut self, lost: f64) {
        self.samples = self.samples.saturating_add(1);
        self.since_loss = if lost > 0.0 { 0 } else { self.since_loss.saturating_add(1) };
        self.loss += (lost - self.loss) / f64::from(MEMORY);
        self.is_lossy = self.loss > if self.is_lossy { ENDS } else { BEGINS };
    }
}
