//! The one interface between a gateway and its devices.

use crate::PointId;

/// A gateway's sensors and actuators: the simulated plant, or real I/O.
///
/// The gateway calls these on the thread that accepts commands, so none of them may block.
pub trait Io {
    /// Takes the readings of a new cycle, and appends those that changed since the last scan.
    /// The first scan appends them all. A reading of bad quality is NaN.
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>);

    /// Where the actuators stand, in percent of span, in the gateway's order.
    fn outputs(&self) -> &[f32];

    /// Moves the actuators.
    fn write(&mut self, outputs: &[f32]);

    /// Whether nothing that was written can still reach a device. A fence is answered only then.
    fn is_settled(&self) -> bool {
        true
    }
}
