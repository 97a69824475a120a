//! Who drove a line when, and where its output had gaps.

use std::collections::BTreeMap;
use std::fmt;
use std::slice::from_ref;
use std::time::Duration;

use serde::Serialize;

use crate::conditions::Conditions;
use crate::coverage::early_ends;
use crate::{
    Closure, Cycles, EarlyEnd, Fault, FaultKind, GatewayLog, LogEvent, Name, Records, Section, Time,
};

/// A gap this long has lost a cycle.
const LOST_CYCLE: Duration = Duration::from_millis(200);

/// How long after a fault a gap still counts toward it.
pub const AFTERMATH: Duration = Duration::from_secs(5);

/// What one line's gateways saw.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LineReport {
    /// The line.
    pub line: Name,
    /// Cycles and actions accepted.
    pub commands: u64,
    /// Commands turned away.
    pub rejected: u64,
    /// How often a gateway went to its safe state.
    pub safe_states: u64,
    /// The writes in the logs of its devices.
    pub device_writes: u64,
    /// How often those devices' watchdogs tripped.
    pub watchdog_trips: u64,
    /// Every epoch that had a command accepted, in order.
    pub tenures: Vec<Tenure>,
    /// Every gap of 200 ms or more, in order.
    pub gaps: Vec<Gap>,
    /// The longest time between cycles, however short.
    pub longest_gap: Option<Gap>,
    /// When the holder changed during a run although no fault had been aimed at it.
    pub needless_takeovers: Vec<Time>,
    /// Every fault on record, in order.
    pub faults: Vec<FaultGap>,
    /// The last record of each gateway's log. Nothing that it did later is judged.
    pub logs_end: BTreeMap<Name, Time>,
    /// The logs that end well before the others.
    pub early_ends: Vec<EarlyEnd>,
}

/// The time for which one epoch drove a line.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Tenure {
    /// The epoch.
    pub epoch: u64,
    /// Its holder.
    pub holder: Name,
    /// Its first accepted command, at any gateway.
    pub first: Time,
    /// Its last.
    pub last: Time,
}

/// The time between two cycles at one gateway or pair: as they reached its device, if that keeps a log.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Gap {
    /// The gateway, or the first of the pair.
    pub gateway: Name,
    /// The cycle before it.
    pub from: Time,
    /// The cycle after it, or else the end of the run or of the logs.
    pub until: Time,
    /// Whether there was a cycle after it.
    pub resumed: bool,
}

/// A fault, and what it cost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FaultGap {
    /// The fault.
    pub fault: Fault,
    /// Its output gap, if it was aimed at the holder or at a gateway with a partner.
    pub gap: Option<Gap>,
}

impl Gap {
    /// How long it was.
    pub fn length(&self) -> Duration {
        self.until - self.from
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = self.length().as_secs_f64() * 1e3;
        let ending = if self.resumed { "" } else { ", never resumed" };
        write!(f, "{} {ms:.1} ms from {}{ending}", self.gateway, self.from)
    }
}

impl LineReport {
    /// Each change of holder: the tenures before and after it.
    pub fn takeovers(&self) -> impl Iterator<Item = (&Tenure, &Tenure)> {
        takeovers(&self.tenures)
    }
}

fn takeovers(tenures: &[Tenure]) -> impl Iterator<Item = (&Tenure, &Tenure)> {
    tenures.iter().zip(tenures.iter().skip(1)).filter(|(old, new)| old.holder != new.holder)
}

/// A line's output, as all its gateways together saw it.
pub(crate) struct Output<'a> {
    records: &'a Records,
    tenures: Vec<Tenure>,
}

impl<'a> Output<'a> {
    pub fn of(records: &'a Records) -> Self {
        let mut tenures = BTreeMap::new();
        for command in records.logs.values().flat_map(GatewayLog::commands) {
            let tenure = tenures.entry(command.epoch).or_insert_with(|| Tenure {
                epoch: command.epoch,
                holder: command.holder.clone(),
                first: command.t,
                last: command.t,
            });
            tenure.first = tenure.first.min(command.t);
            tenure.last = tenure.last.max(command.t);
        }
        Self { records, tenures: tenures.into_values().collect() }
    }

