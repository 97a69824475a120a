//! All of a line's blocks, grouped by the gateway whose scans run them.

use std::mem::take;
use std::time::Duration;

use baton_model::{ActuatorId, GatewayId, Line, PointId, Remote};

use crate::alarm::AlarmBlock;
use crate::journal::Journal;
use crate::motor::MotorBlock;
use crate::pid_loop::LoopBlock;
use crate::scan::{Cycle, Scan};
use crate::station::Station;
use crate::values::Values;

/// After a longer silence than this many cycles, the error seen now says little of the time between.
const LONGEST_STEP_CYCLES: u32 = 5;

/// A line's control. Every copy keeps one up to date with the settings; the holder also runs it.
#[derive(Debug)]
pub struct Program {
    values: Values,
    sections: Vec<Section>,
    journal: Option<Journal>,
    longest_step: Duration,
}

/// The blocks that one gateway's scans run, in the order in which they run.
#[derive(Debug)]
struct Section {
    first_actuator: u16,
    outputs: Vec<f32>,
    /// These three are set until the first cycle after a resumption has run.
    resumed: bool,
    after_safe_state: bool,
    interlocked: Vec<u16>,
    motors: Vec<MotorBlock>,
    loops: Vec<LoopBlock>,
    stations: Vec<Station>,
    alarms: Vec<AlarmBlock>,
}

impl Program {
    /// A program with every setting at its initial value, and no inputs yet.
    pub fn new(line: &Line) -> Self {
        Self {
            values: Values::new(line),
            sections: line.roster().gateway_ids().map(|id| Section::new(line, id)).collect(),
            journal: Journal::of(line),
            longest_step: line.timing.cycle * LONGEST_STEP_CYCLES,
        }
    }

    /// Takes a new version of a written point, even one with the same value as the last.
    pub fn set(&mut self, point: PointId, value: f64) {
        self.values.set(point, value);
    }

    /// Takes the time since 1970. It dates the alarm journal's entries, and decides nothing.
    pub fn set_time_of_day(&mut self, time: Duration) {
        if let Some(journal) = &mut self.journal {
            journal.time_of_day = Some(time);
        }
    }

    /// Takes a gateway's readings, in the order of its `inputs`. A bad reading is NaN.
    pub fn observe(&mut self, gateway: GatewayId, inputs: &[f32]) {
        self.values.inputs_mut(gateway).copy_from_slice(inputs);
    }

    /// Treats a gateway's readings as bad until it is observed again.
    pub fn lose(&mut self, gateway: GatewayId) {
        self.values.inputs_mut(gateway).fill(f32::NAN);
    }

    /// Takes the computed points of earlier holders in place of our own. They may be out of date,
    /// or missing. Call it once for each epoch, after its settings and before any gateway is resumed.
    pub fn restore(&mut self, computed: &[(PointId, f32)]) {
        self.values.restore(computed);
        if let Some(journal) = &mut self.journal {
            journal.restore(&self.values);
        }
    }

    /// Starts a gateway's blocks from the outputs that it reported, without a bump.
    /// `interlocked` is the [`Cycle::interlocked`] of the last cycle that it obeyed.
    pub fn resume(
        &mut self,
        gateway: GatewayId,
        outputs: &[f32],
        interlocked: &[u16],
        after_safe_state: bool,
    ) {
        let section = &mut self.sections[gateway.index()];
        section.outputs.copy_from_slice(outputs);
        section.interlocked = interlocked.to_vec();
        (section.resumed, section.after_safe_state) = (true, after_safe_state);
    }

    /// Runs a gateway's blocks once, `elapsed` after they last ran.
    pub fn run(&mut self, gateway: GatewayId, elapsed: Duration) -> Cycle {
        let section = &mut self.sections[gateway.index()];
        let mut scan = Scan {
            values: &mut self.values,
            gateway,
            first_actuator: section.first_actuator,
            elapsed_s: elapsed.min(self.longest_step).as_secs_f64(),
            resumed: take(&mut section.resumed),
            after_safe_state: take(&mut section.after_safe_state),
            found_interlocked: take(&mut section.interlocked),
            cycle: Cycle { outputs: section.outputs.clone(), ..Cycle::default() },
        };
        section.motors.iter_mut().for_each(|block| block.run(&mut scan));
        section.loops.iter_mut().for_each(|block| block.run(&mut scan));
        section.stations.iter_mut().for_each(|block| block.run(&mut scan));
        if let Some(journal) = &mut self.journal {
            section.alarms.iter_mut().for_each(|block| block.run(&mut scan, journal));
        }
        section.outputs.copy_from_slice(&scan.cycle.outputs);
        Cycle { saves: scan.values.proposals_due(gateway, scan.elapsed_s), ..scan.cycle }
    }
}

impl Section {
    fn new(line: &Line, gateway: GatewayId) -> Self {
        let ids = line.gateways[gateway.index()].actuators.clone();
        let motors = line.motors.iter().filter(|block| ids.contains(&block.actuator.0));
        let loops = line.loops.iter().filter(|block| ids.contains(&block.actuator.0));
        let outermost = loops.filter(|block| !matches!(block.remote, Some(Remote::Outer)));
        let alarms = line.alarms.iter().zip(0..).filter(|(alarm, _)| alarm.gateway == gateway);
        Self {
            first_actuator: ids.start,
            outputs: line.actuators_of(gateway).iter().map(|actuator| actuator.rest).collect(),
            resumed: true,
            after_safe_state: false,
            interlocked: Vec::new(),
            motors: motors.map(|config| MotorBlock::new(line, config)).collect(),
            loops: outermost.map(|config| LoopBlock::new(line, config)).collect(),
            stations: ids.clone().filter_map(|id| Station::of(line, ActuatorId(id))).collect(),
            alarms: alarms.map(|(config, number)| AlarmBlock::new(number, config)).collect(),
        }
    }
}
