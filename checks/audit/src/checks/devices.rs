//! What only a device's own log can show: who wrote to it when, and how long its doses really ran.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Verdicts;
use crate::{DeviceLog, DeviceWrite, LogEvent, LogRecord, Name, Promise, Records, Time};

/// Two gateways that both drive change places twice in each cycle. Switches are about a cycle apart.
const THREE_CHANGES: Duration = Duration::from_millis(150);
/// A write may be on its way for a device's longest timeout.
const IN_FLIGHT: Duration = Duration::from_millis(400);
/// How much longer or shorter than asked a dose may have run and be `done`.
const ON_TIME: Duration = Duration::from_millis(200);
/// The clock that times a dose may be wrong by one part in so many, beyond that.
const DRIFT_SHARE: u32 = 9;

/// An action that a gateway accepted.
struct Dose<'a> {
    gateway: &'a Name,
    id: &'a Name,
    value: f32,
    /// The earliest that it can have been accepted.
    from: Time,
    duration: Duration,
    /// When its gateway logged that it ran for its whole time, if that is its last word.
    done: Option<Time>,
}

/// Each actuator's, in order.
type Doses<'a> = BTreeMap<&'a Name, Vec<Dose<'a>>>;

/// When each dose began and ended at its device, by its id.
type Runs<'a> = BTreeMap<&'a Name, (Time, Time)>;

struct Device<'a> {
    name: &'a Name,
    log: &'a DeviceLog,
    records: &'a Records,
    doses: &'a Doses<'a>,
}

pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    let doses = &doses(records);
    for (name, log) in &records.devices {
        let device = Device { name, log, records, doses };
        device.writers_take_turns(verdicts);
        let runs = device.doses_open_once(verdicts);
        device.doses_that_are_done_ran_their_time(&runs, verdicts);
    }
}

impl<'a> Device<'a> {
    /// Each change of writer must go forward, to a command that was accepted after the last one written.
    fn writers_take_turns(&self, verdicts: &mut Verdicts<'_>) {
        let writes: Vec<_> = self.log.writes().filter(|&it| !self.ends_its_own_doses(it)).collect();
        let changes: Vec<_> =
            writes.array_windows().filter(|[old, new]| old.sender != new.sender).collect();
        for (nth, &&[old, new]) in changes.iter().enumerate() {
            let is_fight = |first: usize| new.t - changes[first][1].t < THREE_CHANGES;
            let why = if !new.wiring.gateways.contains(new.sender) {
                "though it is none of its gateways"
            } else if self.is_from_an_earlier_command(new, old) {
                "with no later command"
            } else if nth.checked_sub(2).is_some_and(is_fight) {
                "and they keep changing places"
            } else {
                verdicts.pass(Promise::Writers);
                continue;
            };
            self.blame(Promise::Writers, (old.t, new.t), verdicts, || {
                format!(
                    "{} wrote to {} after {} at {}, {why}",
                    new.sender, self.name, old.sender, old.t
                )
            });
        }
    }

