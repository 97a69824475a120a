//! Gives every request exactly one answer, in time.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::LocalTime;

use crate::{Effect, Error, Ticket};

/// With a tick's lateness and a clock 10% slow, this is still under 2 s.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1_600);

/// Requests beyond this many in flight are refused at once.
const MAX_OPEN: usize = 1_024;

/// Who awaits an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asker {
    Writer,
    Actor,
    Engineer,
    Reader,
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
        self.open.insert(Ticket(self.issued), (asker, now + REQUEST_TIMEOUT));
        Ok(Ticket(self.issued))
    }

    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    /// Says whether it was open, and so whether the caller may answer it.
    pub fn close(&mut self, ticket: Ticket) -> bool {
        self.open.remove(&ticket).is_some()
    }

    /// The answer to a request whose time is up.
    pub fn poll_expired(&mut self, now: LocalTime) -> Option<Effect> {
        let first = self.open.first_entry().filter(|first| first.get().1 <= now)?;
        Some(match first.remove_entry() {
            (ticket, (Asker::Actor, _)) => Effect::Acted(ticket, Err(Error::NoMajority)),
            (ticket, (Asker::Engineer, _)) => Effect::Activated(ticket, Err(Error::NoMajority)),
            (ticket, (Asker::Reader, _)) => Effect::Current(ticket, Err(Error::Unconfirmed)),
            (ticket, (Asker::Writer, _)) => Effect::Written(ticket, Err(Error::NoMajority)),
        })
    }
}
