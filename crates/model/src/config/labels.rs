//! The last pass: each point's description, and the names of its values.

use std::ops::Range;

use baton_logic::{Kind, Role, Scalar, Variable};
use strum::VariantNames;

use super::error::{Checked, require};
use super::file::{Name, Number, Text};
use super::names::{self, Pattern};
use super::scope::Unit;
use crate::catalog::name_after;
use crate::labels::Labels;
use crate::{
    Alarm, BatchState, BatchUnit, Command, HoldCause, Line, Loop, Mode, Motor, PointId, Program,
    States, Stop,
};

const HELD: [&str; 2] = ["free", "held"];

pub fn resolve(units: &[Unit<'_>], line: &mut Line) -> Checked<()> {
    let mut labeller = Labeller { line, all: Vec::new() };
    for unit in units {
        let table = unit.table;
        let points = table.points.iter().map(|it| (&it.name, &it.description, &it.states, it.span));
        let sensors =
            table.sensors.iter().map(|it| (&it.name, &it.description, &it.states, it.span));
        let calculations =
            table.calculations.iter().map(|it| (&it.name, &it.description, &it.states, it.span));
        for (name, Text(description), states, span) in points.chain(sensors).chain(calculations) {
            let pattern = Pattern::parse(name)?;
            let states = declared(states, span)?;
            labeller.family(&unit.tag(pattern.first()), pattern.count(), description, &states);
        }
        for recipe in &table.recipes {
            for it in &recipe.parameters {
                let tag = unit.tag(format_args!("{}.{}", recipe.name, it.name));
                labeller.family(&tag, 1, &it.description.0, &declared(&it.states, it.span)?);
            }
        }
    }
    let tables = units.iter().flat_map(|unit| &unit.table.loops);
    line.loops
        .iter()
        .zip(tables)
        .for_each(|(it, table)| labeller.pid_loop(it, &table.description.0));
    line.motors.iter().for_each(|it| labeller.motor(it));
    line.alarms.iter().for_each(|it| labeller.alarm(it));
    line.programs.iter().for_each(|it| labeller.program(it));
    line.batch_units.iter().for_each(|it| labeller.batch_unit(it));
    line.catalog.labels = Labels::new(labeller.all);
    Ok(())
}

/// One name for each whole number of the span, from its low end.
fn declared(given: &[Name], [Number(low), Number(high)]: [Number; 2]) -> Checked<States> {
    let Some(first) = given.first() else { return Ok(States::new()) };
    let (count, last) = (given.len(), low + given.len() as f64 - 1.0);
    require!(
        f64::from(low as i16) == low && last == high,
        first,
        "{count} states do not fit a span from {low} to {high}",
        "name each whole number of the span, from its low end"
    );
    for (at, name) in given.iter().enumerate() {
        let text = names::plain(name)?;
        require!(text.parse::<f64>().is_err(), name, "`{name}` reads as a number", "use a word");
        let is_repeated = given[..at].iter().any(|it| it.get_ref().eq_ignore_ascii_case(text));
        require!(!is_repeated, name, "two states are `{name}`", "rename one");
    }
    Ok((low as i32..).zip(given.iter().map(Name::to_string)).collect())
}

struct Labeller<'a> {
    line: &'a Line,
    all: Vec<(Range<u32>, &'a str, States)>,
}

impl<'a> Labeller<'a> {
    /// Revisions may have given a family several runs of ids.
    fn family(&mut self, first: &str, count: u32, description: &'a str, states: &States) {
        let mut done = 0;
        while done < count && !(description.is_empty() && states.is_empty()) {
            let id = self.line.catalog.find(&name_after(first, done));
            let ids = self.line.catalog.run_from(id.expect("the first pass declared it"));
            done += ids.len() as u32;
            self.all.push((ids, description, states.clone()));
        }
    }

    fn pid_loop(&mut self, block: &Loop, description: &'a str) {
        let it = block.points;
        let tuning = [it.integral, it.derivative, it.ramp].into_iter().flatten();
        let numbers = [it.setpoint, it.manual, it.gain, it.output, it.working_setpoint];
        self.points(numbers.into_iter().chain(tuning), description, &[]);
        self.points([it.mode, it.actual_mode], description, &Mode::NAMES);
        self.points(it.held, description, &HELD);
    }

    fn motor(&mut self, motor: &Motor) {
        let description = &self.line.actuators[motor.actuator.index()].description;
        self.points([motor.command], description, &Command::NAMES);
        self.points([motor.state], description, &Motor::STATES);
        self.points(motor.held, description, &HELD);
        let interlocks = (Motor::FIRST_INTERLOCK.into()..).zip(1..=motor.interlocks.len());
        let interlocks = interlocks.map(|(value, nth)| (value, format!("interlock_{nth}")));
        let trips = (0..).zip(Motor::TRIPS.map(String::from)).chain(interlocks);
        self.point(motor.trip, description, trips.collect());
    }

    fn alarm(&mut self, alarm: &'a Alarm) {
        // The alarm of a program has one text for raising it, and another for its end.
        let is_a_programs = self.line.programs.iter().any(|it| it.fault == alarm.when.point);
        let is_plain = !is_a_programs && !alarm.text.contains(char::is_control);
        let text = if is_plain { &alarm.text } else { "" };
        self.points([alarm.active], text, &["clear", "active", "suppressed"]);
        self.points([alarm.acknowledged], text, &["unacknowledged", "acknowledged"]);
        self.points([alarm.shelve, alarm.shelved].into_iter().chain(alarm.limit), text, &[]);
    }

    fn program(&mut self, program: &Program) {
        self.points([program.fault], "", &Stop::NAMES);
        self.variables(program.variables());
    }

    fn batch_unit(&mut self, unit: &BatchUnit) {
        let steps = unit.recipes.iter().flat_map(|it| &it.steps).map(|it| it.state);
        let states = steps.chain(unit.phases.iter().map(|it| it.state)).chain([unit.points.state]);
        self.points(states, "", BatchState::VARIANTS);
        self.points([unit.points.cause], "", &HoldCause::NAMES);
        for role in [Role::Input, Role::Output] {
            self.variables(unit.phases.iter().flat_map(|it| it.variables(role)));
        }
    }

    fn variables<'v>(&mut self, variables: impl Iterator<Item = (&'v Variable, PointId)>) {
        for (variable, id) in variables {
            match &variable.kind {
                Kind::Scalar(Scalar::Bool) => self.points([id], "", &["FALSE", "TRUE"]),
                Kind::Enumeration(members) => {
                    let states = members.0.iter().map(|(name, value)| (*value, name.clone()));
                    self.point(id, "", states.collect());
                }
                _ => {}
            }
        }
    }

    /// The names count from 0, as far as each point's span goes.
    fn points(&mut self, ids: impl IntoIterator<Item = PointId>, text: &'a str, names: &[&str]) {
        for id in ids {
            let values = 0..=self.line.catalog.span(id).1 as i32;
            self.point(id, text, values.zip(names.iter().map(|&it| it.into())).collect());
        }
    }

    fn point(&mut self, id: PointId, description: &'a str, states: States) {
        self.all.push((id.0..id.0 + 1, description, states));
    }
}
