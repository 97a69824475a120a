//! Batches, after ISA-88: a unit's phases, the recipes that run them, and the points of its record.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use baton_logic::{Role, Variable};
use serde::Serialize;

use crate::{ActuatorId, Binding, GatewayId, PointId, Stop};

/// A unit that makes batches, one at a time.
#[derive(Clone, Debug, Serialize)]
pub struct BatchUnit {
    /// The unit's name.
    pub name: String,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// Its orders, and what it shows.
    pub points: BatchPoints,
    /// Where its record is saved.
    pub record: RecordRing,
    /// What it can do.
    pub phases: Vec<Phase>,
    /// What it can make.
    pub recipes: Vec<Recipe>,
    /// The unit's actuators. If one goes to its safe state, the batch holds.
    pub actuators: Vec<ActuatorId>,
    /// The unit's alarms, by their positions among the line's. They go into the record.
    pub alarms: Vec<usize>,
}

/// The points `UNIT-BATCH.*`. Each order's value names what it is meant for, so it cannot strike anything later.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BatchPoints {
    /// `.HOLD`, written: the batch's number.
    pub hold: PointId,
    /// `.STOP`, written: the same.
    pub stop: PointId,
    /// `.ABORT`, written: the same.
    pub abort: PointId,
    /// `.RESTART`, written: the line of the record at which the batch was held.
    pub restart: PointId,
    /// `.PROMPT`, written: the line of the record at which the question was asked.
    pub prompt: PointId,
    /// `.ANSWER`, written together with that.
    pub answer: PointId,
    /// `.BY01` and on: the name of whoever gave the last order. The copy that takes an order adds it.
    pub by: [PointId; BatchUnit::NAME_POINTS],
    /// `.NUMBER`, computed: that of the present or last batch.
    pub number: PointId,
    /// `.STATE`, computed: its [`BatchState`].
    pub state: PointId,
    /// `.CAUSE`, computed: the [code](HoldCause::code) of why it is held, or 0.
    pub cause: PointId,
}

/// One thing that a unit can do, written in Structured Text.
#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    /// Its tag.
    pub name: String,
    /// The units of a family share it.
    #[serde(skip)]
    pub code: Arc<baton_logic::Program>,
    /// Of its sources.
    pub digest: u64,
    /// The most instructions that one scan may take.
    pub budget: u32,
    /// What each of its externals stands for.
    pub bindings: Vec<Binding>,
    /// Its inputs and outputs, by their positions among its variables, as computed points.
    pub points: Vec<(u32, PointId)>,
    /// What it can ask an operator.
    pub prompts: Vec<Prompt>,
    /// `.STATE`, computed.
    pub state: PointId,
}

/// A variable of the type `PROMPT`.
#[derive(Clone, Debug, Serialize)]
pub struct Prompt {
    /// The variable's name.
    pub name: String,
    /// The question.
    pub text: String,
    /// The least and the greatest answer.
    pub span: (f64, f64),
    /// Computed: the last answer.
    pub point: PointId,
}

/// What a unit does to make one product.
#[derive(Clone, Debug, Serialize)]
pub struct Recipe {
    /// Its name in the unit.
    pub name: String,
    /// `.START`, written: the number of the batch that is to start, which is one more than the last.
    pub start: PointId,
    /// Written. A batch keeps the values that they have when it starts.
    pub parameters: Vec<PointId>,
    /// Each comes after all that it waits for.
    pub steps: Vec<RecipeStep>,
}

/// One run of a phase.
#[derive(Clone, Debug, Serialize)]
pub struct RecipeStep {
    /// Its name in the recipe.
    pub name: String,
    /// `.STATE`, computed. It also names the step in a record.
    pub state: PointId,
    /// Its position among the unit's phases.
    pub phase: usize,
    /// The positions of the steps that must be complete before it begins.
    pub after: Vec<usize>,
    /// The values of the phase's inputs, by their points. Any other has its initial value.
    pub with: Vec<(PointId, Given)>,
}

/// What a step gives to an input of its phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Given {
    /// This number.
    Number(f64),
    /// The batch's value of this parameter.
    Parameter(PointId),
}

