//! Audits records on disk, one line at a time, so that memory does not grow with the plant.

mod find;
mod read;
mod whole;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

pub use self::find::Clock;
use crate::{Fault, LineReport, Name, Promise, Records, Report, output};

/// Each worker holds one line's records in memory.
const MAX_WORKERS: usize = 8;

const EARLY_END: &str = "collect all the logs again at one time, or add --allow-early-ends if that \
                         gateway was not running";

/// How to read the records.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Take gateways' times from `wall` and not from `t`: for logs from different hosts.
    pub wall_clock: bool,
    /// How far any source's times may be from true time, unless a `clock.json` says otherwise
    /// of its monotonic clock.
    pub clock_error: Duration,
    /// Fail any longer gap, whatever its cause.
    pub max_gap: Option<Duration>,
    /// Pass a log that ends before the others although no record says why.
    pub allow_early_ends: bool,
    /// Each line's faults that are in no history, on the audit's clock.
    pub faults: BTreeMap<Name, Vec<Fault>>,
}

/// Why there is no verdict at all.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// A path cannot be read.
    #[error("cannot read {path}: {reason}")]
    Unreadable {
        /// The path.
        path: PathBuf,
        /// Why not.
        reason: io::Error,
    },
    /// The paths hold no records.
    #[error(
        "found no records: name a plant's directory, a gateway's log directory, or .jsonl files"
    )]
    NothingFound,
}

impl FileError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |reason| Self::Unreadable { path: path.to_owned(), reason }
    }
}

/// Audits every `.jsonl` and `.jsonl.gz` file in or under these paths.
pub fn audit_paths(paths: &[impl AsRef<Path>], options: &Options) -> Result<Report, FileError> {
    Ok(audit_paths_with(paths, options, |_, _| ())?.0)
}

/// Audits as [`audit_paths`] does, and lets the caller measure each line while it is in memory.
/// The measurements are in the order of the report's lines.
pub fn audit_paths_with<T: Send>(
    paths: &[impl AsRef<Path>],
    options: &Options,
    measure: impl Fn(&Records, &LineReport) -> T + Sync,
) -> Result<(Report, Vec<T>), FileError> {
    let found = find::sources(paths, options)?;
    let workers = thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKERS);
    let queue = Mutex::new(found.lines.iter());
    let next = || queue.lock().expect("no worker panics").next();
    let work = || -> Vec<_> {
        let audit = |(line, sources): (_, &Vec<_>)| {
            let (records, mut report) = read::line(line, sources, options);
            report.merge(records.judge());
            let too_long = options.max_gap.and_then(|limit| output::gap_over(&records, limit));
            report.flaws.extend(too_long.map(|flaw| format!("{line}: {flaw}")));
            if !options.allow_early_ends {
                let unexplained = report.lines[0].early_ends.iter().filter(|end| !end.is_explained);
                report.flaws.extend(unexplained.map(|end| format!("{line}: {end}; {EARLY_END}")));
            }
            let measurement = measure(&records, &report.lines[0]);
            (line, report, measurement)
        };
        std::iter::from_fn(next).map(audit).collect()
    };
    let mut audited: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..workers).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no worker panics")).collect()
    });
    audited.sort_by_key(|(line, ..)| *line);

    let always = Promise::ALL.into_iter().filter(|&promise| promise != Promise::Writers);
    let verdicts = always.map(|promise| (promise, Default::default())).collect();
    let mut total = Report { verdicts, flaws: found.flaws, ..Report::default() };
    let mut measurements = Vec::new();
    for (_, report, measurement) in audited {
        total.merge(report);
        measurements.push(measurement);
    }
    Ok((total, measurements))
}
