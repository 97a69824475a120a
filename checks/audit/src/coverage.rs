//! The times that a line's logs do not cover, of which the audit can pass nothing.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::output::end_of_logs;
use crate::{GatewayLog, LogEvent, LogRecord, Name, Records, Time};

/// A gateway that is driven logs something within a lease, and a lease is shorter than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);

/// A log that ends well before the line's other records.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct EarlyEnd {
    /// Whose it is.
    pub gateway: Name,
    /// Its last record.
    pub at: Time,
    /// The end of the other logs.
    pub others_end: Time,
    /// Whether the records say why: its gateway was stopped by a fault, or had nothing to log.
    pub is_explained: bool,
}

impl fmt::Display for EarlyEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { gateway, at, .. }, early) = (self, self.others_end - self.at);
        write!(f, "{gateway}'s log ends at {at}, {:.1} s before the others", early.as_secs_f64())
    }
}

pub(crate) fn early_ends(records: &Records) -> Vec<EarlyEnd> {
    let of_log = |(gateway, log): (&Name, &GatewayLog)| {
        let (at, others_end) = (log.records.last()?.t, end_of_logs(records, log));
        let mut halts = records.faults.iter().filter(|fault| fault.what.halts(gateway));
        let is_halted = halts.any(|fault| fault.overlaps(at, at + LONGEST_SILENCE));
        // A later file may have been lost, unless its directory or a record of every fault says not.
        let is_idle = ends_undriven(log) && (log.has_its_newest_file || records.run.is_some());
        // A spare has nothing to log, and its rack would show if it wrote.
        let section = records.section_of(gateway);
        if is_idle && section.gateways.len() > 1 && section.devices().next().is_some() {
            return None;
        }
        let is_explained = is_halted || is_idle;
        let end = EarlyEnd { gateway: gateway.clone(), at, others_end, is_explained };
        (others_end - at > LONGEST_SILENCE).then_some(end)
    };
    records.logs.iter().filter_map(of_log).collect()
}

/// A gateway with no window open may have nothing to log for any time.
fn ends_undriven(log: &GatewayLog) -> bool {
    let decides = |record: &&LogRecord| {
        record.command().is_some() || matches!(record.event, LogEvent::WindowClosed { .. })
    };
    let last = log.lives().pop().and_then(|life| life.iter().rfind(decides));
    last.is_none_or(|record| record.command().is_none())
}
