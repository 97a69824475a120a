//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, fs};

use baton_audit::{Promise, Time};

use crate::{Compared, Detail, Hazard, Path, Tally, Verdict, run};

/// How many failures a summary spells out.
const MOST_SHOWN: usize = 40;
/// In processor time, so that a busy machine fails no seed. The slowest need about a tenth of it.
const LONGEST_RUN: Duration = Duration::from_secs(120);
/// The unit in which Linux tells a thread's processor time.
const TICK: Duration = Duration::from_millis(10);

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

enum News {
    Began(Stopwatch),
    Ended(Box<Verdict>),
}

/// Watches the processor time of the thread that started it.
struct Stopwatch {
    stat: PathBuf,
    started_at: Option<Duration>,
    last_seen: Option<Duration>,
}

impl Stopwatch {
    fn start() -> Self {
        let stat = fs::canonicalize("/proc/thread-self/stat").unwrap_or_default();
        let started_at = processor_time(&stat);
        Self { stat, started_at, last_seen: None }
    }

    /// Whether the thread has used up `limit`, or has not run since this was last asked, or there is no telling.
    fn is_stuck(&mut self, limit: Duration) -> bool {
        let Some((then, now)) = self.started_at.zip(processor_time(&self.stat)) else {
            return true;
        };
        self.last_seen.replace(now) == Some(now) || now.saturating_sub(then) >= limit
    }
}

fn processor_time(stat: &std::path::Path) -> Option<Duration> {
    let text = fs::read_to_string(stat).ok()?;
    // The 12th and 13th fields after the thread's name are its times outside and inside the kernel.
    let times = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    times.map(|ticks| Some(TICK * ticks.parse::<u32>().ok()?)).sum()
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
                news.send((seed, News::Began(Stopwatch::start()))).ok()?;
                news.send((seed, News::Ended(run(seed, &hazards, Detail::Nothing).into()))).ok()?;
            }
        });
    }
    drop(news);
    let (mut summary, mut running) = (Summary::default(), BTreeMap::new());
    while summary.failures.len() < most_failures {
        match inbox.recv_timeout(LONGEST_RUN) {
            Ok((seed, News::Began(watch))) => {
                assert!(running.insert(seed, watch).is_none(), "seed {seed} was given twice");
            }
            Ok((seed, News::Ended(verdict))) => {
                running.remove(&seed);
                summary.add(seed, *verdict);
            }
            Err(why) => {
                let have_all_gone = why == RecvTimeoutError::Disconnected;
                running.retain(|&seed, watch| {
                    let is_stuck = have_all_gone || watch.is_stuck(LONGEST_RUN);
                    summary.failures.extend(is_stuck.then(|| (seed, "never ends".into())));
                    !is_stuck
                });
                if running.is_empty() {
                    break;
                }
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
        let Compared { outputs, takeovers, approximate_starts, .. } = self.compared;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_timed_by_the_processor_and_not_by_the_clock() {
        let (mut watch, limit) = (Stopwatch::start(), TICK * 20);
        std::thread::sleep(limit * 2);
        assert!(!watch.is_stuck(limit));
        let began = watch.started_at.unwrap();
        while processor_time(&watch.stat).unwrap() < began + limit {}
        assert!(watch.is_stuck(limit));
    }
}
