//! The benchmark's figures. Fields are added from version to version, but never changed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use baton_audit::{Promise, Time, Verdict};
use serde::Serialize;

use super::measure::{GapSample, Requests, Samples, cycles_lost_in};
use super::options::{Case, Options};
use super::stage::{Phase, Run};
use crate::faults::Traffic;
use crate::load::{Fate, WriteSample};
use crate::machine::{Cost, Start};
use crate::statistics::{Distribution, ms};

/// What a benchmark found. `docs/benchmarks.md` defines each figure.
#[derive(Debug, Serialize)]
pub struct Report {
    /// What was asked for.
    pub options: Options,
    /// The machine's cores.
    pub cores: usize,
    /// What it took to start the plant.
    pub start: Start,
    /// Each case, in the order in which they ran.
    pub cases: Vec<CaseReport>,
    /// The output gaps of all kinds of failure together.
    pub failure_gap_ms: Option<Distribution>,
    /// Reads that were answered, in the whole run.
    pub reads: u64,
    /// Reads that no copy answered.
    pub failed_reads: u64,
    /// Values that were streamed to watchers.
    pub watched: u64,
    /// Requests for metrics that were answered.
    pub scrapes: u64,
    /// What the gateways asked of their Modbus devices, if they had any.
    pub modbus: Option<Requests>,
    /// What a bad network carried and lost.
    pub traffic: Option<Traffic>,
    /// The verdict on the same run.
    pub audit: Audit,
    /// Crashes, lines that never recovered, and answers that made no sense.
    pub problems: Vec<String>,
    /// Where the records of a run that was not clean are kept.
    pub records: Option<PathBuf>,
}

/// The audit's report without its timelines, which would dwarf the figures.
#[derive(Debug, Serialize)]
pub struct Audit {
    /// Whether something happened, the records are sound, and no promise was broken.
    pub clean: bool,
    /// A verdict for every promise.
    pub verdicts: BTreeMap<Promise, Verdict>,
    /// What was wrong with the records.
    pub flaws: Vec<String>,
}

/// The figures of one case, over all lines.
#[derive(Debug, Serialize)]
pub struct CaseReport {
    /// The case.
    pub case: Case,
    /// How long it ran.
    pub seconds: f64,
    /// One sample for each line that was struck, in each round.
    pub gap_ms: Option<Distribution>,
    /// The longest time between computed commands at any gateway.
    pub longest_interval_ms: f64,
    /// The share of those times within 100 ± 20 ms, on the worst line.
    pub on_time_percent: f64,
    /// Cycles lost, summed over gateways.
    pub lost_cycles: u64,
    /// The most that one gateway lost in a row.
    pub most_lost_in_a_row: u64,
    /// Commands that only kept the outputs where they were, summed over gateways. They end no gap.
    pub holds: u64,
    /// Windows that ended because their lease expired, summed over gateways.
    pub lease_lapses: u64,
    /// Changes of holder with no fault aimed at it.
    pub needless_takeovers: u64,
    /// The same, for each hour of each line.
    pub needless_takeovers_per_line_hour: f64,
    /// From a scan until the command computed from it was accepted.
    pub input_age_ms: Option<Distribution>,
    /// The worst loop's extra step, for each takeover at each gateway.
    pub bump_percent: Option<Distribution>,
    /// The same figure half a second earlier: what noise alone amounts to.
    pub bump_noise_percent: Option<Distribution>,
    /// From "saved" until the output showed a step.
    pub setpoint_to_actuator_ms: Option<Distribution>,
    /// From a copy's start until it was Serving.
    pub back_to_serving_ms: Option<Distribution>,
    /// From the end of a fault until a line with pairs was healthy.
    pub back_to_redundant_ms: Option<Distribution>,
    /// From the plan of a revision until every node ran it: those of its line, or of the plant.
    pub apply_ms: Option<Distribution>,
    /// How often a rack's writer changed, summed over racks.
    pub switches: u64,
    /// How often a rack's watchdog tripped.
    pub watchdog_trips: u64,
    /// Writes that took an output of a rack from 100% to 0, other than the ends of doses.
    pub motor_stops: u64,
    /// Paired gateways that were killed for freezing with a write unanswered.
    pub fenced_gateways: u64,
    /// From the end of a burst until a line's copies had converged.
    pub convergence_ms: Option<Distribution>,
    /// The workload's writes, without its recipes.
    pub writes: Writes,
    /// Those of them that went to other copies while the holder was being replaced.
    pub takeover_writes: Writes,
    /// For each death of the log's leader, the longest that a write at another copy waited.
    pub write_pause_ms: Option<Distribution>,
    /// The recipes.
    pub recipes: Writes,
    /// How many faults came while a recipe was unanswered on their line.
    pub recipes_in_flight: u64,
    /// The writes of a peak or an overload.
    pub pressure: Option<Pressed>,
    /// What the plant used, in cases without faults.
    pub cost: Option<Cost>,
    /// How late the machine woke a thread that did nothing but sleep.
    pub machine_lateness_ms: Option<Distribution>,
    /// How much of the machine was idle. Near zero, the figures tell of a fight for its cores.
    pub machine_idle_percent: f64,
    #[serde(skip)]
    gaps: Vec<GapSample>,
}

