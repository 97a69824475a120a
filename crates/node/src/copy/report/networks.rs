//! Where one of a line's two networks is silent.

use std::collections::BTreeSet;

use baton_api::{NetworkStatus, SilentLink, Status, Wait};
use baton_model::{Line, Network, NodeId};

use crate::transport::Silences;

const REMEDY: &str = "check its cables, switches and firewalls, and leave the other network alone";

/// Puts together what each of these nodes finds. It is empty for a line with one network.
pub fn statuses(line: &Line, findings: &[(NodeId, Silences)]) -> Vec<NetworkStatus> {
    let status = |network: Network| {
        let links = findings.iter().flat_map(|(to, silences)| {
            let on_this = silences.iter().filter(move |&&(_, silent)| silent == network);
            // A gateway may have a node that our revision has not.
            let known = on_this.filter(|(from, _)| line.roster().node_ids().any(|it| it == *from));
            known.map(|&(from, _)| SilentLink {
                from: line.name_of(from).into(),
                to: line.name_of(*to).into(),
            })
        });
        let silent = BTreeSet::from_iter(links).into_iter().collect();
        NetworkStatus { network: network.number(), silent }
    };
    Network::BOTH.into_iter().filter(|_| line.has_two_networks()).map(status).collect()
}

/// The number of each network that is silent somewhere, with where that is and what to do.
pub fn troubles(status: &Status) -> impl Iterator<Item = (u8, Wait)> {
    status.networks.iter().filter_map(|network| {
        Some((network.network, Wait { reason: network.trouble()?, remedy: REMEDY.into() }))
    })
}
