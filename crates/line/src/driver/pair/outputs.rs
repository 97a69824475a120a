//! Where a pair's writers may have put the actuators.
//!
//! A spare that is called reads the outputs while its partner may still be writing, and cannot tell that from
//! a watchdog's work. The holder can: control hears only of an output that none of its commands explains.

use std::collections::VecDeque;
use std::time::Duration;

use baton_control::Readback;
use baton_model::{LocalTime, ROUNDING, Timing};

use crate::StateId;

/// No switch is to take longer, so no watchdog may be quicker. After a longer pause, a device that stands
/// all safe is taken to have tripped, even if a command explains it: another may have started it since.
const LONGEST_SWITCH: Duration = Duration::from_secs(2);
/// Commands that no writer has confirmed are remembered up to this number.
const MOST_KEPT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Outputs {
    /// Oldest first.
    sent: VecDeque<Sent>,
    /// When we last heard of a finished write.
    written_at: Option<LocalTime>,
    written: Option<StateId>,
}

#[derive(Debug)]
struct Sent {
    id: StateId,
    outputs: Vec<f32>,
    /// When we heard that a later command had been written.
    replaced_at: Option<LocalTime>,
}

impl Outputs {
    pub fn last_written_at(written_at: Option<LocalTime>) -> Self {
        Self { written_at, ..Self::default() }
    }

    pub fn note_sent(&mut self, id: StateId, outputs: impl FnOnce() -> Vec<f32>) {
        if self.sent.back().is_none_or(|last| last.id < id) {
            if self.sent.len() == MOST_KEPT {
                self.sent.remove(MOST_KEPT / 2);
            }
            self.sent.push_back(Sent { id, outputs: outputs(), replaced_at: None });
        }
    }

    /// A dropped command moved nothing. If it had seen a watchdog's work, it would explain that to a state that has not.
    pub fn forget(&mut self, is_dropped: impl Fn(StateId) -> bool) {
        self.sent.retain(|it| !is_dropped(it.id));
    }

    /// No command explains where a new actuator stands.
    pub fn renumber(&mut self, positions: &[Option<usize>]) {
        let count = positions.iter().flatten().max().map_or(0, |last| last + 1);
        for Sent { outputs, .. } in &mut self.sent {
            let old = std::mem::replace(outputs, vec![f32::NAN; count]);
            let staying = positions.iter().zip(old).filter_map(|(&at, it)| Some((at?, it)));
            staying.for_each(|(at, output)| outputs[at] = output);
        }
    }

    pub fn note_written(&mut self, now: LocalTime, id: StateId) {
        if self.written >= Some(id) || self.sent.iter().all(|it| it.id != id) {
            return;
        }
        (self.written, self.written_at) = (Some(id), Some(now));
        for earlier in self.sent.iter_mut().take_while(|it| it.id < id) {
            earlier.replaced_at.get_or_insert(now);
        }
        let is_old = |it: &mut Sent| it.replaced_at.is_some_and(|at| now - at > LONGEST_SWITCH / 2);
        while self.sent.pop_front_if(is_old).is_some() {}
    }

    /// Leaves in a read-back only what something other than a writer has done. It is from `read_at` or later.
    /// Commands after the `last` may be dropped, and one that had seen a watchdog's work would explain that.
    pub fn explain(
        &self,
        now: LocalTime,
        found: &mut Readback,
        (read_at, last): (LocalTime, Option<StateId>),
        timing: &Timing,
    ) {
        if self.written_at.is_none_or(|at| now - at >= LONGEST_SWITCH.min(timing.hold)) {
            return;
        }
        // Some devices are slow to show a write.
        let since = read_at - timing.cycle;
        let sent = self.sent.iter().filter(|it| Some(it.id) <= last);
        let possible = sent.filter(|it| it.replaced_at.is_none_or(|at| at >= since));
        for (position, output) in found.outputs.iter_mut().enumerate() {
            let mut given = possible.clone().filter_map(|it| it.outputs.get(position));
            if given.any(|given| (given - *output).abs() <= ROUNDING) {
                *output = f32::NAN;
            }
        }
        let has_moved =
            |&at: &u16| found.outputs.get(usize::from(at)).is_some_and(|it| !it.is_nan());
        if possible.count() == 0 || !found.safe.iter().any(has_moved) {
            found.safe.clear();
        }
    }
}
