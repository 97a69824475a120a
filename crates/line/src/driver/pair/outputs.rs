//! Where a pair's writers may have put the actuators.
//!
//! A spare that is called reads the outputs while its partner may still be writing, and cannot tell that from
//! a watchdog's work. The holder can: control hears only of an output that none of its commands explains.

use std::collections::VecDeque;
use std::time::Duration;

use baton_control::{Readback, Sample};
use baton_lease::{Report, Turn};
use baton_model::{BootId, LocalTime, ROUNDING, SHOWN_WITHIN, Stamp, Timing, stands_safe};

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
    lost: Vec<u16>,
    /// Those that were out of its reach as its turn began, until control has had its first reading of them.
    pub unseen: Vec<u16>,
}

#[derive(Debug)]
struct Sent {
    id: StateId,
    outputs: Vec<f32>,
    /// When we heard that a later command had been written.
    replaced_at: Option<LocalTime>,
    window: Window,
}

/// When a command can be written, and by which life of which gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    pub turn: Turn,
    /// The end of its permit, on the writer's clock and at the latest on ours.
    pub until: Stamp,
    pub ends_by: LocalTime,
}

impl Window {
    /// Whether this is its writer's word, from after its end, that no motor was started by that command or a later one.
    /// A read-back is such an end for its `reader`, which writes no command that was computed without it.
    fn has_started_nothing(&self, since: StateId, report: &Report, reader: BootId) -> bool {
        let (stamp, Some(pair)) = (report.quote.stamp, report.pair) else { return false };
        let is_over = pair.turn > self.turn || self.until.precedes(stamp) || stamp.boot() == reader;
        stamp.boot() == self.until.boot() && is_over && pair.started < Some(since)
    }
}

/// What a new writer's read-back is judged by.
pub(super) struct Look<'a> {
    /// The life of the gateway that made it.
    pub reader: BootId,
    /// It is from this time or later.
    pub read_at: LocalTime,
    /// Commands after this one may be dropped, and one that had seen a watchdog's work would explain that.
    pub last: Option<StateId>,
    pub stops: &'a [Stop],
    /// The newest of each gateway of the pair.
    pub reports: &'a [Report],
}

/// Where a watchdog or a reset puts an actuator, and whether its device may only be slow to show that it has left that place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stop {
    pub at: f32,
    pub may_lag: bool,
    pub is_a_motors: bool,
}

impl Stop {
    fn is_left_by(&self, outputs: &[f32], position: usize) -> bool {
        outputs.get(position).is_some_and(|&it| !it.is_nan() && !stands_safe(it, self.at))
    }

    fn lag(&self) -> Duration {
        if self.may_lag { SHOWN_WITHIN } else { Duration::ZERO }
    }
}

impl Outputs {
    pub fn last_written_at(written_at: Option<LocalTime>) -> Self {
        Self { written_at, inherited_at: written_at, ..Self::default() }
    }

    pub fn note_sent(&mut self, id: StateId, window: Window, outputs: impl FnOnce() -> Vec<f32>) {
        if let Some(last) = self.sent.back_mut().filter(|last| last.id >= id) {
            last.window = window;
            return;
        }
        if self.sent.len() == MOST_KEPT {
            self.sent.remove(MOST_KEPT / 2);
        }
        self.sent.push_back(Sent { id, outputs: outputs(), replaced_at: None, window });
    }

    /// A dropped command moved nothing. If it had seen a watchdog's work, it would explain that to a state that has not.
    pub fn forget(&mut self, is_dropped: impl Fn(StateId) -> bool) {
        self.sent.retain(|it| !is_dropped(it.id));
    }

