//! Adds lines to a plant, which may be running. Its other lines are only told their names.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::PlantDir;
use baton_files::load;
use baton_model::Line;
use baton_wire::PublicKeys;
use rayon::prelude::*;

use super::certificates::{certify_authority, vouch_for};
use super::{Credentials, Grant, certify};
use crate::apply::Taker;
use crate::init::{self, LineFile};
use crate::manifest::{Manifest, Process};

impl Credentials {
    /// Adds all of these lines or none. Each accepts the tokens that were made for the whole plant.
    pub async fn add_lines(
        &mut self,
        lines: &[LineFile],
        binary: &Path,
        are_isolated: bool,
    ) -> Result<()> {
        self.dir = self.dir.canonicalize()?;
        self.check_ports(&self.manifest.lines(), lines.iter().map(|it| &it.line))?;
        for LineFile { line: line @ Line { name, .. }, .. } in lines {
            Taker { dir: &self.dir, line: name, claims: &line.claims(), are_isolated }
                .take_from_the_others("baton line add")
                .await?;
            ensure!(
                self.paths_of(name).is_empty(),
                "files of an earlier {name} are left in the plant: run `baton line remove {name}` first"
            );
        }
        self.catch_up(None).await?;
        let before = self.manifest.clone();
        // No list names them yet, so none of their disks has been used.
        self.write_lines(lines, &std::path::absolute(binary)?).inspect_err(|_| {
            for it in lines.iter().flat_map(|it| self.paths_of(&it.line.name)) {
                _ = fs::remove_dir_all(it);
            }
            self.manifest = before;
        })?;
        init::write_lists(&self.dir, &self.manifest)?;
        self.tell_the_neighbours(|neighbours| {
            neighbours.extend(lines.iter().map(|it| it.line.name.clone()));
            true
        })
        .await
    }

    /// The processes of a plant that is being made, and so has no manifest on disk yet, with their adapters.
    pub(crate) fn with_first_adapters(
        dir: &Path,
        manifest: &Manifest,
        binary: &Path,
    ) -> Result<Vec<Process>> {
        let lock = fs::File::open(PlantDir::new(dir).lines())?;
        let plant = Self { dir: dir.into(), manifest: manifest.clone(), distribute: None, lock };
        let lines = manifest.lines().into_par_iter().map(|name| plant.provide_for(name, binary));
        Ok(lines.collect::<Result<Vec<_>>>()?.concat())
    }

    /// A list of tokens reaches the running copies by itself, and so tells any directory that asks them which lines it lacks.
    pub(super) async fn tell_the_neighbours(
        &mut self,
        changes: impl Fn(&mut BTreeSet<String>) -> bool,
    ) -> Result<()> {
        self.catch_up(None).await?;
        let mut changed = Vec::new();
        for line in self.manifest.lines() {
            let mut list = self.token_list(line)?;
            if changes(&mut list.neighbours) {
                self.publish_list(line, list, &[])?;
                changed.push(line);
            }
        }
        super::offer_tokens(&self.dir, &self.manifest, &changed).await
    }

    /// Checks that new lines fit together, and beside the ports of `others`. Only those themselves know their devices.
    pub(super) fn check_ports<'a>(
        &self,
        others: &[&str],
        new: impl Iterator<Item = &'a Line>,
    ) -> Result<()> {
        let ports_of = |name: &&str| {
            let mut line = load::line_unverified(&self.line_dir(name))?;
            for it in line.gateways.iter_mut() {
                it.devices.retain(|it| it.is_simulated);
            }
            Ok(line)
        };
        let others = others.par_iter().map(ports_of).collect::<Result<Vec<_>>>()?;
        let new: Vec<&Line> = new.collect();
        init::check_apart(others.iter().chain(new))
    }

    /// The tokens that were made for the whole plant, and that every line still accepts.
    pub fn common_tokens(&self) -> Result<BTreeMap<String, Grant>> {
        let lists = self.manifest.lines().into_iter().map(|line| self.token_list(line));
        let lists = lists.collect::<Result<Vec<_>>>()?;
        let mut common = lists.first().map(|it| it.tokens.0.clone()).unwrap_or_default();
        common.retain(|name, grant| {
            let is_local = lists.iter().any(|it| it.local.contains(name))
                && !grant.is_for(&self.manifest.token);
            !is_local && lists.iter().all(|it| it.tokens.0.get(name) == Some(grant))
        });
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
        self.check_can_certify()?;
        if let Some(pem) = self.sites_authority() {
            for it in new.iter_mut().filter(|it| it.http.is_some()) {
                vouch_for(it, &pem);
            }
            return Ok(());
        }
        let old = &self.manifest.processes;
        let has_tls = old.iter().any(|it| it.authority.is_some());
        if has_tls {
            // An address that came with a gateway may not be among them.
            let of_copies = |all: &[Process]| {
                BTreeSet::from_iter(
                    all.iter().filter(|it| it.http.is_some()).flat_map(Process::all_addresses),
                )
            };
            if !of_copies(new).is_subset(&of_copies(old)) {
                certify_authority(&self.dir, &[old, &*new].concat())?;
            }
        }
        certify(&self.dir, new, |copy| copy.needs_tls(has_tls))
    }
}
