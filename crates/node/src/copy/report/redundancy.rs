//! A line's pairs and machines, and what one more failure would stop.

use std::collections::BTreeMap;

use baton_api::{Link, Machine, Neighbour, Pair, Risk, SpareState, State, Status, Wait};
use baton_model::devices::Admits;
use baton_model::{Copies, GatewayId, Line, NodeId};

/// `spare_has_started` says whether that gateway would take a command.
pub fn pair(
    line: &Line,
    status: &Status,
    [writer, spare]: [GatewayId; 2],
    spare_has_started: bool,
) -> Pair {
    let devices = &line.gateways[line.section_of(spare).index()].devices;
    let exclusive: Vec<_> =
        devices.iter().filter(|it| it.admits == Admits::OneConnection).collect();
    let is_exclusive = |name: &String| exclusive.iter().any(|device| device.name == *name);
    let spare_state = match heard(line, status, spare.into()) {
        None => SpareState::Silent,
        Some(_) if !spare_has_started => SpareState::Starting,
        Some(node) if !node.faulty_devices.keys().all(is_exclusive) => SpareState::CutFromDevices,
        Some(_) if exclusive.is_empty() => SpareState::Ready,
        Some(_) => SpareState::Unproven,
    };
    Pair { writer: line.name_of(writer).into(), spare: line.name_of(spare).into(), spare_state }
}

pub fn machines(line: &Line, status: &Status) -> Vec<Machine> {
    let hosts = hosts(line);
    if hosts.values().all(|nodes| nodes.len() == 1) {
        return Vec::new();
    }
    let is_heard =
        |&node: &NodeId| line.name_of(node) == status.copy || heard(line, status, node).is_some();
    let machine = |(name, nodes): (&str, Vec<NodeId>)| Machine {
        name: name.into(),
        nodes: nodes.iter().map(|&node| line.name_of(node).into()).collect(),
        heard: nodes.iter().any(is_heard),
    };
    hosts.into_iter().map(machine).collect()
}

/// `voters` are the copies that could vote now.
pub fn risks(line: &Line, status: &Status, voters: Copies) -> Vec<Risk> {
    if status.holder.is_none() {
        return Vec::new();
    }
    let can_write = |&gateway: &GatewayId| {
        let name = line.name_of(gateway);
        status.is_covered(name)
            && status.pair_with_spare(name).is_none_or(|it| it.spare_state.is_well())
    };
    let of_host = |(host, nodes): (&str, Vec<NodeId>)| {
        let failure = match nodes[0] {
            _ if !status.machines.is_empty() => format!("machine {host}"),
            NodeId::Copy(copy) => format!("copy {}", line.name_of(copy)),
            NodeId::Gateway(gateway) => format!("gateway {}", line.name_of(gateway)),
        };
        let left: Copies = voters.iter().filter(|&copy| !nodes.contains(&copy.into())).collect();
        let is_vital = match status.state {
            State::Survivor => nodes.iter().any(|&node| line.name_of(node) == status.copy),
            _ => left != voters && !line.members.is_majority(left),
        };
        let would_stop = |&section: &GatewayId| {
            let able: Vec<_> =
                [section].into_iter().chain(line.partner(section)).filter(can_write).collect();
            !able.is_empty() && able.iter().all(|&gateway| nodes.contains(&gateway.into()))
        };
        let stopped = line.sections().filter(would_stop).filter(|_| !is_vital);
        let gateways: Vec<_> = stopped.map(|section| line.name_of(section).into()).collect();
        (is_vital || !gateways.is_empty()).then_some(Risk { failure, gateways })
    };
    hosts(line).into_iter().filter_map(of_host).chain(networks(status)).collect()
}

/// A network is relied on if there is no other, or the other is silent somewhere.
fn networks(status: &Status) -> Vec<Risk> {
    let failures = match &status.networks[..] {
        [one, other] => {
            let relied_on =
                [(one, other), (other, one)].into_iter().filter(|(_, it)| !it.silent.is_empty());
            relied_on.map(|(it, _)| format!("network {}", it.network)).collect()
        }
        _ => vec!["the network".into()],
    };
    failures.into_iter().map(|failure| Risk { failure, gateways: Vec::new() }).collect()
}

/// Each spare that could not take over, with why and what to do.
pub fn troubles(status: &Status) -> impl Iterator<Item = (&str, Wait)> {
    status.pairs.iter().filter_map(|Pair { writer, spare, spare_state }| {
        let (trouble, remedy) = match spare_state {
            SpareState::Ready | SpareState::Unproven => return None,
            SpareState::Starting => ("is starting", "if this lasts, see what it waits for"),
            SpareState::Silent => ("is silent", "start or reconnect it"),
            SpareState::CutFromDevices => {
                ("cannot use all its devices", "check its way to them, which its diagnostics name")
            }
        };
        let reason = format!("gateway {writer} has no spare: {spare} {trouble}");
        Some((
            spare.as_str(),
            Wait { reason, remedy: format!("{remedy}, and leave {writer} running") },
        ))
    })
}

fn hosts(line: &Line) -> BTreeMap<&str, Vec<NodeId>> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    line.roster()
        .node_ids()
        .for_each(|node| hosts.entry(line.host_of(node)).or_default().push(node));
    hosts
}

fn heard<'a>(line: &Line, status: &'a Status, node: NodeId) -> Option<&'a Neighbour> {
    let mut all = status.peers.iter().chain(&status.gateways);
    all.find(|it| it.name == line.name_of(node) && it.link == Link::Up)
}
