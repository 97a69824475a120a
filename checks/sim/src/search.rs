//! Many seeds, on many threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use baton_audit::{Promise, Time};

use crate::{Compared, Detail, Hazard, Path, Tally, Verdict, run};

/// How many failures a summary spells out.
const MOST_SHOWN: usize = 40;
/// In real time, and hundreds of times what the slowest seed needs.
const LONGEST_RUN: Duration = Duration::from_secs(120);

/// What many runs came to.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many seeds were run.
    pub runs: u64,
    /// The first violation of each seed that had one.
    pub failures: BTreeMap<u64, String>,
    /// In how many runs each path was reached.
    pub runs_reaching: Tally,
    /// How often it was reached in all.
    pub reached: Tally,
    /// How often each promise was put to the test, and how often it failed outside its conditions.
    pub promises: BTreeMap<Promise, (u64, u64)>,
    /// What was compared with the reference controller.
    pub compared: Compared,
    /// The simulated time in all.
    pub simulated: Duration,
}

/// Runs the seeds until they are used up or `most_failures` have failed.
///
/// A machine that loops for ever cannot be stopped, so its thread is left behind.
pub fn search(
    seeds: impl Iterator<Item = u64> + Send + 'static,
    hazards: &[Hazard],
    threads: usize,
    most_failures: usize,
) -> Summary {
    let seeds = Arc::new(Mutex::new(seeds));
    let (news, inbox) = mpsc::channel();
    for _ in 0..threads {
        let (seeds, news, hazards) = (Arc::clone(&seeds), news.clone(), hazards.to_vec());
        let next_seed = move || seeds.lock().expect("taking a seed cannot panic").next();
        std::thread::spawn(move || -> Option<()> {
            loop {
                let seed = next_seed()?;
                news.send((seed, None)).ok()?;
                news.send((seed, Some(run(seed, &hazards, Detail::Nothing)))).ok()?;
            }
        });
    }
    drop(news);
    let (mut summary, mut running) = (Summary::default(), BTreeSet::new());
    while summary.failures.len() < most_failures {
        match inbox.recv_timeout(LONGEST_RUN) {
            Ok((seed, None)) => assert!(running.insert(seed), "seed {seed} was given twice"),
            Ok((seed, Some(verdict))) => {
                running.remove(&seed);
                summary.add(seed, verdict);
            }
            Err(_) => {
                summary.failures.extend(running.iter().map(|&seed| (seed, "never ends".into())));
                break;
            }
        }
    }
    summary
}

impl Summary {
    fn add(&mut self, seed: u64, verdict: Verdict) {
        self.runs += 1;
        self.compared += verdict.compared;
        self.simulated += verdict.lasted - Time(0);
        for &path in Path::ALL {
            self.reached.add(path, verdict.tally[path]);
            self.runs_reaching.add(path, verdict.tally[path].min(1));
        }
        for (promise, found) in verdict.report.verdicts {
            let (checked, excused) = self.promises.entry(promise).or_default();
            (*checked, *excused) = (*checked + found.checked, *excused + found.excused);
        }
        self.failures.extend(verdict.violations.into_iter().next().map(|first| (seed, first)));
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>8} {:>11}  path", "runs", "times")?;
        for &path in Path::ALL {
            let (runs, times) = (self.runs_reaching[path], self.reached[path]);
            writeln!(f, "{runs:>8} {times:>11}  {}", path.meaning())?;
        }
        writeln!(f, "\n{:>11} {:>8}  promise", "checks", "excused")?;
        for (promise, (checked, excused)) in &self.promises {
            writeln!(f, "{checked:>11} {excused:>8}  {promise:?}: {}", promise.summary())?;
        }
        let Compared { outputs, takeovers, approximate_starts } = self.compared;
        writeln!(
            f,
            "\nCompared {outputs} outputs with the reference controller's, bit for bit, across \
             {takeovers} takeovers of a gateway and {approximate_starts} approximate starts\n"
        )?;
        for (seed, violation) in self.failures.iter().take(MOST_SHOWN) {
            writeln!(f, "seed {seed}: {violation}")?;
        }
        let hours = self.simulated.as_secs_f64() / 3600.0;
        write!(f, "{} seeds, {hours:.1} simulated hours, {} failed", self.runs, self.failures.len())
    }
}
