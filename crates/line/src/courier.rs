//! Brings a node the newest revision that any of its peers has.
//!
//! It uses the leases' sockets, so a gateway that can be driven can also get the revision to be driven by. The node
//! that lacks one asks for it piece by piece, so that no more than a datagram is ever in a command's way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{LocalTime, NodeId, Roster, Signed};
use serde::{Deserialize, Serialize};

const PIECE_BYTES: usize = 1_000;
/// A question that has had no answer is asked again after this long.
const TELL_EVERY: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_millis(50);
/// And then ever more slowly, in case a queue is the cause, up to so many times as long.
const SLOWEST: u32 = 8;

/// What two couriers say to each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel(Content);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Content {
    /// The number of the newest revision that a node has, or zero.
    Have(u64),
    /// The answer, with what the other has said.
    Noted {
        ours: u64,
        yours: u64,
    },
    Want {
        number: u64,
        from: usize,
    },
    Piece {
        number: u64,
        from: usize,
        is_last: bool,
        bytes: Vec<u8>,
    },
}

/// Something that a courier needs done.
#[derive(Clone, Debug, PartialEq)]
pub enum CourierEffect {
    /// Send this as a [`Message::Parcel`](crate::Message::Parcel), or lose it.
    Send(NodeId, Parcel),
    /// Check this revision, and if it is taken up call [`Courier::handle_taken`].
    Offer(Arc<Signed>),
}

/// One node's, apart from its socket and clock. It is silent once all its peers have what it has.
#[derive(Debug)]
pub struct Courier {
    me: NodeId,
    stock: u64,
    signed: Option<Arc<Signed>>,
    peers: BTreeMap<NodeId, Peer>,
    tell_at: LocalTime,
    fetch: Option<Fetch>,
    effects: VecDeque<CourierEffect>,
}

#[derive(Debug, Default)]
struct Peer {
    is_heard: bool,
    has: u64,
    /// What it had when we last fetched its revision, which we may have declined.
    fetched: u64,
    /// What it knows us to have.
    knows: Option<u64>,
}

#[derive(Debug, Default)]
struct Fetch {
    number: u64,
    bytes: Vec<u8>,
    ask_at: LocalTime,
    /// Questions since the last piece, and all that have been in vain. Each of those passes to the next peer.
    unanswered: u32,
    turn: usize,
}

impl Courier {
    /// A node's, while it runs its file. Gateways have nothing to tell each other.
    pub fn new(roster: Roster, me: NodeId) -> Self {
        let mut courier = Self {
            me,
            stock: 0,
            signed: None,
            peers: BTreeMap::new(),
            tell_at: LocalTime::default(),
            fetch: None,
            effects: VecDeque::new(),
        };
        courier.handle_roster(roster);
        courier
    }

    /// From now on the line has these nodes.
    pub fn handle_roster(&mut self, roster: Roster) {
        let is_copy = |node| matches!(node, NodeId::Copy(_));
        let peers =
            roster.node_ids().filter(|&it| it != self.me && (is_copy(it) || is_copy(self.me)));
        self.peers = peers.map(|it| (it, self.peers.remove(&it).unwrap_or_default())).collect();
        self.choose_fetch();
    }

    /// The node has taken up this revision, wherever it came from.
    pub fn handle_taken(&mut self, number: u64, signed: Arc<Signed>) {
        (self.stock, self.signed) = (number, Some(signed));
        self.tell_at = LocalTime::default();
        self.choose_fetch();
    }

    /// The copies that have said what they have, since this node started.
    pub fn copies_heard(&self) -> baton_model::Copies {
        let heard = self.peers.iter().filter(|it| it.1.is_heard);
        heard
            .filter_map(|it| if let NodeId::Copy(copy) = *it.0 { Some(copy) } else { None })
            .collect()
    }

    /// The number of the newest revision that this node or any of those has.
    pub fn newest_known(&self) -> u64 {
        self.peers.values().map(|it| it.has).fold(self.stock, u64::max)
    }

