//! One UDP port of a node, with a socket on each of its networks.

use std::net::UdpSocket;

use anyhow::Result;
use baton_model::{Network, Sockets};
use baton_os::sockets;
use socket2::Socket;

use super::Traffic;

/// Room for a burst while the thread is busy. The kernel may grant less, and charges only for use.
const SOCKET_BUFFER: usize = 2 << 20;

/// Each network has buffers of its own, so one that is jammed or flooded takes no room from the other.
pub struct Port {
    sockets: Vec<UdpSocket>,
    traffic: Traffic,
}

impl Port {
    pub fn bind(addresses: Sockets, traffic: Traffic) -> Result<Self> {
        let with_room = |socket: Socket| {
            socket.set_recv_buffer_size(SOCKET_BUFFER)?;
            socket.set_send_buffer_size(SOCKET_BUFFER)?;
            anyhow::Ok(socket.into())
        };
        let sockets = sockets::bind_udp(addresses)?.into_iter().map(with_room);
        Ok(Self { sockets: sockets.collect::<Result<_>>()?, traffic })
    }

    pub fn sockets(&self) -> impl Iterator<Item = (Network, &UdpSocket)> {
        Network::BOTH.into_iter().zip(&self.sockets)
    }

    pub fn is_on(&self, network: Network) -> bool {
        network.index() < self.sockets.len()
    }

    /// Sends on every network that both ends are on. A firewall's refusal or a full buffer is a loss like any other.
    pub fn send(&self, to: Sockets, bytes: &[u8]) {
        for (socket, to) in self.sockets.iter().zip(to.all()) {
            match socket.send_to(bytes, to) {
                Ok(length) => self.traffic.count_sent(length),
                Err(_) => self.traffic.count_unsent(),
            }
        }
    }
}
