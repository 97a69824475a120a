//! Gives a section's blocks their words in the state, and says where each point is read from.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use baton_logic::Role;
use baton_model::{
    ActuatorId, Epoch, ForceKey, GatewayId, Line, LogPosition, Override, OverrideId, OverrideKind,
    PointId, PointKind, Setting, Target, Usage, as_shown, value_of,
};

use crate::carry::{Naming, Scope};
use crate::program::{Memory, Variable};
use crate::state::Cell;
use crate::{Stance, State, scan};

/// The most words of one loop that change in every cycle, apart from its actuators'.
const BUSY_WORDS_OF_A_LOOP: usize = 6;

/// Where a block reads a point.
#[derive(Clone, Copy, Debug)]
pub enum Source {
    /// At this position in the scan.
    Input(u32),
    /// The output of a loop that strokes one actuator over its whole span, which is that actuator's.
    Output(Cell<f32>),
    /// A computed point of this section, or what it last learned of another section's point.
    Kept(Cell<Option<f32>>),
    Setting(Slot),
    /// In a program's memory.
    Variable(Variable),
}

/// A point as a condition, another section or a display reads it. The block that computes it goes on
/// from its last value while its device is lost, but nobody else may take that for the truth.
#[derive(Clone, Copy, Debug)]
pub struct Signal {
    pub source: Source,
    /// If the point says what an actuator is doing, or is a program's: whether its block can vouch for that.
    pub is_sound: Option<Cell<bool>>,
}

/// A written point in the state. A line has thousands, and each is kept twice.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    /// Its position among the section's settings.
    pub index: u32,
    /// Holds the difference from the initial value's bits, so that a blank state has the file's values.
    moved: Cell<u64>,
    /// As bytes, which need no padding.
    initial: [u8; 8],
    /// Whether this section's blocks write it. No other section then has a slot for it.
    pub is_kept: bool,
    /// Whether its block is shown each write, and not only the last before a step.
    pub shows_each: bool,
    /// Whether it is a [record](Usage::Record), which nobody could be asked to keep or drop.
    pub is_record: bool,
    /// Whether a stop in it has done its work once it is taken, so that control may write over that.
    pub is_cleared_by_control: bool,
}

/// What a slot holds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Held {
    pub value: f64,
    pub author: Author,
    /// That of the last client's override that it has had.
    pub id: OverrideId,
    /// And that one's base.
    pub base: LogPosition,
    /// If that is a [kept value](OverrideKind::Kept), the one before it.
    pub follows: OverrideId,
    /// Whether it is from an entry that [wrote nothing else](Setting::is_single).
    pub is_single: bool,
}

/// Where a slot's value has come from. If that is not the log, the holder sees to it that the log gets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::FromRepr)]
pub enum Author {
    #[default]
    Log,
    Control,
    /// A client's override that can only stop something,
    Stop,
    /// or any other.
    Setting,
    /// An entry that a reseed has given up.
    Kept,
}

/// A point of another section, as last learned, and when that was read on the clock of this section's gateway.
#[derive(Clone, Copy, Debug)]
pub struct Mirror {
    pub value: Cell<Option<f32>>,
    pub read_at: Cell<u64>,
    /// What came beside it, if any block asks.
    pub stance: Cell<Stance>,
}

impl Signal {
    /// Its slot, if that is all there is to it.
    pub fn setting(self) -> Option<Slot> {
        let Self { source: Source::Setting(slot), is_sound: None } = self else { return None };
        Some(slot)
    }

    /// Its value to compare with, if that is good.
    pub fn read(self, state: &State, inputs: &[f32]) -> Option<f64> {
        let value = self.raw(state, inputs)?;
        Some(match self.source {
            Source::Setting(_) => value,
            Source::Variable(variable) => value_of(variable.scalar, value),
            Source::Kept(_) if f64::from(value as f32) != value => value,
            Source::Input(_) | Source::Output(_) | Source::Kept(_) => as_shown(value as f32),
        })
    }

    /// The same but for its rounding, which is quicker and does for arithmetic.
    pub fn raw(self, state: &State, inputs: &[f32]) -> Option<f64> {
        let is_sound = self.is_sound.is_none_or(|cell| state.get(cell));
        if is_sound { scan::read(self.source, state, inputs) } else { None }
    }
}

