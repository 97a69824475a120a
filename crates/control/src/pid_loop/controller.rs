//! A loop's PID controller, and what it keeps in the state from one cycle to the next.
//!
//! To start a controller from an output, its integral is solved from one reading, noise and all. Integral
//! action soon works that error off, but without it the integral is the loop's *bias*, and the error would
//! stay for good. So a controller starts only when an operator has changed its mode or moved its output. After
//! anything else it keeps its bias, and glides back to it from wherever the output was left.

use baton_model::{Loop, ROUNDING, Select};

use crate::State;
use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot};
use crate::pid::{Memory, Pid, Stuck, Tuning, glide};
use crate::scan::{Millis, Scan};
use crate::state::{Cell, Fixed};

/// The controller's numbers make no sense any more, as after a reading of 1e30.
#[derive(Clone, Copy, Debug)]
pub struct Fault;

/// What the controller is asked in one cycle.
pub struct Demand {
    pub setpoint: f64,
    pub last_setpoint: f64,
    pub measurement: f64,
    pub last_output: f64,
    pub stuck: Option<Stuck>,
    pub was_paused: bool,
    /// Whether nothing listened to its last output.
    pub was_unheard: bool,
    /// What its rivals leave of its output's range.
    pub room: (f64, f64),
    /// How far the output of the selector that it feeds was above its own, if it feeds one.
    pub passed_over_by: Option<f64>,
}

#[derive(Debug)]
pub struct Controller {
    /// From percent of output for each percent of the measurement, to a [`Tuning::gain`].
    gain_scale: f64,
    gain: Slot,
    integral_s: Option<Slot>,
    derivative: Option<Derivative>,
    feedforward: Option<Feedforward>,
    sampler: Option<Sampler>,
    /// How the selector that it feeds chooses, if it feeds one.
    pub select: Option<Select>,

    /// When it last started from an output, while its memory still fits the output.
    in_step_since: Cell<Millis>,
    has_bias: Cell<bool>,
    integral: Cell<Fixed>,
    /// How far the glide has yet to go.
    offset: Cell<Fixed>,
    /// The gain and the derivative time that it last ran with, if they have changed since, in a pause.
    outdated_tuning: [Cell<f64>; 2],
}

#[derive(Debug)]
struct Derivative {
    time_s: Slot,
    slope: Cell<f32>,
    measurement: Cell<f32>,
}

#[derive(Debug)]
struct Feedforward {
    sensor: Signal,
    span: (f64, f64),
    gain: Slot,
    /// Its first good reading since the controller started, and its last.
    first_good: Cell<Option<f32>>,
    last_good: Cell<Option<f32>>,
}

/// Holds the measurement until a point changes.
#[derive(Debug)]
struct Sampler {
    trigger: Signal,
    seen: Cell<f64>,
    seen_at: Cell<Millis>,
    measurement: Cell<f32>,
}

