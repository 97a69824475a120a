//! Where each process of a generated plant runs.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use baton_plant::FIRST_PORT;

use super::PlantOptions;

const PORTS_PER_PROCESS: u16 = 4;
/// From here up, some systems lend ports to outgoing connections, and one could take a node's.
const PORT_LIMIT: u16 = 16_384;

/// One line's processes, each with the first of its ports.
#[derive(Debug)]
pub struct Place {
    pub name: String,
    pub copies: Vec<SocketAddr>,
    pub gateways: Vec<SocketAddr>,
}

/// Spreads the plant over `hosts`. With none, each process gets an address of its own.
pub fn place(options: &PlantOptions, hosts: &[IpAddr]) -> Result<Vec<Place>> {
    if hosts.is_empty() { count_up(options) } else { spread(options, hosts) }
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
fn spread(options: &PlantOptions, hosts: &[IpAddr]) -> Result<Vec<Place>> {
    let distinct: BTreeSet<_> = hosts.iter().collect();
    ensure!(distinct.len() == hosts.len(), "--hosts names one address twice: name each host once");
    let copies = (0..options.lines.into()).map(|line| options.copies.on_line(line)).max();
    let copies = copies.unwrap_or_default();
    ensure!(copies <= hosts.len(), "{copies} copies need {copies} hosts: add more to --hosts");

    let mut next_ports = vec![FIRST_PORT; hosts.len()];
    assign(options, |line, position| {
        // Only the first copy uses the line's first host, so a holder's host takes no gateway with it.
        let offset = if position == 0 { 0 } else { 1 + (position - 1) % (hosts.len() - 1) };
        let host = (line + offset) % hosts.len();
        let port = next_ports[host];
        next_ports[host] += PORTS_PER_PROCESS + u16::from(options.opcua);
        ensure!(next_ports[host] <= PORT_LIMIT, "the hosts run out of ports: add more to --hosts");
        Ok(SocketAddr::new(hosts[host], port))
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

    fn hosts(count: u8) -> Vec<IpAddr> {
        (1..=count).map(|host| [10, 0, 0, host].into()).collect()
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
        let sockets = sockets(&place(&site(600), &[]).unwrap());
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
        for host in hosts(5) {
            assert_eq!(places.iter().filter(|place| place.copies[0].ip() == host).count(), 120);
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
        assert!(place(&site(1), &[hosts(2), hosts(1)].concat()).is_err());
    }
}
