//! One node's end of one plane.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_model::{BootId, LocalTime, Network, NodeId, Release};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::link::{Link, Local};
use crate::session::claimed_sender;
use crate::{
    Dropped, Keyring, Likeness, LinkState, MAX_DATAGRAM, MAX_MESSAGE, Obstacle, PROBE_EVERY,
    is_greeting,
};

/// The links are looked through for probes that are due at most this often, however often the thread wakes.
const LOOK_EVERY: Duration = Duration::from_millis(40);
/// Nodes that start together have agreed their sessions by then.
const FIRST_PROBE_AFTER: Duration = Duration::from_millis(600);

/// The two planes have keys of their own, so that a datagram of one is nothing to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Plane {
    /// Who may drive, and the commands.
    Lease,
    /// What is true.
    Points,
}

/// One of a node's ports on a plane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    /// What arrives there wakes the node.
    Main,
    /// Only the point plane has it. What arrives there lies until the node next wakes.
    Quiet,
}

/// Bytes to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// Where they go.
    pub to: NodeId,
    /// Which of that node's ports.
    pub port: Port,
    /// The network whose turn it is. Otherwise they go on every network that both ends are on.
    pub only_on: Option<Network>,
    /// At most [`MAX_DATAGRAM`] of them.
    pub bytes: Vec<u8>,
}

/// A message was not sent, because its encoding has this many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message of {0} bytes is over the limit of {MAX_MESSAGE}")]
pub struct TooLarge(pub usize);

/// One node's links with all the others of its line, on one plane.
///
/// After any call that takes the time, send all that [`poll_datagram`](Self::poll_datagram) gives.
pub struct Endpoint {
    /// A link is 3 kB, and a map keeps room for eleven.
    links: BTreeMap<NodeId, Box<Link>>,
    /// Those of nodes that have left. A link that began afresh would repeat its challenges, and so its session keys.
    former: BTreeMap<NodeId, Box<Link>>,
    us: Local,
    outbox: VecDeque<Datagram>,
    /// Whether no link needs a greeting. Only another greeting, or new keys, can end that.
    is_settled: bool,
    next_look: LocalTime,
    /// Room in which to encode a message.
    encoded: Vec<u8>,
}

impl Endpoint {
    /// An endpoint that talks only to nodes whose configuration is enough like its own.
    ///
    /// `boot` must be freshly drawn: it is what keeps this process's keys from an earlier one's.
    pub fn new(keys: &Keyring, plane: Plane, likeness: impl Into<Likeness>, boot: BootId) -> Self {
        let us = Local { node: keys.owner(), boot, plane, likeness: likeness.into() };
        let (links, former, outbox, next_look, encoded) = Default::default();
        let mut endpoint =
            Self { links, former, us, outbox, is_settled: false, next_look, encoded };
        endpoint.handle_keys(keys);
        endpoint
    }

    /// Takes new keys for the same line. Sessions move to the newest edition that both ends have,
    /// and lose no message on the way. Those of an edition or a node that is gone end at once.
    pub fn handle_keys(&mut self, keys: &Keyring) {
        self.is_settled = false;
        self.former.append(&mut self.links);
        for peer in keys.peers() {
            let link = self.former.remove(&peer).unwrap_or_else(|| Link::new(self.us, peer).into());
            self.links.entry(peer).or_insert(link).handle_keys(keys);
        }
        for link in self.former.values_mut() {
            link.end_trials();
        }
    }

    /// The node now runs an applied revision, and no longer its file. Its sessions go on, with all who speak `protocol`.
    pub fn handle_revised(&mut self, protocol: u8) {
        self.us.likeness = Likeness { fingerprint: None, protocol, ..self.us.likeness };
        self.is_settled = false;
        let links = self.links.values_mut().chain(self.former.values_mut());
        for link in links {
            link.handle_likeness(self.us.likeness);
        }
    }

    /// Seals a message for another node. It is lost if that has left the line.
    pub fn send(
        &mut self,
        now: LocalTime,
        to: NodeId,
        message: &impl Serialize,
    ) -> Result<(), TooLarge> {
        self.seal(now, to, Port::Main, false, message)
    }

