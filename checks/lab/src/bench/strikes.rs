//! One round of faults: each line is struck once, on a thread of its own, and made whole again.

use std::collections::BTreeSet;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::apply::await_nodes;
use baton_admin::client::{CopyClient, LineClient};
use baton_admin::drain::Drain;
use baton_admin::manifest::{Kind, Process, ProcessId};
use baton_audit::{FaultKind, Name, Time};
use fastrand::Rng;

use super::options::Case;
use super::stage::{PATIENCE, Phase, Stage};
use crate::clock;
use crate::faults::{Injected, NodeFault};
use crate::machine::is_loading;
use crate::revising::revise;

/// How long a failure lasts. The failed copy's return is thus part of what is measured.
pub(super) const OUTAGE: Duration = Duration::from_secs(3);
/// How long after a fault a gap counts toward it, and so how long the next fault must wait.
const AFTERMATH: Duration = Duration::from_secs(5);
/// A line takes longer if its home keeps failing, as it does here on purpose. It is then handed home.
const GOES_HOME_WITHIN: Duration = Duration::from_secs(7);
const FLAPS: usize = 5;
/// Neither is a whole number of cycles, so each flap meets another phase.
const FLAP_DOWN: Duration = Duration::from_millis(330);
const FLAP_UP: Duration = Duration::from_millis(290);
const POLL: Duration = Duration::from_millis(200);
const STAGGER: Duration = Duration::from_secs(5);
/// For every thread to be waiting when the moment comes.
const LEAD: Duration = Duration::from_millis(200);
/// A recipe that is to be in flight is sent up to this long before the fault, so that faults meet it
/// at every stage. A healthy line takes about as long to save one.
const RECIPE_LEAD: Duration = Duration::from_millis(20);
/// A line whose last cycle is older than this has no holder to strike.
const RECENT: Duration = Duration::from_millis(500);

/// What was done to one line in one round.
pub(super) struct Strike {
    pub line: String,
    /// The holder when it began.
    pub holder: Name,
    /// The log's leader, if the fault was aimed at it.
    pub leader: Option<Name>,
    /// The first and the last fault, which differ only in a rolling restart, a flapping or a reboot.
    pub first: Time,
    pub last: Time,
    /// For a line with pairs: from the end of the fault until it was healthy.
    pub back_to_redundant: Option<Duration>,
    /// When its machine got power again, if that is before the line's turn to start.
    pub powered_at: Option<Time>,
    /// From the plan of a revision until every node ran it.
    pub applied_in: Option<Duration>,
    /// Moments that cut it into samples. One in which both gateways of a pair were down would leave that pair out.
    pub cuts: Vec<Time>,
}

impl Strike {
    pub(super) fn new(line: &str, holder: Name, now: Time) -> Self {
        Self {
            line: line.into(),
            holder,
            leader: None,
            first: now,
            last: now,
            back_to_redundant: None,
            powered_at: None,
            applied_in: None,
            cuts: Vec::new(),
        }
    }
}

