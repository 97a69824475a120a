//! How much the log may send, so that it leaves the network to the leases.
//!
//! Requests and entries have the [pacer's](Pacer) window for each peer, which a burst cannot exceed. Most of a busy
//! line's bytes are headers and answers, though. So they also go only a few times in each round trip: the longer a
//! queue grows, the more of them share a datagram. Elections, surveys and answers never wait.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{CopyId, LocalTime, Roster};
use baton_wire::Pacer;

use crate::message::ROOM;
use crate::node::CYCLE;
use crate::timer::Timer;

/// Jitter delays some datagrams, and a queue all. So the network's round trip is the least of so many.
const SAMPLES: usize = 8;

/// A link that could be filled would delay some of those answers by more than this.
const QUICK: Duration = Pacer::FAR;

/// Any other bears so many datagrams at once, as does its peer's socket.
const QUICK_WINDOW: usize = 32;

/// While a queue stands, each peer has a turn only this often.
const REST: Duration = Duration::from_millis(200);

/// All peers together get so many turns in a round trip.
const TURNS: u32 = 4;

#[derive(Clone, Debug)]
pub(crate) struct Pace {
    me: CopyId,
    pub pacer: Pacer,
    /// By copy. Our own is for the requests that we append ourselves.
    lanes: Vec<Lane>,
    round_trips: VecDeque<Duration>,
    /// When the last answer came.
    heard_at: LocalTime,
}

#[derive(Clone, Debug, Default)]
struct Lane {
    /// When it was last sent requests or entries, and when they last filled its window.
    turn: LocalTime,
    filled_at: Option<LocalTime>,
}

impl Pace {
    pub fn new(me: CopyId) -> Self {
        let (round_trips, pacer, heard_at) = Default::default();
        Self { me, pacer, lanes: vec![Lane::default(); Roster::MOST_COPIES], round_trips, heard_at }
    }

    pub fn note_answer(&mut self, now: LocalTime, from: CopyId, round_trip: Duration) {
        self.heard_at = now;
        self.round_trips.truncate(SAMPLES - 1);
        self.round_trips.push_front(round_trip);
        self.pacer.note_round_trip(now, from.into(), round_trip);
    }

    /// Whether a burst could fill some link.
    fn may_be_narrow(&self) -> bool {
        self.pacer.room.is_narrow || self.round_trips.iter().any(|&it| it > QUICK)
    }

    /// Whether a queue stands, or the leases have met one.
    pub fn has_queue(&self) -> bool {
        self.pacer.room.is_needed && self.may_be_narrow() || self.pacer.has_queue(self.heard_at)
    }

    /// What the network itself takes.
    pub fn round_trip(&self) -> Duration {
        self.round_trips.iter().min().copied().filter(|&it| it > QUICK).unwrap_or_default()
    }

    /// Whether that copy may now be sent requests or entries, of which so many bytes wait. To wait for
    /// more than fill a datagram would save nothing.
    pub fn has_turn(&self, timer: &Timer, to: CopyId, waiting: usize) -> bool {
        let spacing = (self.round_trip() * (self.lanes.len() as u32 - 1) / TURNS).min(CYCLE);
        if self.has_queue() {
            return timer.has_come(self.lanes[to.index()].turn + REST);
        }
        waiting >= ROOM || timer.has_come(self.lanes[to.index()].turn + spacing)
    }

    pub fn take_turn(&mut self, now: LocalTime, to: CopyId) {
        self.lanes[to.index()].turn = now;
    }

    /// How many bytes may be on their way to a copy.
    pub fn window(&self) -> usize {
        let window = self.pacer.window();
        ROOM * if self.may_be_narrow() { window } else { window.max(QUICK_WINDOW) }
    }

    /// Whether more may join so many bytes that are on their way to that copy.
    pub fn has_room(&mut self, now: LocalTime, to: CopyId, in_flight: usize) -> bool {
        self.pacer.handle_timeout(now);
        let (has_room, lane) = (in_flight < self.window(), &mut self.lanes[to.index()]);
        lane.filled_at.take_if(|&mut at| now - at > CYCLE * 10);
        lane.filled_at = lane.filled_at.max((!has_room).then_some(now));
        has_room
    }

    /// Whether that copy's window, or our own, has lately held something back on a link that may be narrow.
    pub fn is_limiting(&self, to: CopyId) -> bool {
        self.may_be_narrow()
            && [to, self.me].iter().any(|it| self.lanes[it.index()].filled_at.is_some())
    }

    /// So many bytes have arrived. A window that is not being used shows nothing, and does not grow.
    pub fn note_arrival(&mut self, at: CopyId, bytes: usize) {
        let users = self.lanes.iter().filter(|it| it.filled_at.is_some()).count();
        if self.lanes[at.index()].filled_at.is_some() {
            self.pacer.grow(self.heard_at, bytes as f64 / (ROOM * users) as f64, Pacer::MOST);
        }
    }
}
