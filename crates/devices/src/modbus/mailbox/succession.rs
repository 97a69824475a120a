//! What passes from one revision's mailbox to the next one's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use baton_model::Renumbering;
use baton_model::modbus::Device;
use baton_os::clock::since;

use super::{Mailbox, Output, Readings, Report};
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

    /// A sensor that is read as before keeps its reading, since a slow device may not be polled before the next scan.
    pub fn inherit_readings(&self, old: &Self, back: &Renumbering) {
        let mut known = BTreeMap::new();
        for block in &old.inputs {
            let Some(readings) = block.readings.load_full() else { continue };
            let each = block.sensors.iter().zip(&readings.values);
            known.extend(
                each.map(|((point, channel), &it)| (point, (channel, it, readings.asked_at))),
            );
        }
        for block in &self.inputs {
            let each = block.sensors.iter().map(|(point, channel)| {
                known.get(&back.point(point)?).filter(|it| it.0 == channel)
            });
            let each = Vec::from_iter(each);
            let asked_at = each.iter().flatten().map(|it| it.2).max_by_key(|&at| since(at));
            let values = each.iter().map(|it| it.map_or(f32::NAN, |it| it.1)).collect();
            block.readings.store(
                asked_at.map(|asked_at| Arc::new(Readings { words: Vec::new(), values, asked_at })),
            );
        }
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
