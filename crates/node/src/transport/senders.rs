//! A socket for sending to each peer, so that none can fill another's buffer.
//!
//! Datagrams for a host that is off wait seconds for an answer to ARP, and all that time count against
//! the buffer of the socket that sent them. Two such hosts can fill one.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use baton_model::NodeId;
use socket2::{Domain, SockRef, Socket, Type};

use super::SOCKET_BUFFER;

pub type Senders = BTreeMap<NodeId, Arc<UdpSocket>>;

/// They send from the address and port of `receiver`, by which firewalls and flood filters know a node.
pub fn open(receiver: &UdpSocket, peers: impl Iterator<Item = NodeId>) -> io::Result<Senders> {
    extend(receiver, &Senders::new(), peers)
}

/// The same, beside some that are open already.
pub fn extend(
    receiver: &UdpSocket,
    open: &Senders,
    peers: impl Iterator<Item = NodeId>,
) -> io::Result<Senders> {
    let address = receiver.local_addr()?;
    for socket in open.values().map(Arc::as_ref).chain([receiver]) {
        SockRef::from(socket).set_reuse_address(true)?;
    }
    let senders = peers
        .filter(|it| !open.contains_key(it))
        .map(|peer| Ok((peer, Arc::new(open_one(address)?))));
    let senders = senders.chain(open.clone().into_iter().map(Ok));
    let senders = senders.collect::<io::Result<Senders>>();
    // From now on the port is this process's alone again.
    for socket in senders.as_ref().unwrap_or(open).values().map(Arc::as_ref).chain([receiver]) {
        SockRef::from(socket).set_reuse_address(false)?;
    }
    senders
}

fn open_one(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_send_buffer_size(SOCKET_BUFFER)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    // Connected to itself, it receives from nobody else. It can still send to anyone.
    socket.connect(&address.into())?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;
    use std::{env, thread};

    use baton_model::GatewayId;
    use baton_wire::MAX_DATAGRAM;

    use super::*;

    /// Enough to fill the largest buffer that we ask for.
    const DEAD_HOSTS: u8 = 40;
    const HAS_OWN_NETWORK: &str = "BATON_TEST_HAS_OWN_NETWORK";
    const SILENT_LINK: &str = "ip link set lo up && ip link add near type veth peer name far \
        && ip address add 10.9.0.200/24 dev near && ip link set near up && ip link set far up";

    fn peer(number: u8) -> NodeId {
        GatewayId(number).into()
    }

    /// Runs the calling test again, in a network of its own with a link on which nobody answers.
    fn on_a_silent_link(test: fn()) {
        if env::var_os(HAS_OWN_NETWORK).is_some() {
            return test();
        }
        let mut again = Command::new("unshare");
        again.arg("--net").args((!nix::unistd::geteuid().is_root()).then_some("--map-root-user"));
        again.args(["sh", "-c", &format!(r#"PATH=$PATH:/usr/sbin; {SILENT_LINK} && exec "$@""#)]);
        again.arg("sh").arg(env::current_exe().unwrap());
        again.args(["--exact", thread::current().name().unwrap()]).env(HAS_OWN_NETWORK, "1");
        assert!(again.status().unwrap().success());
    }

    #[test]
    fn hosts_that_are_off_keep_no_datagram_from_one_that_is_on() {
        on_a_silent_link(|| {
            let [ours, living] = [(); 2].map(|()| UdpSocket::bind("10.9.0.200:0").unwrap());
            let senders = open(&ours, (0..=DEAD_HOSTS).map(peer)).unwrap();
            for host in (1..=DEAD_HOSTS).cycle().take(10_000) {
                let dead = SocketAddr::from(([10, 9, 0, host], 7401));
                drop(senders[&peer(host)].send_to(&[0; MAX_DATAGRAM], dead));
            }
            senders[&peer(0)].send_to(b"?", living.local_addr().unwrap()).unwrap();
        });
    }

    #[test]
    fn they_send_from_the_receivers_port_take_nothing_from_it_and_let_nobody_else_have_it() {
        let [ours, theirs] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (senders, address) =
            (open(&ours, (0..3).map(peer)).unwrap(), ours.local_addr().unwrap());
        ours.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        for sender in senders.values() {
            sender.send_to(b"?", theirs.local_addr().unwrap()).unwrap();
            assert_eq!(theirs.recv_from(&mut [0]).unwrap(), (1, address));
            theirs.send_to(b"!", address).unwrap();
            assert_eq!(ours.recv(&mut [0]).unwrap(), 1);
        }
        assert_eq!(open_one(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
    }
}
