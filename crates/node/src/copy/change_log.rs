//! What this copy was asked to change: one JSON object a line, in `changes.log`. It has what the line's
//! [records](super::records) cannot: requests that were refused or never answered, and every write of a program.
//!
//! No change waits for it. A handover away from a stalled disk must not need that disk, and a write
//! should not pay for a second sync. The price is that a crash can lose the last second of records.

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use baton_api::{ActionRequest, ActionState, ForceRequest};
use baton_os::{clock, threads};
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;

use super::line_files::LineFiles;
use crate::access::{Caller, Role};

/// A lone change is synced at once. Those that follow it share one sync in this time.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// A disk that takes longer over one write and its sync is said to hang.
const HUNG_AFTER: Duration = Duration::from_secs(5);
/// While the disk is stalled, records beyond this many bytes are lost, and counted.
const MAX_WAITING: usize = 16 << 20;
const FILES: LineFiles = LineFiles { name: "changes.log", bytes: 32 << 20, older: 15 };

const CLOSING_TRIES: usize = 30;
const CLOSING_PAUSE: Duration = Duration::from_millis(10);

/// What a client asked for.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Change<'a> {
    Write {
        points: &'a baton_api::NamedValues,
    },
    Action {
        id: &'a str,
        #[serde(flatten)]
        request: &'a ActionRequest,
    },
    Switch {
        to: &'a str,
    },
    Drain(&'a baton_api::DrainRequest),
    Handover {
        to: &'a str,
    },
    Apply {
        revision: u64,
    },
    ArbiterToken {
        epoch: u64,
    },
    Force(&'a ForceRequest),
    Formula(&'a baton_api::FormulaRequest),
    Correction {
        unit: &'a str,
        number: u32,
        asked: &'a str,
    },
    Release {
        subject: &'a str,
    },
    Shelving {
        alarm: &'a str,
        duration_ms: u64,
    },
    Acknowledgement {
        alarms: usize,
    },
    Restore {
        program: &'a str,
    },
    /// Its details are left out, or a viewer could push the history off the disk.
    Forbidden {
        needs: Role,
    },
}

/// What came of it.
#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    Saved {
        version: String,
    },
    Unsaved {
        version: String,
    },
    /// An earlier request had its key, and made the write.
    Repeated {
        version: String,
    },
    Answered {
        state: ActionState,
    },
    Done,
    /// Nothing has changed.
    Refused,
    /// It may have taken effect.
    Unknown,
}

pub struct ChangeLog {
    waiting: Arc<Mutex<Waiting>>,
    writer: Thread,
}

/// From when the record counts as failing, unless its disk takes a write first.
#[derive(Clone, Default)]
pub struct RecordHealth(Arc<Mutex<Option<Instant>>>);

impl RecordHealth {
    pub fn is_failing(&self, now: Instant) -> bool {
        lock(&self.0).is_some_and(|from| from <= now)
    }
}

#[derive(Default)]
struct Waiting {
    text: Vec<u8>,
    records: u64,
    /// Records that were lost, and that no record says so yet.
    lost: u64,
    writer_is_idle: bool,
}

/// A change under way. It is recorded when dropped, so a client cannot escape by hanging up.
pub struct Entry<'a> {
    log: &'a ChangeLog,
    caller: &'a Caller,
    change: Change<'a>,
    pub outcome: Outcome,
}

#[derive(Serialize)]
struct Record<'a> {
    wall: String,
    who: &'a str,
    role: Role,
    from: IpAddr,
    #[serde(flatten)]
    change: &'a Change<'a>,
    #[serde(flatten)]
    outcome: &'a Outcome,
}

impl ChangeLog {
    pub fn start(dir: PathBuf, lost: Counter, health: RecordHealth) -> io::Result<Self> {
        let waiting = Arc::<Mutex<Waiting>>::default();
        let theirs = waiting.clone();
        let writer =
            threads::spawn("changes", move || keep_writing(&dir, &theirs, &lost, &health))?;
        Ok(Self { waiting, writer: writer.thread().clone() })
    }

