//! Where a device's outputs stand, and whether that is still known.
//!
//! A device stands where it was put only for as long as its watchdog cannot have tripped and every
//! write has been acknowledged. A new connection, a failed write and a pause in the feeding all end
//! that, as does an output that is seen to have stopped. Then nothing but a read-back brings it back.
//! Nothing else in the link decides this.
//!
//! See `journal/decisions/what-a-read-back-may-be-believed.md`.

mod lag;
mod shared;
mod starving;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::modbus::{Channel, Device};
use baton_model::words::rounded;
use baton_model::{Actuator, Deadline, Move, ROUNDING, SHOWN_WITHIN, stands_safe};
use baton_os::clock::{moment, since};

use self::starving::Starving;
use super::by_position::ByPosition;
use super::evidence::{Evidence, Stuck};
use super::mailbox::Output;

/// An open dose may read this far from its value, in percent, but by no more than this share of it.
/// That is room for a device that keeps whole percents or six bits, or that measures what it gives.
const DOSE_WITHIN: f32 = 2.0;
const DOSE_WITHIN_SHARE: f32 = 0.1;

#[derive(Clone, Copy, PartialEq)]
enum Certainty {
    Doubt,
    /// They are being read back, and nothing has gone wrong since that began.
    Reading,
    Sure,
}

/// What never changes about an output.
struct Wiring {
    channel: Channel,
    /// Where the watchdog would put it.
    safe: Option<f32>,
    /// Where it is when it does not run, even if it has no safe value.
    off: f32,
    /// Where a stop leaves it. That is `off`, except for a dose whose rest is not its safe value.
    rest: f32,
    /// What those two read back as.
    reads_off: f32,
    reads_at_rest: f32,
    /// Whether a loop moves it. Anything else may be a switch.
    modulates: bool,
    is_dosed: bool,
}

/// What the link remembers of an output, and does not report.
#[derive(Default)]
struct Notes {
    /// What the value of its last move reads back as.
    given: f32,
    /// Whether it has been read as running since it was last safe. Only then can it be seen at once to have stopped.
    is_seen_running: bool,
    /// If it has been read since it was started: whether any reading was away from rest.
    has_left_rest: Option<bool>,
    /// Whether it was last read elsewhere than it was put, though it had not stopped.
    is_astray: bool,
    replaced: lag::Replaced,
}

pub struct Knowledge {
    /// The longest pause in the feeding after which the outputs are taken to stand as they did.
    longest_pause: Duration,
    /// No watchdog is taken to be quicker than this.
    quickest_watchdog: Duration,
    starving: Starving,
    wiring: ByPosition<Wiring>,
    certainty: Certainty,
    /// When the last request left that is known to have fed the watchdog.
    fed_at: Option<Deadline>,
    /// When the outputs were last known to stand as `outputs` has them.
    seen_at: Deadline,
    /// When the device's last answer came, which dates all that is learnt from it.
    answered_at: Deadline,
    pub outputs: ByPosition<Output>,
    notes: ByPosition<Notes>,
    /// The values of failed writes, which may have been applied all the same.
    attempted: BTreeMap<usize, f32>,
    /// It may until it has been seen to show a move at once, and again after any reading that lags.
    pub may_lag: bool,
    /// The switches that read as running though they are put off: since when, and for how long.
    running_on: BTreeMap<usize, (Deadline, Duration)>,
    /// For the doses that are open, or whose end no reading has shown yet.
    evidence: BTreeMap<usize, Evidence>,
    pub stuck: Stuck,
    pub read_backs: u64,
}

impl Knowledge {
    pub fn new(
        device: &Device,
        (actuators, stops): (&[Actuator], &[f32]),
        modulated: &BTreeSet<usize>,
        longest_pause: Duration,
    ) -> Self {
        let wiring = |&(at, ref channel): &(usize, Channel)| {
            let (actuator, channel) = (&actuators[at], channel.clone());
            let (safe, off) = (actuator.safe, stops[at]);
            let rest = if actuator.actions { actuator.rest } else { off };
            let (modulates, is_dosed) = (modulated.contains(&at), actuator.actions);
            let [reads_off, reads_at_rest] = [off, rest].map(|it| rounded(&channel, it));
            (at, Wiring { channel, safe, off, rest, reads_off, reads_at_rest, modulates, is_dosed })
        };
        Self {
            longest_pause,
            quickest_watchdog: longest_pause + device.timeout,
            starving: Starving::of(device),
            wiring: device.outputs.iter().map(wiring).collect(),
            certainty: Certainty::Doubt,
            fed_at: None,
            seen_at: moment(),
            answered_at: moment(),
            outputs: ByPosition::default(),
            notes: device.outputs.iter().map(|&(at, _)| (at, Notes::default())).collect(),
            attempted: BTreeMap::new(),
            may_lag: true,
            running_on: BTreeMap::new(),
            evidence: BTreeMap::new(),
            stuck: Stuck::default(),
            read_backs: 0,
        }
    }

