//! What an operator sees: faceplates and the alarm list, worked out from point values.
//!
//! Nothing here needs the holder, so any copy can answer. A [`Panel`] takes `read`, which gives
//! a point's value or `None`. A written point that has none counts as having its initial value.
//! To act, write the points that a view names; `docs/control.md` lists what each write does.

use std::borrow::Cow;
use std::cell::Cell;
use std::cmp::Reverse;

use baton_model::{
    Alarm, Command, Condition, Line, Loop, Mode, Motor, PointId, PointKind, Priority, Program,
    Stop, Target, as_shown,
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{AlarmState, MotorState, Trip};

/// Where a panel reads. A function that gives values is one, and has no doubt of them.
pub trait Source {
    /// A point's value, if it has one.
    fn value(&self, id: PointId) -> Option<f64>;

    /// The name of its quality.
    fn quality(&self, id: PointId) -> &'static str {
        self.value(id).map_or("bad", |_| "good")
    }

    /// Whether this condition of the block with this tag is bypassed.
    fn is_bypassed(&self, _block: &str, _condition: &Condition) -> bool {
        false
    }
}

impl<F: Fn(PointId) -> Option<f64>> Source for F {
    fn value(&self, id: PointId) -> Option<f64> {
        self(id)
    }
}

/// A line, and a way to read its points.
pub struct Panel<'a, R> {
    line: &'a Line,
    read: R,
}

/// One point on a faceplate.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Field<'a> {
    /// Its id, for looking up quality and age.
    #[serde(skip)]
    pub id: PointId,
    /// Its tag, for writing or watching it.
    pub point: &'a str,
    /// Its engineering unit.
    pub unit: &'a str,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
    /// Its value, if it has one.
    pub value: Option<f64>,
    /// How far that can be trusted, as in a read.
    pub quality: &'static str,
}

/// A loop's faceplate.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct LoopPlate<'a> {
    /// The loop's tag.
    pub name: &'a str,
    /// The measurement.
    pub pv: Field<'a>,
    /// The setpoint that an operator writes. It applies in automatic.
    pub setpoint: Field<'a>,
    /// The setpoint in force: on a ramp, from an outer loop or from a ratio.
    pub working_setpoint: Field<'a>,
    /// The output.
    pub output: Field<'a>,
    /// Write this to move the output while the actual mode is manual.
    pub manual: Field<'a>,
    /// Write a [`Mode::value`] here, up to its `max`, to ask for that mode.
    pub mode: Field<'a>,
    /// The mode that was asked for.
    #[schema(value_type = String)]
    pub target_mode: Mode,
    /// The mode that it is in. It is abnormal for this to differ from the target.
    #[schema(value_type = Option<String>)]
    pub actual_mode: Option<Mode>,
    /// Its gain, and whichever it has of integral time, derivative time, ramp, feedforward and ratio.
    pub tuning: Vec<Field<'a>>,
    /// The tags of what its output moves: actuators, or other loops.
    pub drives: Vec<&'a str>,
}

/// The faceplate of a motor or an on/off valve.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct MotorPlate<'a> {
    /// Its tag.
    pub name: &'a str,
    /// Write a [`Command::value`] here, up to its `max`.
    pub command: Field<'a>,
    /// The command in force.
    #[schema(value_type = String)]
    pub commanded: Command,
    /// What it is doing.
    pub state: Option<MotorState>,
    /// Write 0 here to reset it.
    pub trip: Field<'a>,
    /// The first cause of its trip, in words.
    #[schema(value_type = Option<String>)]
    pub first_out: Option<Cow<'a, str>>,
    /// The interlocks that hold and the permissives that do not, or whose points are bad or stale.
    pub blocked_by: Vec<&'a str>,
    /// Whether that list rests on a stale point. Control may know better than this copy.
    pub blocked_by_is_stale: bool,
    /// Those that are bypassed, and so block nothing.
    pub bypassed: Vec<&'a str>,
    /// Every one of its interlocks, whether or not it holds.
    pub interlocks: Vec<InterlockRow<'a>>,
}

