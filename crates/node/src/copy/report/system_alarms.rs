//! The alarms that the controller raises about itself.
//!
//! They matter most when nothing can be saved and nobody drives, so unlike process alarms they are
//! not points. Each copy works them out from what it sees.

use std::time::Duration;

use baton_api::{Link, Overview, State, SystemAlarm, Wait};
use baton_model::{GatewayId, Line, LocalTime, Loop, Priority};

use super::history::{History, Lateness};
use super::{devices, waits};

/// A takeover is promised within this, and is no alarm.
pub const STOPPED_AFTER_MS: u64 = 2_000;
/// A late cycle is over at once, so its alarm stands this long to be seen.
const LATE_FOR: Duration = Duration::from_secs(60);
/// Likewise an approximate start, which gives an operator more to look over.
const APPROXIMATE_FOR: Duration = Duration::from_secs(600);

pub fn all(
    line: &Line,
    seen: &Overview,
    history: &History,
    ailments: impl Iterator<Item = SystemAlarm>,
    points: &baton_points::Status,
    spares: impl Iterator<Item = (GatewayId, Wait)>,
    now: LocalTime,
) -> Vec<SystemAlarm> {
    let late = history.lateness(now).filter(|late| late.ago < LATE_FOR).max_by_key(|late| late.gap);
    let of_line = [
        stopped(seen),
        standing(seen),
        redundancy(line, seen),
        out_of_sync(line, seen, points),
        waits::for_other_files(&seen.status).map(|wait| of_copy("FILES", &seen.status.copy, &wait)),
        waits::for_full_ledger(points).map(|wait| of_copy("ACTIONS", &seen.status.copy, &wait)),
        away_from_home(line, seen),
        approximate(line, history, now),
        late.map(|late| late_cycle(line, &late)),
    ];
    let mut alarms: Vec<_> = of_line.into_iter().flatten().chain(gateways(seen)).collect();
    let writers = seen.status.gateways.iter().filter(|gateway| !gateway.spare);
    alarms.extend(writers.flat_map(devices::troubles_behind).map(|(device, trouble)| {
        let text = format!("The {}", trouble.reason);
        alarm(&format!("DEVICE-{device}"), Priority::High, text, &trouble.remedy)
    }));
    alarms.extend(super::networks::troubles(&seen.status).map(|(number, trouble)| {
        let text = format!("Redundancy is lost: {}", trouble.reason);
        alarm(&format!("NETWORK-{number}"), Priority::Medium, text, &trouble.remedy)
    }));
    alarms.extend(spares.map(|(section, Wait { reason, remedy })| {
        let name = format!("SPARE-{}", line.name_of(section));
        alarm(&name, Priority::Medium, format!("Redundancy is lost: {reason}"), &remedy)
    }));
    alarms.extend(ailments);
    alarms.extend(super::machines::drains(&seen.status).map(|(machine, wait)| {
        alarm(
            &format!("DRAINED-{machine}"),
            Priority::Low,
            format!("The {}", wait.reason),
            &wait.remedy,
        )
    }));
    alarms.extend(history.faulted_loops(line).map(faulted));
    alarms.extend(history.dropped_moves(line).map(dropped_move));
    alarms
}

fn stopped(Overview { status, latest, .. }: &Overview) -> Option<SystemAlarm> {
    let idle_ms = latest.as_ref().and_then(|tenure| tenure.ended_ms_ago);
    if !status.sees_no_output() || idle_ms.is_some_and(|ms| ms < STOPPED_AFTER_MS) {
        return None;
    }
    let hears_any = status.gateways.iter().any(|gateway| gateway.link == Link::Up);
    let text = match &status.holder {
        Some(holder) => {
            format!("Output has stopped: {holder} holds the line, and computes nothing")
        }
        None if hears_any => "Output has stopped: nobody drives the line".to_owned(),
        None => format!("Output may have stopped: copy {} hears no gateway", status.copy),
    };
    Some(alarm("STOPPED", Priority::High, text, "see what each copy waits for"))
}

fn standing(Overview { status, copies, .. }: &Overview) -> Option<SystemAlarm> {
    if status.state == State::Survivor {
        let text = format!("Copy {} drives alone under a token, and saves no writes", status.copy);
        let remedy = "bring the other copies back before the token ends";
        return Some(alarm("SURVIVOR", Priority::High, text, remedy));
    }
    copies.values().any(|&state| state == State::Provisional).then(|| {
        let text = "A token has ended with no majority back: a saved write may be missing";
        alarm("PROVISIONAL", Priority::Medium, text, "start the missing copies, to confirm it")
    })
}

fn redundancy(line: &Line, Overview { copies, spare, .. }: &Overview) -> Option<SystemAlarm> {
    let trouble = line.each_copy().filter_map(|copy| match copies.get(&copy.name) {
        None => Some(format!("{} is silent", copy.name)),
        Some(State::CatchingUp) => Some(format!("{} is catching up", copy.name)),
        Some(_) => None,
    });
    let trouble = trouble.reduce(|all, next| format!("{all}, {next}"))?;
    let (priority, loss) = match spare {
        1.. => (Priority::Low, "Redundancy is reduced"),
        0 => (Priority::Medium, "Redundancy is lost"),
        _ => (Priority::Medium, "The majority is lost"),
    };
    let remedy = "start or reconnect any copy that is silent, and stop no other meanwhile";
    Some(alarm("REDUNDANCY", priority, format!("{loss}: {trouble}"), remedy))
}