impl Held {
    /// The override that its value is, if it is a client's.
    pub fn clients_override(self) -> Option<Override> {
        let kind = match self.author {
            Author::Stop => OverrideKind::Stop,
            Author::Setting => OverrideKind::Setting,
            Author::Kept => OverrideKind::Kept { follows: self.follows },
            Author::Log | Author::Control => return None,
        };
        Some(Override { id: self.id, value: self.value, base: self.base, kind })
    }

    /// Whether this entry only saves an override that it has had, or one that this replaced.
    pub fn has_had(self, entry: &Setting) -> bool {
        entry.origin != OverrideId::default() && entry.origin <= self.id
    }
}

impl Slot {
    /// The bits of its second word that lie above the author.
    const OUTDATED: u64 = 8;
    const SINGLE: u64 = 16;
    /// Two ids and a base. Few points ever have an override, so these lie at the end of a state, where zeros take no room.
    pub const OVERRIDE_WORDS: usize = 6;

    #[must_use]
    pub fn cleared_by_control(self) -> Self {
        Self { is_cleared_by_control: true, ..self }
    }

    pub fn initial(self) -> f64 {
        f64::from_ne_bytes(self.initial)
    }

    pub fn value(self, state: &State) -> f64 {
        f64::from_bits(state.get(self.moved) ^ u64::from_ne_bytes(self.initial))
    }

    pub fn get(self, state: &State) -> Held {
        let provenance = state.get(self.provenance());
        let [epoch, count, view, index, earlier_epoch, earlier_count] =
            self.override_cells(state).map(|cell| state.get(cell));
        Held {
            value: self.value(state),
            author: Author::from_repr((provenance % Self::OUTDATED) as usize).unwrap_or_default(),
            id: OverrideId { epoch: Epoch(epoch), count },
            base: LogPosition { view, index },
            follows: OverrideId { epoch: Epoch(earlier_epoch), count: earlier_count },
            is_single: provenance & Self::SINGLE != 0,
        }
    }

    pub fn set(self, state: &mut State, held: Held) {
        let Held { value, author, id, base, follows, is_single } = held;
        state.set(self.moved, value.to_bits() ^ u64::from_ne_bytes(self.initial));
        state.set(self.provenance(), author as u64 | if is_single { Self::SINGLE } else { 0 });
        let words = [id.epoch.0, id.count, base.view, base.index, follows.epoch.0, follows.count];
        for (cell, word) in self.override_cells(state).into_iter().zip(words) {
            state.set(cell, word);
        }
    }

    fn override_cells(self, state: &State) -> [Cell<u64>; Self::OVERRIDE_WORDS] {
        let first = state.words() - (self.index as usize + 1) * Self::OVERRIDE_WORDS;
        std::array::from_fn(|nth| Cell((first + nth) as u32, PhantomData))
    }

    /// Whether its value is that of an earlier revision's file, and it has not been set since.
    pub fn is_outdated(self, state: &State) -> bool {
        state.get(self.provenance()) & Self::OUTDATED == Self::OUTDATED
    }

    pub fn mark_outdated(self, state: &mut State) {
        state.set(self.provenance(), state.get(self.provenance()) | Self::OUTDATED);
    }

    fn provenance(self) -> Cell<u64> {
        Cell(self.moved.0 + 1, PhantomData)
    }
}

/// A state is the outputs, then the words that change in every cycle, then the rest. A patch is shortest
/// when what changes lies together.
pub struct Layout<'a> {
    pub line: &'a Line,
    pub gateway: GatewayId,
    /// The gateway whose blocks keep each point that control computes or replies to.
    keepers: BTreeMap<PointId, GatewayId>,
    /// Those that are set aside and not yet given out.
    pub busy: Range<u32>,
    pub words: u32,
    sources: BTreeMap<PointId, Source>,
    /// The [`Signal::is_sound`] of each point that has one.
    soundness: BTreeMap<PointId, Cell<bool>>,
    /// By the tag of the program or the phase.
    pub memories: BTreeMap<String, Memory>,
    pub settings: Vec<(PointId, Slot)>,
    /// For each point that takes orders, when control last made earlier ones void.
    pub cutoffs: BTreeMap<PointId, Cell<u64>>,
    pub mirrors: Vec<(PointId, GatewayId, Mirror)>,
    /// By each loop's `.ACTUAL`, whichever section has that loop.
    pub stances: BTreeMap<PointId, Cell<Stance>>,
    /// The conditions that can be bypassed.
    pub interlocks: Vec<ForceKey>,
    pub naming: Naming,
}

