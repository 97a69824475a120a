//! What a copy says of itself, put together from both planes.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_api::{CopyState, Link, LogStatus, Neighbour, State, Status, Wait};
use baton_lease::GatewayView;
use baton_model::{GatewayId, NodeId, Now};
use baton_points::{self as points, Standing};
use baton_wire::LinkState;
use baton_wire::Obstacle;

use super::waits::{self, DriveTroubles};
use crate::copy::point_thread::PointThread;
use crate::copy::start::Start;

impl PointThread {
    pub fn copy_state(&self, now: Now) -> CopyState {
        let points = self.replica.status(now);
        let holds = (!self.lease_left(now).is_zero()).then_some(self.view.lease.epoch.0);
        let is_impaired = self.impairment.lasting().is_some();
        CopyState {
            state: self.state_given(&points),
            is_cut_off: points.cut_off,
            is_impaired,
            sees_nothing_driven: self.impairment.sees_nothing_driven(),
            holds,
        }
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
        let has_started = self.start == Start::Over;
        match points.standing {
            _ if points.surviving => State::Survivor,
            Standing::Serving if has_started => State::Serving,
            _ => State::CatchingUp,
        }
    }

    pub fn status(&self, now: Now) -> Status {
        let (line, points) = (&self.line, self.replica.status(now));
        let view_age = now.local - self.viewed_at;
        let is_stuck = view_age >= line.timing.lease;
        let holder = if is_stuck { None } else { self.view.lease.holder };
        let driven = line.roster().gateway_ids().filter(|&gateway| self.is_driven(gateway, now));
        let mut status = Status {
            line: line.name.clone(),
            copy: line.name_of(self.me).to_owned(),
            state: self.state_given(&points),
            epoch: self.view.lease.epoch.0,
            holder: holder.map(|holder| line.name_of(holder).to_owned()),
            log: LogStatus {
                leader: points.leader.map(|leader| line.name_of(leader).to_owned()),
                view: points.view.0,
                position: points.position,
                out_of_sync: points.out_of_sync.iter().map(|it| line.name_of(it).into()).collect(),
            },
            revision: line.revision.number,
            keys: self.transport.editions(),
            waiting: Vec::new(),
            stopped_logic: self.stopped_logic(now),
            adapters: self.adapters.statuses(now.local),
            lost_disk: points.loss.is_some(),
            has_records_of: self.has_records_of(),
            peers: Vec::new(),
            networks: Vec::new(),
            machines: Vec::new(),
            gateways: Vec::new(),
            driven: driven.map(|gateway| line.name_of(gateway).to_owned()).collect(),
        };
        for (node, link, heard) in self.transport.links() {
            // What counts of a gateway is whether the side that drives hears it.
            let (list, silence) = match node {
                NodeId::Copy(_) => (&mut status.peers, heard.map(|at| now.local - at)),
                NodeId::Gateway(id) => (&mut status.gateways, self.gateway(id, now).map(|g| g.age)),
            };
            let spare = matches!(node, NodeId::Gateway(id) if self.is_spare(id, now));
            // One that cannot log falls silent on the lease plane, and says why on this one.
            let is_heard = heard.is_some_and(|at| now.local - at < line.timing.lease);
            let neighbour = self.neighbour(node, link, silence);
            list.push(Neighbour {
                spare,
                disk_fails: is_heard && neighbour.disk_fails,
                ..neighbour
            });
        }
        // A new holder learns who votes for it from one renewal, and says so with the next.
        let is_uncounted = self.viewed_at - self.counted_at > line.timing.renewal_interval() * 2;
        let drive = DriveTroubles { is_stuck, is_uncounted };
        status.waiting = waits::all(line, &status, &points, &self.view.lease, drive);
        status.waiting.extend(super::overrides::wait(line, &self.replica.overrides()));
        status.waiting.extend(self.unanswered_probes(&status));
        status.waiting.extend(super::files::wait_for_change_of_nodes(line));
        status.networks = self.networks(&status, now.local);
        status.machines = self.machines(&status, &points, now);
        let drains = Vec::from_iter(super::machines::drains(&status).map(|(_, wait)| wait));
        status.waiting.extend(drains);
        let silent = Vec::from_iter(super::networks::troubles(&status).map(|(_, wait)| wait));
        status.waiting.extend(silent);
        status.waiting.extend(self.wait_for_records(status.state));
        status
    }

    /// What this copy's probes of the points ports have found, and the gateways' of each other.
    fn unanswered_probes(&self, status: &Status) -> Vec<Wait> {
        let line = &self.line;
        let blocked = BTreeSet::from_iter(self.transport.obstructed(Obstacle::Blocked));
        let narrow = self.transport.obstructed(Obstacle::Narrow);
        let narrow = BTreeSet::from_iter(narrow.chain(self.view.lease.narrow.iter().copied()));
        let own = [
            waits::for_points_ports(line, status, blocked.into_iter()),
            waits::for_long_datagrams(line, status, narrow.into_iter()),
        ];
        let gateways = line.roster().gateway_ids().filter_map(|gateway| {
            let blocked = self.metrics.gateways.telemetry_of(gateway.into())?.blocked;
            waits::for_siblings(line, status, gateway, blocked)
        });
        own.into_iter().flatten().chain(gateways).collect()
    }

    pub fn lease_left(&self, now: Now) -> Duration {
        self.view.lease.lease_left.unwrap_or_default().saturating_sub(now.local - self.viewed_at)
    }

    /// The last word from a gateway.
    pub fn gateway(&self, gateway: GatewayId, now: Now) -> Option<GatewayView> {
        let view = (*self.view.lease.gateways.get(gateway.index())?)?;
        Some(GatewayView { age: view.age + (now.local - self.viewed_at), ..view })
    }

    /// The same from the gateway that writes for a section.
    pub fn writer(&self, section: GatewayId, now: Now) -> Option<GatewayView> {
        let view = GatewayView::of_writer(&self.view.lease.gateways, &self.line, section)?;
        self.gateway(view.report.quote.gateway, now)
    }

    pub(super) fn is_driven(&self, gateway: GatewayId, now: Now) -> bool {
        self.gateway(gateway, now).is_some_and(|GatewayView { report, age }| {
            let is_recent = |idle| idle + age < self.line.timing.lease;
            let obeys = report.quote.fence == self.view.lease.epoch;
            obeys
                && report.is_controlled
                && report.idle.is_some_and(is_recent)
                && !self.is_of_a_dark_pair(gateway, now)
        })
    }

    fn neighbour(&self, node: NodeId, link: LinkState, silence: Option<Duration>) -> Neighbour {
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
            spare: false,
            partner_of: match node {
                NodeId::Gateway(id) => {
                    self.line.gateways[id.index()].partner_of.map(|it| self.line.name_of(it).into())
                }
                NodeId::Copy(_) => None,
            },
            keys: telemetry.as_ref().map(|telemetry| telemetry.keys),
            simulated: telemetry.as_ref().is_some_and(|telemetry| telemetry.is_simulated),
            other_file: link == Link::Up && self.files.differs(node),
            other_revision: link == Link::Up
                && self.files.revision_of(node).is_some_and(|it| it != self.line.revision.number),
            disk_fails: telemetry.as_ref().is_some_and(|it| it.is_disk_failing),
            faulty_devices: telemetry
                .filter(|_| link == Link::Up)
                .into_iter()
                .flat_map(|v| v.faulty_devices)
                .collect(),
        }
    }
}
