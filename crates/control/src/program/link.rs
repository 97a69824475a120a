//! What joins one `VAR_EXTERNAL` to the line.

use baton_logic::{External, Scalar};
use baton_model::{Binding, Command, value_of};

use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Clone, Copy, Debug)]
pub enum Link {
    Read(Signal),
    /// A written point, and its span.
    Setting(Slot, (f64, f64)),
    /// A motor's command, or a loop's mode or manual output. `Pump := Level > 20` must not overrule an
    /// operator's stop or a trip in the next scan, so a program gives each such order once.
    Order {
        slot: Slot,
        span: (f64, f64),
        /// What the program assigned in its last scan, if anything.
        last: Cell<Option<f32>>,
        /// For a motor: whether its safe state is to stop.
        motor: Option<bool>,
    },
    Actuator {
        output: Cell<f32>,
        /// Where it goes when the program stops, if that drives it.
        safe: Option<f32>,
    },
}

impl Link {
    pub fn new(layout: &mut Layout<'_>, external: &External, binding: Binding) -> Self {
        let line = layout.line;
        let point = match binding {
            Binding::Actuator(id) => {
                let safe = line.actuators[id.index()].safe.filter(|_| external.is_assigned);
                return Self::Actuator { output: layout.output(id), safe };
            }
            Binding::Point(point) if !external.is_assigned => {
                return Self::Read(layout.signal(point));
            }
            Binding::Point(point) => point,
        };
        let (slot, span) = (layout.slot(point), line.catalog.span(point));
        let _named = layout.name(Scope::Order(point));
        let motor = line.motors.iter().find(|it| it.command == point);
        let motor = motor.map(|it| line.actuators[it.actuator.index()].safe.is_some());
        let is_a_loops =
            line.loops.iter().any(|it| [it.points.mode, it.points.manual].contains(&point));
        match motor.is_some() || is_a_loops {
            true => Self::Order { slot, span, last: layout.cell(), motor },
            false => Self::Setting(slot, span),
        }
    }

    /// Its value for a variable of this type, and whether that is good.
    pub fn read(self, scan: &Scan<'_>, scalar: Scalar) -> (f64, bool) {
        match self {
            Self::Read(signal) => {
                let value =
                    if scalar == Scalar::Lreal { scan.value(signal) } else { scan.raw(signal) };
                (value.unwrap_or_default(), value.is_some())
            }
            Self::Setting(slot, _) | Self::Order { slot, .. } => (scan.setting(slot), true),
            Self::Actuator { output, .. } => {
                let percent = value_of(Scalar::Real, scan.output(output));
                let value = if scalar == Scalar::Bool { (percent >= 50.0).into() } else { percent };
                (value, !scan.upset(output).is_lost)
            }
        }
    }

    /// Carries out what a finished scan has assigned. After a loss of memory, any order may have been given before.
    pub fn write(
        self,
        scan: &mut Scan<'_>,
        scalar: Scalar,
        assigned: Option<f64>,
        has_lost_memory: bool,
    ) {
        match (self, assigned.filter(|value| !value.is_nan())) {
            (Self::Setting(slot, (min, max)), Some(value)) => {
                scan.reply(slot, value_of(scalar, value).clamp(min, max));
            }
            (Self::Order { slot, span: (min, max), last, motor }, assigned) => {
                let value = assigned.map(|value| value.clamp(min, max));
                let is_new = scan.get(last) != value.map(|it| it as f32) && !has_lost_memory;
                scan.set(last, value.map(|it| it as f32));
                let is_stop = |value| motor.is_some() && Command::of(value) == Command::Stop;
                if let Some(value) = value.filter(|&value| is_new || is_stop(value)) {
                    scan.ask(slot, value);
                }
            }
            (Self::Actuator { output, .. }, Some(value)) => {
                scan.drive(output, if scalar == Scalar::Bool { value * 100.0 } else { value });
            }
            _ => {}
        }
    }

    /// Stops a motor that the last scan told to run, unless its safe state is to hold. To go on assigning that starts nothing.
    pub fn release(self, scan: &mut Scan<'_>) {
        if let Self::Order { slot, last, motor: Some(true), .. } = self
            && scan.get(last).is_some_and(|it| Command::of(it.into()) != Command::Stop)
        {
            scan.ask(slot, Command::Stop.value());
        }
    }

    /// The program is stopped. A motor is told so only once, and is then the operator's.
    pub fn fall_back(self, scan: &mut Scan<'_>, has_just_stopped: bool) {
        match self {
            Self::Actuator { output, safe: Some(safe) } => {
                scan.claim(output);
                scan.drive(output, safe.into());
            }
            Self::Order { slot, motor: Some(true), .. } if has_just_stopped => {
                scan.ask(slot, Command::Stop.value());
            }
            _ => {}
        }
    }
}