    /// The same for its quiet port. If the message is one of a stream that `may_take_turns`, and nothing has lately been
    /// lost, the two networks carry every other one. The loss of a network then halves that stream until the peer says so.
    pub fn post(
        &mut self,
        now: LocalTime,
        to: NodeId,
        may_take_turns: bool,
        message: &impl Serialize,
    ) -> Result<(), TooLarge> {
        self.seal(now, to, Port::Quiet, may_take_turns, message)
    }

    fn seal(
        &mut self,
        now: LocalTime,
        to: NodeId,
        port: Port,
        may_take_turns: bool,
        message: &impl Serialize,
    ) -> Result<(), TooLarge> {
        let mut encoded = postcard::to_extend(message, mem::take(&mut self.encoded))
            .expect("messages are plain data");
        if encoded.len() > MAX_MESSAGE {
            return Err(TooLarge(encoded.len()));
        }
        if let Some(link) = self.links.get_mut(&to) {
            let only_on = if may_take_turns { link.take_turn(now, encoded.len()) } else { None };
            link.send(now, (port, only_on), &encoded, &mut self.outbox);
        }
        encoded.clear();
        encoded.shrink_to(2 * MAX_DATAGRAM);
        self.encoded = encoded;
        Ok(())
    }

    /// Takes any bytes from a network, and returns the message that they complete and its sender.
    pub fn receive<M: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        network: Network,
        datagram: &mut [u8],
    ) -> Result<Option<(NodeId, M)>, Dropped> {
        let from = claimed_sender(datagram)?;
        self.is_settled &= !is_greeting(datagram);
        let link = self.links.get_mut(&from).ok_or(Dropped::UnknownSender)?;
        let Some(encoded) = link.receive(now, network, datagram, &mut self.outbox)? else {
            return Ok(None);
        };
        match postcard::take_from_bytes(&encoded) {
            Ok((message, [])) => Ok(Some((from, message))),
            _ => Err(Dropped::Undecodable),
        }
    }

    /// Greets the nodes with which no session has been agreed.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        if !self.is_settled {
            for link in self.links.values_mut() {
                link.handle_timeout(now, &mut self.outbox);
            }
            self.is_settled = self.deadline().is_none();
        }
    }

    /// When to call [`handle_timeout`](Self::handle_timeout). Never, once every link is open.
    pub fn deadline(&self) -> Option<LocalTime> {
        let earliest = || self.links.values().filter_map(|link| link.deadline()).min();
        debug_assert!(!self.is_settled || earliest().is_none());
        if self.is_settled { None } else { earliest() }
    }

    /// Tries the ports that may long be idle, and settles doubts about the networks with each peer that `is_on_both`.
    /// It needs no timer of its own: call it at every wake-up, which must come a few times a second.
    pub fn probe(&mut self, now: LocalTime, is_on_both: impl Fn(NodeId) -> bool) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let apart = PROBE_EVERY / (2 * self.links.len().max(1) as u32);
        for ((&peer, link), nth) in self.links.iter_mut().zip(0..) {
            for &port in self.us.ports_to_try(peer) {
                link.begin_trial(port, now + FIRST_PROBE_AFTER + apart * (2 * nth + port as u32));
            }
            link.probe(now, is_on_both(peer), &mut self.outbox);
        }
    }

    /// The nodes to which the probes have found this obstacle.
    pub fn obstructed(&self, obstacle: Obstacle) -> impl Iterator<Item = NodeId> {
        let found = self.links.iter().filter(move |it| it.1.obstacles().any(|it| it == obstacle));
        found.map(|(&node, _)| node)
    }

    /// The next datagram to send.
    pub fn poll_datagram(&mut self) -> Option<Datagram> {
        self.outbox.pop_front()
    }

    /// Each node that we hear on one network alone, and the other network. It may not be on that one.
    pub fn silences(&self, now: LocalTime) -> impl Iterator<Item = (NodeId, Network)> {
        self.links.iter().filter_map(move |(&node, link)| Some((node, link.silent_network(now)?)))
    }

    /// What a node ran when it last greeted us.
    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        self.links.get(&node)?.release()
    }

    /// The state of the link with each other node.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, LinkState)> {
        self.links.iter().map(|(node, link)| (*node, link.state()))
    }
}
