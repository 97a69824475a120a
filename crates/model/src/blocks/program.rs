//! Programs in Structured Text, and what they are connected to.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use baton_logic::{Cause, Fault, Kind, Role, Scalar, Variable};
use serde::Serialize;

use crate::{ActuatorId, Actuators, Catalog, GatewayId, Line, Phase, PointId, PointKind, as_shown};

/// The text of each file that a line's programs name, by its path from the line's file.
pub type Sources = BTreeMap<String, String>;

/// One unit's instance of a program. It runs once in each scan.
#[derive(Clone, Debug, Serialize)]
pub struct Program {
    /// Its tag.
    pub name: String,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// The units of a family share it.
    #[serde(skip)]
    pub code: Arc<baton_logic::Program>,
    /// Of its sources.
    pub digest: u64,
    /// The most instructions that one scan may take.
    pub budget: u32,
    /// Whether it waits for an operator after whatever has stopped it or its actuators.
    pub latches: bool,
    /// What each of its [externals](baton_logic::Program::externals) stands for.
    pub bindings: Vec<Binding>,
    /// The [variables](baton_logic::Program::variables) that are points, by position.
    pub points: Vec<(u32, PointId)>,
    /// The computed points that show where the unit's actuators stand, for those that it names.
    pub positions: Vec<(ActuatorId, PointId)>,
    /// The followers of its written points that are in their safe states while it has stopped.
    pub owns: Actuators,
    /// Those points. They are put back when it goes on.
    pub requests: Vec<PointId>,
    /// `-FAULT.CODE`, written: why it has stopped, as a [`Stop::value`], or 0. An operator writes 0 to reset it.
    pub fault: PointId,
    /// `-FAULT.LOCKED`, written with every stop: that value, until control has carried out a reset.
    pub locked: PointId,
}

/// What a `VAR_EXTERNAL` stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Binding {
    /// A point of any kind. Only a written one can be assigned.
    Point(PointId),
    /// An actuator behind the program's own gateway, in percent of span.
    Actuator(ActuatorId),
}

/// Why a program is not running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// An operator stopped it.
    ByHand,
    /// It latches, and one of its actuators went to the safe state.
    SafeState,
    /// It latches, and no exact state survived.
    MemoryLost,
    /// The external at this position has been bad for too long. Unless it latches, it goes on when that is good.
    BadInput(u32),
    /// A scan went wrong.
    Fault(Fault),
}

impl Program {
    /// The most that one gateway's programs can add to one command, if all their variables change at once.
    pub const MOST_PATCH_BYTES: usize = 24 * 1024;

    /// The most that one program's retained variables may take when they are saved, and all of a line's together.
    /// Every snapshot of the log carries them.
    pub const MOST_RETAINED_BYTES: usize = 32 << 10;
    /// See [`Self::MOST_RETAINED_BYTES`].
    pub const MOST_RETAINED_BYTES_OF_A_LINE: usize = 128 << 10;

    /// The most that its retained variables take when they are saved, each with its key and its length.
    pub fn retained_bytes(&self) -> usize {
        let bytes = |variable: &Variable| match &variable.kind {
            Kind::Scalar(Scalar::Bool) => 1,
            Kind::Scalar(Scalar::Real) => 4,
            Kind::Scalar(_) => 8,
            Kind::Enumeration(members) => {
                members.0.iter().map(|(name, _)| name.len()).max().unwrap_or(0)
            }
            Kind::Text(capacity) => usize::from(*capacity) + 1,
        };
        self.code.variables().iter().filter(|it| it.is_retained).map(|it| 7 + bytes(it)).sum()
    }

    /// Each variable that is a point.
    pub fn variables(&self) -> impl Iterator<Item = (&Variable, PointId)> {
        self.points.iter().map(|&(at, point)| (&self.code.variables()[at as usize], point))
    }

    /// The written points and the actuators that it assigns to.
    pub fn targets(&self) -> impl Iterator<Item = Binding> {
        targets(&self.code, &self.bindings)
    }

    /// The written points among those.
    pub fn assigned_points(&self) -> impl Iterator<Item = PointId> {
        self.targets().filter_map(Binding::point)
    }

    /// The written points that it reads, other than those of other blocks.
    pub fn settings(&self, catalog: &Catalog) -> impl Iterator<Item = PointId> {
        let inputs = self.variables().filter(|(it, _)| it.role == Role::Input).map(|it| it.1);
        let externals = self.bindings.iter().filter_map(|&binding| {
            let Binding::Point(id) = binding else { return None };
            (catalog.kind(id) == PointKind::Written && !catalog.point(id).name.contains('.'))
                .then_some(id)
        });
        inputs.chain(externals)
    }

    /// Its own points that control computes or replies to.
    pub fn kept_points(&self) -> impl Iterator<Item = PointId> {
        let variables = self.variables().filter(|(it, _)| it.role != Role::Input).map(|it| it.1);
        variables.chain(self.positions.iter().map(|it| it.1)).chain([self.fault, self.locked])
    }

