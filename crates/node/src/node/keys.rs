//! A node's keys, from its files to the lease plane.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use baton_files::disk::{read_secret, read_text};
use baton_files::keys::with_nodes_of;
use baton_files::layout::LineDir;
use baton_lease::{Notary, Signature, Signer};
use baton_model::{Line, NodeId};
use baton_wire::{Keyring, NodeKey, PublicKeys};

use super::Live;

/// Keeps a keyring in step with the key files, and with the nodes of the line.
pub struct KeyKeeper {
    us: NodeId,
    files: KeyFiles,
    /// The line of the present keys. It is locked while they are replaced.
    line: Mutex<Arc<Line>>,
    pub keys: Live<Keyring>,
}

pub struct KeyFiles {
    pub secret: PathBuf,
    pub public: PathBuf,
}

impl KeyKeeper {
    pub fn new(us: NodeId, files: KeyFiles, line: Arc<Line>) -> Result<Self> {
        let keys = Arc::new(Arc::new(load(&line, us, &files)?).into());
        Ok(Self { us, files, line: line.into(), keys })
    }

    /// The files have changed.
    pub fn reload(&self) -> Result<()> {
        let line = self.line.lock().expect("a panic ends the process");
        self.keys.store(load(&line, self.us, &self.files)?.into());
        Ok(())
    }

    /// This revision is about to be run.
    pub fn follow(&self, next: &Arc<Line>) -> Result<()> {
        let mut line = self.line.lock().expect("a panic ends the process");
        if next.revision.id() > line.revision.id() {
            let has_others = next.roster().node_ids().ne(line.roster().node_ids())
                || carried(next) != carried(&line);
            if has_others {
                self.keys.store(load(next, self.us, &self.files)?.into());
            }
            *line = next.clone();
        }
        Ok(())
    }
}

fn carried(line: &Line) -> Option<String> {
    line.revision.contents().ok()?.files.remove(LineDir::PUBLIC_KEYS)
}

fn load(line: &Line, us: NodeId, KeyFiles { secret, public }: &KeyFiles) -> Result<Keyring> {
    // A rotation writes a secret before its public half, so in this order none is missing.
    let public_keys = with_nodes_of(&line.revision, read_text(public, PublicKeys::from_text)?);
    let secrets = read_secret(secret, NodeKey::from_text)?;
    let nodes = line.roster().node_ids().map(|node| (node, line.name_of(node)));
    Keyring::new(us, secrets, nodes, &public_keys).with_context(|| {
        format!("take {} and {} from the same `baton init`", secret.display(), public.display())
    })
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
