//! Finds out that a link which nothing uses is blocked, before something needs it.
//!
//! The figures do not follow the cycle. They serve the promise that a line stops being called healthy
//! within 2 s, provided that [`Pings::poll`] is called at least every 200 ms.

use std::time::Duration;

use crate::LocalTime;

/// A sound link costs two of the shortest datagrams this often.
const PING_EVERY: Duration = Duration::from_millis(600);
/// By now an answer has been lost, and the link is tried at each poll, or at most this often...
const MISSED_AFTER: Duration = Duration::from_millis(750);
const PING_AGAIN: Duration = Duration::from_millis(60);
/// ...until it counts as blocked. The second in between outlasts two bursts of loss.
const BLOCKED_AFTER: Duration = Duration::from_millis(1_750);

/// When to ping one other node, and whether it has stopped answering.
#[derive(Clone, Copy, Debug)]
pub struct Pings {
    answered_at: LocalTime,
    pinged_at: LocalTime,
    is_blocked: bool,
}

impl Pings {
    /// For a link that is taken to be sound now.
    pub fn new(now: LocalTime) -> Self {
        Self { answered_at: now, pinged_at: now, is_blocked: false }
    }

    /// A ping has been answered.
    pub fn hear_pong(&mut self, now: LocalTime) {
        (self.answered_at, self.is_blocked) = (now, false);
    }

    /// Other traffic did the work of a ping and its answer, at that time.
    pub fn note_use(&mut self, at: LocalTime) {
        (self.answered_at, self.pinged_at) = (self.answered_at.max(at), self.pinged_at.max(at));
    }

    /// Whether to send a ping now.
    pub fn poll(&mut self, now: LocalTime) -> bool {
        let silence = now - self.answered_at;
        self.is_blocked = silence >= BLOCKED_AFTER;
        let is_in_doubt = (MISSED_AFTER..BLOCKED_AFTER).contains(&silence);
        let is_due = now - self.pinged_at >= if is_in_doubt { PING_AGAIN } else { PING_EVERY };
        if is_due {
            self.pinged_at = now;
        }
        is_due
    }

    /// When the next ping is due, if the last has gone unanswered and the link may yet prove sound.
    pub fn deadline(&self) -> Option<LocalTime> {
        let is_missed = self.pinged_at >= self.answered_at + MISSED_AFTER;
        (is_missed && !self.is_blocked).then_some(self.pinged_at + PING_AGAIN)
    }

    /// As of the last poll or answer.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }
}
