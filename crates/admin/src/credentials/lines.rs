//! Adds lines to a plant, which may be running. No file of its other lines changes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::PlantDir;
use baton_model::Line;
use baton_wire::PublicKeys;
use rayon::prelude::*;

use super::certificates::certify_authority;
use super::{Credentials, Grant, certify};
use crate::init::{self, LineFile};
use crate::manifest::Process;

impl Credentials {
    /// Adds all of these lines or none. Each accepts the tokens that are good on every other line.
    pub fn add_lines(&mut self, lines: &[LineFile], binary: &Path) -> Result<()> {
        self.dir = self.dir.canonicalize()?;
        let others =
            self.manifest.lines().into_par_iter().map(|it| Line::load(self.line_dir(it).config()));
        let others = others.collect::<Result<Vec<_>, _>>()?;
        init::check_apart(others.iter().chain(lines.iter().map(|it| &it.line)))?;
        for LineFile { line: Line { name, .. }, .. } in lines {
            ensure!(
                self.paths_of(name).is_empty(),
                "files of an earlier {name} are left in the plant: run `baton line remove {name}` first"
            );
        }
        let before = self.manifest.clone();
        // No list names them yet, so none of their disks has been used.
        self.write_lines(lines, &std::path::absolute(binary)?).inspect_err(|_| {
            lines
                .iter()
                .flat_map(|it| self.paths_of(&it.line.name))
                .for_each(|it| drop(fs::remove_dir_all(it)));
            self.manifest = before;
        })?;
        init::write_lists(&self.dir, &self.manifest)
    }

    /// The tokens that every line accepts, other than adapters'.
    pub fn common_tokens(&self) -> Result<BTreeMap<String, Grant>> {
        let lines = self.manifest.lines().into_iter().map(|line| self.tokens(line));
        let mut lines = lines.collect::<Result<Vec<_>>>()?;
        let mut common = lines.pop().unwrap_or_default();
        common.retain(|name, grant| lines.iter().all(|tokens| tokens.get(name) == Some(grant)));
        for (_, _, name) in self.manifest.nodes().flat_map(|copy| self.adapters_beside(copy)) {
            common.remove(&name);
        }
        Ok(common)
    }

    fn write_lines(&mut self, lines: &[LineFile], binary: &Path) -> Result<()> {
        let (plant, tokens) = (PlantDir::new(&self.dir), self.common_tokens()?);
        // The arbiter's own key may be kept elsewhere.
        let sibling =
            self.line_dir(self.manifest.lines().first().context("the plant has no line")?);
        let keys = read_text(&sibling.public_keys(), PublicKeys::from_text)?;
        lines.par_iter().try_for_each(|it| {
            it.write(&plant, (keys.arbiter, keys.plant), &self.manifest.token)
        })?;

        let mut new =
            Vec::from_iter(lines.iter().flat_map(|it| Process::all_of(&it.line, &plant, binary)));
        if init::is_split(&self.dir) {
            new.iter_mut().try_for_each(|it| init::move_to_share(&self.dir, it, binary))?;
        }
        self.certify_newcomers(&mut new)?;
        let old = self.manifest.processes.len();
        self.manifest.processes.extend(new);
        let mut with_adapters = Vec::new();
        for LineFile { line, .. } in lines {
            self.publish_tokens(&line.name, tokens.clone())?;
            with_adapters.extend(self.provide_for(&line.name, binary)?);
        }
        self.manifest.processes.splice(old.., with_adapters);
        self.manifest.note_realms(&self.dir)
    }

    /// The authority vouches only for the addresses in its own certificate. It keeps its key, so
    /// clients that have the last certificate go on trusting the other lines.
    pub(super) fn certify_newcomers(&self, new: &mut [Process]) -> Result<()> {
        let (plant, old) = (PlantDir::new(&self.dir), &self.manifest.processes);
        let has_tls = old.iter().any(|it| it.authority.is_some());
        if has_tls {
            let key = plant.authority_key();
            ensure!(key.exists(), "new copies need certificates: put {} back first", key.display());
            let known = BTreeSet::from_iter(old.iter().flat_map(Process::all_addresses));
            if !new.iter().flat_map(Process::all_addresses).all(|it| known.contains(&it)) {
                certify_authority(&self.dir, &[old, &*new].concat())?;
            }
        }
        certify(&self.dir, new, |copy| copy.needs_tls(has_tls))
    }
}
