//! One port, on each of a node's networks.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;

use anyhow::Result;
use baton_model::Sockets;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::retry;

/// The connections that wait to be accepted, as many as Linux allows by default. Clients open more whenever answers
/// are slow, and one that finds the queue full tries again only after a second.
const BACKLOG: i32 = 4_096;

/// Non-blocking UDP sockets, in the order of the networks.
pub fn bind_udp(addresses: Sockets) -> Result<Vec<UdpSocket>> {
    Ok(bind_each(addresses, Type::DGRAM)?.into_iter().map(UdpSocket::from).collect())
}

/// A file that is readable whenever one of these sockets is.
pub fn any_readable(sockets: &[UdpSocket]) -> io::Result<OwnedFd> {
    if let [only] = sockets {
        return only.as_fd().try_clone_to_owned();
    }
    let set = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    sockets.iter().try_for_each(|it| set.add(it, EpollEvent::new(EpollFlags::EPOLLIN, 0)))?;
    Ok(set.0)
}

/// One TCP port, on each network.
pub struct Listeners {
    listeners: Vec<TcpListener>,
    turn: AtomicUsize,
}

impl Listeners {
    /// It must be made inside a Tokio runtime.
    pub fn open(addresses: Sockets) -> Result<Self> {
        let listen = |socket: Socket| {
            socket.listen(BACKLOG)?;
            TcpListener::from_std(socket.into())
        };
        let listeners = bind_each(addresses, Type::STREAM)?.into_iter().map(listen);
        Ok(Self { listeners: listeners.collect::<Result<_, _>>()?, turn: AtomicUsize::new(0) })
    }

    /// The next connection. The networks take turns, so that a flood on one cannot shut out the other.
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed) % self.listeners.len();
        let (later, sooner) = self.listeners.split_at(turn);
        poll_fn(|context| {
            let mut polls =
                sooner.iter().chain(later).map(|listener| listener.poll_accept(context));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }
}

/// Binds a socket of `kind` on each of a node's networks, and says what to do if that fails.
///
/// A host may lose an address when its cable is out. The node must start all the same, and use that
/// network when it is back, so it is enough for one of the addresses to be there.
fn bind_each(addresses: Sockets, kind: Type) -> Result<Vec<Socket>> {
    let is_here = |address: SocketAddr| UdpSocket::bind((address.ip(), 0)).is_ok();
    let any_is_here = addresses.all().any(is_here);
    addresses.all().map(|address| retry::bind(address, |at| open(at, kind, any_is_here))).collect()
}

fn open(address: SocketAddr, kind: Type, may_be_absent: bool) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    // Connections of the previous process may linger. For UDP it would let two processes share a port.
    socket.set_reuse_address(kind == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable && may_be_absent => {
            tracing::warn!("this host has no address {} yet", address.ip());
            socket.set_freebind_v4(true)?;
            socket.bind(&address.into())?;
        }
        result => result?,
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No machine has an address from these blocks, which are for documentation. Nothing is sent.
    const ABSENT: [[u8; 4]; 2] = [[192, 0, 2, 77], [198, 51, 100, 77]];

    fn bind([first, second]: [[u8; 4]; 2]) -> Result<Vec<UdpSocket>> {
        bind_udp(Sockets::new((first, 0).into(), Some(second.into())))
    }

    #[test]
    fn a_node_starts_while_either_of_its_addresses_is_absent_but_not_without_both() {
        assert_eq!(bind([[127, 0, 0, 1], ABSENT[0]]).unwrap().len(), 2);
        assert_eq!(bind([ABSENT[0], [127, 0, 0, 1]]).unwrap().len(), 2);
        assert!(bind(ABSENT).unwrap_err().to_string().contains("has no address 192.0.2.77"));
    }
}
