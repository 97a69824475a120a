//! A line's blocks against its simulated process, on virtual time, with no nodes.
//!
//! It takes the very steps that a holder would, so what a program does here it does on the line.

mod revise;

use std::collections::HashMap;
use std::time::Duration;

use baton_control::batch::Entry;
use baton_control::{Aged, Readback, Sample, Section, Settings, State, Step};
use baton_model::{
    BatchUnit, Binding, BootId, Forces, GatewayId, Io, Issued, Line, LocalTime, LogPosition,
    OpenBooks, PointId, PointKind, Setting, Stamp, Writer, Writes, as_shown,
};
use baton_plant::Simulator;

/// One run. The same line and the same calls always give the same values.
pub struct Trial<'a> {
    line: &'a Line,
    parts: Vec<Part>,
    /// The last value of each point. A bad one is NaN.
    values: HashMap<PointId, f64>,
    /// Sensors that read a given value, whatever the process does.
    forced: HashMap<PointId, f64>,
    saved: HashMap<PointId, Setting>,
    books: OpenBooks,
    forces: Forces,
    cycles: u32,
    writes: u64,
    /// How often control has started from nothing, and in which cycle it last did.
    life: u64,
    born: u32,
}

/// What lies behind one gateway, and its blocks.
struct Part {
    gateway: GatewayId,
    process: Simulator,
    section: Section,
    settings: Settings,
    state: State,
    /// How often the actuators have been read back, and where a revision has just had some found.
    upsets: u32,
    found: Option<Readback>,
}

impl<'a> Trial<'a> {
    /// Before its first cycle. A gateway that has real devices is simulated too.
    pub fn new(line: &'a Line) -> Self {
        let part = |gateway: GatewayId| {
            let (section, process) =
                (Section::new(line, gateway), Simulator::new(line, gateway, gateway.0.into()));
            Part {
                gateway,
                process,
                settings: Settings::new(&section),
                state: section.blank(),
                section,
                upsets: 1,
                found: None,
            }
        };
        let (values, forced, saved) = Default::default();
        Self {
            line,
            parts: line.roster().gateway_ids().map(part).collect(),
            values,
            forced,
            saved,
            books: OpenBooks::default(),
            forces: Forces::default(),
            cycles: 0,
            writes: 0,
            life: 1,
            born: 0,
        }
    }

    /// Each section's state, as it would be sent whole.
    pub fn snapshots(&self) -> impl Iterator<Item = baton_control::Patch> {
        self.parts.iter().map(|it| it.state.since(&it.section.blank()))
    }

    /// The time of the next cycle. The first is at zero.
    pub fn time(&self) -> Duration {
        self.line.timing.cycle * self.cycles
    }

    /// A point's value if it is good, or an actuator's position.
    pub fn read(&self, what: Binding) -> Option<f64> {
        match what {
            Binding::Point(id) => {
                let initial = || {
                    (self.line.catalog.kind(id) == PointKind::Written)
                        .then(|| self.line.catalog.initial(id))
                };
                self.forced
                    .get(&id)
                    .or(self.values.get(&id))
                    .copied()
                    .or_else(initial)
                    .filter(|it| it.is_finite())
            }
            Binding::Actuator(id) => {
                let gateway = self.line.actuators[id.index()].gateway;
                let position = id.0 - self.line.gateways[gateway.index()].actuators.start;
                let part = self.parts.iter().find(|part| part.gateway == gateway)?;
                Some(as_shown(part.process.outputs()[usize::from(position)]))
            }
        }
    }

    /// The record of a unit's present or last batch, each line with its number.
    pub fn record(&self, unit: &BatchUnit) -> impl DoubleEndedIterator<Item = (u64, Entry)> {
        let lines = self.books.get(&BatchUnit::book_of(&unit.name)).map_or(&[][..], |it| it);
        lines.iter().filter_map(|it| Some((it.number, Entry::of(it)?)))
    }

    /// Writes a written point, as an operator would.
    pub fn write(&mut self, id: PointId, value: f64) {
        let marks = self.line.marks(|point| (point == id).then_some(value));
        let writer = Writer::Client(Some(Issued::after(self.stamp())));
        self.save(writer, marks.into_iter().chain([(id, value)]).collect());
    }

