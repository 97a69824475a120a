//! A loop: a PID controller with its modes, its setpoint and whatever lies downstream of it.
//!
//! An outer loop owns its inner one. A cycle first settles the modes from the inside out, since a
//! loop can work only if the one below is listening, and then computes from the outside in.

mod blind;
mod by_hand;
mod cadence;
mod controller;
mod interruption;
mod others;
mod rest;
mod setpoint;
mod stance;

use baton_model::{LogPosition, LoopPoints, Mode, OverrideId, Remote, Target};

use self::blind::Above;
use self::by_hand::HandMove;
use self::cadence::Cadence;
use self::controller::{Controller, Fault};
use self::others::{Limits, Others};
use self::setpoint::Setpoint;
pub use self::stance::Stance;
use self::stance::{KeptMove, Return};
use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot, Source};
use crate::order::Cutoff;
use crate::pid::Stuck;
use crate::scan::{self, Millis, Order, Scan, Upset};
use crate::split::Legs;
use crate::state::Cell;
use crate::watch::{GRACE_S, Guards, Timer, Verdict};
use crate::{Shown, State};

/// In percent of span.
const DEADBAND: f32 = 0.05;
/// After its actuator has been moved, a loop waits this long for the loops that feed it to start again from there.
const HANDSHAKE_S: f64 = 1.0;
/// The earliest time that there is.
const LONG_AGO: Millis = 1;

#[derive(Debug)]
pub struct LoopBlock {
    /// Its position among the line's loops.
    number: usize,
    points: LoopPoints,
    latches: bool,
    /// Behind a pair, another life of a gateway is a switch, which voids no order.
    is_paired: bool,
    limits: Limits,
    /// The width of the measurement's span.
    span: f64,
    measurement: Signal,
    target_mode: Slot,
    manual: Slot,
    /// `.HELD`, if it latches: whether only an order may let it move by itself again.
    held: Option<Slot>,
    tracking: Guards,
    tracked_output: Option<f64>,
    /// The actuators that tracking would move, through any other loops.
    tracked_actuators: Box<[Cell<f32>]>,
    setpoint: Setpoint,
    controller: Controller,
    downstream: Downstream,
    above: Box<[Above]>,
    to_master: Option<Return>,
    kept_move: Option<KeptMove>,
    cadence: Option<Cadence>,

    mode: Cell<Option<f32>>,
    /// Only a loop that another feeds keeps one.
    stance: Cell<Stance>,
    output: Source,
    /// The output that it holds for lack of an input, before its selector limits that.
    unlimited: Cell<Option<f32>>,
    bad_input: Timer,
    /// How long it has been kept from controlling.
    paused: Timer,
    /// When it was last put in manual by its latch, until an operator takes it out.
    latched_at: Cell<Millis>,
    /// When it last latched, or a program put it in manual. A move from before that was not meant for now.
    manual_since: Cutoff,
    /// When something else last moved its actuators, if it has a master or a selector.
    moved_at: Option<Cell<Millis>>,
    /// Whether tracking placed the output, and nothing has been told to move it since.
    is_parked: Cell<bool>,
    /// Whether the output is its own to hold, and not still to be found from what lies downstream.
    is_placed: Cell<bool>,
    /// Whether an outage has latched it, and nothing has been told to move its output since. That
    /// output is then only what was found, and no setpoint for an inner loop to work to.
    is_suspended: Cell<bool>,
    /// Whether the output means anything: its device is within reach, and no fault has stopped it.
    is_sound: Cell<bool>,
    is_faulted: Cell<bool>,
    /// Whether logic or the sweep has sent it to its safe state, and nothing has been told to move it since.
    is_resting: Cell<bool>,
    /// Its last move in manual, until its device has been in reach for long enough to have taken that.
    undelivered: Cell<Option<f32>>,
    /// When a client ordered that, unless the safe state or a gateway's restart has come since.
    ordered_at: Cell<Millis>,
    in_reach: Timer,
    hand_move: HandMove,
    /// Whether that may have been so when control lost its memory.
    may_rest: Cell<bool>,
    /// Whether its own actuators have been seen out of their safe states since then, and since it last rested.
    is_astir: Cell<bool>,
}

#[derive(Debug)]
enum Downstream {
    Legs(Legs),
    Inner(Box<LoopBlock>),
    Others(Others),
}

