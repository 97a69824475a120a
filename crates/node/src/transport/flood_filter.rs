//! Keeps a flood out of the buffers of a plane's sockets, where it would crowd out the line's own datagrams.
//!
//! During a flood the kernel is told to drop whatever does not come from a node's own address and
//! port. At other times everything is let in, so that forgeries are seen and counted.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use baton_model::LocalTime;
use socket2::{SockFilter, SockRef};

/// So much rubbish within [`WINDOW`] is a flood.
const FLOOD: u32 = 256;
const WINDOW: Duration = Duration::from_secs(1);
/// After this long we look whether it has ended.
const RAISED_FOR: Duration = Duration::from_secs(10);

const LOAD_WORD: u32 = libc::BPF_LD | libc::BPF_W | libc::BPF_ABS;
const LOAD_HALF: u32 = libc::BPF_LD | libc::BPF_H | libc::BPF_ABS;
const IF_EQUAL: u32 = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
const KEEP_BYTES: u32 = libc::BPF_RET | libc::BPF_K;

pub struct FloodFilter {
    sockets: Vec<UdpSocket>,
    filter: Vec<SockFilter>,
    rubbish: u32,
    counted_until: LocalTime,
    raised_until: Option<LocalTime>,
}

impl FloodFilter {
    pub fn new<'a>(
        sockets: impl IntoIterator<Item = &'a UdpSocket>,
        nodes: impl Iterator<Item = SocketAddr>,
    ) -> io::Result<Self> {
        let sockets = sockets.into_iter().map(UdpSocket::try_clone).collect::<Result<_, _>>()?;

        Ok(Self {
            sockets,
            filter: keep_only(nodes),
            rubbish: 0,
            counted_until: LocalTime::default(),
            raised_until: None,
        })
    }

    /// The line has other nodes, so a flood must show itself again.
    pub fn let_in(&mut self, nodes: impl Iterator<Item = SocketAddr>) {
        (self.filter, self.rubbish) = (keep_only(nodes), 0);
        self.raised_until = self.raised_until.and(Some(LocalTime::default()));
    }

    pub fn handle_rubbish(&mut self, now: LocalTime) {
        if now >= self.counted_until {
            (self.rubbish, self.counted_until) = (0, now + WINDOW);
        }
        self.rubbish = self.rubbish.saturating_add(1);
        if self.rubbish == FLOOD && self.raised_until.is_none() {
            self.raised_until = Some(now + RAISED_FOR);
            // If the kernel has no memory for it, we are no worse off than before.
            for s in self.sockets.iter() {
                _ = SockRef::from(s).attach_filter(&self.filter);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: LocalTime) {
        if self.raised_until.take_if(|until| now >= *until).is_some() {
            for socket in self.sockets.iter() {
                _ = SockRef::from(socket).detach_filter();
            }
        }
    }
}

fn keep_only(nodes: impl Iterator<Item = SocketAddr>) -> Vec<SockFilter> {
    let drop_the_rest = instruction(KEEP_BYTES, 0, 0);
    nodes.flat_map(keep_if_from).chain([drop_the_rest]).collect()
}

/// Classic BPF that keeps a datagram from `node`, and otherwise goes on to whatever follows it.
fn keep_if_from(node: SocketAddr) -> Vec<SockFilter> {
    let (offset_in_header, octets) = match node.ip() {
        IpAddr::V4(ip) => (12, ip.octets().to_vec()),
        IpAddr::V6(ip) => (8, ip.octets().to_vec()),
    };
    let offsets = (libc::SKF_NET_OFF + offset_in_header..).step_by(4).map(i32::cast_unsigned);
    let words = octets.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
    let address = offsets.zip(words).map(|(offset, word)| (LOAD_WORD, offset, word));
    let checks: Vec<_> = address.chain([(LOAD_HALF, 0, node.port().into())]).collect();

    let mut program = Vec::new();
    for (after, &(load, offset, wanted)) in (0..checks.len() as u8).rev().zip(&checks) {
        program
            .extend([instruction(load, offset, 0), instruction(IF_EQUAL, wanted, 2 * after + 1)]);
    }
    program.push(instruction(KEEP_BYTES, u32::MAX, 0));
    program
}

fn instruction(code: u32, operand: u32, skip_if_not: u8) -> SockFilter {
    SockFilter::new(code as u16, 0, skip_if_not, operand)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn during_a_flood_only_the_lines_nodes_get_through() {
        // Not every machine has IPv6.
        for host in ["127.0.0.1:0", "[::1]:0"].into_iter().filter(|h| UdpSocket::bind(h).is_ok()) {
            let [ours, other_node, node, stranger] =
                [(); 4].map(|()| UdpSocket::bind(host).unwrap());
            let address = |socket: &UdpSocket| socket.local_addr().unwrap();
            let elsewhere = SocketAddr::new([127, 0, 0, 2].into(), address(&stranger).port());
            let nodes = [elsewhere, address(&other_node), address(&node)];
            let mut filter = FloodFilter::new([&ours], nodes.into_iter()).unwrap();
            ours.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
            let heard = || {
                [&stranger, &node].map(|from| {
                    from.send_to(b"?", address(&ours)).unwrap();
                    ours.recv(&mut [0]).is_ok()
                })
            };
            let now = LocalTime::default();
            for _ in 1..FLOOD {
                filter.handle_rubbish(now);
            }
            assert_eq!(heard(), [true, true]);
            filter.handle_rubbish(now);
            assert_eq!(heard(), [false, true]);
            filter.handle_timeout(now + RAISED_FOR);
            assert_eq!(heard(), [true, true]);
        }
    }
}
