//! Works out one line's samples for each case, from its records.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_audit::{
    Closure, DeviceEvent, FaultKind, Gap, LineReport, LogEvent, Name, Records, State, Time,
};
use serde::Serialize;

use super::loops::Loops;
use super::stage::{Phase, Run};
use super::strikes::{OUTAGE, Strike};
use crate::load::{Fate, Tally, WriteSample};
use crate::statistics::ms;

const CYCLE_MS: f64 = 100.0;
const ON_TIME_WITHIN_MS: f64 = 20.0;
/// If no successor comes, a takeover is taken to last for as long as it may.
const LONGEST_TAKEOVER: Duration = Duration::from_secs(2);

/// One line's samples for one case. Times are in milliseconds.
#[derive(Default)]
pub(super) struct Samples {
    pub gaps: Vec<GapSample>,
    pub longest_interval: f64,
    pub intervals: u64,
    pub on_time: u64,
    pub lost_cycles: u64,
    pub lease_lapses: u64,
    pub needless_takeovers: u64,
    pub input_ages: Vec<f64>,
    pub bumps: Vec<(f64, f64)>,
    pub responses: Vec<f64>,
    pub back_to_serving: Vec<f64>,
    pub writes: Vec<WriteSample>,
    /// Those that went first to another copy than the holder, while it was being replaced.
    pub takeover_writes: Vec<WriteSample>,
    /// For each death of the log's leader, the longest that a write at another copy waited.
    pub write_pauses: Vec<f64>,
    pub recipes: Vec<WriteSample>,
    /// Strikes that fell between a recipe's sending and its last answer.
    pub recipes_in_flight: u64,
    pub holds: u64,
    pub back_to_redundant: Vec<f64>,
    pub applies: Vec<f64>,
    pub switches: u64,
    pub watchdog_trips: u64,
    pub motor_stops: u64,
}

/// The output gap of one strike.
#[derive(Clone, Debug)]
pub(super) struct GapSample {
    pub line: String,
    pub holder: String,
    pub fault: Time,
    pub gap: Gap,
}

/// The requests that the racks have carried out.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Requests {
    /// Those that read.
    pub reads: u64,
    /// Those that wrote.
    pub writes: u64,
}

impl Requests {
    pub(super) fn of(records: &Records) -> Self {
        let mut all = Self::default();
        let logged = records.devices.values().flat_map(|log| &log.records);
        all.extend(logged.filter_map(|record| match record.event {
            DeviceEvent::Write { reads, .. } => Some(Self { reads, writes: 1 }),
            _ => None,
        }));
        all
    }
}

impl Extend<Self> for Requests {
    fn extend<T: IntoIterator<Item = Self>>(&mut self, more: T) {
        for Self { reads, writes } in more {
            (self.reads, self.writes) = (self.reads + reads, self.writes + writes);
        }
    }
}

/// The samples for each of the run's phases.
pub(super) fn line(run: &Run, records: &Records, report: &LineReport) -> Vec<Samples> {
    let loops = Loops::of(records, &run.targets.loops);
    let Tally { writes, recipes, .. } = &run.tallies[records.line.as_str()];
    let measure = |phase: &Phase| {
        let span = || phase.from..phase.until;
        let needless = report.needless_takeovers.iter().filter(|&&t| phase.contains(t));
        let mut samples = Samples {
            longest_interval: records
                .longest_gap(phase.from, phase.until)
                .map_or(0.0, |gap| ms(gap.length())),
            needless_takeovers: needless.count() as u64,
            bumps: loops.bumps(span()),
            responses: loops.responses(span()).into_iter().map(ms).collect(),
            back_to_serving: back_to_serving(records, phase),
            writes: writes.iter().filter(|write| phase.contains(write.due)).cloned().collect(),
            recipes: recipes.iter().filter(|write| phase.contains(write.due)).cloned().collect(),
            ..Samples::default()
        };
        samples.count_cycles(records, phase);
        samples.count_at_devices(records, phase);
        for strike in phase.strikes.iter().filter(|strike| strike.line == records.line) {
            samples.add_strike(strike, records, report);
        }
        let gaps = samples.gaps.iter().map(|it| ms(it.gap.length()));
        if samples.longest_interval == 0.0 {
            samples.longest_interval = gaps.fold(0.0, f64::max);
        }
        samples
    };
    run.phases.iter().map(measure).collect()
}

