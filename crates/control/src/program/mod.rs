//! Programs. Their variables are words of the state like any other, so a takeover needs nothing more.
//!
//! See `journal/decisions/structured-text.md`.

mod afterrun;
mod clock;
mod link;
mod memory;
mod order;
pub mod packing;
mod retained;
mod routine;

use baton_logic::{Moment, Role};
use baton_model::{Append, PointId, Stop};

pub use self::afterrun::Guarded;
use self::clock::Clock;
pub use self::link::Link;
pub use self::memory::{Memory, Variable};
pub use self::order::{Kind, Order, kind_of};
pub use self::retained::{Origin, RetainedValues};
use self::retained::{Recalled, Retained};
pub use self::routine::{Finished, Routine};
use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot};
use crate::order::Halt;
use crate::owners::{Output, value_at_rest};
use crate::scan::{Millis, Scan};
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
    /// The actuators that it moves, by itself or through motors, loops and the points that they follow.
    moved: Box<[Cell<f32>]>,
    guarded: Box<[Guarded]>,
    /// Those that it assigns to or that follow its outputs, and where each goes when it stops.
    valves: Box<[(Cell<f32>, f32)]>,
    /// If it latches: the motors whose `.STATE` it does not read, each with its external's position and its actuator.
    unwatched: Box<[(usize, Order, Cell<f32>)]>,
    /// The written points by which it moves the followers that it owns, each with its value at rest.
    requests: Box<[(Slot, f64)]>,
    stop: Halt,

    clock: Clock,
    retained: Retained,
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
        let (line, positions) = (layout.line, config.positions.iter());
        let outputs = config.variables().filter(|it| it.0.role != Role::Input);
        let followers = line.followers_of(outputs.map(|it| it.1));
        let moved = config
            .targets()
            .filter_map(|it| Output::of(line, it))
            .flat_map(|it| it.actuators(line));
        let moved = Vec::from_iter(moved.chain(followers.clone()));
        let valves = config.targets().filter_map(|it| it.actuator()).chain(followers);
        let valves = valves.filter(|&id| layout.has(id));
        let valves = valves
            .filter_map(|id| Some((layout.output(id), line.actuators[id.index()].safe?)))
            .collect();
        let retained = Retained::new(layout, config, &memory);
        let routine = Routine::new(layout, memory, &config.bindings, config.budget);
        let unwatched =
            routine.orders().filter(|_| config.latches).filter_map(|(position, order)| {
                let Output::Motor(at) = order.output else { return None };
                let is_watched =
                    config.bindings.iter().any(|it| it.point() == Some(line.motors[at].state));
                (!is_watched).then(|| (position, order, layout.output(line.motors[at].actuator)))
            });
        Self {
            unwatched: unwatched.collect(),
            routine,
            latches: config.latches,
            inputs: inputs.into(),
            shown: shown.into(),
            positions: positions
                .map(|&(id, it)| (layout.output(id), layout.soundness(it)))
                .collect(),
            guarded: moved.iter().filter_map(|&id| Guarded::of(layout, id)).collect(),
            moved: layout.outputs(moved),
            valves,
            requests: config
                .requests
                .iter()
                .map(|&it| (layout.slot(it), value_at_rest(line, it)))
                .collect(),
            stop: Halt::new(layout, config.fault, config.locked),
            clock: Clock::new(layout),
            retained,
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
        let recalled = self.retained.recall(scan, &self.routine.memory, self.clock);
        let is_restart = scan.is_start && scan.is_approximate || recalled == Recalled::Everything;
        let standing = Stop::of(scan.setting(self.stop.point));
        // That is how a plant that was made from a backup begins.
        let is_refounded = scan.is_start && standing == Some(Stop::MemoryLost);
        if is_restart || is_refounded || recalled != Recalled::Nothing {
            scan.set(self.has_lost_memory, true);
        }
        for &(actuator, is_sound) in &self.positions {
            scan.set(is_sound, !scan.upset(actuator).is_lost);
        }
        let was_safe = !scan.has_no_past() && self.moved.iter().any(|&it| scan.upset(it).was_safe);
        let was_halted = self.stop.point.value(scan.before) != 0.0;
        let stood = self.guarded.iter().filter_map(|it| it.went_safe_after(scan)).min();
        let stood = stood.map_or(scan.time_before_safe(was_safe), |it| it.as_millis() as Millis);
        let passed = if was_halted { 0 } else { stood };
        let (clock_ms, elapsed_ms) = self.clock.advance(scan, passed);
        let moment =
            Moment { clock_ms, elapsed_ms, has_lost_memory: scan.get(self.has_lost_memory) };
        for (_, order) in self.routine.orders() {
            if order.is_taken_over(scan) {
                order.hand_over(scan);
            }
        }
        let is_back = match standing {
            Some(Stop::BadInput(_)) => !self.latches && self.routine.lacking(scan).next().is_none(),
            Some(_) => false,
            None => was_halted,
        };
        // Its followers are still safe, and must not open for what it asked before it stopped.
        if is_back {
            for &(slot, rest) in &self.requests {
                scan.reply(slot, rest);
            }
        }
        let is_lacking = matches!(standing, Some(Stop::BadInput(_))) && !self.latches;
        let awaits_points = self.retained.awaits_points(scan, standing.is_some() && !is_lacking);
        let outcome = match standing {
            _ if awaits_points => Err(Stop::MemoryLost),
            _ if is_lacking => self.scan(scan, moment),
            Some(stop) => Err(stop),
            None if recalled == Recalled::LaterClock => Err(Stop::MemoryLost),
            None if self.latches && is_restart => Err(Stop::MemoryLost),
            None if self.latches && was_safe => Err(Stop::SafeState),
            None => self.scan(scan, moment),
        };
        scan.set(self.routine.memory.has_run, outcome.is_ok());
        // A device that misses an answer and reconnects must not stop a program. Nor must a restore that is finished.
        let is_skipped =
            matches!(outcome, Err(Stop::BadInput(_))) || awaits_points && !self.latches;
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
                self.fall_back(scan, !was_halted);
            }
        }
        for (_, order) in self.routine.orders() {
            // A loop that a program has put in automatic goes on without it.
            scan.grip(order.output).is_steered |= order.kind != Kind::Setpoint;
            if scan.setting(self.stop.point) == 0.0 {
                order.keep(scan);
            }
        }
        scan.reply(self.stop.mark, scan.setting(self.stop.point));
        self.retained.note(scan, &self.routine.memory);
    }

    /// What it retains, if the log may lack that. The section's clock is at `now`.
    pub fn unsaved(&self, state: &State, now: Millis) -> Option<Append> {
        self.retained.unsaved(state, &self.routine.memory, self.clock.time(state, now))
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
        // A sequence must not go on as if a pump that is out of reach had done its work.
        let lost = self.unwatched.iter().filter(|it| it.1.owns(scan) && scan.upset(it.2).is_lost);
        if let Some(position) = self.routine.lacking(scan).chain(lost.map(|it| it.0)).next() {
            return Err(Stop::BadInput(position as u32));
        }
        let kept = self.routine.memory.load(&scan.next.state);
        let Finished { run, assigned, .. } = self.routine.run(scan, &kept, moment)?;
        self.routine.remember(scan, &run);
        self.retained.note_changes(scan, &kept, &self.routine.memory);
        // After a loss of memory, any order may have been given before.
        self.routine.carry_out(scan, &assigned, |_| !moment.has_lost_memory);
        self.clock.note_scan(scan);
        scan.set(self.has_lost_memory, false);
        Ok(())
    }

    /// It is stopped. What it gives orders to is put to rest only once, and is then the operator's.
    fn fall_back(&self, scan: &mut Scan<'_>, has_just_stopped: bool) {
        for &(valve, safe) in &self.valves {
            scan.claim(valve);
            scan.drive(valve, safe.into());
        }
        if !has_just_stopped {
            return;
        }
        for &actuator in self.moved.iter() {
            scan.claim(actuator);
        }
        for (_, order) in self.routine.orders() {
            match order.kind == Kind::Command || scan.get(self.has_lost_memory) {
                true => order.let_go_in_doubt(scan),
                false => order.let_go(scan),
            }
            // Like a valve of its own, that opens again when the program goes on.
            if order.kind == Kind::Manual {
                scan.set(order.last, None);
            }
        }
    }
}
