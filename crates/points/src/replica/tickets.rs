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

    /// Tickets expire in order, so none before this one is left with a later deadline.
    pub fn shorten(&mut self, ticket: Ticket, by: Duration) {
        let Some(&(_, deadline)) = self.open.get(&ticket) else { return };
        let deadline = deadline - by;
        let deadlines = self.open.range_mut(..=ticket).rev().map(|(_, (_, at))| at);
        deadlines.take_while(|at| **at > deadline).for_each(|at| *at = deadline);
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
            (ticket, (Asker::Writer, _)) => Effect::Written(ticket, Err(Error::NoMajority)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_was_held_back_fails_so_much_sooner_and_still_in_its_turn() {
        let at = |ms| LocalTime::default() + Duration::from_millis(ms);
        let mut tickets = Tickets::default();
        let issued = [0, 450, 500, 510].map(|ms| tickets.issue(at(ms), Asker::Writer).unwrap());
        tickets.shorten(issued[2], Duration::from_millis(200));
        let open_at = [1_599, 1_600, 1_899, 1_900, 2_109, 2_110].map(|ms| {
            while tickets.poll_expired(at(ms)).is_some() {}
            issued.iter().filter(|&&it| tickets.is_open(it)).count()
        });
        assert_eq!(open_at, [4, 3, 3, 1, 1, 0]);
    }
}
