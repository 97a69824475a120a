//! Replacing the keys of a running plant.
//!
//! Nodes whose keys are one step apart work together, so no step begins until every node has taken
//! the last. All progress is in the files, so a rotation that is interrupted can be run again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_files::layout::{LineDir, PlantDir};
use baton_files::provision;
use baton_model::Signed;
use baton_wire::{ArbiterKey, Editions, NodeKey, PublicKey, PublicKeys};
use futures_util::future::join_all;
use tokio::time::sleep;

use super::{Credentials, POLL, Succession};
use crate::apply::{Running, silent};
use crate::client::{LineClient, Link};
use crate::files;
use crate::manifest::{Manifest, Process};

/// Longer than any lease, so that none that an old key signed is still in use.
const LEASES_RUN_OUT: Duration = Duration::from_secs(3);

/// A node that is only starting has been heard by then.
const RESTARTING: Duration = Duration::from_secs(10);

/// What a rotation replaces, beside its lines' secrets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// Nothing.
    Lines,
    /// The plant's key, and the arbiter's and the authority's if they are here.
    Plant,
    /// The same, whatever that costs the plant's clients.
    AfterTheft,
}

/// The steps of a rotation, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Every node gets a new key, and trusts the others' new ones beside the old.
    Trust,
    /// Every node signs with its new key, and copies get new certificates.
    Switch,
    /// The old keys are trusted no more, and erased.
    Retire,
}

/// The nodes that must take a step before the next.
#[derive(Clone, Copy)]
struct Awaited {
    patience: Duration,
    /// Otherwise it is those that are heard, so long as the line has a majority.
    are_all: bool,
}

impl Step {
    fn after(Editions { used, also }: Editions) -> Self {
        match also {
            None => Self::Trust,
            Some(next) if next > used => Self::Switch,
            Some(_) => Self::Retire,
        }
    }
}

impl Credentials {
    /// Gives every node and adapter of these lines a new secret. It waits up to `patience` for the
    /// nodes to take each step.
    ///
    /// A rotation that was interrupted is finished first. Its keys may have been stolen since, so
    /// they are then replaced like any others. It is finished even without the nodes that are silent,
    /// since a dead one cannot be replaced until then.
    pub async fn rotate(
        &mut self,
        lines: &[&str],
        extent: Extent,
        patience: Duration,
        tell: impl Fn(Step),
    ) -> Result<Succession> {
        let succession = self.succession(extent)?;
        let unfinished = self.unfinished_rotations(lines)?;
        let unfinished: Vec<_> = unfinished.iter().map(String::as_str).collect();
        let all = Vec::from_iter(BTreeSet::from_iter([lines, &unfinished].concat()));
        // A step that was cut short may have reached only some shares.
        all.iter().try_for_each(|line| self.publish_keys(line, &self.public_keys(line)?))?;
        let (the_living, everybody) =
            (Awaited { patience, are_all: false }, Awaited { patience, are_all: true });
        if !unfinished.is_empty() {
            self.bring_keys(&unfinished, the_living).await?;
            self.take_remaining_steps(&unfinished, Succession::None, the_living, &tell).await?;
        }
        self.bring_keys(&all, everybody).await?;

        let [arbiter, plant] = self.signers_paths();
        let replaced = [plant.1].into_iter().chain(arbiter.0.exists().then_some(arbiter.1));
        if extent != Extent::Lines {
            for next in replaced {
                files::write_private(&next, provision::new_arbiter_key().to_text().as_bytes())?;
            }
        }
        self.take_remaining_steps(lines, succession, everybody, &tell).await?;
        self.replace_adapters_tokens(lines).await?;
        if succession == Succession::Prepared {
            self.prepare_succession()?;
        }
        Ok(succession)
    }

    /// The lines that must finish a rotation before these can begin one. While the arbiter's key or the plant's
    /// is half replaced, that is every line.
    pub fn unfinished_rotations(&self, lines: &[&str]) -> Result<Vec<String>> {
        let mut unfinished = Vec::new();
        for line in self.manifest.lines() {
            if self.signers_paths().iter().any(|it| it.1.exists())
                || lines.contains(&line) && self.public_keys(line)?.also.is_some()
            {
                unfinished.push(line.to_owned());
            }
        }
        Ok(unfinished)
    }

