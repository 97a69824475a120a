//! Runs one cycle of the old blocks and one of the new from the line's present values, and compares them.
//!
//! Only points can be read from outside, and they do not show timers or integrators. So the old blocks are first
//! started from where the actuators stand. That state is carried over as a gateway would carry it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::{
    Aged, Carry, MotorState, ROUNDING, Readback, Sample, Section, Settings, State, Step,
};
use baton_model::{
    Actuator, BootId, Epoch, GatewayId, Line, LocalTime, PointId, PointKind, Rank, Setting, Stamp,
    Target, Update,
};
use serde::Serialize;

use super::Live;
use super::settings::value_under;

/// An output that the revision would move. Positions are in percent of span.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Move {
    /// The actuator.
    pub actuator: String,
    /// Where the running revision puts it, unless it is new.
    pub from: Option<f32>,
    /// Where the new one would.
    pub to: f32,
}

/// Where actuators stand, by name.
type Outputs<'a> = BTreeMap<&'a str, f32>;

/// `new` must have the ids that follow from `old`.
pub fn moves(old: &Line, new: &Line, live: &Live) -> Vec<Move> {
    let standing = standing(old, live);
    let mut moves = Vec::new();
    for gateway in new.sections() {
        let shadow = |line| Shadow {
            line,
            gateway,
            section: Section::new(line, gateway),
            live,
            standing: &standing,
        };
        let (after, mut before) = (shadow(new), Outputs::new());
        let mut state = after.section.blank();
        if old.sections().any(|it| it == gateway) {
            let running = shadow(old);
            let present = running.step(&running.section.blank(), 1);
            before = running.outputs(&running.step(&present, 2));
            state = Carry::between(old, new, gateway).apply(&present);
        }
        let placed = after.outputs(&after.step(&state, 2));
        for actuator in new.actuators_of(gateway) {
            let (from, to) = (before.get(&*actuator.name).copied(), placed[&*actuator.name]);
            if (to - from.unwrap_or(actuator.rest)).abs() > ROUNDING {
                moves.push(Move { actuator: actuator.name.clone(), from, to });
            }
        }
    }
    moves
}

/// The points that a line's cycle depends on, or that show where its actuators stand.
pub fn points_used(line: &Line) -> impl Iterator<Item = &str> {
    let mut ids: Vec<_> = line.loops.iter().map(|block| block.points.output).collect();
    ids.extend(line.motors.iter().map(|block| block.state));
    for gateway in line.sections() {
        let section = Section::new(line, gateway);
        ids.extend(&line.gateways[gateway.index()].inputs);
        ids.extend(section.written_points().chain(section.remote_points().map(|(id, _)| id)));
    }
    ids.into_iter().map(|id| line.catalog.point(id).name)
}

pub fn unmeasured(old: &Line, new: &Line) -> Vec<String> {
    let inputs = new.gateways.iter().flat_map(|gateway| &gateway.inputs);
    let names = inputs.map(|&id| new.catalog.point(id).name);
    names.filter(|name| old.catalog.find(name).is_none()).map(String::from).collect()
}

/// An actuator that no loop or motor drives is placed anew in every cycle, or never.
fn standing<'a>(line: &'a Line, live: &Live) -> Outputs<'a> {
    let read = |point| Some(live.get(line.catalog.point(point).name)?.number);
    let mut outputs: Vec<_> = line.actuators.iter().map(|actuator| actuator.rest).collect();
    for block in &line.loops {
        if let (Target::Legs(legs), Some(output)) = (&block.target, read(block.points.output)) {
            legs.iter().for_each(|leg| outputs[leg.actuator.index()] = leg.position(output) as f32);
        }
    }
    for block in &line.motors {
        let state = read(block.state).and_then(MotorState::of);
        let is_on = matches!(state, Some(MotorState::Running | MotorState::Starting));
        outputs[block.actuator.index()] = if is_on { 100.0 } else { 0.0 };
    }
    line.actuators.iter().map(|actuator| &*actuator.name).zip(outputs).collect()
}

/// One gateway's blocks, fed with the line's values.
struct Shadow<'a> {
    line: &'a Line,
    gateway: GatewayId,
    section: Section,
    live: &'a Live,
    standing: &'a Outputs<'a>,
}

impl<'a> Shadow<'a> {
    fn step(&self, state: &State, number: u64) -> State {
        let fresh =
            |(id, _)| Some(Aged { value: self.read(id).map(|it| it as f32), age: Duration::ZERO });
        let step = Step {
            sample: self.sample(number),
            sample_age: Duration::ZERO,
            downtime: Duration::ZERO,
            remote: self.section.remote_points().map(fresh).collect(),
            offers: self.settings().offers(&self.section, state, true),
            records: Vec::new(),
            is_confirmed: true,
            epoch: Epoch::NONE,
        };
        self.section.step(state, &step).state
    }

    fn outputs(&self, state: &State) -> Outputs<'a> {
        let names = self.line.actuators_of(self.gateway).iter().map(|it| &*it.name);
        names.zip(state.outputs(self.section.actuators())).collect()
    }

    fn sample(&self, number: u64) -> Sample {
        let inputs = self.line.gateways[self.gateway.index()].inputs.iter();
        let stands = |it: &Actuator| self.standing.get(&*it.name).copied().unwrap_or(it.rest);
        let outputs = self.line.actuators_of(self.gateway).iter().map(stands).collect();
        Sample {
            taken: Stamp::new(BootId(1), LocalTime::default()),
            number,
            inputs: inputs
                .map(|&id| self.read(id).map_or(f32::NAN, |value| value as f32))
                .collect(),
            lost: Vec::new(),
            upsets: 1,
            readback: Some(Readback { outputs, safe: Vec::new() }),
            is_new: true,
        }
    }

    fn settings(&self) -> Settings {
        let (mut settings, catalog) = (Settings::new(&self.section), &self.line.catalog);
        for id in self.section.written_points() {
            if let Some(saved) = self.live.get(catalog.point(id).name).filter(|it| it.is_saved) {
                let setting =
                    Setting { rank: Rank::new(1, 0), value: saved.number, ..Setting::default() };
                settings.update(&self.section, catalog, Update::Value(id, setting));
            }
        }
        settings
    }

    fn read(&self, id: PointId) -> Option<f64> {
        match self.line.catalog.point(id) {
            point if point.kind == PointKind::Written => Some(value_under(&point, self.live)),
            point => self.live.get(point.name).map(|value| value.number),
        }
    }
}
