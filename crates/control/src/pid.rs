//! The PID algorithm, in the standard form, with the derivative on the measurement.

/// The derivative's filter has a time constant of the derivative time divided by this, which also
/// bounds how much it amplifies noise.
const DERIVATIVE_FILTER: f64 = 8.0;
/// How many of its time constants that filter needs to come within 2% of a steady slope.
const WARM_UP: f64 = 4.0;
/// The time constant with which an output glides from where it was found to where it belongs.
const GLIDE_S: f64 = 10.0;

/// What is left of that distance after so long.
pub(crate) fn glide(distance: f64, elapsed_s: f64) -> f64 {
    distance * GLIDE_S / (GLIDE_S + elapsed_s)
}

/// A controller's tuning.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tuning {
    /// Output for each unit of error. It is negative if the output rises with the measurement.
    pub gain: f64,
    /// The integral time, or `None` for no integral action.
    pub integral_s: Option<f64>,
    /// The derivative time, or `None` for no derivative action.
    pub derivative_s: Option<f64>,
}

/// The end against which something downstream of a controller is stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stuck {
    /// A lower output would change nothing.
    Low,
    /// A higher output would change nothing.
    High,
}

impl Stuck {
    /// The other end.
    pub fn opposite(self) -> Self {
        if self == Self::Low { Self::High } else { Self::Low }
    }
}

/// What a controller carries from one step to the next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Memory {
    /// In units of output. It also holds whatever offset made the start bumpless.
    pub integral: f64,
    /// The measurement's filtered rate of change, per second.
    pub slope: f64,
    /// How long it has run, which says whether `slope` can be believed yet.
    pub age_s: f64,
    pub setpoint: f64,
    pub measurement: f64,
}

/// A controller in automatic. For a bumpless transfer, start a new one from the present output.
#[derive(Clone, Debug)]
pub struct Pid {
    tuning: Tuning,
    memory: Memory,
    stuck: Option<Stuck>,
}

impl Pid {
    /// A controller that would have given `output` for this setpoint and measurement.
    pub fn start(tuning: Tuning, setpoint: f64, measurement: f64, output: f64) -> Self {
        let memory = Memory { integral: 0.0, slope: 0.0, age_s: 0.0, setpoint, measurement };
        let mut pid = Self::resume(tuning, memory);
        pid.memory.integral = output - pid.fast_terms();
        pid
    }

    pub(crate) fn resume(tuning: Tuning, memory: Memory) -> Self {
        Self { tuning, memory, stuck: None }
    }

    pub(crate) fn memory(&self) -> Memory {
        self.memory
    }

    /// Changes the tuning without moving the output. At a limit, the integral changes only by what it
    /// takes to stay there.
    pub fn retune(&mut self, tuning: Tuning, (low, high): (f64, f64)) {
        let before = self.unlimited_output();
        self.tuning = tuning;
        let after = self.unlimited_output();
        self.memory.integral += match before {
            _ if before >= high => (high - after).max(0.0),
            _ if before <= low => (low - after).min(0.0),
            _ => before - after,
        };
    }

    /// A start from a large error leaves an integral beyond the limits, which only that error offsets.
    /// This takes back as much of it as no longer shows in the output, so that the output leaves its
    /// limit when the error changes sign. `feedforward` is the part that is no integral of the error.
    pub(crate) fn unwind(&mut self, (low, high): (f64, f64), feedforward: f64) {
        let (output, integral) = (self.unlimited_output(), self.memory.integral);
        let above = output.min(integral - feedforward.max(0.0)) - high;
        let below = output.max(integral - feedforward.min(0.0)) - low;
        self.memory.integral -= above.max(0.0) + below.min(0.0);
    }

    /// Keeps the integral from winding up against an inner loop's limit.
    pub fn set_stuck(&mut self, stuck: Option<Stuck>) {
        self.stuck = stuck;
    }

    /// Draws the integral toward an output that was chosen in place of ours, and is `by` higher.
    /// A controller that is passed over so comes to rest just its proportional term away from it.
    pub(crate) fn follow(&mut self, by: f64, elapsed_s: f64) {
        let share = self.tuning.integral_s.map_or(0.0, |time| (elapsed_s / time).min(1.0));
        self.memory.integral += by * share;
    }

    /// Moves the bias of a controller with no integral action toward an output. `left` gives what remains of a distance.
    pub(crate) fn move_bias(&mut self, toward: f64, left: impl FnOnce(f64) -> f64) {
        self.memory.integral = toward + left(self.memory.integral - toward);
    }