    /// A line that is in no rotation takes all three.
    async fn take_remaining_steps(
        &mut self,
        lines: &[&str],
        succession: Succession,
        awaited: Awaited,
        tell: impl Fn(Step),
    ) -> Result<()> {
        let next = |&line| Ok((line, Step::after(self.public_keys(line)?.editions())));
        let lines: Vec<_> = lines.iter().map(next).collect::<Result<_>>()?;
        let [arbiter, plant] = self.signers_paths().map(|it| public_key_at(&it.1));
        let signers = [arbiter?, plant?];
        for step in [Step::Trust, Step::Switch, Step::Retire] {
            let due: Vec<_> = lines.iter().filter(|(_, next)| *next <= step).map(|l| l.0).collect();
            if due.is_empty() {
                continue;
            }
            tell(step);
            match step {
                Step::Trust => due.iter().try_for_each(|line| self.trust(line, signers))?,
                Step::Switch => self.switch(&due, succession)?,
                Step::Retire => {
                    sleep(LEASES_RUN_OUT).await;
                    if self.is_authority() {
                        self.retire_certificates(&due)?;
                    }
                    due.iter().try_for_each(|line| self.retire(line))?;
                }
            }
            self.bring_keys(&due, awaited).await?;
        }
        Ok(())
    }

    /// The keys that a line's nodes should have.
    pub fn public_keys(&self, line: &str) -> Result<PublicKeys> {
        read(&self.line_dir(line).public_keys(), PublicKeys::from_text)
    }

    fn trust(&self, line: &str, [arbiter, plant]: [Option<PublicKey>; 2]) -> Result<()> {
        let old = self.public_keys(line)?;
        let mut nodes = BTreeMap::new();
        for node in self.nodes(line) {
            let new = provision::new_node_key();
            self.keep_keys(node, &old, &new.to_text())?;
            nodes.insert(node.id.clone(), new.public());
        }
        let edition = old.edition + 1;
        let (arbiter, founding) = (arbiter.unwrap_or(old.arbiter), old.founding.clone());
        let plant = plant.or(old.plant);
        let replaced = Some(old.plants_key()).filter(|&it| it != plant.unwrap_or(arbiter));
        let former_plant_keys = old.former_plant_keys.iter().copied().chain(replaced).collect();
        let new = PublicKeys {
            edition,
            founding,
            plant,
            former_plant_keys,
            joined: old.joined.clone(),
            ..PublicKeys::first(arbiter, nodes)
        };
        self.publish_keys(line, &PublicKeys { also: Some(new.into()), ..old })
    }

    fn switch(&mut self, lines: &[&str], succession: Succession) -> Result<()> {
        self.switch_signers()?;
        if self.is_authority() {
            self.replace_certificates(lines, succession)?;
        }
        // The console's link was sealed with a key that is about to go.
        self.manifest.renew_console_link(&self.dir)?;
        self.manifest.save(&self.dir)?;
        lines.iter().try_for_each(|line| {
            let mut old = self.public_keys(line)?;
            let new = old.also.take().context("another edition has gone from the public keys")?;
            self.publish_keys(line, &PublicKeys { also: Some(old.into()), ..*new })
        })?;
        self.note_realms()
    }

    fn retire(&self, line: &str) -> Result<()> {
        let (new, list) =
            (PublicKeys { also: None, ..self.public_keys(line)? }, self.token_list(line)?);
        // A copy forgets a list with the key that signed it, and would then take any share's.
        let is_good = |it: &Signed| it.is_signed(|text, by| new.plants_key().verify(text, by));
        if list.signed.as_ref().is_some_and(|it| !is_good(it)) {
            self.publish_list(line, list, &[])?;
        }
        self.publish_keys(line, &new)?;
        self.nodes(line).try_for_each(|node| self.keep_keys(node, &new, ""))
    }

    /// Leaves in a node's file only its secret of that edition, and `more`.
    fn keep_keys(&self, node: &Process, edition: &PublicKeys, more: &str) -> Result<()> {
        let path = node.node_dir(&self.dir).key();
        let secrets = read(&path, NodeKey::from_text)?;
        let kept = secrets.iter().find(|key| edition.nodes.get(&node.id) == Some(&key.public()));
        let kept = kept.with_context(|| format!("{} is not this node's key", path.display()))?;
        files::write_private(&path, (kept.to_text() + more).as_bytes())
    }

    /// A line that has its identity from its keys must go on having it when those are gone.
    pub(super) fn publish_keys(&self, line: &str, keys: &PublicKeys) -> Result<()> {
        let identity = keys.founding.is_none().then_some(self.public_keys(line)?.line_identity());
        self.publish(line, LineDir::public_keys, &PublicKeys { identity, ..keys.clone() }.to_text())
    }

