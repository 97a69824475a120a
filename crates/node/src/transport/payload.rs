//! What travels on the point plane's socket.

use std::time::Duration;

use baton_lease::Rejection;
use baton_model::{Actuator, ActuatorKey, DeviceFault, fingerprint};
use baton_wire::{Dropped, Editions};
use serde::{Deserialize, Serialize};
use strum::EnumCount;

use super::{Acknowledgement, RecordsMessage, Silences};

#[derive(Serialize, Deserialize)]
pub enum Payload {
    Points(baton_points::Message),
    Telemetry(Box<Telemetry>),
    Records(RecordsMessage),
    Acknowledgements(Vec<Acknowledgement>),
}

/// What a gateway says of itself. It serves no HTTP, so the copies publish this for it.
///
/// Every count is since the gateway's process started, so a lost payload loses nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Telemetry {
    pub keys: Editions,
    /// From one accepted command to the next.
    pub gaps: Buckets,
    /// From a scan to the acceptance of its command.
    pub lateness: Buckets,
    pub rejections: [u64; Rejection::COUNT],
    pub safe_states: u64,
    /// How often control has begun again here without its memory.
    pub approximate_starts: u64,
    pub dropped: [u64; Dropped::COUNT],
    /// On either plane.
    pub silences: Silences,
    /// Its own file decides these two, and a copy's may say otherwise.
    pub is_simulated: bool,
    pub faulty_devices: Vec<(String, DeviceFault)>,
    pub positions: Positions,
}

/// Where a gateway's actuators stand.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Positions {
    /// A digest of which actuators these are, which a revision may change.
    keys: u32,
    /// In hundredths of a percent, which take two bytes. More than 100% stands for a device that is out of reach.
    each: Vec<u16>,
}

impl Positions {
    const WHOLE: u16 = 10_000;

    pub fn new(actuators: &[Actuator], outputs: &[f32], lost: &[u16]) -> Self {
        let position = |(output, at): (&f32, u16)| match lost.contains(&at) || output.is_nan() {
            true => Self::WHOLE + 1,
            false => ((output * 100.0).round() as u16).min(Self::WHOLE),
        };
        Self {
            keys: Self::digest(actuators),
            each: outputs.iter().zip(0..).map(position).collect(),
        }
    }

    /// Each one's, in percent. There are none if these are of other actuators.
    pub fn of(&self, actuators: &[Actuator]) -> impl Iterator<Item = (ActuatorKey, Option<f64>)> {
        let each = if self.keys == Self::digest(actuators) { &self.each[..] } else { &[] };
        let percent = |&it: &u16| (it <= Self::WHOLE).then(|| f64::from(it) / 100.0);
        actuators.iter().map(|actuator| actuator.key).zip(each.iter().map(percent))
    }

    fn digest(actuators: &[Actuator]) -> u32 {
        fingerprint(&Vec::from_iter(actuators.iter().map(|actuator| actuator.key))) as u32
    }
}

/// A histogram.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Buckets {
    /// The last is for whatever is above every bound.
    pub counts: [u64; Buckets::BOUNDS_MS.len() + 1],
    pub sum: Duration,
}

impl Buckets {
    pub const BOUNDS_MS: [u64; 11] = [1, 2, 5, 10, 25, 50, 110, 150, 500, 1000, 2000];

    pub fn observe(&mut self, span: Duration) {
        self.counts[Self::BOUNDS_MS.partition_point(|&ms| Duration::from_millis(ms) < span)] += 1;
        self.sum += span;
    }
}
