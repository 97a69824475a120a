//! Carries messages of any size in pieces that are acknowledged separately.
//!
//! A message that travels as [fragments](crate::Endpoint::send) is lost with any one of them: at
//! 10% loss, one of 24 kB gets through once in nine tries. This sends again only what was lost.
//!
//! Silence never has a piece sent again, since it may only be in a queue, which a repeat would lengthen. It
//! draws a *poll* of a few bytes. A queue keeps the order, so a piece is lost once something later has come without it.
//!
//! A node has [`WINDOW`] pieces on their way at most, and one more for each peer, however many messages
//! wait. On a slow link even those would hold up the leases, so what no output waits for is [paced](Pacer).
//!
//! See `journal/decisions/large-messages.md`.

mod incoming;
mod outgoing;

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{LocalTime, NodeId};
use serde::{Deserialize, Serialize};

use self::incoming::Incoming;
use self::outgoing::Outgoing;
use crate::Pacer;

/// The bytes of a message in one piece, which leaves room in a datagram for a plane's own header.
const PIECE_BYTES: usize = 1_024;

/// The largest message. A snapshot with all the points, keys and actions that a line may have takes over half of it.
pub const MAX_CARRIED: usize = 128 << 20;

/// With their headers these are 9 kB. One line's queue on the congested network holds 14.
const WINDOW: usize = 8;

/// A long path takes one window for each so much of its round trip, up to so many.
const TIME_FOR_A_WINDOW: Duration = Duration::from_millis(25);
const MOST_WINDOWS: usize = 4;

/// How long a receipt is taken to need until one has been timed: as on the congested network.
const FIRST_TIMEOUT: Duration = Duration::from_millis(100);

/// How many messages may be on their way to one peer. More are lost, as any message may be.
const MAX_MESSAGES: usize = 512;

/// After this long in which no piece arrives, a peer is taken for gone and its messages are lost.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

/// After this long without a piece, a message may have been cancelled. It is two or three retries.
const STALLED_AFTER: Duration = Duration::from_millis(500);

/// After this long it probably has been. A spell of loss and the wait for one more retry are shorter.
const ABANDONED_AFTER: Duration = Duration::from_millis(1_000);

/// What the two ends say to each other. Each fits in one datagram, and may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet(Content);

impl Packet {
    /// Whether it is part of a message, and not a poll or a receipt.
    pub fn is_piece(&self) -> bool {
        matches!(self.0, Content::Piece(_))
    }

    /// Whether it is a piece that fills its datagram, and so shows that its link carries those.
    pub fn is_full_piece(&self) -> bool {
        matches!(&self.0, Content::Piece(it) if it.bytes.len() == PIECE_BYTES)
    }