/// A copy that is out of sync can keep the line driven, but cannot make up for another in saving writes.
fn out_of_sync(line: &Line, seen: &Overview, points: &baton_points::Status) -> Option<SystemAlarm> {
    let Wait { reason, remedy } = waits::for_copies_out_of_sync(line, &seen.status, points)?;
    let (priority, effect) = match waits::lacking_for_a_quorum(line, &seen.status, points) {
        Some(_) => (Priority::High, "No write can be saved"),
        None => (Priority::Medium, "A copy is out of sync"),
    };
    Some(alarm("OUT-OF-SYNC", priority, format!("{effect}: {reason}"), &remedy))
}

fn away_from_home(line: &Line, Overview { status, .. }: &Overview) -> Option<SystemAlarm> {
    let (holder, homes) = (status.holder.as_ref()?, line.homes());
    let homes = Vec::from_iter(homes.iter().map(|home| line.name_of(home)));
    if homes.contains(&holder.as_str()) {
        return None;
    }
    let home = homes.first()?;
    let text = format!(
        "Copy {holder} drives from a gateway's machine, whose loss would cost over a second"
    );
    let remedy =
        format!("unless it returns by itself once {home} serves, hand the line over to {home}");
    Some(alarm("AWAY", Priority::Low, text, &remedy))
}

fn of_copy(name: &str, copy: &str, Wait { reason, remedy }: &Wait) -> SystemAlarm {
    alarm(name, Priority::Medium, format!("Copy {copy}: {reason}"), remedy)
}

fn gateways(Overview { status, .. }: &Overview) -> impl Iterator<Item = SystemAlarm> {
    // In a takeover the gateways change over one by one.
    let any_is_driven = !status.driven.is_empty();
    status.gateways.iter().filter_map(move |gateway| {
        let name = &gateway.name;
        let trouble = match gateway.link {
            Link::Silent if gateway.disk_fails => {
                "takes no commands: its disk is full, or has failed"
            }
            Link::Silent => "is silent",
            Link::OtherConfiguration => "runs another configuration",
            Link::OtherRelease => "shares no protocol with this copy",
            Link::Up if any_is_driven && !status.driven.contains(name) => "takes no commands",
            Link::Up => return None,
        };
        let remedy = "check that it runs, is connected and has room for its log";
        Some(alarm(
            &format!("GATEWAY-{name}"),
            Priority::High,
            format!("Gateway {name} {trouble}"),
            remedy,
        ))
    })
}

fn approximate(line: &Line, history: &History, now: LocalTime) -> Option<SystemAlarm> {
    let recent = history.approximate_starts(now).filter(|&(_, ago)| ago < APPROXIMATE_FOR);
    let gateways = recent.map(|(gateway, _)| line.name_of(gateway).to_owned());
    let gateways = gateways.reduce(|all, next| format!("{all}, {next}"))?;
    let text = format!("Control lost its memory at {gateways}, and began again from the outputs");
    let remedy =
        "check the loops in manual or without integral action, the ramps and the delays there";
    Some(alarm("APPROXIMATE", Priority::Medium, text, remedy))
}

fn faulted(Loop { name, .. }: &Loop) -> SystemAlarm {
    let text = format!("Loop {name} has stopped in manual: its numbers are out of all range");
    alarm(&format!("FAULT-{name}"), Priority::High, text, "check its sensors, then set its mode")
}

fn dropped_move(Loop { name, .. }: &Loop) -> SystemAlarm {
    let text = format!("The last move of {name} by hand was not carried out, or did not last");
    let remedy = "see where its output stands, and move it again or set its mode";
    alarm(&format!("MOVE-{name}"), Priority::High, text, remedy)
}

fn late_cycle(line: &Line, late: &Lateness) -> SystemAlarm {
    let (gateway, ms) = (line.name_of(late.gateway), late.gap.as_millis());
    let text = format!("A cycle was late: {gateway} went {ms} ms without a command");
    alarm(
        "LATE-CYCLE",
        Priority::Low,
        text,
        "if it recurs, check the holder's load and the network",
    )
}

/// The copy that an alarm is about, if the others have only its word. It alone enters that in the records.
pub fn only_seen_by(alarm: &str) -> Option<&str> {
    let of_adapter = || Some(alarm.strip_prefix("SYS-ADAPTER-")?.rsplit_once('.')?.0);
    alarm.strip_prefix("SYS-COPY-").or(alarm.strip_prefix("SYS-BATCHES-")).or_else(of_adapter)
}

pub(super) fn alarm(
    name: &str,
    priority: Priority,
    text: impl Into<String>,
    remedy: &str,
) -> SystemAlarm {
    let name = format!("SYS-{name}");
    SystemAlarm {
        shelvable: crate::copy::records::shelves::may_be_shelved(&name, priority),
        name,
        priority,
        text: text.into(),
        remedy: remedy.into(),
        raised_unix_ms: None,
        acknowledged: false,
        shelved_until_unix_ms: None,
    }
}
