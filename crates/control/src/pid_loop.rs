//! A loop: a PID controller with its modes and its points.

use baton_model::{Line, Loop, Mode};

use crate::pid::{Pid, Tuning};
use crate::program::Scan;
use crate::values::Values;

/// In percent. Noise moves every output every cycle, and nobody needs that replicated.
const OUTPUT_DEADBAND: f32 = 0.05;

#[derive(Debug)]
pub struct LoopBlock {
    config: Loop,
    /// Turns a gain in percent for percent into one in percent for the measurement's unit, signed.
    gain_scale: f64,
    /// Present only while the loop is in automatic.
    pid: Option<Pid>,
}

impl LoopBlock {
    pub fn new(line: &Line, config: &Loop) -> Self {
        let (min, max) = line.catalog.span(config.pv);
        let sign = if config.direct { -1.0 } else { 1.0 };
        Self { config: config.clone(), gain_scale: sign * 100.0 / (max - min), pid: None }
    }

    pub fn run(&mut self, scan: &mut Scan<'_>) {
        let Loop { pv, actuator, points, .. } = self.config;
        let manual_move = self.manual_move(scan);
        let mode = Mode::of(scan.values.setting(points.mode));
        let output = match (mode, scan.values.get(pv)) {
            (Mode::Auto, Some(measurement)) => self.automatic(scan, measurement),
            _ => {
                self.pid = None;
                manual_move.filter(|_| mode == Mode::Manual).unwrap_or(scan.output(actuator))
            }
        };
        scan.drive(actuator, output);
        scan.publish_beyond(OUTPUT_DEADBAND, points.output, output);
        scan.publish(points.working_setpoint, scan.values.setting(points.setpoint));
        scan.publish(points.manual_seen, scan.values.setting(points.manual));
    }

    /// A write to `.MAN` is an order to move, and not a standing position: otherwise a change to
    /// manual would jump to whatever was written last week.
    fn manual_move(&self, scan: &mut Scan<'_>) -> Option<f64> {
        let points = self.config.points;
        let (value, fresh) =
            (scan.values.setting(points.manual), scan.values.take_fresh(points.manual));
        let unseen =
            scan.values.get(points.manual_seen).is_some_and(|seen| seen as f32 != value as f32);
        (if scan.resumed { unseen } else { fresh }).then_some(value)
    }

    fn automatic(&mut self, scan: &Scan<'_>, measurement: f64) -> f64 {
        let (tuning, output) = (self.tuning(scan.values), scan.output(self.config.actuator));
        let setpoint = scan.values.setting(self.config.points.setpoint);
        if scan.resumed {
            let before = self.predecessors_setpoint(scan, tuning.gain).unwrap_or(setpoint);
            self.pid = Some(Pid::start(tuning, before, measurement, output));
        }
        let pid = self.pid.get_or_insert_with(|| Pid::start(tuning, setpoint, measurement, output));
        pid.retune(tuning);
        pid.step(setpoint, measurement, scan.elapsed_s, self.config.output_limits)
    }

    /// The setpoint behind the output that was read back, if a newer one has yet to act on it.
    ///
    /// The hints may be older than that output. If it is nearer to where the new setpoint would have
    /// sent the hinted output, the step has been made already, and must not be made twice.
    fn predecessors_setpoint(&self, scan: &Scan<'_>, gain: f64) -> Option<f64> {
        let Loop { actuator, points, output_limits: (low, high), .. } = self.config;
        let before = scan.values.get(points.working_setpoint)?;
        let unstepped = scan.values.get(points.output)?;
        let step = gain * (scan.values.setting(points.setpoint) - before);
        let (stepped, output) = ((unstepped + step).clamp(low, high), scan.output(actuator));
        ((output - unstepped).abs() < (output - stepped).abs()).then_some(before)
    }

    fn tuning(&self, values: &Values) -> Tuning {
        let points = self.config.points;
        Tuning {
            gain: self.gain_scale * values.setting(points.gain),
            integral_s: points.integral.map(|id| values.setting(id)),
            derivative_s: points.derivative.map(|id| values.setting(id)),
        }
    }
}
