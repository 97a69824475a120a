//! A rack with a process behind it: what it does about each request, and as time passes.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use baton_model::modbus::{self, Channel, TURN_REGISTERS, Table};
use baton_model::{GatewayId, Io, Line, words};
use baton_plant::Simulator;

use crate::log::{Log, Written};
use crate::request::{ILLEGAL_VALUE, refusal};
use crate::server::{Answer, Device};
use crate::{Registers, Request, Watchdog};

/// It bounds the steps that a request may have to wait for.
const LONGEST_NAP: Duration = Duration::from_secs(1);
/// A pair that has named no turn for so long may have become a single gateway.
const UNPAIRED_AFTER: Duration = Duration::from_secs(1);

pub struct Simulated {
    registers: Registers,
    process: Simulator,
    /// In the order of their ids.
    inputs: Vec<modbus::Run>,
    outputs: Vec<(usize, Channel)>,
    safe_state: Vec<(usize, f32)>,
    cycle: Duration,
    next_step: Instant,
    heartbeat: Option<u16>,
    watchdog: Watchdog,
    turns: Option<Turns>,
    log: Log,
}

/// What a programmable device can do to refuse a writer that has been replaced.
struct Turns {
    register: u16,
    /// The epoch and turn that each sender has last named.
    named: BTreeMap<IpAddr, Vec<u16>>,
    highest: Vec<u16>,
    named_at: Instant,
}

impl Simulated {
    /// The process starts as a gateway's own would, and has the same noise.
    pub fn new(line: &Line, section: GatewayId, device: &modbus::Device, log: Log) -> Self {
        let mut inputs = device.inputs.runs().to_vec();
        inputs.sort_by_key(|run| run.points.start);
        let turns = |register| Turns {
            register,
            named: BTreeMap::new(),
            highest: Vec::new(),
            named_at: Instant::now(),
        };
        let mut rack = Self {
            registers: Registers::default(),
            process: Simulator::new(line, section, section.0.into()),
            inputs,
            outputs: device.outputs.clone(),
            safe_state: line.safe_state(section),
            cycle: line.timing.cycle,
            next_step: Instant::now(),
            heartbeat: device.heartbeat,
            watchdog: Watchdog::new(device.watchdog.unwrap_or(line.timing.hold)),
            turns: device.turn.map(turns),
            log,
        };
        rack.show_outputs();
        rack
    }

    /// Does all that is due, and says when to call it again if no request comes. Only a request can see the process move.
    pub fn catch_up(&mut self, now: Instant) -> io::Result<Instant> {
        while self.next_step <= now {
            self.step();
            self.next_step += self.cycle;
        }
        if self.watchdog.trips(now) {
            self.log.watchdog()?;
            self.process.retreat(&self.safe_state);
            self.show_outputs();
        }
        Ok(self.watchdog.holds_until(now).min(now + LONGEST_NAP))
    }

    fn step(&mut self) {
        let mut changed = Vec::new();
        self.process.scan(&mut changed);
        for (point, value) in changed {
            let run = &self.inputs[self.inputs.partition_point(|it| it.points.end <= point.0)];
            let [low, high] = run.first.span.map(|end| end as f32);
            store(&mut self.registers, &run.channel(point), value.clamp(low, high));
        }
    }

    fn show_outputs(&mut self) {
        for (position, channel) in &self.outputs {
            store(&mut self.registers, channel, self.process.outputs()[*position]);
        }
    }

    /// Moves the actuators whose registers a write has just changed. One that is given no position stays.
    fn obey(&mut self, request: &Request) -> Written {
        let before = |address| {
            let is_before = |at: &Channel| (at.table, at.address.into()) < (request.table, address);
            self.outputs.partition_point(|(_, channel)| is_before(channel))
        };
        let (first, end) = (before(request.addresses().start), before(request.addresses().end));
        let (mut standing, mut values) = (self.process.outputs().to_vec(), Vec::new());
        for &(position, ref channel) in &self.outputs[first..end] {
            let value =
                words::decode(channel, &self.registers[channel.table][channel.address.into()..]);
            standing[position] = value.map_or(standing[position], |it| it.clamp(0.0, 100.0));
            values.push(standing[position]);
        }
        self.process.write(&standing);
        let heartbeat = self.heartbeat.and_then(|at| request.writes(at));
        Written { address: request.first, first, values, heartbeat }
    }

    /// With no heartbeat, any request is.
    fn is_food(&self, request: &Request) -> bool {
        self.heartbeat.is_none_or(|at| {
            let last = self.registers[Table::Holding][usize::from(at)];
            request.writes(at).is_some_and(|beat| beat != last)
        })
    }
}

impl Device for Simulated {
    fn answer(&mut self, request: &Request) -> io::Result<Answer> {
        self.catch_up(Instant::now())?;
        let is_write = !request.written.is_empty();
        if is_write && self.turns.as_mut().is_some_and(|turns| !turns.admit(request)) {
            return Ok(Answer::Now(refusal(request.function, ILLEGAL_VALUE)));
        }
        if self.is_food(request) {
            self.watchdog.feed();
        }
        let answer = self.registers.carry_out(request);
        if is_write {
            let written = self.obey(request);
            self.log.write(request.origin.from, written)?;
        } else {
            self.log.reads += 1;
        }
        Ok(Answer::Now(answer))
    }
}

impl Turns {
    fn admit(&mut self, write: &Request) -> bool {
        let place = (Table::Holding, self.register, TURN_REGISTERS);
        if (write.table, write.first, write.count) != place {
            // A gateway that has lost its partner names none. A write that was held up is on an older connection.
            if write.origin.opened_at > self.named_at && self.named_at.elapsed() > UNPAIRED_AFTER {
                return true;
            }
        } else if write.written >= self.highest {
            self.highest.clone_from(&write.written);
            self.named.insert(write.origin.from, write.written.clone());
            self.named_at = Instant::now();
        }
        self.named.get(&write.origin.from) == Some(&self.highest)
    }
}

fn store(registers: &mut Registers, channel: &Channel, value: f32) {
    registers.set(channel.table, channel.address, words::encode(channel, value));
}

#[cfg(test)]
mod tests;
