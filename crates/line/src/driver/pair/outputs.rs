//! Where a pair's writers may have put the actuators.
//!
//! A spare that is called reads the outputs while its partner may still be writing, and cannot tell that from
//! a watchdog's work. The holder can: control hears only of an output that none of its commands explains.
//!
//! Each device is judged alone. See `journal/decisions/one-verdict-for-each-device.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_control::{Readback, Sample};
use baton_lease::{Report, Turn};
use baton_model::{
    BootId, GatewayId, Line, LocalTime, ROUNDING, SHOWN_WITHIN, Stamp, Timing, stands_safe,
};

use crate::StateId;

/// No switch is to take longer, so no watchdog may be quicker.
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
    /// The last command that a writer has obeyed, and when we heard. None counts as written while a stop has yet to show.
    obeyed: Option<(StateId, LocalTime)>,
    /// When an earlier holder's last command was written. We know nothing of those before it.
    inherited_at: Option<LocalTime>,
    /// The positions that were out of the writer's reach at its last scan. No earlier holder's command moved those.
    lost: Vec<u16>,
    /// For each that a writer has lost, until control has had a reading of it again: the last command that it surely took.
    stuck_at: BTreeMap<u16, Option<StateId>>,
    /// When a writer last said that it had a dose.
    dosed_at: Option<LocalTime>,
    /// Whether the turn has begun from a state. If not, control has only the readings to go by.
    pub goes_on: bool,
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
    pub racks: &'a [Rack],
    /// The newest of each gateway of the pair.
    pub reports: &'a [Report],
}

/// Where a watchdog or a reset puts an actuator, and whether its device may only be slow to show that it has left that place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stop {
    pub at: f32,
    /// Its rest, if it takes doses. No command tells of those.
    pub between_doses: Option<f32>,
    pub may_lag: bool,
    pub is_a_motors: bool,
}

/// The outputs that one watchdog or one reset stops, and after how long with no command that may have happened.
pub(in crate::driver) struct Rack {
    positions: Vec<u16>,
    watchdog: Duration,
}

impl Rack {
    /// Simulated I/O has no map, and counts as one.
    pub fn all_behind(line: &Line, gateway: GatewayId) -> Vec<Self> {
        let (ours, unstated) = (line.behind(gateway), LONGEST_SWITCH.min(line.timing.hold));
        if ours.devices.is_empty() {
            let positions = Vec::from_iter(0..ours.actuators.len() as u16);
            return vec![Self { positions, watchdog: unstated }];
        }
        let racks = ours.devices.iter().map(|device| Self {
            positions: device.outputs.iter().map(|&(at, _)| at as u16).collect(),
            watchdog: device.watchdog.unwrap_or(unstated),
        });
        racks.collect()
    }

    /// A single gateway that has restarted takes an idle rack for tripped. It is not, if control had `left` it so.
    pub fn clear_if_as_left(&self, found: &mut Readback, inherited: &[u16], left: &[f32]) {
        let is_as_left = |at: &u16| {
            let outputs = found.outputs.get(usize::from(*at)).zip(left.get(usize::from(*at)));
            inherited.contains(at)
                && outputs.is_some_and(|(&found, &left)| found.is_nan() || stands_safe(left, found))
        };
        if self.positions.iter().all(is_as_left) {
            found.safe.retain(|at| !self.positions.contains(at));
        }
    }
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
        self.stuck_at =
            self.stuck_at.iter().filter_map(|(at, &it)| Some((moved(at)?, it))).collect();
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

    pub fn note_obeyed(&mut self, now: LocalTime, id: StateId) {
        if self.obeyed.is_none_or(|(last, _)| last < id) && self.sent.iter().any(|it| it.id == id) {
            self.obeyed = Some((id, now));
        }
    }

    /// When the devices last had a command, if any is known to have been written.
    fn commanded_at(&self) -> Option<LocalTime> {
        Some(self.written_at?).max(self.obeyed.map(|(_, at)| at))
    }

    pub fn note_dosing(&mut self, at: LocalTime) {
        self.dosed_at = self.dosed_at.max(Some(at));
    }

    /// The last command that an output has surely taken.
    fn written_to(&self, position: usize) -> Option<StateId> {
        self.stuck_at.get(&(position as u16)).copied().unwrap_or(self.written)
    }

