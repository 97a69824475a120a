//! Where each process of a generated plant runs.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use baton_plant::FIRST_PORT;

use super::PlantOptions;

const PORTS_PER_PROCESS: u16 = 4;
/// From here up, some systems lend ports to outgoing connections, and one could take a node's.
const PORT_LIMIT: u16 = 16_384;

/// On one machine, a second address is the first with this bit flipped: 127.20.0.1 has 127.148.0.1.
const SECOND_NETWORK_BIT: u32 = 1 << 23;

/// The machines of a plant.
#[derive(Debug, Default)]
pub struct Hosts {
    /// Those for copies. With none, the plant runs on this machine.
    pub copies: Vec<IpAddr>,
    /// Those for gateways alone. With none, gateways run beside the copies.
    pub gateways: Vec<IpAddr>,
    /// The address of each of those on a second network, in the same order.
    pub second_addresses: Vec<IpAddr>,
    /// Those for simulated racks alone. With none, each rack runs beside its gateway.
    pub racks: Vec<IpAddr>,
}

/// One line's processes, each with the first of its ports.
#[derive(Debug)]
pub struct Place {
    pub name: String,
    pub copies: Vec<SocketAddr>,
    pub gateways: Vec<SocketAddr>,
    pub partners: Vec<SocketAddr>,
    pub racks: Vec<SocketAddr>,
    /// The names of imagined machines, by the nodes that they would run.
    pub hosts: BTreeMap<SocketAddr, String>,
}

/// A process of a line, with its place among those of its kind.
#[derive(Clone, Copy)]
enum Role {
    Copy(usize),
    Gateway(usize),
    Partner(usize),
    Rack(usize),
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
    let (firsts, seconds) =
        ([&*hosts.copies, &*hosts.gateways, &*hosts.racks].concat(), &hosts.second_addresses);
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
    Ok(place
        .copies
        .iter()
        .chain(&place.gateways)
        .chain(&place.partners)
        .chain(&place.racks)
        .map(both)
        .collect())
}

fn count_up(options: &PlantOptions) -> Result<Vec<Place>> {
    let machines = options.machines.map(usize::from);
    machines.map_or(Ok(()), |count| check_room(options, count, "raise --machines"))?;
    let (mut last, mut hosts) = (options.base_address.to_bits(), BTreeMap::new());
    let mut places = assign(options, |line, role| {
        last =
            last.checked_add(1).context("the addresses run out: choose a lower --base-address")?;
        let socket = SocketAddr::new(Ipv4Addr::from_bits(last).into(), FIRST_PORT);
        let name = |count| format!("m{}", shared_host(options, line, role, count) + 1);
        hosts.extend(machines.map(|count| (socket, name(count))));
        Ok(socket)
    })?;
    for place in places.iter_mut().rev() {
        place.hosts = hosts.split_off(&place.copies[0]);
    }
    Ok(places)
}

fn spread(options: &PlantOptions, hosts: &Hosts) -> Result<Vec<Place>> {
    let all = [&*hosts.copies, &*hosts.gateways, &*hosts.racks].concat();
    let distinct: BTreeSet<_> = all.iter().collect();
    ensure!(distinct.len() == all.len(), "one address is named twice: name each host once");
    let (count, own) = (hosts.copies.len(), hosts.gateways.len());
    check_room(options, count, "add more to --hosts")?;
    ensure!(!options.paired || own != 1, "partners need two hosts: add one to --gateway-hosts");

    let mut next_ports = vec![FIRST_PORT; all.len()];
    assign(options, |line, role| {
        let on_the_site = |nth| line * usize::from(options.gateways) + nth;
        let host = match role {
            Role::Rack(nth) if !hosts.racks.is_empty() => {
                count + own + on_the_site(nth) % hosts.racks.len()
            }
            Role::Gateway(nth) | Role::Rack(nth) if own > 0 => count + on_the_site(nth) % own,
            Role::Partner(nth) if own > 0 => count + (on_the_site(nth) + 1) % own,
            _ => shared_host(options, line, role, count),
        };
        let port = next_ports[host];
        next_ports[host] += PORTS_PER_PROCESS + u16::from(options.opcua);
        ensure!(next_ports[host] <= PORT_LIMIT, "the hosts run out of ports: add more to --hosts");
        Ok(SocketAddr::new(all[host], port))
    })
}

fn check_room(options: &PlantOptions, hosts: usize, remedy: &str) -> Result<()> {
    let copies = (0..options.lines.into()).map(|line| options.copies.on_line(line)).max();
    let copies = copies.unwrap_or_default();
    ensure!(copies <= hosts, "{copies} copies need {copies} hosts: {remedy}");
    Ok(())
}

/// Which of `count` hosts runs a process, where copies and gateways share them.
///
/// Each line starts one host further on. Its first copy takes a fresh line, so holders spread too.
/// Only that copy uses the line's first host, so its loss takes no gateway with it.
fn shared_host(options: &PlantOptions, line: usize, role: Role, count: usize) -> usize {
    let among_the_others = match role {
        Role::Copy(0) => return line % count,
        Role::Copy(nth) => nth - 1,
        // A pair's first writers share the last host, which leaves the second copy free to take over.
        Role::Gateway(_) | Role::Rack(_) if options.paired => count - 2,
        Role::Partner(_) => count - 3,
        // Single gateways fall on hosts without the line's copies, while there are any.
        Role::Gateway(nth) | Role::Rack(nth) => options.copies.on_line(line) - 1 + nth,
    };
    // They shift each time round, so that a lost host's lines have many heirs.
    (line + 1 + (among_the_others + line / count) % (count - 1)) % count
}

/// Asks `socket` for every process, by its line's position and its role, in the order of [`Role`].
fn assign(
    options: &PlantOptions,
    mut socket: impl FnMut(usize, Role) -> Result<SocketAddr>,
) -> Result<Vec<Place>> {
    let gateways_if = |has_them| if has_them { options.gateways.into() } else { 0 };
    let place = |line| {
        let mut all = |count, role: fn(usize) -> Role| -> Result<Vec<_>> {
            (0..count).map(|nth| socket(line, role(nth))).collect()
        };
        Ok(Place {
            name: format!("line-{:02}", line + 1),
            copies: all(options.copies.on_line(line), Role::Copy)?,
            gateways: all(options.gateways.into(), Role::Gateway)?,
            partners: all(gateways_if(options.paired), Role::Partner)?,
            racks: all(gateways_if(options.has_racks()), Role::Rack)?,
            hosts: BTreeMap::new(),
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
    fn three_hosts_keep_partners_apart_and_the_first_two_copies_off_the_writers() {
        let paired = PlantOptions { lines: 60, paired: true, ..PlantOptions::default() };
        for Place { copies, gateways, partners, .. } in place(&paired, &hosts(3)).unwrap() {
            for (writer, partner) in gateways.iter().zip(&partners) {
                assert!([partner, &copies[0], &copies[1]].iter().all(|it| it.ip() != writer.ip()));
                assert_ne!(partner.ip(), copies[0].ip());
            }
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
    fn too_few_hosts_are_refused() {
        assert!(place(&site(3), &hosts(4)).is_err());
        assert!(place(&site(2000), &hosts(5)).is_err());
        assert!(place(&site(1), &Hosts { gateways: hosts(1).copies, ..hosts(3) }).is_err());
    }
}
