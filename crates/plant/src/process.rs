//! The part of the process that responds to one gateway's actuators.

use baton_model::{GatewayId, Influence, Line, PointId, Renumbering, Response};
use fastrand::Rng;

use crate::reactor::Contents;

const ZERO_CELSIUS_KELVIN: f64 = 273.15;
/// How often a steady sensor's reading changes all the same, as a share of scans.
const FLICKER: f64 = 0.2;

#[derive(Debug)]
pub struct Process {
    step_s: f64,
    /// In the order of their sensors' ids.
    variables: Vec<Variable>,
    reactors: Vec<Reactor>,
}

/// The true value behind one sensor.
#[derive(Debug)]
struct Variable {
    sensor: PointId,
    span: (f64, f64),
    start: f64,
    motion: Motion,
    terms: Vec<Term>,
    noise: f64,
    value: f64,
    /// The true value when the sensor was last read.
    read_at: f64,
}

#[derive(Debug)]
enum Motion {
    /// Each step closes this share of the distance to where it would settle.
    Settle(f64),
    /// It rises by this much a second with everything at rest.
    Fill(f64),
}

#[derive(Debug)]
struct Term {
    source: Source,
    start: f64,
    gain: f64,
}

#[derive(Clone, Copy, Debug)]
enum Source {
    Output(usize),
    Variable(usize),
}

/// A reactor's contents, and the positions of its variables.
#[derive(Debug)]
struct Reactor {
    contents: Contents,
    temperature: usize,
    concentration: usize,
    jacket: usize,
}

impl Process {
    pub fn new(line: &Line, gateway: GatewayId) -> Self {
        let config = &line.gateways[gateway.index()];
        let ours = |id: PointId| config.sensors.contains(&id.0);
        let mut responses: Vec<_> =
            line.simulation.responses.iter().filter(|r| ours(r.sensor)).collect();
        responses.sort_by_key(|response| response.sensor);
        let position = |id| responses.partition_point(|response| response.sensor < id);
        let term = |&(influence, gain): &(Influence, f64)| match influence {
            Influence::Actuator(id) => {
                let source = Source::Output((id.0 - config.actuators.start).into());
                Term { source, start: line.actuators[id.index()].rest.into(), gain }
            }
            Influence::Sensor(id) => {
                let at = position(id);
                Term { source: Source::Variable(at), start: responses[at].start, gain }
            }
        };
        let reactors = line.simulation.reactors.iter().filter(|r| ours(r.temperature)).map(|r| {
            let [temperature, concentration, jacket] =
                [r.temperature, r.concentration, r.jacket].map(position);
            let kelvin = responses[temperature].start + ZERO_CELSIUS_KELVIN;
            let contents = Contents { mol_per_l: responses[concentration].start, kelvin };
            Reactor { contents, temperature, concentration, jacket }
        });
        let variable = |r: &&Response| Variable::new(line, r, r.gains.iter().map(term).collect());
        Self {
            step_s: line.timing.cycle.as_secs_f64(),
            variables: responses.iter().map(variable).collect(),
            reactors: reactors.collect(),
        }
    }

    /// Whether this sensor is one of the process's.
    pub fn has(&self, sensor: PointId) -> bool {
        self.variables.binary_search_by_key(&sensor, |variable| variable.sensor).is_ok()
    }

    /// Takes the values of an earlier revision's process, whose ids `back` leads to.
    pub fn go_on_from(&mut self, old: &Self, back: &Renumbering) {
        for variable in &mut self.variables {
            let find = |was| old.variables.binary_search_by_key(&was, |it| it.sensor).ok();
            if let Some(at) = back.point(variable.sensor).and_then(find) {
                variable.value = old.variables[at].value;
            }
        }
        for Reactor { contents, temperature, concentration, .. } in &mut self.reactors {
            let kelvin = self.variables[*temperature].value + ZERO_CELSIUS_KELVIN;
            *contents = Contents { mol_per_l: self.variables[*concentration].value, kelvin };
        }
    }

    /// Lets one cycle pass with the actuators at `outputs`.
    pub fn step(&mut self, outputs: &[f32]) {
        for at in 0..self.variables.len() {
            let now = |source| match source {
                Source::Output(position) => f64::from(outputs[position]),
                Source::Variable(position) => self.variables[position].value,
            };
            let terms = self.variables[at].terms.iter();
            let push = terms.map(|term| term.gain * (now(term.source) - term.start)).sum();
            self.variables[at].step(push, self.step_s);
        }
        for Reactor { contents, temperature, concentration, jacket } in &mut self.reactors {
            contents.step(self.variables[*jacket].value + ZERO_CELSIUS_KELVIN, self.step_s);
            self.variables[*temperature].value = contents.kelvin - ZERO_CELSIUS_KELVIN;
            self.variables[*concentration].value = contents.mol_per_l;
        }
    }

    /// Appends a reading of each sensor that has moved by more than its noise, and of some others.
    pub fn read(&mut self, all: bool, random: &mut Rng, changed: &mut Vec<(PointId, f32)>) {
        for variable in &mut self.variables {
            let Variable { sensor, span: (min, max), noise, value, read_at, .. } = *variable;
            if all || (value - read_at).abs() > noise || (noise > 0.0 && random.f64() < FLICKER) {
                variable.read_at = value;
                let reading = value + noise * (random.f64() - random.f64());
                changed.push((sensor, reading.clamp(min, max) as f32));
            }
        }
    }
}

impl Variable {
    fn new(line: &Line, response: &Response, terms: Vec<Term>) -> Self {
        let &Response { sensor, start, lag_s, fill_rate, noise_percent, .. } = response;
        let span = line.catalog.span(sensor);
        let share = 1.0 - (-line.timing.cycle.as_secs_f64() / lag_s).exp();
        let motion = fill_rate.map_or(Motion::Settle(share), Motion::Fill);
        let noise = (span.1 - span.0) * noise_percent / 100.0;
        Self { sensor, span, start, motion, terms, noise, value: start, read_at: start }
    }

    /// A flow cannot be less than none, nor a tank more than full: the span bounds the truth too.
    fn step(&mut self, push: f64, seconds: f64) {
        let change = match self.motion {
            Motion::Settle(share) => share * (self.start + push - self.value),
            Motion::Fill(rate) => (rate + push) * seconds,
        };
        self.value = (self.value + change).clamp(self.span.0, self.span.1);
    }
}