    fn is_from_an_earlier_command(&self, new: DeviceWrite<'_>, old: DeviceWrite<'_>) -> bool {
        // The last command that its sender can have accepted by then, if its log goes back that far.
        let behind = |write: DeviceWrite<'_>, widen: fn(Time, Duration) -> Time| {
            let log = self.records.logs.get(write.sender)?;
            let t = widen(write.t, log.clock_error + self.log.clock_error);
            let earlier = &log.records[..log.records.partition_point(|record| record.t <= t)];
            let command = earlier.iter().rev().find_map(LogRecord::command);
            earlier.first().map(|_| command.map(|it| widen(it.t, log.clock_error)))
        };
        let both = behind(new, |t, error| t + error).zip(behind(old, |t, error| t - error));
        both.is_some_and(|(new, old)| new < old)
    }

    /// The one thing that a gateway may write out of its turn.
    fn ends_its_own_doses(&self, write: DeviceWrite<'_>) -> bool {
        let ends_one = |(place, value)| {
            write.wiring.is_at_rest(place, value) == Some(true)
                && self.last_dose(write, place).is_some_and(|dose| dose.gateway == write.sender)
        };
        write.values().next().is_some() && write.values().all(ends_one)
    }

    fn last_dose(&self, write: DeviceWrite<'_>, place: usize) -> Option<&'a Dose<'a>> {
        let all = self.doses.get(&write.wiring.actuators[place])?;
        all[..all.partition_point(|dose| dose.from <= write.t + self.log.clock_error)].last()
    }

    /// Whenever an actuator is moved off its rest, or another gateway keeps it there, that must be the
    /// first sign of the action that the same gateway accepted last.
    fn doses_open_once(&self, verdicts: &mut Verdicts<'_>) -> Runs<'a> {
        let (mut open, mut runs) =
            (BTreeMap::<usize, (&Name, f32, Option<&Name>)>::new(), Runs::new());
        let end = |runs: &mut Runs<'a>, id: Option<&Name>, t| {
            if let Some(run) = id.and_then(|id| runs.get_mut(id)) {
                run.1 = t;
            }
        };
        for write @ DeviceWrite { t, sender, wiring, .. } in self.log.writes() {
            if let Some(trip) = write.trip {
                for it in std::mem::take(&mut open).into_values() {
                    end(&mut runs, it.2, trip);
                }
            }
            for (place, value) in write.values() {
                let Some(is_at_rest) = wiring.is_at_rest(place, value) else { continue };
                if open.get(&place).is_some_and(|it| (it.0, it.1) == (sender, value)) {
                    continue;
                }
                end(&mut runs, open.remove(&place).and_then(|it| it.2), t);
                if is_at_rest || !self.has_log_of(write) {
                    continue;
                }
                let dose = self.last_dose(write, place).filter(|dose| {
                    dose.gateway == sender
                        && wiring.shows(place, value, dose.value)
                        && !runs.contains_key(dose.id)
                });
                runs.extend(dose.map(|dose| (dose.id, (t, Time::NEVER))));
                open.insert(place, (sender, value, dose.map(|dose| dose.id)));
                match dose {
                    Some(_) => verdicts.pass(Promise::G8),
                    None => self.blame(Promise::G8, (t, t), verdicts, || {
                        let (actuator, device) = (&wiring.actuators[place], self.name);
                        format!(
                            "{sender} moved {actuator} to {value} at {device}, for no new action"
                        )
                    }),
                }
            }
        }
        runs
    }

    fn has_log_of(&self, write: DeviceWrite<'_>) -> bool {
        let first = self.records.logs.get(write.sender).and_then(|log| log.records.first());
        first.is_some_and(|first| first.t <= write.t)
    }

    fn doses_that_are_done_ran_their_time(&self, runs: &Runs<'_>, verdicts: &mut Verdicts<'_>) {
        let Some((first, last)) = self.log.writes().next().zip(self.log.records.last()) else {
            return;
        };
        for (place, actuator) in first.wiring.actuators.iter().enumerate() {
            for &Dose { id, value, from, duration, done, .. } in
                self.doses.get(actuator).into_iter().flatten()
            {
                let can_show =
                    first.t < from && first.wiring.is_at_rest(place, value) == Some(false);
                let Some(done) = done.filter(|&done| can_show && done <= last.t) else { continue };
                let ran = runs.get(id).map_or(Duration::ZERO, |run| run.1.min(last.t) - run.0);
                if ran.abs_diff(duration) <= ON_TIME + (duration + ON_TIME) / DRIFT_SHARE {
                    verdicts.pass(Promise::G8);
                    continue;
                }
                self.blame(Promise::G8, (from, done), verdicts, || {
                    format!(
                        "{id} is logged as done, but ran at {} for {ran:.0?} of {duration:?}",
                        self.name
                    )
                });
            }
        }
    }

    /// A device that freezes with a request in its hands may carry it out whenever it wakes, and only
    /// clocks keep partners apart.
    fn blame(
        &self,
        promise: Promise,
        (from, until): (Time, Time),
        verdicts: &mut Verdicts<'_>,
        evidence: impl FnOnce() -> String,
    ) {
        let mut halts = self.records.faults.iter().filter(|fault| fault.what.halts(self.name));
        if halts.any(|fault| fault.overlaps(from - IN_FLIGHT, until))
            || verdicts.conditions.wrong_clocks.overlaps(from - IN_FLIGHT, until)
        {
            return verdicts.excuse(promise);
        }
        verdicts.fail(promise, until, evidence);
    }
}

fn doses(records: &Records) -> Doses<'_> {
    let mut doses = Doses::new();
    let with_devices: BTreeSet<_> =
        records.devices.values().flat_map(DeviceLog::gateways).collect();
    for (gateway, log) in records.logs.iter().filter(|(name, _)| with_devices.contains(name)) {
        let mut last_words = BTreeMap::new();
        for LogRecord { t, event } in log.records.iter().rev() {
            match event {
                LogEvent::ActionDone { id } => _ = last_words.entry(id).or_insert(Some(*t)),
                LogEvent::ActionCut { id, .. } => _ = last_words.entry(id).or_insert(None),
                LogEvent::Action { id, actuator, value, duration_ms, .. } => {
                    doses.entry(actuator).or_default().push(Dose {
                        gateway,
                        id,
                        value: *value,
                        from: *t - log.clock_error,
                        duration: Duration::from_millis(*duration_ms),
                        done: last_words.remove(id).flatten(),
                    });
                }
                _ => {}
            }
        }
    }
    for doses in doses.values_mut() {
        doses.sort_by_key(|dose| dose.from);
    }
    doses
}
