//! A node's keys, which follow both its files and its line's revisions.

use std::sync::{Arc, Mutex, MutexGuard};

use baton_files::layout::LineDir;
use baton_files::load;
use baton_lease::{Notary, Signature, Signer};
use baton_model::{Line, NodeId};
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
        dir: &LineDir,
        line: Arc<Line>,
        us: NodeId,
    ) -> anyhow::Result<Self> {
        let files = vec![dir.public_keys(), dir.node(line.name_of(us)).key()];
        let live = Arc::new(Arc::new(load::keys(dir, &line, us)?).into());
        let watch = Self { live, line: Arc::new(line.into()) };
        let (theirs, dir) = (watch.clone(), dir.clone());
        housekeeping.watch(files, move || {
            let line = theirs.lock().clone();
            if line.membership.dismissed.contains(&us) {
                return Ok(());
            }
            let keys = load::keys(&dir, &line, us)?;
            let newest = theirs.lock();
            theirs.live.store(keys.for_nodes_of(&newest).into());
            Ok(())
        })?;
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
