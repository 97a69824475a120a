//! The way to the other nodes: what waits to be sent, how slow the network is, and when to ask again.
//!
//! Whatever does not fit in a datagram goes by [`ReliableTransport`]. Whatever vouches for our disk is withheld
//! until the disk has synced: save, then speak.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime, NodeId, Roster};
use baton_wire::{Packet, ReliableTransport};

use super::outlines::{Offers, Outlines, subject_of};
use crate::congestion::Congestion;
use crate::log::{Log, SaveNumber};
use crate::message::{Bulky, Echo, Message, Occasion, Part, SlicesWanted};
use crate::outbox::Outbox;
use crate::record::Reseeds;
use crate::retry::RoundTrip;
use crate::{Error, Version};

/// While the disk is stalled, answers beyond this many are dropped. Their askers ask again.
const MAX_WITHHELD: usize = 8_192;

/// What a large message is about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Subject {
    Batch(Version),
    /// The answer to the pull of this number.
    Snapshot(u64),
    Preview(Occasion),
    /// The answer to the request of this number.
    Slices(u64),
}

#[derive(Clone, Debug)]
pub(super) struct Link {
    outbox: Outbox,
    reliable: ReliableTransport<Subject>,
    offers: Offers,
    pub outlines: Outlines,
    withheld: VecDeque<Withheld>,
    round_trip: RoundTrip,
    congestion: Congestion,
    /// From a tick until its messages have been taken.
    has_just_ticked: bool,
    is_odd_tick: bool,
    /// No retry is due before this.
    next_retry: Option<LocalTime>,
}

#[derive(Clone, Debug)]
struct Withheld {
    to: CopyId,
    until: SaveNumber,
    part: Part,
}

impl Link {
    pub fn new(roster: Roster, boot: BootId) -> Self {
        Self {
            outbox: Outbox::new(roster, boot),
            reliable: ReliableTransport::paced(),
            offers: Offers::default(),
            outlines: Outlines::default(),
            withheld: VecDeque::new(),
            round_trip: RoundTrip::default(),
            congestion: Congestion::default(),
            has_just_ticked: false,
            is_odd_tick: false,
            next_retry: None,
        }
    }

    /// Says whether this is a new life of the node, and if so drops all that was meant for the last.
    pub fn meet(&mut self, node: NodeId, life: BootId) -> bool {
        let is_new = self.outbox.meet(node, life);
        if is_new && let NodeId::Copy(copy) = node {
            self.reliable.forget(node);
            self.forget_outlines(copy);
            self.withheld.retain(|withheld| withheld.to != copy);
        }
        is_new
    }

    pub fn has_met(&self, copy: CopyId) -> bool {
        self.outbox.has_met(copy)
    }

    /// See [`Outbox::send`].
    pub fn send(&mut self, to: impl Into<NodeId> + Copy, part: Part) {
        self.outbox.send(to, part);
    }

    /// See [`Outbox::post`].
    pub fn post(&mut self, to: impl Into<NodeId>, part: Part) {
        self.outbox.post(to, part);
    }

    /// See [`Outbox::greet`].
    pub fn greet(&mut self, to: impl Into<NodeId>, part: Part) {
        self.outbox.greet(to, part);
    }

    /// Behind a queue, messages leave only at a tick and so share their headers, which outweigh them.
    pub fn poll(
        &mut self,
        now: LocalTime,
        restarts_seen: u64,
        reseeds: Reseeds,
    ) -> Option<(NodeId, Message)> {
        if self.congestion.has_queue() && !self.has_just_ticked {
            return None;
        }
        while let Some((to, packet)) = self.reliable.poll_packet(now) {
            self.outbox.send(to, Part::Packet(packet));
        }
        let next = self.outbox.poll(restarts_seen, reseeds);
        self.has_just_ticked &= next.is_some();
        next
    }

    /// Sends a part once everything recorded so far is on our disk.
    pub fn send_once_synced(&mut self, log: &Log, to: CopyId, part: Part) {
        let until = log.barrier();
        if log.has_synced(until) {
            self.outbox.send(to, part);
        } else if self.withheld.len() < MAX_WITHHELD {
            self.withheld.push_back(Withheld { to, until, part });
        }
    }

    pub fn is_withholding(&self) -> bool {
        !self.withheld.is_empty()
    }

    pub fn release_synced(&mut self, log: &Log) {
        while let Some(first) = self.withheld.pop_front_if(|w| log.has_synced(w.until)) {
            self.outbox.send(first.to, first.part);
        }
    }

    /// What is withheld, for the save that now begins to send. Behind a queue it waits for a tick.
    pub fn take_withheld(&mut self) -> Option<Outbox> {
        (!self.congestion.has_queue()).then(|| {
            let mut later = self.outbox.sibling();
            self.withheld.drain(..).for_each(|withheld| later.send(withheld.to, withheld.part));
            later
        })
    }

    pub fn send_large(&mut self, now: LocalTime, to: CopyId, subject: Subject, part: &Part) {
        if self.outbox.has_met(to) {
            let encode = || postcard::to_stdvec(part).expect("our types encode");
            self.reliable.send(now, to.into(), subject, encode);
        }
    }