    /// The files of the arbiter's key and of the plant's, each with that of its successor.
    fn signers_paths(&self) -> [(PathBuf, PathBuf); 2] {
        let plant = PlantDir::new(&self.dir);
        [plant.arbiter_key(), plant.key()].map(|it| (it.clone(), it.with_extension("next")))
    }

    /// Has the arbiter and the plant sign with their next keys, provided that every line trusts those.
    fn switch_signers(&self) -> Result<()> {
        for (path, next_path) in self.signers_paths().into_iter().filter(|it| it.1.exists()) {
            let next = read(&next_path, ArbiterKey::from_text)?;
            let has_it = |it: &PublicKeys| [it.arbiter, it.plants_key()].contains(&next.public());
            for line in self.manifest.lines() {
                let keys = self.public_keys(line)?;
                ensure!(
                    has_it(&keys) || keys.also.as_deref().is_some_and(has_it),
                    "{line} lacks the next key of the arbiter or the plant: finish rotating the whole plant first"
                );
            }
            files::write_private(&path, next.to_text().as_bytes())?;
            fs::remove_file(next_path)?;
        }
        Ok(())
    }

    async fn bring_keys(
        &self,
        lines: &[&str],
        Awaited { patience, are_all }: Awaited,
    ) -> Result<()> {
        // A dead host fails that, and the nodes themselves say whether it has reached the others.
        self.distribute().or_else(|error| if are_all { Err(error) } else { Ok(()) })?;
        let began = Instant::now();
        let wait = async |line: &&str| {
            let (client, wanted) = (LineClient::new(&self.manifest, line), self.public_keys(line)?);
            loop {
                let behind = self.nodes_without(&client, wanted.editions()).await;
                let may_leave_some = !are_all && began.elapsed() >= patience.min(RESTARTING);
                if behind.is_empty() || may_leave_some && can_do_without(&client, &behind).await {
                    return Ok(());
                }
                ensure!(
                    began.elapsed() < patience || !are_all && !may_leave_some,
                    "on {line}, {} must be running with the files that are here; nothing is \
                     broken, so see to that and run this again. If one is dead for good, run this again \
                     and then `baton replace`",
                    behind.join(", ")
                );
                sleep(POLL).await;
            }
        };
        join_all(lines.iter().map(wait)).await.into_iter().collect()
    }

    /// The nodes that are not known to have these keys.
    async fn nodes_without(&self, client: &LineClient, wanted: Editions) -> Vec<String> {
        let mut behind: Vec<_> = self.nodes(client.name()).map(|node| node.id.clone()).collect();
        for status in client.statuses().await.into_iter().flatten() {
            let gateways = status.gateways.into_iter().filter(|gateway| gateway.link == Link::Up);
            let all = gateways.map(|g| (g.name, g.keys)).chain([(status.copy, Some(status.keys))]);
            for (name, _) in all.filter(|(_, keys)| *keys == Some(wanted)) {
                behind.retain(|node| *node != name);
            }
        }
        behind
    }
}

/// Whether a majority serves, and these nodes are all silent.
async fn can_do_without(line: &LineClient, nodes: &[String]) -> bool {
    silent(line, nodes.iter().cloned().collect()).await.len() == nodes.len()
        && Running::of(line).await.is_ok()
}

/// The key that signs a plant's revisions and its lists of tokens. A plant that has had none of its own uses its arbiter's.
pub fn plants_key(dir: &Path) -> Result<ArbiterKey> {
    let plant = PlantDir::new(dir);
    if plant.key().exists() {
        return provision::plant_key(&plant);
    }
    let first = plant.line(Manifest::load(dir)?.lines().first().context("the plant has no line")?);
    let keys = read(&first.public_keys(), PublicKeys::from_text);
    ensure!(
        keys.is_ok_and(|it| it.plant.is_none()) && plant.arbiter_key().exists(),
        "only the plant's key can sign this: put {} back, or make a new one with `baton rotate` where `baton init` ran",
        plant.key().display()
    );
    provision::arbiter(&plant)
}

fn public_key_at(path: &Path) -> Result<Option<PublicKey>> {
    path.exists().then(|| Ok(read(path, ArbiterKey::from_text)?.public())).transpose()
}

fn read<T>(path: &Path, parse: fn(&str) -> Result<T, baton_wire::KeyError>) -> Result<T> {
    let read = || anyhow::Ok(parse(&baton_model::read_text(path)?)?);
    read().with_context(|| format!("cannot use {}", path.display()))
}
