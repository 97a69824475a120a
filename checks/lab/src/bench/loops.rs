//! What the values in a gateway's log tell: bumps at takeovers, and when a setpoint had its effect.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_admin::client::CatalogLoop;
use baton_audit::{LogEvent, Name, Records, Time, Write};

use crate::load::Targets;

/// The cycles before a takeover that show how an output moves without one.
const BEFORE: usize = 10;
/// The cycles after it in which a bump is looked for. A successor may hold its outputs at first.
const AFTER: usize = 5;
/// A loop whose setpoint was written this recently is moving for a reason of its own.
const SETTLING: Duration = Duration::from_secs(2);
/// A probe's output moves by three times this in the first cycle after a step, in percent of span.
const KICK: f32 = 1.0;
/// A step changes a probe's setpoint by about a tenth of its value, and a trim by a hundredth.
const SMALLEST_STEP: f64 = 0.04;
/// Longer than any takeover: a gateway that has been silent for this long is dead.
const SILENT: Duration = Duration::from_secs(3);
/// A step with no kick within this time is counted as having taken this long.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// One line's loops, each with the cycles of its gateway and the writes of its setpoint.
pub(super) struct Loops<'a> {
    gateways: Vec<GatewayLoops<'a>>,
}

struct GatewayLoops<'a> {
    cycles: Vec<Cycle<'a>>,
    loops: Vec<Loop<'a>>,
}

struct Cycle<'a> {
    t: Time,
    /// The holder, and the gateway that accepted it.
    source: [&'a Name; 2],
    values: &'a [f32],
}

struct Loop<'a> {
    /// Of its actuator, in a cycle's values.
    position: usize,
    is_probe: bool,
    /// In the order in which they ended.
    writes: Vec<&'a Write>,
}

impl<'a> Loops<'a> {
    pub fn of(records: &'a Records, loops: &[CatalogLoop]) -> Self {
        let mut writes: BTreeMap<_, _> =
            loops.iter().map(|l| (l.sp.as_str(), Vec::new())).collect();
        for write in &records.writes {
            for written in &write.points {
                if let Some(w) = writes.get_mut(written.point.as_str()) {
                    w.push(write);
                }
            }
        }
        let mut gateways = Vec::new();
        for section in records.sections() {
            let (mut names, mut cycles) = (&[][..], Vec::new());
            for (gateway, record) in section.merged_log() {
                match &record.event {
                    LogEvent::Start { actuators, .. } => names = actuators,
                    LogEvent::Cycle { holder, values, .. } => {
                        cycles.push(Cycle { t: record.t, source: [holder, gateway], values });
                    }
                    _ => {}
                }
            }
            let behind_it = |block: &CatalogLoop| {
                let position = names.iter().position(|name| *name == block.actuator)?;
                let writes = writes.remove(block.sp.as_str())?;
                Some(Loop { position, is_probe: Targets::is_probe(&block.sp), writes })
            };
            let mut loops: Vec<_> = loops.iter().filter_map(behind_it).collect();
            // A cascade's inner loop follows its outer one, whose setpoint disturbs their actuator.
            loops.dedup_by_key(|block| block.position);
            gateways.push(GatewayLoops { cycles, loops });
        }
        Self { gateways }
    }

    /// For each gateway's each change of holder or of writer in a span: its bump, and the same figure taken
    /// a little earlier, where there was nothing to find.
    pub fn bumps(&self, span: Range<Time>) -> Vec<(f64, f64)> {
        let mut bumps = Vec::new();
        for gateway in &self.gateways {
            let cycles = &gateway.cycles;
            for first in BEFORE + AFTER + 1..cycles.len().saturating_sub(AFTER) {
                if cycles[first].source != cycles[first - 1].source
                    && span.contains(&cycles[first].t)
                {
                    bumps.push((gateway.extra_step(first), gateway.extra_step(first - AFTER)));
                }
            }
        }
        bumps
    }

    /// For each step saved in a span, the time until its actuator answered. The holder may act
    /// before the client hears "saved", which counts as no time.
    pub fn responses(&self, span: Range<Time>) -> Vec<Duration> {
        let mut responses = Vec::new();
        for gateway in &self.gateways {
            for probe in gateway.loops.iter().filter(|block| block.is_probe) {
                // After an attempt that was not saved, nobody knows where the setpoint stood.
                for pair in probe.writes.windows(2).filter(|p| p.iter().all(|w| w.is_saved())) {
                    if span.contains(&pair[1].call.ended) {
                        responses.extend(gateway.response(probe, pair[0], pair[1]));
                    }
                }
            }
        }
        responses
    }
}