impl<'a> Layout<'a> {
    pub fn new(line: &'a Line, gateway: GatewayId, naming: Naming) -> Self {
        let outputs = line.gateways[gateway.index()].actuators.len() as u32;
        let loops = line.loops.iter().filter(|block| block.gateway == gateway);
        let busy = outputs..outputs + (loops.clone().count() * BUSY_WORDS_OF_A_LOOP) as u32;
        let mut layout = Self {
            line,
            gateway,
            keepers: line.keepers().collect(),
            words: busy.end,
            busy,
            sources: BTreeMap::new(),
            soundness: BTreeMap::new(),
            memories: BTreeMap::new(),
            settings: Vec::new(),
            cutoffs: BTreeMap::new(),
            mirrors: Vec::new(),
            stances: BTreeMap::new(),
            interlocks: Vec::new(),
            naming,
        };
        for block in loops.clone() {
            let _named = layout.name(Scope::Output(block));
            let output = match &block.target {
                Target::Legs(legs) if matches!(legs[..], [leg] if leg.is_whole()) => {
                    Source::Output(layout.output(block.actuator))
                }
                _ => Source::Kept(layout.busy_cell(true)),
            };
            let _named = layout.name(Scope::Loop(block));
            let setpoint = Source::Kept(layout.busy_cell(block.remote.is_some()));
            let points = block.points;
            layout.sources.extend([(points.output, output), (points.working_setpoint, setpoint)]);
        }
        let motors = line.motors.iter().filter(|block| behind(line, block.actuator) == gateway);
        let doings = loops.map(|block| block.points.output).chain(motors.map(|block| block.state));
        layout.soundness =
            doings.map(|point| (point, layout.cell_of(Scope::Point(point)))).collect();
        let programs = (0..line.programs.len()).filter(|&at| line.programs[at].gateway == gateway);
        for at in programs {
            layout.place_program(at);
        }
        layout
    }

    /// Other blocks may read its variables before its own is made.
    fn place_program(&mut self, number: usize) {
        let program = &self.line.programs[number];
        let _named = self.name(Scope::Program(program));
        let memory = self.memory(program.name.clone(), &program.code);
        for (variable, point) in program.variables().filter(|(it, _)| it.role != Role::Input) {
            let variable = memory.variable(variable).expect("a point is a number");
            self.sources.insert(point, Source::Variable(variable));
            self.soundness.insert(point, memory.has_run);
        }
        for &(actuator, point) in &program.positions {
            let is_sound = self.cell_of(Scope::Point(point));
            self.sources.insert(point, Source::Output(self.output(actuator)));
            self.soundness.insert(point, is_sound);
        }
    }

    /// A revision carries its variables by their names.
    pub fn memory(&mut self, tag: String, code: &Arc<baton_logic::Program>) -> Memory {
        let memory = Memory::new(code, self.cell());
        self.words += code.words() as u32;
        self.memories.insert(tag, memory.clone());
        memory
    }

    /// A revision knows the word by the place of this call, and by the [scope](Self::name) that it is made in.
    #[track_caller]
    pub fn cell<T>(&mut self) -> Cell<T> {
        self.naming.note(self.words);
        self.words += 1;
        Cell(self.words - 1, PhantomData)
    }

    /// A word for when control last made this point's earlier orders void.
    #[track_caller]
    pub fn cutoff(&mut self, point: PointId) -> Cell<u64> {
        let cell = self.cell();
        self.cutoffs.insert(point, cell);
        cell
    }

    /// A word of a loop that, if `is_busy`, changes in every cycle.
    #[track_caller]
    pub fn busy_cell<T>(&mut self, is_busy: bool) -> Cell<T> {
        let Some(word) = is_busy.then(|| self.busy.next()).flatten() else { return self.cell() };
        self.naming.note(word);
        Cell(word, PhantomData)
    }

    /// How many words change in every cycle: the loops' own, their actuators', the calculations', and what is read from afar.
    pub fn busy_words(&self) -> usize {
        let motors =
            self.line.motors.iter().filter(|it| behind(self.line, it.actuator) == self.gateway);
        let calculations = self.line.calculations.iter().filter(|it| it.gateway == self.gateway);
        self.busy.start as usize - motors.count()
            + 2 * self.mirrors.len()
            + calculations.map(|it| it.busy_words()).sum::<usize>()
    }

    pub fn position(&self, actuator: ActuatorId) -> u16 {
        actuator.0 - self.line.gateways[self.gateway.index()].actuators.start
    }