    /// Whether the outputs still stand where they were put. Ask just before each write.
    pub fn is_sure(&mut self) -> bool {
        self.look_at_the_clock() == Certainty::Sure
    }

    /// Whether the watchdog has been fed without a pause since the last read-back began.
    pub fn is_unbroken(&mut self) -> bool {
        self.look_at_the_clock() != Certainty::Doubt
    }

    pub fn unfed_for(&self) -> Duration {
        self.fed_at.map_or(Duration::MAX, since)
    }

    /// Whether the watchdog has been fed so lately that it cannot trip now.
    pub fn is_fed(&self) -> bool {
        self.unfed_for() <= self.longest_pause
    }

    pub fn value(&self, position: usize) -> Option<f32> {
        self.outputs.get(position).map(|output| output.last_move.value)
    }

    pub fn safe(&self, position: usize) -> Option<f32> {
        self.wiring[position].safe
    }

    pub fn modulates(&self, position: usize) -> bool {
        self.wiring[position].modulates
    }

    /// Whether an output was left so far from off, as its device has the two, that a stop would show.
    pub fn is_running(&self, position: usize) -> bool {
        self.was_left_far_from(position, self.wiring[position].reads_off)
    }

    /// Whether it is a switch that has been put off, and has yet to be read as off.
    pub fn is_stopping(&self, position: usize) -> bool {
        self.outputs.get(position).is_some_and(|output| output.is_stopping)
    }

    /// Whether its device acknowledges its stop, and keeps it running.
    pub fn ignores_its_stop(&self, position: usize) -> bool {
        self.running_on.get(&position).is_some_and(|&(_, lasted)| lasted > SHOWN_WITHIN)
    }

    pub fn ignores_any_stop(&self) -> bool {
        self.running_on.keys().any(|&position| self.ignores_its_stop(position))
    }

    /// Whether it was left running or dosing, at just this value.
    pub fn runs_at(&self, position: usize, value: f32) -> bool {
        (self.is_running(position) || self.is_dosing(position))
            && self.value(position) == Some(value)
    }

    pub fn is_seen_running(&self, position: usize) -> bool {
        let Notes { is_seen_running, has_left_rest, .. } = self.notes[position];
        is_seen_running || self.is_dosing(position) && has_left_rest == Some(true)
    }

    pub fn is_astray(&self, position: usize) -> bool {
        self.notes[position].is_astray
    }

    /// Whether it takes doses, and was left away from its rest.
    pub fn is_dosing(&self, position: usize) -> bool {
        self.value(position).is_some_and(|value| self.is_a_dose(position, value))
    }

    /// Whether this value would open a dose.
    pub fn is_a_dose(&self, position: usize, value: f32) -> bool {
        let Wiring { reads_at_rest, is_dosed, .. } = self.wiring[position];
        is_dosed && self.rounded(position, value) != reads_at_rest
    }

    /// The doses that are to be read without waiting for a command, and how soon.
    pub fn looks_due(&self) -> impl Iterator<Item = (usize, Duration)> {
        self.evidence.iter().filter_map(|(&at, evidence)| Some((at, evidence.look_due_in()?)))
    }

    /// Takes a reading of an output, only to see whether its device follows the writes.
    pub fn note_standing(&mut self, position: usize, found: Option<f32>) {
        let Some(value) = self.value(position) else { return };
        self.stuck.note(position, self.rounded(position, value), found);
    }

