//! Takes a running line through the revisions that change its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_api::Neighbour;
use baton_model::{Deed, Fate, Line, NodeId, Step};
use tokio::time::sleep;

use super::{ArbiterKey, Proposal, Running, await_nodes};
use crate::client::{LineClient, State};
use crate::credentials::Credentials;
use crate::init::LineFile;
use crate::manifest::Manifest;

const LOOK_EVERY: Duration = Duration::from_millis(150);
/// For one step. It outlasts a restart, a takeover, and the lease for which both sets of voters must drive.
const PATIENCE: Duration = Duration::from_secs(20);
/// For a gateway that has lost its devices to leave their outputs safe, before it is stopped.
const RETREATING: Duration = Duration::from_secs(1);

/// One line on its way to a file with other nodes.
pub struct NodeChange<'a> {
    dir: &'a Path,
    file: &'a LineFile,
    /// What was shown, and agreed to.
    agreed: &'a Proposal,
    key: &'a ArbiterKey,
    line: LineClient,
    /// The nodes that this command has listed, or given a new life.
    starting: BTreeSet<String>,
    /// The next revision, once it has been sent. It may have been saved though no copy has said so.
    sent: Option<Deed>,
    /// Whether a person has said that any gateway which cannot be told is cut off from its devices.
    pub are_isolated: bool,
    /// The number of the revision that the line was last seen to run.
    pub number: u64,
}

/// How far one look at a line has taken it.
enum Progress {
    Saved(Step),
    /// It waits for these nodes to be started, or for none if it is done.
    Awaits(Vec<String>),
}

impl<'a> NodeChange<'a> {
    /// Begins nothing yet.
    pub fn new(
        dir: &'a Path,
        manifest: &Manifest,
        file: &'a LineFile,
        agreed: &'a Proposal,
        key: &'a ArbiterKey,
    ) -> Self {
        let (line, number) =
            (LineClient::new(manifest, &file.line.name), agreed.deed.replaces.number());
        Self {
            dir,
            file,
            agreed,
            key,
            line,
            starting: BTreeSet::new(),
            sent: None,
            are_isolated: false,
            number,
        }
    }

    /// Takes every step that it can, and `tell`s of each. Returns the nodes that must be started before it can go on, or none if it is done.
    pub async fn advance(&mut self, tell: impl Fn(&Step)) -> Result<Vec<String>> {
        let mut since = Instant::now();
        loop {
            let progress = match Running::of(&self.line).await {
                Ok(running) => match running.check_introduced(self.dir, self.are_isolated).await {
                    Ok(()) => {
                        self.catch_up_with(&running)?;
                        self.take_step(running).await
                    }
                    Err(error) => Err(error),
                },
                Err(_) => Err(anyhow::anyhow!("no majority of its copies is serving")),
            };
            match progress {
                Ok(Progress::Awaits(nodes)) => return Ok(nodes),
                Ok(Progress::Saved(step)) => (_, since) = (tell(&step), Instant::now()),
                Err(_) if since.elapsed() < PATIENCE => sleep(LOOK_EVERY).await,
                Err(error) => return Err(error).with_context(|| format!("the change of the nodes of {} is not finished; see `baton status`, and run this again", self.line.name())),
            }
        }
    }