    /// The output, `elapsed_s` after the last one, between the low and the high limit.
    pub fn step(
        &mut self,
        setpoint: f64,
        measurement: f64,
        elapsed_s: f64,
        limits: (f64, f64),
    ) -> f64 {
        self.follow_slope(measurement - self.memory.measurement, elapsed_s);
        (self.memory.setpoint, self.memory.measurement) = (setpoint, measurement);
        let (low, high) = limits;
        let output = self.unlimited_output();
        let Tuning { gain, integral_s, .. } = self.tuning;
        let wanted =
            integral_s.map_or(0.0, |time| gain * (setpoint - measurement) * elapsed_s / time);
        // Anti-windup: the integral may carry the output up to a limit, but never beyond it.
        let down = if self.stuck == Some(Stuck::Low) { 0.0 } else { (low - output).min(0.0) };
        let up = if self.stuck == Some(Stuck::High) { 0.0 } else { (high - output).max(0.0) };
        let growth = wanted.clamp(down, up);
        self.memory.integral += growth;
        // Exactly at a limit when it is reached, since an outer loop looks for that.
        (output + if growth == 0.0 { 0.0 } else { wanted }).clamp(low, high)
    }

    fn follow_slope(&mut self, rise: f64, elapsed_s: f64) {
        let Tuning { gain, derivative_s: Some(derivative_s), .. } = self.tuning else { return };
        let (memory, filter_s) = (&mut self.memory, derivative_s / DERIVATIVE_FILTER);
        let slope = (filter_s * memory.slope + rise) / (filter_s + elapsed_s);
        // The output that we started from already answered whatever slope there was. While the
        // filter is only finding that out, it must not be answered again.
        if memory.age_s < WARM_UP * (filter_s + elapsed_s) {
            memory.integral += gain * derivative_s * (slope - memory.slope);
        }
        (memory.slope, memory.age_s) = (slope, memory.age_s + elapsed_s);
    }

    fn unlimited_output(&self) -> f64 {
        self.fast_terms() + self.memory.integral
    }

    /// The proportional and derivative terms.
    fn fast_terms(&self) -> f64 {
        let Memory { setpoint, measurement, slope, .. } = self.memory;
        let anticipated = measurement + self.tuning.derivative_s.unwrap_or(0.0) * slope;
        self.tuning.gain * (setpoint - anticipated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: (f64, f64) = (0.0, 100.0);
    const TUNING: Tuning = Tuning { gain: 2.0, integral_s: Some(10.0), derivative_s: Some(4.0) };

    #[test]
    fn it_starts_from_the_given_output_whatever_the_error() {
        let mut pid = Pid::start(TUNING, 80.0, 20.0, 33.0);
        assert_eq!(pid.step(80.0, 20.0, 0.0, LIMITS), 33.0);
    }

    #[test]
    fn after_an_hour_at_a_limit_it_leaves_as_soon_as_the_error_falls() {
        let mut pid = Pid::start(Tuning { derivative_s: None, ..TUNING }, 50.0, 50.0, 50.0);
        let outputs: Vec<_> = (0..36_000).map(|_| pid.step(60.0, 50.0, 0.1, LIMITS)).collect();
        assert_eq!(outputs.last(), Some(&100.0));
        assert!(pid.step(60.0, 55.0, 0.1, LIMITS) < 91.0);
    }

    #[test]
    fn a_setpoint_step_does_not_kick_the_derivative() {
        let mut pid = Pid::start(Tuning { integral_s: None, ..TUNING }, 50.0, 50.0, 50.0);
        assert_eq!(pid.step(55.0, 50.0, 0.1, LIMITS), 60.0);
    }

    #[test]
    fn the_derivative_follows_a_ramp_but_bounds_a_spike() {
        let tuning = Tuning { integral_s: None, ..TUNING };
        let mut steady = Pid::start(tuning, 0.0, 0.0, 50.0);
        steady.step(0.0, 0.0, 60.0, LIMITS);
        let spike = steady.clone().step(0.0, 1.0, 0.001, LIMITS) - 50.0;
        assert!((-2.0 * (1.0 + DERIVATIVE_FILTER)..-2.0 * DERIVATIVE_FILTER).contains(&spike));
        assert!((after_a_ramp(steady) - (50.0 - 2.0 * 4.0)).abs() < 1e-3);
    }

    #[test]
    fn started_on_a_ramp_it_does_not_answer_the_slope_a_second_time() {
        let output = after_a_ramp(Pid::start(TUNING, 0.0, 0.0, 50.0));
        assert!((output - 50.0).abs() < 0.15, "{output}");
    }

    /// The output after setpoint and measurement have risen together, by 1 a second.
    fn after_a_ramp(mut pid: Pid) -> f64 {
        let ramp = (1..=100).map(|i| f64::from(i) * 0.1);
        ramp.fold(0.0, |_, both| pid.step(both, both, 0.1, LIMITS))
    }

    #[test]
    fn new_tuning_does_not_move_the_output() {
        let mut pid = Pid::start(TUNING, 60.0, 50.0, 40.0);
        let before = pid.step(60.0, 51.0, 0.1, LIMITS);
        pid.retune(Tuning { gain: 7.0, integral_s: Some(3.0), derivative_s: Some(1.0) }, LIMITS);
        assert!((pid.step(60.0, 51.0, 0.0, LIMITS) - before).abs() < 1e-9);
    }
}
