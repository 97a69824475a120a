//! All of a line's blocks, grouped by the gateway whose scans run them.

use std::time::Duration;

use baton_model::{ActuatorId, GatewayId, Line, PointId};

use crate::motor::MotorBlock;
use crate::pid_loop::LoopBlock;
use crate::values::Values;

/// After a longer silence than this many cycles, the error seen now says little of the time between.
const LONGEST_STEP_CYCLES: u32 = 5;

/// A line's control. Every copy keeps one up to date with the settings; the holder also runs it.
#[derive(Debug)]
pub struct Program {
    values: Values,
    sections: Vec<Section>,
    longest_step: Duration,
}

/// What one cycle decided for one gateway.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cycle {
    /// Each actuator's output, in percent of span, in the gateway's order.
    pub outputs: Vec<f32>,
    /// The positions in `outputs` of actuators that take actions, and that an interlock is forcing.
    pub interlocked: Vec<u16>,
    /// The computed points that changed.
    pub computed: Vec<(PointId, f32)>,
    /// Written points that control wants saved.
    pub saves: Vec<(PointId, f64)>,
}

/// The blocks whose actuators lie behind one gateway.
#[derive(Debug)]
struct Section {
    first_actuator: usize,
    outputs: Vec<f32>,
    /// Set until the first cycle after a resumption has run.
    resumed: bool,
    loops: Vec<LoopBlock>,
    motors: Vec<MotorBlock>,
    stations: Vec<(ActuatorId, Station)>,
}

/// What positions an actuator that has no block.
#[derive(Debug)]
enum Station {
    /// Its rest position: the gateway moves it away for the length of an action.
    Rest(f32),
    /// A written point, across this span.
    Follow(PointId, (f64, f64)),
}

/// What a block sees and does during one cycle.
pub(crate) struct Scan<'a> {
    pub values: &'a mut Values,
    pub elapsed_s: f64,
    /// Whether the outputs were just read back, and the computed points are an earlier holder's.
    pub resumed: bool,
    first_actuator: usize,
    cycle: Cycle,
}

impl Program {
    /// A program with every setting at its initial value, and no inputs yet.
    pub fn new(line: &Line) -> Self {
        Self {
            values: Values::new(line),
            sections: line.roster().gateway_ids().map(|id| Section::new(line, id)).collect(),
            longest_step: line.timing.cycle * LONGEST_STEP_CYCLES,
        }
    }

    /// Takes a new version of a written point.
    pub fn set(&mut self, point: PointId, value: f64) {
        self.values.set(point, value);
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
    /// or missing. Call it once for each epoch, before any gateway is resumed.
    pub fn restore(&mut self, computed: &[(PointId, f32)]) {
        self.values.restore(computed);
    }

    /// Starts a gateway's blocks from the outputs that it reported, without a bump.
    pub fn resume(&mut self, gateway: GatewayId, outputs: &[f32], _after_safe_state: bool) {
        let section = &mut self.sections[gateway.index()];
        section.outputs.copy_from_slice(outputs);
        section.resumed = true;
    }

    /// Runs a gateway's blocks once, `elapsed` after they last ran.
    pub fn run(&mut self, gateway: GatewayId, elapsed: Duration) -> Cycle {
        let section = &mut self.sections[gateway.index()];
        let mut scan = Scan {
            values: &mut self.values,
            elapsed_s: elapsed.min(self.longest_step).as_secs_f64(),
            resumed: std::mem::take(&mut section.resumed),
            first_actuator: section.first_actuator,
            cycle: Cycle { outputs: section.outputs.clone(), ..Cycle::default() },
        };
        section.loops.iter_mut().for_each(|block| block.run(&mut scan));
        section.motors.iter().for_each(|block| block.run(&mut scan));
        for (actuator, station) in &section.stations {
            scan.drive(*actuator, station.output(scan.values));
        }
        section.outputs.copy_from_slice(&scan.cycle.outputs);
        scan.cycle
    }
}

impl Section {
    fn new(line: &Line, gateway: GatewayId) -> Self {
        let ids = line.gateways[gateway.index()].actuators.clone();
        let loops = line.loops.iter().filter(|block| ids.contains(&block.actuator.0));
        let motors = line.motors.iter().filter(|block| ids.contains(&block.actuator.0));
        let station = |id| Some((id, Station::of(line, id)?));
        Self {
            first_actuator: ids.start.into(),
            outputs: line.actuators_of(gateway).iter().map(|actuator| actuator.rest).collect(),
            resumed: true,
            loops: loops.map(|config| LoopBlock::new(line, config)).collect(),
            motors: motors.map(MotorBlock::new).collect(),
            stations: ids.clone().map(ActuatorId).filter_map(station).collect(),
        }
    }
}

impl Station {
    fn of(line: &Line, id: ActuatorId) -> Option<Self> {
        let actuator = &line.actuators[id.index()];
        let follow = actuator.follows.map(|point| Self::Follow(point, line.catalog.span(point)));
        follow.or(actuator.actions.then_some(Self::Rest(actuator.rest)))
    }

    fn output(&self, values: &Values) -> f64 {
        match *self {
            Self::Rest(rest) => rest.into(),
            Self::Follow(point, (min, max)) => 100.0 * (values.setting(point) - min) / (max - min),
        }
    }
}

impl Scan<'_> {
    /// Where an actuator of this gateway stands.
    pub fn output(&self, actuator: ActuatorId) -> f64 {
        self.cycle.outputs[actuator.index() - self.first_actuator].into()
    }

    pub fn drive(&mut self, actuator: ActuatorId, percent: f64) {
        assert!(percent.is_finite(), "an output must be a number");
        let position = actuator.index() - self.first_actuator;
        self.cycle.outputs[position] = percent.clamp(0.0, 100.0) as f32;
    }

    /// Gives a computed point its value.
    pub fn publish(&mut self, point: PointId, value: f64) {
        self.publish_beyond(0.0, point, value);
    }

    /// Like [`Self::publish`], but does not spend the network on a change within `deadband`.
    pub fn publish_beyond(&mut self, deadband: f32, point: PointId, value: f64) {
        let (last, value) = (self.values.computed_mut(point), value as f32);
        if self.resumed || last.is_nan() || (value - *last).abs() > deadband {
            *last = value;
            self.cycle.computed.push((point, value));
        }
    }
}
