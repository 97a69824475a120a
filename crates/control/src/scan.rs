//! One cycle for one gateway: what its blocks see, and what they decide.

use baton_model::{ActuatorId, GatewayId, PointId};

use crate::values::Values;

/// What one cycle decided for one gateway.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cycle {
    /// Each actuator's output, in percent of span, in the gateway's order.
    pub outputs: Vec<f32>,
    /// The positions in `outputs` that an interlock or a trip is forcing.
    pub interlocked: Vec<u16>,
    /// The computed points that changed.
    pub computed: Vec<(PointId, f32)>,
    /// Written points that control wants saved, as one batch. It asks again until they are set.
    pub saves: Vec<(PointId, f64)>,
}

pub struct Scan<'a> {
    pub values: &'a mut Values,
    pub gateway: GatewayId,
    pub first_actuator: u16,
    pub elapsed_s: f64,
    /// Whether the outputs were just read back. The blocks' own memory is then of another tenure,
    /// and the computed points are an earlier holder's.
    pub resumed: bool,
    /// Whether they were read back from the safe state.
    pub after_safe_state: bool,
    /// The [`Cycle::interlocked`] that came back with them. Empty unless they were just read back.
    pub found_interlocked: Vec<u16>,
    pub cycle: Cycle,
}

impl Scan<'_> {
    /// Where an actuator of this gateway stands.
    pub fn output(&self, actuator: ActuatorId) -> f64 {
        self.cycle.outputs[usize::from(actuator.0 - self.first_actuator)].into()
    }

    /// Tells the gateway that this output is forced. It remembers that for the next holder.
    pub fn interlock(&mut self, actuator: ActuatorId) {
        self.cycle.interlocked.push(actuator.0 - self.first_actuator);
    }

    /// Whether we have just resumed, and the last holder left this output forced.
    pub fn was_left_interlocked(&self, actuator: ActuatorId) -> bool {
        self.found_interlocked.contains(&(actuator.0 - self.first_actuator))
    }

    pub fn drive(&mut self, actuator: ActuatorId, percent: f64) {
        assert!(percent.is_finite(), "an output must be a number");
        let position = usize::from(actuator.0 - self.first_actuator);
        self.cycle.outputs[position] = percent.clamp(0.0, 100.0) as f32;
    }

    /// What the last holder computed, unless the safe state has since undone its work.
    pub fn hint(&self, point: PointId) -> Option<f64> {
        self.values.get(point).filter(|_| !self.after_safe_state)
    }

    /// Gives a computed point its value.
    pub fn publish(&mut self, point: PointId, value: f64) {
        self.publish_beyond(0.0, point, value);
    }

    /// Like [`Self::publish`], but does not spend the network on a change within `deadband`.
    pub fn publish_beyond(&mut self, deadband: f64, point: PointId, value: f64) {
        let (last, value) = (self.values.computed_mut(point), value as f32);
        if self.resumed || last.is_nan() || f64::from(value - *last).abs() > deadband {
            *last = value;
            self.cycle.computed.push((point, value));
        }
    }

    /// Changes a written point: for control at once, and for everyone else once it is saved.
    pub fn save(&mut self, point: PointId, value: f64) {
        self.values.propose(self.gateway, point, value);
    }
}
