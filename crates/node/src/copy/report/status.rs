//! What a copy says of itself, put together from both planes.

use std::time::Duration;

use baton_api::{CopyState, Link, Neighbour, State, Status};
use baton_lease::{GatewayView, Readiness};
use baton_model::{GatewayId, NodeId, Now};
use baton_points::{self as points, Standing};
use baton_wire::{LinkState, Release};

use super::{networks, redundancy, waits};
use crate::copy::point_thread::PointThread;
use crate::copy::start::Start;
use crate::transport::Silences;

impl PointThread {
    pub fn copy_state(&self, now: Now) -> CopyState {
        let points = self.replica.status(now);
        let holds = (!self.lease_left(now).is_zero()).then_some(self.view.lease.epoch.0);
        CopyState { state: self.state_given(&points), is_cut_off: points.cut_off, holds }
    }

    pub fn state(&self, now: Now) -> State {
        self.state_given(&self.replica.status(now))
    }

    fn state_given(&self, points: &points::Status) -> State {
        self.last_look.state(self.fitness(points))
    }

    /// A copy that says it is serving must also be able to vote, or an operator who restarts the
    /// copies one after another would take the line's majority away.
    pub fn fitness(&self, points: &points::Status) -> State {
        let is_sure = !matches!(self.view.lease.readiness, Readiness::Provisional(_));
        let has_started = self.start == Start::Over;
        match points.standing {
            _ if points.surviving => State::Survivor,
            Standing::Serving if has_started && is_sure => State::Serving,
            Standing::Serving | Standing::Provisional if has_started => State::Provisional,
            _ => State::CatchingUp,
        }
    }

    pub fn status(&self, now: Now) -> Status {
        let (line, points) = (&self.line, self.replica.status(now));
        let view_age = now.local - self.viewed_at;
        let is_stuck = view_age >= line.timing.lease;
        let holder = self.view.lease.holder.filter(|_| !is_stuck);
        let driven = line.sections().map(|section| self.writer_of(section));
        let driven = driven.filter(|&gateway| self.is_driven(gateway, now));
        let mut status = Status {
            line: line.name.clone(),
            copy: line.name_of(self.me).to_owned(),
            state: self.state_given(&points),
            epoch: self.view.lease.epoch.0,
            holder: holder.map(|holder| line.name_of(holder).to_owned()),
            revision: line.revision.id().number,
            keys: self.transport.editions(),
            release: Some(Release::THIS),
            formats: Some(line.formats),
            waiting: Vec::new(),
            networks: Vec::new(),
            pairs: Vec::new(),
            machines: Vec::new(),
            risks: Vec::new(),
            adapters: self.adapters.statuses(now.local),
            peers: Vec::new(),
            gateways: Vec::new(),
            driven: driven.map(|gateway| line.name_of(gateway).to_owned()).collect(),
        };
        for (node, link, heard) in self.transport.links().filter(|link| line.roster().has(link.0)) {
            // What counts of a gateway is whether the side that drives hears it.
            let (list, silence) = match node {
                NodeId::Copy(_) => (&mut status.peers, heard.map(|at| now.local - at)),
                NodeId::Gateway(id) => (&mut status.gateways, self.gateway(id, now).map(|g| g.age)),
            };
            list.push(self.neighbour(node, link, silence, now));
        }
        status.networks = networks::statuses(line, &self.silences(now));
        self.add_redundancy(&mut status, now);
        status.waiting = waits::all(line, &status, &points, &self.view.lease, is_stuck);
        status
    }

    fn add_redundancy(&self, status: &mut Status, now: Now) {
        let line = &self.line;
        for writer in line.sections().map(|section| self.writer_of(section)) {
            let Some(spare) = line.partner(writer) else { continue };
            let has_started =
                self.gateway(spare, now).is_some_and(|it| it.report.awaited.is_none());
            status.pairs.push(redundancy::pair(line, status, [writer, spare], has_started));
        }
        status.machines = redundancy::machines(line, status);
        status.risks = redundancy::risks(line, status, self.view.lease.present);
    }

    pub fn writer_of(&self, section: GatewayId) -> GatewayId {
        self.line
            .partner(section)
            .filter(|&it| self.view.lease.writers.contains(it))
            .unwrap_or(section)
    }

    /// What we find on either plane, and what the gateways that we hear have found.
    fn silences(&self, now: Now) -> Vec<(NodeId, Silences)> {
        let ours = [self.transport.silences(now.local), self.view.silences.clone()].concat();
        let is_heard =
            |heard: Option<_>| heard.is_some_and(|at| now.local - at < self.line.timing.lease);
        let heard = self.transport.links().filter(|&(_, _, heard)| is_heard(heard));
        let of_gateway = |node| Some((node, self.metrics.gateways.telemetry_of(node)?.silences));
        heard.filter_map(|(node, ..)| of_gateway(node)).chain([(self.me.into(), ours)]).collect()
    }

    pub fn lease_left(&self, now: Now) -> Duration {
        self.view.lease.lease_left.unwrap_or_default().saturating_sub(now.local - self.viewed_at)
    }

    /// The last word from a gateway.
    pub fn gateway(&self, gateway: GatewayId, now: Now) -> Option<GatewayView> {
        let view = (*self.view.lease.gateways.get(gateway.index())?)?;
        Some(GatewayView { age: view.age + (now.local - self.viewed_at), ..view })
    }

    /// The same, from whichever gateway of a pair writes for this section.
    pub fn writer(&self, section: GatewayId, now: Now) -> Option<GatewayView> {
        self.gateway(self.writer_of(section), now)
    }

    fn is_driven(&self, gateway: GatewayId, now: Now) -> bool {
        self.gateway(gateway, now).is_some_and(|GatewayView { report, age }| {
            let is_recent = |idle| idle + age < self.line.timing.lease;
            report.quote.fence == self.view.lease.epoch && report.idle.is_some_and(is_recent)
        })
    }

    /// A gateway that is being driven may have a later revision than the one that it obeys.
    fn revision_of(&self, node: NodeId, now: Now) -> Option<u32> {
        match node {
            NodeId::Gateway(id) if self.is_driven(id, now) => self.history.revision_obeyed(id),
            _ => self.replica.revision_of(node),
        }
    }

    fn neighbour(
        &self,
        node: NodeId,
        link: LinkState,
        silence: Option<Duration>,
        now: Now,
    ) -> Neighbour {
        let link = match (link, silence) {
            (LinkState::OtherConfiguration, _) => Link::OtherConfiguration,
            (LinkState::OtherRelease, _) => Link::OtherRelease,
            (_, Some(silence)) if silence < self.line.timing.lease => Link::Up,
            _ => Link::Silent,
        };
        let silent_ms = silence.map(|silence| silence.as_millis() as u64);
        let telemetry = self.metrics.gateways.telemetry_of(node);
        Neighbour {
            name: self.line.name_of(node).to_owned(),
            link,
            silent_ms,
            release: self.transport.release_of(node),
            revision: self.revision_of(node, now),
            keys: telemetry.as_ref().map(|telemetry| telemetry.keys),
            simulated: telemetry.as_ref().is_some_and(|telemetry| telemetry.is_simulated),
            faulty_devices: telemetry
                .filter(|_| link == Link::Up)
                .into_iter()
                .flat_map(|v| v.faulty_devices)
                .collect(),
        }
    }
}