impl GatewayLoops<'_> {
    /// The most by which any undisturbed loop's largest step, in the cycles from `first` on,
    /// exceeds its largest step in the cycles before.
    fn extra_step(&self, first: usize) -> f64 {
        let before = &self.cycles[first - BEFORE - 1..first];
        let after = &self.cycles[first - 1..first + AFTER];
        let (from, until) = (after[0].t - SETTLING, after[AFTER].t);
        let is_undisturbed = |block: &&Loop<'_>| {
            !block.writes.iter().any(|write| write.call.begun < until && from < write.call.ended)
        };
        let extra = |block: &Loop<'_>| {
            let largest = |cycles| steps(cycles, block).map(|(_, s)| s.abs()).fold(0.0, f32::max);
            largest(after) - largest(before)
        };
        self.loops.iter().filter(is_undisturbed).map(extra).fold(0.0, f32::max).into()
    }

    /// `None` if the write was no step, or the gateway was dead.
    fn response(&self, probe: &Loop<'_>, old: &Write, new: &Write) -> Option<Duration> {
        let (from, to) = (old.points[0].value, new.points[0].value);
        // Two writes in a row go the same way if the one between them was shed.
        if (to - from).abs() < from.abs() * SMALLEST_STEP {
            return None;
        }
        let last_before = self.cycles.partition_point(|c| c.t < new.call.begun).checked_sub(1)?;
        if new.call.begun - self.cycles[last_before].t > SILENT {
            return None;
        }
        let end = new.call.ended + LONGEST_WAIT;
        let direction = (to - from).signum() as f32;
        let mut steps = steps(&self.cycles[last_before..], probe);
        let (t, _) = steps.find(|&(t, step)| step * direction > KICK || t > end)?;
        Some(t.min(end) - new.call.ended)
    }
}

/// How far a loop's output moved in each cycle but the first.
fn steps(cycles: &[Cycle<'_>], block: &Loop<'_>) -> impl Iterator<Item = (Time, f32)> {
    let position = block.position;
    cycles.windows(2).map(move |p| (p[1].t, p[1].values[position] - p[0].values[position]))
}

#[cfg(test)]
mod tests {
    use baton_audit::{Call, LogRecord, WriteAnswer, Written};

    use super::*;

    const SETPOINT: &str = "R01-FIC305.SP";
    const ALWAYS: Range<Time> = Time(0)..Time::NEVER;

    fn at(ms: u64) -> Time {
        Duration::from_millis(ms).into()
    }

    /// One valve that creeps by 0.25% a cycle, and jumps at 5 s, as a new holder takes over.
    fn line(jump: f32, setpoints: &[(u64, f64)]) -> (Records, [CatalogLoop; 1]) {
        let mut records = Records::new("line");
        let [line, gateway, boot] = ["line", "g1", "1"].map(Name::from);
        let event = LogEvent::Start { line, gateway, boot, actuators: vec!["valve".into()] };
        records.push_log("g1", LogRecord { t: at(0), event });
        for cycle in 0..120 {
            let (holder, offset) = if cycle < 50 { ("a", 0.0) } else { ("b", jump) };
            let (holder, values) = (holder.into(), vec![cycle as f32 * 0.25 + offset]);
            let event = LogEvent::Cycle { epoch: 1, holder, cycle, input_age_ms: 0.0, values };
            records.push_log("g1", LogRecord { t: at(cycle * 100), event });
        }
        records.writes.extend(setpoints.iter().map(|&(ms, value)| Write {
            call: Call { copy: "a".into(), begun: at(ms - 5), ended: at(ms) },
            points: vec![Written { point: SETPOINT.into(), value, version: None }],
            answer: WriteAnswer::Saved,
        }));
        let [name, pv, sp, actuator] = ["loop", "flow", SETPOINT, "valve"].map(String::from);
        (records, [CatalogLoop { name, pv, sp, actuator }])
    }

    #[test]
    fn a_bump_is_what_a_takeover_adds_to_an_outputs_own_movement() {
        let bumps = |(records, loops): (_, [_; 1])| Loops::of(&records, &loops).bumps(ALWAYS);
        assert_eq!(bumps(line(0.0, &[])), [(0.0, 0.0)]);
        assert_eq!(bumps(line(3.0, &[(1000, 25.0)])), [(3.0, 0.0)]);
        assert_eq!(bumps(line(3.0, &[(4900, 25.0)])), [(0.0, 0.0)]);
    }

    #[test]
    fn a_step_is_timed_to_its_kick_and_one_without_a_kick_still_counts() {
        let response = |jump| {
            let (records, loops) = line(jump, &[(1000, 25.0), (4870, 27.5)]);
            Loops::of(&records, &loops).responses(ALWAYS)
        };
        assert_eq!(response(3.0), [Duration::from_millis(130)]);
        assert_eq!(response(-3.0), [LONGEST_WAIT]);
    }
}
