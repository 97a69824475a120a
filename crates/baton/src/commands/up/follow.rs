//! Starts and stops processes as they come into `processes.json` and leave it.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use baton_admin::manifest::{FILE_NAME, Manifest, ProcessId};
use baton_admin::supervisor::Supervisor;

use super::{GRACE, Output};

pub const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Follower {
    binary: PathBuf,
    /// The inode and the time of the file, when it was last read.
    seen: Option<(u64, SystemTime)>,
    /// Those that are listed, and have yet to be started.
    newcomers: BTreeSet<ProcessId>,
}

impl Follower {
    pub fn new(binary: PathBuf) -> Self {
        Self { binary, seen: None, newcomers: BTreeSet::new() }
    }

    /// Returns whether it has started or stopped any. A list that cannot be read changes nothing.
    pub fn look(&mut self, dir: &Path, supervisor: &mut Supervisor, output: &Output) -> bool {
        let file = fs::metadata(dir.join(FILE_NAME)).ok();
        let now = file.and_then(|it| Some((it.ino(), it.modified().ok()?)));
        let has_stopped = std::mem::replace(&mut self.seen, now) != now
            && self.take_list(dir, supervisor, output).unwrap_or_else(|error| {
                output.warn(format!("every process goes on as it is: {error:#}"));
                false
            });
        // A share can arrive before its first disks, and a node that starts without one takes it for lost.
        let is_ready = |id: &ProcessId| {
            supervisor.manifest().process(id).is_some_and(|it| !it.is_node() || it.data.exists())
        };
        let ready = Vec::from_iter(self.newcomers.extract_if(.., is_ready));
        for id in &ready {
            match supervisor.start(id) {
                Ok(()) => output.say(format!("Started {id}, which is new.")),
                Err(error) => output.warn(format!("{error:#}")),
            }
        }
        has_stopped || !ready.is_empty()
    }

    fn take_list(
        &mut self,
        dir: &Path,
        supervisor: &mut Supervisor,
        output: &Output,
    ) -> Result<bool> {
        let next = Manifest::load(dir)?.located(dir, &self.binary)?;
        let [old, new] = [supervisor.manifest(), &next].map(|it| {
            BTreeSet::from_iter(it.processes.iter().map(|it| (it.process_id(), it.joined)))
        });
        for node in next
            .nodes()
            .filter(|it| !old.contains(&(it.process_id(), it.joined)) && !it.data.exists())
        {
            output.say(format!("{} is new, and waits for its first disk.", node.process_id()));
        }
        self.newcomers.extend(new.difference(&old).map(|it| it.0.clone()));
        supervisor.change_to(next, GRACE);
        for (id, _) in old.difference(&new) {
            output.say(format!("Stopped {id}, which is no longer listed."));
        }
        Ok(!old.is_subset(&new))
    }
}
