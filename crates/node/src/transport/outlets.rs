//! The ways out of a plane's port: to each peer, on each network.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::{LocalTime, Network, NodeId, Sockets};

use super::senders::{self, Senders};
use super::{Traffic, precedence};

/// How often we look whether the host has got an address that it lacked.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Outlets {
    /// By network. There are none on one whose address the host has not had yet.
    senders: Vec<Option<Senders>>,
    peers: Vec<NodeId>,
    dscp: Option<u8>,
    next_try: LocalTime,
}

impl Outlets {
    /// They send from the addresses of `receivers`, and mark all with `dscp`.
    pub fn open(receivers: &[UdpSocket], peers: Vec<NodeId>, dscp: Option<u8>) -> Result<Self> {
        let mut outlets = Self { senders: Vec::new(), peers, dscp, next_try: LocalTime::default() };
        for receiver in receivers {
            let is_here = UdpSocket::bind((receiver.local_addr()?.ip(), 0)).is_ok();
            let senders = is_here.then(|| outlets.senders_from(receiver)).transpose()?;
            if let Some(Err(error)) = senders.as_ref().map(|senders| outlets.mark(senders)) {
                tracing::warn!("commands will queue behind other traffic, being unmarked: {error}");
            }
            outlets.senders.push(senders);
        }
        Ok(outlets)
    }

    /// Opens the way to any of these that it lacks. If the system has no room for that, they share another's.
    pub fn add(&mut self, receivers: &[UdpSocket], peers: impl Iterator<Item = NodeId>) {
        self.peers = peers.collect();
        for (network, receiver) in receivers.iter().enumerate() {
            let more = self.senders[network]
                .as_ref()
                .and_then(|it| senders::extend(receiver, it, self.peers.iter().copied()).ok());
            if let Some(more) = more.inspect(|it| drop(self.mark(it))) {
                self.senders[network] = Some(more);
            }
        }
    }

    /// Takes up a network whose address has appeared.
    pub fn handle_timeout(&mut self, now: LocalTime, receivers: &[UdpSocket]) {
        let Some(lacking) = self.senders.iter().position(Option::is_none) else { return };
        if now >= self.next_try {
            self.next_try = now + TRY_AGAIN_AFTER;
            let senders = self.senders_from(&receivers[lacking]).ok();
            // A host that refuses the mark has said so for the other network.
            self.senders[lacking] = senders.inspect(|senders| drop(self.mark(senders)));
        }
    }

    /// The way to one of a peer's ports: on the given network, or else on both.
    pub fn route(&self, peer: NodeId, to: Sockets, only_on: Option<Network>) -> Route {
        let on = |network: Network| {
            if only_on == Some(network.other()) {
                return None;
            }
            let senders = self.senders.get(network.index())?.as_ref()?;
            senders.get(&peer).or(senders.values().next()).cloned()
        };
        Route { from: Network::BOTH.map(on), to }
    }

    fn senders_from(&self, receiver: &UdpSocket) -> std::io::Result<Senders> {
        senders::open(receiver, self.peers.iter().copied())
    }

    fn mark(&self, senders: &Senders) -> std::io::Result<()> {
        let Some(dscp) = self.dscp else { return Ok(()) };
        senders.values().try_for_each(|sender| precedence::claim(sender, dscp))
    }
}

pub struct Route {
    from: [Option<Arc<UdpSocket>>; 2],
    to: Sockets,
}

impl Route {
    /// Sends on each of its networks that both ends are on. A firewall's refusal or a full buffer is a loss like any other.
    pub fn transmit(&self, bytes: &[u8], traffic: &Traffic) {
        for (from, to) in self.from.iter().zip(self.to.all()) {
            match from.as_ref().map(|socket| socket.send_to(bytes, to)) {
                Some(Ok(length)) => traffic.count_sent(length),
                Some(Err(_)) => traffic.count_unsent(),
                None => {}
            }
        }
    }
}
