//! A new plant, running and under control, with the means to harm it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_admin::manifest::Manifest;
use baton_admin::ready;
use baton_admin::supervisor::Supervisor;

use crate::faults::{Injector, Sandbox};

const START_PATIENCE: Duration = Duration::from_secs(120);

/// A running plant. Dropping it kills every process.
pub struct Rig {
    /// The parent of its processes.
    pub supervisor: Arc<Supervisor>,
    /// Its faults.
    pub injector: Injector,
}

impl Rig {
    /// Starts the new plant in `dir`, and waits until every line is driven.
    /// Faults of clocks, live disks and single threads need `preload`.
    pub fn start(sandbox: &Sandbox, dir: &Path, manifest: Manifest, preload: bool) -> Result<Self> {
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
        Ok(Self { supervisor, injector })
    }

    /// Its processes.
    pub fn manifest(&self) -> &Manifest {
        self.supervisor.manifest()
    }
}
