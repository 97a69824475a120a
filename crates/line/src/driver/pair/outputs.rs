//! Where a pair's writers may have put the actuators.
//!
//! A spare that is called reads the outputs while its partner may still be writing, and cannot tell that from
//! a watchdog's work. The holder can: control hears only of an output that none of its commands explains.

use std::collections::VecDeque;
use std::time::Duration;

use baton_control::Readback;
use baton_model::{LocalTime, ROUNDING, SHOWN_WITHIN, Timing, stands_safe};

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
    /// When an earlier holder's last command was written. We know nothing of those before it.
    inherited_at: Option<LocalTime>,
    /// The positions that were out of the writer's reach at its last scan. No earlier holder's command moved those.
    pub lost: Vec<u16>,
}

#[derive(Debug)]
struct Sent {
    id: StateId,
    outputs: Vec<f32>,
    /// When we heard that a later command had been written.
    replaced_at: Option<LocalTime>,
}

/// Where a watchdog or a reset puts an actuator, and whether its device may only be slow to show that it has left that place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stop {
    pub at: f32,
    pub may_lag: bool,
    pub is_a_motors: bool,
}

impl Stop {
    fn lag(&self) -> Duration {
        if self.may_lag { SHOWN_WITHIN } else { Duration::ZERO }
    }
}

impl Outputs {
    pub fn last_written_at(written_at: Option<LocalTime>) -> Self {
        Self { written_at, inherited_at: written_at, ..Self::default() }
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
        let moved = |&at: &u16| Some((*positions.get(usize::from(at))?)? as u16);
        self.lost = self.lost.iter().filter_map(moved).collect();
        let count = positions.iter().flatten().max().map_or(0, |last| last + 1);
        for Sent { outputs, .. } in &mut self.sent {
            let old = std::mem::replace(outputs, vec![f32::NAN; count]);
            let staying = positions.iter().zip(old).filter_map(|(&at, it)| Some((at?, it)));
            staying.for_each(|(at, output)| outputs[at] = output);
        }
    }

    /// The writer's devices have carried out this command, or later ones.
    pub fn note_written(&mut self, now: LocalTime, id: StateId, timing: &Timing) {
        if self.written >= Some(id) || !self.sent.iter().any(|it| it.id == id) {
            return;
        }
        (self.written, self.written_at) = (Some(id), Some(now));
        for earlier in self.sent.iter_mut().take_while(|it| it.id < id) {
            earlier.replaced_at.get_or_insert(now);
        }
        let kept_for = LONGEST_SWITCH.max(timing.action_deadline);
        let is_old = |it: &mut Sent| it.replaced_at.is_some_and(|at| now - at > kept_for);
        while self.sent.pop_front_if(is_old).is_some() {}
    }

    /// Whether a motor reads as off though its start has been written, and the reading may be from before that showed.
    /// Only a later one can tell that from a stop, after which it must not be started again.
    pub fn may_hide_a_stop(
        &self,
        now: LocalTime,
        found: &Readback,
        read_at: LocalTime,
        stops: &[Stop],
        timing: &Timing,
    ) -> bool {
        let may_wait = self.written_at.is_some_and(|at| now - at < SHOWN_WITHIN + timing.cycle * 3);
        let Some(written) = self.sent.iter().find(|it| may_wait && Some(it.id) == self.written)
        else {
            return false;
        };
        stops.iter().enumerate().filter(|(_, stop)| stop.is_a_motors).any(|(position, stop)| {
            let is_off =
                |outputs: &[f32]| outputs.get(position).is_some_and(|&it| stands_safe(it, stop.at));
            let since = Some(read_at - timing.cycle - stop.lag());
            is_off(&found.outputs)
                && !is_off(&written.outputs)
                && self.sent.iter().any(|it| it.replaced_at >= since && is_off(&it.outputs))
        })
    }

