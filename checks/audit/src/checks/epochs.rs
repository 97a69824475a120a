//! G1, G2 and windows: all that gateways' logs prove by themselves.

use std::collections::BTreeMap;

use super::Verdicts;
use crate::records::Command;
use crate::{Closure, GatewayLog, LogEvent, LogRecord, Name, Promise, Records, Time};

pub(super) fn check(records: &Records, verdicts: &mut Verdicts<'_>) {
    let logs_closures = records.logs.values().flat_map(|log| &log.records).any(is_closure);
    for (gateway, log) in &records.logs {
        epochs_never_fall(gateway, log, verdicts);
        for life in log.lives() {
            cycles_rise(gateway, life, verdicts);
            if logs_closures {
                windows_never_overlap(gateway, life, verdicts);
            }
        }
    }
    epochs_have_one_holder(records, verdicts);
    old_epochs_end_everywhere(records, verdicts);
}

fn is_closure(record: &LogRecord) -> bool {
    matches!(record.event, LogEvent::WindowClosed { .. })
}

/// Goes by the order of the log and not by its times, so no clock can affect it.
fn epochs_never_fall(gateway: &Name, log: &GatewayLog, verdicts: &mut Verdicts<'_>) {
    let mut highest = 0;
    for Command { t, epoch, holder } in log.commands() {
        verdicts.test(Promise::G1, t, epoch >= highest, || {
            format!("{gateway} accepted epoch {epoch} from {holder} after epoch {highest}")
        });
        highest = highest.max(epoch);
    }
}

/// A cycle that comes twice, or late, is an old command obeyed after a newer one.
fn cycles_rise(gateway: &Name, life: &[LogRecord], verdicts: &mut Verdicts<'_>) {
    let mut last = None;
    for record in life {
        if let LogEvent::Cycle { epoch, cycle, .. }
        | LogEvent::Hold { epoch, cycle: Some(cycle), .. } = record.event
            && let Some((last_epoch, last_cycle)) = last.replace((epoch, cycle))
            && last_epoch == epoch
            && cycle <= last_cycle
        {
            verdicts.fail(Promise::G1, record.t, || {
                format!("{gateway} accepted cycle {cycle} of epoch {epoch} after {last_cycle}")
            });
        }
    }
}

fn epochs_have_one_holder(records: &Records, verdicts: &mut Verdicts<'_>) {
    let mut holders = BTreeMap::new();
    for (gateway, log) in &records.logs {
        for Command { t, epoch, holder } in log.commands() {
            let (other, place) = *holders.entry(epoch).or_insert((holder, gateway));
            if other != holder {
                verdicts.fail(Promise::G1, t, || {
                    format!("epoch {epoch} has holder {holder} at {gateway} and {other} at {place}")
                });
            }
        }
    }
}

/// When one epoch drove one gateway.
struct Stint<'a> {
    gateway: &'a Name,
    log: &'a GatewayLog,
    first: Time,
    last: Time,
}

fn old_epochs_end_everywhere(records: &Records, verdicts: &mut Verdicts<'_>) {
    let mut stints = BTreeMap::new();
    for (gateway, log) in &records.logs {
        for Command { t, epoch, .. } in log.commands() {
            if verdicts.conditions.is_left_out(gateway, t) {
                continue;
            }
            let new = Stint { gateway, log, first: t, last: t };
            let stint = stints.entry((epoch, gateway)).or_insert(new);
            (stint.first, stint.last) = (stint.first.min(t), stint.last.max(t));
        }
    }
    // From the newest epoch down, keep the earliest time by which a later one had surely begun.
    let stints: Vec<_> = stints.into_iter().map(|((epoch, _), stint)| (epoch, stint)).collect();
    let mut successor: Option<(Time, u64, &Stint<'_>)> = None;
    for same_epoch in stints.chunk_by(|a, b| a.0 == b.0).rev() {
        if let Some((begun, later, new)) = successor {
            for (epoch, old) in same_epoch {
                verdicts.test(
                    Promise::G2,
                    old.last,
                    old.last - old.log.clock_error <= begun,
                    || {
                        format!(
                            "{} accepted epoch {epoch} after {} accepted epoch {later} at {}",
                            old.gateway, new.gateway, new.first
                        )
                    },
                );
            }
        }
        let starts = same_epoch.iter().map(|(e, s)| (s.first + s.log.clock_error, *e, s));
        successor = starts.chain(successor).min_by_key(|start| start.0);
    }
}

/// A window ends with its record or with the gateway's life. Its holder may move to a new epoch
/// inside it. Windows at different gateways are not compared: a stalled gateway logs its end late.
fn windows_never_overlap(gateway: &Name, life: &[LogRecord], verdicts: &mut Verdicts<'_>) {
    let mut open: Option<Command<'_>> = None;
    let mut last_holder = None;
    let mut revoked = None;
    for record in life {
        if let LogEvent::WindowClosed { epoch, why, .. } = record.event {
            open.take_if(|window| window.epoch == epoch);
            if why == Closure::Fenced {
                revoked = revoked.max(Some(epoch));
            }
        }
        let Some(command @ Command { t, epoch, holder }) = record.command() else { continue };
        if Some(epoch) <= revoked {
            verdicts.fail(Promise::Windows, t, || {
                format!("{gateway} accepted epoch {epoch} from {holder} after fencing it")
            });
        }
        let overlapped = open.replace(command);
        if let Some(old) = last_holder.replace(holder).filter(|old| *old != holder) {
            verdicts.test(Promise::Windows, t, overlapped.is_none(), || {
                format!("{gateway} accepted {holder}'s command while {old}'s window was open")
            });
        }
    }
}
