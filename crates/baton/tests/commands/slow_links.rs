//! What keeps the commands from queueing behind other traffic.

use std::io::{IoSliceMut, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use baton_model::Line;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

use crate::harness::Plant;

/// The DSCP of the next datagram that is sent to `address`.
fn next_mark(address: SocketAddr) -> u8 {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    setsockopt(&socket, sockopt::IpRecvTos, &true).unwrap();
    let (mut bytes, mut notes) = ([0; 1], nix::cmsg_space!(u8));
    let mut pieces = [IoSliceMut::new(&mut bytes)];
    let datagram =
        recvmsg::<()>(socket.as_raw_fd(), &mut pieces, Some(&mut notes), MsgFlags::empty());
    match datagram.unwrap().cmsgs().unwrap().next() {
        Some(ControlMessageOwned::Ipv4Tos(class)) => class >> 2,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_lease_plane_is_marked_for_expedited_forwarding_and_the_point_plane_is_not() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    plant.kill(&["c"]);
    assert_eq!(next_mark(line.copies[2].lease.first()), 46);
    assert_eq!(next_mark(line.copies[2].quiet.first()), 0);
}

#[test]
fn a_large_answer_is_compressed_only_for_a_client_that_accepts_it() {
    let plant = Plant::start("");
    let token = plant.site.manifest().token;
    let ask = |path: &str, encoding: &str| {
        let mut stream = TcpStream::connect(plant.socket("a")).unwrap();
        let head = format!("Authorization: Bearer {token}\r\nAccept-Encoding: {encoding}");
        write!(stream, "GET {path} HTTP/1.1\r\n{head}\r\nConnection: close\r\n\r\n").unwrap();
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).unwrap();
        (answer.len(), String::from_utf8_lossy(&answer).contains("content-encoding: gzip"))
    };
    let (plain, packed) = (ask("/v1/catalog", "identity"), ask("/v1/catalog", "gzip"));
    assert!(!plain.1 && packed.1 && packed.0 < plain.0 / 4, "{plain:?} {packed:?}");
    assert!(!ask("/v1/status", "gzip").1);
}