impl LoopBlock {
    pub fn new(layout: &mut Layout<'_>, number: usize) -> Self {
        let config = &layout.line.loops[number];
        let _named = layout.name(Scope::Loop(config));
        let (min, max) = layout.line.catalog.span(config.pv);
        let tracking = config.tracking.as_ref();
        let is_fed =
            matches!(config.remote, Some(Remote::Master { .. })) || !config.rivals.is_empty();
        let has_legs = matches!(config.target, Target::Legs(_));
        let ends_a_cascade = has_legs && config.remote.is_some();
        Self {
            number,
            points: config.points,
            latches: config.latch,
            is_paired: layout.line.partner(layout.gateway).is_some(),
            limits: Limits::new(layout, config),
            span: max - min,
            measurement: layout.signal(config.pv),
            target_mode: layout.slot(config.points.mode),
            manual: layout.slot(config.points.manual),
            held: config.points.held.map(|point| layout.slot(point)),
            tracking: Guards::interlocks(
                layout,
                &config.name,
                tracking.map_or(&[], |tracking| &tracking.when),
            ),
            tracked_output: tracking.map(|tracking| tracking.output),
            tracked_actuators: tracking
                .map(|_| moved_by(layout, number).into())
                .unwrap_or_default(),
            setpoint: Setpoint::new(layout, config),
            controller: Controller::new(layout, config),
            mode: layout.kept(config.points.actual_mode),
            output: layout.source(config.points.output),
            bad_input: Timer::new(layout),
            paused: Timer::new(layout),
            latched_at: layout.cutoff(config.points.mode),
            manual_since: Cutoff::new(layout, config.points.manual),
            moved_at: is_fed.then(|| layout.cell()),
            is_parked: layout.cell(),
            is_placed: layout.cell(),
            is_suspended: layout.cell(),
            is_sound: layout.soundness(config.points.output),
            is_faulted: layout.cell(),
            is_resting: layout.cell(),
            undelivered: layout.cell(),
            ordered_at: layout.cell(),
            in_reach: Timer::new(layout),
            hand_move: HandMove::new(layout),
            may_rest: if has_legs { Cell::ABSENT } else { layout.cell() },
            is_astir: if ends_a_cascade { layout.cell() } else { Cell::ABSENT },
            downstream: match &config.target {
                Target::Legs(legs) => Downstream::Legs(Legs::new(layout, legs)),
                Target::Inner(at) => Downstream::Inner(Box::new(Self::new(layout, *at))),
                Target::Followers(all) => Downstream::Others(Others::followers(layout, all)),
                Target::Selector(at) => Downstream::Others(Others::selector(layout, *at)),
            },
            above: Above::all(layout, number),
            to_master: Return::of_follower(layout, config),
            kept_move: KeptMove::of_feeder(layout, config),
            cadence: config.sample.map(|it| Cadence::new(layout, it, config.pv)),
            unlimited: if config.rivals.is_empty() { Cell::ABSENT } else { layout.cell() },
            stance: match is_fed
                || matches!(config.remote, Some(Remote::Outer))
                || matches!(config.target, Target::Followers(_))
            {
                true => layout.stance(config.points.actual_mode),
                false => Cell::ABSENT,
            },
        }
    }

    /// A mode is a setting like any other, until the loop has latched. To leave manual is then an order.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        self.refuse_a_survivors_old_release(scan);
        self.take_manual_mode(scan);
        if self.may_have_lost_its_latch(scan) && scan.order(self.target_mode, 0) != Order::Timely {
            scan.reply(self.target_mode, Mode::Manual.value());
            scan.set(self.latched_at, LONG_AGO);
            scan.set(self.is_suspended, true);
        }
        let latched_at = scan.get(self.latched_at);
        if latched_at != 0 && scan.refuse_if_late(self.target_mode, latched_at) == Order::Timely {
            scan.set(self.latched_at, 0);
            scan.set(self.is_faulted, false);
        }
        if let Some(inner) = self.inner() {
            inner.take_orders(scan);
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let upset = self.settle(scan);
        self.rest_with_master(scan);
        self.compute(scan, None, upset);
    }

