//! Writes that say when their client sent them, since it may give one up at any time without hanging up.
//!
//! Such a write must replace nothing that began after it was sent. We judge what we know of when it comes. A newer one
//! that comes through us waits for it if that is dated too, and otherwise has it dropped.
//! The log judges [what comes through the others](baton_log::Request::since).

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::Request;
use baton_model::{LocalTime, PointId, Renumbering};

use crate::{Error, Ticket};

/// No client gives up sooner. It also covers the time that we take to hear of a write which was saved just before.
const LEAST_WAIT: Duration = Duration::from_millis(50);

/// Each is compared with every open write whenever one ends.
const MOST_HELD: usize = 128;

#[derive(Clone, Debug, Default)]
pub(super) struct Dated {
    /// By point, the latest time at which a write of it may have been sent, in [`nanos`].
    newest: Vec<u64>,
    open: BTreeMap<Ticket, (LocalTime, Vec<PointId>)>,
    /// Those that have yet to go to the log, with their deadlines.
    held: BTreeMap<Ticket, (Request, LocalTime)>,
    /// The [stream](crate::Write::stream) of each open write that has one.
    streams: BTreeMap<Ticket, u64>,
}

/// A time in half the room.
fn nanos(time: LocalTime) -> u64 {
    (time - LocalTime::default()).as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Dated {
    pub fn note(&mut self, point: PointId, sent: LocalTime) {
        self.raise(point, nanos(sent));
    }

    fn raise(&mut self, point: PointId, sent: u64) {
        if point.index() >= self.newest.len() {
            self.newest.resize(point.index() + 1, 0);
        }
        self.newest[point.index()] = sent.max(self.newest[point.index()]);
    }

    pub fn renumber(&mut self, ids: &Renumbering) {
        let noted: Vec<_> = ids.keys((0..).map(PointId).zip(std::mem::take(&mut self.newest)));
        for (point, sent) in noted {
            self.raise(point, sent);
        }
        for (_, points) in self.open.values_mut() {
            *points = points.iter().filter_map(|&it| ids.point(it)).collect();
            points.sort_unstable();
        }
    }

    pub fn is_overtaken(&self, sent: LocalTime, points: &[PointId]) -> bool {
        points.iter().any(|it| self.newest.get(it.index()) > Some(&nanos(sent + LEAST_WAIT)))
    }

    pub fn open(&mut self, ticket: Ticket, sent: LocalTime, points: Vec<PointId>) {
        self.open.insert(ticket, (sent, points));
    }

    pub fn put_in_stream(&mut self, ticket: Ticket, stream: u64) {
        self.streams.insert(ticket, stream);
    }

    pub fn stream_of(&self, ticket: Ticket) -> Option<u64> {
        self.streams.get(&ticket).copied()
    }

    /// The log keeps the order of its own stream, so it waits only for those of that which are held too.
    fn must_wait(&self, ticket: Ticket) -> bool {
        let (stream, (sent, points)) = (self.stream_of(ticket), &self.open[&ticket]);
        let is_of_its_stream = |other| stream.is_some() && self.stream_of(other) == stream;
        self.held.range(..ticket).any(|(&other, _)| is_of_its_stream(other))
            || !self.older_than(*sent, points).into_iter().all(is_of_its_stream)
    }

    pub fn hold(
        &mut self,
        ticket: Ticket,
        request: Request,
        deadline: LocalTime,
    ) -> Result<Ticket, Error> {
        if self.held.len() == MOST_HELD {
            return Err(Error::Busy);
        }
        self.held.insert(ticket, (request, deadline));
        Ok(ticket)
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.held.values().map(|it| it.1).min()
    }

    pub fn holds(&self, ticket: Ticket) -> bool {
        self.held.contains_key(&ticket)
    }

    /// One that has no older write left to wait for, or no time: the log then refuses it.
    pub fn release(&mut self, now: LocalTime) -> Option<(Ticket, (Request, LocalTime))> {
        let is_free = |it: &&Ticket| self.held[it].1 <= now || !self.must_wait(**it);
        let ticket = *self.held.keys().find(is_free)?;
        self.held.remove_entry(&ticket)
    }

    pub fn close(&mut self, ticket: Ticket) {
        self.held.remove(&ticket);
        self.open.remove(&ticket);
        self.streams.remove(&ticket);
    }

    /// The open writes that a write of these points, which are sorted, is newer than.
    pub fn older_than(&self, sent: LocalTime, points: &[PointId]) -> Vec<Ticket> {
        let is_older = |(theirs, of): &(LocalTime, Vec<PointId>)| {
            *theirs + LEAST_WAIT < sent && of.iter().any(|it| points.binary_search(it).is_ok())
        };
        self.open.iter().filter(|it| is_older(it.1)).map(|it| *it.0).collect()
    }
}
