//! What passes from one revision's mailbox to the next one's.

use std::sync::atomic::Ordering::SeqCst;

use baton_model::modbus::Device;

use super::{Mailbox, Output, Report};
use crate::modbus::by_position::ByPosition;
use crate::modbus::revision::{Heir, Places};

impl Mailbox {
    pub fn is_writing(&self) -> bool {
        self.is_writing.load(SeqCst)
    }

    /// The link takes the lock only once the flag is up, so the drive thread never waits for it.
    pub fn relieve(&self, heir: Option<Heir>) {
        *self.heir.lock().expect("a panic ends the process") = heir;
        self.is_relieved.store(true, SeqCst);
    }

    pub fn is_relieved(&self) -> bool {
        self.is_relieved.load(SeqCst)
    }

    pub fn take_heir(&self) -> Option<Heir> {
        self.is_relieved.store(false, SeqCst);
        self.heir.lock().expect("a panic ends the process").take()
    }
}

impl Report {
    /// A new output is lost until it has been read back.
    pub fn renumbered(&self, device: &Device, places: &Places) -> Self {
        let outputs: ByPosition<Output> = places.keys(self.outputs.iter().copied());
        let unknown = device.outputs.iter().map(|it| it.0).filter(|&it| outputs.get(it).is_none());
        let lost = unknown.chain(places.of::<Vec<_>>(self.lost.clone())).collect();
        Self { outputs, lost, ..*self }
    }
}
