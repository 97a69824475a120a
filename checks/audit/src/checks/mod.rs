//! The checks, and the count of what they find.

mod actions;
mod continuity;
mod devices;
mod epochs;
mod leases;
mod new_versions;
mod reads;
mod resumption;
mod survivors;
mod write_index;
mod writes;

use std::collections::BTreeMap;

use crate::conditions::Conditions;
use crate::output::Output;
use crate::report::MAX_EVIDENCE;
use crate::{Promise, Records, Time, Verdict};

pub(crate) fn all(records: &Records, output: &Output<'_>, verdicts: &mut Verdicts<'_>) {
    epochs::check(records, verdicts);
    if let Some(run) = &records.run {
        leases::check(records, run, output, verdicts);
        resumption::check(records, run, output, verdicts);
    }
    let index = write_index::WriteIndex::of(records);
    writes::check(records, &index, verdicts);
    reads::check(records, &index, verdicts);
    continuity::check(records, &index, verdicts);
    survivors::check(records, &index, verdicts);
    actions::check(records, verdicts);
    devices::check(records, verdicts);
}

pub(crate) struct Verdicts<'a> {
    line: &'a str,
    conditions: &'a Conditions<'a>,
    by_promise: [Verdict; Promise::ALL.len()],
}

impl<'a> Verdicts<'a> {
    pub fn new(line: &'a str, conditions: &'a Conditions<'a>) -> Self {
        Self { line, conditions, by_promise: Default::default() }
    }

    pub fn into_map(self) -> BTreeMap<Promise, Verdict> {
        Promise::ALL.into_iter().zip(self.by_promise).collect()
    }

    /// Notes that a promise was put to the test at time `t`, and whether it was kept.
    fn test(&mut self, promise: Promise, t: Time, kept: bool, evidence: impl FnOnce() -> String) {
        if kept { self.pass(promise) } else { self.fail(promise, t, evidence) }
    }

    fn pass(&mut self, promise: Promise) {
        self.by_promise[promise as usize].checked += 1;
    }

    fn fail(&mut self, promise: Promise, t: Time, evidence: impl FnOnce() -> String) {
        if self.conditions.excuse(promise, t) {
            return self.excuse(promise);
        }
        self.accuse(promise, t, evidence);
    }

    /// For a part of a promise that no fault excuses.
    fn insist(&mut self, promise: Promise, t: Time, kept: bool, evidence: impl FnOnce() -> String) {
        if kept { self.pass(promise) } else { self.accuse(promise, t, evidence) }
    }

    fn accuse(&mut self, promise: Promise, t: Time, evidence: impl FnOnce() -> String) {
        let verdict = &mut self.by_promise[promise as usize];
        verdict.checked += 1;
        verdict.broken += 1;
        if verdict.evidence.len() < MAX_EVIDENCE {
            verdict.evidence.push(format!("{} {t}: {}", self.line, evidence()));
        }
    }

    /// A change of unit that is on record is no failure. One that is only supposed is an excuse.
    fn allow_a_new_unit(&mut self, promise: Promise) {
        if !self.conditions.are_all_recorded() {
            self.excuse(promise);
        }
    }

    fn excuse(&mut self, promise: Promise) {
        self.by_promise[promise as usize].excused += 1;
    }
}