    /// If a motor is to run, and nobody can say whether its start was written: by when it would have been.
    ///
    /// One that then reads as off may have run, and been stopped by its device. So it is not started again.
    /// See journal/decisions/a-doubtful-start-is-not-repeated.md.
    fn doubtful_start(&self, position: usize, look: &Look<'_>) -> Option<LocalTime> {
        let (start, undenied_until) = self.last_start(position, look)?;
        if self.written_to(position) >= Some(start) { None } else { undenied_until }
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
        if self.commanded_at().is_none_or(|at| now - at >= SHOWN_WITHIN + timing.cycle * 3) {
            return false;
        }
        let mut motors = look.stops.iter().enumerate().filter(|(_, stop)| stop.is_a_motors);
        motors.any(|(position, stop)| {
            let is_off =
                |outputs: &[f32]| outputs.get(position).is_some_and(|&it| stands_safe(it, stop.at));
            if !is_off(&found.outputs) {
                return false;
            }
            let since = Some(look.read_at - timing.cycle - stop.lag());
            let written = self.sent.iter().find(|it| Some(it.id) == self.written_to(position));
            let has_just_been_written = written.is_some_and(|it| !is_off(&it.outputs))
                && self.sent.iter().any(|it| it.replaced_at >= since && is_off(&it.outputs));
            has_just_been_written || self.doubtful_start(position, look) >= since
        })
    }

    /// Leaves in a read-back only what something other than a writer has done, or may have.
    pub fn explain(&self, now: LocalTime, found: &mut Readback, look: &Look<'_>, timing: &Timing) {
        for rack in look.racks {
            if !self.has_tripped(now, rack, &mut found.outputs, look, timing) {
                found.safe.retain(|at| !rack.positions.contains(at));
            }
        }
    }

    /// The verdict on a rack that stands all safe: it has gone unfed for its watchdog's time, or an output is off that
    /// every possible command had on. Whatever the verdict, each output that a command explains becomes NaN.
    fn has_tripped(
        &self,
        now: LocalTime,
        rack: &Rack,
        outputs: &mut [f32],
        look: &Look<'_>,
        timing: &Timing,
    ) -> bool {
        if self.commanded_at().is_none_or(|at| now - at >= rack.watchdog) {
            return true;
        }
        let mut has_moved = false;
        for position in rack.positions.iter().map(|&at| usize::from(at)) {
            let Some(output) = outputs.get_mut(position).filter(|it| !it.is_nan()) else {
                continue;
            };
            let stop = look.stops.get(position).filter(|it| stands_safe(*output, it.at));
            // A start that may never have arrived is no sign that a watchdog has stopped the rest.
            if stop.is_some() && self.doubtful_start(position, look).is_some() {
                continue;
            }
            if self.explains(now, (position, *output), stop, look, timing) {
                *output = f32::NAN;
            } else {
                has_moved = true;
            }
        }
        // A new holder has sent no command, and control compares the readings with its state.
        has_moved && self.sent.iter().any(|it| Some(it.id) <= look.last)
    }

    /// Whether a writer may have put an output where it was `found`, which may be at its `stop`.
    fn explains(
        &self,
        now: LocalTime,
        (position, found): (usize, f32),
        stop: Option<&Stop>,
        look: &Look<'_>,
        timing: &Timing,
    ) -> bool {
        if stop.is_some() && self.last_start(position, look).is_some() {
            // The command before its start explains nothing: the motor may have run since.
            return self.is_yet_to_start(position, look);
        }
        let is_lost = self.lost.contains(&(position as u16));
        // No command may have reached it of late, and an order stands until its deadline.
        let oldest_order = now - timing.action_deadline;
        let since = match stop {
            Some(stop) => look.read_at - timing.cycle - stop.lag(),
            None if is_lost => oldest_order,
            None => look.read_at - timing.cycle - SHOWN_WITHIN,
        };
        if stop.is_none() && !is_lost && self.inherited_at.is_some_and(|at| at >= since) {
            return true;
        }
        let mut sent = self.sent.iter().filter(|it| Some(it.id) <= look.last);
        let is_overdue = self.written_at.is_some_and(|at| at < oldest_order);
        // A dose may hold a valve at its safe value, if the command leaves it at rest.
        let may_be_dosed =
            self.dosed_at >= self.written_at.map(|at| at.min(look.read_at) - SHOWN_WITHIN);
        let rest = if may_be_dosed { stop.and_then(|it| it.between_doses) } else { None };
        let gives_it = |it: &Sent| {
            let Some(given) = it.outputs.get(position) else { return false };
            [Some(found), rest].iter().flatten().any(|it| (given - it).abs() <= ROUNDING)
        };
        if is_overdue {
            return sent.next_back().is_some_and(gives_it);
        }
        let may_stand = |it: &&Sent| match it.replaced_at {
            Some(at) if Some(it.id) >= self.written_to(position) => at >= oldest_order,
            Some(at) => at >= since,
            None => true,
        };
        sent.filter(may_stand).any(gives_it)
    }