    /// Leaves in a read-back only what something other than a writer has done. It is from `read_at` or later.
    /// Commands after the `last` may be dropped, and one that had seen a watchdog's work would explain that.
    pub fn explain(
        &self,
        now: LocalTime,
        found: &mut Readback,
        (read_at, last): (LocalTime, Option<StateId>),
        stops: &[Stop],
        timing: &Timing,
    ) {
        if self.written_at.is_none_or(|at| now - at >= LONGEST_SWITCH.min(timing.hold)) {
            return;
        }
        let sent = self.sent.iter().filter(|it| Some(it.id) <= last);
        let possible =
            |since| sent.clone().filter(move |it| it.replaced_at.is_none_or(|at| at >= since));
        for (position, output) in found.outputs.iter_mut().enumerate() {
            let stop = stops.get(position).filter(|it| stands_safe(*output, it.at));
            let is_lost = self.lost.contains(&(position as u16));
            let since = match stop {
                Some(stop) => read_at - timing.cycle - stop.lag(),
                // No command has reached it of late, and an order stands until its deadline.
                None if is_lost => now - timing.action_deadline,
                None => read_at - timing.cycle - SHOWN_WITHIN,
            };
            let mut given = possible(since).filter_map(|it| it.outputs.get(position));
            let is_ours = given.any(|given| (given - *output).abs() <= ROUNDING);
            let is_an_earlier_holders =
                stop.is_none() && !is_lost && self.inherited_at.is_some_and(|at| at >= since);
            if is_ours || is_an_earlier_holders {
                *output = f32::NAN;
            }
        }
        let has_moved =
            |&at: &u16| found.outputs.get(usize::from(at)).is_some_and(|it| !it.is_nan());
        if possible(read_at - timing.cycle).count() == 0 || !found.safe.iter().any(has_moved) {
            found.safe.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::Epoch;

    use super::*;

    fn at(cycle: u64) -> LocalTime {
        LocalTime::default() + Duration::from_millis(10_000 + cycle * 100)
    }

    fn id(cycle: u64) -> StateId {
        StateId { epoch: Epoch(8), cycle }
    }

    /// A valve is to stand at 80 in the first cycle, and at `then` in the rest. Each command is written at once.
    fn moved(cycles: u64, then: f32) -> Outputs {
        let (mut outputs, timing) = (Outputs::default(), baton_model::example(3).timing);
        for cycle in 0..=cycles {
            outputs.note_sent(id(cycle), || vec![if cycle == 0 { 80.0 } else { then }]);
            outputs.note_written(at(cycle), id(cycle), &timing);
        }
        outputs
    }

    fn shut(cycles: u64) -> Outputs {
        moved(cycles, 10.0)
    }

    fn is_explained(outputs: &Outputs, cycle: u64, value: f32) -> bool {
        is_explained_with(
            Stop { at: 0.0, may_lag: true, is_a_motors: false },
            outputs,
            cycle,
            value,
        )
    }

    fn is_explained_with(stop: Stop, outputs: &Outputs, cycle: u64, value: f32) -> bool {
        let line = baton_model::example(3);
        let mut found = Readback { outputs: vec![value], safe: Vec::new(), latches: None };
        outputs.explain(at(cycle), &mut found, (at(cycle), Some(id(cycle))), &[stop], &line.timing);
        found.outputs[0].is_nan()
    }

    #[test]
    fn a_position_that_a_device_is_slow_to_leave_is_no_move_of_its_own() {
        assert_eq!([10, 14].map(|it| is_explained(&shut(it), it, 80.0)), [true, false]);
    }

    #[test]
    fn a_stop_just_after_a_start_is_believed_of_a_device_that_shows_writes_at_once() {
        let explained = |may_lag| {
            is_explained_with(Stop { at: 80.0, may_lag, is_a_motors: false }, &shut(5), 5, 80.0)
        };
        assert_eq!([true, false].map(explained), [true, false]);
    }

    #[test]
    fn a_motor_that_reads_as_off_is_read_again_until_its_start_must_have_shown() {
        let may_hide = |(may_lag, cycle)| {
            let found = Readback { outputs: vec![80.0], safe: Vec::new(), latches: None };
            let (stop, timing) =
                (Stop { at: 80.0, may_lag, is_a_motors: true }, baton_model::example(3).timing);
            shut(1).may_hide_a_stop(at(cycle), &found, at(cycle), &[stop], &timing)
        };
        let cases = [(false, 1), (false, 3), (true, 11), (true, 13)];
        assert_eq!(cases.map(may_hide), [true, false, true, false]);
    }

    #[test]
    fn an_order_to_a_lost_device_stands_until_its_deadline() {
        let stands = |(cycles, ordered)| {
            let outputs = Outputs { lost: vec![0], ..moved(cycles, ordered) };
            is_explained(&outputs, cycles, 80.0)
        };
        assert_eq!([(40, 95.0), (55, 95.0)].map(stands), [true, false]);
    }

    #[test]
    fn a_new_holder_takes_only_a_stop_for_the_work_of_a_device_that_may_lag() {
        let outputs = Outputs::last_written_at(Some(at(0)));
        let explained =
            [(5, 80.0), (5, 0.0), (14, 80.0)].map(|it| is_explained(&outputs, it.0, it.1));
        assert_eq!(explained, [true, false, false]);
    }
}
