//! G12, and G8 as the devices saw it: what reached them, and from whom.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Verdicts;
use crate::device_log::{Written, is_same_value};
use crate::{DeviceLog, LogEvent, LogRecord, Name, Promise, Records, Time};

/// Two gateways that both drive change places twice in each cycle. Switches are at least a cycle apart.
const THREE_CHANGES: Duration = Duration::from_millis(150);
/// A dose's write may be on its way for a device's longest timeout.
const IN_FLIGHT: Duration = Duration::from_millis(400);

pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    let doses = doses(records);
    for (device, log) in &records.devices {
        writers_take_turns(records, &doses, (device, log), verdicts);
        doses_open_once(records, &doses, (device, log), verdicts);
    }
}

/// Each change of writer must go forward, to a command that was accepted after the last one written.
fn writers_take_turns(
    records: &Records,
    doses: &Doses<'_>,
    (device, log): (&Name, &DeviceLog),
    verdicts: &mut Verdicts<'_>,
) {
    let writes: Vec<_> = log.writes().filter(|write| !ends_its_own_doses(doses, *write)).collect();
    let changes: Vec<_> = writes.windows(2).filter(|two| two[0].sender != two[1].sender).collect();
    for (nth, two) in changes.iter().enumerate() {
        let (old, new) = (two[0], two[1]);
        let is_stale = is_from_an_earlier_command(records, log, new, old);
        let is_fight =
            nth.checked_sub(2).is_some_and(|first| new.t - changes[first][1].t < THREE_CHANGES);
        if (is_stale || is_fight) && was_halted(records, device, old.t, new.t) {
            verdicts.excuse(Promise::G12);
            continue;
        }
        verdicts.test(Promise::G12, new.t, !is_stale && !is_fight, || {
            let why =
                if is_stale { "with no later command" } else { "and they keep changing places" };
            format!("{} wrote to {device} after {} at {}, {why}", new.sender, old.sender, old.t)
        });
    }
}

fn is_from_an_earlier_command(
    records: &Records,
    log: &DeviceLog,
    new: Written<'_>,
    old: Written<'_>,
) -> bool {
    let (Some(ours), Some(theirs)) = (records.logs.get(new.sender), records.logs.get(old.sender))
    else {
        return false;
    };
    let accepted = |write| records.command_behind(write, log).map(|command| command.t);
    let error = ours.clock_error + theirs.clock_error;
    accepted(new).is_none_or(|new| accepted(old).is_some_and(|old| new + error < old))
}

/// The one thing that a gateway may write out of its turn.
fn ends_its_own_doses(doses: &Doses<'_>, write: Written<'_>) -> bool {
    let is_its_own = |actuator| {
        let last =
            doses.get(actuator).and_then(|all| all.iter().rfind(|dose| dose.from <= write.t));
        last.is_none_or(|dose| dose.gateway == write.sender)
    };
    write.only_ends_doses() && write.actuators.iter().all(is_its_own)
}

/// A device that freezes with a request in its hands may carry it out whenever it wakes.
fn was_halted(records: &Records, device: &Name, from: Time, until: Time) -> bool {
    let mut faults = records.faults.iter();
    faults.any(|fault| fault.what.halts(device) && fault.overlaps(from - IN_FLIGHT, until))
}

/// An action that a gateway accepted, and the time in which it may reach the device.
struct Dose<'a> {
    gateway: &'a Name,
    id: &'a Name,
    value: f32,
    from: Time,
    until: Time,
}

/// Each actuator's, in order.
type Doses<'a> = BTreeMap<&'a Name, Vec<Dose<'a>>>;

fn doses(records: &Records) -> Doses<'_> {
    let mut doses = Doses::new();
    for (gateway, log) in &records.logs {
        for LogRecord { t, event } in &log.records {
            if let LogEvent::Action { id, actuator, value, duration_ms, .. } = event {
                let end = *t + Duration::from_millis(*duration_ms);
                let (from, until) = (*t - log.clock_error, end + log.clock_error + IN_FLIGHT);
                doses.entry(actuator).or_default().push(Dose {
                    gateway,
                    id,
                    value: *value,
                    from,
                    until,
                });
            }
        }
    }
    doses.values_mut().for_each(|doses| doses.sort_by_key(|dose| dose.from));
    doses
}

/// Whenever an actuator is moved off its rest, or another gateway keeps it there, that must be the
/// first sign of an action that the same gateway has just accepted.
fn doses_open_once(
    records: &Records,
    doses: &Doses<'_>,
    (device, log): (&Name, &DeviceLog),
    verdicts: &mut Verdicts<'_>,
) {
    let (mut standing, mut opened) = (BTreeMap::new(), BTreeSet::new());
    for write in log.writes().filter(|write| records.logs.contains_key(write.sender)) {
        for (actuator, value, is_at_rest) in write.doses() {
            let now = (value.to_bits(), write.sender, write.trips);
            if standing.insert(actuator, now) == Some(now) || is_at_rest {
                continue;
            }
            let doses = doses.get(actuator).map_or(&[][..], Vec::as_slice);
            let explains = |dose: &&Dose<'_>| {
                (dose.from - log.clock_error..dose.until + log.clock_error).contains(&write.t)
                    && dose.gateway == write.sender
                    && is_same_value(dose.value, value)
            };
            let is_first = doses.iter().rfind(explains).is_some_and(|dose| opened.insert(dose.id));
            verdicts.test(Promise::G8, write.t, is_first, || {
                format!(
                    "{} moved {actuator} to {value} at {device}, for no new action",
                    write.sender
                )
            });
        }
    }
}
