//! A holder, its gateways and its points, reduced to what control can tell apart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_control::Program;
use baton_control::panel::Panel;
use baton_model::{GatewayId, Io, Line, Mode, PointId, PointKind};
use baton_plant::{Options, Simulator, generate};

#[derive(Clone)]
pub struct Hints(Vec<(PointId, f32)>);

pub struct Rig {
    pub line: Line,
    /// Whether what control asks to have saved is lost on the way.
    pub loses_saves: bool,
    /// How many batches control has asked to have saved.
    pub batches: usize,
    /// Which actuators of each gateway were last reported as interlocked.
    pub interlocked: Vec<Vec<u16>>,
    time_of_day: Duration,
    program: Program,
    gateways: Vec<Simulator>,
    saved: BTreeMap<PointId, f64>,
    computed: BTreeMap<PointId, f32>,
    readings: Vec<f32>,
    /// Sensors that read a given value whatever the process does.
    forced: BTreeMap<PointId, f32>,
    /// Gateways that have gone to their safe state since they were last driven.
    safe: BTreeSet<GatewayId>,
}

impl Rig {
    /// The generated line, with few monitoring sensors, after a second of control.
    pub fn new() -> Self {
        Self::edited(&[])
    }

    /// The same, with parts of its file replaced.
    pub fn edited(edits: &[(&str, &str)]) -> Self {
        let options = Options { points: 0, sensor_rate: 0, ..Options::default() };
        let text = edits.iter().fold(generate(&options), |text, (from, to)| {
            assert!(text.contains(from), "the line has no `{from}`");
            text.replace(from, to)
        });
        let line = Line::parse("line.toml", &text).unwrap();
        let simulator = |id: GatewayId| Simulator::new(&line, id, id.0.into());
        let mut rig = Self {
            loses_saves: false,
            batches: 0,
            interlocked: vec![Vec::new(); line.gateways.len()],
            time_of_day: Duration::from_secs(1_800_000_000),
            program: Program::new(&line),
            gateways: line.roster().gateway_ids().map(simulator).collect(),
            saved: BTreeMap::new(),
            computed: BTreeMap::new(),
            readings: vec![f32::NAN; line.catalog.len()],
            forced: BTreeMap::new(),
            safe: BTreeSet::new(),
            line,
        };
        rig.restart();
        rig.run(1.0);
        rig
    }

    pub fn id(&self, name: &str) -> PointId {
        self.line.catalog.find(name).unwrap_or_else(|| panic!("there is no point {name}"))
    }

    pub fn value(&self, id: PointId) -> f64 {
        match self.line.catalog.kind(id) {
            PointKind::Written => *self.saved.get(&id).unwrap_or(&self.line.catalog.initial(id)),
            PointKind::Computed => self.computed[&id].into(),
            PointKind::Measured(_) => {
                (*self.forced.get(&id).unwrap_or(&self.readings[id.index()])).into()
            }
        }
    }

    pub fn get(&self, name: &str) -> f64 {
        self.value(self.id(name))
    }