/// The state of a batch, a step or a phase. `phase.st` lists them in the same order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, strum::FromRepr, strum::Display, strum::VariantNames,
)]
#[strum(serialize_all = "lowercase")]
pub enum BatchState {
    /// It has not begun.
    #[default]
    Idle,
    /// A phase notes how things stand, and can move nothing.
    Starting,
    /// It is doing its work.
    Running,
    /// It is on its way to `Held`.
    Holding,
    /// It waits for an operator.
    Held,
    /// It is on its way back to `Running`.
    Restarting,
    /// It is ending early, in good order.
    Stopping,
    /// It has.
    Stopped,
    /// It is ending as fast as it can.
    Aborting,
    /// It has.
    Aborted,
    /// It has done its work.
    Complete,
}

/// Why a batch is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldCause {
    /// An operator ordered it.
    Ordered,
    /// One of the unit's actuators went to its safe state.
    SafeState,
    /// No exact state survived.
    MemoryLost,
    /// A revision changed its recipe.
    Revised,
    /// A phase asked for it.
    Failed,
    /// A phase faulted, or lacks an input.
    Phase(Stop),
}

/// A ring of a unit's latest lines of record, in four families of written points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RecordRing {
    /// `.LINES`: how many there have ever been. It is saved together with the newest.
    pub lines: PointId,
    /// The first point of each of [`Self::FAMILIES`].
    pub(crate) first: [PointId; 4],
}

impl BatchUnit {
    /// A token's name has up to 64 bytes, and a point holds six.
    pub const NAME_POINTS: usize = 11;
    /// These three bound the lines that a batch can owe to its record while nothing can be saved.
    pub const MOST_PARAMETERS: usize = 32;
    /// The most inputs and outputs of one phase.
    pub const MOST_VARIABLES: usize = 12;
    /// The most phases that are active at once. Another waits its turn.
    pub const MOST_ACTIVE: usize = 6;
    /// The highest number of a batch. A computed point shows each exactly.
    pub const LAST_NUMBER: u32 = (1 << f32::MANTISSA_DIGITS) - 1;

    /// The actuators that its phases assign to. One that several do comes several times.
    pub fn driven(&self) -> impl Iterator<Item = ActuatorId> {
        let targets = self.phases.iter().flat_map(Phase::targets);
        targets.filter_map(|it| if let Binding::Actuator(id) = it { Some(id) } else { None })
    }

    /// The points whose writes are orders.
    pub fn orders(&self) -> impl Iterator<Item = PointId> {
        let BatchPoints { hold, stop, abort, restart, prompt, .. } = self.points;
        self.recipes.iter().map(|it| it.start).chain([hold, stop, abort, restart, prompt])
    }

    /// Whether a write to this point is an order that lapses. One that ends a batch, or holds it, never does.
    pub fn is_lapsing(&self, point: PointId) -> bool {
        [self.points.restart, self.points.prompt].contains(&point)
            || self.recipes.iter().any(|it| it.start == point)
    }

    /// The values that make [`BatchPoints::by`] hold a name.
    pub fn signature(&self, name: &str) -> impl Iterator<Item = (PointId, f64)> {
        let numbers = name.as_bytes().chunks(6).map(|six| {
            six.iter().rev().fold(0_u64, |number, &byte| number << 8 | u64::from(byte)) as f64
        });
        self.points.by.into_iter().zip(numbers.chain(std::iter::repeat(0.0)))
    }

    /// The part of a name that one of those values holds.
    pub fn part_of_name(value: f64) -> impl Iterator<Item = char> {
        (value as u64).to_le_bytes().into_iter().take_while(|&byte| byte != 0).map(char::from)
    }
}

impl Phase {
    /// Its inputs, or its outputs.
    pub fn variables(&self, role: Role) -> impl Iterator<Item = (&Variable, PointId)> {
        let all = self.points.iter().map(|&(at, id)| (&self.code.variables()[at as usize], id));
        all.filter(move |(it, _)| it.role == role)
    }

