//! New versions for registers whose numbers have changed their meaning.
//!
//! A renewal fails the conditions of those who read the register before. It is no write: a register that was never
//! written stays so, and a survivor's write from before it still lands, unless that number now stands for another choice.

use std::collections::BTreeMap;

use baton_model::Renewal;

use super::{Cell, Change, State};
use crate::{Register, Version};

/// Each register's last renewal, with the version of its entry.
pub(super) type Renewals = BTreeMap<Register, (Version, Renewal)>;

impl State {
    /// A declared register as clients read it, with the version that their conditions must name.
    pub fn as_read(&self, register: Register) -> Cell {
        let cell = self.at(register);
        let version = match self.annex.renewals.get(&register) {
            None => cell.version,
            Some((_, it)) if cell.version == Version::INITIAL => Version::unwritten(it.edit),
            Some(&(renewed, _)) => cell.version.max(renewed),
        };
        Cell { version, ..cell }
    }

    /// Whether a register has had this renewal, or a later one.
    pub fn has_renewed(&self, register: Register, renewal: &Renewal) -> bool {
        self.annex.renewals.get(&register).is_some_and(|it| it.1.edit >= renewal.edit)
    }

    pub(super) fn renew(&mut self, renewals: &[(Register, Renewal)], change: &mut Change) {
        for (register, renewal) in renewals {
            if !self.has_renewed(*register, renewal) {
                let entered = (Version::of(change.position), renewal.clone());
                self.annex.renewals.insert(*register, entered);
                change.renewed.push((*register, self.as_read(*register)));
            }
        }
    }

    pub(super) fn renewed_at(&self, register: Register) -> Version {
        self.annex.renewals.get(&register).map_or(Version::INITIAL, |it| it.0)
    }

    /// Whether a value that was written `after` that version may have stood for another choice.
    pub(super) fn is_void(&self, register: Register, value: f64, after: Version) -> bool {
        self.annex.renewals.get(&register).is_some_and(|(renewed, it)| {
            after < *renewed && it.void.iter().any(|&number| f64::from(number) == value)
        })
    }
}
