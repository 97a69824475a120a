//! A loop: a PID controller with its modes, its setpoint and whatever lies downstream of it.
//!
//! An outer loop owns its inner one. A cycle first settles the modes from the inside out, since a
//! loop can work only if the one below is listening, and then computes from the outside in.

use baton_model::{Leg, Line, Loop, Mode, Remote, Target};

use crate::pid::{Pid, Stuck, Tuning};
use crate::scan::Scan;
use crate::split;
use crate::values::Values;
use crate::watch::{GRACE_S, Guards, Timer, Verdict};

/// In percent of span. Noise moves every output every cycle, and nobody needs that replicated.
const DEADBAND: f64 = 0.05;

#[derive(Debug)]
pub struct LoopBlock {
    config: Loop,
    downstream: Downstream,
    /// The width of the measurement's span.
    span: f64,
    setpoint_limits: (f64, f64),
    tracking: Guards,
    bad_input: Timer,
    mode: Mode,
    working_setpoint: f64,
    output: f64,
    /// The last good reading of the feedforward's sensor.
    disturbance: Option<f64>,
    /// Present only while the loop controls. Each change of mode starts a new one, without a bump.
    pid: Option<Pid>,
}

#[derive(Debug)]
enum Downstream {
    Legs(Vec<Leg>),
    Inner(Box<LoopBlock>),
}

impl LoopBlock {
    pub fn new(line: &Line, config: &Loop) -> Self {
        let (min, max) = line.catalog.span(config.pv);
        let downstream = match &config.target {
            Target::Legs(legs) => Downstream::Legs(legs.clone()),
            Target::Inner(at) => Downstream::Inner(Box::new(Self::new(line, &line.loops[*at]))),
        };
        Self {
            config: config.clone(),
            downstream,
            span: max - min,
            setpoint_limits: line.catalog.span(config.points.setpoint),
            tracking: Guards::interlocks(config.tracking.as_ref().map_or(&[], |t| &t.when)),
            bad_input: Timer::default(),
            mode: Mode::Manual,
            working_setpoint: line.catalog.initial(config.points.setpoint),
            output: 0.0,
            disturbance: None,
            pid: None,
        }
    }

    pub fn run(&mut self, scan: &mut Scan<'_>) {
        self.settle(scan);
        self.compute(scan, None);
    }

    /// Decides the actual mode, and learns where the output stands.
    fn settle(&mut self, scan: &mut Scan<'_>) {
        if let Downstream::Inner(inner) = &mut self.downstream {
            inner.settle(scan);
        }
        let mode = self.actual_mode(scan);
        let goes_on = match scan.resumed {
            true => scan.hint(self.config.points.actual_mode).map(Mode::of) == Some(mode),
            false => self.mode == mode,
        };
        if scan.resumed || !goes_on {
            (self.pid, self.disturbance) = (None, None);
        }
        let hinted = scan.hint(self.config.points.working_setpoint).filter(|_| goes_on);
        let measurement = scan.values.get(self.config.pv);
        self.mode = mode;
        if !self.controls() {
            self.working_setpoint = measurement.unwrap_or(self.working_setpoint);
        } else if scan.resumed {
            self.working_setpoint = hinted.or(measurement).unwrap_or(self.working_setpoint);
        }
        match &self.downstream {
            Downstream::Legs(legs) if scan.resumed => {
                self.output = split::read_back(legs, scan, scan.hint(self.config.points.output));
            }
            Downstream::Inner(inner) if self.pid.is_none() => {
                self.output = inner.setpoint_percent()
            }
            _ => {}
        }
    }

    fn actual_mode(&mut self, scan: &mut Scan<'_>) -> Mode {
        let target = Mode::of(scan.values.setting(self.config.points.mode));
        let tracking = self.tracking.check(scan);
        let mut good = scan.values.get(self.config.pv).is_some();
        if let (Mode::Cascade, Some(Remote::Ratio { of, .. })) = (target, self.config.remote) {
            good &= scan.values.get(of).is_some();
        }
        let long_bad = self.bad_input.has_lasted(scan, !good, GRACE_S);
        let forced = matches!(tracking, Verdict::Obstacle(_));
        let latched = self.config.latch && (long_bad || forced || scan.after_safe_state);
        if latched {
            scan.save(self.config.points.mode, Mode::Manual.value());
        }
        match &self.downstream {
            _ if forced => Mode::Tracking,
            Downstream::Inner(inner) if inner.mode != Mode::Cascade => Mode::Initializing,
            _ if latched || !good || tracking == Verdict::Unknown => Mode::Manual,
            _ => target,
        }
    }

    fn controls(&self) -> bool {
        matches!(self.mode, Mode::Auto | Mode::Cascade)
    }

    /// `outer` is the output of the loop above, if there is one.
    fn compute(&mut self, scan: &mut Scan<'_>, outer: Option<f64>) {
        let manual_move = self.manual_move(scan);
        let moved = match self.mode {
            Mode::Manual => manual_move,
            Mode::Auto | Mode::Cascade => self.control(scan, outer),
            Mode::Initializing => None,
            Mode::Tracking => self.config.tracking.as_ref().map(|tracking| tracking.output),
        };
        self.output = moved.unwrap_or(self.output);
        match &mut self.downstream {
            Downstream::Legs(legs) if moved.is_some() => split::drive(legs, scan, self.output),
            Downstream::Legs(_) => {}
            Downstream::Inner(inner) => inner.compute(scan, Some(self.output)),
        }
        self.publish(scan);
    }

