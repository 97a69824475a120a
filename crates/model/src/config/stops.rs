//! Which of the file's `points` are [stops](StopPoint), and the refusal of an interlock that leaves that in doubt.

use std::collections::BTreeMap;

use super::error::{Checked, Mistake};
use super::file::{self, Name};
use super::names::Pattern;
use super::scope::{self, Unit};
use crate::{BlockId, Condition, Line, PointId, PointKind, Purpose, Reading, StopPoint, Target};

/// A point that interlocks read, and that the file does not declare an ordinary setting.
struct Candidate<'a> {
    /// Where the file declares it.
    name: &'a Name,
    /// Each with the name of its block. There is at least one.
    interlocks: Vec<(&'a str, &'a Condition)>,
}

/// A point whose interlocks disagree is no stop. Only a revision that is already saved can have one.
pub(super) fn resolve(units: &[Unit<'_>], line: &Line) -> Checked<BTreeMap<PointId, StopPoint>> {
    let mut stops = BTreeMap::new();
    for (point, candidate) in candidates(units, line)? {
        if let Ok(stop) = candidate.stop(line, point) {
            stops.insert(point, stop);
        }
    }
    if stops.is_empty() {
        return Ok(stops);
    }
    for pid in &line.loops {
        let Some(tracking) = &pid.tracking else { continue };
        for condition in &tracking.when {
            if let Some(stop) = stops.get_mut(&condition.point) {
                stop.may_also_open |= !is_safe_output(line, &pid.target, tracking.output);
            }
        }
    }
    let is_watched = line.watched_alarms();
    for block in line.every_block() {
        if matches!(block.id, BlockId::Alarm(alarm) if !is_watched[alarm]) {
            continue;
        }
        for reading in &block.readings {
            if let Some(stop) = stops.get_mut(&reading.point) {
                stop.may_also_open |= may_open(line, stop, reading);
            }
        }
    }
    Ok(stops)
}

/// Refuses a person's file in which a value alone does not say whether a write sets an interlock.
pub(super) fn check(line: &Line, text: &str) -> Checked<()> {
    let mut inputs = line.stopping_conditions().flat_map(|(_, condition)| condition.points());
    if inputs.all(|point| {
        line.stops.contains_key(point) || line.catalog.kind(*point) != PointKind::Written
    }) {
        return Ok(());
    }
    let file: file::File = toml::from_str(text).expect("it has been parsed before");
    for (point, candidate) in candidates(&scope::units(&file, line)?, line)? {
        candidate.stop(line, point)?;
    }
    Ok(())
}

fn candidates<'a>(units: &[Unit<'a>], line: &'a Line) -> Checked<BTreeMap<PointId, Candidate<'a>>> {
    let mut readers = BTreeMap::<PointId, Vec<_>>::new();
    for (block, condition) in line.stopping_conditions() {
        for &point in condition.points() {
            if line.catalog.kind(point) == PointKind::Written {
                readers.entry(point).or_default().push((block, condition));
            }
        }
    }
    let mut candidates = BTreeMap::new();
    if readers.is_empty() {
        return Ok(candidates);
    }
    for unit in units {
        for table in unit.table.points.iter().filter(|table| table.stops != Some(false)) {
            for name in Pattern::parse(&table.name)?.names() {
                if let Some(point) = line.catalog.find(&unit.tag(name))
                    && let Some(interlocks) = readers.remove(&point)
                {
                    candidates.insert(point, Candidate { name: &table.name, interlocks });
                }
            }
        }
    }
    Ok(candidates)
}

impl Candidate<'_> {
    fn stop(&self, line: &Line, point: PointId) -> Checked<StopPoint> {
        let tag = line.catalog.name(point);
        let (first_block, first) = self.interlocks[0];
        let otherwise =
            "If it is a setting, such as an adjustable limit, add `stops = false` to it";
        for &(block, condition) in &self.interlocks {
            let text = &condition.text;
            if condition.formula.is_some() {
                return Err(Mistake::at(
                    self.name,
                    format!(
                        "the interlock `{text}` of {block} has {tag} in an expression, \
                         so a write of it could not stop anything without a majority"
                    ),
                    format!(
                        "compare it with a number, in an interlock of its own such as \"{tag} > 0.5\". {otherwise}"
                    ),
                ));
            }
            if !condition.delay.is_zero() {
                return Err(Mistake::at(
                    self.name,
                    format!(
                        "the interlock `{text}` of {block} has a delay, so a write of {tag} would not stop it at once"
                    ),
                    format!("remove `delay_s`. {otherwise}"),
                ));
            }
            if (condition.comparison, condition.limit) != (first.comparison, first.limit) {
                return Err(Mistake::at(
                    self.name,
                    format!(
                        "{first_block} has the interlock `{}` and {block} has `{text}`, \
                         so one value of {tag} could set one of them and clear the other",
                        first.text
                    ),
                    format!(
                        "write the same comparison in both, or give each a point of its own. {otherwise}"
                    ),
                ));
            }
        }
        Ok(StopPoint { comparison: first.comparison, limit: first.limit, may_also_open: false })
    }
}

/// Whether a loop that tracks this output puts all that it drives in the safe state, or shuts what has none.
fn is_safe_output(line: &Line, target: &Target, output: f64) -> bool {
    // Another loop may make anything of its setpoint.
    let Target::Legs(legs) = target else { return false };
    legs.iter().all(|leg| {
        let safe = line.actuators[leg.actuator.index()].safe.unwrap_or(0.0);
        leg.position(output) as f32 == safe
    })
}

/// Whether a value that stops may fail to stand in this reader's way. An alarm is taken to do so while it is raised.
fn may_open(line: &Line, stop: &StopPoint, reading: &Reading) -> bool {
    // Arithmetic, or an actuator that follows the point, may make anything of it.
    let Some(test) = reading.test else { return true };
    if test.purpose == Purpose::Feedback {
        return false;
    }
    if test.is_movable() {
        return true;
    }
    // Both verdicts change only at their limits.
    let (min, max) = line.catalog.span(reading.point);
    let mut values = vec![min, max];
    for limit in [stop.limit, test.limit] {
        values.extend([limit.next_down(), limit, limit.next_up()]);
    }
    values.retain(|&value| (min..=max).contains(&value) && stop.holds(value));
    values.into_iter().any(|value| {
        let [holds, _] = test.verdict(value, |_| None);
        holds == (test.purpose == Purpose::Permissive)
    })
}