    /// No command explains where a new actuator stands.
    pub fn renumber(&mut self, positions: &[Option<usize>]) {
        let moved = |&at: &u16| Some((*positions.get(usize::from(at))?)? as u16);
        self.lost = self.lost.iter().filter_map(moved).collect();
        self.unseen = self.unseen.iter().filter_map(moved).collect();
        let count = positions.iter().flatten().max().map_or(0, |last| last + 1);
        for Sent { outputs, .. } in &mut self.sent {
            let old = std::mem::replace(outputs, vec![f32::NAN; count]);
            let staying = positions.iter().zip(old).filter_map(|(&at, it)| Some((at?, it)));
            for (at, output) in staying {
                outputs[at] = output;
            }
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

    /// If a motor is to run, and nobody can say whether its start was written: by when it would have been.
    ///
    /// One that then reads as off may have run, and been stopped by its device. So it is not started again.
    /// See journal/decisions/a-doubtful-start-is-not-repeated.md.
    fn doubtful_start(&self, position: usize, look: &Look<'_>) -> Option<LocalTime> {
        let (start, undenied_until) = self.last_start(position, look)?;
        if self.written >= Some(start) { None } else { undenied_until }
    }

    /// If a motor is to run: the command that started it, and the end of the last window in which a writer does not deny making that.
    fn last_start(&self, position: usize, look: &Look<'_>) -> Option<(StateId, Option<LocalTime>)> {
        let stop = look.stops.get(position).filter(|stop| stop.is_a_motors)?;
        let sent = self.sent.iter().rev().skip_while(|it| Some(it.id) > look.last);
        let run = Vec::from_iter(sent.take_while(|it| stop.is_left_by(&it.outputs, position)));
        let start = run.last()?.id;
        let is_denied = |window: &Window| {
            look.reports.iter().any(|it| window.has_started_nothing(start, it, look.reader))
        };
        let undenied = run.iter().map(|it| it.window).filter(|it| !is_denied(it));
        Some((start, undenied.map(|it| it.ends_by).max()))
    }

    /// Whether a motor is to run, and every writer since we had it off says that its device has taken no start.
    /// That its commands count as written says nothing, if that device was out of reach.
    fn is_yet_to_start(&self, position: usize, look: &Look<'_>) -> bool {
        let Some((start, None)) = self.last_start(position, look) else { return false };
        self.sent.front().is_some_and(|oldest| oldest.id < start)
    }

    /// Whether a motor reads as off though its start may have been written, and the reading may be from before that showed.
    /// Only a later one can tell that from a stop, after which it must not be started again.
    pub fn may_hide_a_stop(
        &self,
        now: LocalTime,
        found: &Readback,
        look: &Look<'_>,
        timing: &Timing,
    ) -> bool {
        if self.written_at.is_none_or(|at| now - at >= SHOWN_WITHIN + timing.cycle * 3) {
            return false;
        }
        let written = self.sent.iter().find(|it| Some(it.id) == self.written);
        let mut motors = look.stops.iter().enumerate().filter(|(_, stop)| stop.is_a_motors);
        motors.any(|(position, stop)| {
            let is_off =
                |outputs: &[f32]| outputs.get(position).is_some_and(|&it| stands_safe(it, stop.at));
            if !is_off(&found.outputs) {
                return false;
            }
            let since = Some(look.read_at - timing.cycle - stop.lag());
            let has_just_been_written = written.is_some_and(|it| !is_off(&it.outputs))
                && self.sent.iter().any(|it| it.replaced_at >= since && is_off(&it.outputs));
            has_just_been_written || self.doubtful_start(position, look) >= since
        })
    }

    /// Leaves in a read-back only what something other than a writer has done, or may have.
    pub fn explain(&self, now: LocalTime, found: &mut Readback, look: &Look<'_>, timing: &Timing) {
        let Look { read_at, last, stops, .. } = *look;
        if self.written_at.is_none_or(|at| now - at >= LONGEST_SWITCH.min(timing.hold)) {
            return;
        }
        let sent = self.sent.iter().filter(|it| Some(it.id) <= last);
        let possible =
            |since| sent.clone().filter(move |it| it.replaced_at.is_none_or(|at| at >= since));
        let mut in_doubt = Vec::new();
        for (position, output) in found.outputs.iter_mut().enumerate() {
            let stop = stops.get(position).filter(|it| stands_safe(*output, it.at));
            if stop.is_some() && self.doubtful_start(position, look).is_some() {
                in_doubt.push(position as u16);
                continue;
            }
            let is_lost = self.lost.contains(&(position as u16));
            let since = match stop {
                Some(stop) => read_at - timing.cycle - stop.lag(),
                // No command has reached it of late, and an order stands until its deadline.
                None if is_lost => now - timing.action_deadline,
                None => read_at - timing.cycle - SHOWN_WITHIN,
            };
            let mut given = possible(since).filter_map(|it| it.outputs.get(position));
            let is_ours = if stop.is_some() && self.last_start(position, look).is_some() {
                // The command before its start explains nothing: the motor may have run since.
                self.is_yet_to_start(position, look)
            } else {
                given.any(|given| (given - *output).abs() <= ROUNDING)
            };
            let is_an_earlier_holders =
                stop.is_none() && !is_lost && self.inherited_at.is_some_and(|at| at >= since);
            if is_ours || is_an_earlier_holders {
                *output = f32::NAN;
            }
        }
        // A start that may never have arrived is no sign that a watchdog has stopped the rest.
        let has_moved = |at: &u16| {
            !in_doubt.contains(at)
                && found.outputs.get(usize::from(*at)).is_some_and(|it| !it.is_nan())
        };
        if possible(read_at - timing.cycle).count() == 0 || !found.safe.iter().any(has_moved) {
            found.safe.clear();
        }
    }

    /// A writer that has not had a device since its turn began takes any stop there for a watchdog's work, though its
    /// partner may have left it so. All else that a writer finds is its own to judge.
    pub fn explain_first_sight(
        &self,
        now: LocalTime,
        found: &mut Readback,
        look: &Look<'_>,
        timing: &Timing,
    ) {
        let is_unseen = |at: &u16| self.unseen.contains(at) && !self.lost.contains(at);
        let mut stops = Readback { outputs: vec![f32::NAN; look.stops.len()], ..found.clone() };
        stops.safe.retain(is_unseen);
        let mut stopped = Vec::new();
        for (at, (&output, stop)) in found.outputs.iter().zip(look.stops).enumerate() {
            if is_unseen(&(at as u16)) && stands_safe(output, stop.at) {
                stops.outputs[at] = output;
                stopped.push(at);
            }
        }
        self.explain(now, &mut stops, look, timing);
        for at in stopped {
            found.outputs[at] = stops.outputs[at];
        }
        found.safe.retain(|at| !is_unseen(at) || stops.safe.contains(at));
    }

    /// Takes a scan of the writer, once its turn has begun.
    pub fn note_scan(&mut self, sample: &Sample) {
        self.lost.clone_from(&sample.lost);
        if sample.readback.is_none() {
            self.unseen.retain(|at| sample.lost.contains(at));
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

    fn window(cycle: u64) -> Window {
        let ends_by = at(cycle + 1);
        Window { turn: Turn::default(), until: Stamp::new(BootId(1), ends_by), ends_by }
    }

    fn look(cycle: u64, stops: &[Stop]) -> Look<'_> {
        Look { reader: BootId(2), read_at: at(cycle), last: Some(id(cycle)), stops, reports: &[] }
    }

    /// A valve is to stand at 80 in the first cycle, and at `then` in the rest. Each command is written at once.
    fn moved(cycles: u64, then: f32) -> Outputs {
        let (mut outputs, timing) = (Outputs::default(), baton_model::example(3).timing);
        for cycle in 0..=cycles {
            outputs
                .note_sent(id(cycle), window(cycle), || vec![if cycle == 0 { 80.0 } else { then }]);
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
        outputs.explain(at(cycle), &mut found, &look(cycle, &[stop]), &line.timing);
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
            shut(1).may_hide_a_stop(at(cycle), &found, &look(cycle, &[stop]), &timing)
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