/// One interlock on a faceplate.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct InterlockRow<'a> {
    /// Its condition, as in the line's file.
    pub condition: &'a str,
    /// What that means, if the file says.
    pub text: Option<&'a str>,
    /// For how many seconds it must hold before it trips the motor.
    pub delay_s: f64,
    /// `clear`, `holds`, `bypassed`, or `unknown` while a point that it reads is bad or stale.
    pub state: &'static str,
}

/// A row of the alarm list.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct AlarmRow<'a> {
    /// The alarm's tag.
    pub name: &'a str,
    /// What it tells the operator.
    #[schema(value_type = String)]
    pub text: Cow<'a, str>,
    /// How urgent it is.
    #[schema(value_type = String)]
    pub priority: Priority,
    /// Its state.
    pub state: AlarmState,
    /// What raises it, as written in the line's file, but with the limit that it has now.
    #[schema(value_type = String)]
    pub condition: Cow<'a, str>,
    /// Write this to move that limit.
    pub limit: Option<Field<'a>>,
    /// The point that it watches.
    pub watched: Field<'a>,
    /// Write 1 here to acknowledge it.
    pub acknowledge: Field<'a>,
    /// Write a number of hours here to shelve it, or 0 to bring it back.
    pub shelve: Field<'a>,
    /// How many hours of its shelf are left.
    pub shelf_left_h: f64,
}

impl<'a, R: Source> Panel<'a, R> {
    /// A panel that reads points as they are needed.
    pub fn new(line: &'a Line, read: R) -> Self {
        Self { line, read }
    }

