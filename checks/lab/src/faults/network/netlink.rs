//! The three requests that we make of the kernel's routing: links, routes and rules.
//!
//! A request takes microseconds, where starting `ip` or `nft` takes milliseconds and needs them
//! installed. The layouts are those of `linux/rtnetlink.h` and `linux/fib_rules.h`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;

use nix::net::if_::if_nametoindex;
use nix::sys::socket::{AddressFamily, SockFlag, SockProtocol, SockType, socket};

const INET: u8 = libc::AF_INET as u8;
const HEADER_BYTES: usize = 16;

const RULE_LOOKS_UP_TABLE: u8 = 1;
const RULE_DESTINATION: u16 = 1;
const RULE_SOURCE: u16 = 2;
const RULE_ARRIVED_ON: u16 = 3;
const RULE_PRIORITY: u16 = 6;
const RULE_PROTOCOL: u16 = 22;

/// Sends the packets that match to a routing table. The lowest priority is tried first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rule {
    pub priority: u32,
    pub table: u8,
    pub from: Option<Ipv4Addr>,
    pub to: Option<Ipv4Addr>,
    /// Match only datagrams on their way out of a socket, and not those that the relay hands back.
    pub fresh_datagrams: bool,
}

/// Makes a table send to a device what is for one address, or else everything.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub table: u8,
    pub to: Option<Ipv4Addr>,
    pub device: &'static str,
}

/// A connection to the routing of the namespace in which it was opened.
pub struct Netlink(File);

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let route = SockProtocol::NetlinkRoute;
        let socket = socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, route)?;
        Ok(Self(socket.into()))
    }

    /// Brings a device up, with room for `queue` packets.
    pub fn raise(&mut self, device: &str, queue: u32) -> io::Result<()> {
        let up = libc::IFF_UP as u32;
        let mut body = [0, if_nametoindex(device)?, up, up].map(u32::to_ne_bytes).concat();
        attribute(&mut body, libc::IFLA_TXQLEN, &queue.to_ne_bytes());
        self.request(libc::RTM_SETLINK, &body)
    }

    pub fn add_route(&mut self, route: Route) -> io::Result<()> {
        self.request(libc::RTM_NEWROUTE, &route.encode()?)
    }

    pub fn delete_route(&mut self, route: Route) -> io::Result<()> {
        self.request(libc::RTM_DELROUTE, &route.encode()?)
    }

    /// Adds a rule. One that is added twice holds until it has been deleted twice.
    pub fn add_rule(&mut self, rule: Rule) -> io::Result<()> {
        self.request(libc::RTM_NEWRULE, &rule.encode())
    }

    pub fn delete_rule(&mut self, rule: Rule) -> io::Result<()> {
        self.request(libc::RTM_DELRULE, &rule.encode())
    }

    fn request(&mut self, kind: u16, body: &[u8]) -> io::Result<()> {
        let creates = matches!(kind, libc::RTM_NEWROUTE | libc::RTM_NEWRULE);
        let create = if creates { libc::NLM_F_CREATE } else { 0 };
        let flags = (libc::NLM_F_REQUEST | libc::NLM_F_ACK | create) as u16;
        let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
        let message = [&length[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8], body];
        self.0.write_all(&message.concat())?;

        // The rest of the answer only repeats the request, and is dropped with the datagram.
        let mut answer = [0; HEADER_BYTES + 4];
        self.0.read_exact(&mut answer)?;
        let [.., a, b, c, d] = answer;
        match i32::from_ne_bytes([a, b, c, d]) {
            0 => Ok(()),
            negated => Err(io::Error::from_raw_os_error(-negated)),
        }
    }
}

impl Route {
    fn encode(self) -> io::Result<Vec<u8>> {
        let (origin, scope, kind) = (libc::RTPROT_STATIC, libc::RT_SCOPE_LINK, libc::RTN_UNICAST);
        let to_bits = self.to.map_or(0, |_| 32);
        let mut body = vec![INET, to_bits, 0, 0, self.table, origin, scope, kind, 0, 0, 0, 0];
        attribute(&mut body, libc::RTA_OIF, &if_nametoindex(self.device)?.to_ne_bytes());
        if let Some(address) = self.to {
            attribute(&mut body, libc::RTA_DST, &address.octets());
        }
        Ok(body)
    }
}

impl Rule {
    fn encode(self) -> Vec<u8> {
        let [to_bits, from_bits] = [self.to, self.from].map(|address| address.map_or(0, |_| 32));
        let mut body = vec![INET, to_bits, from_bits, 0, self.table, 0, 0, RULE_LOOKS_UP_TABLE];
        body.extend([0; 4]);
        attribute(&mut body, RULE_PRIORITY, &self.priority.to_ne_bytes());
        for (kind, address) in [(RULE_SOURCE, self.from), (RULE_DESTINATION, self.to)] {
            if let Some(address) = address {
                attribute(&mut body, kind, &address.octets());
            }
        }
        if self.fresh_datagrams {
            attribute(&mut body, RULE_ARRIVED_ON, b"lo\0");
            attribute(&mut body, RULE_PROTOCOL, &[libc::IPPROTO_UDP as u8]);
        }
        body
    }
}

fn attribute(body: &mut Vec<u8>, kind: u16, value: &[u8]) {
    body.extend((4 + value.len() as u16).to_ne_bytes());
    body.extend(kind.to_ne_bytes());
    body.extend(value);
    body.resize(body.len().next_multiple_of(4), 0);
}
