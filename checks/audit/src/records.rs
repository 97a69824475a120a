//! All that is on record for one line.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::checks::{self, Verdicts};
use crate::conditions::Conditions;
use crate::output::{self, AFTERMATH, Output};
use crate::{
    Action, Call, DeviceLog, Fault, Gap, LogEvent, LogRecord, Name, Promise, Read, Record, Report,
    Run, State, Time, Write,
};

/// The records of one line. They may be added in any order, except within one gateway's log.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// The line.
    pub line: Name,
    /// Each gateway's log.
    pub logs: BTreeMap<Name, GatewayLog>,
    /// For the second gateway of each pair, the one whose devices it shares.
    pub partners: BTreeMap<Name, Name>,
    /// The log of each device that keeps one.
    pub devices: BTreeMap<Name, DeviceLog>,
    /// The span in which all faults are known.
    pub run: Option<Run>,
    /// What was done to the line.
    pub faults: Vec<Fault>,
    /// Attempts to write.
    pub writes: Vec<Write>,
    /// Answered reads.
    pub reads: Vec<Read>,
    /// Attempts at actions.
    pub actions: Vec<Action>,
    /// What copies said of themselves, besides in reads.
    pub statuses: Vec<(Call, State)>,
}

/// One gateway's log, across its restarts.
#[derive(Clone, Debug, Default)]
pub struct GatewayLog {
    /// Its records, in the order in which they were written.
    pub records: Vec<LogRecord>,
    /// How far its times may be from true time.
    pub clock_error: Duration,
    /// Whether its directory says which file is the newest, so that a lost one would be missed.
    pub has_its_newest_file: bool,
}

/// An accepted cycle, hold or action.
#[derive(Clone, Copy)]
pub(crate) struct Command<'a> {
    pub t: Time,
    pub epoch: u64,
    pub holder: &'a Name,
}

impl Records {
    /// No records yet.
    pub fn new(line: impl Into<Name>) -> Self {
        Self { line: line.into(), ..Self::default() }
    }

    /// Appends to a gateway's log.
    pub fn push_log(&mut self, gateway: &str, record: LogRecord) {
        self.logs.entry(gateway.into()).or_default().records.push(record);
    }

    /// Adds a record of a client or of a fault.
    pub fn push(&mut self, record: Record) {
        match record {
            Record::Line(line) => self.line = line,
            Record::Run(run) => self.run = Some(run),
            Record::Fault(fault) => self.faults.push(fault),
            Record::Write(write) => self.writes.push(write),
            Record::Read(read) => self.reads.push(read),
            Record::Action(action) => self.actions.push(action),
            Record::Status(call, state) => self.statuses.push((call, state)),
        }
    }

    /// Checks every promise.
    pub fn judge(&self) -> Report {
        let conditions = Conditions::of(self);
        let output = Output::of(self);
        let mut verdicts = Verdicts::new(&self.line, &conditions);
        checks::all(self, &output, &mut verdicts);
        let mut verdicts = verdicts.into_map();
        verdicts.retain(|&promise, _| promise != Promise::Writers || !self.devices.is_empty());
        Report {
            verdicts,
            lines: vec![output.report(&conditions)],
            flaws: self.flaws(),
            torn_files: 0,
        }
    }

    /// The output gap of faults between two times: the longest time between accepted cycles, from
    /// the last one before `first` until 5 s after `last`, or until output is back.
    pub fn output_gap(&self, first: Time, last: Time) -> Option<Gap> {
        self.longest_gap(first, last + AFTERMATH)
    }

    /// The longest time between accepted cycles that overlaps a span. Gateways that were
    /// themselves down or stalled in it are left out, unless they have a partner that was not.
    pub fn longest_gap(&self, from: Time, until: Time) -> Option<Gap> {
        self.longest_gap_without(&[], from, until)
    }

    /// The same, with these gateways left out as well.
    pub fn longest_gap_without(&self, gateways: &[Name], from: Time, until: Time) -> Option<Gap> {
        output::longest_gap(self, gateways, from, until)
    }

    /// Reasons why these records cannot support a clean verdict.
    fn flaws(&self) -> Vec<String> {
        let line = &self.line;
        let mut flaws = Vec::new();
        let mut events = self.logs.values().flat_map(|log| &log.records).map(|r| &r.event);
        let driven = events.any(|e| matches!(e, LogEvent::Cycle { .. } | LogEvent::Action { .. }));
        let served = !self.reads.is_empty() || self.writes.iter().any(Write::is_saved);
        if !driven && (!served || !self.logs.is_empty() || self.run.is_some()) {
            flaws.push(format!("{line}: nothing happened: no gateway accepted a computed command"));
        }
        for section in self.sections() {
            let was_driven = section.logs().any(|(_, log)| log.cycle_times().nth(1).is_some());
            if was_driven && section.cycles().iter().any(|cycles| cycles.times.is_empty()) {
                flaws.push(format!("{line}: no command of {} reached its device", section.name()));
            }
        }
        for (gateway, log) in &self.logs {
            if let Some(pair) = log.records.windows(2).find(|pair| pair[1].t < pair[0].t) {
                let (before, after) = (pair[0].t, pair[1].t);
                flaws.push(format!(
                    "{line}: {gateway}'s log goes back from {before} to {after}; \
                     if its host was rebooted, audit by the wall clock"
                ));
            }
        }
        flaws
    }
}

impl GatewayLog {
    /// When each cycle was accepted.
    pub fn cycle_times(&self) -> impl Iterator<Item = Time> {
        self.records.iter().filter(|record| record.is_cycle()).map(|record| record.t)
    }

    pub(crate) fn commands(&self) -> impl Iterator<Item = Command<'_>> {
        self.records.iter().filter_map(LogRecord::command)
    }

    /// The log in pieces, one for each life of the process.
    pub(crate) fn lives(&self) -> Vec<&[LogRecord]> {
        let (mut lives, mut first, mut present_boot) = (Vec::new(), 0, None);
        for (index, record) in self.records.iter().enumerate() {
            if let LogEvent::Start { boot, .. } = &record.event
                && present_boot.replace(boot) != Some(boot)
            {
                lives.push(&self.records[first..index]);
                first = index;
            }
        }
        lives.push(&self.records[first..]);
        lives.retain(|life| !life.is_empty());
        lives
    }
}

impl LogRecord {
    pub(crate) fn is_cycle(&self) -> bool {
        matches!(self.event, LogEvent::Cycle { .. })
    }

    pub(crate) fn command(&self) -> Option<Command<'_>> {
        match &self.event {
            LogEvent::Cycle { epoch, holder, .. }
            | LogEvent::Hold { epoch, holder, .. }
            | LogEvent::Action { epoch, holder, .. } => {
                Some(Command { t: self.t, epoch: *epoch, holder })
            }
            _ => None,
        }
    }
}

impl Write {
    /// Whether the client was told that it is saved.
    pub fn is_saved(&self) -> bool {
        self.answer == crate::WriteAnswer::Saved
    }
}