impl Controller {
    pub fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        let _named = layout.name(Scope::Controller(config));
        let (catalog, points) = (&layout.line.catalog, config.points);
        let (min, max) = catalog.span(config.pv);
        Self {
            gain_scale: if config.direct { -100.0 } else { 100.0 } / (max - min),
            gain: layout.slot(points.gain),
            integral_s: points.integral.map(|point| layout.slot(point)),
            derivative: points.derivative.map(|point| Derivative {
                time_s: layout.slot(point),
                slope: layout.busy_cell(true),
                measurement: layout.busy_cell(true),
            }),
            feedforward: config.feedforward.map(|feedforward| Feedforward {
                sensor: layout.signal(feedforward.from),
                span: catalog.span(feedforward.from),
                gain: layout.slot(feedforward.gain),
                first_good: layout.cell(),
                last_good: layout.busy_cell(true),
            }),
            sampler: config.sample.map(|point| Sampler {
                trigger: layout.signal(point),
                seen: layout.cell(),
                seen_at: layout.cell(),
                measurement: layout.cell(),
            }),
            select: config
                .target
                .loops()
                .iter()
                .flat_map(|&at| &layout.line.loops[at].rivals)
                .find(|it| it.1 == points.output)
                .map(|it| it.0),
            in_step_since: layout.cell(),
            has_bias: layout.cell(),
            integral: layout.busy_cell(true),
            offset: layout.cell(),
            outdated_tuning: [layout.cell(), layout.cell()],
        }
    }

    pub fn is_in_step(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.in_step_since) != 0
    }

    pub fn is_sampled(&self) -> bool {
        self.sampler.is_some()
    }

    /// Whether it can tell when a sample comes, if it waits for them.
    pub fn is_good(&self, scan: &Scan<'_>) -> bool {
        self.sampler.as_ref().is_none_or(|sampler| scan.raw(sampler.trigger).is_some())
    }

    /// Something other than an operator has taken the output out of its hands.
    pub fn fall_out_of_step(&self, scan: &mut Scan<'_>) {
        scan.set(self.in_step_since, 0);
    }

    /// An operator has, and the output that it next starts from is the right one.
    pub fn forget(&self, scan: &mut Scan<'_>) {
        self.fall_out_of_step(scan);
        scan.set(self.has_bias, false);
    }

    /// It does not run in this cycle, but may go on in a later one.
    pub fn pause(&self, scan: &mut Scan<'_>) {
        let last = self.last_tuning(scan);
        let is_outdated = self.is_in_step(scan) && last != self.tuning(&scan.next.state);
        self.keep_outdated(scan, is_outdated.then_some(last));
    }

    /// The output for this cycle. After a fault, nothing of the cycle is kept.
    pub fn run(
        &self,
        scan: &mut Scan<'_>,
        demand: &Demand,
        limits: (f64, f64),
    ) -> Result<f64, Fault> {
        let (tuning, is_in_step) = (self.tuning(&scan.next.state), self.is_in_step(scan));
        let keeps_bias = self.integral_s.is_none() && scan.get(self.has_bias);
        let (disturbance, shift) = self.disturbance(scan, is_in_step || keeps_bias);
        let (measurement, elapsed_s) = self.sample(scan, demand.measurement, tuning);
        let demand = &Demand { measurement, ..*demand };
        // An override waits its proportional term away from the valve. With no integral action, its bias has to see to that.
        let waits_beside_the_valve = self.integral_s.is_none() && demand.passed_over_by.is_some();
        let passed_over_by = demand.passed_over_by.unwrap_or_default();
        let is_passed_over = passed_over_by.abs() > ROUNDING.into();
        let wants_more = tuning.gain * (demand.setpoint - measurement) > 0.0;
        let is_content = self.select.is_some_and(|it| wants_more == (it == Select::Low));
        let (mut pid, mut offset) = if is_in_step {
            self.resume(scan, demand, shift)
        } else {
            let mut pid =
                Pid::start(tuning, demand.setpoint, demand.measurement, demand.last_output);
            if waits_beside_the_valve && !keeps_bias {
                pid.move_bias(demand.last_output, |_| 0.0);
            } else if is_content && (demand.was_unheard || is_passed_over) && !keeps_bias {
                pid.move_bias(demand.last_output + passed_over_by, |_| 0.0);
            }
            let offset = pid.memory().integral - (scan.get(self.integral).0 + shift);
            (pid, if keeps_bias { offset } else { 0.0 })
        };
        if waits_beside_the_valve && (is_content || is_passed_over) {
            pid.move_bias(demand.last_output + passed_over_by + offset, |it| {
                glide(it, scan.elapsed_s)
            });
        }
        pid.retune(tuning, limits);
        pid.set_stuck(demand.stuck);
        let retuned = pid.memory().integral;
        let own = pid.step(demand.setpoint, measurement, elapsed_s, limits);
        let output = own.max(demand.room.0).min(demand.room.1);
        // At a limit its output no longer shows the whole of that term.
        let is_cut_off = is_content && (own == limits.0 || own == limits.1);
        let from = if is_cut_off { pid.memory().integral } else { own };
        pid.follow(output - from + passed_over_by, elapsed_s);

        let Memory { integral, slope, .. } = pid.memory();
        if ![own, integral, offset, slope].iter().all(|number| number.abs() < Fixed::LARGEST) {
            return Err(Fault);
        }
        if !is_in_step {
            scan.set(self.in_step_since, scan.now);
        }
        let fed_forward = self.note_disturbance(scan, disturbance, is_in_step);
        if self.integral_s.is_some() {
            pid.unwind(limits, fed_forward);
        } else {
            // Only the derivative's warm-up has moved the integral, and nothing else would work that off.
            offset += integral - retuned;
        }
        self.keep_outdated(scan, None);
        scan.set(self.has_bias, true);
        scan.set(self.offset, Fixed(offset));
        scan.set(self.integral, Fixed(pid.memory().integral - scan.get(self.offset).0));
        if let Some(derivative) = &self.derivative {
            scan.set(derivative.slope, slope as f32);
            scan.set(derivative.measurement, demand.measurement as f32);
        }
        Ok(output)
    }

    /// The measurement to work on, and the time to integrate it over.
    fn sample(&self, scan: &mut Scan<'_>, measurement: f64, tuning: Tuning) -> (f64, f64) {
        let Some(sampler) = &self.sampler else { return (measurement, scan.elapsed_s) };
        let (trigger, goes_on) =
            (scan.raw(sampler.trigger).unwrap_or_default(), self.is_in_step(scan));
        let is_seen = scan.get(sampler.seen_at) != 0 && trigger == scan.get(sampler.seen);
        if goes_on && is_seen {
            return (scan.get(sampler.measurement).into(), 0.0);
        }
        let waited_s = if goes_on { scan.seconds_since(scan.get(sampler.seen_at)) } else { 0.0 };
        scan.set(sampler.seen, trigger);
        scan.set(sampler.seen_at, scan.now);
        scan.set(sampler.measurement, measurement as f32);
        // However late a sample is, it repeats the proportional action only once.
        ((measurement as f32).into(), waited_s.min(tuning.integral_s.unwrap_or_default()))
    }

    /// The controller as the last cycle left it, moved on by the feedforward and the glide.
    fn resume(&self, scan: &Scan<'_>, demand: &Demand, shift: f64) -> (Pid, f64) {
        let offset = glide(scan.get(self.offset).0, scan.elapsed_s);
        let derivative = self.derivative.as_ref();
        // What the measurement did during a pause is no slope of this one cycle.
        let last =
            if demand.was_paused { None } else { derivative.map(|it| scan.get(it.measurement)) };
        let rise = last.map_or(0.0, |last| demand.measurement - f64::from(last));
        // Nor is all that it did during a gap, of which only a part is counted.
        let share = scan.elapsed_s / scan.gap.as_secs_f64().max(f64::MIN_POSITIVE);
        let memory = Memory {
            integral: scan.get(self.integral).0 + offset + shift,
            slope: derivative.map_or(0.0, |derivative| scan.get(derivative.slope).into()),
            age_s: scan.seconds_since(scan.get(self.in_step_since)),
            setpoint: demand.last_setpoint,
            measurement: demand.measurement - rise * share,
        };
        (Pid::resume(self.last_tuning(scan), memory), offset)
    }

    /// The disturbance's last good reading, and how far it has moved the output since the one before.
    /// Those moves add up to no more than the sensor's span, however often it fails.
    fn disturbance(&self, scan: &Scan<'_>, goes_on: bool) -> (Option<f32>, f64) {
        let Some(Feedforward { sensor, span: (min, max), gain, last_good, .. }) = self.feedforward
        else {
            return (None, 0.0);
        };
        let before = if goes_on { scan.get(last_good) } else { None };
        let now = scan.raw(sensor).map(|reading| reading.clamp(min, max) as f32).or(before);
        let change = now.zip(before).map(|(now, before)| f64::from(now) - f64::from(before));
        (now, scan.setting(gain) * change.unwrap_or_default())
    }

    /// Returns how far the disturbance has moved the output since the controller started.
    fn note_disturbance(&self, scan: &mut Scan<'_>, reading: Option<f32>, goes_on: bool) -> f64 {
        let Some(Feedforward { gain, first_good, last_good, .. }) = self.feedforward else {
            return 0.0;
        };
        let first = if goes_on { scan.get(first_good).or(reading) } else { reading };
        scan.set(first_good, first);
        scan.set(last_good, reading);
        reading.zip(first).map_or(0.0, |(now, first)| scan.setting(gain) * f64::from(now - first))
    }

    /// The tuning with which its memory was made.
    fn last_tuning(&self, scan: &Scan<'_>) -> Tuning {
        let (tuning, [gain, time_s]) =
            (self.tuning(scan.before), self.outdated_tuning.map(|cell| scan.get(cell)));
        let outdated =
            Tuning { gain, derivative_s: tuning.derivative_s.and(Some(time_s)), ..tuning };
        if gain == 0.0 { tuning } else { outdated }
    }

    fn keep_outdated(&self, scan: &mut Scan<'_>, tuning: Option<Tuning>) {
        let [gain, derivative_s] = self.outdated_tuning;
        scan.set(gain, tuning.map_or(0.0, |it| it.gain));
        scan.set(derivative_s, tuning.and_then(|it| it.derivative_s).unwrap_or(0.0));
    }

    fn tuning(&self, state: &State) -> Tuning {
        Tuning {
            gain: self.gain_scale * self.gain.value(state),
            integral_s: self.integral_s.map(|slot| slot.value(state)),
            derivative_s: self.derivative.as_ref().map(|it| it.time_s.value(state)),
        }
    }
}
