//! Finds out that a link which carries short datagrams loses long ones, as one with a wrong MTU does.
//!
//! A long ping costs as much as twenty short ones, so it is rare. It goes out only when the other end
//! has just been heard, so that a dead node or a cut link is not blamed, and is sent no more of them.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_lease::Padding;
use baton_line::Message;
use baton_model::{LocalTime, NodeId};

/// On a sound link, this costs about as much again as the short pings.
const PING_EVERY: Duration = Duration::from_secs(15);
/// One that is not answered by now has been lost. Earlier repeats would feed a queue in which it waits.
const MISSED_AFTER: Duration = Duration::from_secs(2);
/// From then on it is repeated at most this often.
const PING_AGAIN: Duration = Duration::from_millis(500);
/// A network that loses a quarter of its round trips loses so many in a row once in 16 million times.
const LOST_IN_A_ROW: u32 = 12;

/// When to send each of some ports a long ping, and which of them have stopped answering those.
pub struct LongPings<Port>(BTreeMap<Port, Trial>);

struct Trial {
    due: LocalTime,
    unanswered: u32,
}

impl<Port: Copy + Ord> LongPings<Port> {
    /// The ports take turns, so that the pings make no burst, and a fault that many share is soon met.
    pub fn new(now: LocalTime, ports: impl Iterator<Item = Port>) -> Self {
        let ports = Vec::from_iter(ports);
        let trial = |nth| Trial { due: now + PING_EVERY * nth / ports.len() as u32, unanswered: 0 };
        Self((0..).zip(&ports).map(|(nth, &port)| (port, trial(nth))).collect())
    }

    /// The port has shown that it lives. Returns whether to send it a long ping.
    pub fn hear_short(&mut self, now: LocalTime, port: Port) -> bool {
        let Some(trial) = self.0.get_mut(&port).filter(|it| now >= it.due) else { return false };
        let patience = if trial.unanswered == 0 { MISSED_AFTER } else { PING_AGAIN };
        *trial = Trial { due: now + patience, unanswered: trial.unanswered.saturating_add(1) };
        true
    }

    pub fn hear_long_pong(&mut self, now: LocalTime, port: Port) {
        self.0.entry(port).and_modify(|it| *it = Trial { due: now + PING_EVERY, unanswered: 0 });
    }

    /// The ports that lose long datagrams. The last ping of each may yet be answered, and does not count.
    pub fn narrow(&self) -> impl Iterator<Item = Port> {
        self.0.iter().filter(|(_, trial)| trial.unanswered > LOST_IN_A_ROW).map(|(&port, _)| port)
    }
}

impl LongPings<NodeId> {
    /// Takes any message of the lease plane, and gives what to send back.
    pub fn reply_to(&mut self, now: LocalTime, from: NodeId, message: &Message) -> Option<Message> {
        match message {
            Message::LongPing(_) => Some(Message::LongPong(Padding)),
            Message::LongPong(_) => {
                self.hear_long_pong(now, from);
                None
            }
            _ => self.hear_short(now, from).then_some(Message::LongPing(Padding)),
        }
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
        let mut pings = LongPings::new(at(0), [()].into_iter());
        for ms in [0].into_iter().chain((2_000..8_000).step_by(500)) {
            assert!(pings.narrow().count() == 0 && pings.hear_short(at(ms), ()));
        }
        assert_eq!(pings.narrow().count(), 1);
        pings.hear_long_pong(at(8_000), ());
        assert!(pings.narrow().count() == 0 && !pings.hear_short(at(22_000), ()));
        assert!(pings.hear_short(at(23_000), ()));
    }

    #[test]
    fn a_long_ping_that_waits_in_a_queue_is_not_repeated() {
        let mut pings = LongPings::new(at(0), [()].into_iter());
        assert_eq!((0..2_000).filter(|&ms| pings.hear_short(at(ms), ())).count(), 1);
    }
}
