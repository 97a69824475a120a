//! One node's end of one plane.

use std::collections::{BTreeMap, VecDeque};

use baton_model::{BootId, Formats, LocalTime, Network, NodeId};
use serde::Serialize;

use crate::link::{Link, Local};
use crate::session::claimed_sender;
use crate::{Decode, Dropped, Encode, Keyring, LinkState, MAX_DATAGRAM, MAX_MESSAGE, Release};

/// The two planes have keys of their own, so that a datagram of one is nothing to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Plane {
    /// Who may drive, and the commands.
    Lease,
    /// What is true.
    Points,
}

/// Bytes for the socket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    /// Where they go.
    pub to: NodeId,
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
    outbox: VecDeque<Datagram>,
    us: Local,
    /// Above every challenge of the links that are gone, so that a node which returns gets no old key.
    first_serial: u64,
}

impl Endpoint {
    /// An endpoint that talks only to nodes whose configuration has the same `fingerprint`.
    ///
    /// `boot` must be freshly drawn: it is what keeps this process's keys from an earlier one's.
    pub fn new(keys: &Keyring, plane: Plane, fingerprint: u64, boot: BootId) -> Self {
        Self::of_release(Release::THIS, keys, plane, fingerprint, boot)
    }

    /// The same, as another release would make it.
    pub fn of_release(
        release: Release,
        keys: &Keyring,
        plane: Plane,
        fingerprint: u64,
        boot: BootId,
    ) -> Self {
        let (node, formats) = (keys.owner(), release.oldest);
        let us = Local { node, boot, plane, fingerprint, release, formats };
        let mut endpoint =
            Self { links: BTreeMap::new(), outbox: VecDeque::new(), us, first_serial: 0 };
        endpoint.handle_keys(keys);
        endpoint
    }

    /// Takes new keys for the same line. Sessions move to the newest edition that both ends have,
    /// and lose no message on the way. Those of an edition or a node that is gone end at once.
    pub fn handle_keys(&mut self, keys: &Keyring) {
        let mut links = std::mem::take(&mut self.links);
        for peer in keys.peers() {
            let shared = keys.shared_with(peer);
            let link = match links.remove(&peer) {
                Some(mut link) => {
                    link.handle_keys(shared);
                    link
                }
                None => Link::new(self.us, peer, shared, self.first_serial).into(),
            };
            self.links.insert(peer, link);
        }
        let serials = links.values().map(|gone| gone.serial() + 1);
        self.first_serial = serials.fold(self.first_serial, u64::max);
    }

    /// The line has switched these formats on. Until then messages go in the release's oldest.
    pub fn handle_formats(&mut self, formats: Formats) {
        self.us.formats = formats.max(self.us.formats);
        self.links.values_mut().for_each(|link| link.handle_formats(formats));
    }

    /// Seals a message for another node of the line. One for a node whose key we lack is lost.
    pub fn send(
        &mut self,
        now: LocalTime,
        to: NodeId,
        message: &impl Encode,
    ) -> Result<(), TooLarge> {
        let Some(link) = self.links.get_mut(&to) else { return Ok(()) };
        let encoded = message.encode(link.formats(), Vec::with_capacity(MAX_DATAGRAM));
        if encoded.len() > MAX_MESSAGE {
            return Err(TooLarge(encoded.len()));
        }
        link.send(now, &encoded, &mut self.outbox);
        Ok(())
    }

    /// Takes any bytes from a network, and returns the message that they complete and its sender.
    pub fn receive<M: Decode>(
        &mut self,
        now: LocalTime,
        network: Network,
        datagram: &mut [u8],
    ) -> Result<Option<(NodeId, M)>, Dropped> {
        let from = claimed_sender(datagram, self.us.release)?;
        let link = self.links.get_mut(&from).ok_or(Dropped::UnknownSender)?;
        let received = link.receive(now, network, datagram, &mut self.outbox)?;
        let Some((formats, encoded)) = received else { return Ok(None) };
        Ok(Some((from, M::decode(formats, &encoded).ok_or(Dropped::Undecodable)?)))
    }

    /// Greets the nodes with which no session has been agreed.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.links.values_mut().for_each(|link| link.handle_timeout(now, &mut self.outbox));
    }

    /// When to call [`handle_timeout`](Self::handle_timeout). Never, once every link is open.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.links.values().filter_map(|link| link.deadline()).min()
    }

    /// The next datagram to send.
    pub fn poll_datagram(&mut self) -> Option<Datagram> {
        self.outbox.pop_front()
    }

    /// The release that a node ran when it last greeted us.
    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        self.links.get(&node)?.release()
    }

    /// Each node that we hear on one network alone, and the other network. It may not be on that one.
    pub fn silences(&self, now: LocalTime) -> impl Iterator<Item = (NodeId, Network)> {
        self.links.iter().filter_map(move |(&node, link)| Some((node, link.silent_network(now)?)))
    }

    /// The state of the link with each other node.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, LinkState)> {
        self.links.iter().map(|(node, link)| (*node, link.state()))
    }
}
