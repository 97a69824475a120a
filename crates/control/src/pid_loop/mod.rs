//! A loop: a PID controller with its modes, its setpoint and whatever lies downstream of it.
//!
//! An outer loop owns its inner one. A cycle first settles the modes from the inside out, since a
//! loop can work only if the one below is listening, and then computes from the outside in.

mod controller;
mod others;
mod setpoint;

use baton_model::{Line, Loop, LoopPoints, Mode, Remote, Target, fingerprint};

use self::controller::{Controller, Fault};
use self::others::{Limits, Others};
use self::setpoint::Setpoint;
use crate::hold::Hold;
use crate::layout::{Layout, Slot, Source};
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
    number: u16,
    points: LoopPoints,
    latches: bool,
    limits: Limits,
    /// The width of the measurement's span.
    span: f64,
    measurement: Source,
    target_mode: Slot,
    manual: Slot,
    hold: Hold,
    tracking: Guards,
    tracked_output: Option<f64>,
    setpoint: Setpoint,
    controller: Controller,
    downstream: Downstream,

    mode: Cell<Option<f32>>,
    output: Source,
    bad_input: Timer,
    /// How long it has been kept from controlling.
    paused: Timer,
    /// When it was last put in manual by its latch, until an operator takes it out.
    latched_at: Cell<Millis>,
    /// When something else last moved its actuators, if it has a master or a selector.
    moved_at: Option<Cell<Millis>>,
    /// Whether tracking placed the output, and nothing has been told to move it since.
    is_parked: Cell<bool>,
    is_lost: Cell<bool>,
    is_faulted: Cell<bool>,
    /// From a revision that adds it, or changes what its controller works on, until the next step.
    is_changed: Cell<bool>,
}

#[derive(Debug)]
enum Downstream {
    Legs(Legs),
    Inner(Box<LoopBlock>),
    Others(Others),
}

impl LoopBlock {
    /// A section's outermost loops, in the order in which to run them: those that feed others come first.
    pub fn all(layout: &mut Layout<'_>) -> Box<[Self]> {
        let (loops, gateway) = (&layout.line.loops, layout.gateway);
        let is_outermost = |&at: &usize| {
            loops[at].gateway == gateway && !matches!(loops[at].remote, Some(Remote::Outer))
        };
        let outermost = (0..loops.len()).filter(is_outermost);
        let mut all: Box<[_]> = outermost.map(|at| Self::new(layout, at)).collect();
        all.sort_by_key(|block| block.legs().is_some());
        all
    }

    fn new(layout: &mut Layout<'_>, number: usize) -> Self {
        let config = &layout.line.loops[number];
        let (min, max) = layout.line.catalog.span(config.pv);
        let tracking = config.tracking.as_ref();
        layout.named(&("loop", config.points.mode));
        let (bad_input, paused) = (Timer::new(layout), Timer::new(layout));
        let (latched_at, is_lost, is_faulted) = (layout.cell(), layout.cell(), layout.cell());
        let is_fed =
            matches!(config.remote, Some(Remote::Master { .. })) || !config.rivals.is_empty();
        let moved_at = is_fed.then(|| layout.cell());
        layout.named(&("tracking", config.points.mode, tracking));
        let guards = Guards::interlocks(
            layout,
            &config.name,
            tracking.map_or(&[], |tracking| &tracking.when),
        );
        let is_parked = layout.cell();
        layout.named(&("setpoint", config.points.mode, config.points.ramp));
        let setpoint = Setpoint::new(layout, config);
        layout.named(&("controller", controller_shape(layout.line, config)));
        Self {
            is_changed: layout.newness(),
            number: number as u16,
            points: config.points,
            latches: config.latch,
            limits: Limits::new(layout, config),
            span: max - min,
            measurement: layout.source(config.pv),
            target_mode: layout.slot(config.points.mode),
            manual: layout.slot(config.points.manual),
            hold: Hold::new(layout, config.points.held),
            tracking: guards,
            tracked_output: tracking.map(|tracking| tracking.output),
            setpoint,
            controller: Controller::new(layout, config),
            mode: layout.kept(config.points.actual_mode),
            output: layout.source(config.points.output),
            bad_input,
            paused,
            latched_at,
            moved_at,
            is_parked,
            is_lost,
            is_faulted,
            downstream: match &config.target {
                Target::Legs(legs) => Downstream::Legs(Legs::new(layout, legs)),
                Target::Inner(at) => Downstream::Inner(Box::new(Self::new(layout, *at))),
                Target::Followers(all) => Downstream::Others(Others::followers(layout, all)),
                Target::Selector(at) => Downstream::Others(Others::selector(layout, *at)),
            },
        }
    }

