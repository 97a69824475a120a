//! The keys, certificates, directories and entries of nodes that come, go or move.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::disk::read_text;
use baton_files::keys::with_nodes_of;
use baton_files::layout::{LineDir, NodeDir, PlantDir};
use baton_files::provision;
use baton_model::Line;
use baton_wire::{NodeKey, PublicKeys};

use super::Credentials;
use super::certificates::{certify, certify_authority};
use crate::init::{is_split, share_dir};
use crate::manifest::{Kind, Manifest, Process};
use crate::{files, revise};

impl Credentials {
    /// Gives a key to each node that `target` adds, and returns the public keys of both lines' nodes.
    /// A key from an earlier try is kept, since that try may yet take effect.
    pub(crate) fn make_keys(&self, active: &Line, target: &Line) -> Result<PublicKeys> {
        let mut keys = with_nodes_of(&active.revision, self.public_keys(&active.name)?);
        let nodes = Process::all_of(target, &PlantDir::new(&self.dir), Path::new(""));
        for node in
            nodes.iter().filter(|node| node.is_node() && active.node_named(&node.id).is_none())
        {
            ensure!(
                keys.also.is_none(),
                "{}'s keys are being replaced, so nothing has changed; finish `baton rotate` first",
                active.name
            );
            let dir = node.node_dir(&self.dir);
            if !dir.key().exists() {
                clear_data(&dir)?;
                files::write_private(&dir.key(), provision::new_node_key().to_text().as_bytes())?;
            }
            keys.nodes
                .insert(node.id.clone(), read_text(&dir.key(), NodeKey::from_text)?[0].public());
        }
        Ok(keys)
    }

    /// Makes the manifest list the nodes of a revision that the line has decided, with all that they need to start.
    pub(crate) fn list_nodes(&mut self, line: &Line) -> Result<()> {
        self.dir = self.dir.canonicalize()?;
        let before: Vec<_> =
            self.nodes(&line.name).chain(self.manifest.devices(&line.name)).cloned().collect();
        let binary = before.first().and_then(|node| node.argv.first());
        let binary = Path::new(binary.context("processes.json names no program for the line")?);
        let wanted = Process::all_of(line, &PlantDir::new(&self.dir), binary).into_iter();
        let wanted = wanted.map(|node| self.settle(node, &before, binary));
        let wanted = wanted.collect::<Result<Vec<_>>>()?;
        for gone in before.iter().filter(|old| wanted.iter().all(|node| node.id != old.id)) {
            // Should its name return, it is another node, with another key.
            drop(fs::remove_file(gone.node_dir(&self.dir).key()));
        }
        let all = &mut self.manifest.processes;
        let is_replaced = |process: &Process| process.line == line.name && !process.is_adapter();
        let first = all.iter().position(is_replaced).unwrap_or(all.len());
        all.retain(|process| !is_replaced(process));
        all.splice(first..first, wanted);

        self.certify_newcomers(&line.name, &before)?;
        self.furnish_shares(line)?;
        let processes = self.provide_for(&line.name, binary)?;
        self.manifest.processes.retain(|process| process.line != line.name);
        self.manifest.processes.splice(first..first, processes);
        self.announce()
    }

    /// A node that stays keeps its entry. One that moves takes its keys along.
    fn settle(&self, mut node: Process, before: &[Process], binary: &Path) -> Result<Process> {
        node.locate(&node.plant_dir(&self.dir), binary);
        let Some(old) = before.iter().find(|old| old.id == node.id) else {
            // It is empty, and so says that the node must catch up.
            files::create_dir(&node.data)?;
            node.log.iter().try_for_each(|log| files::create_dir(log))?;
            return Ok(node);
        };
        if old.is_in_place_of(&node) {
            return Ok(old.clone());
        }
        let (from, to) = (old.node_dir(&self.dir), node.node_dir(&self.dir));
        if from.path() != to.path() && from.key().exists() {
            files::write_private(&to.key(), &fs::read(from.key())?)?;
            fs::remove_file(from.key())?;
        }
        Ok(node)
    }

    fn certify_newcomers(&mut self, line: &str, before: &[Process]) -> Result<()> {
        let all_have_tls =
            before.iter().filter(|it| it.kind == Kind::Copy).all(|it| it.authority.is_some());
        let is_due = |copy: &Process| {
            let is_new = copy.line == line && copy.kind == Kind::Copy && !before.contains(copy);
            is_new && (all_have_tls || !copy.address.is_loopback())
        };
        if self.manifest.processes.iter().any(is_due) {
            // The authority vouches only for the addresses that its own certificate names.
            certify_authority(&self.dir, &self.manifest.processes)?;
            certify(&self.dir, &mut self.manifest.processes, is_due)?;
        }
        Ok(())
    }

    /// A new host's share has none of the line's files yet.
    fn furnish_shares(&self, line: &Line) -> Result<()> {
        let keys = with_nodes_of(&line.revision, self.public_keys(&line.name)?);
        self.publish(&line.name, LineDir::public_keys, &keys.to_text())?;
        let tokens = fs::read_to_string(self.line_dir(&line.name).api_tokens())?;
        self.publish(&line.name, LineDir::api_tokens, &tokens)?;
        let shares = self.nodes(&line.name).filter(|_| is_split(&self.dir));
        shares
            .map(|node| node.line_dir(&self.dir))
            .try_for_each(|dir| revise::write(&dir, &line.revision))
    }

    /// The manifest comes last, since a supervisor starts whatever appears in it.
    fn announce(&mut self) -> Result<()> {
        let directory = serde_json::to_vec_pretty(&self.manifest.directory())?;
        let hosts = self.manifest.processes.iter().map(|process| process.address);
        let hosts: BTreeSet<_> = hosts.filter(|_| is_split(&self.dir)).collect();
        for dir in
            hosts.into_iter().map(|host| share_dir(&self.dir, host)).chain([self.dir.clone()])
        {
            files::write_public(&PlantDir::new(dir).directory(), &directory)?;
        }
        let Manifest { console, processes, .. } = &self.manifest;
        if !processes
            .iter()
            .filter_map(|it| it.http.as_ref())
            .any(|root| console.starts_with(&format!("{root}/")))
        {
            // The key of a copy that was added elsewhere is not here. `baton console` says so.
            drop(self.manifest.renew_console_link(&self.dir));
        }
        self.list_in_shares()?;
        self.manifest.save(&self.dir)?;
        self.distribute()
    }
}

/// A new node must not find the disk of an earlier one of its name, which would pass for its own.
fn clear_data(dir: &NodeDir) -> Result<()> {
    let data = dir.data();
    let Ok(open) = File::open(&data) else { return Ok(()) };
    ensure!(
        open.try_lock().is_ok(),
        "a node that was removed is still running from {}, so nothing has changed; stop it first",
        dir.path().display()
    );
    fs::remove_dir_all(&data).with_context(|| format!("cannot remove {}", data.display()))
}
