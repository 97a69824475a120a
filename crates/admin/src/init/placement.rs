//! Where each process of a generated plant runs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use baton_plant::FIRST_PORT;

use super::PlantOptions;

const PORTS_PER_PROCESS: u16 = 4;
/// From here up, some systems lend ports to outgoing connections, and one could take a node's.
const PORT_LIMIT: u16 = 16_384;

/// For a datagram to a dead node, Linux searches every socket on its port. So on one machine only this many
/// lines have the same ports, and the next have theirs a block higher, until the blocks begin again.
const LINES_PER_BLOCK: usize = 6;
const PORTS_PER_BLOCK: usize = 8;
const BLOCKS: usize = 64;

/// On one machine, a second address is the first with this bit flipped: 127.20.0.1 has 127.148.0.1.
const SECOND_NETWORK_BIT: u32 = 1 << 23;

/// A paired plant on one machine is laid out as if on so many, which are `m1`, `m2` and so on.
const MACHINES: usize = 3;

/// The machines of a plant.
#[derive(Debug, Default)]
pub struct Hosts {
    /// Those for copies. With none, the plant runs on this machine.
    pub copies: Vec<IpAddr>,
    /// Those for gateways alone. With none, gateways run beside the copies.
    pub gateways: Vec<IpAddr>,
    /// Those for simulated racks alone. With none, each rack runs beside its gateway.
    pub racks: Vec<IpAddr>,
    /// The address of each of those on a second network, in the same order.
    pub second_addresses: Vec<IpAddr>,
}

/// One line's processes, each with the first of its ports.
#[derive(Debug)]
pub struct Place {
    pub name: String,
    pub copies: Vec<SocketAddr>,
    pub gateways: Vec<SocketAddr>,
    pub partners: Vec<SocketAddr>,
    pub racks: Vec<SocketAddr>,
    /// The machine that each address stands for, if the plant only plays at having several.
    pub hosts: BTreeMap<IpAddr, String>,
}

/// A process, by its position among those of its kind on its line.
#[derive(Clone, Copy)]
enum Role {
    Copy(usize),
    Gateway(usize),
    Partner(usize),
    Rack(usize),
}

impl Hosts {
    fn all(&self) -> Vec<IpAddr> {
        [&*self.copies, &*self.gateways, &*self.racks].concat()
    }

    fn of(&self, options: &PlantOptions, line: usize, role: Role) -> IpAddr {
        let count = self.copies.len();
        let in_turn = |hosts: &[IpAddr], nth| {
            hosts[(line * usize::from(options.gateways) + nth) % hosts.len()]
        };
        match role {
            Role::Rack(nth) if self.racks.is_empty() => self.of(options, line, Role::Gateway(nth)),
            Role::Rack(nth) => in_turn(&self.racks, nth),
            Role::Gateway(nth) if !self.gateways.is_empty() => in_turn(&self.gateways, nth),
            Role::Partner(nth) if !self.gateways.is_empty() => in_turn(&self.gateways, nth + 1),
            _ => self.copies[machine(options, line, role, count)],
        }
    }
}

/// Spreads the plant over `hosts`. With none, each process gets an address of its own.
pub fn place(options: &PlantOptions, hosts: &Hosts) -> Result<Vec<Place>> {
    if hosts.copies.is_empty() { count_up(options) } else { spread(options, hosts) }
}

/// The second address that goes with each first one of a line. With one network there are none.
pub fn second_addresses(
    options: &PlantOptions,
    hosts: &Hosts,
    place: &Place,
) -> Result<BTreeMap<IpAddr, IpAddr>> {
    let (firsts, seconds) = (hosts.all(), &hosts.second_addresses);
    if options.networks == 1 {
        ensure!(
            seconds.is_empty(),
            "--second-addresses are for a second network: add --networks 2"
        );
        return Ok(BTreeMap::new());
    }
    ensure!(
        firsts.len() == seconds.len(),
        "{} hosts on two networks need as many --second-addresses, in the same order",
        firsts.len()
    );
    if !firsts.is_empty() {
        return Ok(firsts.into_iter().zip(seconds.iter().copied()).collect());
    }
    let both = |socket: &SocketAddr| match socket.ip() {
        IpAddr::V4(ip) => {
            (ip.into(), Ipv4Addr::from_bits(ip.to_bits() ^ SECOND_NETWORK_BIT).into())
        }
        IpAddr::V6(_) => unreachable!("addresses are counted up from an IPv4 base"),
    };
    let Place { copies, gateways, partners, racks, .. } = place;
    Ok([copies, gateways, partners, racks].into_iter().flatten().map(both).collect())
}

