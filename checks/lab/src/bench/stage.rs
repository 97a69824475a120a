//! Takes a running plant through the cases, and notes when each began and ended.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_audit::Time;
use baton_plant::BURST;
use fastrand::Rng;

use super::options::{Case, Options};
use super::strikes::Strike;
use crate::clock;
use crate::counts::trace_calls;
use crate::faults::{Fault, Injected, NodeFault, Traffic};
use crate::load::{Load, Pressure, Tally, Targets, Workload};
use crate::log_tails::LogTails;
use crate::machine::{Cost, Ticks, Usage, pids_on, with_priority};
use crate::rig::Rig;

/// For connections to open, and for a change of load or of network to have its effect.
const WARM_UP: Duration = Duration::from_secs(3);
/// How long a line may take to be whole again before the run is given up.
pub(super) const PATIENCE: Duration = Duration::from_secs(60);
const BURST_FACTOR: f64 = 10.0;
/// `perf` opens three files for each thread, and sixty lines would need over 20,000.
const MOST_LINES_TRACED: usize = 6;
const PEAK_CLIENTS: usize = 64;
const BATCH: usize = 100;
const OVERLOAD_FACTOR: f64 = 3.0;
/// The history of a longer peak would not fit in memory when it is audited.
const LONGEST_PRESSURE: Duration = Duration::from_secs(5);
/// Enough to find what a line can take, before it is overloaded.
const SOUNDING: Duration = Duration::from_secs(2);

/// All that was noted while the plant ran.
pub(super) struct Run {
    pub phases: Vec<Phase>,
    pub tallies: BTreeMap<String, Tally>,
    pub targets: Arc<Targets>,
    /// What a bad network carried and lost.
    pub traffic: Option<Traffic>,
    /// What went wrong, other than promises.
    pub problems: Vec<String>,
}

/// The time for which one case ran.
pub(super) struct Phase {
    pub case: Case,
    pub from: Time,
    pub until: Time,
    pub strikes: Vec<Strike>,
    /// Unless processes came and went.
    pub cost: Option<Cost>,
    pub convergence: Vec<Duration>,
    pub idle_percent: f64,
    pub fenced_gateways: u64,
}

pub(super) struct Stage<'a> {
    pub rig: &'a Rig,
    pub load: Load,
    pub log_tails: LogTails,
    pub options: &'a Options,
    /// Held by the line whose nodes are starting on a machine that has lost power.
    pub booting: Mutex<()>,
    fenced: AtomicU64,
}

impl Phase {
    fn begin(case: Case) -> Self {
        Self {
            case,
            from: clock::now(),
            until: Time::NEVER,
            strikes: Vec::new(),
            cost: None,
            convergence: Vec::new(),
            idle_percent: 0.0,
            fenced_gateways: 0,
        }
    }

    pub fn contains(&self, t: Time) -> bool {
        (self.from..self.until).contains(&t)
    }
}

impl Case {
    /// How many points each write of its pressure has.
    pub(super) fn batch(self) -> usize {
        if self == Self::PeakSingle { 1 } else { BATCH }
    }
}

impl<'a> Stage<'a> {
    pub fn set(rig: &'a Rig, dir: &Path, options: &'a Options) -> Result<Self> {
        let manifest = rig.manifest();
        let workload = Workload { has_keys: true, ..options.workload() };
        let start = || Load::start(manifest, dir, &options.plant, workload, options.seed);
        // Real clients have machines of their own. Ours would wait behind a bursting plant's threads.
        let has_burst = options.burst || options.each_case().contains(&Case::Burst);
        let load = if has_burst { with_priority(start) } else { start() }?;
        load.add_watchers(options.watchers);
        if options.scrape {
            load.add_scrapers();
        }
        Ok(Self {
            rig,
            load,
            log_tails: LogTails::new(manifest),
            options,
            booting: Mutex::default(),
            fenced: 0.into(),
        })
    }

    /// A case that cannot be finished ends the run, but what came before is still reported.
    pub fn play(self, cases: &[Case], progress: &dyn Fn(&str)) -> Result<Run> {
        let Self { rig: Rig { injector, .. }, options, .. } = self;
        let backdrop = self.raise_backdrop()?;
        let mut rng = Rng::with_seed(options.seed);
        let (mut phases, mut problems) = (Vec::new(), Vec::new());
        for &case in cases {
            progress(&case.to_string());
            let (mut phase, ticks) = (Phase::begin(case), Ticks::now());
            let outcome =
                self.perform(&mut phase, &mut rng).and_then(|()| self.check_for_crashes());
            phase.until = phase.until.min(clock::now());
            phase.idle_percent = Ticks::now().idle_percent_since(ticks);
            phase.fenced_gateways = self.fenced.swap(0, Relaxed);
            phases.push(phase);
            if let Err(error) = outcome {
                problems.push(format!("{case}: {error:#}"));
                break;
            }
        }
        let traffic = options.network.conditions().map(|_| injector.traffic()).transpose()?;
        backdrop.into_iter().try_for_each(|fault| injector.heal(fault))?;
        let endings = [self.load.settle(), self.check_for_crashes()];
        problems.extend(endings.into_iter().filter_map(|end| Some(format!("{:#}", end.err()?))));

        for (line, fault) in injector.records() {
            self.load.record_fault(&line, fault);
        }
        let targets = self.load.targets();
        let tallies = self.load.finish()?;
        problems.extend(tallies.values().flat_map(|tally| tally.nonsense.clone()));
        Ok(Run { phases, tallies, targets, traffic, problems })
    }

