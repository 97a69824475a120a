//! A node's keys, which follow both its files and its line's revisions.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use anyhow::{Result, ensure};
use baton_files::disk::checked;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_lease::{Notary, Signature, Signer};
use baton_model::{Line, NodeId};
use baton_os::threads;
use baton_wire::Keyring;

use super::{Housekeeping, Live};

/// What changes them.
#[derive(Clone)]
pub struct KeyWatch {
    pub live: Live<Keyring>,
    /// It is locked during each change, so that neither kind undoes the other.
    line: Arc<Mutex<Arc<Line>>>,
}

impl KeyWatch {
    pub fn start(
        housekeeping: &Housekeeping,
        (dir, data): (&LineDir, &Path),
        line: Arc<Line>,
        us: NodeId,
    ) -> Result<Self> {
        let files = vec![dir.public_keys(), dir.node(line.name_of(us)).key()];
        let (keys, mark) = (load::keys(dir, &line, us)?, Mark::new(data, &line));
        let noted = mark.read();
        check_not_earlier(dir, &keys, noted)?;
        let live = Arc::new(Arc::new(keys).into());
        let watch = Self { live, line: Arc::new(line.into()) };
        let (theirs, dir) = (watch.clone(), dir.clone());
        housekeeping.watch(files, move || {
            let line = theirs.lock().clone();
            if line.membership.dismissed.contains(&us) {
                return Ok(());
            }
            let keys = load::keys(&dir, &line, us)?;
            check_not_earlier(&dir, &keys, theirs.live.load().editions().steps())?;
            let newest = theirs.lock();
            theirs.live.store(keys.for_nodes_of(&newest).into());
            Ok(())
        })?;
        housekeeping.add(mark.following(watch.live.clone(), noted));
        Ok(watch)
    }

    pub fn follow(&self, line: Arc<Line>) {
        let mut newest = self.lock();
        if newest.membership != line.membership {
            self.live.store(self.live.load().for_nodes_of(&line).into());
        }
        *newest = line;
    }

    fn lock(&self) -> MutexGuard<'_, Arc<Line>> {
        self.line.lock().expect("a panic ends the process")
    }
}

/// A rotation may have been the answer to a theft, so no share undoes one.
fn check_not_earlier(dir: &LineDir, keys: &Keyring, steps: u64) -> Result<()> {
    ensure!(
        keys.editions().steps() >= steps,
        "{} is from before a rotation that this node has taken; copy the host's share from the directory \
         in which `baton rotate` last ran",
        dir.public_keys().display()
    );
    Ok(())
}

/// The file in which a node notes how many [steps](baton_wire::Editions::steps) of rotations it has taken.
#[derive(Clone)]
struct Mark {
    path: PathBuf,
    /// Another line's count says nothing of ours.
    line: String,
}

impl Mark {
    fn new(data: &Path, line: &Line) -> Self {
        let line = line.identity.map(String::from).unwrap_or_default();
        Self { path: data.join("rotations"), line }
    }

    fn read(&self) -> u64 {
        let steps = |text: String| text.strip_prefix(&self.line)?.trim().parse().ok();
        checked::read(&self.path).and_then(steps).unwrap_or(0)
    }

    /// The chore that keeps it up to date. It tries again if the disk fails, and never waits for that.
    fn following(self, keys: Live<Keyring>, noted: u64) -> impl FnMut() + Send {
        let (noted, mut saving) = (Arc::new(AtomicU64::new(noted)), None);
        move || {
            let steps = keys.load().editions().steps();
            if saving.as_ref().is_none_or(JoinHandle::is_finished) && steps > noted.load(Relaxed) {
                let (Self { path, line }, noted) = (self.clone(), noted.clone());
                let save = move || {
                    if checked::replace(&path, &format!("{line} {steps}")).is_ok() {
                        noted.store(steps, Relaxed);
                    }
                };
                saving = threads::spawn("keys", save).ok();
            }
        }
    }
}

/// Signs and verifies with whichever keys were last loaded.
pub struct KeyringNotary(pub Live<Keyring>);

impl Notary for KeyringNotary {
    fn sign(&self, text: &[u8]) -> Signature {
        self.0.load().sign(text).into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        match signer {
            Signer::Node(node) => self.0.load().verify(node, text, &(*signature).into()),
            Signer::Arbiter => self.0.load().verify_arbiter(text, &(*signature).into()),
        }
    }
}