/// How a set of writes fared.
#[derive(Debug, Serialize)]
pub struct Writes {
    /// From when each was due until it was saved, retries included.
    pub saved_ms: Option<Distribution>,
    /// How many were not saved.
    pub failed: usize,
    /// How soon those were told that were told no.
    pub refused_ms: Option<Distribution>,
    /// How many of the failed were never sent, because too many others were unanswered.
    pub shed: usize,
}

/// What one line took under pressure.
#[derive(Debug, Serialize)]
pub struct Pressed {
    /// Writes that were due, each second.
    pub offered_per_second: f64,
    /// Writes saved, each second.
    pub saved_per_second: f64,
    /// Points saved, each second.
    pub points_per_second: f64,
    /// How they fared.
    pub writes: Writes,
}

impl Report {
    /// `lines` holds each line's samples for each phase.
    pub(super) fn new(
        options: &Options,
        start: Start,
        run: &Run,
        lines: &[Vec<Samples>],
        lateness: &[(Time, Duration)],
        requests: Requests,
        audit: baton_audit::Report,
    ) -> Self {
        let case = |(index, phase)| {
            let lines: Vec<_> = lines.iter().map(|phases| &phases[index]).collect();
            CaseReport::new(phase, &lines, lateness)
        };
        let cases: Vec<_> = run.phases.iter().enumerate().map(case).collect();
        // The leader need not be driving, so its deaths would flatter the gap.
        let failures =
            cases.iter().filter(|it| it.case.group().is_some_and(|of| of != Case::Leaders));
        Self {
            options: options.clone(),
            start,
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            failure_gap_ms: Distribution::of(failures.flat_map(|c| &c.gaps).map(GapSample::ms)),
            cases,
            reads: run.tallies.values().map(|tally| tally.reads).sum(),
            watched: run.tallies.values().map(|tally| tally.watched).sum(),
            scrapes: run.tallies.values().map(|tally| tally.scrapes).sum(),
            modbus: options.plant.has_racks().then_some(requests),
            failed_reads: run.tallies.values().map(|tally| tally.failed_reads).sum(),
            traffic: run.traffic,
            audit: Audit { clean: audit.is_clean(), verdicts: audit.verdicts, flaws: audit.flaws },
            problems: run.problems.clone(),
            records: None,
        }
    }

    /// Whether the figures count.
    pub fn is_clean(&self) -> bool {
        self.audit.clean && self.problems.is_empty()
    }

    /// Every output gap, with the times that find it in the logs.
    pub(super) fn samples_as_csv(&self) -> String {
        let mut csv = "case,line,holder,fault_t,gateway,last_cycle_t,gap_ms,resumed\n".to_owned();
        for CaseReport { case, gaps, .. } in &self.cases {
            for sample @ GapSample { line, holder, fault: Time(fault), gap } in gaps {
                let (gateway, Time(last), ms, resumed) =
                    (&gap.gateway, gap.from, sample.ms(), gap.resumed);
                csv += &format!("{case},{line},{holder},{fault},{gateway},{last},{ms},{resumed}\n");
            }
        }
        csv
    }
}

impl GapSample {
    fn ms(&self) -> f64 {
        ms(self.gap.length())
    }
}