    /// The copy that had last driven the line by time `t`.
    pub fn holder_at(&self, t: Time) -> Option<&Name> {
        self.tenures.iter().rfind(|tenure| tenure.first <= t).map(|tenure| &tenure.holder)
    }

    /// Whether a fault was aimed at the holder of its time.
    pub fn strikes_holder(&self, fault: &Fault) -> bool {
        let copies = self.records.run.as_ref().map_or(&[][..], |run| &run.copies);
        self.holder_at(fault.from).is_some_and(|holder| fault.what.is_aimed_at(holder, copies))
    }

    /// Whether a fault stopped or cut off a gateway that has a partner.
    pub fn strikes_a_pair(&self, fault: &Fault) -> bool {
        let mut paired = self.records.partners.iter().flat_map(<[_; 2]>::from);
        paired.any(|gateway| match &fault.what {
            FaultKind::Cut { from, to } => [from, to].iter().any(|it| *it == from_ref(gateway)),
            other => other.halts(gateway),
        })
    }

    fn needless_takeovers(&self) -> Vec<Time> {
        let Some(run) = &self.records.run else { return Vec::new() };
        let was_provoked = |old: &Tenure, new: &Tenure| {
            self.records.faults.iter().any(|fault| {
                fault.what.is_aimed_at(&old.holder, &run.copies)
                    && fault.overlaps(old.last - AFTERMATH, new.first)
            })
        };
        // A paired line goes back to the home that a fault took it from.
        let goes_home = |new: &Tenure| {
            let earlier = takeovers(&self.tenures).take_while(|(_, next)| next.epoch < new.epoch);
            let left = earlier.filter(|(old, _)| old.holder == new.holder).last();
            !self.records.partners.is_empty()
                && left.is_some_and(|(old, next)| was_provoked(old, next))
        };
        let needless = takeovers(&self.tenures)
            .filter(|(old, new)| !was_provoked(old, new) && !goes_home(new));
        needless.map(|(_, new)| new.first).filter(|t| (run.from..run.until).contains(t)).collect()
    }

    pub fn report(self, conditions: &Conditions<'_>) -> LineReport {
        let records = self.records;
        let all_gaps =
            || records.sections().flat_map(|it| gaps(records, &it, Time(0), Time::NEVER));
        let mut long_gaps: Vec<_> = all_gaps().filter(|gap| gap.length() >= LOST_CYCLE).collect();
        long_gaps.sort_by_key(|gap| gap.from);
        let cost = |fault: &Fault| FaultGap {
            fault: fault.clone(),
            gap: (self.strikes_holder(fault) || self.strikes_a_pair(fault))
                .then(|| records.output_gap(fault.from, fault.from))
                .flatten(),
        };
        let mut faults: Vec<_> = conditions.faults.iter().map(cost).collect();
        faults.sort_by_key(|cost| cost.fault.from);
        let events = || records.logs.values().flat_map(|log| &log.records).map(|r| &r.event);
        let rejected = |event: &LogEvent| match event {
            LogEvent::Rejected { count } => *count,
            _ => 0,
        };
        let end = |(name, log): (&Name, &GatewayLog)| Some((name.clone(), log.records.last()?.t));
        LineReport {
            line: records.line.clone(),
            commands: records.logs.values().flat_map(GatewayLog::commands).count() as u64,
            rejected: events().map(rejected).fold(0, u64::saturating_add),
            safe_states: events().filter(|event| **event == LogEvent::SafeState).count() as u64,
            device_writes: records.devices.values().flat_map(|log| log.writes()).count() as u64,
            watchdog_trips: records.devices.values().flat_map(|log| log.trips()).count() as u64,
            needless_takeovers: self.needless_takeovers(),
            tenures: self.tenures,
            gaps: long_gaps,
            longest_gap: all_gaps().max_by_key(Gap::length),
            faults,
            logs_end: records.logs.iter().filter_map(end).collect(),
            early_ends: early_ends(records),
        }
    }
}

