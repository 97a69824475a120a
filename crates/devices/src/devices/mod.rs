//! A gateway's devices, as its drive thread sees them.

mod remote;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_model::devices::{Device, Route};
use baton_model::{Deadline, DeviceFault, Finding, GatewayId, Io, Line, PointId};
use baton_os::clock::deadline_in;
use baton_os::threads::{self, Waker};
use tokio::runtime::{self, Handle};

use self::remote::Remote;
use crate::blocks::{self, Block};
use crate::connection::Bus;
use crate::link::Link;
use crate::mailbox::{Mailbox, Orders, Plan};

/// A gateway's devices.
pub struct Devices {
    devices: Vec<Remote>,
    /// Those that a revision has taken away, until their last write is over.
    retired: Vec<Remote>,
    /// The actuators' names, by position.
    names: Vec<String>,
    outputs: Vec<f32>,
    permit: Option<Deadline>,
    commands: u64,
    cycle: Duration,
    findings: Vec<Finding>,
    runtime: Handle,
    drive_waker: Waker,
}

impl Devices {
    /// `drive_waker` is woken when [`Io::is_settled`] or [`Io::unreached`] may have changed.
    pub fn start(
        line: &Line,
        gateway: GatewayId,
        drive_waker: &Waker,
        priority: Option<u8>,
    ) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_io().build()?;
        let mut devices = Self {
            devices: Vec::new(),
            retired: Vec::new(),
            names: Vec::new(),
            outputs: Vec::new(),
            permit: None,
            commands: 0,
            cycle: line.timing.cycle,
            findings: Vec::new(),
            runtime: runtime.handle().clone(),
            drive_waker: drive_waker.clone(),
        };
        devices.revise(line, gateway)?;
        threads::spawn_urgent("devices", priority, move || {
            runtime.block_on(std::future::pending())
        })?;
        Ok(devices)
    }

    /// Changes over to another revision of the line, without blocking. Positions and point ids are
    /// the new one's from here on, and the next scan gives every reading.
    ///
    /// A device at the same address keeps its connection, and what it shares with the old revision
    /// goes on undisturbed. A new actuator is lost until it has been read back. One that is gone still
    /// gets a retreat that was ordered before. After an error nothing has changed.
    fn change_over(&mut self, line: &Line, gateway: GatewayId) -> io::Result<()> {
        let wanted = &line.gateways[line.section_of(gateway).index()].devices;
        let mut buses =
            Vec::from_iter(self.devices.iter().filter_map(|it| it.orders.plan.bus.clone()));
        let plans: Vec<_> =
            wanted.iter().map(|device| plan(line, gateway, device, &mut buses)).collect();
        let serves =
            |remote: &Remote, plan: &Plan| remote.orders.plan.device.route == plan.device.route;
        let is_new = |plan: &&Arc<Plan>| !self.devices.iter().any(|remote| serves(remote, plan));
        let new = plans.iter().filter(is_new).map(|plan| self.prepare(plan.clone()));
        let new = new.collect::<io::Result<Vec<_>>>()?;

        let actuators = line.actuators_of(line.section_of(gateway));
        let old_position =
            |at: usize| self.names.iter().position(|name| *name == actuators[at].name);
        for mut remote in std::mem::take(&mut self.devices) {
            if let Some(plan) = plans.iter().find(|plan| serves(&remote, plan)) {
                remote.revise(plan.clone(), old_position);
                self.devices.push(remote);
            } else {
                (remote.orders.command, remote.orders.is_retired) = (None, true);
                remote.post();
                self.retired.push(remote);
            }
        }
        for (remote, link) in new {
            self.devices.push(remote);
            self.runtime.spawn(link.run());
        }
        let output = |at| old_position(at).map_or(actuators[at].rest, |old| self.outputs[old]);
        self.outputs = (0..actuators.len()).map(output).collect();
        self.names = actuators.iter().map(|actuator| actuator.name.clone()).collect();
        self.findings.clear();
        self.cycle = line.timing.cycle;
        Ok(())
    }

    fn prepare(&self, plan: Arc<Plan>) -> io::Result<(Remote, Link)> {
        let orders = Orders {
            plan,
            next_scan: None,
            command: None,
            retreats: Arc::default(),
            retreats_ordered: 0,
            errand: None,
            is_retired: false,
        };
        let mailbox = Arc::new(Mailbox::new(orders, self.drive_waker.clone())?);
        let _timers_are_its_own = self.runtime.enter();
        Ok((Remote::new(mailbox.clone()), Link::new(mailbox)?))
    }
}