impl Samples {
    fn count_cycles(&mut self, records: &Records, phase: &Phase) {
        for cycles in records.sections().flat_map(|section| section.cycles()) {
            for &[last, next] in
                cycles.times.array_windows().filter(|[_, next]| phase.contains(*next))
            {
                let interval = ms(next - last);
                self.intervals += 1;
                self.on_time += u64::from((interval - CYCLE_MS).abs() <= ON_TIME_WITHIN_MS);
                self.lost_cycles += cycles_lost_in(interval);
            }
        }
        for log in records.logs.values() {
            for record in log.records.iter().filter(|record| phase.contains(record.t)) {
                match record.event {
                    LogEvent::Cycle { input_age_ms, .. } => self.input_ages.push(input_age_ms),
                    LogEvent::Hold { .. } => self.holds += 1,
                    LogEvent::WindowClosed { why: Closure::Expired, .. } => self.lease_lapses += 1,
                    _ => {}
                }
            }
        }
    }

    fn count_at_devices(&mut self, records: &Records, phase: &Phase) {
        for log in records.devices.values() {
            self.watchdog_trips += log.trips().filter(|&t| phase.contains(t)).count() as u64;
            let (mut standing, mut beater) = (BTreeMap::new(), None);
            for write in log.writes().filter(|write| phase.contains(write.t)) {
                if write.values().next().is_none() {
                    let before = beater.replace(write.sender);
                    self.switches += u64::from(before.is_some_and(|it| it != write.sender));
                }
                for (place, value) in write.values() {
                    let has_stopped = standing.insert(place, value) == Some(100.0) && value == 0.0;
                    let is_dosed = || write.wiring.is_at_rest(place, value).is_some();
                    self.motor_stops += u64::from(has_stopped && !is_dosed());
                }
            }
        }
    }

    fn add_strike(&mut self, strike: &Strike, records: &Records, report: &LineReport) {
        let Strike { line, holder, leader, first, last, back_to_redundant, .. } = strike;
        if let Some(leader) = leader {
            self.write_pauses.extend(write_pause(&self.writes, leader, *first));
        }
        self.applies.extend(strike.applied_in.map(ms));
        self.back_to_redundant.extend(back_to_redundant.map(ms));
        let steps =
            strike.cuts.array_windows().map(|&[from, until]| records.longest_gap(from, until));
        let end = records.output_gap(*strike.cuts.last().unwrap_or(first), *last);
        self.gaps.extend(steps.flatten().chain(end).map(|gap| GapSample {
            line: line.clone(),
            holder: holder.to_string(),
            fault: *first,
            gap,
        }));
        let is_in_flight = |recipe: &WriteSample| (recipe.due..recipe.ended).contains(first);
        self.recipes_in_flight += u64::from(self.recipes.iter().any(is_in_flight));
        let mut successors = report.takeovers().map(|(_, new)| new.first);
        let succeeded = successors.find(|t| t >= first).unwrap_or(Time::NEVER);
        let takeover = *first..succeeded.min(*first + LONGEST_TAKEOVER);
        let is_meanwhile = |w: &&WriteSample| takeover.contains(&w.due) && w.copy != *holder;
        self.takeover_writes.extend(self.writes.iter().filter(is_meanwhile).cloned());
    }
}

/// Writes that were in flight at the leader's death count too, and so do those that failed.
fn write_pause(writes: &[WriteSample], leader: &Name, death: Time) -> Option<f64> {
    let is_met = |w: &&WriteSample| w.copy != *leader && w.ended > death && w.due < death + OUTAGE;
    writes.iter().filter(is_met).map(|write| write.ended - write.due).max().map(ms)
}

/// A cycle that is late is not lost: under two periods, none is.
pub(super) fn cycles_lost_in(interval_ms: f64) -> u64 {
    ((interval_ms / CYCLE_MS) as u64).saturating_sub(1)
}

/// From each start of a copy until it first said that it was Serving.
fn back_to_serving(records: &Records, phase: &Phase) -> Vec<f64> {
    let starts = records.faults.iter().filter_map(|fault| match &fault.what {
        FaultKind::Down(node) if phase.contains(fault.until) => Some((node, fault.until)),
        _ => None,
    });
    let serving = records.statuses.iter().filter(|(_, state)| *state == State::Serving);
    let wait = |(copy, start): (_, Time)| {
        let seen = serving.clone().filter(|(call, _)| &call.copy == copy && call.ended > start);
        seen.map(|(call, _)| ms(call.ended - start)).min_by(f64::total_cmp)
    };
    starts.filter_map(wait).collect()
}

impl WriteSample {
    pub(super) fn latency_if(&self, fate: Fate) -> Option<f64> {
        (self.fate == fate).then(|| ms(self.ended - self.due))
    }
}
