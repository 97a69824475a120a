//! Takes a line from the file that it runs to another, in as many revisions as that needs.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use baton_files::layout::LineDir;
use baton_model::{Line, NodeId, Sockets};
use tokio::time::sleep;

use super::census::Census;
use super::{MAJORITY_PATIENCE, POLL, Reviser, Terms, keys, next_step, record};
use crate::client::{LineClient, State};
use crate::credentials::Credentials;
use crate::init::check_beside_others;
use crate::manifest::Manifest;
use crate::plan::{Kind, Live, Plan, Value, Verb};

/// Keeps each request small, so that a plan does not hold up other clients.
const POINTS_PER_READ: usize = 2_000;
/// How many revisions back an output's last gateway is looked for. Each takes milliseconds to compile.
const LOOK_BACK: usize = 50;

/// What an apply has come to.
#[derive(Clone, Debug, PartialEq)]
pub enum Progress {
    /// A majority has saved this revision.
    Saved(u32),
    /// It waits for this.
    Waiting(String),
    /// Every node that can be heard runs this revision. The others will before they do anything.
    Running {
        /// The revision.
        number: u32,
        /// The nodes that cannot be heard.
        absent: Vec<String>,
    },
}

impl Reviser {
    /// Whether the line runs just these files already.
    pub fn runs(&self, target: &Line) -> Result<bool> {
        Ok(self.active.is_final()
            && record::sources(&self.active.revision)? == record::sources(&target.revision)?)
    }

    /// What going to `target` would do, and what stands in its way. Gateways that are `isolated` from
    /// their devices are not waited for.
    pub async fn plan(&self, target: &Line, isolated: &[String]) -> Result<Plan> {
        self.census.ensure_majority(&self.active)?;
        let mut plan = Plan::between(&self.active, target);
        if plan.changes.iter().any(|change| matches!(change.kind, Kind::Copy | Kind::Gateway)) {
            check_beside_others(&self.dir, target)?;
            plan.obstacles.extend(self.too_few_copies(target));
        }
        plan.obstacles.extend(self.gateways_that_may_still_write(target, &plan, isolated).await?);
        let mut live = Live::new();
        for names in plan.points_to_read(&self.active, target).chunks(POINTS_PER_READ) {
            live.extend(self.read(names).await?);
        }
        Ok(plan.with_values(&self.active, target, &live))
    }

    /// Carries out a plan, and returns once the line runs `target`.
    pub async fn apply(
        &mut self,
        target: &Line,
        plan: &Plan,
        terms: &Terms,
        tell: &impl Fn(Progress),
    ) -> Result<()> {
        plan.ensure_possible()?;
        // An earlier command may have been cut short after the line had decided.
        record::follow(&self.dir, &self.active)?;
        self.list_nodes(terms)?;
        let (mut files, mut summary) = (record::sources(&target.revision)?, plan.summary());
        let newcomers = self.newcomers(target);
        if !self.runs(target)? {
            keys::signing_key(&self.dir, &self.line_dir())?;
            files.extend(self.credentials_for(target, terms)?);
            self.move_holder_if_it_moves(target).await?;
        }
        while !self.runs(target)? {
            let mut contents = next_step(&self.active, files.clone());
            contents.summary = std::mem::replace(&mut summary, vec![NEXT_STEP.into()]);
            let before = self.active.clone();
            self.submit(contents, terms, tell).await?;
            tell(Progress::Saved(self.number()));
            self.await_safe_state_of_removed(&before, tell).await;
            self.list_nodes(terms)?;
        }
        self.await_running(&newcomers, terms, tell).await
    }

    /// A gateway that is removed learns only that its commands have stopped. A supervisor must not end
    /// it before it has acted on that.
    async fn await_safe_state_of_removed(&self, before: &Line, tell: &impl Fn(Progress)) {
        let removed =
            before.nodes_removed_by(&self.active).filter(|it| matches!(it, NodeId::Gateway(_)));
        let who = removed.map(|gateway| before.name_of(gateway)).collect::<Vec<_>>().join(" and ");
        if !who.is_empty() {
            tell(Progress::Waiting(format!("{who} must reach the safe state")));
            sleep(before.timing.on_another_clock(before.timing.hold) + before.timing.lease).await;
        }
    }

