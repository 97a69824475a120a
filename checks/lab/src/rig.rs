//! A new plant, running and under control, with the means to harm it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use baton_admin::manifest::{Manifest, Process};
use baton_admin::ready;
use baton_admin::supervisor::Supervisor;
use baton_admin::survey::{Health, health_of};

use crate::faults::{Injector, Sandbox};

const START_PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// A running plant. Dropping it kills every process.
pub struct Rig {
    /// The parent of its processes.
    pub supervisor: Arc<Supervisor>,
    /// Its faults.
    pub injector: Injector,
    pub(crate) dir: PathBuf,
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
        let began = Instant::now();
        while let Err(slow) =
            runtime.block_on(ready::wait_until_driven(supervisor.manifest(), LOOK_EVERY))
        {
            ensure!(began.elapsed() < START_PATIENCE, slow);
            // So many starts at once can freeze a gateway.
            injector.restart_fenced()?;
        }
        Ok(Self { supervisor, injector, dir: dir.into() })
    }

    /// Its processes.
    pub fn manifest(&self) -> &Manifest {
        self.supervisor.manifest()
    }

    /// Whether a line, if it has pairs, says that it is healthy, and so that each spare could take over.
    pub(crate) async fn has_its_spares(&self, line: &str) -> bool {
        !self.is_paired(line) || health_of(self.manifest(), line).await == Health::Healthy
    }

    /// Whether the holder of a line, if it has pairs, is on a machine with none of its gateways.
    pub(crate) fn is_at_home(&self, line: &str, holder: &str) -> bool {
        let holder = self.manifest().copies(line).find(|copy| copy.id == holder);
        let is_beside =
            |gateway: &Process| holder.is_some_and(|it| it.machine() == gateway.machine());
        !self.is_paired(line) || !self.manifest().gateways(line).any(is_beside)
    }

    fn is_paired(&self, line: &str) -> bool {
        self.manifest().gateways(line).any(|gateway| gateway.partner_of.is_some())
    }
}
