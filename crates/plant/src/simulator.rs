//! One gateway's simulated devices.

use baton_model::{GatewayId, Io, Line, PointId, Transition};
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
        let others = config.sensors.clone().map(PointId).filter(|&id| !process.has(id));
        let on_the_line: usize = line.gateways.iter().map(|gateway| gateway.sensors.len()).sum();
        let share = config.sensors.len() as f64 / on_the_line.max(1) as f64;
        let rate = f64::from(line.simulation.sensor_rate) * share;
        let bursts = line.simulation.bursts.iter().filter(|id| config.actuators.contains(&id.0));
        Self {
            chatter: Chatter::new(line, others),
            process,
            sensors: config.sensors.len(),
            outputs: line.actuators_of(gateway).iter().map(|actuator| actuator.rest).collect(),
            bursts: bursts.map(|id| (id.0 - config.actuators.start).into()).collect(),
            changes_per_scan: rate * line.timing.cycle.as_secs_f64(),
            owed: 0.0,
            scanned: false,
            random: Rng::with_seed(seed),
        }
    }

    /// The same process under the next revision. Its next scan tells of every sensor.
    #[must_use]
    pub fn revised(&self, transition: &Transition, gateway: GatewayId) -> Self {
        let mut next =
            Self { random: self.random.clone(), ..Self::new(&transition.new, gateway, 0) };
        next.process.go_on_from(&self.process, &transition.back);
        for (&output, at) in self.outputs.iter().zip(transition.positions(gateway)) {
            if let Some(at) = at {
                next.outputs[at] = output;
            }
        }
        next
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
    }

    fn outputs(&self) -> &[f32] {
        &self.outputs
    }

    fn write(&mut self, outputs: &[f32]) {
        self.outputs.copy_from_slice(outputs);
    }
}