    /// A value that someone chose is shown exactly, and one that moves by itself within a deadband.
    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        let (mode, points) = (self.mode(state), self.points);
        let output =
            if state.get(self.is_sound) { scan::read(self.output, state, &[]) } else { None };
        let is_still = matches!(mode, Mode::Manual | Mode::Tracking);
        let deadband = |is_chosen| if is_chosen { 0.0 } else { DEADBAND };
        let setpoint_deadband = deadband(mode == Mode::Auto) * self.span as f32 / 100.0;
        let each = [
            (points.working_setpoint, Some(self.setpoint.working(state)), setpoint_deadband),
            (points.output, output, deadband(is_still)),
            (points.actual_mode, Some(mode.value()), 0.0),
        ];
        shown.extend(each.map(|(point, value, deadband)| Shown {
            point,
            value: value.map(|value| value as f32),
            deadband,
        }));
        if let Some(inner) = self.inner() {
            inner.show(state, shown);
        }
    }

    /// A survivor's write that control never took may be saved days later, when that copy returns. It must not set a
    /// loop going then, with nobody at hand.
    fn refuse_a_survivors_old_release(&self, scan: &mut Scan<'_>) {
        let Some(write) = scan.write(self.target_mode) else { return };
        let (position, origin) = write.turn;
        let is_from_a_table = origin != OverrideId::default() && position != LogPosition::UNSAVED;
        let was_manual = Mode::of(self.target_mode.value(scan.before)) == Mode::Manual;
        if is_from_a_table && was_manual && write.issued.is_none() {
            scan.put_back(self.target_mode);
        }
    }

    /// A loop that was not in manual obeys `.MAN` only from the write that puts it there, even if that has gone ahead.
    fn take_manual_mode(&self, scan: &mut Scan<'_>) {
        if !scan.is_start && !scan.was_ahead && self.mode(scan.before) == Mode::Manual {
            return;
        }
        let since = scan.write(self.target_mode).map(|it| it.since);
        if self.target(scan) != Mode::Manual || scan.write(self.manual).map(|it| it.turn) < since {
            scan.disregard(self.manual);
        }
    }

    /// A client's write of the same step outranks it, and only an operator releases a loop that has faulted.
    fn take_programs_mode(&self, scan: &mut Scan<'_>) {
        let is_free =
            scan.get(self.latched_at) == 0 && scan.order(self.target_mode, 0) == Order::None;
        let asked = scan.asked(self.target_mode).map(Mode::of);
        if let Some(mode) = asked.filter(|&mode| is_free && mode != self.target(scan)) {
            scan.reply(self.target_mode, mode.value());
            self.manual_since.move_to_now(scan);
        }
    }

    /// Decides the actual mode, and whether the controller's memory still fits the output.
    /// Returns what has happened to the actuators at the end of the cascade.
    fn settle(&self, scan: &mut Scan<'_>) -> Upset {
        let upset = match &self.downstream {
            Downstream::Legs(legs) => legs.upset(scan),
            Downstream::Inner(inner) => inner.settle(scan),
            Downstream::Others(_) => Upset::default(),
        };
        self.take_programs_mode(scan);
        for it in self.cadence.iter() {
            it.watch(scan);
        }
        scan.set(self.stance, self.stance_after(scan, upset));
        let mode = self.actual_mode(scan, upset);
        scan.set(self.mode, Some(mode.value() as f32));
        scan.set(self.is_sound, !upset.is_lost && !scan.get(self.is_faulted));

        self.note_stir(scan, upset);
        self.keep_in_step(scan, mode, upset);
        self.find_output(scan, mode, upset);
        upset
    }

    fn actual_mode(&self, scan: &mut Scan<'_>, upset: Upset) -> Mode {
        let target = self.target(scan);
        let tracking = self.tracking.check(scan);
        let good = scan.raw(self.measurement).is_some()
            && self.setpoint.is_good(scan, target)
            && self.controller.is_good(scan)
            && self.limits.room(scan).is_some();
        let long_bad = self.bad_input.has_lasted(scan, !good, GRACE_S);
        let forced = matches!(tracking, Verdict::Obstacle(_));
        if forced {
            for &actuator in self.tracked_actuators.iter() {
                scan.claim(actuator);
            }
        }
        let was_safe = self.was_safe(scan, upset);
        let latched = self.latches && (long_bad || forced || was_safe);
        // A sensor that stays bad does not latch it again, or no operator could move the output.
        if latched && (forced || was_safe || target != Mode::Manual) {
            self.latch(scan);
            scan.set(self.is_suspended, scan.get(self.is_suspended) || was_safe);
        }
        let is_unheard = match &self.downstream {
            Downstream::Legs(_) => false,
            Downstream::Inner(inner) => inner.mode(&scan.next.state) != Mode::Cascade,
            Downstream::Others(others) => !others.are_listening(scan),
        };
        let waits = self.awaits_feeders(scan, upset) && target != Mode::Manual;
        let is_cut_off = is_unheard || upset.is_lost || upset.forced_to.is_some();
        let is_clear = tracking == Verdict::Clear && !latched;
        let is_free = is_clear && !is_cut_off && !upset.is_moved && !upset.was_safe;
        let is_returning = self.awaits_master(scan, is_free, good);
        let stance = scan.get(self.stance);
        let is_limited = is_free && !waits && !good && !stance.is_overruled;
        scan.set(self.stance, Stance { is_limited, ..stance });
        match () {
            _ if forced => Mode::Tracking,
            _ if is_cut_off || waits => Mode::Initializing,
            _ if !is_clear || !good => Mode::Manual,
            _ if is_returning => Mode::Initializing,
            _ => target,
        }
    }

    /// A gateway does not know of a device's watchdog, nor whether its own last life went safe.
    fn was_safe(&self, scan: &Scan<'_>, upset: Upset) -> bool {
        upset.was_safe
            || upset.is_moved
                && !scan.is_start
                && upset.forced_to.is_none()
                && self.legs().is_some_and(|it| it.stand_safe(scan))
    }

    /// A latch can be set while nothing is saved, as when the power is failing, and it need leave no
    /// trace in the plant. So only a loop that has never run starts from nothing unlatched.
    fn may_have_lost_its_latch(&self, scan: &Scan<'_>) -> bool {
        let has_run = |held| scan.is_approximate || scan.setting(held) != 0.0;
        scan.is_start && self.held.is_some_and(has_run)
    }

    fn latch(&self, scan: &mut Scan<'_>) {
        scan.reply(self.target_mode, Mode::Manual.value());
        scan.set(self.latched_at, scan.now);
        self.manual_since.move_to_now(scan);
    }

    /// `outer` is the output of the loop above, if there is one.
    fn compute(&self, scan: &mut Scan<'_>, outer: Option<f64>, upset: Upset) {
        let mode = self.mode(&scan.next.state);
        let moved = match mode {
            Mode::Manual => self.manual_move(scan),
            Mode::Auto | Mode::Cascade => self.control(scan, mode, outer).ok(),
            Mode::Initializing if self.may_hold(scan, upset) => self.unheard_move(scan, upset),
            Mode::Initializing => self.move_for_a_lost_device(scan),
            Mode::Tracking => self.tracked_output,
        };
        let moved = self.with_kept_move(scan, moved);
        let moved = self.with_forgotten_move(scan, (mode, upset), moved);
        let moved = self.with_undelivered_move(scan, mode, moved);
        if matches!(mode, Mode::Auto | Mode::Cascade) {
            if let Some(output) = moved {
                self.steer(scan, output);
            }
        } else {
            if let Some(output) = moved {
                self.place(scan, output);
            }
            self.controller.pause(scan);
            self.ramp_between_samples(scan);
        }
        if (mode, moved) == (Mode::Manual, None) {
            self.heed_guards(scan);
        } else {
            scan.set(self.unlimited, None);
        }
        if let (Mode::Manual, Some(_), Downstream::Legs(legs)) = (mode, moved, &self.downstream) {
            legs.note_order(scan, scan.issued(self.manual).unwrap_or(scan.get(self.ordered_at)));
        }
        if moved.is_some() {
            scan.set(self.is_parked, mode == Mode::Tracking);
            scan.set(self.is_placed, true);
            scan.set(self.is_suspended, false);
        }
        self.keep_at_rest(scan, mode, moved);
        self.judge_hand_move(scan, mode, upset);
        if let Some(inner) = self.inner()
            && scan.get(self.is_suspended)
        {
            inner.await_setpoint(scan);
        }
        if scan.get(self.is_faulted) {
            scan.next.faulted.insert(self.number);
        }
        let is_held = u8::from(scan.get(self.latched_at) != 0).into();
        if let Some(held) = self.held {
            scan.reply(held, is_held);
        }
        self.note_stance(scan, upset, mode == Mode::Manual && moved.is_some());
        if let Some(it) = self.inner() {
            it.compute(scan, scan.read(self.output), upset);
        }
    }

    /// A write to `.MAN` is an order to move, and not a standing position: otherwise a change to
    /// manual would jump to whatever was written last week.
    fn manual_move(&self, scan: &mut Scan<'_>) -> Option<f64> {
        let is_ordered = self.manual_since.judge(scan, self.manual, None) == Order::Timely;
        let asked = scan.asked(self.manual).filter(|_| !scan.get(self.is_faulted));
        is_ordered
            .then(|| scan.setting(self.manual))
            .or_else(|| self.late_move_toward_safe(scan))
            .or(asked)
            .inspect(|_| self.controller.forget(scan))
    }

    /// A fault leaves the output where it is, and the loop in manual until an operator says otherwise.
    fn control(&self, scan: &mut Scan<'_>, mode: Mode, outer: Option<f64>) -> Result<f64, Fault> {
        self.try_control(scan, mode, outer).inspect_err(|Fault| {
            self.latch(scan);
            scan.set(self.mode, Some(Mode::Manual.value() as f32));
            scan.set(self.is_faulted, true);
            scan.set(self.is_sound, false);
        })
    }

    fn try_control(
        &self,
        scan: &mut Scan<'_>,
        mode: Mode,
        outer: Option<f64>,
    ) -> Result<f64, Fault> {
        let last_output = scan.read(self.output).ok_or(Fault)?;
        let passed_over_by = self.others().and_then(|it| it.passed_over_by(scan, last_output));
        let demand = controller::Demand {
            setpoint: self.setpoint.next(scan, mode, outer).ok_or(Fault)?,
            last_setpoint: self.setpoint.working(&scan.next.state),
            measurement: scan.raw(self.measurement).ok_or(Fault)?,
            last_output,
            room: self.limits.room(scan).ok_or(Fault)?,
            passed_over_by,
            stuck: self.stuck_downstream(scan),
            was_unheard: scan.is_start || self.mode(scan.before) == Mode::Initializing,
            was_paused: self.was_paused(scan),
        };
        let output = self.controller.run(scan, &demand, self.limits.fixed)?;
        self.setpoint.follow(scan, demand.setpoint);
        Ok(output)
    }

    /// For an output that someone has chosen: every leg goes straight to its place.
    fn place(&self, scan: &mut Scan<'_>, output: f64) {
        if let Downstream::Legs(legs) = &self.downstream {
            legs.align(scan);
        }
        self.steer(scan, output);
    }

    fn steer(&self, scan: &mut Scan<'_>, output: f64) {
        self.note_output(scan, output);
        if let Downstream::Legs(legs) = &self.downstream {
            legs.drive(scan, output);
        }
    }

    /// An output that is its actuator's own needs no noting.
    fn note_output(&self, scan: &mut Scan<'_>, output: f64) {
        if let Source::Kept(cell) = self.output {
            scan.set(cell, Some(output as f32));
        }
    }

    /// The way in which a change of our output would be in vain.
    fn stuck_downstream(&self, scan: &Scan<'_>) -> Option<Stuck> {
        let Some(inner) = self.inner() else { return self.others()?.stuck(scan) };
        inner.limits.stuck(scan, scan.read(inner.output)?, || inner.stuck_downstream(scan))
    }

    fn target(&self, scan: &Scan<'_>) -> Mode {
        Mode::of(scan.setting(self.target_mode))
    }

    fn mode(&self, state: &State) -> Mode {
        Mode::of(state.get(self.mode).unwrap_or_default().into())
    }

    /// The actuators at the end of the cascade.
    fn legs(&self) -> Option<&Legs> {
        if let Downstream::Legs(legs) = &self.downstream {
            Some(legs)
        } else {
            self.inner()?.legs()
        }
    }

    fn inner(&self) -> Option<&Self> {
        if let Downstream::Inner(inner) = &self.downstream { Some(inner) } else { None }
    }

    fn others(&self) -> Option<&Others> {
        if let Downstream::Others(others) = &self.downstream { Some(others) } else { None }
    }
}

/// The section's actuators that lie downstream of a loop.
fn moved_by(layout: &Layout<'_>, number: usize) -> Vec<Cell<f32>> {
    let config = &layout.line.loops[number];
    match &config.target {
        _ if config.gateway != layout.gateway => Vec::new(),
        Target::Legs(legs) => legs.iter().map(|leg| layout.output(leg.actuator)).collect(),
        target => target.loops().iter().flat_map(|&below| moved_by(layout, below)).collect(),
    }
}
