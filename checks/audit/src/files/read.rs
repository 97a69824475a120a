//! Reads one line's files into memory, on the audit's clock.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::time::UNIX_EPOCH;

use flate2::read::MultiGzDecoder;
use serde::Deserialize;

use super::find::{Clock, Source, is_compressed};
use super::{Options, whole};
use crate::{
    Call, DeviceEvent, DeviceRecord, LogEvent, LogRecord, Name, Record, Records, Report, Time,
};

/// In 2001. A monotonic clock gets here after 31 years without a reboot.
const EARLIEST_WALL_TIME: Time = Time(1_000_000_000_000_000_000);

/// The records of a line, and a report of what was wrong with its files.
pub(super) fn line(name: &Name, sources: &[Source], options: &Options) -> (Records, Report) {
    let mut records = Records::new(name.clone());
    records.faults = options.faults.get(name).cloned().unwrap_or_default();
    let mut report = Report::default();
    let mut last_files = BTreeMap::new();
    for source in sources {
        let (mut gateway, mut file) = (source.keeper.clone(), Extent::default());
        let take = |text: &[u8]| match &mut gateway {
            Some(device) if source.is_of_a_device => {
                take_device_log(text, device, source.clock, options, &mut records)
            }
            Some(gateway) => {
                file.note(text);
                take_log(text, gateway, source.clock, options, &mut records)
            }
            None => take_history(text, source.clock, options, &mut records),
        };
        let torn_before = report.torn_files;
        if let Err(error) = each_record(source, &mut report, take) {
            report.flaws.push(format!("{}: {error}", source.path.display()));
        }
        if let Some(log) = gateway.and_then(|gateway| records.logs.get_mut(&gateway)) {
            log.has_its_newest_file = source.path.parent().and_then(whole::reached).is_some();
        }
        file.is_torn = report.torn_files > torn_before;
        let log = (source.path.parent(), &source.keeper);
        if last_files.get(&log).is_some_and(|last| file.misses_the_end_of(last, source)) {
            let path = source.path.display();
            report.flaws.push(format!("{path}: records are missing just before this file"));
        }
        last_files.insert(log, file);
    }
    (records, report)
}

/// What one file of a log says of itself and of the one before it, and how it ends.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Extent {
    boot: Option<serde_json::Value>,
    /// How many records the file before it has, if that is of the same life.
    follows: Option<u64>,
    /// How long the file before it was when this life began.
    follows_bytes: Option<u64>,
    #[serde(skip)]
    bytes: u64,
    #[serde(skip)]
    records: u64,
    #[serde(skip)]
    is_torn: bool,
}

impl Extent {
    fn note(&mut self, record: &[u8]) {
        if self.records == 0 {
            *self = serde_json::from_slice(record).unwrap_or_default();
        }
        self.records += 1;
        self.bytes += record.len() as u64;
    }

    /// Only the end of a life tears a file, or leaves one empty.
    fn misses_the_end_of(&self, last: &Self, source: &Source) -> bool {
        let is_same_life = self.boot.is_some() && self.boot == last.boot;
        is_same_life && (last.is_torn || source.empty_file_before.is_some())
            || self.follows.is_some_and(|records| !is_same_life || records != last.records)
            || self
                .follows_bytes
                .is_some_and(|bytes| bytes > source.empty_file_before.unwrap_or(last.bytes))
    }
}

/// Reads on after a bad record, since what follows it may prove a breach.
fn each_record(
    source: &Source,
    report: &mut Report,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut lines = Lines::open(&source.path, source.length)?;
    let mut outcome = Ok(());
    while let Some(line) = lines.next()? {
        match take(line.text) {
            Err(_) if line.is_unfinished => report.torn_files += 1,
            Err(error) if outcome.is_ok() => {
                outcome = Err(io::Error::other(format!("record {}: {error}", line.number)));
            }
            _ => {}
        }
    }
    outcome
}

/// What a gateway's `start` says of its pair.
#[derive(Deserialize)]
struct Pairing {
    partner_of: Option<Name>,
}

fn take_log(
    text: &[u8],
    present_gateway: &mut Name,
    clock: Clock,
    options: &Options,
    records: &mut Records,
) -> io::Result<()> {
    let mut record: LogRecord = serde_json::from_slice(text)?;
    record.t = clock.correct(if options.wall_clock { wall_time(text)? } else { record.t });
    if let LogEvent::Start { line, gateway, .. } = &record.event {
        if *line != records.line {
            return Err(io::Error::other("one file holds the logs of two lines"));
        }
        present_gateway.clone_from(gateway);
        let Pairing { partner_of } = serde_json::from_slice(text)?;
        records.partners.extend(partner_of.map(|first| (gateway.clone(), first)));
    }
    let log = records.logs.entry(present_gateway.clone()).or_default();
    log.clock_error = log.clock_error.max(clock.error());
    log.records.push(record);
    Ok(())
}