pub(crate) fn longest_gap(
    records: &Records,
    left_out: &[Name],
    at: Time,
    end: Time,
) -> Option<Gap> {
    let is_halted = |node: &Name| {
        records.faults.iter().any(|fault| fault.what.halts(node) && fault.overlaps(at, end))
    };
    let running = records.sections().filter(|section| {
        section.gateways.iter().any(|gateway| !is_halted(gateway) && !left_out.contains(gateway))
            && !section.devices().any(|(device, _)| is_halted(device))
    });
    let around = running.flat_map(|section| gaps(records, &section, at, end));
    around.max_by_key(|gap| (!gap.resumed && gap.length() >= LOST_CYCLE, gap.length()))
}

/// Every time between cycles that begins before `until`, from the last cycle at or before `at`.
fn gaps(records: &Records, section: &Section<'_>, at: Time, until: Time) -> Vec<Gap> {
    let run_end = records.run.as_ref().map(|run| run.until);
    let end = run_end.unwrap_or_else(|| end_for(records, section));
    // What follows the end of a run is the plant being stopped.
    let until = run_end.map_or(until, |end| end.min(until));
    let mut gaps = Vec::new();
    for Cycles { times, .. } in section.cycles() {
        let first = times.partition_point(|&t| t <= at).saturating_sub(1);
        let later = gaps_until(section.name(), &times[first..], end);
        gaps.extend(later.take_while(|gap| gap.from < until));
    }
    gaps
}

fn gaps_until(gateway: &Name, cycles: &[Time], end: Time) -> impl Iterator<Item = Gap> {
    cycles.iter().enumerate().filter_map(move |(at, &from)| {
        let next = cycles.get(at + 1).copied();
        let until = next.or((from < end).then_some(end))?;
        Some(Gap { gateway: gateway.clone(), from, until, resumed: next.is_some() })
    })
}

fn end_for(records: &Records, section: &Section<'_>) -> Time {
    section.logs().map(|(_, log)| end_of_logs(records, log)).fold(Time(0), Time::max)
}

/// The latest time, on the clock of `ours`, at which some gateway of the line is known to have run.
pub(crate) fn end_of_logs(records: &Records, ours: &GatewayLog) -> Time {
    let last = |log: &GatewayLog| log.records.last().map_or(Time(0), |record| record.t);
    let others = records.logs.values().map(|log| last(log) - log.clock_error - ours.clock_error);
    others.fold(last(ours), Time::max)
}

/// What is wrong if output has stopped for longer than `limit` anywhere in the logs, in a run or not.
pub(crate) fn gap_over(records: &Records, limit: Duration) -> Option<String> {
    let run_end = records.run.as_ref().map_or(Time(0), |run| run.until);
    let of_section = |section: Section<'_>| {
        let (gateway, end) = (section.name(), end_for(records, &section).max(run_end));
        let from = section.logs().filter_map(|(_, log)| Some(log.records.first()?.t)).min()?;
        let undriven = || Some(Gap { gateway: gateway.clone(), from, until: end, resumed: false });
        let longest = |Cycles { times, .. }: Cycles<'_>| match times.is_empty() {
            true => undriven(),
            false => gaps_until(gateway, &times, end).max_by_key(Gap::length),
        };
        section.cycles().into_iter().filter_map(longest).max_by_key(Gap::length)
    };
    let longest = records.sections().filter_map(of_section).max_by_key(Gap::length);
    let too_long = longest.filter(|gap| gap.length() > limit);
    too_long.map(|gap| format!("a gap is over the limit: {gap}")).or_else(|| {
        let section = records.sections().find(ends_in_safe_state)?;
        let gateway = section.name();
        Some(format!("{gateway} is left in its safe state, so its last gap has no known end"))
    })
}

/// A pair leaves that to its devices' watchdogs, so its last word is that a lease has run out, or that it has started again.
fn ends_in_safe_state(section: &Section<'_>) -> bool {
    let last_cycle =
        |log: &&GatewayLog| log.records.iter().rfind(|it| it.is_cycle()).map(|it| it.t);
    let Some(log) = section.logs().map(|it| it.1).max_by_key(last_cycle) else { return false };
    let mut since_last_cycle = log.records.iter().rev().take_while(|record| !record.is_cycle());
    since_last_cycle.any(|record| match record.event {
        LogEvent::WindowClosed { why: Closure::Expired, .. } | LogEvent::Start { .. } => {
            section.gateways.len() > 1
        }
        ref other => *other == LogEvent::SafeState,
    })
}