    /// A value that someone chose is shown exactly, and one that moves by itself within a deadband.
    fn publish(&self, scan: &mut Scan<'_>) {
        let points = self.config.points;
        let deadband = |is_chosen| if is_chosen { 0.0 } else { DEADBAND };
        // That includes a ramp, or each new holder would take it up from a deadband behind.
        let setpoint_deadband = deadband(self.mode == Mode::Auto) * self.span / 100.0;
        scan.publish_beyond(setpoint_deadband, points.working_setpoint, self.working_setpoint);
        let is_placed = matches!(self.mode, Mode::Manual | Mode::Tracking);
        scan.publish_beyond(deadband(is_placed), points.output, self.output);
        scan.publish(points.actual_mode, self.mode.value());
        scan.publish(points.manual_seen, scan.values.setting(points.manual));
    }

    /// A write to `.MAN` is an order to move, and not a standing position: otherwise a change to
    /// manual would jump to whatever was written last week.
    fn manual_move(&self, scan: &mut Scan<'_>) -> Option<f64> {
        let points = self.config.points;
        let (value, fresh) =
            (scan.values.setting(points.manual), scan.values.take_fresh(points.manual));
        let unseen = scan.hint(points.manual_seen).is_some_and(|seen| seen as f32 != value as f32);
        (if scan.resumed { unseen } else { fresh }).then_some(value)
    }

    fn control(&mut self, scan: &Scan<'_>, outer: Option<f64>) -> Option<f64> {
        let (measurement, setpoint) =
            (scan.values.get(self.config.pv)?, self.setpoint(scan, outer)?);
        let tuning = self.tuning(scan.values);
        let mut pid = self.pid.take().unwrap_or_else(|| {
            let before = self.predecessors_setpoint(scan, setpoint, tuning.gain);
            Pid::start(tuning, before.unwrap_or(setpoint), measurement, self.output)
        });
        pid.retune(tuning);
        pid.shift(self.feedforward(scan.values));
        pid.set_stuck(self.stuck_downstream());
        let output = pid.step(setpoint, measurement, scan.elapsed_s, self.config.output_limits);
        (self.pid, self.working_setpoint) = (Some(pid), setpoint);
        Some(output)
    }

    /// The working setpoint for this cycle.
    fn setpoint(&self, scan: &Scan<'_>, outer: Option<f64>) -> Option<f64> {
        let (min, max) = self.setpoint_limits;
        match self.config.remote.filter(|_| self.mode == Mode::Cascade) {
            Some(Remote::Outer) => Some(min + (max - min) * outer? / 100.0),
            Some(Remote::Ratio { of, ratio }) => {
                Some((scan.values.get(of)? * scan.values.setting(ratio)).clamp(min, max))
            }
            None => {
                let points = self.config.points;
                let per_min = points.ramp.map(|id| scan.values.setting(id));
                let reach =
                    per_min.map_or(f64::INFINITY, |per_min| per_min * scan.elapsed_s / 60.0);
                let from = self.working_setpoint;
                Some(scan.values.setting(points.setpoint).clamp(from - reach, from + reach))
            }
        }
    }

    /// The output of an outer loop that would ask for the present working setpoint.
    fn setpoint_percent(&self) -> f64 {
        let (min, max) = self.setpoint_limits;
        (100.0 * (self.working_setpoint - min) / (max - min)).clamp(0.0, 100.0)
    }

    /// The setpoint behind the output that was read back, if a newer one has yet to act on it.
    ///
    /// The hints may be older than that output. If it is nearer to where the new setpoint would have
    /// sent the hinted output, the step has been made already, and must not be made twice.
    fn predecessors_setpoint(&self, scan: &Scan<'_>, setpoint: f64, gain: f64) -> Option<f64> {
        let Loop { points, output_limits: (low, high), .. } = self.config;
        scan.hint(points.actual_mode)
            .filter(|&mode| scan.resumed && Mode::of(mode) == self.mode)?;
        let (before, unstepped) = (scan.hint(points.working_setpoint)?, scan.hint(points.output)?);
        let stepped = (unstepped + gain * (setpoint - before)).clamp(low, high);
        ((self.output - unstepped).abs() < (self.output - stepped).abs()).then_some(before)
    }

    /// How far the disturbance has moved the output since the last cycle. Only changes count, so
    /// neither the first reading nor a bad one makes a bump.
    fn feedforward(&mut self, values: &Values) -> f64 {
        let Some(feedforward) = self.config.feedforward else { return 0.0 };
        let before = std::mem::replace(&mut self.disturbance, values.get(feedforward.from));
        self.disturbance.zip(before).map_or(0.0, |(now, before)| feedforward.gain * (now - before))
    }

    /// The way in which a change of our output would be in vain.
    fn stuck_downstream(&self) -> Option<Stuck> {
        let Downstream::Inner(inner) = &self.downstream else { return None };
        let stuck = match inner.config.output_limits {
            (low, _) if inner.output <= low => Stuck::Low,
            (_, high) if inner.output >= high => Stuck::High,
            _ => inner.stuck_downstream()?,
        };
        Some(if inner.config.direct { stuck.opposite() } else { stuck })
    }

    fn tuning(&self, values: &Values) -> Tuning {
        let points = self.config.points;
        let sign = if self.config.direct { -1.0 } else { 1.0 };
        Tuning {
            gain: sign * values.setting(points.gain) * 100.0 / self.span,
            integral_s: points.integral.map(|id| values.setting(id)),
            derivative_s: points.derivative.map(|id| values.setting(id)),
        }
    }
}