    /// Returns once every node that can be heard has the active revision, and each of `newcomers` is among them.
    pub async fn await_running(
        &mut self,
        newcomers: &[String],
        terms: &Terms,
        tell: &impl Fn(Progress),
    ) -> Result<()> {
        let (began, number) = (Instant::now(), self.number());
        let (mut unstarted_at, mut has_told) = (began, false);
        loop {
            self.census = Census::take(&self.client).await;
            let (absent, behind) = self.laggards();
            let unstarted: Vec<_> =
                absent.iter().filter(|it| newcomers.contains(it)).cloned().collect();
            let saved = format!("{} has saved revision {number}", self.active.name);
            if !unstarted.is_empty() {
                let who = unstarted.join(" and ");
                ensure!(
                    began.elapsed() < terms.patience,
                    "{saved}, and still waits for {who}: start what processes.json lists"
                );
                if !std::mem::replace(&mut has_told, true) {
                    tell(Progress::Waiting(format!("{who} must be started")));
                }
                unstarted_at = Instant::now();
            } else if behind.is_empty() {
                tell(Progress::Running { number, absent });
                return Ok(());
            } else if unstarted_at.elapsed() > MAJORITY_PATIENCE {
                bail!(
                    "{saved}, but {} has yet to run it: `baton status` says why",
                    behind.join(" and ")
                );
            }
            sleep(POLL).await;
        }
    }

    /// Brings the plant's manifest up to the active revision, and our list of copies with it.
    fn list_nodes(&mut self, terms: &Terms) -> Result<()> {
        let manifest = record::list_nodes(&self.dir, &self.active, terms)?;
        let copies: Vec<_> = manifest.copies(&self.active.name).cloned().collect();
        if copies != self.copies {
            self.client = LineClient::new(
                &Manifest { token: self.token.clone(), ..manifest },
                &self.active.name,
            );
            self.copies = copies;
        }
        Ok(())
    }

    /// The nodes that are not at work, and those that are at work on an older revision.
    fn laggards(&self) -> (Vec<String>, Vec<String>) {
        let (mut absent, mut behind) = (Vec::new(), Vec::new());
        for node in self.active.roster().node_ids() {
            let name = self.active.name_of(node);
            let revision = match node {
                NodeId::Copy(_) => {
                    let serving = self.census.of(name).filter(|it| it.state != State::CatchingUp);
                    serving.map(|status| status.revision)
                }
                NodeId::Gateway(_) => {
                    self.census.hears(name).then(|| self.census.obeyed_by(name).unwrap_or(0))
                }
            };
            match revision {
                None => absent.push(name.to_owned()),
                Some(revision) if revision < self.number() => behind.push(name.to_owned()),
                Some(_) => {}
            }
        }
        behind.extend(self.census.holder().is_none().then(|| "a holder".to_owned()));
        (absent, behind)
    }

    /// The nodes that must be started, or started again somewhere else.
    fn newcomers(&self, target: &Line) -> Vec<String> {
        let place = |line: &Line, name| line.node_named(name).map(|node| sockets_of(line, node));
        let names = target.roster().node_ids().map(|node| target.name_of(node));
        names
            .filter(|name| place(&self.active, name) != place(target, name))
            .map(String::from)
            .collect()
    }

    /// A new copy counts, since the line waits for it. Copies move one at a time, and are down meanwhile.
    fn too_few_copies(&self, target: &Line) -> Option<String> {
        let voters = self.active.members.voters().iter().map(|id| self.active.name_of(id));
        let staying = voters.filter(|name| target.node_named(name).is_some());
        let (present, mut missing): (Vec<_>, Vec<_>) =
            staying.partition(|name| self.census.is_caught_up(name));
        let moved = self.newcomers(target);
        missing.extend(present.into_iter().find(|name| moved.iter().any(|it| it == name)));
        (2 * missing.len() >= target.copies.len()).then(|| {
            format!(
                "this would leave no majority, since {} would be down; first bring back or remove those that are down now",
                missing.join(" and ")
            )
        })
    }

