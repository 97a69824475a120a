//! Tells a node that was away when it left the line, and hears the same of our own.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Farewell, Line, LocalTime, NodeId};

use crate::node::Departure;

/// It bounds what a forger can make us send, and how many signatures it can make us check.
const AT_MOST_EVERY: Duration = Duration::from_millis(20);

pub struct Farewells {
    departure: Departure,
    /// Whether our own has come.
    pub has_left: bool,
    next_check: LocalTime,
    next_answer: BTreeMap<NodeId, LocalTime>,
}

impl Farewells {
    pub fn new(departure: Departure) -> Self {
        let (next_check, next_answer) = Default::default();
        Self { departure, has_left: false, next_check, next_answer }
    }

    pub fn hear(&mut self, now: LocalTime, datagram: &[u8]) {
        if !self.has_left
            && self.departure.is_named_in(datagram)
            && is_due(now, &mut self.next_check)
        {
            self.has_left = self.departure.take(datagram);
        }
    }

    /// The answers to a datagram from this seat that we could not open.
    pub fn answers<'a>(
        &mut self,
        now: LocalTime,
        line: &'a Line,
        seat: NodeId,
    ) -> Vec<&'a Farewell> {
        let all = &line.membership.farewells;
        if all.is_empty() || !is_due(now, self.next_answer.entry(seat).or_default()) {
            return Vec::new();
        }
        all.iter().filter(|it| it.seat == seat).collect()
    }
}

fn is_due(now: LocalTime, next: &mut LocalTime) -> bool {
    let is_due = now >= *next;
    if is_due {
        *next = now + AT_MOST_EVERY;
    }
    is_due
}
