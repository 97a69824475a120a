//! Whether a variable's type can say what its point says: the same range, unit and fractions.

use baton_logic::{External, Scalar};

use super::super::file::LARGEST;
use crate::{Binding, Line, PointId, PointKind};

/// How people write the units of time, in lower case, each with its milliseconds. An `m` could be a metre.
const TIME_UNITS: [(&[&str], f64); 5] = [
    (&["ms", "msec", "millisecond", "milliseconds"], 1.0),
    (&["s", "sec", "secs", "second", "seconds"], 1_000.0),
    (&["min", "mins", "minute", "minutes"], 60_000.0),
    (&["h", "hr", "hrs", "hour", "hours"], 3_600_000.0),
    (&["d", "day", "days"], 86_400_000.0),
];

/// What the unit of a sensor may be if it gives its device's own numbers.
const RAW_UNITS: [&str; 3] = ["", "counts", "raw"];

/// How long one of this unit is, if it is a unit of time.
pub fn milliseconds_in(unit: &str) -> Option<f64> {
    let unit = unit.trim().to_ascii_lowercase();
    TIME_UNITS.iter().find(|(names, _)| names.contains(&unit.as_str())).map(|&(_, ms)| ms)
}

/// Whether a value of this type has no fraction in the unit of its point. A `TIME` may be half a minute.
pub fn is_whole(scalar: Scalar) -> bool {
    !scalar.is_real() && scalar != Scalar::Time
}

/// The error is what is wrong, and the remedy.
pub fn check(external: &External, binding: Binding, line: &Line) -> Result<(), String> {
    let (name, scalar) = (external.tag(), external.scalar);
    let is_raw = external.has_address && scalar != Scalar::Bool && !scalar.is_real();
    match binding {
        Binding::Actuator(_) if is_raw || scalar == Scalar::Time => Err(format!(
            "{name} is in percent, and not in a device's counts or a TIME; declare it as a REAL"
        )),
        Binding::Actuator(_) => Ok(()),
        Binding::Point(id) => {
            let (unit, kind) = (line.catalog.point(id).unit, line.catalog.kind(id));
            if is_raw && matches!(kind, PointKind::Measured(_)) && !RAW_UNITS.contains(&unit) {
                return Err(format!(
                    "{name} is in {unit}, and not in a device's counts; declare it as a REAL, and do not scale it"
                ));
            }
            if scalar == Scalar::Time && milliseconds_in(unit) != Some(1.0) {
                return Err(format!(
                    "a TIME is in milliseconds, and {name} is not; give it unit = \"ms\", \
                     or declare it as a REAL and write, for minutes, T#1m * {}",
                    external.name
                ));
            }
            if external.is_assigned && scalar.is_real() && line.catalog.domain(id).is_whole {
                return Err(format!(
                    "{name} takes only whole numbers; declare it as a BOOL or an INT"
                ));
            }
            check_span(external, id, line)
        }
    }
}

/// A count, or a program's real, has only the span of its type. Its value is judged in each scan instead.
fn check_span(external: &External, id: PointId, line: &Line) -> Result<(), String> {
    let (point, scalar) = (line.catalog.point(id), external.scalar);
    let is_a_blocks = point.name.contains('.');
    if is_a_blocks && (line.catalog.domain(id).is_whole || point.max >= LARGEST) {
        return Ok(());
    }
    match external.narrower_than((point.min, point.max)) {
        Some((least, greatest)) => Err(format!(
            "{} runs from {} to {}, and {scalar} holds only {least} to {greatest}; declare it as a REAL, or a wider type",
            external.tag(),
            point.min,
            point.max
        )),
        None => Ok(()),
    }
}