    /// A gateway that has missed the revision which took an output from it still writes there. One that
    /// was removed may never have heard of that.
    async fn gateways_that_may_still_write(
        &self,
        target: &Line,
        plan: &Plan,
        isolated: &[String],
    ) -> Result<Option<String>> {
        let has_devices =
            plan.changes.iter().any(|it| it.kind == Kind::Device && it.verb != Verb::Remove);
        let obeyed =
            self.active.gateways.iter().map(|gateway| self.census.obeyed_by(&gateway.name));
        let is_any_behind = obeyed.min().flatten() < Some(self.number());
        let adds_actuators = plan.names(Verb::Add, Kind::Actuator).next().is_some();
        let is_in_doubt = has_devices || is_any_behind && adds_actuators;
        if !is_in_doubt {
            return Ok(None);
        }
        let mut doubtful = BTreeSet::new();
        for number in (1..self.number()).rev().take(LOOK_BACK) {
            let Ok(earlier) = self.earlier(number).await else { continue };
            let earlier = Line::of(&earlier)?;
            let settled: BTreeSet<_> = self.active.taken_from(&earlier).into_iter().collect();
            let taken = target.taken_from(&earlier).into_iter().filter(|it| !settled.contains(it));
            for (_, gateway) in taken {
                let is_real = !earlier.gateways[gateway.index()].devices.is_empty();
                let names = [gateway]
                    .into_iter()
                    .chain(earlier.partner(gateway))
                    .map(|it| earlier.name_of(it));
                doubtful.extend(
                    names
                        .filter(|name| match self.active.node_named(name) {
                            Some(_) => self.census.obeyed_by(name) <= Some(number),
                            None => is_real,
                        })
                        .map(String::from),
                );
            }
        }
        doubtful.retain(|name| !isolated.contains(name));
        let names = Vec::from_iter(doubtful).join(",");
        Ok((!names.is_empty()).then(|| {
            format!(
                "{names} had what this adds, and is not known to have let go of it; bring it back, or cut it off \
                 from its devices and state that you have with --isolated {names}"
            )
        }))
    }

    /// The tokens and public keys for the next revision. New nodes get their keys here.
    fn credentials_for(&self, target: &Line, terms: &Terms) -> Result<Vec<(String, String)>> {
        let mut files = self.active.revision.contents()?.files;
        files.retain(|name, _| record::is_credential(name));
        if target
            .roster()
            .node_ids()
            .any(|node| self.active.node_named(target.name_of(node)).is_none())
        {
            let credentials = Credentials::open_in_turn(&self.dir, terms.distribute.clone())?;
            let keys = credentials.make_keys(&self.active, target)?;
            files.insert(LineDir::PUBLIC_KEYS.into(), keys.to_text());
        }
        Ok(files.into_iter().collect())
    }

    async fn move_holder_if_it_moves(&self, target: &Line) -> Result<()> {
        let moved = self.newcomers(target);
        let Some(holder) = self.census.holder().filter(|it| moved.contains(&it.copy)) else {
            return Ok(());
        };
        let stays =
            |name: &str| target.node_named(name).is_some() && !moved.iter().any(|it| it == name);
        if let Some(heir) = self.census.caught_up(&self.client).find(|copy| stays(copy.id())) {
            self.client.copy(&holder.copy)?.handover(heir.id()).await?;
        }
        Ok(())
    }

    async fn read(&self, names: &[&str]) -> Result<Live> {
        let mut failure = None;
        let has_active =
            |id: &str| self.census.of(id).is_some_and(|it| it.revision == self.number());
        for copy in self.census.caught_up(&self.client).filter(|copy| has_active(copy.id())) {
            match copy.read(names).await {
                Ok(readings) => {
                    let values = readings.points.into_iter().filter_map(|(name, reading)| {
                        let is_saved = reading.has_been_written();
                        Some((name, Value { number: reading.latest()?, is_saved }))
                    });
                    return Ok(values.collect());
                }
                Err(error) => failure = Some(error),
            }
        }
        let why = failure.map_or("none has caught up".into(), |error| error.to_string());
        bail!(
            "no copy of {} gave its values, so nothing has changed; apply again: {why}",
            self.active.name
        )
    }
}

fn sockets_of(line: &Line, node: NodeId) -> Vec<Sockets> {
    match node {
        NodeId::Copy(id) => {
            let copy = &line.copies[id.index()];
            vec![copy.lease, copy.points, copy.quiet, copy.http]
        }
        NodeId::Gateway(id) => {
            let gateway = &line.gateways[id.index()];
            vec![gateway.lease, gateway.points, gateway.quiet]
        }
    }
}

/// What the second and third revisions of a change of copies say of themselves.
const NEXT_STEP: &str = "take the next step in the change of copies";
