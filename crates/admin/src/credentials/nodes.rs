//! Gives a plant the files of nodes that join a running line, and unlists those that leave. The nodes that stay need
//! none of this: the revision brings them the newcomers' keys.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::PlantDir;
use baton_files::{load, provision};
use baton_model::Line;
use baton_wire::{NodeKey, NodePublic};

use super::Credentials;
use crate::manifest::{Kind, Process};
use crate::{files, init};

impl Credentials {
    /// Opens them between the steps of other lines' changes, which are short.
    pub(crate) fn open_in_turn(dir: &Path) -> Result<Self> {
        // Our own threads stand in a queue, so that the deadline is for one step and not for every line's.
        static QUEUE: Mutex<()> = Mutex::new(());
        let _at_its_head = QUEUE.lock();
        Self::open(dir, None)
    }

    /// Checks that a line could be given the nodes of this file.
    pub fn check_newcomers(&self, line: &Line) -> Result<()> {
        ensure!(
            self.unfinished_rotations(&[&line.name])?.is_empty(),
            "its keys are half replaced: run `baton rotate` again first, which finishes that even if a node is dead"
        );
        let plant = PlantDir::new(&self.dir);
        let ours = Process::all_of(line, &plant, Path::new(""));
        let is_new = |it: &Process| {
            self.manifest.process(&it.process_id()).is_none_or(|old| old.address != it.address)
        };
        if ours.iter().any(|it| it.kind == Kind::Copy && is_new(it)) {
            self.check_can_certify()?;
        }
        let is_near = |it: &&Process| {
            it.line != line.name && ours.iter().any(|new| new.address == it.address)
        };
        let mut near =
            Vec::from_iter(self.manifest.processes.iter().filter(is_near).map(|it| &*it.line));
        near.dedup();
        self.check_ports(&near, [line].into_iter())
    }

    /// The edition and the public key of a node that is about to join. Its secret is kept until it has.
    pub fn key_for_newcomer(&self, line: &str, name: &str) -> Result<(u32, NodePublic)> {
        let path = self.newcomers_key(line, name);
        if !path.exists() {
            files::write_private(&path, provision::new_node_key().to_text().as_bytes())?;
        }
        let secrets = read_text(&path, NodeKey::from_text)?;
        let secret =
            secrets.first().with_context(|| format!("{} is empty: delete it", path.display()))?;
        Ok((self.public_keys(line)?.edition, secret.public()))
    }

    /// Makes the plant's files and lists fit the revision in a line's directory. Returns the nodes that it has listed.
    pub fn follow_nodes(&mut self, name: &str) -> Result<Vec<String>> {
        self.dir = self.dir.canonicalize()?;
        let (line, before) = (load::line(&self.line_dir(name))?, self.manifest.clone());
        let binary =
            self.nodes(name).find_map(|it| it.argv.first()).context("the line has no process")?;
        let binary = PathBuf::from(binary);
        let mut wanted = Process::all_of(&line, &PlantDir::new(&self.dir), &binary);
        wanted.retain(|it| !it.is_node() || line.member_named(&it.id).is_some());
        let listed = |it: &Process| {
            before
                .process(&it.process_id())
                .filter(|old| (old.joined, old.address) == (it.joined, it.address))
        };

        self.publish_nodes_keys(&line)?;
        let mut new = Vec::from_iter(wanted.iter().filter(|it| listed(it).is_none()).cloned());
        new.iter_mut().try_for_each(|it| self.furnish_newcomer(it, &binary))?;
        if new.iter().any(|it| it.kind == Kind::Copy) {
            self.certify_newcomers(&mut new)?;
        }
        for left in before.copies(name).filter(|it| line.member_named(&it.id).is_none()) {
            self.adapters_beside(left)
                .try_for_each(|(.., token)| self.set_grant(&[name], &token, None))?;
        }
        let processes = wanted.iter().filter_map(|it| {
            let known = listed(it).or(new.iter().find(|new| new.id == it.id))?.clone();
            Some(Process {
                seat: it.seat,
                host: it.host.clone(),
                partner_of: it.partner_of.clone(),
                ..known
            })
        });
        self.list(name, processes.collect());
        if before.adapters().any(|it| it.line == name) {
            self.list(name, self.provide_for(name, &binary)?);
        }
        for adapter in self.manifest.adapters().filter(|it| listed(it).is_none()) {
            super::site_files::inherit(&self.dir, &self.manifest, adapter)?;
        }
        if self.manifest != before {
            self.manifest.note_realms(&self.dir)?;
            self.write_lists_after(before.processes.first())?;
        }
        Ok(new.into_iter().filter(Process::is_node).map(|it| it.id).collect())
    }

    fn list(&mut self, line: &str, processes: Vec<Process>) {
        let all = &mut self.manifest.processes;
        let first = all.iter().position(|it| it.line == line).unwrap_or(all.len());
        all.retain(|it| it.line != line);
        all.splice(first..first, processes);
    }

    fn publish_nodes_keys(&self, line: &Line) -> Result<()> {
        let before = self.public_keys(&line.name)?;
        let mut keys = before.clone();
        keys.nodes.retain(|name, _| line.node_named(name).is_some());
        keys.joined.retain(|name, _| line.node_named(name).is_some());
        for (&node, admission) in &line.membership.admissions {
            let name = line.name_of(node);
            if keys.joined.insert(name.into(), admission.revision) != Some(admission.revision) {
                keys.nodes.insert(name.into(), admission.key.into());
            }
        }
        if keys == before { Ok(()) } else { self.publish_keys(&line.name, &keys) }
    }

    fn furnish_newcomer(&self, process: &mut Process, binary: &Path) -> Result<()> {
        process.locate(&process.plant_dir(&self.dir), binary);
        let has_the_line = self.nodes(&process.line).any(|it| it.address == process.address);
        if init::is_split(&self.dir) && !has_the_line {
            init::copy_line_files(&self.line_dir(&process.line), &process.line_dir(&self.dir))?;
        }
        let (Some(joined), key) = (process.joined, self.newcomers_key(&process.line, &process.id))
        else {
            return Ok(());
        };
        let dir = process.node_dir(&self.dir);
        if key.exists() {
            // An earlier node of its name may still be running on that disk.
            if dir.data().exists() {
                fs::rename(dir.data(), dir.data().with_extension(format!("before-{joined}")))?;
            }
            init::rename(&key, &dir.key())?;
        }
        ensure!(
            dir.key().exists(),
            "the key of {} is where it was admitted: run this there",
            process.id
        );
        files::create_dir(&dir.data())
    }

    /// No node's name has a dot.
    fn newcomers_key(&self, line: &str, name: &str) -> PathBuf {
        self.line_dir(line).path().join(format!("{name}.key"))
    }
}
