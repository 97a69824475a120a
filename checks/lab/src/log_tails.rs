//! A live view of who drives each line, from the gateways' logs as they grow.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::Mutex;

use baton_admin::manifest::{Manifest, Process};
use baton_audit::{LogEvent, LogRecord, Name, Time};

/// Follows every gateway's log. Each question reads what has been written since the last.
pub struct LogTails {
    /// The two of a pair are together.
    lines: BTreeMap<String, Mutex<Vec<Vec<Tail>>>>,
}

/// The last cycle that a gateway accepted.
#[derive(Clone, Debug, PartialEq)]
pub struct Latest {
    /// The gateway.
    pub gateway: String,
    /// Who sent it.
    pub holder: Name,
    /// Its epoch.
    pub epoch: u64,
    /// When.
    pub t: Time,
}

struct Tail {
    gateway: String,
    directory: PathBuf,
    file: Option<(PathBuf, BufReader<File>)>,
    /// The start of a record whose end is not written yet.
    unfinished: Vec<u8>,
    latest: Option<Latest>,
}

impl LogTails {
    /// The logs need not exist yet.
    pub fn new(manifest: &Manifest) -> Self {
        let tails = |line| {
            let tail = |gateway: &Process| Tail {
                gateway: gateway.id.clone(),
                directory: gateway.log.clone().unwrap_or_default(),
                file: None,
                unfinished: Vec::new(),
                latest: None,
            };
            let tails = manifest.sections(line).map(|it| it.into_iter().map(tail).collect());
            (line.to_owned(), Mutex::new(tails.collect()))
        };
        Self { lines: manifest.lines().into_iter().map(tails).collect() }
    }

    /// The last cycle at each of a line's gateways or pairs, in order.
    pub fn gateways(&self, line: &str) -> Vec<Option<Latest>> {
        let mut tails = self.lines[line].lock().expect("following does not panic");
        let latest =
            |pair: &mut Vec<Tail>| pair.iter_mut().filter_map(Tail::catch_up).max_by_key(|it| it.t);
        tails.iter_mut().map(latest).collect()
    }

    /// The gateways that accepted those.
    pub fn writers(&self, line: &str) -> Vec<String> {
        self.gateways(line).into_iter().flatten().map(|latest| latest.gateway).collect()
    }

    /// The newest cycle of the newest epoch, at any of a line's gateways.
    pub fn latest(&self, line: &str) -> Option<Latest> {
        let cycles = self.gateways(line).into_iter().flatten();
        cycles.max_by_key(|latest| (latest.epoch, latest.t))
    }
}

impl Tail {
    fn catch_up(&mut self) -> Option<Latest> {
        loop {
            // Once a later file exists, the present one is complete: so look before reading.
            let next = self.next_file();
            self.read_to_end();
            let Some(next) = next else { return self.latest.clone() };
            self.file = Some(next);
            self.unfinished.clear();
        }
    }

    fn next_file(&self) -> Option<(PathBuf, BufReader<File>)> {
        let paths = fs::read_dir(&self.directory).ok()?.flatten().map(|entry| entry.path());
        let is_later = |path: &PathBuf| {
            path.extension().is_some_and(|extension| extension == "jsonl")
                && self.file.as_ref().is_none_or(|(present, _)| path > present)
        };
        let path = paths.filter(is_later).min()?;
        let file = File::open(&path).ok()?;
        Some((path, BufReader::new(file)))
    }

    /// What cannot be read is passed over here. It is the audit's business.
    fn read_to_end(&mut self) {
        let Some((_, reader)) = &mut self.file else { return };
        while reader.read_until(b'\n', &mut self.unfinished).is_ok()
            && self.unfinished.ends_with(b"\n")
        {
            if let Ok(LogRecord { t, event: LogEvent::Cycle { epoch, holder, .. } }) =
                serde_json::from_slice(&self.unfinished)
            {
                self.latest = Some(Latest { gateway: self.gateway.clone(), holder, epoch, t });
            }
            self.unfinished.clear();
        }
    }
}
