//! Time as the parts of a replica see it. They keep no timers: each says what it waits for whenever it looks.

use std::cell::Cell;
use std::time::Duration;

use baton_model::{LocalTime, Now};
use baton_wire::HEARTBEAT;

/// The present, and the earliest time at which something was found not to have come.
#[derive(Clone, Debug)]
pub(crate) struct Timer {
    pub now: Now,
    wake: Cell<LocalTime>,
}

impl Timer {
    pub fn new(now: Now) -> Self {
        Self { now, wake: Cell::new(now.local) }
    }

    /// If it has not, the replica will look again then.
    pub fn has_come(&self, time: LocalTime) -> bool {
        if time > self.now.local {
            self.wake.set(self.wake.get().min(time));
        }
        time <= self.now.local
    }

    /// Call this before every part looks again.
    pub fn clear(&self) {
        self.wake.set(self.now.local + HEARTBEAT);
    }

    pub fn deadline(&self) -> LocalTime {
        self.wake.get()
    }
}

/// Something that is sent until it is answered.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Repeat {
    /// When it was first sent, and last.
    sent: Option<(LocalTime, LocalTime)>,
    is_due: bool,
}

/// Whether something has been sent before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sending {
    First,
    Again,
}

impl Repeat {
    /// What has gone unanswered for long is repeated after this part of that time, down to the heartbeat's pace.
    const SLOWING: u32 = 8;

    /// One that has just been sent.
    pub fn begun(timer: &Timer) -> Self {
        Self { sent: Some((timer.now.local, timer.now.local)), is_due: false }
    }

    /// Makes it due at once, and no quicker afterwards than it had become.
    pub fn hasten(&mut self) {
        self.is_due = true;
    }

    /// Says whether to send it now, and takes it that we do.
    pub fn poll(&mut self, timer: &Timer, timeout: Duration) -> Option<Sending> {
        self.poll_slowing_by(Self::SLOWING, timer, timeout)
    }

    /// The same for something that more likely waits for a disk, or has met a cut, than was lost by chance.
    pub fn poll_patiently(&mut self, timer: &Timer, timeout: Duration) -> Option<Sending> {
        self.poll_slowing_by(2, timer, timeout)
    }

    fn poll_slowing_by(&mut self, part: u32, timer: &Timer, timeout: Duration) -> Option<Sending> {
        let next = |(first, last): (LocalTime, LocalTime)| {
            last + ((last - first) / part).min(HEARTBEAT).max(timeout)
        };
        let (first, sending) = match self.sent {
            None => (timer.now.local, Sending::First),
            Some(sent) if std::mem::take(&mut self.is_due) => (sent.0, Sending::Again),
            Some(sent) if timer.has_come(next(sent)) => (sent.0, Sending::Again),
            Some(_) => return None,
        };
        timer.has_come(next(*self.sent.insert((first, timer.now.local))));
        Some(sending)
    }
}