    /// A mode is a setting like any other, until the loop has latched. To leave manual is then an order.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        // The latch may have been set while nothing could be saved, as when the power was failing.
        let is_in_doubt = self.latches && scan.is_start && !scan.step.sample.is_new;
        let was_latched = self.hold.is_inherited(scan) || is_in_doubt && self.looks_latched(scan);
        if was_latched && scan.order(self.target_mode, 0) != Order::Timely {
            scan.reply(self.target_mode, Mode::Manual.value());
            scan.set(self.latched_at, LONG_AGO);
        }
        let latched_at = scan.get(self.latched_at);
        if latched_at != 0 && scan.refuse_if_late(self.target_mode, latched_at) == Order::Timely {
            scan.set(self.latched_at, 0);
            scan.set(self.is_faulted, false);
        }
        self.inner().into_iter().for_each(|inner| inner.take_orders(scan));
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        self.settle(scan);
        self.compute(scan, None);
    }

    /// A value that someone chose is shown exactly, and one that moves by itself within a deadband.
    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        let (mode, points) = (self.mode(state), self.points);
        let is_sound = !state.get(self.is_lost) && !state.get(self.is_faulted);
        let output = scan::read(self.output, state, &[]).filter(|_| is_sound);
        let is_placed = matches!(mode, Mode::Manual | Mode::Tracking);
        let deadband = |is_chosen| if is_chosen { 0.0 } else { DEADBAND };
        let setpoint_deadband = deadband(mode == Mode::Auto) * self.span as f32 / 100.0;
        let each = [
            (points.working_setpoint, Some(self.setpoint.working(state)), setpoint_deadband),
            (points.output, output, deadband(is_placed)),
            (points.actual_mode, Some(mode.value()), 0.0),
        ];
        shown.extend(each.map(|(point, value, deadband)| Shown {
            point,
            value: value.map(|value| value as f32),
            deadband,
        }));
        self.inner().into_iter().for_each(|inner| inner.show(state, shown));
    }

    /// Decides the actual mode, and whether the controller's memory still fits the output.
    /// Returns what has happened to the actuators at the end of the cascade.
    fn settle(&self, scan: &mut Scan<'_>) -> Upset {
        let upset = match &self.downstream {
            Downstream::Legs(legs) => legs.upset(scan),
            Downstream::Inner(inner) => inner.settle(scan),
            Downstream::Others(_) => Upset::default(),
        };
        if scan.get(self.is_changed) {
            self.begin_changed(scan);
        }
        let mode = self.actual_mode(scan, upset);
        scan.set(self.mode, Some(mode.value() as f32));
        scan.set(self.is_lost, upset.is_lost && self.inner().is_none());

        let target = Mode::of(scan.setting(self.target_mode));
        // A force moves the output in each step. So when it ends, the loop goes on from there.
        let is_moved = upset.is_moved || upset.forced_to.is_some();
        let controls = matches!(mode, Mode::Auto | Mode::Cascade);
        let is_long_pause = self.paused.has_lasted(scan, !controls, GRACE_S);
        // Only a step that runs can make up for a change of tuning.
        let is_outdated = is_long_pause || !controls && self.controller.is_retuned(scan);
        let is_adrift = match &self.downstream {
            Downstream::Legs(_) => false,
            Downstream::Inner(inner) => !inner.controller.is_in_step(scan),
            Downstream::Others(_) => mode == Mode::Initializing,
        };
        if target == Mode::Manual || target != Mode::of(self.target_mode.value(scan.before)) {
            self.controller.forget(scan);
        } else if is_moved || is_adrift || is_outdated || mode == Mode::Tracking {
            self.controller.fall_out_of_step(scan);
        }
        let is_in_step = self.controller.is_in_step(scan);
        if let Some(measurement) = scan.read(self.measurement)
            && (is_moved || !controls && !is_in_step)
        {
            self.setpoint.follow(scan, measurement);
        }
        if upset.was_safe || upset.forced_to.is_some() {
            scan.set(self.is_parked, false);
        }
        match &self.downstream {
            Downstream::Legs(_) if upset.is_moved && scan.get(self.is_parked) => {
                self.tracked_output.into_iter().for_each(|output| self.place(scan, output));
            }
            Downstream::Legs(_) if is_moved => self.stand(scan),
            Downstream::Inner(_) if is_adrift || mode == Mode::Initializing && !is_in_step => {
                self.stand(scan)
            }
            Downstream::Others(_) if is_adrift || scan.read(self.output).is_none() => {
                self.stand(scan)
            }
            _ => {}
        }
        upset
    }

    /// Its controller has no memory, and so starts from the output. That must be where things stand.
    fn begin_changed(&self, scan: &mut Scan<'_>) {
        scan.set(self.is_changed, false);
        self.setpoint.go_on(scan, scan.read(self.measurement));
        self.stand(scan);
    }

    /// Takes for its output the one that would leave things where they stand.
    fn stand(&self, scan: &mut Scan<'_>) {
        let output = match &self.downstream {
            Downstream::Legs(legs) => Some(legs.read_back(scan, scan.read(self.output))),
            Downstream::Inner(inner) => Some(inner.setpoint.percent(&scan.next.state)),
            Downstream::Others(others) => others.standing(scan),
        };
        output.into_iter().for_each(|output| self.note_output(scan, output));
    }

    fn actual_mode(&self, scan: &mut Scan<'_>, upset: Upset) -> Mode {
        let target = Mode::of(scan.setting(self.target_mode));
        let tracking = self.tracking.check(scan);
        let good = scan.read(self.measurement).is_some()
            && self.setpoint.is_good(scan, target)
            && self.controller.is_good(scan)
            && self.limits.room(scan).is_some();
        let long_bad = self.bad_input.has_lasted(scan, !good, GRACE_S);
        let forced = matches!(tracking, Verdict::Obstacle(_));
        // A gateway that has restarted does not know whether its last life went safe.
        let was_safe = upset.was_safe
            || upset.is_moved
                && !scan.is_start
                && self.legs().is_some_and(|it| it.stand_safe(scan));
        let latched = self.latches && (long_bad || forced || was_safe);
        // A sensor that stays bad does not latch it again, or no operator could move the output.
        if latched && (forced || was_safe || target != Mode::Manual) {
            self.latch(scan);
        }
        let is_unheard = match &self.downstream {
            Downstream::Legs(_) => false,
            Downstream::Inner(inner) => inner.mode(&scan.next.state) != Mode::Cascade,
            Downstream::Others(others) => !others.are_listening(scan),
        };
        self.moved_at.iter().filter(|_| upset.is_moved).for_each(|&it| scan.set(it, scan.now));
        let waits = self.moved_at.is_some_and(|it| scan.seconds_since(scan.get(it)) < HANDSHAKE_S);
        match () {
            _ if forced => Mode::Tracking,
            _ if upset.forced_to.is_some() => Mode::Initializing,
            _ if is_unheard || upset.is_lost || waits && target != Mode::Manual => {
                Mode::Initializing
            }
            _ if latched || !good || tracking == Verdict::Unknown => Mode::Manual,
            _ => target,
        }
    }

    /// Whether its actuators stand where tracking or the safe state would have left them.
    fn looks_latched(&self, scan: &Scan<'_>) -> bool {
        match &self.downstream {
            Downstream::Inner(inner) => inner.looks_latched(scan),
            Downstream::Legs(legs) => {
                legs.stand_safe(scan)
                    || self.tracked_output.is_some_and(|it| legs.stand_at(scan, it))
            }
            Downstream::Others(_) => false,
        }
    }

    fn latch(&self, scan: &mut Scan<'_>) {
        scan.reply(self.target_mode, Mode::Manual.value());
        scan.set(self.latched_at, scan.now);
    }

    /// `outer` is the output of the loop above, if there is one.
    fn compute(&self, scan: &mut Scan<'_>, outer: Option<f64>) {
        let mode = self.mode(&scan.next.state);
        let moved = match mode {
            Mode::Manual => self.manual_move(scan),
            Mode::Auto | Mode::Cascade => self.control(scan, mode, outer).ok(),
            Mode::Initializing => None,
            Mode::Tracking => {
                self.legs().into_iter().for_each(|legs| legs.protect(scan));
                self.tracked_output
            }
        };
        if let Some(output) = moved {
            self.place(scan, output);
            scan.set(self.is_parked, mode == Mode::Tracking);
        }
        if scan.get(self.is_faulted) {
            scan.next.faulted.push(self.number);
        }
        self.hold.note(scan, scan.get(self.latched_at) != 0);
        self.inner().into_iter().for_each(|inner| inner.compute(scan, scan.read(self.output)));
    }

    /// A write to `.MAN` is an order to move, and not a standing position: otherwise a change to
    /// manual would jump to whatever was written last week.
    fn manual_move(&self, scan: &mut Scan<'_>) -> Option<f64> {
        (scan.order(self.manual, scan.get(self.latched_at)) == Order::Timely).then(|| {
            self.controller.forget(scan);
            scan.setting(self.manual)
        })
    }

    /// A fault leaves the output where it is, and the loop in manual until an operator says otherwise.
    fn control(&self, scan: &mut Scan<'_>, mode: Mode, outer: Option<f64>) -> Result<f64, Fault> {
        self.try_control(scan, mode, outer).inspect_err(|Fault| {
            self.latch(scan);
            scan.set(self.mode, Some(Mode::Manual.value() as f32));
            scan.set(self.is_faulted, true);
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
            measurement: scan.read(self.measurement).ok_or(Fault)?,
            last_output,
            room: self.limits.room(scan).ok_or(Fault)?,
            passed_over_by: passed_over_by.unwrap_or_default(),
            stuck: self.stuck_downstream(scan),
            was_paused: self.paused.since(scan.before).is_some(),
        };
        let output = self.controller.run(scan, &demand, self.limits.fixed)?;
        self.setpoint.follow(scan, demand.setpoint);
        Ok(output)
    }

    fn place(&self, scan: &mut Scan<'_>, output: f64) {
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
        inner.limits.stuck(scan, inner.output, || inner.stuck_downstream(scan))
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

/// All that a controller's memory depends on. Positions move between revisions, so it has none.
/// A revision that changes it starts the controller again from its output.
pub fn controller_shape(line: &Line, config: &Loop) -> u64 {
    let Loop { pv, direct, remote, feedforward, sample, points, target, .. } = config;
    let downstream = match target {
        Target::Legs(legs) => {
            let key = |id: baton_model::ActuatorId| line.actuators[id.index()].key;
            fingerprint(&Vec::from_iter(
                legs.iter().map(|it| (key(it.actuator), it.closed_at, it.open_at)),
            ))
        }
        Target::Inner(at) => {
            let setpoint = line.loops[*at].points.setpoint;
            fingerprint(&(setpoint, line.catalog.span(setpoint)))
        }
        // A master goes on as it was when followers come and go.
        Target::Followers(_) => 0,
        Target::Selector(at) => fingerprint(&line.loops[*at].points.output),
    };
    fingerprint(&(
        points,
        pv,
        line.catalog.span(*pv),
        direct,
        remote,
        feedforward,
        sample,
        downstream,
    ))
}
