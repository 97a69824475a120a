//! What a drill found.

use std::fmt;
use std::path::PathBuf;

use baton_admin::init::PlantOptions;
use baton_audit::{Report, Time};
use serde::Serialize;

use crate::faults::Traffic;
use crate::machine::CROWDED_PERCENT;

/// How many failed checks are described in text. The rest are only counted.
const MOST_SHOWN: usize = 10;

/// A finished drill.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// Whether every check held and the audit is clean.
    pub passed: bool,
    /// The scenario's name.
    pub scenario: String,
    /// What it shows.
    pub about: String,
    /// The seed of all that was left to chance.
    pub seed: u64,
    /// The plant.
    pub plant: PlantOptions,
    /// When the load began.
    pub from: Time,
    /// When it ended.
    pub until: Time,
    /// What the scenario expected, and that no node ended by itself.
    pub checks: Vec<Check>,
    /// What the scenario's network did to the plant's datagrams.
    pub traffic: Option<Traffic>,
    /// How far the relay was seen to fall behind, on any bad network. It excuses nothing.
    pub relay_late_ms: Option<u64>,
    /// The share of the machine's CPU time that nobody used meanwhile.
    pub idle_percent: f64,
    /// The verdict on each promise.
    pub audit: Report,
    /// The page that shows it all.
    pub timeline: PathBuf,
}

/// One thing that was expected of one line.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    /// The line.
    pub line: String,
    /// When it was due.
    pub t: Time,
    /// What was expected.
    pub expected: String,
    /// What was found.
    pub found: String,
    /// Whether that will do.
    pub held: bool,
}

impl Outcome {
    /// The checks that did not hold.
    pub fn failures(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| !check.held)
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}: expected {}; found {}", self.line, self.t, self.expected, self.found)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.audit)?;
        if let Some(Traffic { seconds, datagrams, overflowed, lost, .. }) = self.traffic {
            let percent = |count| count as f64 * 100.0 / datagrams.max(1) as f64;
            writeln!(
                f,
                "network: {:.0} datagrams a second, {:.1}% lost on links, {:.1}% at the shared \
                 queue",
                datagrams as f64 / seconds,
                percent(lost),
                percent(overflowed),
            )?;
        }
        if let Some(late_ms) = self.relay_late_ms {
            writeln!(f, "relay: seen up to {late_ms} ms behind")?;
        }
        if self.idle_percent < CROWDED_PERCENT {
            let idle = self.idle_percent;
            writeln!(
                f,
                "machine: only {idle:.0}% idle, so nodes may have been late for lack of CPU"
            )?;
        }
        let held = self.checks.len() - self.failures().count();
        writeln!(f, "expectations: {held} of {} held", self.checks.len())?;
        self.failures().take(MOST_SHOWN).try_for_each(|check| writeln!(f, "    {check}"))?;
        writeln!(f, "timeline: {}", self.timeline.display())?;
        let verdict = if self.passed { "passed" } else { "FAILED" };
        write!(f, "{} (seed {}): {verdict}", self.scenario, self.seed)
    }
}