    /// All that a step which is half done relies on: which phase it is, and the names and types of its inputs and outputs.
    pub fn shape(&self) -> impl Serialize {
        let kind =
            |at: u32| self.code.variables()[at as usize].kind.scalar().map(|it| it.to_string());
        (self.state, self.points.iter().map(|&(at, id)| (id, kind(at))).collect::<BTreeMap<_, _>>())
    }

    /// The written points and the actuators that it assigns to.
    pub fn targets(&self) -> impl Iterator<Item = Binding> {
        super::program::targets(&self.code, &self.bindings)
    }

    /// The most that it can add to one command.
    pub fn patch_bytes(&self) -> usize {
        super::program::patch_bytes(&self.code, &self.bindings)
    }
}

impl BatchState {
    /// Any value stands for some state.
    pub fn of(value: f64) -> Self {
        Self::from_repr(value as usize).unwrap_or_default()
    }

    /// As a point's value.
    pub fn value(self) -> f64 {
        (self as u8).into()
    }

    /// Whether it has begun, and not ended.
    pub fn is_active(self) -> bool {
        !matches!(self, Self::Idle | Self::Stopped | Self::Aborted | Self::Complete)
    }
}

impl HoldCause {
    /// The highest [code](Self::code).
    pub const LAST_CODE: u8 = 6;
    /// By code.
    pub(crate) const NAMES: [&str; Self::LAST_CODE as usize + 1] =
        ["none", "ordered", "safe_state", "memory_lost", "revised", "failed", "phase_cannot_run"];

    /// What `.CAUSE` shows.
    pub fn code(self) -> f64 {
        match self {
            Self::Ordered => 1.0,
            Self::SafeState => 2.0,
            Self::MemoryLost => 3.0,
            Self::Revised => 4.0,
            Self::Failed => 5.0,
            Self::Phase(_) => Self::LAST_CODE.into(),
        }
    }

    /// What the record keeps, which for a fault includes the line.
    pub fn value(self) -> f64 {
        if let Self::Phase(stop) = self { stop.value() } else { self.code() }
    }

    /// From that. Only 0 stands for none.
    pub fn of(value: f64) -> Option<Self> {
        let plain = [Self::Ordered, Self::SafeState, Self::MemoryLost, Self::Revised, Self::Failed];
        plain.into_iter().find(|it| it.code() == value).or_else(|| Stop::of(value).map(Self::Phase))
    }

    /// In words. `phase` is the one that caused it, if the line still has that.
    pub fn explain(self, phase: Option<&Phase>) -> impl fmt::Display {
        fmt::from_fn(move |out| match (self, phase) {
            (Self::Ordered, _) => write!(out, "an operator held it"),
            (Self::SafeState, _) => write!(out, "its actuators went to their safe state"),
            (Self::MemoryLost, _) => {
                write!(out, "control lost its memory, and has recalled the batch from its record")
            }
            (Self::Revised, _) => write!(out, "a revision changed its recipe"),
            (Self::Failed, Some(it)) => write!(out, "phase {} asked for a hold", it.name),
            (Self::Phase(stop), Some(it)) => {
                write!(out, "phase {} cannot run: {}", it.name, stop.explain(&it.code))
            }
            (_, None) => write!(out, "a phase failed, which has since been removed"),
        })
    }
}

impl RecordRing {
    /// How many lines it keeps.
    pub const LENGTH: u32 = 2_000;
    /// The largest value in a line, either way.
    pub const LARGEST: f64 = 1e30;
    /// What follows `UNIT-BATCH.` in the first name of each family.
    pub(crate) const FAMILIES: [&str; 4] = ["LINE0001", "TIME0001", "WHAT0001", "VALUE0001"];

    /// The points of the line with this number: that number, the time, what happened, and a value.
    pub fn slot(&self, line: u64) -> [PointId; 4] {
        let offset = (line % u64::from(Self::LENGTH)) as u32;
        self.first.map(|first| PointId(first.0 + offset))
    }

    /// Whether this is one of its points.
    pub fn has(&self, point: PointId) -> bool {
        let is_in = |first: &PointId| (first.0..first.0 + Self::LENGTH).contains(&point.0);
        point == self.lines || self.first.iter().any(is_in)
    }
}
