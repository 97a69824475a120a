//! A written point that a phase assigns to, and that is no motor's, loop's or follower's. It may zero a total, so it is
//! written in `Starting` too. A program may move a valve by it, so in a hold it waits for the resume.

use super::checkpoint::{Saved, saved};
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::program::{Link, Routine};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct PlainPoint {
    /// Among the phase's externals.
    position: usize,
    slot: Slot,
    is_waiting: Cell<bool>,
    value: Cell<f64>,
}

impl PlainPoint {
    pub fn all(layout: &mut Layout<'_>, routine: &Routine) -> Box<[Self]> {
        let mut all = Vec::new();
        for (position, &link) in routine.links.iter().enumerate() {
            if let Link::Setting(slot, _) = link {
                let (point, _) = layout.settings[slot.index as usize];
                let _named = layout.name(Scope::Order(point));
                all.push(Self { position, slot, is_waiting: layout.cell(), value: layout.cell() });
            }
        }
        all.into()
    }

    /// Those that a checkpoint has.
    pub fn words(&self, routine: &Routine) -> [Saved; 2] {
        let tag = routine.memory.code.externals()[self.position].tag();
        [
            saved(&format!("{tag} waits"), self.is_waiting),
            saved(&format!("{tag} is to be"), self.value),
        ]
    }

    /// Call this with what each scan has assigned.
    pub fn take(&self, scan: &mut Scan<'_>, assigned: &[Option<f64>], is_held: bool) {
        let waiting = scan.get(self.is_waiting).then(|| scan.get(self.value));
        let Some(value) = assigned[self.position].or(waiting) else { return };
        if is_held {
            scan.set(self.is_waiting, true);
            scan.set(self.value, value);
        } else {
            self.forget(scan);
            scan.reply(self.slot, value);
        }
    }

    /// The value that it has is given again, whatever a hold's phase makes of it.
    pub fn keep_for_the_resume(&self, scan: &mut Scan<'_>) {
        if !scan.get(self.is_waiting) {
            scan.set(self.is_waiting, true);
            scan.set(self.value, scan.setting(self.slot));
        }
    }

    pub fn note_setting_by_hand(&self, scan: &mut Scan<'_>) {
        if !scan.is_start && scan.issued(self.slot).is_some() {
            self.forget(scan);
        }
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        scan.set(self.is_waiting, false);
        scan.set(self.value, 0.0);
    }
}
