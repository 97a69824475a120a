//! Tells the point plane when the leases meet a queue.
//!
//! Its own heartbeats show one most of a second later, by when its repeats have doubled it.

use std::time::Duration;

use baton_model::LocalTime;
use baton_points::Request;
use baton_wire::QueueWatch;

/// The point plane believes it for a few ticks, so it is said again this often.
const REPEAT_AFTER: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct QueueAlarm {
    watch: QueueWatch,
    told_at: LocalTime,
}

impl QueueAlarm {
    /// Takes the lease plane's round trip, and returns what to tell, if anything.
    pub fn look(&mut self, now: LocalTime, round_trip: Duration) -> Option<Request> {
        self.watch.note(now, round_trip);
        (self.watch.has_queue() && now - self.told_at >= REPEAT_AFTER).then(|| {
            self.told_at = now;
            Request::MakeRoom(round_trip)
        })
    }
}