    pub fn output(&self, actuator: ActuatorId) -> Cell<f32> {
        Cell(self.position(actuator).into(), PhantomData)
    }

    /// Whether an actuator is this section's.
    pub fn has(&self, actuator: ActuatorId) -> bool {
        behind(self.line, actuator) == self.gateway
    }

    /// The outputs of those that are.
    pub fn outputs(&self, actuators: impl IntoIterator<Item = ActuatorId>) -> Box<[Cell<f32>]> {
        actuators.into_iter().filter(|&id| self.has(id)).map(|id| self.output(id)).collect()
    }

    pub fn source(&mut self, point: PointId) -> Source {
        if let Some(&source) = self.sources.get(&point) {
            return source;
        }
        let _named = self.name(Scope::Point(point));
        let kind = self.line.catalog.kind(point);
        let keeper = match kind {
            PointKind::Measured(gateway) => Some(gateway),
            _ => self.keepers.get(&point).copied(),
        };
        let source = match (kind, keeper) {
            (_, Some(keeper)) if keeper != self.gateway => {
                let mirror =
                    Mirror { value: self.cell(), read_at: self.cell(), stance: Cell::ABSENT };
                self.mirrors.push((point, keeper, mirror));
                Source::Kept(mirror.value)
            }
            (PointKind::Measured(_), _) => {
                let inputs = &self.line.gateways[self.gateway.index()].inputs;
                Source::Input(inputs.binary_search(&point).expect("control's input") as u32)
            }
            (PointKind::Computed, _) => Source::Kept(self.cell()),
            (PointKind::Written, _) => Source::Setting(self.new_slot(point, keeper.is_some())),
        };
        self.sources.insert(point, source);
        source
    }

    pub fn signal(&mut self, point: PointId) -> Signal {
        Signal { source: self.source(point), is_sound: self.soundness.get(&point).copied() }
    }

    /// Every point that has been asked for, by id.
    pub fn signals(&self) -> impl Iterator<Item = (PointId, Signal)> {
        let is_sound = |point| self.soundness.get(&point).copied();
        self.sources
            .iter()
            .map(move |(&id, &source)| (id, Signal { source, is_sound: is_sound(id) }))
    }

    /// Where a block says whether it can vouch for its `.OUT` or its `.STATE`.
    pub fn soundness(&self, point: PointId) -> Cell<bool> {
        self.soundness[&point]
    }

    /// That of the loop which has this `.ACTUAL`. If that is another section's, ask for its signal first.
    pub fn stance_of_loop(&mut self, point: PointId) -> Cell<Stance> {
        let cell = self.stance(point);
        for it in self.mirrors.iter_mut().filter(|it| it.0 == point) {
            it.2.stance = cell;
        }
        cell
    }

    /// What this section tells others beside a point.
    pub fn stance(&mut self, point: PointId) -> Cell<Stance> {
        let _named = self.name(Scope::Point(point));
        let cell = self.stances.get(&point).copied().unwrap_or_else(|| self.cell());
        self.stances.insert(point, cell);
        cell
    }

    /// One of a block's own written points.
    pub fn slot(&mut self, point: PointId) -> Slot {
        let Source::Setting(slot) = self.source(point) else { unreachable!("it is written") };
        slot
    }

    /// The same, for one whose every write counts: see [`Scan::writes`](scan::Scan::writes).
    pub fn slot_showing_each(&mut self, point: PointId) -> Slot {
        let slot = Slot { shows_each: true, ..self.slot(point) };
        self.settings[slot.index as usize].1 = slot;
        slot
    }

    /// One of a block's own computed points, other than a loop's output.
    pub fn kept(&mut self, point: PointId) -> Cell<Option<f32>> {
        let Source::Kept(cell) = self.source(point) else { unreachable!("it is computed") };
        cell
    }

    fn new_slot(&mut self, point: PointId, is_kept: bool) -> Slot {
        let slot = Slot {
            index: self.settings.len() as u32,
            moved: self.cell(),
            initial: self.line.catalog.initial(point).to_ne_bytes(),
            is_kept,
            shows_each: false,
            is_record: self.line.catalog.usage(point) == Usage::Record,
            is_cleared_by_control: false,
        };
        self.words = slot.provenance().0 + 1;
        self.settings.push((point, slot));
        slot
    }
}

fn behind(line: &Line, actuator: ActuatorId) -> GatewayId {
    line.actuators[actuator.index()].gateway
}