impl CaseReport {
    fn new(phase: &Phase, lines: &[&Samples], lateness: &[(Time, Duration)]) -> Self {
        let seconds = (phase.until - phase.from).as_secs_f64();
        let sum = |count: fn(&Samples) -> u64| lines.iter().map(|line| count(line)).sum::<u64>();
        let pool = |samples: fn(&Samples) -> &[f64]| {
            Distribution::of(lines.iter().flat_map(|line| samples(line)).copied())
        };
        let gaps: Vec<_> = lines.iter().flat_map(|line| line.gaps.clone()).collect();
        let longest = lines.iter().map(|line| line.longest_interval).fold(0.0, f64::max);
        let on_time = lines.iter().map(|l| 100.0 * l.on_time as f64 / l.intervals.max(1) as f64);
        let needless = sum(|line| line.needless_takeovers);
        let bumps = lines.iter().flat_map(|line| &line.bumps);
        let (pressed, writes): (Vec<_>, Vec<_>) =
            lines.iter().flat_map(|line| &line.writes).partition(|write| write.is_pressure);
        let takeover_writes: Vec<_> = lines.iter().flat_map(|line| &line.takeover_writes).collect();
        let lateness = lateness.iter().filter(|(due, _)| phase.contains(*due));
        Self {
            case: phase.case,
            seconds,
            gap_ms: Distribution::of(gaps.iter().map(GapSample::ms)),
            longest_interval_ms: longest,
            on_time_percent: on_time.fold(100.0, f64::min),
            lost_cycles: sum(|line| line.lost_cycles),
            most_lost_in_a_row: cycles_lost_in(longest),
            holds: sum(|line| line.holds),
            lease_lapses: sum(|line| line.lease_lapses),
            needless_takeovers: needless,
            needless_takeovers_per_line_hour: needless as f64 * 3600.0
                / seconds
                / lines.len() as f64,
            input_age_ms: pool(|line| &line.input_ages),
            bump_percent: Distribution::of(bumps.clone().map(|bump| bump.0)),
            bump_noise_percent: Distribution::of(bumps.map(|bump| bump.1)),
            setpoint_to_actuator_ms: pool(|line| &line.responses),
            back_to_serving_ms: pool(|line| &line.back_to_serving),
            back_to_redundant_ms: pool(|line| &line.back_to_redundant),
            apply_ms: pool(|line| &line.applies),
            switches: sum(|line| line.switches),
            watchdog_trips: sum(|line| line.watchdog_trips),
            motor_stops: sum(|line| line.motor_stops),
            fenced_gateways: phase.fenced_gateways,
            convergence_ms: Distribution::of(phase.convergence.iter().copied().map(ms)),
            writes: Writes::new(&writes),
            takeover_writes: Writes::new(&takeover_writes),
            write_pause_ms: pool(|line| &line.write_pauses),
            recipes: Writes::new(&lines.iter().flat_map(|line| &line.recipes).collect::<Vec<_>>()),
            recipes_in_flight: sum(|line| line.recipes_in_flight),
            pressure: (!pressed.is_empty()).then(|| Pressed::new(&pressed, phase, seconds)),
            cost: phase.cost.clone(),
            machine_lateness_ms: Distribution::of(lateness.map(|(_, late)| ms(*late))),
            machine_idle_percent: phase.idle_percent,
            gaps,
        }
    }
}

impl Writes {
    fn new(writes: &[&WriteSample]) -> Self {
        let latency = |fate| Distribution::of(writes.iter().filter_map(|w| w.latency_if(fate)));
        Self {
            saved_ms: latency(Fate::Saved),
            failed: writes.iter().filter(|write| write.fate != Fate::Saved).count(),
            refused_ms: latency(Fate::Refused),
            shed: writes.iter().filter(|write| write.fate == Fate::Shed).count(),
        }
    }
}

impl Pressed {
    fn new(writes: &[&WriteSample], phase: &Phase, seconds: f64) -> Self {
        let saved = writes.iter().filter(|w| w.fate == Fate::Saved && phase.contains(w.ended));
        let saved_per_second = saved.count() as f64 / seconds;
        Self {
            offered_per_second: writes.len() as f64 / seconds,
            saved_per_second,
            points_per_second: saved_per_second * phase.case.batch() as f64,
            writes: Writes::new(writes),
        }
    }
}