    /// The faceplate of one of [`Line::loops`].
    pub fn pid_loop(&self, block: &'a Loop) -> LoopPlate<'a> {
        let (line, points) = (self.line, block.points);
        let drives = match &block.target {
            Target::Legs(legs) => {
                legs.iter().map(|leg| &*line.actuators[leg.actuator.index()].name).collect()
            }
            target => target.loops().iter().map(|&at| &*line.loops[at].name).collect(),
        };
        LoopPlate {
            name: &block.name,
            pv: self.field(block.pv),
            setpoint: self.field(points.setpoint),
            working_setpoint: self.field(points.working_setpoint),
            output: self.field(points.output),
            manual: self.field(points.manual),
            mode: self.field(points.mode),
            target_mode: Mode::of(self.setting(points.mode)),
            actual_mode: self.value(points.actual_mode).map(Mode::of),
            tuning: block
                .settings()
                .filter(|&id| id != points.setpoint)
                .map(|id| self.field(id))
                .collect(),
            drives,
        }
    }

    /// The faceplate of one of [`Line::motors`].
    pub fn motor(&self, motor: &'a Motor) -> MotorPlate<'a> {
        let interlocks = motor.interlocks.iter().map(|condition| (condition, true));
        let permissives = motor.permissives.iter().map(|condition| (condition, false));
        let (bypassed, heeded): (Vec<_>, Vec<_>) =
            interlocks.chain(permissives).partition(|it| self.read.is_bypassed(&motor.name, it.0));
        let is_stale = Cell::new(false);
        // Control goes on with the last written value, but not with the last reading.
        let current = |id| {
            let is_old = self.read.quality(id) == "stale";
            is_stale.set(is_stale.get() || is_old);
            if !is_old || self.line.catalog.kind(id) == PointKind::Written {
                self.value(id)
            } else {
                None
            }
        };
        let obstacles = heeded.into_iter().filter(|(condition, adverse)| {
            condition.value(current).is_none_or(|it| condition.holds(it) == *adverse)
        });
        let row = |condition: &'a Condition| InterlockRow {
            condition: &condition.text,
            text: condition.meaning.as_deref(),
            delay_s: condition.delay.as_secs_f64(),
            state: if self.read.is_bypassed(&motor.name, condition) {
                "bypassed"
            } else {
                match condition.value(current) {
                    Some(value) if condition.holds(value) => "holds",
                    Some(_) => "clear",
                    None => "unknown",
                }
            },
        };
        MotorPlate {
            name: &motor.name,
            interlocks: motor.interlocks.iter().map(row).collect(),
            command: self.field(motor.command),
            commanded: Command::of(self.setting(motor.command)),
            state: self.value(motor.state).and_then(MotorState::of),
            trip: self.field(motor.trip),
            first_out: Trip::of(self.setting(motor.trip)).map(|trip| in_words(motor, trip)),
            blocked_by: obstacles.map(|(condition, _)| &*condition.text).collect(),
            blocked_by_is_stale: is_stale.get(),
            bypassed: bypassed.into_iter().map(|(condition, _)| &*condition.text).collect(),
        }
    }

    /// The row of one of [`Line::alarms`], whatever its state.
    pub fn alarm(&self, alarm: &'a Alarm) -> AlarmRow<'a> {
        AlarmRow {
            name: &alarm.name,
            text: self.text(alarm, self.value(alarm.when.point)),
            priority: alarm.priority,
            state: self.state(alarm),
            condition: self.condition(alarm),
            limit: alarm.limit.map(|id| self.field(id)),
            watched: self.field(alarm.when.point),
            acknowledge: self.field(alarm.acknowledged),
            shelve: self.field(alarm.shelve),
            shelf_left_h: (self.setting(alarm.shelve) - self.setting(alarm.shelved)).max(0.0),
        }
    }

    /// Every alarm that is not normal: by state, and then the most urgent first.
    pub fn alarms(&self) -> Vec<AlarmRow<'a>> {
        let abnormal =
            self.line.alarms.iter().filter(|alarm| self.state(alarm) != AlarmState::Normal);
        let mut rows: Vec<_> = abnormal.map(|alarm| self.alarm(alarm)).collect();
        rows.sort_by_key(|row| (row.state, Reverse(row.priority)));
        rows
    }

    /// The state of one of [`Line::alarms`].
    pub fn state(&self, alarm: &Alarm) -> AlarmState {
        AlarmState::of(alarm, |id| self.setting(id))
    }

    /// Why one of [`Line::programs`] is not running, if it is not.
    pub fn stop(&self, program: &Program) -> Option<Stop> {
        Stop::of(self.setting(program.fault))
    }

    /// An alarm that watches a program says why that has stopped, and at which line.
    fn text(&self, alarm: &'a Alarm, watched: Option<f64>) -> Cow<'a, str> {
        let program = self.line.programs.iter().find(|it| it.fault == alarm.when.point);
        let why = program.zip(watched).and_then(|(program, code)| program.explain(code));
        why.map_or(Cow::Borrowed(&alarm.text), Cow::Owned)
    }

    fn condition(&self, Alarm { when, limit, .. }: &'a Alarm) -> Cow<'a, str> {
        match limit.map(|id| self.setting(id)).zip(when.text.rfind(['<', '>', '='])) {
            Some((limit, sign)) if limit != when.limit => {
                format!("{} {limit}", &when.text[..=sign]).into()
            }
            _ => Cow::Borrowed(&when.text),
        }
    }

    fn field(&self, id: PointId) -> Field<'a> {
        let baton_model::Point { name, unit, min, max, .. } = self.line.catalog.point(id);
        Field {
            id,
            point: name,
            unit,
            min,
            max,
            value: self.value(id),
            quality: self.read.quality(id),
        }
    }

    fn value(&self, id: PointId) -> Option<f64> {
        match self.line.catalog.kind(id) {
            PointKind::Written => Some(self.setting(id)),
            _ => {
                self.read.value(id).map(|value| as_shown(value as f32)).filter(|it| it.is_finite())
            }
        }
    }

    fn setting(&self, id: PointId) -> f64 {
        self.read.value(id).unwrap_or_else(|| self.line.catalog.initial(id))
    }
}

pub(crate) fn in_words(motor: &Motor, trip: Trip) -> Cow<'_, str> {
    let interlock = trip.interlock().and_then(|at| motor.interlocks.get(at));
    let words = match (trip, interlock) {
        (Trip::BadReading(_), Some(interlock)) => {
            return format!("a bad reading in the interlock {}", interlock.in_words()).into();
        }
        (_, Some(interlock)) => return interlock.in_words(),
        (Trip::SafeState, _) => "stopped by the safe state",
        (Trip::FoundStopped, _) => "found stopped when its device came back",
        (Trip::NotRunning, _) => "not confirmed running",
        (Trip::NotStopped, _) => "not confirmed stopped",
        (Trip::FormerInterlock, _) => "an interlock that a revision has changed or removed",
        (Trip::Interlock(_) | Trip::BadReading(_) | Trip::LockedOut, None) => "locked out by hand",
    };
    words.into()
}
