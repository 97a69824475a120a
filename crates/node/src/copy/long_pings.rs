//! Finds out that a link which carries short datagrams loses long ones, as one with a wrong MTU does.
//!
//! A long ping costs as much as twenty short ones, so it is rare. It goes out only when a short one has
//! just been answered, so that a dead node or a full queue is not blamed, and is sent no more of them.

use std::time::Duration;

use baton_model::LocalTime;

/// On a sound link, this adds two thirds to the cost of the short pings.
const PING_EVERY: Duration = Duration::from_secs(15);
/// One that is not answered is repeated with each short ping, though not with their quick repeats.
const PING_AGAIN: Duration = Duration::from_millis(400);
/// A network that loses a quarter of its round trips loses so many in a row once in 16 million times.
const LOST_IN_A_ROW: u32 = 12;

/// When to send one port a long ping, and whether those have stopped being answered.
pub struct LongPings {
    due: LocalTime,
    unanswered: u32,
}

impl LongPings {
    /// For the `nth` of so many ports. They take turns, so that the pings make no burst, and so that
    /// a fault that many share is soon met.
    pub fn new(now: LocalTime, nth: usize, ports: usize) -> Self {
        Self { due: now + PING_EVERY * nth as u32 / ports as u32, unanswered: 0 }
    }

    /// A short ping has been answered. Returns whether to send a long one.
    pub fn hear_short_pong(&mut self, now: LocalTime) -> bool {
        let is_due = now >= self.due;
        if is_due {
            (self.due, self.unanswered) = (now + PING_AGAIN, self.unanswered.saturating_add(1));
        }
        is_due
    }

    pub fn hear_long_pong(&mut self, now: LocalTime) {
        (self.due, self.unanswered) = (now + PING_EVERY, 0);
    }

    /// The last one may yet be answered.
    pub fn are_lost(&self) -> bool {
        self.unanswered > LOST_IN_A_ROW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> LocalTime {
        LocalTime::default() + Duration::from_millis(ms)
    }

    #[test]
    fn long_pings_are_lost_once_a_dozen_short_ones_have_overtaken_them() {
        let mut pings = LongPings::new(at(0), 0, 1);
        for nth in 0..=12 {
            assert!(!pings.are_lost() && pings.hear_short_pong(at(600 * nth)));
        }
        assert!(pings.are_lost());
        pings.hear_long_pong(at(8_000));
        assert!(!pings.are_lost() && !pings.hear_short_pong(at(22_000)));
        assert!(pings.hear_short_pong(at(23_000)));
    }

    #[test]
    fn short_answers_that_a_queue_lets_go_together_count_as_one() {
        let mut pings = LongPings::new(at(0), 0, 1);
        assert_eq!((0..100).filter(|&ms| pings.hear_short_pong(at(ms))).count(), 1);
    }
}
