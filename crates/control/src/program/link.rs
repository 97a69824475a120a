//! What joins one `VAR_EXTERNAL` to the line.

use baton_logic::{External, Scalar};
use baton_model::{ActuatorId, Binding, value_of};

use super::Order;
use crate::layout::{Layout, Signal, Slot};
use crate::owners::Output;
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Clone, Copy, Debug)]
pub enum Link {
    Read(Signal),
    /// A written point that moves nothing by itself, and its span.
    Setting(Slot, (f64, f64)),
    Order(Order),
    Actuator(ActuatorId, Cell<f32>),
}

impl Link {
    pub fn new(layout: &mut Layout<'_>, external: &External, binding: Binding) -> Self {
        match binding {
            Binding::Actuator(id) => Self::Actuator(id, layout.output(id)),
            Binding::Point(point) if !external.is_assigned => Self::Read(layout.signal(point)),
            Binding::Point(point) => match Output::of(layout.line, binding) {
                Some(output) => Self::Order(Order::new(layout, point, output)),
                None => Self::Setting(layout.slot(point), layout.line.catalog.span(point)),
            },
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
            Self::Setting(slot, _) | Self::Order(Order { slot, .. }) => (scan.setting(slot), true),
            Self::Actuator(_, output) => {
                let percent = value_of(Scalar::Real, scan.output(output));
                let value = if scalar == Scalar::Bool { (percent >= 50.0).into() } else { percent };
                (value, !scan.upset(output).is_lost)
            }
        }
    }

    /// What a variable of this type gives the line.
    pub fn value_of(self, scalar: Scalar, value: f64) -> f64 {
        match self {
            Self::Setting(_, (min, max)) | Self::Order(Order { span: (min, max), .. }) => {
                value_of(scalar, value).clamp(min, max)
            }
            Self::Actuator(..) if scalar == Scalar::Bool => value * 100.0,
            Self::Actuator(..) | Self::Read(_) => value,
        }
    }

    /// Carries out what a finished scan has assigned. See [`Order::give`].
    pub fn write(self, scan: &mut Scan<'_>, assigned: Option<f64>, may_start: bool) {
        match (self, assigned) {
            (Self::Setting(slot, _), Some(value)) => scan.reply(slot, value),
            (Self::Order(order), _) => order.give(scan, assigned, may_start),
            (Self::Actuator(id, output), Some(value)) => {
                scan.drive(output, value);
                scan.grip(Output::Valve(id)).is_kept = true;
            }
            _ => {}
        }
    }

    pub fn order(self) -> Option<Order> {
        if let Self::Order(order) = self { Some(order) } else { None }
    }
}
