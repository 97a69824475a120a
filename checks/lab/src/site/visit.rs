//! Puts a load on a plant that is already running, and keeps the clients' histories.

use std::fmt;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::init;
use baton_admin::manifest::Manifest;
use serde::Serialize;

use crate::load::{Fate, Load, Tally, Workload, WriteSample};
use crate::statistics::{Distribution, ms};

/// How long a line may take to be whole, before the load and after it.
const PATIENCE: Duration = Duration::from_secs(60);

/// What to ask, for how long, and where to record it.
pub struct Visit<'a> {
    /// The directory in which `init` generated the plant, or a copy of its JSON files.
    pub plant: &'a Path,
    /// The plant's manifest, with only the lines that are to be loaded.
    pub manifest: Manifest,
    /// Histories go to `history` in this directory.
    pub records: &'a Path,
    /// What each line is asked.
    pub workload: Workload,
    /// For how long.
    pub span: Duration,
    /// Decides the requests.
    pub seed: u64,
}

/// How the clients fared. Whether the answers were true is for the audit to say.
#[derive(Serialize)]
pub struct Summary {
    /// From when each write was due until it was saved.
    pub saved_ms: Option<Distribution>,
    /// Writes that no copy saved.
    pub failed_writes: usize,
    /// The same as `saved_ms`, for the recipes, which it leaves out.
    pub recipe_saved_ms: Option<Distribution>,
    /// Recipes that no copy saved.
    pub failed_recipes: usize,
    /// Reads that some copy answered.
    pub reads: u64,
    /// Reads that none did.
    pub failed_reads: u64,
    /// Requests that were never sent, because too many were unanswered.
    pub shed: u64,
    /// Why the histories cannot support a clean verdict, if they cannot.
    pub problems: Vec<String>,
}

impl Visit<'_> {
    /// Runs the load, waits until every copy is Serving, and reads all written points at each.
    pub fn run(self) -> Result<Summary> {
        let Self { plant, manifest, records, workload, span, seed } = self;
        let options = init::options_of(plant)?.context(
            "the load writes to setpoints at random, so it runs only on a plant that `baton init` \
             generated, and needs that directory's options.json",
        )?;
        let history = records.join("history");
        ensure!(!history.exists(), "{} exists: name a new directory", history.display());
        let load = Load::start(&manifest, records, &options, workload, seed)?;
        sleep(span);
        let whole = |line| load.wait_until_serving(line, PATIENCE);
        let ending = manifest.lines().into_iter().try_for_each(whole).and_then(|()| load.settle());
        let mut summary = Summary::of(&load.finish()?.into_values().collect::<Vec<_>>());
        summary.problems.extend(ending.err().map(|error| format!("{error:#}")));
        Ok(summary)
    }
}

impl Summary {
    fn of(tallies: &[Tally]) -> Self {
        let outcome = |of: fn(&Tally) -> &[WriteSample]| {
            let writes = tallies.iter().flat_map(of);
            let (saved, failed): (Vec<_>, Vec<_>) = writes.partition(|w| w.fate == Fate::Saved);
            (Distribution::of(saved.iter().map(|write| ms(write.ended - write.due))), failed.len())
        };
        let (saved_ms, failed_writes) = outcome(|tally| &tally.writes);
        let (recipe_saved_ms, failed_recipes) = outcome(|tally| &tally.recipes);
        let sum = |count: fn(&Tally) -> u64| tallies.iter().map(count).sum();
        Self {
            saved_ms,
            failed_writes,
            recipe_saved_ms,
            failed_recipes,
            reads: sum(|tally| tally.reads),
            failed_reads: sum(|tally| tally.failed_reads),
            shed: sum(|tally| tally.shed),
            problems: tallies.iter().flat_map(|tally| tally.nonsense.clone()).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, times) in [("writes", self.saved_ms), ("recipes", self.recipe_saved_ms)] {
            if let Some(Distribution { count, p50, p99, max, .. }) = times {
                writeln!(f, "saved {count} {what}: p50 {p50:.1} p99 {p99:.1} max {max:.1} ms")?;
            }
        }
        let Self { failed_writes, failed_recipes, reads, failed_reads, shed, .. } = self;
        write!(f, "reads {reads}; failed: {failed_writes} writes, {failed_recipes} recipes, ")?;
        write!(f, "{failed_reads} reads; never sent: {shed}")?;
        self.problems.iter().try_for_each(|problem| write!(f, "\nPROBLEM {problem}"))
    }
}