    /// Takes a reading of an output between two read-backs.
    pub fn note_glimpse(&mut self, position: usize, found: Option<f32>) {
        self.note_standing(position, found);
        self.date_move(position, found);
        let Some(found) = found else { return self.note_no_position(position) };
        self.notes[position].is_astray = false;
        let Some(output) = self.outputs.get(position) else { return };
        let Move { value, latest, .. } = output.last_move;
        let (modulates, lags) = (self.modulates(position), self.lags(position, found));
        let (is_running, is_started) = (self.is_running(position), self.is_started(position));
        if is_started {
            let is_at_rest = self.is_at_rest(position, value, found);
            let has_left_rest = self.notes[position].has_left_rest.get_or_insert_default();
            *has_left_rest |= !is_at_rest;
            if *has_left_rest && is_at_rest && self.is_dosing(position) {
                self.doubt();
            }
        }
        if !(is_running && is_started) {
            let is_elsewhere = (found - self.rounded(position, value)).abs() > ROUNDING;
            self.note_stop(position, is_elsewhere && !modulates || self.lacks_its_end(position));
        }
        if !(is_running && self.is_off(position, found)) {
            self.notes[position].is_seen_running |= is_running;
            self.notes[position].is_astray = !self.explains(position, value, found);
        } else if self.notes[position].is_seen_running && !lags || since(latest) > SHOWN_WITHIN {
            self.doubt();
        }
    }

    /// What was running may have been stopped by a reset. What was put off is not shown to be.
    fn note_no_position(&mut self, position: usize) {
        let Some(output) = self.outputs.get(position) else { return };
        if !self.is_running(position) && !self.is_dosing(position) {
            self.notes[position].is_astray = true;
            self.note_stop(position, self.is_stopping(position));
        } else if self.is_seen_running(position) || since(output.last_move.latest) > SHOWN_WITHIN {
            self.doubt();
        }
    }

    /// Readings change a dose's verdict, and not when it is ended. So a device that is only slow
    /// to show writes gives the right amount.
    fn date_move(&mut self, position: usize, found: Option<f32>) {
        if !self.evidence.contains_key(&position) {
            return;
        }
        let Some(found) = found else {
            self.evidence.entry(position).and_modify(|it| it.note(false));
            return;
        };
        let Some(value) = self.value(position) else { return };
        let (is_open, is_explained) =
            (self.is_dosing(position), self.explains(position, value, found));
        let Some(evidence) = self.evidence.get_mut(&position) else { return };
        let Wiring { channel, rest, .. } = &self.wiring[position];
        let [from, to] = [evidence.from, value].map(|it| rounded(channel, it));
        let leeway = DOSE_WITHIN.min((to - rest).abs() * DOSE_WITHIN_SHARE);
        let is_within = |margin| (found - to).abs() <= margin;
        // The smallest doses are within a device's rounding of their rest.
        let has_left = !stands_safe(found, from) || stands_safe(found, to);
        let is_shown = has_left
            && if is_open { is_explained || is_within(leeway) } else { is_within(ROUNDING) };
        if is_open || !is_shown {
            evidence.note(is_shown);
        } else if self.evidence.remove(&position).is_some_and(|it| it.is_lacking()) {
            self.outputs.modify(position, |it| it.last_move.latest = moment());
        }
    }

    fn lacks_its_end(&self, position: usize) -> bool {
        !self.is_dosing(position) && self.evidence.contains_key(&position)
    }

    /// Takes a reading of an output that is put off.
    fn note_stop(&mut self, position: usize, runs_on: bool) {
        // A dose to the safe value is timed from its write, like any other.
        let is_stopping = runs_on && !self.is_dosing(position);
        self.outputs.modify(position, |it| it.is_stopping = is_stopping);
        if runs_on {
            let (began, lasted) =
                self.running_on.entry(position).or_insert_with(|| (moment(), Duration::ZERO));
            *lasted = since(*began);
        } else {
            self.running_on.remove(&position);
        }
    }

    pub fn doubt(&mut self) {
        self.certainty = Certainty::Doubt;
    }

    /// A request is about to leave. Gives the time, and first notes any pause that it ends.
    pub fn begin_request(&mut self) -> Deadline {
        let sent = moment();
        self.look_at_the_clock();
        sent
    }

    /// An answer has just come.
    pub fn note_answer(&mut self) {
        self.answered_at = moment();
    }

    pub fn note_fed(&mut self, sent: Deadline) {
        self.fed_at = Some(sent);
        if self.certainty == Certainty::Sure {
            self.seen_at = sent;
        }
    }

