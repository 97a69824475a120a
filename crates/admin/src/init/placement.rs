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
}

/// One line's processes, each with the first of its ports.
#[derive(Debug)]
pub struct Place {
    pub name: String,
    pub copies: Vec<SocketAddr>,
    pub gateways: Vec<SocketAddr>,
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
    let (firsts, seconds) = ([&*hosts.copies, &*hosts.gateways].concat(), &hosts.second_addresses);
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
    Ok(place.copies.iter().chain(&place.gateways).map(both).collect())
}

fn count_up(options: &PlantOptions) -> Result<Vec<Place>> {
    let mut last = options.base_address.to_bits();
    assign(options, |_, _| {
        last =
            last.checked_add(1).context("the addresses run out: choose a lower --base-address")?;
        Ok(SocketAddr::new(Ipv4Addr::from_bits(last).into(), FIRST_PORT))
    })
}

/// Each line starts one host further on. Its first copy takes a fresh line, so holders spread too,
/// and its gateways come last, so that they fall on hosts without its copies while there are any.
fn spread(options: &PlantOptions, hosts: &Hosts) -> Result<Vec<Place>> {
    let all = [&*hosts.copies, &*hosts.gateways].concat();
    let distinct: BTreeSet<_> = all.iter().collect();
    ensure!(distinct.len() == all.len(), "one address is named twice: name each host once");
    let count = hosts.copies.len();
    let copies = (0..options.lines.into()).map(|line| options.copies.on_line(line)).max();
    let copies = copies.unwrap_or_default();
    ensure!(copies <= count, "{copies} copies need {copies} hosts: add more to --hosts");

    let mut next_ports = vec![FIRST_PORT; all.len()];
    assign(options, |line, position| {
        let host = match position.checked_sub(options.copies.on_line(line)) {
            Some(gateway) if !hosts.gateways.is_empty() => {
                count + (line * usize::from(options.gateways) + gateway) % hosts.gateways.len()
            }
            // Only the first copy uses the line's first host, so its loss takes no gateway with it.
            _ if position == 0 => line % count,
            // The others shift each time round, so that a lost host's lines have many heirs.
            _ => (line + 1 + (position - 1 + line / count) % (count - 1)) % count,
        };
        let port = next_ports[host];
        next_ports[host] += PORTS_PER_PROCESS + u16::from(options.opcua);
        ensure!(next_ports[host] <= PORT_LIMIT, "the hosts run out of ports: add more to --hosts");
        Ok(SocketAddr::new(all[host], port))
    })
}

/// Asks `socket` for every process, by its line's position and its own. Copies come first.
fn assign(
    options: &PlantOptions,
    mut socket: impl FnMut(usize, usize) -> Result<SocketAddr>,
) -> Result<Vec<Place>> {
    let place = |line| {
        let copy_count = options.copies.on_line(line);
        let positions = 0..copy_count + usize::from(options.gateways);
        let mut copies = positions.map(|at| socket(line, at)).collect::<Result<Vec<_>>>()?;
        let gateways = copies.split_off(copy_count);
        Ok(Place { name: format!("line-{:02}", line + 1), copies, gateways })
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
