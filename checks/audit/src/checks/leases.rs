//! G3: no output without a lease.
//!
//! The audit sees no certificate. But a lease that is good at time `t` was asked for and signed
//! within one lease before `t`. So if faults kept the holder from a round trip with a majority for
//! all of that span, its command had no lease.

use std::time::Duration;

use super::Verdicts;
use crate::conditions::majority;
use crate::output::Output;
use crate::records::Command;
use crate::spans::Spans;
use crate::{Fault, FaultKind, Name, Promise, Records, Run, Time};

pub(super) fn check(
    records: &Records,
    run: &Run,
    output: &Output<'_>,
    verdicts: &mut Verdicts<'_>,
) {
    for copy in &run.copies {
        let isolation = Isolation::of(copy, run, &records.faults);
        let tokens = tokens_of(copy, verdicts);
        for (gateway, log) in &records.logs {
            let error = log.clock_error;
            for Command { t, epoch, .. } in log.commands().filter(|c| c.holder == copy) {
                if isolation.is_leaseless(t - error, t + error)
                    && !tokens.overlaps(t - error, t + error)
                {
                    verdicts.fail(Promise::G3, t, || {
                        format!(
                            "{gateway} accepted epoch {epoch} from {copy}, \
                             which had had no majority for a lease and had no token"
                        )
                    });
                }
            }
        }
        // The promise was put to the test whenever a living holder outstayed its lease.
        for t in isolation.onsets().filter(|t| (run.from..run.until).contains(t)) {
            let was_holder = output.holder_at(t - run.lease()) == Some(copy);
            if was_holder && !verdicts.conditions.was_down(copy, t - run.lease(), t) {
                verdicts.pass(Promise::G3);
            }
        }
    }
}

fn tokens_of(copy: &Name, verdicts: &Verdicts<'_>) -> Spans {
    let names_copy =
        |f: &&Fault| matches!(&f.what, FaultKind::Token { survivor, .. } if survivor == copy);
    let tokens = verdicts.conditions.faults.iter().filter(names_copy);
    tokens.map(|token| (token.from, verdicts.conditions.end_of_token(token))).collect()
}

/// For one copy, the times at which each voter had been out of its reach for a whole lease.
struct Isolation<'a> {
    voters: Vec<Spans>,
    run: &'a Run,
}

impl<'a> Isolation<'a> {
    fn of(copy: &Name, run: &'a Run, faults: &[Fault]) -> Self {
        let blocked = |sender: &Name, receiver: &Name| -> Spans {
            // What reaches a stalled node waits in its socket, and may be acted on when it wakes.
            let waits = |f: &Fault| matches!(&f.what, FaultKind::Stalled(node) if node == receiver && node != sender);
            let blocks = |fault: &&Fault| fault.what.blocks(sender, receiver) && !waits(fault);
            faults.iter().filter(blocks).map(Fault::surely).collect()
        };
        let out_of_reach = |voter: &Name| {
            let (there, back) = (blocked(copy, voter), blocked(voter, copy));
            there.lasting(run.lease()).chain(back.lasting(run.lease())).collect()
        };
        Self { voters: run.copies.iter().map(out_of_reach).collect(), run }
    }

    /// Whether the copy can have had no lease, at both ends of an uncertain time.
    fn is_leaseless(&self, earliest: Time, latest: Time) -> bool {
        let in_reach = self
            .run
            .copies
            .iter()
            .zip(&self.voters)
            .filter(|(_, lost)| !(lost.contains(earliest) && lost.contains(latest)));
        let mut sets = self.run.voters_in(earliest - self.run.lease(), latest);
        sets.all(|set| in_reach.clone().filter(|it| set.contains(it.0)).count() < majority(set))
    }

    /// The times at which it became leaseless.
    fn onsets(&self) -> impl Iterator<Item = Time> {
        let mut starts: Vec<_> = self.voters.iter().flat_map(Spans::starts).collect();
        starts.sort_unstable();
        starts.dedup();
        starts.into_iter().filter(|&t| {
            self.is_leaseless(t, t) && !self.is_leaseless(t - Duration::from_nanos(1), t)
        })
    }
}