    /// Sends a large snapshot or preview, or its [outline](super::outlines).
    pub fn send_bulky(&mut self, now: LocalTime, to: CopyId, bulky: Bulky) {
        let subject = subject_of(&bulky);
        let part = self.offers.outline(now, to, bulky);
        self.send_large(now, to, subject, &part);
    }

    pub fn send_slices(&mut self, now: LocalTime, to: CopyId, wanted: &SlicesWanted) {
        let subject = Subject::Slices(wanted.request);
        if !self.has_in_hand(to, subject) {
            let part = self.offers.answer(now, to, wanted);
            self.send_large(now, to, subject, &part);
        }
    }

    pub fn ask_for_slices(&mut self, now: LocalTime) {
        for (to, wanted) in self.outlines.ask(now, self.congestion.grace()) {
            self.outbox.send(to, Part::WantSlices(wanted));
        }
    }

    fn forget_outlines(&mut self, peer: CopyId) {
        self.offers.forget(peer);
        self.outlines.cancel(peer, |_| true);
    }

    pub fn is_sending(&self, to: CopyId, subject: Subject) -> bool {
        self.reliable.is_sending(to.into(), &subject)
    }

    /// Whether it is being sent, or has just been.
    pub fn has_in_hand(&self, to: CopyId, subject: Subject) -> bool {
        self.reliable.has_in_hand(to.into(), &subject)
    }

    pub fn cancel(&mut self, to: CopyId, is_unwanted: impl Fn(&Subject) -> bool) {
        self.reliable.cancel(to.into(), is_unwanted);
    }

    /// Drops all that has yet to be sent to these peers, or to anybody in one datagram.
    pub fn drop_unsent(&mut self, peers: impl Iterator<Item = CopyId>) {
        for peer in peers {
            self.cancel(peer, |_| true);
            self.forget_outlines(peer);
        }
        self.outbox.clear();
        self.withheld.clear();
    }

    /// Returns the part that a packet completes.
    pub fn take_packet(
        &mut self,
        now: LocalTime,
        from: CopyId,
        packet: Packet,
    ) -> Option<postcard::Result<Part>> {
        let whole = self.reliable.handle_packet(now, from.into(), packet);
        if whole.is_some() || self.reliable.is_receiving(now, from.into()) {
            self.outlines.note_heard(now, from);
        }
        whole.map(|all| postcard::from_bytes(&all))
    }

    pub fn is_receiving(&self, now: LocalTime, from: CopyId) -> bool {
        self.reliable.is_receiving(now, from.into()) || self.outlines.is_filling(now, from)
    }

    pub fn expects_more(&self, now: LocalTime) -> bool {
        self.reliable.expects_more(now) || !self.outlines.is_empty()
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    pub fn sample_round_trip(&mut self, now: LocalTime, peer: CopyId, round_trip: Duration) {
        self.reliable.note_round_trip(now, peer.into(), round_trip);
        self.round_trip.sample(round_trip);
    }

    /// One of our heartbeats has been echoed.
    pub fn note_echo(&mut self, now: LocalTime, uptime: Duration, echo: Echo) {
        let sent = now - uptime.saturating_sub(Duration::from_millis(echo.sent_ms));
        self.reliable.note_passage(sent, echo.round_trip(uptime));
    }

    pub fn note_leases_queue(&mut self, round_trip: Duration) {
        self.congestion.note_leases_queue(round_trip);
    }

    pub fn note_narrow(&mut self, in_flight_for: Duration) {
        self.congestion.note_narrow(in_flight_for);
    }

    pub fn congestion(&self) -> Congestion {
        self.congestion
    }

    /// Refuses a change until a queue has drained and the line has had time to find a holder. It would
    /// probably not be saved in time, and its client would send it again at the next copy.
    pub fn check_for_queue(&self) -> Result<(), Error> {
        if self.congestion.had_queue() { Err(Error::Swamped) } else { Ok(()) }
    }

    /// `heartbeats` is the round trip that they show.
    pub fn tick(&mut self, now: LocalTime, heartbeats: Option<Duration>) {
        self.has_just_ticked = true;
        self.is_odd_tick = !self.is_odd_tick;
        self.congestion.note_round_trip(heartbeats);
        self.offers.expire(now, |to, subject| self.reliable.is_sending(to.into(), &subject));
        self.outlines.expire(now);
        self.ask_for_slices(now);
    }

    /// On a small line heartbeats are much of the traffic, so while a queue may stand every other is left out.
    pub fn spares_heartbeats(&self) -> bool {
        self.is_odd_tick && self.congestion.has_queue()
    }

    pub fn wake_at(&mut self, at: LocalTime) {
        // Retries that are held back can wait for a tick.
        if self.congestion.grace().is_zero() {
            self.next_retry = Some(self.next_retry.map_or(at, |earlier| earlier.min(at)));
        }
    }

    pub fn cancel_wake_up(&mut self) {
        self.next_retry = None;
    }

    /// Resends lost packets, and says whether any other retry may be due.
    pub fn handle_timeout(&mut self, now: LocalTime) -> bool {
        self.reliable.handle_timeout(now);
        self.next_retry.is_some_and(|at| now >= at)
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        [self.next_retry, self.reliable.deadline()].into_iter().flatten().min()
    }
}