impl Stage<'_> {
    pub(super) fn round(&self, phase: &mut Phase, round: usize, rng: &mut Rng) -> Result<()> {
        let (case, lines) = (phase.case, self.rig.manifest().lines());
        let start = clock::now() + LEAD + self.options.plant.timing().cycle.mul_f64(rng.f64());
        let spread = if self.options.stagger { STAGGER } else { Duration::ZERO };
        let outcomes: Vec<_> = thread::scope(|scope| {
            let spawn = |line| {
                let at = start + spread.mul_f64(rng.f64());
                let has_recipe = self.options.recipe_in_flight;
                let recipe_at = has_recipe.then(|| at - RECIPE_LEAD.mul_f64(rng.f64()));
                scope.spawn(move || self.strike_and_mend((case, round), line, at, recipe_at))
            };
            let threads: Vec<_> = lines.into_iter().map(spawn).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("striking does not panic"))
                .collect()
        });
        // A line that never recovers is a sample too.
        let (strikes, endings): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        phase.strikes.extend(strikes.into_iter().flatten());
        endings.into_iter().collect()
    }

    fn strike_and_mend(
        &self,
        (case, round): (Case, usize),
        line: &str,
        at: Time,
        recipe_at: Option<Time>,
    ) -> (Option<Strike>, Result<()>) {
        // Catch up with the logs first, so that the last look is quick.
        self.log_tails.latest(line);
        if let Some(recipe_at) = recipe_at {
            sleep(recipe_at - clock::now());
            self.load.send_recipe(line);
        }
        sleep(at - clock::now());
        let holder = match self.holder(line) {
            Ok(holder) => holder,
            Err(error) => return (None, Err(error)),
        };
        let mut strike = Strike::new(line, holder, clock::now());
        let ending = self.strike(case, round, &mut strike).and_then(|()| {
            if self.options.plant.paired {
                let mended = strike.powered_at.unwrap_or_else(clock::now);
                strike.back_to_redundant = Some(self.wait_until_redundant(line, mended)?);
            }
            sleep(strike.last + AFTERMATH - clock::now());
            self.load.wait_until_serving(line, PATIENCE)?;
            self.holder(line).map(drop)
        });
        (Some(strike), ending)
    }

    /// Says how long that took. It then waits for the holder to be at home, as it is before any one failure.
    pub(super) fn wait_until_redundant(&self, line: &str, began: Time) -> Result<Duration> {
        let mut took = None;
        loop {
            self.check_for_crashes()?;
            if self.load.block_on(self.rig.has_its_spares(line)) {
                let took = *took.get_or_insert(clock::now() - began);
                let holder = self.holder(line)?;
                if self.rig.is_at_home(line, &holder) {
                    return Ok(took);
                }
                if clock::now() - began > took + GOES_HOME_WITHIN {
                    self.send_home(line, &holder);
                }
            }
            ensure!(
                clock::now() - began < PATIENCE,
                "{line} is not healthy and at home after {PATIENCE:?}"
            );
            sleep(POLL);
        }
    }

    /// The caller sees whether that has worked.
    fn send_home(&self, line: &str, holder: &str) {
        let copies = Vec::from_iter(self.rig.manifest().copies(line));
        let from = copies.iter().find(|it| it.id == holder);
        let home = copies.iter().find(|it| self.rig.is_at_home(line, &it.id));
        if let Some((from, home)) = from.zip(home) {
            _ = self.hand_over(from, home);
        }
    }

    fn strike(&self, case: Case, round: usize, strike: &mut Strike) -> Result<()> {
        let line = strike.line.clone();
        let copies: Vec<_> = self.rig.manifest().copies(&line).collect();
        let position = copies.iter().position(|copy| copy.id == strike.holder);
        let position = position.context("the holder is not one of the line's copies")?;
        let (holder, next) = (copies[position], copies[(position + 1) % copies.len()]);
        let fault = || case.failure(round).expect("no other case has rounds");
        let fail = |span| self.inflict(&fault(), &self.victims(case, round, holder), span);
        match case {
            Case::Handover => self.hand_over(holder, next),
            Case::Apply => {
                let applied = self.load.block_on(self.apply(&line));
                applied.map(|()| strike.applied_in = Some(clock::now() - strike.first))
            }
            Case::Drain => {
                let victims = self.victims(case, round, holder);
                self.drain(holder, &victims[0].machine())?;
                self.reboot(&victims, strike)
            }
            Case::ChangeCopies => {
                self.rig.have_guests(&line, &self.load, |_| strike.last = clock::now())
            }
            Case::Upgrade => self.upgrade(round, strike),
            Case::MachinePowerCut | Case::HolderAndGateway => {
                self.reboot(&self.victims(case, round, holder), strike)
            }
            Case::RollingRestart => copies.iter().try_for_each(|copy| {
                strike.last = clock::now();
                self.inflict(&NodeFault::Terminate, &[copy], Duration::ZERO)?;
                self.load.wait_until_serving(&line, PATIENCE)
            }),
            Case::LeaderKill | Case::LeaderPowerCut => {
                let leader = self.leader(holder)?;
                strike.leader = Some(leader.id.as_str().into());
                self.inflict(&fault(), &[leader], OUTAGE)
            }
            Case::DiskStall => self.inflict(&NodeFault::DiskStall, &[holder], OUTAGE),
            Case::DiskStallAll => self.inflict(&NodeFault::DiskStall, &copies, OUTAGE),
            Case::CatchUp => self.inflict(&NodeFault::Wipe, &[next], Duration::ZERO),
            Case::NetworkFlap => (0..FLAPS).try_for_each(|_| {
                strike.last = clock::now();
                fail(FLAP_DOWN).map(|()| sleep(FLAP_UP))
            }),
            _ => fail(OUTAGE),
        }
    }

    fn victims<'a>(&'a self, case: Case, round: usize, holder: &'a Process) -> Vec<&'a Process> {
        let nodes = self.rig.manifest().nodes().filter(|node| node.line == holder.line);
        let plant = &self.options.plant;
        match case.group().unwrap_or(case) {
            Case::HolderAndGateway if !plant.paired && plant.three_machines => {
                nodes.filter(|node| node.machine() == holder.machine()).collect()
            }
            Case::Writers | Case::HolderAndGateway => {
                let writers = self.log_tails.writers(&holder.line);
                let writer = nodes.filter(|node| node.id == writers[round % writers.len()]);
                writer.chain((case == Case::HolderAndGateway).then_some(holder)).collect()
            }
            Case::Machines | Case::Drain => {
                let machines = BTreeSet::from_iter(nodes.clone().map(Process::machine));
                let struck = machines.iter().cycle().nth(round);
                nodes.filter(|node| Some(&node.machine()) == struck).collect()
            }
            _ if case == Case::NetworkOneWay => {
                self.rig.manifest().gateways(&holder.line).collect()
            }
            Case::Networks => nodes.collect(),
            _ => vec![holder],
        }
    }

    fn inflict(&self, fault: &NodeFault, victims: &[&Process], span: Duration) -> Result<()> {
        self.mend(self.sustain(fault, victims, span)?, victims)
    }

    fn reboot(&self, victims: &[&Process], strike: &mut Strike) -> Result<()> {
        let injected = self.sustain(&NodeFault::PowerCut, victims, OUTAGE)?;
        strike.powered_at = Some(clock::now());
        strike.last = self.boot(injected, victims)?;
        Ok(())
    }

    /// A machine boots on its own few cores, and takes none from the others. So one line's nodes start at a time. Says when these did.
    pub(super) fn boot(&self, injected: Vec<Injected>, victims: &[&Process]) -> Result<Time> {
        let _turn = self.booting.lock().expect("starting does not panic");
        let began = clock::now();
        self.mend(injected, victims)?;
        for victim in victims {
            let pid = || self.rig.supervisor.pid(&victim.process_id());
            while pid().is_some_and(is_loading) && clock::now() - began < PATIENCE {
                sleep(Duration::from_millis(2));
            }
        }
        Ok(began)
    }

    pub(super) fn sustain(
        &self,
        fault: &NodeFault,
        victims: &[&Process],
        span: Duration,
    ) -> Result<Vec<Injected>> {
        let (injector, end) = (&self.rig.injector, clock::now() + span);
        let ids: Vec<ProcessId> = victims.iter().map(|victim| victim.process_id()).collect();
        let injected = injector.inject_together(&ids, fault)?;
        sleep(end - clock::now());
        Ok(injected)
    }

    fn mend(&self, injected: Vec<Injected>, victims: &[&Process]) -> Result<()> {
        injected.into_iter().try_for_each(|fault| self.rig.injector.heal(fault))?;
        // Even with no client to notice, their return must be seen.
        let copies = victims.iter().filter(|victim| victim.kind == Kind::Copy);
        for copy in copies {
            self.load.doubt(&copy.process_id());
        }
        Ok(())
    }

    fn hand_over(&self, holder: &Process, next: &Process) -> Result<()> {
        let client = CopyClient::new(holder, &self.rig.manifest().token);
        let answer = self.as_a_handover(holder, client.handover(&next.id));
        answer.map(drop).with_context(|| format!("{} did not hand over", holder.process_id()))
    }

    pub(super) fn drain(&self, holder: &Process, machine: &str) -> Result<()> {
        let drain = Drain { manifest: self.rig.manifest(), machine, undo: false };
        let obstacles = self.as_a_handover(holder, drain.run(&[&holder.line], PATIENCE))?;
        ensure!(obstacles.is_empty(), "{machine} was not drained: {obstacles:?}");
        Ok(())
    }

    /// Tells the audit that the line may change hands while `order` is carried out.
    fn as_a_handover<T>(&self, holder: &Process, order: impl Future<Output = T>) -> T {
        let from = clock::now();
        let answer = self.load.block_on(order);
        let what = FaultKind::Handover(holder.id.as_str().into());
        let fault = baton_audit::Fault { from, until: clock::now(), slack_ms: 0, what };
        self.load.record_fault(&holder.line, fault);
        answer
    }

    async fn apply(&self, line: &str) -> Result<()> {
        let line = LineClient::new(self.rig.manifest(), line);
        await_nodes(&line, revise(&self.rig.dir, self.rig.manifest(), &line).await?, |_| ())
            .await
            .map(drop)
    }

    /// The copy that leads the log, as soon as `witness` knows of one.
    fn leader(&self, witness: &Process) -> Result<&Process> {
        let (manifest, asked) = (self.rig.manifest(), clock::now());
        let (client, line) = (CopyClient::new(witness, &manifest.token), &witness.line);
        loop {
            let named = self.load.block_on(client.status())?.log.leader;
            let is_named = |node: &&Process| node.line == *line && Some(&node.id) == named.as_ref();
            if let Some(leader) = manifest.nodes().find(is_named) {
                return Ok(leader);
            }
            ensure!(clock::now() - asked < PATIENCE, "{line} has had no leader for {PATIENCE:?}");
            sleep(POLL);
        }
    }

    /// The copy that is driving a line, as soon as there is one.
    pub(super) fn holder(&self, line: &str) -> Result<Name> {
        let asked = clock::now();
        loop {
            let is_recent = |t: Time| clock::now() - t < RECENT;
            if let Some(latest) = self.log_tails.latest(line).filter(|latest| is_recent(latest.t)) {
                return Ok(latest.holder);
            }
            ensure!(clock::now() - asked < PATIENCE, "{line} has had no output for {PATIENCE:?}");
            sleep(Duration::from_millis(30));
        }
    }
}
