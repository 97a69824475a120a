//! Programs. Their variables are words of the state like any other, so a takeover needs nothing more.

mod clock;
mod link;
mod memory;

use baton_logic::{Moment, Role, Scalar};
use baton_model::{Binding, PointId, Program, Stop};

pub use link::Link;
pub use memory::{Memory, Variable};

use crate::layout::{Layout, Slot};
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};
use crate::{Shown, State};
use clock::Clock;

#[derive(Debug)]
pub struct ProgramBlock {
    memory: Memory,
    budget: u32,
    latches: bool,
    /// By the program's externals.
    links: Box<[Link]>,
    /// Each `VAR_INPUT`'s word in the memory.
    inputs: Box<[(usize, Scalar, Slot)]>,
    shown: Box<[(PointId, Variable, Role)]>,
    positions: Box<[(PointId, Cell<f32>)]>,
    /// The actuators that it drives, and their safe states.
    driven: Box<[(Cell<f32>, Option<f32>)]>,
    fault: Slot,

    clock: Clock,
    has_run: Cell<bool>,
    /// From an approximate start until it has run again.
    has_lost_memory: Cell<bool>,
    /// A reset from before this was not meant for this stop.
    stopped_at: Cell<Millis>,
    bad_input: Timer,
    /// Whether a revision has just changed its sources.
    is_revised: Cell<bool>,
}

impl ProgramBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Program) -> Self {
        let (line, (memory, has_run)) = (layout.line, layout.memories[&*config.name].clone());
        let (mut inputs, mut shown) = (Vec::new(), Vec::new());
        for (it, point) in config.variables() {
            match (it.role, it.kind.scalar()) {
                (Role::Input, Some(scalar)) => {
                    inputs.push((it.offset as usize, scalar, layout.slot(point)))
                }
                (role, _) => shown.push((point, memory.variable(it, has_run), role)),
            }
        }
        let externals = config.code.externals().iter().zip(&config.bindings);
        let links =
            externals.map(|(it, &binding)| Link::new(layout, &config.name, it, binding)).collect();
        let driven = config.targets().filter_map(|target| {
            let Binding::Actuator(id) = target else { return None };
            Some((layout.output(id), line.actuators[id.index()].safe))
        });
        let positions = config.positions.iter().map(|&(id, point)| (point, layout.output(id)));
        let (driven, positions) = (driven.collect(), positions.collect());
        layout.named(&("program's sources", &config.name, config.digest));
        let is_revised = layout.newness();
        layout.named(&("program", &config.name));
        Self {
            memory,
            budget: config.budget,
            latches: config.latches,
            links,
            inputs: inputs.into(),
            shown: shown.into(),
            positions,
            driven,
            fault: layout.slot(config.fault),
            clock: Clock::new(layout),
            has_run,
            has_lost_memory: layout.cell(),
            stopped_at: layout.cell(),
            bad_input: Timer::new(layout),
            is_revised,
        }
    }

    /// To reset is an order. To stop holds whenever it arrives.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        match Stop::of(scan.setting(self.fault)) {
            None => _ = scan.refuse_if_late(self.fault, scan.get(self.stopped_at)),
            // What it names may be gone. If the mistake is not, the fault comes again.
            Some(Stop::Fault(_) | Stop::BadInput(_)) if scan.get(self.is_revised) => {
                scan.reply(self.fault, if self.latches { Stop::Revised.value() } else { 0.0 });
            }
            Some(_) => {}
        }
        scan.set(self.is_revised, false);
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let (is_first, was_stopped) =
            (scan.is_start && scan.step.sample.is_new, Stop::of(scan.setting(self.fault)));
        if scan.is_start && !is_first {
            scan.set(self.has_lost_memory, true);
        }
        let was_safe =
            !is_first && self.driven.iter().any(|&(actuator, _)| scan.upset(actuator).was_safe);
        let was_halted = was_safe || Stop::of(self.fault.value(scan.before)).is_some();
        let (clock_ms, elapsed_ms) = self.clock.advance(scan, !was_halted);
        let moment =
            Moment { clock_ms, elapsed_ms, has_lost_memory: scan.get(self.has_lost_memory) };
        let outcome = match was_stopped {
            Some(Stop::BadInput(_)) if !self.latches => self.scan(scan, moment),
            Some(stop) => Err(stop),
            None if self.latches && scan.is_start && !is_first => Err(Stop::MemoryLost),
            None if self.latches && was_safe => Err(Stop::SafeState),
            None => self.scan(scan, moment),
        };
        scan.set(self.has_run, outcome.is_ok());
        // A device that misses an answer and reconnects must not stop a program.
        let is_skipped = matches!(outcome, Err(Stop::BadInput(_)));
        let is_given_up =
            self.bad_input.has_lasted(scan, is_skipped, GRACE_S) || was_stopped.is_some();
        match outcome {
            Ok(()) => scan.reply(self.fault, 0.0),
            Err(_) if is_skipped && !is_given_up => {}
            Err(stop) => self.halt(scan, stop, was_stopped),
        }
    }

    /// An engineer wants to see its own variables most when it has stopped.
    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        let positions = self.positions.iter().map(|&(point, cell)| (point, Some(state.get(cell))));
        let variables = self.shown.iter().map(|&(point, variable, role)| {
            let value = variable
                .read(state)
                .or_else(|| (role != Role::Output).then(|| variable.as_left(state)));
            (point, value.map(|it| it as f32).filter(|it| it.is_finite()))
        });
        shown.extend(positions.chain(variables).map(|(point, value)| Shown {
            point,
            value,
            deadband: 0.0,
        }));
    }

    fn halt(&self, scan: &mut Scan<'_>, stop: Stop, was_stopped: Option<Stop>) {
        if was_stopped != Some(stop) {
            scan.reply(self.fault, stop.value());
            scan.set(self.stopped_at, scan.now);
        }
        for &(actuator, safe) in &self.driven {
            safe.into_iter().for_each(|safe| scan.drive(actuator, safe.into()));
        }
    }

    /// Nothing that it does takes effect until it has finished.
    fn scan(&self, scan: &mut Scan<'_>, moment: Moment) -> Result<(), Stop> {
        let mut kept = self.memory.load(&scan.next.state);
        for &(word, scalar, slot) in &self.inputs {
            kept[word] = scalar.word(scan.setting(slot));
        }
        let mut run = self.memory.code.begin(&kept);
        Link::give_all(&self.links, scan, &self.memory.code, &mut run)?;
        run.scan(moment, self.budget).map_err(Stop::Fault)?;
        run.keep(&mut kept);
        self.memory.store(&mut scan.next.state, &kept);
        self.clock.note_scan(scan);
        scan.set(self.has_lost_memory, false);
        for (external, link) in self.memory.code.externals().iter().zip(&self.links) {
            link.write(scan, run.assigned(external), moment.has_lost_memory);
        }
        Ok(())
    }
}
