//! A node that gets its [farewell](Farewell) stops, and keeps that so as never to start again.

use std::fs;
use std::path::{Path, PathBuf};

use baton_model::{Farewell, Fate, Line, NodeId};
use baton_os::threads;
use baton_wire::{Keyring, Signature};
use tokio::sync::watch;

use super::Live;

#[derive(Clone)]
pub(crate) struct Departure {
    text: Vec<u8>,
    file: PathBuf,
    keys: Live<Keyring>,
    fate: watch::Sender<Fate>,
}

impl Departure {
    pub fn new(
        (line, us): (&Line, NodeId),
        data: &Path,
        keys: Live<Keyring>,
        fate: watch::Sender<Fate>,
    ) -> Self {
        Self { text: Farewell::text_for(line, us), file: data.join("farewell"), keys, fate }
    }

    /// Whether an earlier life was told.
    pub fn is_on_disk(&self) -> bool {
        fs::read(&self.file).is_ok_and(|it| self.is_proved_by(&it))
    }

    pub fn is_named_in(&self, farewell: &[u8]) -> bool {
        self.signature_in(farewell).is_some()
    }

    /// Has the node stop if this is its farewell, and says whether it is.
    pub fn take(&self, farewell: &[u8]) -> bool {
        if !self.is_proved_by(farewell) {
            return false;
        }
        self.fate.send_replace(Fate::Forgotten);
        let (file, farewell) = (self.file.clone(), farewell.to_vec());
        // If the disk loses it, the next life is told again.
        _ = threads::spawn("farewell", move || _ = fs::write(file, farewell));
        true
    }

    fn is_proved_by(&self, farewell: &[u8]) -> bool {
        let signature = self.signature_in(farewell);
        signature.is_some_and(|it| self.keys.load().verify_any_plant_key(&self.text, it))
    }

    fn signature_in<'a>(&self, farewell: &'a [u8]) -> Option<&'a Signature> {
        farewell.strip_prefix(&*self.text)?.try_into().ok()
    }
}
