//! Whose a word is, and what it was computed under. A word is carried only if both are as they were.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::mem::discriminant;

use baton_model::{
    ActuatorId, Alarm, Calculation, Condition, Leg, Line, Loop, Motor, PointId, PointKind, Program,
    Remote, Target,
};

use super::Reset;
use crate::alarm::AlarmBlock;

#[derive(Clone, Copy)]
pub enum Scope<'a> {
    Point(PointId),
    Actuator(ActuatorId),
    Motor(&'a Motor),
    Alarm(&'a Alarm),
    Program(&'a Program),
    /// A unit's batch, or the part of it that has this point.
    Batch(PointId),
    /// Its mode, latch and working setpoint, which no edit resets.
    Loop(&'a Loop),
    /// Without this memory a loop starts from its output, so to lose it moves nothing.
    Controller(&'a Loop),
    /// A loop's output is a percentage of what it moves. Without one, it adopts that which moves nothing.
    Output(&'a Loop),
    /// A dead time or a lag holds past inputs.
    Filter(&'a Calculation),
    Total(&'a Calculation),
    Backlog(&'a [AlarmBlock]),
    /// These four are items of a list, in the scope around them.
    Condition(&'a Condition),
    Leg(Leg),
    Order(PointId),
    Item(&'a str),
}

impl Scope<'_> {
    pub fn name(self, line: &Line, around: &str) -> String {
        let name = match self {
            Self::Point(id) | Self::Batch(id) => line.spell(&id),
            Self::Actuator(id) => line.spell(&id),
            Self::Motor(Motor { name, .. })
            | Self::Alarm(Alarm { name, .. })
            | Self::Program(Program { name, .. })
            | Self::Loop(Loop { name, .. }) => name.clone(),
            Self::Controller(it) => controller(line, it),
            Self::Output(it) => format!("{} {}", it.name, target(line, it)),
            Self::Filter(it) => {
                let delays = it.delay.map(|point| line.catalog.span(point));
                line.spell(&(it.point, &it.input, &it.curve, delays))
                    + &scales(line, it.input_points())
            }
            Self::Total(it) => line.spell(&it.point),
            Self::Backlog(all) => line.spell(&Vec::from_iter(
                all.iter().map(|it| &line.alarms[usize::from(it.number)].name),
            )),
            Self::Condition(it) => format!("{around} {}", it.text),
            Self::Leg(leg) => format!("{around} {}", line.spell(&leg)),
            Self::Item(name) => format!("{around} {name}"),
            Self::Order(point) => format!("{around} {}", line.spell(&point)),
        };
        format!("{:?} {name}", discriminant(&self))
    }

    /// What an engineer is told if a revision changes its name.
    pub fn reset(self, line: &Line) -> Option<Reset> {
        match self {
            Self::Controller(it) => Some(Reset::Controller(it.name.clone())),
            Self::Filter(it) if it.delay.or(it.lag).is_some() => {
                Some(Reset::Filter(line.spell(&it.point)))
            }
            _ => None,
        }
    }
}

/// All that could make the same memory give another output. Tuning is not among it: that comes as a write.
fn controller(line: &Line, config: &Loop) -> String {
    let Loop {
        name,
        pv,
        remote,
        direct,
        output_limits,
        rivals,
        sample,
        feedforward,
        points: _,
        target: _,
        actuator: _,
        gateway: _,
        normal_mode: _,
        tracking: _,
        latch: _,
    } = config;
    let terms = Vec::from_iter(config.tuning());
    let own = (name, pv, remote, direct, output_limits, rivals, sample, feedforward, terms);
    let spans =
        [Some(*pv), feedforward.map(|it| it.from)].map(|it| it.map(|id| line.catalog.span(id)));
    line.spell(&(own, spans, remote_range(line, config)))
        + &target(line, config)
        + &scales(line, config.inputs().collect())
}

fn target(line: &Line, config: &Loop) -> String {
    if let Target::Legs(legs) = &config.target {
        return line.spell(legs);
    }
    let below = config.target.loops().iter().map(|&at| &line.loops[at]);
    let below =
        BTreeSet::from_iter(below.map(|it| format!("{} {:?}", it.name, remote_range(line, it))));
    format!("{:?} {below:?}", discriminant(&config.target))
}

/// What the output of the loop above this one spans.
fn remote_range(line: &Line, config: &Loop) -> Option<(f64, f64)> {
    match config.remote? {
        Remote::Master { ratio: Some((_, range)), .. } => Some(range),
        Remote::Master { .. } | Remote::Outer => Some(line.catalog.span(config.points.setpoint)),
        Remote::Ratio { .. } | Remote::Point(_) => None,
    }
}

/// All that decides which numbers these points give for one state of the process, through any calculations.
fn scales(line: &Line, mut points: Vec<PointId>) -> String {
    let (mut seen, mut text) = (BTreeSet::new(), String::new());
    while let Some(point) = points.pop() {
        let scale = match line.catalog.kind(point) {
            _ if !seen.insert(point) => continue,
            PointKind::Written => continue,
            PointKind::Computed => {
                let calculation = line.calculations.iter().find(|it| it.point == point);
                points.extend(calculation.iter().flat_map(|it| it.input_points()));
                line.spell(&calculation.map(|it| {
                    let parts = (it.delay, it.lag, it.lead, it.rate_per_s, it.total.is_some());
                    (&it.input, &it.curve, parts)
                }))
            }
            PointKind::Measured(_) => format!("{:?}", line.channel_of(point)),
        };
        write!(text, " {scale}").expect("a string takes any text");
    }
    text
}
