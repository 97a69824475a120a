//! Asks whether a packet could leave at once, or would wait in this host for an answer to ARP.
//!
//! Linux forgets a neighbour when a cable loses its carrier, or when ARP goes unanswered. It then keeps packets for
//! that neighbour for 3 s, and sends them even if their connection has been reset meanwhile.
//! Nothing here needs privilege, a sysctl or netlink, so it works in the units' sandbox.

use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{fmt, fs, io, mem};

/// `/proc/net` is hidden from a unit that sees only processes there.
const ROUTES: &str = "/proc/thread-self/net/route";

/// The neighbour to which this host hands its packets for some address: a router, or that address itself.
#[derive(Debug, PartialEq)]
pub struct NextHop {
    interface: String,
    address: Ipv4Addr,
}

impl NextHop {
    /// Goes by the main routing table. Gives `None` if that has no route.
    pub fn towards(peer: Ipv4Addr) -> io::Result<Option<Self>> {
        Ok(Self::by_table(&fs::read_to_string(ROUTES)?, peer))
    }

    fn by_table(table: &str, peer: Ipv4Addr) -> Option<Self> {
        let routes = table.lines().filter_map(Route::parse);
        let best = routes
            .filter(|route| peer & route.mask == route.destination)
            .min_by_key(|route| (route.mask.to_bits().count_zeros(), route.metric))?;
        let address = if best.router.is_unspecified() { peer } else { best.router };
        Some(Self { interface: best.interface.into(), address })
    }

    /// Whether the host knows the neighbour's hardware address. Any socket of its network can ask.
    #[allow(unsafe_code, reason = "no library asks this without netlink")]
    pub fn is_resolved(&self, socket: BorrowedFd<'_>) -> bool {
        // SAFETY: it is all integers, so zeros are a value of it.
        let mut request: libc::arpreq = unsafe { mem::zeroed() };
        request.arp_pa.sa_family = libc::AF_INET as _;
        // The first two bytes are for a port.
        for (place, byte) in request.arp_pa.sa_data[2..].iter_mut().zip(self.address.octets()) {
            *place = byte as _;
        }
        for (place, byte) in request.arp_dev.iter_mut().zip(self.interface.bytes()) {
            *place = byte as _;
        }
        // SAFETY: the kernel reads and writes one `arpreq`, which outlives the call.
        let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGARP as _, &mut request) };
        result == 0 && request.arp_flags & libc::ATF_COM != 0
    }

    /// Whether its port makes no checksums. One that does not say is taken to.
    #[allow(unsafe_code, reason = "no library asks this without netlink")]
    pub fn leaves_checksums_to_the_host(&self, socket: BorrowedFd<'_>) -> bool {
        const GET_CHECKSUM_OFFLOAD: u32 = 0x16;
        let mut question = [GET_CHECKSUM_OFFLOAD, 0];
        let mut ifr_name = [0; libc::IFNAMSIZ];
        for (place, byte) in ifr_name.iter_mut().zip(self.interface.bytes()) {
            *place = byte as _;
        }
        let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: question.as_mut_ptr().cast() };
        let mut request = libc::ifreq { ifr_name, ifr_ifru };
        // SAFETY: the kernel reads the request, and reads and writes the question, which both outlive the call.
        let result =
            unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
        result == 0 && question[1] == 0
    }
}

impl fmt::Display for NextHop {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} on {}", self.address, self.interface)
    }
}

struct Route<'a> {
    interface: &'a str,
    destination: Ipv4Addr,
    router: Ipv4Addr,
    metric: u32,
    mask: Ipv4Addr,
}

impl<'a> Route<'a> {
    /// Gives `None` for the table's heading.
    fn parse(line: &'a str) -> Option<Self> {
        let fields = Vec::from_iter(line.split_whitespace());
        let [interface, destination, router, _flags, _references, _uses, metric, mask, ..] =
            fields[..]
        else {
            return None;
        };
        // The kernel prints an address's four bytes as a number of this machine's.
        let address = |hex| Some(Ipv4Addr::from(u32::from_str_radix(hex, 16).ok()?.to_ne_bytes()));
        Some(Self {
            interface,
            destination: address(destination)?,
            router: address(router)?,
            metric: metric.parse().ok()?,
            mask: address(mask)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(interface: &str, [destination, mask, router]: [&str; 3], metric: u32) -> String {
        let hex = |it: &str| u32::from_ne_bytes(it.parse::<Ipv4Addr>().unwrap().octets());
        let (destination, router, mask) = (hex(destination), hex(router), hex(mask));
        format!(
            "{interface}\t{destination:08X}\t{router:08X}\t0003\t0\t0\t{metric}\t{mask:08X}\t0\n"
        )
    }

    #[test]
    fn the_narrowest_route_names_the_next_hop_and_then_the_lowest_metric() {
        let table = [
            "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\n".into(),
            route("wlan0", ["0.0.0.0", "0.0.0.0", "192.168.7.1"], 600),
            route("eth0", ["0.0.0.0", "0.0.0.0", "192.168.1.1"], 100),
            route("eth1", ["10.0.0.0", "255.0.0.0", "10.30.1.254"], 0),
            route("eth1", ["10.30.1.0", "255.255.255.0", "0.0.0.0"], 200),
        ]
        .concat();
        let hop =
            |peer: &str| NextHop::by_table(&table, peer.parse().unwrap()).unwrap().to_string();
        assert_eq!(hop("10.30.1.9"), "10.30.1.9 on eth1");
        assert_eq!(hop("10.30.2.9"), "10.30.1.254 on eth1");
        assert_eq!(hop("172.16.0.9"), "192.168.1.1 on eth0");
        assert_eq!(NextHop::by_table("", Ipv4Addr::new(10, 0, 0, 1)), None);
    }
}
