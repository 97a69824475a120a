//! Gives every request exactly one answer, in time.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::LocalTime;

use super::Replica;
use crate::{Acted, Effect, Error, Ticket, Written};

/// With a tick's lateness and a clock 10% slow, this is still under 2 s.
const PATIENCE: Duration = Duration::from_millis(1_600);

/// Requests beyond this many in flight are refused at once.
const MAX_OPEN: usize = 1_024;

/// Who awaits an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    Writer,
    Actor,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tickets {
    issued: u64,
    open: BTreeMap<Ticket, (Asker, LocalTime)>,
}

impl Tickets {
    pub fn issue(&mut self, now: LocalTime, asker: Asker) -> Result<Ticket, Error> {
        if self.open.len() >= MAX_OPEN {
            return Err(Error::Busy);
        }
        self.issued += 1;
        self.open.insert(Ticket(self.issued), (asker, now + PATIENCE));
        Ok(Ticket(self.issued))
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }
}

impl Replica {
    /// Refuses a change until a queue has drained and the line has had time to find a holder. It would
    /// probably not be saved in time, and its client would send it again at the next copy.
    pub(super) fn check_for_queue(&self) -> Result<(), Error> {
        if self.congestion.had_queue() { Err(Error::Swamped) } else { Ok(()) }
    }

    pub(super) fn answer_write(&mut self, ticket: Ticket, answer: Result<Written, Error>) {
        if self.tickets.open.remove(&ticket).is_some() {
            self.effects.push_back(Effect::Written(ticket, answer));
        }
    }

    pub(super) fn answer_action(&mut self, ticket: Ticket, answer: Result<Acted, Error>) {
        if self.tickets.open.remove(&ticket).is_some() {
            self.effects.push_back(Effect::Acted(ticket, answer));
        }
    }

    pub(super) fn expire_tickets(&mut self) {
        self.answer_waiting_actors();
        while let Some((&ticket, &(asker, deadline))) = self.tickets.open.first_key_value()
            && deadline <= self.now.local
        {
            match asker {
                Asker::Actor => self.answer_action(ticket, Err(Error::NoMajority)),
                Asker::Writer => self.answer_write(ticket, Err(Error::NoMajority)),
            }
        }
    }
}
