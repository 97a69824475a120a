//! Whether the line may have lost records, which a `gap` must then say. It does no I/O.
//!
//! A disk that hangs cannot note that it does. So each copy notes, every few seconds, the time up to which its disk has
//! every record, and a start doubts all that came after. A copy that ran meanwhile ends the doubt, since it has those
//! records. If none did, they may be lost.
//!
//! `journal/decisions/no-record-is-lost-in-silence.md` has the reasons.

use std::time::{Duration, Instant};

use baton_api::{CLOCKS_AGREE_MS, Record, RecordKind};

use super::Remark;
use super::render::plain;
use crate::transport::records::Coverage;

/// For a copy that is not heard, and may have run all along.
const PATIENCE: Duration = Duration::from_secs(2);

/// The copies that this one hears, itself included.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Company {
    #[default]
    Few,
    Majority,
    All,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Wait,
    NoneLost,
    /// From this time on.
    MayBeLost(u64),
}

/// The inquiry of a copy that is not sure of its records.
#[derive(Default)]
pub struct Inquiry {
    /// Since when a majority has been no surer.
    unsure_since: Option<Instant>,
}

impl Inquiry {
    /// `all` is what each of the `company` says, once we have every record of theirs.
    pub fn judge(
        &mut self,
        now: Instant,
        now_ms: u64,
        company: Company,
        all: &[Coverage],
    ) -> Verdict {
        let unsure_since = self.unsure_since.take().unwrap_or(now);
        if all.contains(&Coverage::Whole) {
            return Verdict::NoneLost;
        }
        if company == Company::Few {
            return Verdict::Wait;
        }
        // Zero is the time of a disk that has never been part of a running line.
        let has_run = all.iter().any(|coverage| coverage.until_ms() > 0);
        if !has_run || all.iter().all(|coverage| matches!(coverage, Coverage::Closed(_))) {
            return Verdict::NoneLost;
        }
        if company < Company::All && now - unsure_since < PATIENCE {
            self.unsure_since = Some(unsure_since);
            return Verdict::Wait;
        }
        let times = all.iter().map(|coverage| coverage.until_ms());
        let latest = times.filter(|&until_ms| until_ms <= now_ms + CLOCKS_AGREE_MS).max();
        Verdict::MayBeLost(latest.filter(|&until_ms| until_ms > 0).unwrap_or(now_ms))
    }
}

/// Every copy makes the same.
pub fn gap_from(unix_ms: u64) -> Record {
    let text = "no copy is sure to have recorded everything from now until the line was back: \
                all were stopped without warning, or could not use their disks";
    plain("a doubt", unix_ms, unix_ms, Remark::new(RecordKind::Gap, "records", text))
}

#[cfg(test)]
mod tests {
    use super::Company::{All, Few, Majority};
    use super::*;
    use crate::transport::records::Coverage::{Closed, Cut, Whole};

    fn verdict(company: Company, all: &[Coverage]) -> Verdict {
        Inquiry::default().judge(Instant::now(), 50_000, company, all)
    }

    #[test]
    fn only_a_copy_that_ran_meanwhile_or_an_orderly_stop_ends_the_doubt() {
        assert_eq!(verdict(Few, &[Cut(7), Whole]), Verdict::NoneLost);
        assert_eq!(verdict(Majority, &[Closed(7), Closed(0)]), Verdict::NoneLost);
        assert_eq!(verdict(All, &[Cut(0), Closed(0), Cut(0)]), Verdict::NoneLost);
        assert_eq!(verdict(Few, &[Closed(7)]), Verdict::Wait);
        assert_eq!(verdict(All, &[Cut(7), Closed(9), Cut(8)]), Verdict::MayBeLost(9));
        assert_eq!(verdict(All, &[Cut(7), Cut(900_000), Cut(8)]), Verdict::MayBeLost(8));
    }

    #[test]
    fn a_bare_majority_waits_a_moment_for_a_copy_that_may_have_run() {
        let (mut inquiry, start) = (Inquiry::default(), Instant::now());
        let mut after = |wait| inquiry.judge(start + wait, 50_000, Majority, &[Cut(7), Cut(8)]);
        assert_eq!(
            [after(Duration::ZERO), after(PATIENCE)],
            [Verdict::Wait, Verdict::MayBeLost(8)]
        );
    }
}