fn count_up(options: &PlantOptions) -> Result<Vec<Place>> {
    let mut last = options.base_address.to_bits();
    assign(options, |line, role| {
        last =
            last.checked_add(1).context("the addresses run out: choose a lower --base-address")?;
        let has_host = (options.paired || options.three_machines) && !matches!(role, Role::Rack(_));
        let host = has_host.then(|| format!("m{}", machine(options, line, role, MACHINES) + 1));
        let port = FIRST_PORT + (line / LINES_PER_BLOCK % BLOCKS * PORTS_PER_BLOCK) as u16;
        Ok((SocketAddr::new(Ipv4Addr::from_bits(last).into(), port), host))
    })
}

fn spread(options: &PlantOptions, hosts: &Hosts) -> Result<Vec<Place>> {
    check_enough(options, hosts)?;
    let mut next_ports = BTreeMap::new();
    assign(options, |line, role| {
        let host = hosts.of(options, line, role);
        let next = next_ports.entry(host).or_insert(FIRST_PORT);
        let port = std::mem::replace(next, *next + PORTS_PER_PROCESS + u16::from(options.opcua));
        ensure!(*next <= PORT_LIMIT, "the hosts run out of ports: add more to --hosts");
        Ok((SocketAddr::new(host, port), None))
    })
}

fn check_enough(options: &PlantOptions, hosts: &Hosts) -> Result<()> {
    let (all, count) = (hosts.all(), hosts.copies.len());
    let distinct: BTreeSet<_> = all.iter().collect();
    ensure!(distinct.len() == all.len(), "one address is named twice: name each host once");
    if options.paired {
        ensure!(count >= MACHINES, "a paired plant needs {MACHINES} hosts: add more to --hosts");
        ensure!(hosts.gateways.len() != 1, "partners need two hosts: add one to --gateway-hosts");
        ensure!(
            !hosts.racks.is_empty(),
            "a pair's rack must not fail with either partner: name its machine with --rack-hosts"
        );
        return Ok(());
    }
    let copies = (0..options.lines.into()).map(|line| options.copies.on_line(line)).max();
    let copies = copies.unwrap_or_default();
    ensure!(copies <= count, "{copies} copies need {copies} hosts: add more to --hosts");
    Ok(())
}

/// Which of `count` machines has a node.
///
/// Each line starts one machine further on, which is its home. Its first copy is there and takes a fresh
/// line, so holders spread too. No gateway is there, so the loss of that machine takes none with it.
/// The gateways come last, so that they fall on machines without its copies while there are any.
fn machine(options: &PlantOptions, line: usize, role: Role, count: usize) -> usize {
    // The others shift each time round, so that a lost machine's lines have many heirs.
    let away = |nth: usize| (line + 1 + (nth + line / count) % (count - 1)) % count;
    match role {
        Role::Copy(nth) => (nth % count).checked_sub(1).map_or(line % count, away),
        // One machine has a gateway of every pair, so that it can drive the whole line under a token.
        Role::Gateway(_) | Role::Rack(_) if options.paired => away(count - 3),
        Role::Partner(_) => away(count - 2),
        Role::Gateway(nth) | Role::Rack(nth) if options.three_machines => (line + nth) % count,
        Role::Gateway(nth) | Role::Rack(nth) => away(options.copies.on_line(line) - 1 + nth),
    }
}

