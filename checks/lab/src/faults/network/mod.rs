//! Network faults, by policy routing inside our own namespace.
//!
//! A cut link is a rule that routes its packets to a device that nobody reads, so the sender sees
//! no error and other links are not touched. Bad conditions are a rule that routes every datagram
//! through the [relay](relay). With no rule in force, packets take the plain loopback path.
//!
//! Every packet is held against every rule, so an unreachable address is a route instead.

mod conditions;
mod netlink;
mod relay;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Mutex;
use std::thread::available_parallelism;

pub(super) use conditions::Weather;
pub use conditions::{Conditions, NamedNetwork, Traffic};
use netlink::{Netlink, Route, Rule};
use relay::Relay;

const VOID: Device = Device { name: "void", table: 100, queue: 1 };
const RELAY: Device = Device { name: "relay", table: 101, queue: 16_384 };
/// It leads each unreachable address to the void.
const UNREACHABLE_TABLE: u8 = 102;

/// Sixty lines send up to 100,000 datagrams a second, which is two cores' work on a quiet virtual
/// machine and four on a crowded one. A relay that falls behind is a queue that nobody asked for.
const MOST_WORKERS: usize = 16;

// The kernel deletes the first rule that has all the fields given, so each shape of rule gets a
// priority of its own.
const UNREACHABLE: u32 = 5;
const UNPLUGGED: u32 = 10;
const CUT: u32 = 20;
const RELAYED: u32 = 30;
const DELIVERED: u32 = 40;

/// The links between the addresses of our namespace.
pub(super) struct Network {
    netlink: Mutex<Netlink>,
    /// How many faults keep each address so.
    unreachable: Mutex<HashMap<Ipv4Addr, i32>>,
    relay: Relay,
    _void: File,
}

/// Packets that are silently lost.
#[derive(Clone, Copy, Debug)]
pub(super) enum Block {
    /// All that an address sends, to clients too.
    Unplugged(Ipv4Addr),
    /// All that is sent to an address.
    Unreachable(Ipv4Addr),
    /// One direction of one link.
    Link { from: Ipv4Addr, to: Ipv4Addr },
}

pub(super) fn raise_loopback() -> io::Result<()> {
    Netlink::open()?.raise("lo", 1000)
}

impl Network {
    /// Prepares the calling thread's namespace, which must be a fresh one of our own.
    pub fn lay_out() -> io::Result<Self> {
        let mut netlink = Netlink::open()?;
        let void = VOID.attach()?;
        let workers = (available_parallelism()?.get() / 2).clamp(1, MOST_WORKERS);
        let queues = (0..workers).map(|_| RELAY.attach()).collect::<io::Result<_>>()?;
        for device in [VOID, RELAY] {
            device.route_through(&mut netlink)?;
        }
        // Local delivery is the kernel's first rule. Ours must come before it.
        let local = Rule { table: libc::RT_TABLE_LOCAL, ..Rule::default() };
        netlink.add_rule(Rule { priority: DELIVERED, ..local })?;
        netlink.delete_rule(local)?;
        netlink.add_rule(Rule { priority: UNREACHABLE, table: UNREACHABLE_TABLE, ..local })?;
        let relay = Relay::start(queues)?;
        Ok(Self { netlink: netlink.into(), unreachable: Mutex::default(), relay, _void: void })
    }

    pub fn block(&self, block: Block) -> io::Result<()> {
        self.set(block, true)
    }

    pub fn unblock(&self, block: Block) -> io::Result<()> {
        self.set(block, false)
    }

    /// Subjects every datagram to `weather`, until [`Self::restore`].
    pub fn impair(&self, weather: Weather) -> io::Result<()> {
        self.relay.set(weather);
        self.netlink().add_rule(relayed())
    }

    /// Takes the relay out of the path. It still delivers what it holds.
    pub fn restore(&self) -> io::Result<()> {
        self.netlink().delete_rule(relayed())
    }

    /// What has reached the relay since the conditions were last set.
    pub fn traffic(&self) -> Traffic {
        self.relay.traffic()
    }

    fn set(&self, block: Block, is_on: bool) -> io::Result<()> {
        let (priority, from, to) = match block {
            Block::Unreachable(address) => return self.set_unreachable(address, is_on),
            Block::Unplugged(from) => (UNPLUGGED, Some(from), None),
            Block::Link { from, to } => (CUT, Some(from), Some(to)),
        };
        let rule = Rule { priority, table: VOID.table, from, to, fresh_datagrams: false };
        if is_on { self.netlink().add_rule(rule) } else { self.netlink().delete_rule(rule) }
    }

    fn set_unreachable(&self, address: Ipv4Addr, is_on: bool) -> io::Result<()> {
        let mut counts = self.unreachable.lock().expect("no request panics");
        let count = counts.entry(address).or_default();
        *count += if is_on { 1 } else { -1 };
        let route = Route { table: UNREACHABLE_TABLE, to: Some(address), device: VOID.name };
        match (is_on, *count) {
            (true, 1) => self.netlink().add_route(route),
            (false, 0) => self.netlink().delete_route(route),
            _ => Ok(()),
        }
    }

    fn netlink(&self) -> std::sync::MutexGuard<'_, Netlink> {
        self.netlink.lock().expect("no request panics")
    }
}

fn relayed() -> Rule {
    Rule { priority: RELAYED, table: RELAY.table, fresh_datagrams: true, ..Rule::default() }
}

/// A TUN device, and the routing table that leads to it.
struct Device {
    name: &'static str,
    table: u8,
    queue: u32,
}

impl Device {
    /// Creates the device, or opens one more queue of it.
    fn attach(&self) -> io::Result<File> {
        let mut options = OpenOptions::new();
        let tun =
            options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
        let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as u16;
        let mut request = [0; size_of::<libc::ifreq>()];
        request[..self.name.len()].copy_from_slice(self.name.as_bytes());
        request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
        #[expect(unsafe_code)]
        // SAFETY: the kernel reads and writes one `ifreq`, and the buffer is that large.
        let result = unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) };
        nix::errno::Errno::result(result)?;
        Ok(tun)
    }

    fn route_through(&self, netlink: &mut Netlink) -> io::Result<()> {
        // The kernel would otherwise refuse loopback addresses on any device but `lo`.
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]
        {
            for device in ["all", self.name] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{setting}"), value)?;
            }
        }
        netlink.raise(self.name, self.queue)?;
        netlink.add_route(Route { table: self.table, to: None, device: self.name })
    }
}