    pub fn panel(&self) -> Panel<'_, impl Fn(PointId) -> Option<f64>> {
        Panel::new(&self.line, |id| Some(self.value(id)))
    }

    /// A loop's target and actual modes, as its faceplate shows them.
    pub fn modes(&self, name: &str) -> (Mode, Mode) {
        let plate = self.panel().pid_loop(self.line.loops.iter().find(|l| l.name == name).unwrap());
        (plate.target_mode, plate.actual_mode.unwrap())
    }

    pub fn write(&mut self, id: PointId, value: f64) {
        let (min, max) = self.line.catalog.span(id);
        assert!(
            (min..=max).contains(&value),
            "{} takes no {value}",
            self.line.catalog.point(id).name
        );
        self.saved.insert(id, value);
        self.program.set(id, value);
    }

    pub fn set(&mut self, name: &str, value: f64) {
        self.write(self.id(name), value);
    }

    pub fn force(&mut self, sensor: &str, reading: f32) {
        self.forced.insert(self.id(sensor), reading);
    }

    pub fn release(&mut self, sensor: &str) {
        self.forced.remove(&self.id(sensor));
    }

    /// Every actuator's position, by id.
    pub fn outputs(&self) -> Vec<f32> {
        self.gateways.iter().flat_map(|gateway| gateway.outputs()).copied().collect()
    }

    pub fn output(&self, actuator: &str) -> f32 {
        self.outputs()[self.line.actuator_named(actuator).unwrap().index()]
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..cycles(seconds) {
            self.time_of_day += self.line.timing.cycle;
            self.program.set_time_of_day(self.time_of_day);
            self.line.roster().gateway_ids().for_each(|gateway| self.cycle(gateway));
        }
    }

    /// Lets time pass with no holder. After the hold, outputs go to their safe states.
    pub fn coast(&mut self, seconds: f64) {
        for cycle in 0..cycles(seconds) {
            for gateway in self.line.roster().gateway_ids() {
                self.scan(gateway);
                if self.line.timing.cycle * cycle == self.line.timing.hold {
                    self.go_safe(gateway);
                }
            }
        }
    }

    pub fn hints(&self) -> Hints {
        Hints(self.computed.clone().into_iter().collect())
    }

    /// Another copy takes the line, knowing every saved write and the latest computed points.
    pub fn take_over(&mut self) {
        self.take_over_with(&self.hints());
    }

    /// Every copy restarts: only the saved writes are left.
    pub fn restart(&mut self) {
        self.take_over_with(&Hints(Vec::new()));
    }

    pub fn take_over_with(&mut self, hints: &Hints) {
        self.program = Program::new(&self.line);
        self.saved.iter().for_each(|(&id, &value)| self.program.set(id, value));
        self.program.restore(&hints.0);
        self.computed.clear();
        for (id, gateway) in self.line.roster().gateway_ids().zip(&self.gateways) {
            let interlocked = &self.interlocked[id.index()];
            self.program.resume(id, gateway.outputs(), interlocked, self.safe.remove(&id));
        }
    }

    fn cycle(&mut self, gateway: GatewayId) {
        self.scan(gateway);
        let reading = |&id: &PointId| self.value(id) as f32;
        let inputs: Vec<_> =
            self.line.gateways[gateway.index()].inputs.iter().map(reading).collect();
        self.program.observe(gateway, &inputs);
        let cycle = self.program.run(gateway, self.line.timing.cycle);
        self.gateways[gateway.index()].write(&cycle.outputs);
        self.computed.extend(cycle.computed);
        self.batches += usize::from(!cycle.saves.is_empty());
        if !self.loses_saves {
            cycle.saves.into_iter().for_each(|(id, value)| self.write(id, value));
        }
        self.interlocked[gateway.index()] = cycle.interlocked;
    }

    fn scan(&mut self, gateway: GatewayId) {
        let mut changed = Vec::new();
        self.gateways[gateway.index()].scan(&mut changed);
        changed.into_iter().for_each(|(id, reading)| self.readings[id.index()] = reading);
    }

    fn go_safe(&mut self, id: GatewayId) {
        let gateway = &mut self.gateways[id.index()];
        let positions = self.line.actuators_of(id).iter().zip(gateway.outputs());
        gateway.write(&positions.map(|(a, &now)| a.safe.unwrap_or(now)).collect::<Vec<_>>());
        self.safe.insert(id);
    }
}

fn cycles(seconds: f64) -> u32 {
    (seconds * 10.0).round() as u32
}

/// The largest difference between two sets of outputs.
pub fn furthest(a: &[f32], b: &[f32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| (a - b).abs()).fold(0.0, f32::max)
}

#[track_caller]
pub fn assert_near(got: impl Into<f64>, expected: impl Into<f64>, tolerance: f64) {
    let (got, expected) = (got.into(), expected.into());
    assert!((got - expected).abs() <= tolerance, "{got} is not within {tolerance} of {expected}");
}
