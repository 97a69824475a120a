//! The description of a simulated process. Each part lies wholly behind one gateway.

use crate::{ActuatorId, PointId};

/// What stands in for a line's devices.
#[derive(Clone, Debug, Default)]
pub struct Simulation {
    /// How many sensor readings change each second, over the whole line.
    pub sensor_rate: u32,
    /// The sensors that respond to something. All others wander about a value of their own.
    pub responses: Vec<Response>,
    /// The exothermic reactors.
    pub reactors: Vec<Reactor>,
    /// Actuators that multiply their gateway's sensor rate: by 1 at 0% and by 10 at 100%.
    pub bursts: Vec<ActuatorId>,
}

/// How one sensor's true value moves.
#[derive(Clone, Debug)]
pub struct Response {
    /// The sensor.
    pub sensor: PointId,
    /// Its value at the start, with every actuator at rest.
    pub start: f64,
    /// The time constant with which it settles, in seconds.
    pub lag_s: f64,
    /// For a level, which never settles: how far it rises each second with everything at rest.
    pub fill_rate: Option<f64>,
    /// How far it settles (or how much faster it fills) for each unit that an influence has moved
    /// since the start.
    pub gains: Vec<(Influence, f64)>,
    /// The largest error of a reading, in percent of span.
    pub noise_percent: f64,
}

/// Something that a simulated sensor responds to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Influence {
    /// An actuator's position, in percent.
    Actuator(ActuatorId),
    /// Another simulated sensor's true value.
    Sensor(PointId),
}

/// A jacketed, stirred reactor. It takes over two of the sensors that have a [`Response`].
#[derive(Clone, Copy, Debug)]
pub struct Reactor {
    /// The contents' temperature, in degrees Celsius.
    pub temperature: PointId,
    /// The unreacted monomer, in moles a litre.
    pub concentration: PointId,
    /// The sensor whose true value is the jacket's temperature, in degrees Celsius.
    pub jacket: PointId,
}