    /// Takes a parcel from a node of this line.
    pub fn handle_parcel(&mut self, sender: NodeId, Parcel(content): Parcel) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        match content {
            Content::Have(theirs) => {
                self.hear(sender, theirs);
                self.send(sender, Content::Noted { ours: self.stock, yours: theirs });
            }
            Content::Noted { ours: theirs, yours } => {
                peer.knows = Some(yours);
                self.hear(sender, theirs);
            }
            Content::Want { number, from } => self.hand_out(sender, number, from),
            Content::Piece { number, from, is_last, bytes } => {
                self.take_piece((number, from), is_last, bytes)
            }
        }
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        if now >= self.tell_at {
            for peer in Vec::from_iter(self.untold()) {
                self.tell_at = now + TELL_EVERY;
                self.send(peer, Content::Have(self.stock));
            }
        }
        if let Some(fetch) = self.fetch.as_mut().filter(|it| now >= it.ask_at) {
            fetch.turn += usize::from(fetch.unanswered > 0);
            fetch.unanswered = SLOWEST.min(fetch.unanswered + 1);
            fetch.ask_at = now + ASK_EVERY * fetch.unanswered;
            let sources = self.peers.iter().filter(|it| it.1.has == fetch.number);
            let sources = Vec::from_iter(sources.map(|it| *it.0));
            let (source, number, from) =
                (sources[fetch.turn % sources.len()], fetch.number, fetch.bytes.len());
            self.send(source, Content::Want { number, from });
        }
    }

    /// The next thing to do.
    pub fn poll_effect(&mut self) -> Option<CourierEffect> {
        self.effects.pop_front()
    }

    /// When to call [`Self::handle_timeout`], or else the `other` time, whichever is sooner.
    pub fn deadline_or(&self, other: LocalTime) -> LocalTime {
        let telling = self.untold().next().map(|_| self.tell_at);
        self.fetch.iter().map(|it| it.ask_at).chain(telling).fold(other, LocalTime::min)
    }

    fn untold(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|it| it.1.knows != Some(self.stock)).map(|it| *it.0)
    }

    /// Word of less than we last heard is of a new life, or was held up. Only asking again can tell which.
    fn hear(&mut self, sender: NodeId, theirs: u64) {
        let peer = self.peers.get_mut(&sender).expect("it has been looked up");
        if theirs < std::mem::replace(&mut peer.has, theirs) {
            peer.knows = None;
        }
        peer.is_heard = true;
        self.choose_fetch();
    }

    fn choose_fetch(&mut self) {
        let untried = self.peers.values().filter(|it| it.has != it.fetched).map(|it| it.has);
        let wanted = untried.max().filter(|&it| it > self.stock);
        if wanted != self.fetch.as_ref().map(|it| it.number) {
            self.fetch = wanted.map(|number| Fetch { number, ..Fetch::default() });
        }
    }

    fn hand_out(&mut self, to: NodeId, number: u64, from: usize) {
        let signed = if number == self.stock { self.signed.as_ref() } else { None };
        let piece = signed.and_then(|it| it.0.get(from..)).map(|rest| {
            let bytes = rest[..rest.len().min(PIECE_BYTES)].into();
            Content::Piece { number, from, is_last: rest.len() <= PIECE_BYTES, bytes }
        });
        self.send(to, piece.unwrap_or(Content::Have(self.stock)));
    }

    fn take_piece(&mut self, place: (u64, usize), is_last: bool, bytes: Vec<u8>) {
        let Some(fetch) = self.fetch.as_mut().filter(|it| (it.number, it.bytes.len()) == place)
        else {
            return;
        };
        fetch.bytes.extend(bytes);
        (fetch.unanswered, fetch.ask_at) = (0, LocalTime::default());
        let is_whole = |it: &mut Fetch| is_last || it.bytes.len() > Signed::LARGEST;
        let Some(Fetch { number, bytes, .. }) = self.fetch.take_if(is_whole) else { return };
        for peer in self.peers.values_mut().filter(|it| it.has == number) {
            peer.fetched = number;
        }
        self.effects.push_back(CourierEffect::Offer(Signed(bytes).into()));
        self.choose_fetch();
    }

    fn send(&mut self, to: NodeId, content: Content) {
        self.effects.push_back(CourierEffect::Send(to, Parcel(content)));
    }
}
