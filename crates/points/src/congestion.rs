//! Tells when a queue is so long that the line cannot be driven. Writes are then refused and displays trickle, until
//! it has drained. Shorter ones are left to the [pacer](baton_wire::Pacer).

use std::time::Duration;

/// A queue stands, and stops the line, from a round trip of this length until one is not slow.
const QUEUE: Duration = Duration::from_millis(400);
const SLOW: Duration = Duration::from_millis(250);

/// Only a round trip as short as this shows that a queue has quite emptied.
const QUICK: Duration = Duration::from_millis(50);

/// A round trip that stays between the two for so many ticks, though we keep quiet, is only distance.
const TICKS_TO_DRAIN: u32 = 10;

/// A host that is short of processor time answers late too, but for fewer ticks than this.
const TICKS_TO_BE_SURE: u32 = 3;

/// For how many ticks we still make room once a survey has shown its end. The lines that were stopped are electing
/// holders, which takes four times the leases' usual traffic. Then writes return. For twice as long
/// the displays keep strictly to their budget.
const AFTER_QUEUE: u32 = 17;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Congestion {
    /// The round trip, while a queue stands.
    queue: Option<Duration>,
    /// For how many ticks in a row the network has seemed slow.
    suspect_ticks: u32,
    /// The ticks that are left for the queue to drain in, and of its aftermath.
    to_drain: u32,
    after_queue: u32,
    is_quick: bool,
}

impl Congestion {
    /// Notes, at each tick, the round trip to the other copies, if any of them answers.
    pub fn note_round_trip(&mut self, round_trip: Option<Duration>) {
        self.is_quick = round_trip.is_some_and(|round_trip| round_trip < QUICK);
        let seems_slow = round_trip.filter(|&round_trip| round_trip >= SLOW);
        self.suspect_ticks = seems_slow.map_or(0, |_| self.suspect_ticks.saturating_add(1));
        let slow = if self.suspect_ticks > TICKS_TO_BE_SURE || self.had_queue() {
            seems_slow
        } else {
            None
        };
        self.to_drain = match slow {
            Some(slow) if slow >= QUEUE => TICKS_TO_DRAIN,
            Some(_) => self.to_drain.saturating_sub(1),
            None => 0,
        };
        // If it has proved to be only distance, the ticks that showed this were part of the aftermath.
        let is_distance = self.queue.is_some() && slow.is_some() && self.to_drain == 0;
        let passed = if is_distance { TICKS_TO_DRAIN } else { 1 };
        self.queue = if self.to_drain > 0 { slow } else { None };
        self.after_queue =
            self.queue.map_or(self.after_queue.saturating_sub(passed), |_| 2 * AFTER_QUEUE);
    }

    /// Whether a queue stands, or could come back.
    pub fn is_near(self) -> bool {
        self.after_queue > 0
    }

    /// Whether a queue stands, or has only just gone.
    pub fn had_queue(self) -> bool {
        self.after_queue > AFTER_QUEUE
    }

    /// Whether something may be left of it. Leases repeat themselves in that, and need all the room.
    pub fn is_draining(self) -> bool {
        self.had_queue() && !self.is_quick
    }

    /// The round trip while a queue stands, or zero.
    pub fn queue(self) -> Duration {
        self.queue.unwrap_or_default()
    }
}
