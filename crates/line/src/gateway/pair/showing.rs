//! Which gateway of a pair shows their sensors to the copies.
//!
//! It is the writer, while there is one. But operators need to see the plant most when nobody drives it. So a
//! gateway that hears no holder tells its partner at each scan that it would show them, and does so unless it
//! hears of a better claim.

use std::cmp::Reverse;

use baton_model::{GatewayId, LocalTime, Now};

use crate::gateway::Gateway;
use crate::{Message, StateId};

/// A partner's claim stands for so many cycles, which outlasts a burst of loss.
const CLAIM_CYCLES: u32 = 8;

#[derive(Debug)]
pub(super) struct Showing {
    /// When we started or woke, or last knew of a better claim than ours.
    outdone_at: LocalTime,
    scanned_at: LocalTime,
}

impl Showing {
    pub fn new(now: LocalTime) -> Self {
        Self { outdone_at: now, scanned_at: now }
    }
}

impl Gateway {
    /// Whether the copies are to be sent its readings, and not its partner's.
    pub fn shows_sensors(&self, now: Now) -> bool {
        let Some(pair) = &self.pair else { return true };
        let is_unopposed =
            now.local - pair.showing.outdone_at >= self.line.timing.cycle * CLAIM_CYCLES;
        !pair.lacks_readings && (self.is_commanded(now.local) || is_unopposed)
    }

    pub(in crate::gateway) fn claim_the_sensors(&mut self, now: LocalTime) {
        let (is_commanded, idle) = (self.is_commanded(now), self.gate.report(now).idle);
        let Some(pair) = &mut self.pair else { return };
        // One that has stood still has made no claim for its partner to answer, and its readings are all too old.
        if now - std::mem::replace(&mut pair.showing.scanned_at, now)
            > self.line.timing.max_input_age
        {
            pair.showing.outdone_at = now;
        }
        if is_commanded {
            return;
        }
        if idle.is_some() && !pair.is_writer() {
            pair.showing.outdone_at = now;
            return;
        }
        let (partner, is_writer) = (pair.partner, pair.is_writer());
        self.send(partner, Message::WouldShow(self.states.current()));
        if !is_writer {
            self.take_up(baton_model::Duty::Called);
        }
    }

    /// The one that was commanded last has the better claim, or else the one that comes first in the file.
    pub(in crate::gateway) fn hear_claim(
        &mut self,
        now: LocalTime,
        from: GatewayId,
        theirs: Option<StateId>,
    ) {
        let (ours, is_commanded) = (self.states.current(), self.is_commanded(now));
        let Some(pair) = self.pair.as_mut().filter(|pair| pair.partner == from) else { return };
        if (theirs, Reverse(from)) > (ours, Reverse(self.me)) {
            pair.showing.outdone_at = now;
        } else if is_commanded {
            self.send(from, Message::WouldShow(ours));
        }
    }

    fn is_commanded(&self, now: LocalTime) -> bool {
        let last = self.history_keeper.last_cycle();
        last.is_some_and(|at| now - at < self.line.timing.max_input_age)
    }
}
