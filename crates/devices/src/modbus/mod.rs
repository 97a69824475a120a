//! Real I/O, over Modbus TCP.
//!
//! The `modbus` thread has a [`Link`] for each device. The drive thread leaves it orders and picks
//! up its reports through a [`Mailbox`], and never waits for it.

mod channels;
mod connection;
mod link;
mod mailbox;
mod refusals;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_model::modbus::Device;
use baton_model::{Deadline, DeviceFault, Finding, GatewayId, Io, Line, PointId};
use baton_os::clock::{deadline_in, left_until};
use baton_os::threads::{self, Waker};

pub use self::connection::read_device;
use self::link::Link;
use self::mailbox::{Command, Mailbox, Orders, Report};

/// A gateway's devices, as its drive thread sees them.
pub struct Modbus {
    devices: Vec<Remote>,
    outputs: Vec<f32>,
    permit: Option<Deadline>,
    commands: u64,
    cycle: Duration,
    has_scanned: bool,
    findings: Vec<Finding>,
}

struct Remote {
    config: Device,
    mailbox: Arc<Mailbox>,
    orders: Orders,
    /// The connection of which the gateway last had news.
    connection: Option<u64>,
    /// What the last scan made of each input.
    readings: Vec<f32>,
    /// The positions that it was refusing at the last scan, and what was amiss then.
    refused: Vec<usize>,
    fault: Option<DeviceFault>,
}

impl Modbus {
    /// `drive_waker` is woken when a write that outlasted its permit has ended.
    pub fn start(
        line: &Line,
        gateway: GatewayId,
        drive_waker: &Waker,
        priority: Option<u8>,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let mut devices = Vec::new();
        for config in &line.gateways[gateway.index()].devices {
            let _timers_are_its_own = runtime.enter();
            let mailbox = Arc::new(Mailbox::new(config, drive_waker.clone())?);
            runtime.spawn(Link::new(config.clone(), line.timing, mailbox.clone())?.run());
            let (config, readings) = (config.clone(), vec![f32::NAN; config.inputs.len()]);
            devices.push(Remote {
                config,
                mailbox,
                orders: Orders::default(),
                connection: None,
                readings,
                refused: Vec::new(),
                fault: Some(DeviceFault::Silent),
            });
        }
        threads::spawn_urgent("modbus", priority, move || {
            runtime.block_on(std::future::pending())
        })?;
        Ok(Self {
            findings: Vec::new(),
            devices,
            outputs: line.actuators_of(gateway).iter().map(|actuator| actuator.rest).collect(),
            permit: None,
            commands: 0,
            cycle: line.timing.cycle,
            has_scanned: false,
        })
    }
}

impl Io for Modbus {
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        self.findings.clear();
        let is_first = !std::mem::replace(&mut self.has_scanned, true);
        for device in &mut self.devices {
            let report = device.mailbox.report();
            device.read(report.as_deref(), is_first, changed);
            for finding in device.findings(report.as_deref(), &self.outputs) {
                if let Finding::Found(found) = &finding {
                    for (position, value) in found {
                        self.outputs[*position] =
                            *device.orders.retreats.get(position).unwrap_or(value);
                    }
                }
                self.findings.push(finding);
            }
            device.orders.next_scan = Some(deadline_in(self.cycle));
            device.mailbox.order(&device.orders);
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
        let (number, outputs) = (self.commands, Arc::<[f32]>::from(outputs));
        for Remote { mailbox, orders, connection, .. } in &mut self.devices {
            // The command may be withdrawn, and a retreat that it agrees with must not go with it.
            orders.retreats.retain(|&position, value| outputs[position] == *value);
            let command =
                |connection| Command { number, outputs: outputs.clone(), until, connection };
            orders.command = connection.map(command);
            mailbox.order(orders);
        }
    }

    fn permit(&mut self, until: Option<Deadline>) {
        self.permit = until;
        for device in self.devices.iter_mut().filter(|_| until.is_none()) {
            device.orders.command = None;
            device.mailbox.order(&device.orders);
        }
    }

    fn retreat(&mut self, moves: &[(usize, f32)]) {
        moves.iter().for_each(|&(position, value)| self.outputs[position] = value);
        for Remote { mailbox, orders, .. } in &mut self.devices {
            orders.retreats.extend(moves.iter().copied());
            orders.retreats_ordered += 1;
            mailbox.order(orders);
        }
    }

    fn has_delivered(&self, position: usize, value: f32) -> bool {
        self.devices.iter().any(|device| device.mailbox.has_acknowledged(position, value))
    }

    fn is_settled(&self) -> bool {
        self.devices.iter().all(|device| device.mailbox.is_settled(&device.orders))
    }

    fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.findings)
    }

    fn faults(&self) -> Vec<(String, DeviceFault)> {
        self.devices.iter().filter_map(|d| d.fault.map(|f| (d.config.name.clone(), f))).collect()
    }
}

impl Remote {
    /// Losses are told at every scan, since the gateway may have begun a life that has not heard.
    fn findings(&mut self, report: Option<&Report>, outputs: &[f32]) -> Vec<Finding> {
        let connection = report.map(|report| report.connection);
        let is_news = std::mem::replace(&mut self.connection, connection) != connection;
        let positions = self.config.outputs.iter().map(|&(position, _)| position);
        self.fault = report.map_or(Some(DeviceFault::Silent), |report| report.fault);
        let Some(report) = report else { return vec![Finding::Lost(positions.collect())] };

        let mut relented = std::mem::replace(&mut self.refused, report.refused.clone());
        relented.retain(|position| !self.refused.contains(position));
        let mut findings = Vec::new();
        if is_news {
            findings.push(Finding::Found(positions.zip(report.found.iter().copied()).collect()));
        } else if !relented.is_empty() {
            // It has just taken a write, so they stand where they were last told to.
            findings.push(Finding::Found(relented.iter().map(|&at| (at, outputs[at])).collect()));
        }
        findings.extend((!self.refused.is_empty()).then(|| Finding::Lost(self.refused.clone())));
        findings
    }

    fn read(&mut self, report: Option<&Report>, all: bool, changed: &mut Vec<(PointId, f32)>) {
        let report = report.filter(|report| !left_until(report.fresh_until).is_zero());
        for (at, (&(point, _), last)) in
            self.config.inputs.iter().zip(&mut self.readings).enumerate()
        {
            let reading = report.map_or(f32::NAN, |report| report.readings[at]);
            if std::mem::replace(last, reading).to_bits() != reading.to_bits() || all {
                changed.push((point, reading));
            }
        }
    }
}