fn plan(line: &Line, gateway: GatewayId, device: &Device, buses: &mut Vec<Bus>) -> Arc<Plan> {
    let bus = if let Route::ModbusRtu { port, .. } = &device.route {
        let known = buses.iter().find(|bus| bus.port.path == port.path).cloned();
        Some(known.unwrap_or_else(|| buses.push_mut(Bus::new(port.clone())).clone()))
    } else {
        None
    };
    let is_partner = line.section_of(gateway) != gateway;
    let mut home = Vec::from_iter(line.gateways[gateway.index()].lease.all().map(|at| at.ip()));
    if is_partner && device.second_address.is_some() {
        home.reverse();
    }
    Arc::new(Plan {
        device: if is_partner { device.for_partner() } else { device.clone() },
        inputs: blocks::cover(device.inputs.iter().map(|(_, channel)| channel)),
        outputs: blocks::cover(device.outputs.iter().map(|&(_, channel)| channel)),
        heartbeat: device.heartbeat.map(|(table, first)| Block { table, first, count: 1 }),
        is_shared: line.partner(gateway).is_some(),
        home,
        bus,
        max_input_age: line.timing.max_input_age,
    })
}

impl Io for Devices {
    fn revise(&mut self, line: &Line, gateway: GatewayId) -> io::Result<()> {
        self.change_over(line, gateway)
    }

    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        self.findings.clear();
        self.retired.retain(|device| !device.mailbox.is_settled(&device.orders));
        for device in &mut self.devices {
            self.findings.extend(device.findings(&mut self.outputs));
            device.read(changed);
            device.orders.next_scan = Some(deadline_in(self.cycle));
            device.post();
        }
    }

    /// A device that has not been found yet is presumed to be at rest.
    fn outputs(&self) -> &[f32] {
        &self.outputs
    }

    fn write(&mut self, outputs: &[f32]) {
        let Some(until) = self.permit else { return };
        self.outputs.copy_from_slice(outputs);
        self.commands += 1;
        self.devices.iter_mut().for_each(|device| device.command(self.commands, outputs, until));
    }

    fn permit(&mut self, until: Option<Deadline>) {
        self.permit = until;
        for device in self.devices.iter_mut().filter(|_| until.is_none()) {
            device.orders.command = None;
            device.post();
        }
    }

    fn retreat(&mut self, moves: &[(usize, f32)]) {
        moves.iter().for_each(|&(position, value)| self.outputs[position] = value);
        self.devices.iter_mut().for_each(|device| device.retreat(moves));
    }

    fn has_delivered(&self, position: usize, value: f32) -> bool {
        self.devices.iter().any(|device| device.has_delivered(position, value))
    }

    fn is_settled(&self) -> bool {
        let mut all = self.devices.iter().chain(&self.retired);
        all.all(|device| device.mailbox.is_settled(&device.orders))
    }

    fn unreached(&self) -> usize {
        self.devices.iter().filter(|device| !device.is_in_reach()).count()
    }

    fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.findings)
    }

    fn faults(&self) -> Vec<(String, DeviceFault)> {
        let fault =
            |remote: &Remote| remote.fault.map(|f| (remote.orders.plan.device.name.clone(), f));
        self.devices.iter().filter_map(fault).collect()
    }
}