    /// A writer that has yet to write a device takes any stop there for a watchdog's work, though its partner may have
    /// left it so. All else that a writer finds is its own to judge.
    pub fn explain_inherited(
        &self,
        now: LocalTime,
        (found, inherited): (&mut Readback, &[u16]),
        look: &Look<'_>,
        timing: &Timing,
    ) {
        let is_inherited = |at: &u16| inherited.contains(at);
        let mut stops = Readback { outputs: vec![f32::NAN; look.stops.len()], ..found.clone() };
        stops.safe.retain(is_inherited);
        let mut stopped = Vec::new();
        for (at, (&output, stop)) in found.outputs.iter().zip(look.stops).enumerate() {
            if is_inherited(&(at as u16)) && stands_safe(output, stop.at) {
                stops.outputs[at] = output;
                stopped.push(at);
            }
        }
        self.explain(now, &mut stops, look, timing);
        for at in stopped {
            found.outputs[at] = stops.outputs[at];
        }
        found.safe.retain(|at| !is_inherited(at) || stops.safe.contains(at));
    }

    /// Takes a scan of the writer, whose turn may have yet to begin.
    pub fn note_scan(&mut self, sample: &Sample, has_begun: bool) {
        for &at in &sample.lost {
            self.stuck_at.entry(at).or_insert(self.written);
        }
        if has_begun {
            self.lost.clone_from(&sample.lost);
            self.stuck_at.retain(|at, _| sample.readback.is_some() || sample.lost.contains(at));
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

    fn look<'a>(cycle: u64, stops: &'a [Stop], racks: &'a [Rack]) -> Look<'a> {
        let (reader, read_at, last) = (BootId(2), at(cycle), Some(id(cycle)));
        Look { reader, read_at, last, stops, racks, reports: &[] }
    }

    fn rack(position: u16) -> Rack {
        Rack { positions: vec![position], watchdog: Duration::from_secs(3) }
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
            Stop { at: 0.0, between_doses: None, may_lag: true, is_a_motors: false },
            outputs,
            cycle,
            value,
        )
    }

    fn is_explained_with(stop: Stop, outputs: &Outputs, cycle: u64, value: f32) -> bool {
        let line = baton_model::example(3);
        let mut found = Readback { outputs: vec![value], safe: Vec::new(), latches: None };
        outputs.explain(at(cycle), &mut found, &look(cycle, &[stop], &[rack(0)]), &line.timing);
        found.outputs[0].is_nan()
    }

    /// Which of two racks have tripped, if both read as safe in this cycle.
    fn tripped(outputs: &Outputs, cycle: u64) -> Vec<u16> {
        let stops = [Stop { at: 0.0, between_doses: None, may_lag: false, is_a_motors: false }; 2];
        let mut found = Readback { outputs: vec![0.0; 2], safe: vec![0, 1], latches: None };
        let (racks, timing) = ([rack(0), rack(1)], baton_model::example(3).timing);
        outputs.explain(at(cycle), &mut found, &look(cycle, &stops, &racks), &timing);
        found.safe
    }

    /// The first rack is idle. The second's valve opens in the fifth cycle, and each command counts as written.
    fn beside_an_idle_rack(lost_in: Option<u64>) -> Outputs {
        let (mut outputs, timing) = (Outputs::default(), baton_model::example(3).timing);
        for cycle in 0..=30 {
            if lost_in == Some(cycle) {
                outputs.stuck_at.insert(1, outputs.written);
            }
            let valve = if cycle < 5 { 0.0 } else { 80.0 };
            outputs.note_sent(id(cycle), window(cycle), || vec![0.0, valve]);
            outputs.note_written(at(cycle), id(cycle), &timing);
        }
        outputs
    }

    #[test]
    fn one_racks_reset_is_no_trip_of_an_idle_one() {
        assert_eq!(tripped(&beside_an_idle_rack(None), 30), [1]);
    }

    #[test]
    fn a_lost_rack_has_tripped_only_if_it_is_off_where_it_had_surely_been_put_on() {
        assert_eq!(tripped(&beside_an_idle_rack(Some(5)), 30), [0; 0]);
        assert_eq!(tripped(&beside_an_idle_rack(Some(6)), 30), [1]);
    }

    #[test]
    fn an_idle_rack_has_tripped_only_once_its_own_watchdog_has_run_out() {
        assert_eq!(tripped(&beside_an_idle_rack(None), 59), [1]);
        assert_eq!(tripped(&beside_an_idle_rack(None), 60), [0, 1]);
    }

    #[test]
    fn a_writers_dose_explains_a_valve_that_has_gone_from_its_rest_to_its_safe_value() {
        let vent = Stop { at: 100.0, between_doses: Some(0.0), may_lag: false, is_a_motors: false };
        let is_explained = |(commanded, dosed_in): (f32, u64)| {
            let mut outputs = moved(20, commanded);
            outputs.note_dosing(at(dosed_in));
            is_explained_with(vent, &outputs, 21, 100.0)
        };
        assert_eq!([(0.0, 20), (0.0, 5), (60.0, 20)].map(is_explained), [true, false, false]);
    }

    #[test]
    fn a_restarted_gateways_rack_has_not_tripped_if_control_left_it_idle() {
        let tripped = |(inherited, left): (&[u16], f32)| {
            let mut found = Readback { outputs: vec![0.0], safe: vec![0], latches: None };
            rack(0).clear_if_as_left(&mut found, inherited, &[left]);
            !found.safe.is_empty()
        };
        assert_eq!([(&[0][..], 0.0), (&[0], 0.3), (&[], 0.0)].map(tripped), [false, true, true]);
    }

    #[test]
    fn a_position_that_a_device_is_slow_to_leave_is_no_move_of_its_own() {
        assert_eq!([10, 14].map(|it| is_explained(&shut(it), it, 80.0)), [true, false]);
    }

    #[test]
    fn a_stop_just_after_a_start_is_believed_of_a_device_that_shows_writes_at_once() {
        let explained = |may_lag| {
            is_explained_with(
                Stop { at: 80.0, between_doses: None, may_lag, is_a_motors: false },
                &shut(5),
                5,
                80.0,
            )
        };
        assert_eq!([true, false].map(explained), [true, false]);
    }

    #[test]
    fn a_motor_that_reads_as_off_is_read_again_until_its_start_must_have_shown() {
        let may_hide = |(may_lag, cycle)| {
            let found = Readback { outputs: vec![80.0], safe: Vec::new(), latches: None };
            let (stop, timing) = (
                Stop { at: 80.0, between_doses: None, may_lag, is_a_motors: true },
                baton_model::example(3).timing,
            );
            shut(1).may_hide_a_stop(at(cycle), &found, &look(cycle, &[stop], &[rack(0)]), &timing)
        };
        let cases = [(false, 1), (false, 3), (true, 11), (true, 13)];
        assert_eq!(cases.map(may_hide), [true, false, true, false]);
    }

    #[test]
    fn a_start_is_waited_for_though_earlier_stops_have_kept_every_command_from_counting_as_written()
    {
        let (mut outputs, timing) = (moved(0, 80.0), baton_model::example(3).timing);
        for cycle in 1..=20 {
            outputs
                .note_sent(id(cycle), window(cycle), || vec![if cycle < 20 { 80.0 } else { 10.0 }]);
            outputs.note_obeyed(at(cycle), id(cycle));
        }
        let stops = [Stop { at: 80.0, between_doses: None, may_lag: true, is_a_motors: true }];
        let found = Readback { outputs: vec![80.0], safe: Vec::new(), latches: None };
        let may_hide = |cycle| {
            outputs.may_hide_a_stop(at(cycle), &found, &look(cycle, &stops, &[rack(0)]), &timing)
        };
        assert_eq!([21, 32, 33].map(may_hide), [true, true, false]);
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
