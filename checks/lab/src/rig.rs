//! A new plant, running and under control, with the means to harm it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_admin::manifest::{Kind, Manifest, ManifestWatch, Process};
use baton_admin::ready;
use baton_admin::supervisor::Supervisor;

use crate::faults::{Injector, Sandbox};
use crate::layout::Layout;
use crate::load::Load;

const START_PATIENCE: Duration = Duration::from_secs(120);

/// A running plant. Dropping it kills every process.
pub struct Rig {
    /// The parent of its processes.
    pub supervisor: Arc<Supervisor>,
    /// Its faults.
    pub injector: Injector,
    /// Its directory.
    pub dir: PathBuf,
    /// The program that its nodes run.
    pub binary: PathBuf,
    /// Each line's pairs and machines.
    pub layouts: BTreeMap<String, Layout>,
    watch: Mutex<ManifestWatch>,
}

impl Rig {
    /// Starts the new plant in `dir`, and waits until every line is driven.
    /// Faults of clocks, live disks and single threads need `preload`.
    pub fn start(sandbox: &Sandbox, dir: &Path, manifest: Manifest, preload: bool) -> Result<Self> {
        let layout = |line: &str| Ok((line.to_owned(), Layout::load(dir, line)?));
        let layouts = manifest.lines().into_iter().map(layout).collect::<Result<_>>()?;
        let supervisor = Arc::new(Supervisor::new(manifest, &dir.join("output")));
        let scratch = dir.join("faults");
        let injector = if preload {
            Injector::new(sandbox, supervisor.clone(), &scratch)?
        } else {
            Injector::without_preload(sandbox, supervisor.clone(), &scratch)
        };
        supervisor.start_all()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(ready::wait_until_driven(supervisor.manifest(), START_PATIENCE))?;
        let node = supervisor.manifest().nodes().next().context("the plant has no nodes")?;
        let (binary, watch) = (PathBuf::from(&node.argv[0]), ManifestWatch::new(dir).into());
        Ok(Self { supervisor, injector, dir: dir.into(), binary, layouts, watch })
    }

    /// Starts and stops nodes as `baton apply` has listed them, and has the clients go to the copies that there are.
    pub fn follow(&self, load: &Load) -> Result<()> {
        let mut watch = self.watch.lock().expect("following does not panic");
        let Some(manifest) = watch.changed() else { return Ok(()) };
        for id in self.injector.follow(&manifest)? {
            load.follow(&manifest, &id);
        }
        Ok(())
    }

    /// The copies that a line has now.
    pub fn copies(&self, line: &str) -> Vec<Process> {
        let mut processes = self.supervisor.processes_of(line);
        processes.retain(|process| process.kind == Kind::Copy);
        processes
    }

    /// Its processes, as they were at the start.
    pub fn manifest(&self) -> &Manifest {
        self.supervisor.manifest()
    }
}
