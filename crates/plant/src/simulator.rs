//! One gateway's simulated devices.

use std::io;
use std::ops::Range;

use baton_model::{ActuatorKey, GatewayId, Io, Line, PointId};
use fastrand::Rng;

use crate::chatter::Chatter;
use crate::process::Process;

/// What a burst actuator at 100% multiplies the sensor rate by.
const FULL_BURST: f64 = 10.0;

/// The devices behind one gateway. Each scan lets one cycle pass, however long it really took.
#[derive(Debug)]
pub struct Simulator {
    process: Process,
    chatter: Chatter,
    sensors: usize,
    outputs: Vec<f32>,
    keys: Vec<ActuatorKey>,
    /// The sensors that it has, and those that the next scan must read because a revision has come.
    ids: Vec<Range<u32>>,
    owed_readings: Vec<PointId>,
    /// The positions of the actuators that multiply the sensor rate.
    bursts: Vec<usize>,
    /// This gateway's share of the line's sensor rate.
    changes_per_scan: f64,
    /// The fraction of a change left over from the last scan.
    owed: f64,
    scanned: bool,
    random: Rng,
}

impl Simulator {
    /// Starts at a steady state, with every actuator at rest. The seed decides all the noise.
    pub fn new(line: &Line, gateway: GatewayId, seed: u64) -> Self {
        let config = &line.gateways[gateway.index()];
        let process = Process::new(line, gateway);
        let others = line.sensors_of(gateway).filter(|&id| !process.has(id));
        let on_the_line: usize = line.gateways.iter().map(|gateway| gateway.sensors.len()).sum();
        let share = config.sensors.len() as f64 / on_the_line.max(1) as f64;
        let rate = f64::from(line.simulation.sensor_rate) * share;
        let bursts = line.simulation.bursts.iter().filter(|id| config.actuators.contains(&id.0));
        Self {
            chatter: Chatter::new(line, others),
            process,
            sensors: config.sensors.len(),
            outputs: line.actuators_of(gateway).iter().map(|actuator| actuator.rest).collect(),
            keys: line.actuators_of(gateway).iter().map(|actuator| actuator.key).collect(),
            ids: runs_of(line.sensors_of(gateway)),
            owed_readings: Vec::new(),
            bursts: bursts.map(|id| (id.0 - config.actuators.start).into()).collect(),
            changes_per_scan: rate * line.timing.cycle.as_secs_f64(),
            owed: 0.0,
            scanned: false,
            random: Rng::with_seed(seed),
        }
    }

    fn changes_due(&mut self) -> usize {
        let burst = self.bursts.iter().map(|&at| self.outputs[at]).fold(0.0, f32::max);
        self.owed += self.changes_per_scan * (1.0 + (FULL_BURST - 1.0) * f64::from(burst) / 100.0);
        let due = self.owed.round();
        self.owed -= due;
        due as usize
    }
}

impl Io for Simulator {
    /// The process comes first, since loops close through it, and the chatter makes up the rate.
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        let first_scan = !std::mem::replace(&mut self.scanned, true);
        let due = if first_scan { usize::MAX } else { self.changes_due() };
        let before = changed.len();
        self.process.step(&self.outputs);
        self.process.read(due >= self.sensors, &mut self.random, changed);
        self.chatter.read(due.saturating_sub(changed.len() - before), &mut self.random, changed);
        for id in std::mem::take(&mut self.owed_readings) {
            changed.extend(
                self.process
                    .value_of(id)
                    .or_else(|| self.chatter.value_of(id, &mut self.random))
                    .map(|it| (id, it)),
            );
        }
    }

    /// The process goes on from where it is.
    fn revise(&mut self, line: &Line, gateway: GatewayId) -> io::Result<()> {
        let old = std::mem::replace(self, Self::new(line, gateway, 0));
        self.process.go_on_from(&old.process);
        for (key, output) in self.keys.iter().zip(&mut self.outputs) {
            *output =
                old.keys.iter().position(|it| it == key).map_or(*output, |at| old.outputs[at]);
        }
        let is_new = |id: &PointId| !old.ids.iter().any(|ids| ids.contains(&id.0));
        let inputs = line.gateways[gateway.index()].inputs.iter().copied();
        self.owed_readings = line.sensors_of(gateway).filter(is_new).chain(inputs).collect();
        (self.random, self.owed, self.scanned) = (old.random, old.owed, old.scanned);
        Ok(())
    }

    fn outputs(&self) -> &[f32] {
        &self.outputs
    }

    fn write(&mut self, outputs: &[f32]) {
        self.outputs.copy_from_slice(outputs);
    }
}

fn runs_of(ids: impl Iterator<Item = PointId>) -> Vec<Range<u32>> {
    ids.fold(Vec::new(), |mut runs: Vec<Range<u32>>, PointId(id)| {
        match runs.last_mut() {
            Some(run) if run.end == id => run.end += 1,
            _ => runs.push(id..id + 1),
        }
        runs
    })
}