    /// Waits until these nodes are at work, and returns any that are still not at the `deadline`.
    pub async fn await_start(&self, nodes: &[String], deadline: Instant) -> Vec<String> {
        loop {
            let absent = self.absent(nodes.iter().cloned().collect()).await;
            if absent.is_empty() || Instant::now() >= deadline {
                return absent;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn catch_up_with(&mut self, running: &Running) -> Result<()> {
        let is_ours = self.sent.take_if(|it| it.revision == running.revision).is_some();
        ensure!(
            is_ours || running.revision.number() == self.number,
            "another revision of {} was applied meanwhile; look at `baton revisions`, and apply again",
            self.line.name()
        );
        self.number = running.revision.number();
        self.starting.extend(running.write_nodes(self.dir)?);
        self.line = LineClient::new(&Manifest::load(self.dir)?, self.line.name());
        Ok(())
    }

    async fn take_step(&mut self, running: Running) -> Result<Progress> {
        let step = running
            .revision
            .steps_to(&self.file.text, &self.file.line, running.is_driven)?
            .into_iter()
            .next();
        let absent = self.absent(self.needed_for(step.as_ref(), &running)?).await;
        if !absent.is_empty() {
            return Ok(Progress::Awaits(absent));
        }
        self.line.choose_copy().await;
        await_nodes(&self.line, self.number, |_| ()).await?;
        let Some(step) = step else { return Ok(Progress::Awaits(Vec::new())) };
        if matches!(step, Step::Dismiss(_))
            && running.revision.has_files(&self.file.text, &self.file.line)
        {
            sleep(RETREATING).await;
        }
        let line = running.revision.line()?;
        let mut dismissed = line.membership.dismissed.iter().map(|&it| line.name_of(it));
        if let Some(name) = dismissed.find(|&it| running.heard.contains(it)) {
            anyhow::bail!("{name} has been told to stop, and runs on");
        }
        let heard = running.heard.clone();
        let deed = self.sent.take().map_or_else(|| self.deed_for(running, &step), Ok)?;
        let next = deed.revision.line()?;
        let deed = self.sent.insert(deed);
        if !self.are_isolated {
            check_told(&line.name, &unheard(&line, &next, &heard))?;
        }
        let restarts =
            line.roster().node_ids().filter(|&it| line.fate_in(&next, it) == Fate::Restarts);
        let has_restarts = restarts.clone().next().is_some();
        self.starting.extend(restarts.map(|it| line.name_of(it).to_owned()));
        super::save(&self.line, deed, self.key).await?;
        if has_restarts {
            // An earlier life must have fallen silent before we look for the next.
            _ = await_nodes(&self.line, deed.revision.number(), |_| ()).await;
            sleep(RETREATING).await;
        }
        Ok(Progress::Saved(step))
    }

    /// A copy gets its vote, and a gateway its devices, only once it runs.
    fn needed_for(&self, step: Option<&Step>, running: &Running) -> Result<BTreeSet<String>> {
        Ok(match step {
            Some(Step::Joint(names)) => {
                let line = running.revision.line()?;
                let votes = |name| matches!(line.node_named(name), Some(NodeId::Copy(it)) if line.roster().voters.new.contains(it));
                names.iter().filter(|it| !votes(it)).cloned().collect()
            }
            Some(Step::Text(partners)) => {
                let written = running.revision.line_as_written()?;
                let names = self.file.line.each_gateway().map(|it| &it.name);
                names
                    .filter(|it| written.node_named(it).is_none() && !partners.contains(it))
                    .cloned()
                    .collect()
            }
            Some(_) => BTreeSet::new(),
            None => self.starting.clone(),
        })
    }

    async fn absent(&self, mut nodes: BTreeSet<String>) -> Vec<String> {
        let statuses = if nodes.is_empty() { Vec::new() } else { self.line.statuses().await };
        for status in statuses.into_iter().flatten().filter(|it| it.state == State::Serving) {
            let heard = status.gateways.iter().filter(|it| is_heard(it)).map(|it| &it.name);
            heard
                .filter(|it| status.driven.contains(it))
                .chain([&status.copy])
                .for_each(|it| _ = nodes.remove(it));
        }
        nodes.into_iter().collect()
    }

    fn deed_for(&self, running: Running, step: &Step) -> Result<Deed> {
        let (credentials, name) = (Credentials::open_in_turn(self.dir)?, self.line.name());
        let key = |node| Ok((node, credentials.key_for_newcomer(name, node)?));
        let keys = step
            .newcomers()
            .iter()
            .map(String::as_str)
            .map(key)
            .collect::<Result<BTreeMap<_, _>>>()?;
        let file = (&*self.file.text, &self.file.line);
        let mut next = running
            .revision
            .after(step, file, running.logged, |it| (keys[it].0, keys[it].1.into()))?;
        let mut before = running.revision.line()?;
        before.identity = running.identity;
        next.bid_farewell(&before, |text| self.key.sign(text))?;

        let agreed = &self.agreed.deed;
        let (had_the_text, has_the_text) =
            (running.revision.has_files(file.0, file.1), next.has_files(file.0, file.1));
        let author = agreed.history.last().context("a deed names its author")?.author.clone();
        let mut applied = super::applied_now(&next, author, self.agreed.plan.summary());
        if had_the_text || !has_the_text {
            applied.summary = step.to_string();
        }
        // A rollback is to the text before this one, however many steps have followed.
        let earlier =
            running.newest.as_ref().filter(|_| had_the_text).map(|it| it.replaces.clone());
        let mut deed = Deed::new(
            running.identity,
            running.newest,
            [earlier.unwrap_or(running.revision), next],
            applied,
        );
        deed.supersede_all_that(agreed);
        if has_the_text && !had_the_text {
            deed.settled.clone_from(&agreed.settled);
        }
        Ok(deed)
    }
}

impl Running {
    /// A further gateway gets its key only once an older one knows of it. A starting copy takes the word of every
    /// gateway that it and they know of, and that must not leave out one which may have obeyed a later epoch.
    pub async fn check_introduced(&self, dir: &Path, are_isolated: bool) -> Result<()> {
        let deed = self.newest.as_ref().filter(|_| self.revision.lists_its_nodes());
        let Some(deed) = deed.filter(|_| !are_isolated) else { return Ok(()) };
        let (line, manifest) = (self.revision.line()?, Manifest::load(dir)?);
        let is_listed = |name| manifest.nodes().any(|it| it.line == line.name && it.id == name);
        let (older, unlisted): (Vec<_>, Vec<_>) =
            gateways_of(&line).partition(|&it| is_listed(line.name_of(it)));
        if older.is_empty() || unlisted.is_empty() {
            return Ok(());
        }
        // A successor needs no introduction, since its seat gives no word to anyone who has missed it.
        let before = deed.replaces.line()?.roster();
        let further = unlisted.into_iter().filter(|&it| !before.has(it));
        let joined = further.filter_map(|it| line.membership.joined(it)).max();
        let runs = self.copy.revisions().await?.nodes;
        let older = BTreeSet::from_iter(older.into_iter().map(|it| line.name_of(it).to_owned()));
        let is_known = older.iter().any(|it| runs.get(it).copied().flatten() >= joined);
        if is_known { Ok(()) } else { check_told(&line.name, &older) }
    }

    /// The gateways that would not hear that a file makes them stop or restart.
    pub(super) fn untold(&self, file: &LineFile) -> Result<BTreeSet<String>> {
        let steps = self.revision.steps_to(&file.text, &file.line, self.is_driven)?;
        let (mut untold, mut revision) = (BTreeSet::new(), self.revision.clone());
        if steps.iter().all(|it| *it == Step::Text(Vec::new())) {
            return Ok(untold);
        }
        let (mut heard, mut line) = (self.heard.clone(), revision.line()?);
        for step in &steps {
            revision = revision.after(step, (&file.text, &file.line), 0, |_| Default::default())?;
            let before = std::mem::replace(&mut line, revision.line()?);
            untold.extend(unheard(&before, &line, &heard));

            heard.extend(step.newcomers().iter().cloned());
        }
        Ok(untold)
    }
}

impl Proposal {
    /// Checks that every gateway which is to stop or to restart would hear of that.
    pub fn check_gateways_are_heard(&self, line: &str) -> Result<()> {
        check_told(line, &self.untold)
    }
}

/// Those that have not been told to stop.
fn gateways_of(line: &Line) -> impl Iterator<Item = NodeId> {
    let all = line.roster().gateway_ids().map(NodeId::from);
    all.filter(|it| !line.membership.dismissed.contains(it))
}

fn unheard(line: &Line, next: &Line, heard: &BTreeSet<String>) -> BTreeSet<String> {
    let would_all_miss_one = !next.roster().gateways.without(line.roster().gateways).is_empty()
        && !gateways_of(line).any(|it| heard.contains(line.name_of(it)));
    let told =
        gateways_of(line).filter(|&it| would_all_miss_one || line.fate_in(next, it) != Fate::Stays);
    told.map(|it| line.name_of(it).to_owned()).filter(|it| !heard.contains(it)).collect()
}

fn check_told(line: &str, unheard: &BTreeSet<String>) -> Result<()> {
    let names = Vec::from_iter(unheard.iter().cloned()).join(", ");
    ensure!(
        unheard.is_empty(),
        "{line} does not hear {names}, which would go on as if the gateways had not changed. Bring it back, or switch it off and say so with --isolated"
    );
    Ok(())
}

/// A link counts as up for a whole lease, but every running node speaks three times a second.
pub(super) fn is_heard(node: &Neighbour) -> bool {
    node.silent_ms.is_some_and(|it| it < 400)
}