    /// Starts what lasts through all cases. The network's capacity is sampled before any burst.
    fn raise_backdrop(&self) -> Result<Vec<Injected>> {
        let manifest = self.rig.manifest();
        // Any copy may win a first election. A paired line then goes home, which belongs to no case.
        for line in manifest.lines().into_iter().filter(|_| self.options.plant.paired) {
            self.wait_until_redundant(line, clock::now())?;
        }
        sleep(WARM_UP);
        let mut faults = Vec::from_iter(self.options.network.conditions().map(Fault::Network));
        if self.options.dead_gateway {
            let last = manifest.lines().into_iter().filter_map(|l| manifest.gateways(l).last());
            faults
                .extend(last.map(|gateway| Fault::Node(gateway.process_id(), NodeFault::PowerCut)));
        }
        let backdrop = faults.iter().map(|f| self.rig.injector.inject(f)).collect::<Result<_>>()?;
        if self.options.burst {
            self.set_burst(true)?;
        }
        if self.options.burst || !faults.is_empty() {
            sleep(WARM_UP + self.options.plant.timing().lease);
        }
        Ok(backdrop)
    }

    fn perform(&self, phase: &mut Phase, rng: &mut Rng) -> Result<()> {
        let span = Duration::from_secs(self.options.seconds.into());
        let press = |pressure, size, longest| {
            let first_line = self.rig.manifest().lines()[0];
            self.load.press(first_line, pressure, size, span.min(longest))
        };
        let (peak, size) = (Pressure::Clients(PEAK_CLIENTS), phase.case.batch());
        match phase.case {
            Case::Steady => self.meter(phase, || sleep(span)),
            Case::Counts => self.count(phase, span),
            Case::Sensors => {
                self.load.set_workload(Workload::default());
                self.meter(phase, || sleep(span));
                self.set_burst(self.options.burst)?;
            }
            Case::Burst => {
                self.set_burst(true)?;
                self.meter(phase, || sleep(span));
                self.set_burst(self.options.burst)?;
                phase.convergence = self.load.time_convergence(PATIENCE)?;
            }
            Case::PeakSingle | Case::PeakBatch => {
                self.meter(phase, || _ = press(peak, size, LONGEST_PRESSURE))
            }
            Case::ApplyPlant => self.apply_to_the_plant(phase)?,
            Case::Overload => {
                let capacity = press(peak, size, SOUNDING);
                ensure!(capacity > 0.0, "the line saved no batch at all");
                let overload = Pressure::Rate(capacity * OVERLOAD_FACTOR);
                self.meter(phase, || _ = press(overload, size, LONGEST_PRESSURE));
                sleep(WARM_UP);
            }
            _ => {
                for number in 0..self.options.rounds as usize {
                    self.round(phase, number, rng)?;
                }
            }
        }
        Ok(())
    }

    /// Narrows the phase to `work`, and finds what the plant cost meanwhile.
    fn meter(&self, phase: &mut Phase, work: impl FnOnce()) {
        let before = Usage::of(&self.rig.supervisor);
        phase.from = clock::now();
        work();
        phase.until = clock::now();
        phase.cost = Some(Usage::of(&self.rig.supervisor).since(&before));
    }

    fn count(&self, phase: &mut Phase, span: Duration) {
        let mut lines = self.rig.manifest().lines();
        lines.truncate(MOST_LINES_TRACED);
        let (mut calls, pids) = (None, pids_on(&self.rig.supervisor, &lines));
        self.meter(phase, || {
            let end = clock::now() + span;
            calls = trace_calls(&pids, span);
            sleep(end - clock::now());
        });
        if let (Some(cost), Some(calls)) = (&mut phase.cost, calls) {
            let line_seconds = span.as_secs_f64() * lines.len() as f64;
            [cost.counts.system_calls, cost.counts.syncs] =
                calls.map(|count| Some(count as f64 / line_seconds));
        }
    }

    fn set_burst(&self, is_on: bool) -> Result<()> {
        let factor = if is_on { BURST_FACTOR } else { 1.0 };
        self.load.set_workload(self.options.workload().times(factor));
        self.load.set_everywhere(BURST, factor)
    }

    pub(super) fn check_for_crashes(&self) -> Result<()> {
        self.fenced.fetch_add(self.rig.injector.restart_fenced()?, Relaxed);
        Ok(())
    }
}