    /// Has a sensor read this from now on, or with `None`, what the process gives again. NaN is bad.
    pub fn force(&mut self, sensor: PointId, reading: Option<f64>) {
        self.forced.remove(&sensor);
        self.forced.extend(reading.map(|reading| (sensor, reading)));
    }

    /// Control forgets all but the written points, and the actuators go to their safe states.
    pub fn black_out(&mut self) {
        (self.life, self.born) = (self.life + 1, self.cycles);
        for Part { gateway, process, section, state, .. } in &mut self.parts {
            let stands = self.line.actuators_of(*gateway).iter().zip(process.outputs());
            process
                .write(&stands.map(|(it, &now)| it.fallback().unwrap_or(now)).collect::<Vec<_>>());
            *state = section.blank();
        }
    }

    /// Reads the sensors, runs the blocks and moves the actuators, behind each gateway in turn.
    pub fn cycle(&mut self) {
        for at in 0..self.parts.len() {
            let mut readings = Vec::new();
            self.parts[at].process.scan(&mut readings);
            self.values.extend(readings.into_iter().map(|(id, reading)| (id, as_shown(reading))));
            let step = self.step(&self.parts[at]);
            let Part { process, section, settings, state, found, .. } = &mut self.parts[at];
            (*state, *found) = (section.step(state, &step).state, None);
            process.write(&state.outputs(section.actuators()));
            let shown = section.shown(state).into_iter();
            self.values.extend(shown.map(|it| (it.point, it.value.map_or(f64::NAN, as_shown))));
            for it in section.unsaved_lines(state, None) {
                it.add_to(&mut self.books);
            }
            let replies = settings.unsaved(section, state).into_iter();
            self.save(Writer::Control, replies.map(|(id, value, _)| (id, value)).collect());
        }
        self.cycles += 1;
    }

    fn save(&mut self, writer: Writer, values: Vec<(PointId, f64)>) {
        self.writes += 1;
        self.tell(&Writes::of_entry(self.position(), writer, values));
    }

    fn position(&self) -> LogPosition {
        LogPosition { view: 0, index: self.writes }
    }

    fn tell(&mut self, writes: &Writes) {
        self.values.extend(writes.settings.iter().map(|(id, it)| (*id, it.value)));
        self.saved.extend(writes.settings.iter().copied());
        for Part { settings, section, .. } in &mut self.parts {
            settings.update(section, &self.line.catalog, writes);
        }
    }

    fn stamp(&self) -> Stamp {
        Stamp::new(BootId(self.life), LocalTime::default() + self.time())
    }

    fn step(
        &self,
        Part { gateway, process, section, settings, state, upsets, found }: &Part,
    ) -> Step {
        let read = |id| self.read(Binding::Point(id)).map(|value| value as f32);
        let tell = |(id, of): (_, GatewayId)| {
            let Part { section, state, .. } = &self.parts[of.index()];
            let value = self.read(Binding::Point(id));
            Some(Aged { value, stance: section.stance(state, id), age: Duration::ZERO })
        };
        let inputs = self.line.gateways[gateway.index()].inputs.iter();
        let safe = (0..section.actuators() as u16).filter(|_| self.life > 1).collect();
        let readback = Readback { outputs: process.outputs().to_vec(), safe, latches: None };
        Step {
            sample: Sample {
                taken: self.stamp(),
                number: (self.cycles - self.born + 1).into(),
                inputs: inputs.map(|&id| read(id).unwrap_or(f32::NAN)).collect(),
                lost: Vec::new(),
                unconfirmed: Vec::new(),
                upsets: *upsets,
                readback: (self.cycles == self.born).then_some(readback).or_else(|| found.clone()),
                is_new: self.life == 1,
            },
            sample_age: Duration::ZERO,
            epoch: Default::default(),
            downtime: Duration::ZERO,
            remote: section.remote_points().map(tell).collect(),
            offers: settings.offers(section, state),
            through: settings.through(section, state),
            books: self.books.clone(),
            is_confirmed: true,
            unsettled: Vec::new(),
            stop_keys: Vec::new(),
            forces: self.forces.clone(),
        }
    }
}
