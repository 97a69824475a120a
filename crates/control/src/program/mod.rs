//! Programs. Their variables are words of the state like any other, so a takeover needs nothing more.

mod clock;
mod link;
mod memory;
mod routine;

use baton_logic::{Moment, Role};
use baton_model::{Binding, PointId, Program, Stop};

use self::clock::Clock;
pub use self::link::Link;
pub use self::memory::{Memory, Variable};
pub use self::routine::Routine;
use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot};
use crate::order::Halt;
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};
use crate::{Shown, State};

#[derive(Debug)]
pub struct ProgramBlock {
    routine: Routine,
    latches: bool,
    /// Each `VAR_INPUT`.
    inputs: Box<[(Variable, Slot)]>,
    shown: Box<[(PointId, Signal)]>,
    /// The actuators whose positions it shows, and whether each is within reach.
    positions: Box<[(Cell<f32>, Cell<bool>)]>,
    /// The actuators that it moves, by itself or through their motors and loops.
    moved: Box<[Cell<f32>]>,
    stop: Halt,

    clock: Clock,
    /// From an approximate start until it has run again.
    has_lost_memory: Cell<bool>,
    bad_input: Timer,
}

impl ProgramBlock {
    pub fn new(layout: &mut Layout<'_>, number: usize) -> Self {
        let config = &layout.line.programs[number];
        let memory = layout.memories[&config.name].clone();
        let _named = layout.name(Scope::Program(config));
        let (mut inputs, mut shown) = (Vec::new(), Vec::new());
        for (it, point) in config.variables() {
            match (it.role, memory.variable(it)) {
                (Role::Input, Some(variable)) => inputs.push((variable, layout.slot(point))),
                (Role::Output, _) => shown.push((point, layout.signal(point))),
                // An engineer wants to see its own variables most when it has stopped.
                _ => shown.push((point, Signal { is_sound: None, ..layout.signal(point) })),
            }
        }
        shown.extend(config.positions.iter().map(|&(_, point)| (point, layout.signal(point))));
        let positions = config.positions.iter();
        Self {
            routine: Routine::new(layout, memory, &config.bindings, config.budget),
            latches: config.latches,
            inputs: inputs.into(),
            shown: shown.into(),
            positions: positions
                .map(|&(id, it)| (layout.output(id), layout.soundness(it)))
                .collect(),
            moved: moved_by(layout, config),
            stop: Halt::new(layout, config.fault, config.locked),
            clock: Clock::new(layout),
            has_lost_memory: layout.cell(),
            bad_input: Timer::new(layout),
        }
    }

    /// To reset is an order. To stop holds whenever it arrives, as a motor's lock-out does.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        let stopped = self.stop.is_news(scan).then(|| scan.setting(self.stop.mark));
        if scan.setting(self.stop.point) == 0.0 {
            self.stop.take_order(scan, None, stopped);
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let is_restart = scan.is_start && scan.is_approximate;
        let standing = Stop::of(scan.setting(self.stop.point));
        // That is how a plant that was made from a backup begins.
        let is_refounded = scan.is_start && standing == Some(Stop::MemoryLost);
        scan.set(
            self.has_lost_memory,
            scan.get(self.has_lost_memory) || is_restart || is_refounded,
        );
        for &(actuator, is_sound) in &self.positions {
            scan.set(is_sound, !scan.upset(actuator).is_lost);
        }
        let was_safe = !scan.has_no_past() && self.moved.iter().any(|&it| scan.upset(it).was_safe);
        let was_halted = self.stop.point.value(scan.before) != 0.0;
        let (clock_ms, elapsed_ms) = self.clock.advance(scan, !was_safe && !was_halted);
        let moment =
            Moment { clock_ms, elapsed_ms, has_lost_memory: scan.get(self.has_lost_memory) };
        let outcome = match standing {
            Some(Stop::BadInput(_)) if !self.latches => self.scan(scan, moment),
            Some(stop) => Err(stop),
            None if self.latches && is_restart => Err(Stop::MemoryLost),
            None if self.latches && was_safe => Err(Stop::SafeState),
            None => self.scan(scan, moment),
        };
        scan.set(self.routine.memory.has_run, outcome.is_ok());
        // A device that misses an answer and reconnects must not stop a program.
        let is_skipped = matches!(outcome, Err(Stop::BadInput(_)));
        let is_given_up =
            self.bad_input.has_lasted(scan, is_skipped, GRACE_S) || standing.is_some();
        match outcome {
            Ok(()) => scan.reply(self.stop.point, 0.0),
            Err(_) if is_skipped && !is_given_up => {}
            Err(stop) => {
                if standing != Some(stop) {
                    scan.reply(self.stop.point, stop.value());
                    self.stop.cutoff.move_to_now(scan);
                }
                if !was_halted {
                    self.moved.iter().for_each(|&actuator| scan.claim(actuator));
                }
                self.routine.links.iter().for_each(|link| link.fall_back(scan, !was_halted));
            }
        }
        scan.reply(self.stop.mark, scan.setting(self.stop.point));
    }

    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        shown.extend(self.shown.iter().map(|&(point, signal)| {
            let value = signal.raw(state, &[]).map(|it| it as f32).filter(|it| it.is_finite());
            Shown { point, value, deadband: 0.0 }
        }));
    }

    fn scan(&self, scan: &mut Scan<'_>, moment: Moment) -> Result<(), Stop> {
        for &(variable, slot) in &self.inputs {
            let value = scan.setting(slot);
            variable.write(&mut scan.next.state, value);
        }
        self.routine.scan(scan, moment, |scan, link, scalar, assigned| {
            link.write(scan, scalar, assigned, moment.has_lost_memory);
        })?;
        self.clock.note_scan(scan);
        scan.set(self.has_lost_memory, false);
        Ok(())
    }
}

fn moved_by(layout: &Layout<'_>, config: &Program) -> Box<[Cell<f32>]> {
    let line = layout.line;
    let actuators = config.targets().filter_map(|target| match target {
        Binding::Actuator(id) => Some(id),
        Binding::Point(point) => {
            let motor = line.motors.iter().find(|it| it.command == point).map(|it| it.actuator);
            let has_point = |it: &&baton_model::Loop| {
                it.settings().chain([it.points.mode, it.points.manual]).any(|it| it == point)
            };
            motor.or_else(|| Some(line.loops.iter().find(has_point)?.actuator))
        }
    });
    let ours = actuators.filter(|id| line.actuators[id.index()].gateway == layout.gateway);
    ours.map(|id| layout.output(id)).collect()
}
