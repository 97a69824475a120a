//! Where one of a line's two networks is silent.

use std::collections::BTreeSet;

use baton_api::{Link, NetworkStatus, SilentLink, Status, Wait};
use baton_model::{Line, LocalTime, Network, NodeId};

use crate::copy::point_thread::PointThread;
use crate::transport::Silences;

const REMEDY: &str = "check its cables, switches and firewalls, and leave the other network alone";

impl PointThread {
    /// What this copy finds on both planes, and what the gateways that it hears have found.
    pub(super) fn networks(&self, status: &Status, now: LocalTime) -> Vec<NetworkStatus> {
        let ours = [self.transport.silences(now), self.view.silences.clone()].concat();
        let gateways = self.line.roster().gateway_ids().zip(&status.gateways);
        let theirs = gateways.filter(|(_, seen)| seen.link == Link::Up).filter_map(|(id, _)| {
            Some((id.into(), self.metrics.gateways.telemetry_of(id.into())?.silences))
        });
        let mut networks =
            statuses(&self.line, &Vec::from_iter(theirs.chain([(self.me.into(), ours)])));
        // Each gateway of a pair reaches the devices on one network, so one that is alone depends on that.
        let is_apart =
            |it| self.line.behind(it).devices.iter().any(|it| it.second_address.is_some());
        for pair in self.line.pairs().filter(|pair| is_apart(pair[0])) {
            let is_driven = |name: &str| status.driven.iter().any(|it| it == name);
            let [first, second] = pair.map(|it| self.line.name_of(it));
            for (network, (ours, other)) in
                networks.iter_mut().zip([(first, second), (second, first)])
            {
                network.absent.extend((is_driven(other) && !is_driven(ours)).then(|| other.into()));
            }
        }
        networks
    }
}

/// Puts together what each of these nodes finds. It is empty for a line with one network.
fn statuses(line: &Line, findings: &[(NodeId, Silences)]) -> Vec<NetworkStatus> {
    let status = |network: Network| {
        let links = findings.iter().flat_map(|(to, silences)| {
            let on_this = silences.iter().filter(move |&&(_, silent)| silent == network);
            // Nothing that a gateway says may make a copy panic.
            let known = on_this.filter(|(from, _)| line.roster().node_ids().any(|it| it == *from));
            known.map(|&(from, _)| SilentLink {
                from: line.name_of(from).into(),
                to: line.name_of(*to).into(),
            })
        });
        let silent = BTreeSet::from_iter(links).into_iter().collect();
        let absent = line.roster().node_ids().filter(|&node| !line.is_on(node, network));
        let absent = absent.map(|node| line.name_of(node).into()).collect();
        NetworkStatus { network: network.number(), silent, absent }
    };
    if line.has_two_networks() {
        Network::BOTH.into_iter().map(status).collect()
    } else {
        Vec::new()
    }
}

/// The number of each network that is silent somewhere, with where that is and what to do.
pub fn troubles(status: &Status) -> impl Iterator<Item = (u8, Wait)> {
    status.networks.iter().filter_map(|network| {
        Some((network.network, Wait { reason: network.trouble()?, remedy: REMEDY.into() }))
    })
}
