//! The one interface between a gateway and its devices.

use serde::{Deserialize, Serialize};

use crate::{Deadline, GatewayId, Line, PointId};

/// A gateway's sensors and actuators: the simulated plant, or real I/O.
///
/// The gateway calls these on the thread that accepts commands, so none of them may block. The
/// defaults suit devices that are always in reach, and have moved by the time `write` returns.
/// An actuator's *position* is its place in the gateway's order.
pub trait Io {
    /// Takes the readings of a new cycle, and appends those that changed since the last scan.
    /// The first scan appends them all. A reading of bad quality is NaN.
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>);

    /// Changes to another revision's sensors and actuators. The next scan gives each of its inputs
    /// and each new sensor. An actuator that is gone still gets a retreat that was ordered before.
    fn revise(&mut self, line: &Line, gateway: GatewayId) -> std::io::Result<()>;

    /// Where the actuators stand, in percent of span, by position.
    fn outputs(&self) -> &[f32];

    /// Moves the actuators for the holder, as far as the permit allows.
    fn write(&mut self, outputs: &[f32]);

    /// Says by when the holder's writes must have left. `None` withdraws those that have not.
    fn permit(&mut self, _until: Option<Deadline>) {}

    /// Moves some actuators on the gateway's own account, which takes no permit: to their safe
    /// state, or back from an action.
    fn retreat(&mut self, moves: &[(usize, f32)]) {
        let mut outputs = self.outputs().to_vec();
        moves.iter().for_each(|&(position, value)| outputs[position] = value);
        self.write(&outputs);
    }

    /// Whether this is the last value that the device has acknowledged for the actuator at `position`.
    fn has_delivered(&self, _position: usize, _value: f32) -> bool {
        true
    }

    /// Whether nothing more of the holder's writes can be sent to a device.
    fn is_settled(&self) -> bool {
        true
    }

    /// How many devices are out of reach now, and not as of the last scan.
    fn unreached(&self) -> usize {
        0
    }

    /// The devices that the last scan found out of reach, or newly in reach.
    fn take_findings(&mut self) -> Vec<Finding> {
        Vec::new()
    }

    /// The devices that were amiss at the last scan, by name, for operators to see.
    fn faults(&self) -> Vec<(String, DeviceFault)> {
        Vec::new()
    }
}

/// What is amiss with a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceFault {
    /// It does not answer, or never has.
    Silent,
    /// It refuses to take an output, or the heartbeat.
    RefusesWrites,
    /// It refuses to give an input.
    RefusesReads,
}

/// News of one device's actuators.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// Those at these positions are out of reach, or their device refuses to move them.
    Lost(Vec<usize>),
    /// They are in reach, and this is where they stand.
    Found(Vec<(usize, f32)>),
}
