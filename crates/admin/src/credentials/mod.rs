//! Changes the tokens, keys and certificates of a plant, which may be running.
//!
//! All of it is done to files, which nodes take up within a second. A list of tokens also travels over the
//! network, under the signature of the plant's key, so a stolen token cannot be used to make another.

mod adapters;
mod asking;
mod catching_up;
mod certificates;
mod console_link;
mod delivery;
mod lines;
mod nodes;
mod reissue;
mod removal;
mod revocation;
mod rotation;
mod site_files;
mod tokens;

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_files::layout::{LineDir, PlantDir};

pub use baton_files::tls::{CERTIFICATE_LIFE, PREDECESSORS};
pub use baton_files::tokens::{Grant, Role};
pub use certificates::Succession;
pub(crate) use certificates::certify;
pub use delivery::offer_tokens;
pub use reissue::Reissued;
pub(crate) use removal::REMOVED;
pub use rotation::{Extent, Step, plants_key};
pub use site_files::{lacking_files, mistrustful_adapters};
pub use tokens::Reach;

use crate::files;
use crate::init::is_split;
use crate::manifest::{Manifest, Process};

/// How often a node is asked whether it has taken a change up.
const POLL: Duration = Duration::from_millis(250);

/// The directory in which `baton init` ran, locked against other changes to its credentials.
pub struct Credentials {
    dir: PathBuf,
    manifest: Manifest,
    distribute: Option<String>,
    lock: File,
}

impl Drop for Credentials {
    /// Closing is not enough: a process that another thread is starting shares the file until it runs.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

impl Credentials {
    /// `distribute` is a shell command that copies the hosts' shares to them. It is run after each
    /// change.
    ///
    /// It waits ten seconds for another command that has them open.
    pub fn open(dir: &Path, distribute: Option<String>) -> Result<Self> {
        let deadline = Instant::now() + Duration::from_secs(10);
        loop {
            match Self::try_open(dir, distribute.clone()) {
                Err(error) if error.is::<TryLockError>() && Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(10))
                }
                opened => return opened,
            }
        }
    }

    /// The same, but it fails at once if another command has them open.
    pub fn try_open(dir: &Path, distribute: Option<String>) -> Result<Self> {
        ensure!(
            !Manifest::load(dir)?.is_share(),
            "{} is a host's share: run this where `baton init` ran",
            dir.display()
        );
        let lock = File::open(PlantDir::new(dir).lines()).with_context(|| {
            format!("{} has no lines: run this where `baton init` ran", dir.display())
        })?;
        lock.try_lock().context("another command is changing this plant's credentials")?;
        let manifest = Manifest::load(dir)?;
        let mut credentials = Self { dir: dir.into(), manifest, distribute, lock };
        credentials.finish_replacing_own_token()?;
        Ok(credentials)
    }

    /// The plant's processes.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Whether changes stay in this directory until someone copies the shares to their hosts.
    pub fn needs_distributing(&self) -> bool {
        is_split(&self.dir) && self.distribute.is_none()
    }

    fn line_dir(&self, line: &str) -> LineDir {
        PlantDir::new(&self.dir).line(line)
    }

    fn nodes<'a>(&'a self, line: &'a str) -> impl Iterator<Item = &'a Process> {
        self.manifest.nodes().filter(move |process| process.line == line)
    }

    /// Replaces one of a line's shared files in every share, and last of all here.
    fn publish(&self, line: &str, file: fn(&LineDir) -> PathBuf, text: &str) -> Result<()> {
        let ours = file(&self.line_dir(line));
        let theirs: BTreeSet<_> = self.nodes(line).map(|n| file(&n.line_dir(&self.dir))).collect();
        let mut paths = theirs.iter().filter(|path| **path != ours).chain([&ours]);
        paths.try_for_each(|path| files::write_public(path, text.as_bytes()))
    }

    /// Brings the copies' realms up to date in every manifest.
    fn note_realms(&mut self) -> Result<()> {
        let before = self.manifest.clone();
        self.manifest.note_realms(&self.dir)?;
        if self.manifest != before {
            self.list_in_shares()?;
            self.manifest.save(&self.dir)?;
        }
        Ok(())
    }

    fn distribute(&self) -> Result<()> {
        let Some(command) = &self.distribute else { return Ok(()) };
        self.put_idle_shares_aside()?;
        let status = Command::new("sh").args(["-c", command]).status()?;
        ensure!(status.success(), "`{command}` failed ({status}): the hosts may lack the change");
        Ok(())
    }
}
