//! Takes a running line through the revisions that change its nodes, or that claim a device and then take it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_model::modbus::Claim;
use baton_model::{Deed, Fate, Line, NodeId, Revision, Step};
use tokio::time::sleep;

use super::letting_go::{Unsettled, note_finished};
use super::past::check_past_stays;
use super::progress::silent;
use super::untold::{check_told, concerned, is_heard};
use super::{ArbiterKey, Proposal, Running, Taker, Words, await_nodes};
use crate::client::{LineClient, State};
use crate::credentials::Credentials;
use crate::init::LineFile;
use crate::manifest::Manifest;

const LOOK_EVERY: Duration = Duration::from_millis(150);
/// For one step. It outlasts a restart, a takeover, and the lease for which both sets of voters must drive.
const PATIENCE: Duration = Duration::from_secs(20);
/// For a gateway to end a life, or to leave outputs safe where it cannot yet say that it has.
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
    /// The revision that the line was last seen to run.
    seen: Revision,
    /// Its number.
    pub number: u64,
}

/// How far one look at a line has taken it.
enum Progress {
    Saved(Step),
    Claimed,
    /// It waits for these nodes to be started, or for none if it is done.
    Awaits(Vec<String>),
}

impl Running {
    /// [Writes its nodes](Self::write_nodes), starting from its own tokens. It fails if the line has later keys than `dir`.
    pub async fn follow(&self, dir: &Path, line: &str) -> Result<Vec<String>> {
        Credentials::change_line(dir, (line, &self.serving), || self.write_nodes(dir)).await
    }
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
            seen: agreed.deed.replaces.clone(),
            number,
        }
    }

    /// Takes every step that it can, and `tell`s of each. Returns the nodes that must be started before it can go on, or none if it is done.
    pub async fn advance(&mut self, tell: impl Fn(&Step)) -> Result<Vec<String>> {
        let _turn = super::take_turn().await;
        let mut since = Instant::now();
        loop {
            let progress = match Running::of(&self.line).await {
                Ok(running) => match running
                    .check_lists_may_follow(self.dir, &self.line, self.are_isolated)
                    .await
                {
                    Ok(()) => {
                        self.catch_up_with(&running).await?;
                        self.take_step(running).await
                    }
                    Err(error) => Err(error),
                },
                Err(_) => Err(anyhow::anyhow!("no majority of its copies is serving")),
            };
            match progress {
                Ok(Progress::Awaits(nodes)) => return Ok(nodes),
                Ok(Progress::Saved(step)) => (_, since) = (tell(&step), Instant::now()),
                Ok(Progress::Claimed) => since = Instant::now(),
                Err(error) if error.is::<Unsettled>() => return Err(error),
                Err(_) if since.elapsed() < PATIENCE => sleep(LOOK_EVERY).await,
                Err(error) => return Err(error).with_context(|| {
                    format!(
                        "the change of {} is not finished; see `baton status`, and run this again",
                        self.line.name()
                    )
                }),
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

    async fn catch_up_with(&mut self, running: &Running) -> Result<()> {
        // The copies may have taken the final step before us.
        let leads_there = |it: &Revision| {
            *it == running.revision || it.finished().as_ref() == Some(&running.revision)
        };
        ensure!(
            running.revision.number() == self.number
                || leads_there(&self.seen)
                || self.sent.as_ref().is_some_and(|it| leads_there(&it.revision)),
            "another revision of {} was applied meanwhile; look at `baton revisions`, and apply again",
            self.line.name()
        );
        self.sent.take_if(|_| running.revision.number() != self.number);
        (self.number, self.seen) = (running.revision.number(), running.revision.clone());
        self.starting.extend(running.follow(self.dir, self.line.name()).await?);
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
        let unsettled = self.make_way(&running, step.as_ref()).await?;
        let Some(step) = step else { return Ok(Progress::Awaits(Vec::new())) };
        let (line, words) = (running.revision.line()?, Words::of(&self.line).await);
        let mut dismissed = line.membership.dismissed.iter().map(|&it| line.name_of(it));
        if let Some(name) = dismissed.find(|&it| running.heard.contains(it)) {
            bail!("{name} has been told to stop, and runs on");
        }
        let file = (&*self.file.text, &self.file.line);
        let next =
            running.revision.after(&step, file, running.logged, |_| Default::default())?.line()?;
        if !self.are_isolated {
            let concerned = concerned(&line, &next, &running.heard, &words);
            check_told(&line.name, &silent(&self.line, concerned).await)?;
            check_no_dose_is_cut(&line, &self.file.line, &running.copy.revisions().await?.dosing)?;
        }
        let claims = next.claims_beyond(&line);
        if matches!(step, Step::Text(_)) && !claims.is_empty() && self.has_neighbours()? {
            if running.newest.as_ref().is_none_or(|it| it.claims != claims) {
                return self.claim(running, super::claiming(&claims), claims).await;
            }
            let taker = Taker {
                dir: self.dir,
                line: &line.name,
                claims: &claims,
                are_isolated: self.are_isolated,
            };
            if let Err(refusal) = taker.take_from_the_others(&self.author()?).await {
                self.claim(running, "give up the claim".into(), Vec::new()).await?;
                bail!(Unsettled(format!("{refusal:#}")));
            }
        }
        let deed = self.sent.take().map_or_else(|| self.deed_for(running, &step, unsettled), Ok)?;
        let deed = self.sent.insert(deed);
        check_past_stays(&self.line, &line, &next).await?;
        let restarts =
            line.roster().node_ids().filter(|&it| line.fate_in(&next, it) == Fate::Restarts);
        let has_restarts = restarts.clone().next().is_some();
        self.starting.extend(restarts.map(|it| line.name_of(it).to_owned()));
        super::save(self.dir, &self.line, deed, self.key).await?;
        if has_restarts {
            // An earlier life must have fallen silent before we look for the next.
            _ = await_nodes(&self.line, deed.revision.number(), |_| ()).await;
            sleep(RETREATING).await;
        }
        Ok(Progress::Saved(step))
    }

    /// Waits for the gateways to let go of what is still given up after this step, and returns the devices of any that cannot.
    async fn make_way(&self, running: &Running, step: Option<&Step>) -> Result<Vec<Claim>> {
        let Some(given_up) = running.given_up()? else { return Ok(Vec::new()) };
        let next = match step {
            Some(Step::Text(_)) => &self.file.line,
            _ => &running.revision.line()?,
        };
        let unsettled = given_up.make_way_for(next, &self.line, self.are_isolated).await?;
        if step.is_none() && unsettled.is_empty() {
            note_finished(self.dir, self.line.name(), self.number);
        }
        Ok(unsettled)
    }

    /// It waits for any `baton line add` in this directory, which asks the lines before it lists its own.
    fn has_neighbours(&self) -> Result<bool> {
        Ok(Credentials::open_in_turn(self.dir)?.manifest().lines().len() > 1)
    }

    async fn claim(
        &mut self,
        running: Running,
        summary: String,
        claims: Vec<Claim>,
    ) -> Result<Progress> {
        let mut deed = running.repeated(self.author()?, summary);
        deed.claims = claims;
        super::save(self.dir, &self.line, self.sent.get_or_insert(deed), self.key).await?;
        Ok(Progress::Claimed)
    }

    fn author(&self) -> Result<String> {
        Ok(self.agreed.deed.history.last().context("a deed names its author")?.author.clone())
    }

    /// A copy gets its vote, and a gateway its devices, only once it runs.
    fn needed_for(&self, step: Option<&Step>, running: &Running) -> Result<BTreeSet<String>> {
        let (line, written) = (running.revision.line()?, running.revision.line_as_written()?);
        let moved = moved_gateways(&written, &line);
        Ok(match step {
            // The voters change only while a gateway is driven.
            Some(Step::Joint(_) | Step::Final) if !running.is_driven && !moved.is_empty() => moved,
            Some(Step::Joint(names)) => {
                let votes = |name| matches!(line.node_named(name), Some(NodeId::Copy(it)) if line.roster().voters.new.contains(it));
                names.iter().filter(|it| !votes(it)).cloned().collect()
            }
            Some(Step::Text(partners)) => {
                let names = self.file.line.each_gateway().map(|it| &it.name);
                let new =
                    names.filter(|it| written.node_named(it).is_none() && !partners.contains(it));
                // One that never had an output cannot leave it safe.
                let giving_up = line.given_up_in(&self.file.line).into_keys();
                new.cloned().chain(giving_up.filter(|it| moved.contains(it))).collect()
            }
            Some(_) => BTreeSet::new(),
            None => {
                self.starting.iter().filter(|it| line.member_named(it).is_some()).cloned().collect()
            }
        })
    }

    async fn absent(&self, mut nodes: BTreeSet<String>) -> Vec<String> {
        let statuses = if nodes.is_empty() { Vec::new() } else { self.line.statuses().await };
        for status in statuses.into_iter().flatten().filter(|it| it.state == State::Serving) {
            let heard = status.gateways.iter().filter(|it| is_heard(it)).map(|it| &it.name);
            for it in heard.filter(|it| status.driven.contains(it)).chain([&status.copy]) {
                nodes.remove(it);
            }
        }
        nodes.into_iter().collect()
    }

    fn deed_for(&self, running: Running, step: &Step, unsettled: Vec<Claim>) -> Result<Deed> {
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
        let mut applied = super::applied_now(&next, self.author()?, self.agreed.plan.summary());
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
        if self.are_isolated {
            deed.vouch();
        }
        deed.former_devices.unsettled.retain(|it| !unsettled.contains(it));
        deed.former_devices.unsettled.extend(unsettled);
        if has_the_text && !had_the_text {
            deed.settled.clone_from(&agreed.settled);
            deed.meanings.clone_from(&agreed.meanings);
        }
        Ok(deed)
    }
}

/// A gateway that gains or loses a partner restarts itself, which would cut its doses.
fn check_no_dose_is_cut(line: &Line, wanted: &Line, dosing: &BTreeSet<String>) -> Result<()> {
    for section in line.sections() {
        let name = line.name_of(section);
        let Some(NodeId::Gateway(heir)) = wanted.node_named(name) else { continue };
        if line.partner(section).is_some() == wanted.partner(heir).is_some() {
            continue;
        }
        if let Some(dosed) = line.actuators_of(section).iter().find(|it| dosing.contains(&it.name))
        {
            bail!(Unsettled(format!(
                "{} has a dose running, and {name} must restart to change its partner; run this again once that has ended",
                dosed.name
            )));
        }
    }
    Ok(())
}

/// The gateways that a line has at another address than its text says.
fn moved_gateways(written: &Line, line: &Line) -> BTreeSet<String> {
    let moved = line.each_gateway().filter(|new| {
        line.member_named(&new.name).is_some()
            && written.each_gateway().any(|old| old.name == new.name && old.lease != new.lease)
    });
    moved.map(|it| it.name.clone()).collect()
}
