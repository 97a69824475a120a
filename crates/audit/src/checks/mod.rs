//! The checks, and the court that counts what they find.

mod actions;
mod epochs;
mod leases;
mod ledger;
mod reads;
mod resumption;
mod writes;

use std::collections::BTreeMap;

use crate::conditions::Conditions;
use crate::output::Output;
use crate::report::MAX_EVIDENCE;
use crate::{Promise, Records, Time, Verdict};

pub(crate) fn all(records: &Records, output: &Output<'_>, court: &mut Court<'_>) {
    epochs::check(records, court);
    if let Some(run) = &records.run {
        leases::check(records, run, output, court);
        resumption::check(records, run, output, court);
    }
    let ledger = ledger::Ledger::of(records);
    writes::check(records, &ledger, court);
    reads::check(records, &ledger, court);
    actions::check(records, court);
}

pub(crate) struct Court<'a> {
    line: &'a str,
    conditions: &'a Conditions<'a>,
    verdicts: [Verdict; Promise::ALL.len()],
}

impl<'a> Court<'a> {
    pub fn new(line: &'a str, conditions: &'a Conditions<'a>) -> Self {
        Self { line, conditions, verdicts: Default::default() }
    }

    pub fn into_verdicts(self) -> BTreeMap<Promise, Verdict> {
        Promise::ALL.into_iter().zip(self.verdicts).collect()
    }

    /// Notes that a promise was put to the test at time `t`, and whether it was kept.
    fn test(&mut self, promise: Promise, t: Time, kept: bool, evidence: impl FnOnce() -> String) {
        if kept { self.pass(promise) } else { self.fail(promise, t, evidence) }
    }

    fn pass(&mut self, promise: Promise) {
        self.verdicts[promise as usize].checked += 1;
    }

    fn fail(&mut self, promise: Promise, t: Time, evidence: impl FnOnce() -> String) {
        if self.conditions.excuse(promise, t) {
            return self.excuse(promise);
        }
        let verdict = &mut self.verdicts[promise as usize];
        verdict.checked += 1;
        verdict.broken += 1;
        if verdict.evidence.len() < MAX_EVIDENCE {
            verdict.evidence.push(format!("{} {t}: {}", self.line, evidence()));
        }
    }

    fn excuse(&mut self, promise: Promise) {
        self.verdicts[promise as usize].excused += 1;
    }
}