/// Asks `locate` for the socket of every process, by its line's position and its role, and for the name of its machine.
fn assign(
    options: &PlantOptions,
    mut locate: impl FnMut(usize, Role) -> Result<(SocketAddr, Option<String>)>,
) -> Result<Vec<Place>> {
    let gateways_if = |is_so| if is_so { options.gateways.into() } else { 0 };
    let place = |line| {
        let mut hosts = BTreeMap::new();
        let mut socket = |role| {
            let (socket, host) = locate(line, role)?;
            hosts.extend(host.map(|host| (socket.ip(), host)));
            Ok(socket)
        };
        let mut all = |count, role: fn(usize) -> Role| {
            (0..count).map(role).map(&mut socket).collect::<Result<_>>()
        };
        Ok(Place {
            name: format!("line-{:02}", line + 1),
            copies: all(options.copies.on_line(line), Role::Copy)?,
            gateways: all(gateways_if(true), Role::Gateway)?,
            partners: all(gateways_if(options.paired), Role::Partner)?,
            racks: all(gateways_if(options.has_racks()), Role::Rack)?,
            hosts,
        })
    };
    (0..options.lines.into()).map(place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::init::Copies;

    fn site(lines: u16) -> PlantOptions {
        PlantOptions { lines, copies: Copies::Mixed, ..PlantOptions::default() }
    }

    fn hosts(count: u8) -> Hosts {
        let copies = (1..=count).map(|host| [10, 0, 0, host].into()).collect();
        Hosts { copies, ..Hosts::default() }
    }

    fn sockets(places: &[Place]) -> Vec<SocketAddr> {
        places
            .iter()
            .flat_map(|place| place.copies.iter().chain(&place.gateways))
            .copied()
            .collect()
    }

    #[test]
    fn on_one_machine_addresses_count_up_from_the_base() {
        let sockets = sockets(&place(&site(600), &hosts(0)).unwrap());
        let addresses: Vec<_> = sockets.iter().map(|socket| socket.ip().to_string()).collect();
        assert_eq!((&*addresses[0], &*addresses[4799]), ("127.20.0.1", "127.20.18.192"));
        assert!(sockets.is_sorted_by(|a, b| a.ip() < b.ip()));
    }

    #[test]
    fn on_one_machine_only_six_lines_have_the_same_ports() {
        let mut lines_by_port = BTreeMap::<_, usize>::new();
        for place in place(&site(60), &hosts(0)).unwrap() {
            *lines_by_port.entry(place.copies[0].port()).or_default() += 1;
        }
        assert_eq!(lines_by_port.first_key_value(), Some((&FIRST_PORT, &6)));
        assert_eq!(Vec::from_iter(lines_by_port.into_values()), [6; 10]);
    }

    #[test]
    fn no_host_has_two_copies_of_a_line_and_first_copies_are_shared_evenly() {
        let places = place(&site(600), &hosts(5)).unwrap();
        for Place { copies, gateways, .. } in &places {
            assert_eq!(
                copies.iter().map(SocketAddr::ip).collect::<BTreeSet<_>>().len(),
                copies.len()
            );
            assert!(gateways.iter().all(|gateway| gateway.ip() != copies[0].ip()));
        }
        for host in hosts(5).copies {
            assert_eq!(places.iter().filter(|place| place.copies[0].ip() == host).count(), 120);
        }
    }

    #[test]
    fn the_lines_of_a_lost_host_pass_to_all_the_others_evenly() {
        let (places, all) = (place(&site(60), &hosts(5)).unwrap(), hosts(5).copies);
        let orphans = places.iter().filter(|place| place.copies[0].ip() == all[0]);
        for &heir in &all[1..] {
            assert_eq!(orphans.clone().filter(|place| place.copies[1].ip() == heir).count(), 3);
        }
    }

    #[test]
    fn gateways_can_have_hosts_of_their_own_and_share_them_evenly() {
        let own: Vec<IpAddr> = (1..=3).map(|host| [10, 0, 1, host].into()).collect();
        let places = place(&site(60), &Hosts { gateways: own.clone(), ..hosts(5) }).unwrap();
        for host in own {
            assert!(places.iter().flat_map(|place| &place.copies).all(|copy| copy.ip() != host));
            let gateways = places.iter().flat_map(|place| &place.gateways);
            assert_eq!(gateways.filter(|gateway| gateway.ip() == host).count(), 80);
        }
    }

    #[test]
    fn processes_on_one_host_share_no_port() {
        let sockets = sockets(&place(&site(600), &hosts(5)).unwrap());
        let all = sockets.iter().flat_map(|s| (0..4).map(|next| (s.ip(), s.port() + next)));
        let distinct: BTreeSet<_> = all.collect();
        assert_eq!(distinct.len(), 4 * sockets.len());
        assert!(distinct.iter().all(|&(_, port)| port < 16_384));
    }

    #[test]
    fn a_paired_line_has_a_home_with_no_gateway_and_one_of_every_pair_on_each_other_machine() {
        let places = place(&PlantOptions { paired: true, ..site(60) }, &hosts(0)).unwrap();
        let mut layouts = BTreeMap::<_, usize>::new();
        for Place { copies, gateways, partners, hosts, .. } in &places {
            let on = |nodes: &[SocketAddr]| Vec::from_iter(nodes.iter().map(|it| &hosts[&it.ip()]));
            let mut layout = [on(&copies[..1]), on(gateways), on(partners)].concat();
            layout.dedup();
            assert_eq!(layout, on(&copies[..3]));
            let most =
                layout.iter().map(|it| on(copies).iter().filter(|&at| at == it).count()).max();
            assert_eq!(most, Some(copies.len().div_ceil(3)));
            *layouts.entry(layout).or_default() += 1;
        }
        assert_eq!(Vec::from_iter(layouts.into_values()), [10; 6], "each order is as common");
    }

    #[test]
    fn on_real_hosts_partners_are_apart_and_their_rack_is_with_neither() {
        let (options, racks) =
            (PlantOptions { paired: true, ..site(9) }, vec![[10, 0, 2, 1].into()]);
        assert!(place(&options, &hosts(3)).unwrap_err().to_string().contains("--rack-hosts"));
        for count in 3..=6 {
            for it in place(&options, &Hosts { racks: racks.clone(), ..hosts(count) }).unwrap() {
                let firsts = [it.copies, it.gateways, it.partners, it.racks].map(|all| all[0].ip());
                assert_eq!(BTreeSet::from(firsts).len(), 4);
            }
        }
    }

    #[test]
    fn too_few_hosts_are_refused() {
        assert!(place(&site(3), &hosts(4)).is_err());
        assert!(place(&site(2000), &hosts(5)).is_err());
        assert!(place(&site(1), &Hosts { gateways: hosts(1).copies, ..hosts(3) }).is_err());
    }
}
