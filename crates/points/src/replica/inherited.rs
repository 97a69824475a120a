//! Settings that a [survivor](super::survivor) has missed, and that its control has from a gateway or a preview.
//!
//! Each may be only part of a batch, or may never have been saved, so no peer is given one. They are kept
//! on our own disk, for control and readers under this token and the next, until a majority has been asked.

use std::collections::BTreeMap;

use baton_model::{PointId, Setting};

use super::context::Context;
use crate::log::{Log, SaveNumber};
use crate::record::Record;
use crate::registers::{Register, Registers};
use crate::{Notice, Version};

#[derive(Clone, Debug, Default)]
pub(super) struct Inherited {
    held: BTreeMap<Register, (Version, f64)>,
    /// What readers get: `held`, as far as a restart cannot take it back.
    shown: BTreeMap<Register, (Version, f64)>,
    /// The save after which the two are the same.
    syncing: Option<SaveNumber>,
    /// What control has last been told.
    told: Vec<(PointId, Setting)>,
}

fn setting(&(version, value): &(Version, f64)) -> Setting {
    version.setting(value)
}

impl Inherited {
    pub fn held(&self, at: Register) -> Option<Setting> {
        self.held.get(&at).map(setting)
    }

    pub fn shown(&self, at: Register) -> Option<Setting> {
        self.shown.get(&at).map(setting)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn is_syncing(&self) -> bool {
        self.syncing.is_some()
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.held.iter().map(|(&at, &(version, value))| Record::Inherited(at, version, value))
    }

    /// Takes one of those records from our disk.
    pub fn recover(&mut self, at: Register, version: Version, value: f64) {
        self.held.insert(at, (version, value));
        self.shown.insert(at, (version, value));
    }

    pub fn keep(&mut self, log: &mut Log, at: Register, version: Version, value: f64) {
        self.held.insert(at, (version, value));
        log.record(Record::Inherited(at, version, value));
        self.syncing = Some(log.barrier());
    }

    /// With a bad disk, it is better to say what drives the plant than to wait.
    pub fn release_synced(&mut self, log: &Log) {
        if self.syncing.take_if(|save| log.has_synced(*save) || !log.seems_to_work()).is_some() {
            self.shown.clone_from(&self.held);
        }
    }

    pub fn tell_control(&mut self, cx: &mut Context, registers: &Registers) {
        let name = |(&at, held)| Some((registers.point_of(at)?, setting(held)));
        let settings: Vec<_> = self.held.iter().filter_map(name).collect();
        if settings != self.told {
            self.told.clone_from(&settings);
            cx.effects.notify(Notice::Inherited(settings));
        }
    }

    pub fn drop_all(&mut self, log: &mut Log) {
        if !std::mem::take(&mut self.held).is_empty() {
            log.rewrite();
        }
        self.shown.clear();
    }

    pub fn drop_overtaken(&mut self, saved: &Registers) {
        for each in [&mut self.held, &mut self.shown] {
            each.retain(|&at, ours| setting(ours).place() > setting(&saved.get(at)).place());
        }
    }
}