    /// Whether it answers a piece or a poll.
    pub fn is_receipt(&self) -> bool {
        matches!(self.0, Content::Receipt(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Content {
    Piece(Piece),
    Receipt(Receipt),
    /// Asks for a receipt. It has a piece's fields of these names.
    Poll {
        message: u64,
        sent_us: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Piece {
    /// Never used twice in one life of the sender.
    message: u64,
    index: u32,
    count: u32,
    /// How long the sender had had the message. The receipt echoes it, which times the round trip.
    sent_us: u64,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// Each receipt repeats the last few, so that to lose one costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Receipt {
    message: u64,
    /// Every piece before this has come.
    first_missing: u32,
    /// And these, which came last.
    latest: Vec<u32>,
    sent_us: u64,
}

/// What other messages have shown of a link.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// How long an answer takes. It stands until a receipt has been timed.
    pub timeout: Duration,
    /// How much of a message may go again in place of polls, before anything shows that it was lost.
    pub blind_bytes: usize,
    /// The same, each time that something has. A second loss in a row would cost another round trip.
    pub blind_after_loss: usize,
}

impl Outlook {
    /// For what is paced, of which even the first pieces allow for a queue.
    pub fn of(pacer: &Pacer, now: LocalTime) -> Self {
        let timeout = pacer.round_trip(now).unwrap_or_default().max(FIRST_TIMEOUT);
        Self { timeout, blind_bytes: 0, blind_after_loss: 0 }
    }
}

/// One node's large messages, to and from all its peers. It does no I/O and reads no clock.
///
/// A message arrives whole or not at all, in no particular order. The sender names each by a
/// *subject*, so that a protocol which repeats itself until it is answered does not start it afresh.
#[derive(Clone, Debug)]
pub struct ReliableTransport<Subject> {
    outgoing: BTreeMap<NodeId, Outgoing<Subject>>,
    incoming: BTreeMap<NodeId, Incoming>,
    messages: u64,
    outlook: Outlook,
    preferred: Option<NodeId>,
}

impl<Subject> Default for ReliableTransport<Subject> {
    fn default() -> Self {
        Self {
            outgoing: BTreeMap::new(),
            incoming: BTreeMap::new(),
            messages: 0,
            outlook: Outlook { timeout: FIRST_TIMEOUT, blind_bytes: 0, blind_after_loss: 0 },
            preferred: None,
        }
    }
}

impl<Subject: PartialEq> ReliableTransport<Subject> {
    /// Begins to send a message, unless one on this subject is on its way to that peer or has only
    /// just arrived. `bytes` is called only if it is needed.
    pub fn send(
        &mut self,
        now: LocalTime,
        to: NodeId,
        subject: Subject,
        bytes: impl FnOnce() -> Vec<u8>,
    ) {
        if !self.has_in_hand(to, &subject) {
            self.messages += 1;
            let timeout = self.outlook.timeout;
            let outgoing = self.outgoing.entry(to).or_insert_with(|| Outgoing::new(timeout));
            outgoing.begin(now, self.messages, subject, bytes(), self.outlook);
        }
    }

    /// A peer that has had something which was sent at this time, after any piece of that time, still lacks a message.
    pub fn note_lack(&mut self, to: NodeId, subject: &Subject, sent: LocalTime) {
        if let Some(it) = self.outgoing.get_mut(&to) {
            it.note_lack(subject, sent);
        }
    }

    /// Names the peer that gets twice the window, and before any other, since output waits for what it lacks.
    pub fn prefer(&mut self, peer: Option<NodeId>) {
        self.preferred = peer;
    }

    /// Says what is known of the link for the messages that begin from now on.
    pub fn expect(&mut self, outlook: Outlook) {
        self.outlook = outlook;
    }

    /// Whether a message on this subject is on its way to a peer.
    pub fn is_sending(&self, to: NodeId, subject: &Subject) -> bool {
        self.subjects(to).any(|it| it == subject)
    }

    /// Those of the messages that are on their way to a peer.
    pub fn subjects(&self, to: NodeId) -> impl Iterator<Item = &Subject> {
        self.outgoing.get(&to).into_iter().flat_map(Outgoing::subjects)
    }

    /// While it is on its way, how many of its first pieces have arrived. Those are all of full length.
    pub fn headway(&self, to: NodeId, subject: &Subject) -> Option<u32> {
        self.outgoing.get(&to)?.first_missing(subject)
    }

    /// Whether any message to a peer has made some since this was last asked.
    pub fn take_headway(&mut self, to: NodeId) -> bool {
        self.outgoing.get_mut(&to).is_some_and(Outgoing::take_headway)
    }

    /// Whether it is on its way, or arrived so lately that the peer may have asked for it before.
    pub fn has_in_hand(&self, to: NodeId, subject: &Subject) -> bool {
        self.is_sending(to, subject)
            || self.outgoing.get(&to).is_some_and(|outgoing| outgoing.has_delivered(subject))
    }

    /// Stops sending the messages to a peer that are no longer wanted.
    pub fn cancel(&mut self, to: NodeId, is_unwanted: impl Fn(&Subject) -> bool) {
        if let Some(outgoing) = self.outgoing.get_mut(&to) {
            outgoing.cancel(is_unwanted);
        }
    }

    /// The same, to every peer.
    pub fn cancel_everywhere(&mut self, is_unwanted: impl Fn(&Subject) -> bool) {
        for outgoing in self.outgoing.values_mut() {
            outgoing.cancel(&is_unwanted);
        }
    }

    /// Call this before taking a packet from another life of a peer than the last. Each life numbers
    /// its messages afresh, and the pieces of two must not be mixed.
    pub fn forget(&mut self, peer: NodeId) {
        self.outgoing.remove(&peer);
        self.incoming.remove(&peer);
    }

    /// Like [`Self::forget`], but what we are sending goes on.
    pub fn forget_received(&mut self, peer: NodeId) {
        self.incoming.remove(&peer);
    }

    /// Whether some of a message from this peer has come lately, and more is to come.
    pub fn is_receiving(&self, now: LocalTime, from: NodeId) -> bool {
        self.incoming.get(&from).is_some_and(|incoming| incoming.is_receiving(now, STALLED_AFTER))
    }

    /// Whether the rest of some peer's message may still come, though it may have stalled.
    pub fn expects_more(&self, now: LocalTime) -> bool {
        self.incoming.values().any(|incoming| incoming.is_receiving(now, ABANDONED_AFTER))
    }

    /// Takes a packet, and returns the message that it completes.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        from: NodeId,
        Packet(content): Packet,
        pacer: Option<&mut Pacer>,
    ) -> Option<Vec<u8>> {
        match content {
            Content::Piece(piece) => self.incoming.entry(from).or_default().take(now, piece),
            Content::Poll { message, sent_us } => {
                self.incoming.entry(from).or_default().owe_receipt(message, sent_us);
                None
            }
            Content::Receipt(receipt) => {
                let (round_trip, is_news) = self.outgoing.get_mut(&from)?.take(now, &receipt)?;
                let pacer = pacer?;
                let most = self.window(Some(pacer)) + self.outgoing.len();
                match is_news {
                    true => pacer.note_arrival(now, from, round_trip, most),
                    false => pacer.note_round_trip(now, from, round_trip),
                }
                None
            }
        }
    }

    /// Call this at the [deadline](Self::deadline), and now and then to free memory.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.outgoing.retain(|_, outgoing| outgoing.expire(now));
        self.incoming.retain(|_, incoming| incoming.expire(now));
    }

    /// When a poll is due, or a piece will be taken for lost.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.outgoing.values().filter_map(Outgoing::deadline).min()
    }

    /// The next packet to send. With a pacer, pieces take only what room the network has to spare.
    pub fn poll_packet(
        &mut self,
        now: LocalTime,
        pacer: Option<&Pacer>,
    ) -> Option<(NodeId, Packet)> {
        let mut incoming = self.incoming.iter_mut();
        let receipt = incoming.find_map(|(&to, incoming)| Some((to, incoming.poll_receipt()?)));
        if let Some((to, receipt)) = receipt {
            return Some((to, Packet(Content::Receipt(receipt))));
        }
        if let Some((to, message)) = self.next_in_turn(pacer) {
            let piece = self.outgoing.get_mut(&to)?.next_piece(now, message)?;
            return Some((to, Packet(Content::Piece(piece))));
        }
        let mut outgoing = self.outgoing.iter_mut();
        outgoing.find_map(|(&to, outgoing)| Some((to, Packet(outgoing.next_poll(now)?))))
    }

    /// Distance holds pieces as a queue does not. So while nothing is lost, a paced sender may have more on a long path.
    /// While that shows no delay either, a burst is left to the pacer alone. A cut then wastes more, so nothing else is.
    fn window(&self, pacer: Option<&Pacer>) -> usize {
        let is_awaited = self.preferred.is_some_and(|peer| self.subjects(peer).next().is_some());
        let least = 1 + usize::from(is_awaited);
        let is_clean = !self.outgoing.values().any(Outgoing::has_lost_any);
        let distance = match pacer {
            Some(pacer) if is_clean => pacer.distance(),
            _ => Duration::ZERO,
        };
        let is_clear = distance >= Pacer::FAR && pacer.is_some_and(Pacer::is_clear);
        if is_clear && self.outgoing.values().any(Outgoing::is_in_a_burst) {
            return Pacer::MOST;
        }
        WINDOW * (distance.div_duration_f64(TIME_FOR_A_WINDOW) as usize).clamp(least, MOST_WINDOWS)
    }

    /// Each peer's oldest message comes first, so that none starves. The window goes to whichever
    /// has least left, so that a short message does not wait for a long one, and so that a message to
    /// several peers reaches the first of them as soon as it can.
    fn next_in_turn(&self, pacer: Option<&Pacer>) -> Option<(NodeId, u64)> {
        // A dead peer must not keep the window from the others.
        let peers = || self.outgoing.iter().filter(|(_, peer)| !peer.is_silent());
        let in_flight = peers().map(|(_, peer)| peer.in_flight());
        if pacer.is_some_and(|pacer| !pacer.has_room(in_flight.clone().sum())) {
            return None;
        }
        let idle = peers().filter_map(|(&to, it)| Some((it.last_sent(), it.oldest_if_idle()?, to)));
        idle.min().map(|(_, message, to)| (to, message)).or_else(|| {
            if in_flight.map(|pieces| pieces.saturating_sub(1)).sum::<usize>() >= self.window(pacer)
            {
                return None;
            }
            let shortest = peers()
                .filter_map(|(&to, peer)| Some((self.preferred != Some(to), peer.shortest()?, to)))
                .min();
            shortest.map(|(_, (_, message), to)| (to, message))
        })
    }
}
