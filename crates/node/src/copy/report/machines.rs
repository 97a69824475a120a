//! The machines that a line runs on: what each does for it, and what its loss would cost.

use baton_api::{Job, Link, MachineLoss, MachineStatus, State, Status, Wait, Work};
use baton_model::{Copies, GatewayId, Gateways, NodeId, Now};
use baton_points::{self as points, Standing};

use crate::copy::point_thread::PointThread;

/// How the line stands, for the judgement of each machine.
struct Scene<'a> {
    thread: &'a PointThread,
    status: &'a Status,
    now: Now,
    /// The copies that both vote and save.
    serving: Copies,
    /// The gateways that write, or could take over.
    able: Gateways,
}

impl PointThread {
    pub(super) fn machines(
        &self,
        status: &Status,
        points: &points::Status,
        now: Now,
    ) -> Vec<MachineStatus> {
        let line = &self.line;
        let peers = points.peers.iter().filter(|it| it.1 != Standing::CatchingUp).map(|it| it.0);
        let peers = peers.filter(|&copy| self.view.lease.present.contains(copy));
        let serves = status.state != State::CatchingUp && self.impairment.lasting().is_none();
        let unspared: Gateways = self.spares_in_trouble(now).map(|it| it.0).collect();
        let able = line.roster().gateway_ids().filter(|&it| {
            self.is_driven(it, now)
                && !(self.is_spare(it, now) && unspared.contains(line.section_of(it)))
        });
        let serving = peers.chain(serves.then_some(self.me)).collect();
        let scene = Scene { thread: self, status, now, serving, able: able.collect() };
        line.hosts().into_iter().map(|host| scene.machine(host)).collect()
    }
}

/// Each drained machine. A line is not healthy while it has one, so that a wait for its health outlasts the reboot.
pub(super) fn drains(status: &Status) -> impl Iterator<Item = (&str, Wait)> {
    status.machines.iter().filter(|it| !it.drained.is_empty()).map(
        |MachineStatus { name, .. }| {
            let reason = format!("machine {name} is drained");
            (
                &**name,
                Wait { reason, remedy: format!("reboot it, or run `baton drain {name} --undo`") },
            )
        },
    )
}

impl Scene<'_> {
    fn machine(&self, host: &str) -> MachineStatus {
        let line = &self.thread.line;
        let nodes = || line.roster().node_ids().filter(|&node| line.host_of(node) == host);
        let heard = || nodes().filter(|&node| self.is_heard(node));
        let name = |node| line.name_of(node).to_owned();
        let work = |node| self.jobs(node).map(move |does| Work { node: name(node), does });
        let (loss, why) = self.loss_of(host).unzip();
        MachineStatus {
            name: host.into(),
            nodes: nodes().map(name).collect(),
            silent: nodes().filter(|&node| !self.is_heard(node)).map(name).collect(),
            drained: heard().filter(|&node| self.is_drained(node)).map(name).collect(),
            work: heard().flat_map(work).collect(),
            loss: loss.unwrap_or(MachineLoss::Nothing),
            why,
        }
    }

    fn is_heard(&self, node: NodeId) -> bool {
        let mut others = self.status.peers.iter().chain(&self.status.gateways);
        others.all(|it| it.link == Link::Up || it.name != self.thread.line.name_of(node))
    }

    fn is_drained(&self, node: NodeId) -> bool {
        match node {
            NodeId::Copy(_) => self.thread.drained.get(&node) == Some(&true),
            NodeId::Gateway(id) => self.pair_report(id).is_some_and(|it| it.is_drained),
        }
    }

    fn jobs(&self, node: NodeId) -> impl Iterator<Item = Job> {
        let name = Some(self.thread.line.name_of(node));
        let jobs = match node {
            NodeId::Copy(_) => [
                (self.status.holder.as_deref() == name).then_some(Job::Holds),
                (self.status.log.leader.as_deref() == name).then_some(Job::Leads),
            ],
            NodeId::Gateway(id) => [
                self.pair_report(id)
                    .filter(|_| !self.thread.is_relieved(id, self.now))
                    .and(Some(Job::Writes)),
                self.pair_report(id).filter(|it| it.is_dosing).and(Some(Job::Doses)),
            ],
        };
        jobs.into_iter().flatten()
    }

    fn pair_report(&self, gateway: GatewayId) -> Option<baton_lease::PairReport> {
        self.thread.gateway(gateway, self.now)?.report.pair
    }

    fn loss_of(&self, host: &str) -> Option<(MachineLoss, String)> {
        let line = &self.thread.line;
        let holder = self.thread.view.lease.holder.filter(|&it| line.host_of(it) == host);
        let (there, left): (Vec<_>, Vec<_>) =
            self.serving.iter().partition(|&copy| line.host_of(copy) == host);
        let is_needed = match self.thread.view.lease.epoch.is_token() {
            true => holder.is_some(),
            false => {
                !there.is_empty() && !line.roster().voters.is_majority(left.into_iter().collect())
            }
        };
        if is_needed {
            return Some((MachineLoss::StopsLine, "no majority of copies serves elsewhere".into()));
        }
        let is_there = |gateway: &GatewayId| line.host_of(*gateway) == host;
        let mut driven =
            line.roster().gateway_ids().filter(|&it| self.thread.is_driven(it, self.now));
        if let Some(signer) = driven.find(is_there)
            && self.thread.view.lease.epoch.is_token()
        {
            let why = format!("under a token, {} must sign every lease", line.name_of(signer));
            return Some((MachineLoss::StopsLine, why));
        }
        let is_relieved = |&it: &GatewayId| {
            line.partner(it).is_some_and(|it| self.able.contains(it) && !is_there(&it))
        };
        let alone = self.able.iter().filter(|it| is_there(it) && !is_relieved(it));
        let alone = Vec::from_iter(alone.map(|it| line.name_of(it))).join(", ");
        if !alone.is_empty() {
            let why = format!("no gateway elsewhere could take over from {alone}");
            return Some((MachineLoss::StopsActuators, why));
        }
        let why = "the holder is beside a gateway, whose lease would be waited out";
        (holder.is_some() && self.able.iter().any(|it| is_there(&it)))
            .then(|| (MachineLoss::Pause, why.into()))
    }
}