    pub fn begin<'a>(&'a self, caller: &'a Caller, change: Change<'a>) -> Entry<'a> {
        Entry { log: self, caller, change, outcome: Outcome::Unknown }
    }

    /// Gives the last records a moment to reach the disk, before the process exits.
    pub fn close(&self) {
        for _ in 0..CLOSING_TRIES {
            if lock(&self.waiting).writer_is_idle {
                return;
            }
            self.writer.unpark();
            thread::sleep(CLOSING_PAUSE);
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let Self { log, caller, ref change, ref outcome } = *self;
        let (who, role, from) = (caller.name(), caller.role(), caller.from);
        let record = Record { wall: wall(), who, role, from, change, outcome };
        let mut waiting = lock(&log.waiting);
        if waiting.text.len() < MAX_WAITING {
            serde_json::to_writer(&mut waiting.text, &record).expect("a record is plain data");
            waiting.text.push(b'\n');
            waiting.records += 1;
        } else {
            waiting.lost += 1;
        }
        if std::mem::take(&mut waiting.writer_is_idle) {
            log.writer.unpark();
        }
    }
}

fn keep_writing(dir: &Path, waiting: &Mutex<Waiting>, lost_ever: &Counter, health: &RecordHealth) {
    let mut unreported = 0;
    loop {
        let Waiting { mut text, records, lost, .. } = {
            let mut waiting = lock(waiting);
            let writer_is_idle = waiting.records == 0 && unreported == 0;
            std::mem::replace(&mut *waiting, Waiting { writer_is_idle, ..Waiting::default() })
        };
        lost_ever.inc_by(lost);
        let count = unreported + lost;
        if count > 0 {
            text.extend(
                format!("{{\"wall\":{:?},\"kind\":\"lost\",\"count\":{count}}}\n", wall()).bytes(),
            );
        } else if records == 0 {
            thread::park();
            continue;
        }
        lock(&health.0).get_or_insert(Instant::now() + HUNG_AFTER);
        match FILES.append(dir, &text) {
            Ok(()) => unreported = 0,
            Err(error) => {
                if unreported == 0 {
                    tracing::error!("cannot record changes in {}: {error}", dir.display());
                }
                lost_ever.inc_by(records);
                unreported = count + records;
            }
        }
        *lock(&health.0) = (unreported > 0).then(Instant::now);
        thread::park_timeout(SYNC_EVERY);
    }
}

fn wall() -> String {
    humantime::format_rfc3339_millis(clock::wall()).to_string()
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_record_whose_disk_hangs_counts_as_failing() {
        let (dir, health) = (tempfile::tempdir().unwrap(), RecordHealth::default());
        // A pipe that nobody empties hangs, as a disk may.
        let pipe = dir.path().join("changes.log");
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let began = Instant::now();
        let log = ChangeLog::start(dir.path().into(), Counter::default(), health.clone()).unwrap();
        *lock(&log.waiting) =
            Waiting { text: vec![b'\n'; 4 << 20], records: 1, ..Waiting::default() };
        log.writer.unpark();
        File::open(pipe).unwrap();
        assert!(!health.is_failing(began + HUNG_AFTER / 2));
        assert!(health.is_failing(Instant::now() + HUNG_AFTER));
    }

    #[test]
    fn a_torn_line_spoils_no_other_and_a_full_file_is_kept_as_an_older_one() {
        let dir = tempfile::tempdir().unwrap();
        let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        FILES.append(dir.path(), b"torn").unwrap();
        FILES.append(dir.path(), b"whole\n").unwrap();
        assert_eq!(read("changes.log"), "torn\nwhole\n");

        for text in [&vec![b'\n'; FILES.bytes as usize][..], b"last\n", b"first\n"] {
            FILES.append(dir.path(), text).unwrap();
        }
        assert!(read("changes.log.1").ends_with("last\n"));
        assert_eq!(read("changes.log"), "first\n");
    }
}