    /// The device has acknowledged a write. If that was `blind`, the output may have moved before it.
    pub fn note_written(&mut self, position: usize, value: f32, sent: Deadline, is_blind: bool) {
        self.attempted.remove(&position);
        self.stuck.note_given(position, self.rounded(position, value));
        let before = self.outputs.get(position).map(|output| output.last_move);
        if before.is_some_and(|before| before.value == value) {
            return;
        }
        if let Some(before) = before {
            self.note_replaced(position, before.value);
        }
        // What was only ever read at rest, or was rounded to it, is not known to have run at all.
        let Wiring { rest, reads_at_rest, modulates, .. } = self.wiring[position];
        let has_not_run = |before: &Move<_>| {
            self.notes[position].has_left_rest == Some(false)
                || self.rounded(position, before.value) == reads_at_rest
        };
        let in_vain = before.filter(|before| value == rest && has_not_run(before));
        let earliest = if is_blind { self.seen_at } else { sent };
        let was_started = self.is_started(position);
        let ends_a_dose = was_started && self.evidence.contains_key(&position);
        self.note_move(position, value, in_vain.map_or(earliest, |start| start.latest));
        let is_stopping = was_started && !self.is_started(position) && !modulates;
        self.outputs.modify(position, |it| it.is_stopping = is_stopping);
        if let Some(before) = before
            && (ends_a_dose || self.is_dosing(position))
        {
            let acknowledged_at = self.outputs[position].last_move.latest;
            self.evidence.insert(position, Evidence::new(before.value, acknowledged_at));
        }
    }

    pub fn note_failed(&mut self, position: usize, value: f32) {
        self.attempted.insert(position, value);
        // It would change nothing, so no read-back can show that it has landed.
        if self.value(position) == Some(value) {
            self.note_stray(position, value);
        }
    }

    /// The next read-back is to tell the gateway that this output has moved without its orders.
    pub fn note_upset(&mut self, position: usize) {
        self.outputs.modify(position, |it| it.upset_at = self.read_backs + 1);
    }

    pub fn begin_read_back(&mut self) -> Deadline {
        self.certainty = Certainty::Reading;
        moment()
    }

    /// Takes every output as the device has it, from a read-back that began at `began`.
    pub fn note_read_back(&mut self, readings: &[(usize, Option<f32>)], began: Deadline) {
        let was_starved = since(self.seen_at) > self.quickest_watchdog;
        let lagging = if was_starved { Vec::new() } else { self.lagging(readings) };
        let believed = |&(at, reading): &(usize, Option<f32>)| {
            if let Some(value) = self.value(at)
                && lagging.contains(&at)
            {
                return (at, reading, self.rounded(at, value));
            }
            let believed = reading.filter(|&it| self.is_believed(at, it));
            (at, reading, believed.unwrap_or_else(|| self.presumed(at, reading, was_starved)))
        };
        let found: Vec<_> = readings.iter().map(believed).collect();
        let may_have_tripped = was_starved
            && found.iter().all(|&(at, _, it)| self.safe(at).is_none() || self.is_safe(at, it));
        for (at, reading, found) in found {
            let attempted = self.attempted.remove(&at).filter(|&it| Some(it) != self.value(at));
            let explains = |value: &f32| self.explains(at, *value, found);
            // A write may have started a motor, and the watchdog have stopped it again.
            let may_be_undone = may_have_tripped && self.safe(at).is_some() && attempted.is_some();
            let landed = attempted.filter(explains).or_else(|| self.stray_found(at, found));
            if let Some(value) = landed {
                self.note_move(at, value, self.seen_at);
            } else if self.value(at).filter(explains).is_none() || may_be_undone {
                let value = match self.safe(at) {
                    Some(safe) if self.is_safe(at, found) => safe,
                    _ => found,
                };
                self.note_move(at, value, self.seen_at);
                self.note_upset(at);
                self.notes[at].replaced.clear();
            }
            self.date_move(at, reading);
            self.note_standing(at, reading);
            if let Some(value) = attempted
                && landed.is_none()
            {
                self.note_stray(at, value);
            }
            let is_presumed = reading != Some(found);
            self.notes[at].is_astray = is_presumed && !lagging.contains(&at);
            self.note_stop(at, self.lacks_its_end(at) || is_presumed && self.is_stopping(at));
        }
        self.seen_at = began;
    }

    /// The value of a write that was given up, if that has landed since and so moved the output.
    /// One that reads as off may as well have been stopped, and a dose is judged by what else has moved it.
    fn stray_found(&self, position: usize, found: f32) -> Option<f32> {
        let (value, _) = self.outputs.get(position)?.last_move.stray?;
        let has_landed =
            self.explains(position, value, found) && !self.stands_as_put(position, found);
        if !has_landed || self.is_off(position, found) || self.wiring[position].is_dosed {
            return None;
        }
        Some(value)
    }