    /// The most that its variables and the points that it writes can add to one command.
    pub fn patch_bytes(&self) -> usize {
        patch_bytes(&self.code, &self.bindings)
    }

    /// What a value of its [fault](Self::fault) tells an operator.
    pub fn explain(&self, code: f64) -> Option<String> {
        let why = Stop::of(code)?.explain(&self.code);
        Some(format!("Program {} has stopped: {why}", self.name))
    }
}

impl Binding {
    /// The point, if it is one.
    pub fn point(self) -> Option<PointId> {
        if let Self::Point(id) = self { Some(id) } else { None }
    }

    /// The actuator, if it is one.
    pub fn actuator(self) -> Option<ActuatorId> {
        if let Self::Actuator(id) = self { Some(id) } else { None }
    }
}

pub(super) fn targets(
    code: &baton_logic::Program,
    bindings: &[Binding],
) -> impl Iterator<Item = Binding> {
    let all = code.externals().iter().zip(bindings);
    all.filter(|(external, _)| external.is_assigned).map(|(_, &binding)| binding)
}

pub(super) fn patch_bytes(code: &baton_logic::Program, bindings: &[Binding]) -> usize {
    let widths = code.variables().iter().flat_map(Variable::widths);
    // A point that it writes has four words at most.
    let written = targets(code, bindings).filter_map(Binding::point).flat_map(|_| [u64::BITS; 4]);
    // Seven bits to a byte, and one for the sign.
    widths.chain(written).map(|bits| (bits as usize + 1).div_ceil(7)).sum()
}

impl Line {
    /// The actuator, or else the point, of this name.
    pub fn binding(&self, tag: &str) -> Option<Binding> {
        let actuator = self.actuator_named(tag).map(Binding::Actuator);
        actuator.or_else(|| self.catalog.find(tag).map(Binding::Point))
    }

    /// The most that one gateway's programs and phases can add to one command.
    pub fn program_bytes(&self, gateway: GatewayId) -> usize {
        let units = self.batch_units.iter().filter(|it| it.gateway == gateway);
        let phases = units.flat_map(|it| &it.phases).map(Phase::patch_bytes);
        let programs = self.programs.iter().filter(|it| it.gateway == gateway);
        programs.map(Program::patch_bytes).chain(phases).sum()
    }
}

/// What a program's number of this type is to the rest of the line: see [`as_shown`].
pub fn value_of(scalar: Scalar, number: f64) -> f64 {
    if scalar == Scalar::Real { as_shown(number as f32) } else { number }
}

impl Stop {
    /// The least and the greatest value. The journal keeps one in 32 bits, which hold each of these.
    pub const SPAN: (f64, f64) = (-((1 << f32::MANTISSA_DIGITS) as f64), 3.0);
    /// In the place of a fault's cause. The position, counted from 1, is then in the place of its line.
    const BAD_INPUT: u32 = 9;

    /// A fault is negative. Its last digit is the cause, and those before that are the line.
    pub fn value(self) -> f64 {
        match self {
            Self::ByHand => 1.0,
            Self::SafeState => 2.0,
            Self::MemoryLost => 3.0,
            Self::BadInput(position) => -f64::from((position + 1) * 10 + Self::BAD_INPUT),
            Self::Fault(Fault { cause, line }) => {
                (f64::from(line) * -10.0 - f64::from(cause as u8)).max(Self::SPAN.0)
            }
        }
    }

    /// In words.
    pub fn explain(self, code: &baton_logic::Program) -> impl fmt::Display {
        fmt::from_fn(move |out| match self {
            Self::Fault(Fault { cause, line }) => {
                let (file, line) = code.locate(line);
                write!(out, "{cause} at {file}:{line}")
            }
            Self::BadInput(position) => {
                let external = code.externals().get(position as usize);
                write!(out, "{} has no good value", external.map_or("an input", |it| it.tag()))
            }
            Self::SafeState => write!(out, "its actuators went to their safe state"),
            Self::MemoryLost => write!(out, "its memory was lost"),
            Self::ByHand => write!(out, "stopped by hand"),
        })
    }

    /// Clients can write the point too, so any value must mean something.
    pub fn of(value: f64) -> Option<Self> {
        let code = -value as u32;
        match (value, code / 10, Cause::from_repr(code as usize % 10)) {
            (0.0, ..) => None,
            (2.0, ..) => Some(Self::SafeState),
            (3.0, ..) => Some(Self::MemoryLost),
            (_, nth @ 1.., _) if code % 10 == Self::BAD_INPUT => Some(Self::BadInput(nth - 1)),
            (_, line @ 1.., Some(cause)) => Some(Self::Fault(Fault { cause, line })),
            _ => Some(Self::ByHand),
        }
    }
}
