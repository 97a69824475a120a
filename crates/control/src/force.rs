//! Forced inputs and outputs, and bypassed interlocks. They are settings in the state like any others.

use std::time::Duration;

use baton_model::{ActuatorKey, Force, ForcePhase, ForceSlot, PointId, Setting, Stamp, Subject};

use crate::layout::{Layout, Slot};
use crate::scan::Scan;

#[derive(Debug)]
pub struct Forces {
    slots: Box<[[Slot; 4]]>,
    cycle: Duration,
    /// Each by position.
    inputs: Box<[PointId]>,
    actuators: Box<[ActuatorKey]>,
    interlocks: Box<[Subject]>,
}

impl Forces {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let (line, gateway) = (layout.line, layout.gateway);
        let interlocks = line.interlocks().filter(|it| it.gateway == gateway);
        Self {
            slots: ForceSlot::all_of(gateway)
                .map(|it| it.words().map(|id| layout.slot(id)))
                .collect(),
            cycle: line.timing.cycle,
            inputs: line.gateways[gateway.index()].inputs[..].into(),
            actuators: line.actuators_of(gateway).iter().map(|actuator| actuator.key).collect(),
            interlocks: interlocks.map(|interlock| interlock.subject()).collect(),
        }
    }

    /// Ends those that are over, and shows the others to the blocks.
    pub fn begin(&self, scan: &mut Scan<'_>) {
        for &slots in &self.slots {
            let Some(force) = open_in(slots, |slot| slot.get(&scan.next.state)) else { continue };
            match self
                .time_is_up(&force, scan.step.sample.taken)
                .or_else(|| self.apply(scan, force))
            {
                Some(end) => enter(scan, slots, force, end),
                None => scan.forces.push((slots, force)),
            }
        }
    }

    /// Puts the forced outputs in place of the blocks', except where an interlock needs the actuator.
    pub fn finish(&self, scan: &mut Scan<'_>) {
        for (slots, force) in std::mem::take(&mut scan.forces) {
            let actuator = self.position_of(force.subject).map(Scan::actuator);
            if actuator.is_some_and(|it| scan.upset(it).is_protected) {
                enter(scan, slots, force, ForcePhase::Interlocked);
                continue;
            }
            if let Some(actuator) = actuator {
                scan.drive(actuator, force.value);
                scan.interlock(actuator);
            }
            enter(scan, slots, force, ForcePhase::Standing);
        }
    }

    /// What a sensor is forced to in the scan that was `taken` then, if it is.
    pub fn reading(
        &self,
        get: impl Fn(Slot) -> Setting,
        sensor: PointId,
        taken: Stamp,
    ) -> Option<f32> {
        let mut open = self.slots.iter().rev().filter_map(|&slots| open_in(slots, &get));
        let holds = |it: &Force| {
            it.subject == Subject::Input(sensor) && self.time_is_up(it, taken).is_none()
        };
        open.find(holds).map(|force| force.value as f32)
    }

    /// An output stands until the next scan, so a force ends at the last one that is within its time.
    fn time_is_up(&self, force: &Force, taken: Stamp) -> Option<ForcePhase> {
        match force.left_at(taken) {
            None => Some(ForcePhase::Restarted),
            Some(left) => (left <= self.cycle).then_some(ForcePhase::Expired),
        }
    }

    /// Returns why it cannot be, if so.
    fn apply(
        &self,
        scan: &mut Scan<'_>,
        Force { subject, value, .. }: Force,
    ) -> Option<ForcePhase> {
        match subject {
            // One that control does not read is forced only where it is shown.
            Subject::Input(sensor) => {
                let position = self.inputs.binary_search(&sensor).ok()?;
                *scan.inputs.to_mut().get_mut(position)? = value as f32;
                None
            }
            Subject::Output(_) => {
                let Some(position) = self.position_of(subject) else {
                    return Some(ForcePhase::Revised);
                };
                let upset = &mut scan.upsets[position];
                // Whatever has stopped must not start again by itself. In a blank state every actuator
                // counts as moved, since the end of its force may have been lost with the last one.
                if upset.was_safe || upset.is_moved {
                    return Some(ForcePhase::Upset);
                }
                upset.forced_to = Some(value);
                None
            }
            Subject::Interlock(_) => {
                (!self.interlocks.contains(&subject)).then_some(ForcePhase::Revised)
            }
        }
    }

    fn position_of(&self, subject: Subject) -> Option<usize> {
        let Subject::Output(key) = subject else { return None };
        self.actuators.iter().position(|&it| it == key)
    }
}

/// The force in a slot, unless it has ended, or only a part of it has come.
fn open_in(slots: [Slot; 4], get: impl Fn(Slot) -> Setting) -> Option<Force> {
    let first = Some(get(slots[0])).filter(|first| first.value != 0.0)?;
    let settings = slots.map(get);
    let is_whole = settings.iter().all(|it| it.rank.counter() == first.rank.counter());
    Force::of_words(settings.map(|it| it.value)).filter(|force| is_whole && force.is_open())
}

fn enter(scan: &mut Scan<'_>, slots: [Slot; 4], force: Force, phase: ForcePhase) {
    scan.reply(slots[0], Force { phase, ..force }.to_words()[0]);
}
