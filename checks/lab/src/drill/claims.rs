//! What a scenario expects of a line's output, judged afterwards from the gateways' and the racks' logs.

use std::fmt;
use std::time::Duration;

use baton_audit::{LogEvent, LogRecord, Name, Records, Time};

use super::Check;

/// A gateway whose last command is older than this is not being driven.
const DRIVEN_WITHIN: Duration = Duration::from_secs(2);

/// Something that must be so at some gateways, in some span of time. Either of a pair stands for both.
#[derive(Clone, Debug)]
pub struct Claim {
    pub gateways: Vec<String>,
    pub from: Time,
    pub until: Time,
    pub that: That,
}

#[derive(Clone, Debug)]
pub enum That {
    NoGapOver(Duration),
    EndsDrivenBy(Vec<String>),
    NothingFrom(Vec<String>),
    SomethingRejected,
}

impl Claim {
    pub fn check(&self, records: &Records) -> Check {
        let (held, found) = self.judge(records);
        let expected = format!("{} at {}", self.that, self.gateways.join(" "));
        Check { line: records.line.to_string(), t: self.until, expected, found, held }
    }

    /// Whether the records bear it out, and what they show.
    fn judge(&self, records: &Records) -> (bool, String) {
        let names: Vec<Name> = self.gateways.iter().map(Name::from).collect();
        let logs = records.sections_of(&names).map(|section| section.merged_log());
        let mut logs: Vec<_> = logs.collect();
        for log in logs.iter_mut() {
            log.retain(|(_, record)| record.t <= self.until);
        }
        let mut within = logs.iter().flatten().copied().filter(|(_, record)| record.t >= self.from);
        match &self.that {
            That::NoGapOver(limit) => {
                let gaps = records.sections_of(&names).flat_map(|section| {
                    let places = section.cycles().into_iter();
                    places.map(move |cycles| (self.longest_gap(&cycles.times), section.name()))
                });
                gaps.max().map_or((false, "no gateways".into()), |(gap, gateway)| {
                    (gap <= *limit, format!("{} ms at {gateway}", gap.as_millis()))
                })
            }
            That::EndsDrivenBy(copies) => {
                let drivers: Vec<_> = logs.iter().map(|log| self.last_driver(log)).collect();
                let expected = |driver: &&str| copies.iter().any(|copy| copy == driver);
                (drivers.iter().all(expected), drivers.join(", "))
            }
            That::NothingFrom(copies) => {
                let is_theirs =
                    |record| sender(record).is_some_and(|s| copies.iter().any(|c| c == s));
                within.find(|(_, record)| is_theirs(record)).map_or(
                    (self.from < self.until, format!("none in {:.1?}", self.until - self.from)),
                    |(gateway, record)| (false, format!("{gateway} accepted one at {}", record.t)),
                )
            }
            That::SomethingRejected => within
                .find(|(_, record)| matches!(record.event, LogEvent::Rejected { .. }))
                .map_or((false, "none was".into()), |(at, r)| {
                    (true, format!("by {at} at {}", r.t))
                }),
        }
    }

    /// From the last cycle before the span, to its end.
    fn longest_gap(&self, cycles: &[Time]) -> Duration {
        let (mut later, mut longest) = (self.until, Duration::ZERO);
        for &cycle in cycles.iter().rev().skip_while(|&&cycle| cycle > self.until) {
            longest = longest.max(later - cycle);
            later = cycle;
            if cycle <= self.from {
                return longest;
            }
        }
        longest.max(later - self.from)
    }

    fn last_driver<'a>(&self, log: &[(&Name, &'a LogRecord)]) -> &'a str {
        let recent = |cycle: &&LogRecord| cycle.t >= self.from.max(self.until - DRIVEN_WITHIN);
        let mut records = log.iter().map(|&(_, record)| record);
        let last = records.rfind(|record| matches!(record.event, LogEvent::Cycle { .. }));
        last.filter(recent).and_then(sender).unwrap_or("nobody")
    }
}

fn sender(record: &LogRecord) -> Option<&str> {
    match &record.event {
        LogEvent::Cycle { holder, .. }
        | LogEvent::Hold { holder, .. }
        | LogEvent::Action { holder, .. } => Some(holder),
        _ => None,
    }
}

impl fmt::Display for That {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoGapOver(limit) => write!(f, "no gap over {limit:?}"),
            Self::EndsDrivenBy(copies) => write!(f, "driven by {}", copies.join(" or ")),
            Self::NothingFrom(copies) => write!(f, "no command from {}", copies.join(" or ")),
            Self::SomethingRejected => write!(f, "a command is rejected"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges a claim about the span from 1 s to 5 s, given who sent a cycle at which millisecond.
    fn holds(that: That, cycles: &[(&str, u64)]) -> bool {
        let at = |ms| Time::from(Duration::from_millis(ms));
        let mut records = Records::new("line");
        for &(holder, ms) in cycles {
            let (holder, values) = (holder.into(), vec![]);
            let event = LogEvent::Cycle { epoch: 1, holder, cycle: ms, input_age_ms: 0.0, values };
            records.push_log("g1", LogRecord { t: at(ms), event });
        }
        Claim { gateways: vec!["g1".into()], from: at(1000), until: at(5000), that }
            .judge(&records)
            .0
    }

    #[test]
    fn a_gap_counts_from_the_last_cycle_before_the_fault_and_up_to_the_end() {
        let short = || That::NoGapOver(Duration::from_secs(2));
        assert!(holds(short(), &[("a", 900), ("b", 2900), ("b", 4000)]));
        assert!(!holds(short(), &[("a", 900), ("b", 2950), ("b", 4000)]));
        assert!(!holds(short(), &[("a", 900), ("b", 2900), ("b", 5100)]));
        assert!(!holds(short(), &[]));
    }

    #[test]
    fn a_gateway_is_driven_by_whoever_sent_its_last_cycle_if_that_is_recent() {
        let by_b = || That::EndsDrivenBy(vec!["b".into()]);
        assert!(holds(by_b(), &[("a", 900), ("b", 4900)]));
        assert!(!holds(by_b(), &[("b", 4000), ("a", 4900)]));
        assert!(!holds(by_b(), &[("b", 2000)]));
    }

    #[test]
    fn one_late_command_breaks_a_silence_and_a_rejection_must_be_on_record() {
        let silent = || That::NothingFrom(vec!["a".into()]);
        assert!(holds(silent(), &[("a", 900), ("b", 2000)]));
        assert!(!holds(silent(), &[("b", 2000), ("a", 4000)]));
        assert!(!holds(That::SomethingRejected, &[("b", 2000)]));
    }
}