    /// An output that is known not to read back what it is given must not be sent to what it reads.
    /// That cannot happen to a dose, and to take it for off can start nothing.
    fn is_believed(&self, position: usize, found: f32) -> bool {
        let given = self.value(position).into_iter().chain(self.attempted.get(&position).copied());
        !self.stuck.does_not_follow(position)
            || self.wiring[position].is_dosed
            || self.is_off(position, found)
            || given.into_iter().any(|value| self.explains(position, value, found))
    }

    /// Where an output is taken to stand when its reading does not say: at its safe value, if a watchdog
    /// or a reset may have put it there. A valve that has none stays where it was put, and a motor stops.
    fn presumed(&self, position: usize, reading: Option<f32>, was_starved: bool) -> f32 {
        let Wiring { safe, off, modulates, .. } = self.wiring[position];
        let stays = match safe {
            Some(_) => reading.is_some() && !was_starved,
            None => reading.is_some() || modulates,
        };
        let value = if stays { self.value(position).unwrap_or(off) } else { off };
        self.rounded(position, value)
    }

    /// Trusts the last read-back, unless something has gone wrong since it began.
    pub fn end_read_back(&mut self) -> bool {
        if self.look_at_the_clock() == Certainty::Reading {
            self.certainty = Certainty::Sure;
            self.read_backs += 1;
        }
        self.certainty == Certainty::Sure
    }

    fn look_at_the_clock(&mut self) -> Certainty {
        if !self.is_fed() || self.may_hide_a_trip() {
            self.doubt();
        }
        self.certainty
    }

    fn note_stray(&mut self, position: usize, value: f32) {
        self.outputs.modify(position, |it| it.last_move.stray = Some((value, moment())));
    }

    fn note_move(&mut self, position: usize, value: f32, earliest: Deadline) {
        // Nobody has seen where it stood before.
        let upset_at = self.outputs.get(position).map_or(self.read_backs + 1, |it| it.upset_at);
        let stray = self.outputs.get(position).and_then(|it| it.last_move.stray);
        // A dose is known to have lasted from its opening's `latest` to its end's `earliest`.
        let earliest =
            self.evidence.remove(&position).map_or(earliest, |it| it.counts_until(earliest));
        let last_move = Move { value, earliest, latest: self.answered_at, stray };
        self.notes[position].given = rounded(&self.wiring[position].channel, value);
        self.outputs.insert(position, Output { last_move, upset_at, is_stopping: false });
        self.running_on.remove(&position);
        if !self.is_running(position) {
            self.notes[position].is_seen_running = false;
        }
        if !self.is_started(position) {
            self.notes[position].has_left_rest = None;
        }
    }

    pub fn rounded(&self, position: usize, value: f32) -> f32 {
        if self.value(position) == Some(value) {
            return self.notes[position].given;
        }
        rounded(&self.wiring[position].channel, value)
    }

    fn is_started(&self, position: usize) -> bool {
        self.is_dosing(position)
            || self.was_left_far_from(position, self.wiring[position].reads_at_rest)
    }

    fn was_left_far_from(&self, position: usize, reading: f32) -> bool {
        self.value(position).is_some() && (self.notes[position].given - reading).abs() > ROUNDING
    }

    /// Whether a device that was given `value` could read it back as `found`.
    pub fn explains(&self, position: usize, value: f32, found: f32) -> bool {
        let given = self.rounded(position, value);
        let has_stopped = self.is_off(position, found) && !self.is_off(position, given)
            || self.is_a_dose(position, value) && self.is_at_rest(position, value, found);
        (found - given).abs() <= ROUNDING && !has_stopped
    }

    /// Whether an output that was given `value` reads as at rest. The faintest doses are within the
    /// margin for that, so they go by which of the two is nearer.
    fn is_at_rest(&self, position: usize, value: f32, found: f32) -> bool {
        let (given, rest) = (self.rounded(position, value), self.wiring[position].reads_at_rest);
        let is_faint_dose =
            stands_safe(given, rest) && (found - given).abs() < (found - rest).abs();
        stands_safe(found, rest) && !is_faint_dose
    }

    fn is_safe(&self, position: usize, found: f32) -> bool {
        self.safe(position).is_some() && self.is_off(position, found)
    }

    fn is_off(&self, position: usize, found: f32) -> bool {
        stands_safe(found, self.wiring[position].reads_off)
    }
}
