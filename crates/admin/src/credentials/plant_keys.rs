//! The two keys that a whole plant shares, and how each gets its successor in a rotation.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::PlantDir;
use baton_files::provision;
use baton_wire::{ArbiterKey, PublicKey, PublicKeys, RevisionKey};

use super::Credentials;
use crate::files;

#[derive(Clone, Copy)]
pub enum PlantKey {
    Arbiter,
    Revisions,
}

impl PlantKey {
    fn path(self, plant: &PlantDir) -> PathBuf {
        match self {
            Self::Arbiter => plant.arbiter_key(),
            Self::Revisions => plant.revision_key(),
        }
    }

    fn next_path(self, plant: &PlantDir) -> PathBuf {
        self.path(plant).with_extension("next")
    }

    fn next_public(self, plant: &PlantDir) -> Result<Option<PublicKey>> {
        let path = self.next_path(plant);
        let read = || match self {
            Self::Arbiter => read_text(&path, ArbiterKey::from_text).map(|key| key.public()),
            Self::Revisions => read_text(&path, RevisionKey::from_text).map(|key| key.public()),
        };
        path.exists().then(read).transpose()
    }

    fn is_trusted(self, key: PublicKey, keys: &PublicKeys) -> bool {
        match self {
            Self::Arbiter => {
                keys.arbiter == key || keys.also.as_ref().is_some_and(|it| it.arbiter == key)
            }
            Self::Revisions => keys.revisers().any(|trusted| trusted == key),
        }
    }
}

impl Credentials {
    /// The next key of this kind, if it has one or `may_make` one. Only a key that is here is replaced.
    pub(super) fn next_key(&self, kind: PlantKey, may_make: bool) -> Result<Option<PublicKey>> {
        let plant = PlantDir::new(&self.dir);
        let arbiter_revises = || {
            self.manifest
                .lines()
                .iter()
                .any(|it| self.public_keys(it).is_ok_and(|it| it.revisions.is_none()))
        };
        let is_here =
            kind.path(&plant).exists() || plant.arbiter_key().exists() && arbiter_revises();
        if may_make && is_here && !kind.next_path(&plant).exists() {
            let text = match kind {
                PlantKey::Arbiter => provision::new_arbiter_key().to_text(),
                PlantKey::Revisions => provision::new_revision_key().to_text(),
            };
            files::write_private(&kind.next_path(&plant), text.as_bytes())?;
        }
        kind.next_public(&plant)
    }

    /// Signs with the next key from now on, provided that every line trusts that one.
    pub(super) fn switch_key(&self, kind: PlantKey) -> Result<()> {
        let plant = PlantDir::new(&self.dir);
        let Some(next) = kind.next_public(&plant)? else { return Ok(()) };
        for line in self.manifest.lines() {
            let is_trusted = kind.is_trusted(next, &self.public_keys(line)?);
            ensure!(
                is_trusted,
                "{line} lacks the plant's next key: finish rotating the whole plant first"
            );
        }
        files::write_private(&kind.path(&plant), &fs::read(kind.next_path(&plant))?)?;
        Ok(fs::remove_file(kind.next_path(&plant))?)
    }
}