fn take_device_log(
    text: &[u8],
    device: &Name,
    clock: Clock,
    options: &Options,
    records: &mut Records,
) -> io::Result<()> {
    let mut record: DeviceRecord = serde_json::from_slice(text)?;
    record.t = clock.correct(if options.wall_clock { wall_time(text)? } else { record.t });
    if let DeviceEvent::Start(wiring) = &record.event {
        if (&wiring.line, &wiring.device) != (&records.line, device) {
            return Err(io::Error::other("one file holds the logs of two devices"));
        }
        if let [first, second] = &wiring.gateways[..] {
            records.partners.insert(second.clone(), first.clone());
        }
    }
    let log = records.devices.entry(device.clone()).or_default();
    log.clock_error = log.clock_error.max(clock.error());
    log.records.push(record);
    Ok(())
}

pub(super) fn wall_time(text: &[u8]) -> io::Result<Time> {
    #[derive(Deserialize)]
    struct Dated<'a> {
        wall: &'a str,
    }
    let dated: Dated<'_> = serde_json::from_slice(text)?;
    let time = humantime::parse_rfc3339(dated.wall).map_err(io::Error::other)?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().into())
}

/// Widens every span by the clock's error, so that the checks need not think of it.
fn take_history(
    text: &[u8],
    clock: Clock,
    options: &Options,
    records: &mut Records,
) -> io::Result<()> {
    let early = |t: Time| clock.correct(t) - clock.error();
    let late = |t: Time| clock.correct(t) + clock.error();
    let widen = |call: &mut Call| (call.begun, call.ended) = (early(call.begun), late(call.ended));
    let mut record = serde_json::from_slice(text)?;
    match &mut record {
        Record::Line(line) if *line == records.line => {}
        Record::Line(_) => return Err(io::Error::other("one file tells of two lines")),
        Record::Run(run) => (run.from, run.until) = (late(run.from), early(run.until)),
        Record::Fault(fault) => {
            (fault.from, fault.until) = (early(fault.from), late(fault.until));
            fault.slack_ms += (clock.error() * 2).as_nanos().div_ceil(1_000_000) as u64;
        }
        Record::Write(write) => widen(&mut write.call),
        Record::Read(read) => widen(&mut read.call),
        Record::Action(action) => widen(&mut action.call),
        Record::Status(call, _) => widen(call),
    }
    if options.wall_clock && beginning_of(&record).is_some_and(|t| t < EARLIEST_WALL_TIME) {
        return Err(io::Error::other(
            "its times are not on the wall clock; name only the logs, or leave out --wall-clock",
        ));
    }
    records.push(record);
    Ok(())
}

fn beginning_of(record: &Record) -> Option<Time> {
    Some(match record {
        Record::Line(_) => return None,
        Record::Run(run) => run.from,
        Record::Fault(fault) => fault.from,
        Record::Write(write) => write.call.begun,
        Record::Read(read) => read.call.begun,
        Record::Action(action) => action.call.begun,
        Record::Status(call, _) => call.begun,
    })
}

/// The lines of a file that are not blank.
pub(super) struct Lines {
    reader: Box<dyn BufRead>,
    buffer: Vec<u8>,
    number: u64,
}

pub(super) struct Line<'a> {
    pub text: &'a [u8],
    pub number: u64,
    /// Whether the file ends without a newline after it.
    pub is_unfinished: bool,
}

impl Lines {
    pub fn open(path: &Path, length: u64) -> io::Result<Self> {
        let file = File::open(path)?.take(length);
        let reader: Box<dyn BufRead> = if is_compressed(path) {
            Box::new(BufReader::new(MultiGzDecoder::new(file)))
        } else {
            Box::new(BufReader::with_capacity(1 << 16, file))
        };
        Ok(Self { reader, buffer: Vec::new(), number: 0 })
    }

    pub fn next(&mut self) -> io::Result<Option<Line<'_>>> {
        loop {
            self.buffer.clear();
            self.number += 1;
            if self.reader.read_until(b'\n', &mut self.buffer)? == 0 {
                return Ok(None);
            }
            if !self.buffer.trim_ascii().is_empty() {
                let is_unfinished = !self.buffer.ends_with(b"\n");
                return Ok(Some(Line { text: &self.buffer, number: self.number, is_unfinished }));
            }
        }
    }
}
