//! A run in pieces, in each of which the same copies made a majority.

use std::ops::{Deref, Range};

use crate::{Members, Name, Records, Run, Time};

/// While the nodes change, its copies are those of before and after, and its gateways those that stay.
pub(crate) struct Stretch {
    run: Run,
    /// The time that it covers, within the run or outside.
    pub span: Range<Time>,
    /// The line's copies, or each set of a change. The records do not say which of those counted.
    pub sets: Vec<Vec<Name>>,
}

impl Stretch {
    pub fn all_of(records: &Records) -> Vec<Self> {
        let Some(whole) = &records.run else { return Vec::new() };
        let mut changes: Vec<_> = records.members.iter().collect();
        changes.sort_by_key(|change| change.from);
        let (mut stretches, mut run, mut since) = (Vec::new(), whole.clone(), Time(0));
        for change in changes {
            let Members { from, until, copies, gateways, .. } = change.clone();
            stretches.push(Self::steady(Run { until: from, ..run.clone() }, since..from));
            stretches.push(Self::changing(&run, change));
            (run, since) = (Run { from: until, copies, gateways, ..whole.clone() }, until);
        }
        stretches.push(Self::steady(run, since..Time::NEVER));
        stretches
    }

    fn steady(run: Run, span: Range<Time>) -> Self {
        Self { sets: vec![run.copies.clone()], run, span }
    }

    fn changing(before: &Run, change: &Members) -> Self {
        let mut run =
            Run { from: change.from, until: change.until.min(before.until), ..before.clone() };
        run.copies.extend(change.copies.iter().filter(|it| !before.copies.contains(it)).cloned());
        run.gateways.retain(|gateway| change.gateways.contains(gateway));
        let without = |moved| change.copies.iter().filter(|&it| it != moved).cloned().collect();
        let mut sets = vec![before.copies.clone(), change.copies.clone()];
        sets.extend(change.moved.iter().map(without));
        Self { run, span: change.from..change.until, sets }
    }

    /// Whether these were a majority, however far a change had come.
    pub fn is_surely_majority(&self, copies: &[&Name]) -> bool {
        self.sets.iter().all(|set| are_most(copies, set))
    }

    /// Whether they may have been.
    pub fn may_be_majority(&self, copies: &[&Name]) -> bool {
        self.sets.iter().any(|set| are_most(copies, set))
    }
}

impl Deref for Stretch {
    type Target = Run;

    fn deref(&self) -> &Run {
        &self.run
    }
}

fn are_most(copies: &[&Name], set: &[Name]) -> bool {
    2 * set.iter().filter(|member| copies.contains(member)).count() > set.len()
}
