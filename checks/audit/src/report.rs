//! The audit's findings.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde::ser::SerializeStruct;

use crate::LineReport;

/// How many breaches of one promise are described. The rest are only counted.
pub(crate) const MAX_EVIDENCE: usize = 5;

/// What Baton promises. `docs/audit.md` says how each is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// At a gateway, accepted epochs never fall, and an epoch has one holder.
    G1,
    /// Across a line, nothing from an epoch is accepted after the first command of a later one.
    G2,
    /// Nothing is accepted after its lease ends. No majority and no token: no output.
    G3,
    /// Output resumes within 2 s of the holder's crash, stall or isolation.
    G4,
    /// A saved write is never lost.
    G5,
    /// Reads from one copy never go backward.
    G6,
    /// Copies converge, in an order that respects real time, and batches appear whole.
    G7,
    /// A one-shot action is accepted at most once, and never after its deadline.
    G8,
    /// At a gateway, holders' windows never overlap.
    Windows,
    /// At a device, the two gateways of a pair write in turn.
    Writers,
}

impl Promise {
    /// Every promise, in order.
    pub const ALL: [Self; 10] = {
        use Promise::*;
        [G1, G2, G3, G4, G5, G6, G7, G8, Windows, Writers]
    };

    /// The promise in a few words.
    pub fn summary(self) -> &'static str {
        match self {
            Self::G1 => "epochs never fall; one holder each",
            Self::G2 => "no old epoch anywhere after a new",
            Self::G3 => "no output without a lease",
            Self::G4 => "output resumes within 2 s",
            Self::G5 => "saved writes are never lost",
            Self::G6 => "reads never go backward",
            Self::G7 => "copies converge, in order",
            Self::G8 => "actions run at most once",
            Self::Windows => "windows never overlap",
            Self::Writers => "one writer at a device",
        }
    }
}

/// What the records show of one promise.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdict {
    /// How many times the records could have shown it broken.
    pub checked: u64,
    /// How many times it failed while its conditions did not hold.
    pub excused: u64,
    /// How many times it failed although they did.
    pub broken: u64,
    /// The first few of those, in words.
    pub evidence: Vec<String>,
}

/// A verdict in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It was put to the test, and never failed under its conditions.
    Held,
    /// The records prove that it failed.
    Broken,
    /// Nothing on record put it to the test.
    NotExercised,
}

impl Verdict {
    /// The verdict in one word.
    pub fn status(&self) -> Status {
        match self {
            Self { broken: 1.., .. } => Status::Broken,
            Self { checked: 1.., .. } => Status::Held,
            _ => Status::NotExercised,
        }
    }

    fn merge(&mut self, other: Self) {
        self.checked += other.checked;
        self.excused += other.excused;
        self.broken += other.broken;
        self.evidence.extend(other.evidence);
        self.evidence.truncate(MAX_EVIDENCE);
    }
}

/// The findings for one line or many.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// A verdict for every promise, but for `Writers` only if some device keeps a log.
    pub verdicts: BTreeMap<Promise, Verdict>,
    /// What each line's output looked like.
    pub lines: Vec<LineReport>,
    /// Other reasons to fail: unreadable records, a line on which nothing happened.
    pub flaws: Vec<String>,
    /// How many files end in half a record, as a kill or a power cut leaves them.
    pub torn_files: u64,
}

impl Report {
    /// Whether something happened, the records are sound, and no promise was broken.
    pub fn is_clean(&self) -> bool {
        !self.lines.is_empty() && self.flaws.is_empty() && self.broken().next().is_none()
    }

    /// The promises that were broken.
    pub fn broken(&self) -> impl Iterator<Item = Promise> {
        self.verdicts.iter().filter(|(_, verdict)| verdict.broken > 0).map(|(promise, _)| *promise)
    }

    /// Adds the findings for other lines, or for another run.
    pub fn merge(&mut self, other: Self) {
        for (promise, verdict) in other.verdicts {
            self.verdicts.entry(promise).or_default().merge(verdict);
        }
        self.lines.extend(other.lines);
        self.flaws.extend(other.flaws);
        self.torn_files += other.torn_files;
    }

    fn write_output(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sum = |count: fn(&LineReport) -> u64| self.lines.iter().map(count).sum::<u64>();
        writeln!(
            f,
            "lines {}, commands accepted {}, rejected {}, changes of holder {}, safe states {}",
            self.lines.len(),
            sum(|line| line.commands),
            sum(|line| line.rejected),
            sum(|line| line.takeovers().count() as u64),
            sum(|line| line.safe_states),
        )?;
        if let writes @ 1.. = sum(|line| line.device_writes) {
            let trips = sum(|line| line.watchdog_trips);
            writeln!(f, "writes that devices logged {writes}, watchdog trips {trips}")?;
        }
        let gaps = self.lines.iter().filter_map(|line| Some((line, line.longest_gap.as_ref()?)));
        if let Some((line, gap)) = gaps.max_by_key(|(_, gap)| gap.length()) {
            let count = sum(|line| line.gaps.len() as u64);
            writeln!(f, "output gaps of 200 ms or more: {count}; longest: {} {gap}", line.line)?;
        }
        if let Some(end) = self.lines.iter().flat_map(|line| line.logs_end.values()).max() {
            writeln!(f, "the logs end at {end}, and nothing later is judged")?;
        }
        for line in &self.lines {
            for end in &line.early_ends {
                writeln!(f, "not judged: {}: {end}", line.line)?;
            }
        }
        if self.torn_files > 0 {
            writeln!(f, "files that end in half a record: {}", self.torn_files)?;
        }
        Ok(())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.status() {
            Status::Held => write!(f, "held ({} checks)", self.checked)?,
            Status::Broken => write!(f, "BROKEN ({} of {} checks)", self.broken, self.checked)?,
            Status::NotExercised => write!(f, "not exercised")?,
        }
        if self.excused > 0 {
            write!(f, ", {} failed outside its conditions", self.excused)?;
        }
        self.evidence.iter().try_for_each(|evidence| write!(f, "\n    {evidence}"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_output(f)?;
        for (promise, verdict) in &self.verdicts {
            writeln!(f, "{:<8}{:<36}{verdict}", format!("{promise:?}"), promise.summary())?;
        }
        self.flaws.iter().try_for_each(|flaw| writeln!(f, "FLAW    {flaw}"))?;
        write!(f, "audit: {}", if self.is_clean() { "clean" } else { "FAILED" })
    }
}

impl Serialize for Verdict {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Verdict", 5)?;
        fields.serialize_field("status", &self.status())?;
        fields.serialize_field("checked", &self.checked)?;
        fields.serialize_field("excused", &self.excused)?;
        fields.serialize_field("broken", &self.broken)?;
        fields.serialize_field("evidence", &self.evidence)?;
        fields.end()
    }
}

impl Serialize for Report {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Report", 5)?;
        fields.serialize_field("clean", &self.is_clean())?;
        fields.serialize_field("verdicts", &self.verdicts)?;
        fields.serialize_field("flaws", &self.flaws)?;
        fields.serialize_field("torn_files", &self.torn_files)?;
        fields.serialize_field("lines", &self.lines)?;
        fields.end()
    }
}
