//! One round of faults: each line is struck once, on a thread of its own, and made whole again.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::client::CopyClient;
use baton_admin::manifest::{Kind, Process, ProcessId};
use baton_audit::{ApplyAnswer, FaultKind, Name, Time};
use fastrand::Rng;

use super::options::Case;
use super::stage::{PATIENCE, Phase, Stage};
use crate::changes::{Edit, Ending, Engineer};
use crate::clock;
use crate::faults::{Direction, Fault, NodeFault};

/// How long a failure lasts. The failed copy's return is thus part of what is measured.
pub(super) const OUTAGE: Duration = Duration::from_secs(3);
/// How long after a fault a gap counts toward it, and so how long the next fault must wait.
const AFTERMATH: Duration = Duration::from_secs(5);
const STAGGER: Duration = Duration::from_secs(5);
/// For every thread to be waiting when the moment comes.
const LEAD: Duration = Duration::from_millis(200);
/// A recipe that is to be in flight is sent up to this long before the fault, so that faults meet it
/// at every stage. A healthy line takes about as long to save one.
const RECIPE_LEAD: Duration = Duration::from_millis(20);
/// A line whose last cycle is older than this has no holder to strike.
const RECENT: Duration = Duration::from_millis(500);
/// How often the list of processes is looked at while copies come and go, as `baton up` does.
const FOLLOW_EVERY: Duration = Duration::from_millis(100);
const MOST_COPIES: usize = 5;

/// What was done to one line in one round.
pub(super) struct Strike {
    pub line: String,
    /// The holder when it began.
    pub holder: Name,
    /// The first and the last fault, which differ only in a rolling restart and in a change.
    pub first: Time,
    pub last: Time,
    /// How long each `baton apply` took.
    pub applies: Vec<Duration>,
}

impl Stage<'_> {
    pub(super) fn round(&self, phase: &mut Phase, rng: &mut Rng) -> Result<()> {
        let (case, lines) = (phase.case, self.rig.manifest().lines());
        let start = clock::now() + LEAD + self.options.plant.timing().cycle.mul_f64(rng.f64());
        let spread = if self.options.stagger { STAGGER } else { Duration::ZERO };
        let mut followed = Ok(());
        let outcomes: Vec<_> = thread::scope(|scope| {
            let spawn = |line| {
                let at = start + spread.mul_f64(rng.f64());
                let has_recipe = self.options.recipe_in_flight;
                let recipe_at = has_recipe.then(|| at - RECIPE_LEAD.mul_f64(rng.f64()));
                scope.spawn(move || self.strike_and_mend(case, line, at, recipe_at))
            };
            let threads: Vec<_> = lines.into_iter().map(spawn).collect();
            while case == Case::ChangeCopies && !threads.iter().all(|it| it.is_finished()) {
                followed = std::mem::replace(&mut followed, Ok(()))
                    .and_then(|()| self.rig.follow(&self.load));
                sleep(FOLLOW_EVERY);
            }
            threads
                .into_iter()
                .map(|thread| thread.join().expect("striking does not panic"))
                .collect()
        });
        // A line that never recovers is a sample too.
        let (strikes, endings): (Vec<_>, Vec<_>) = outcomes.into_iter().unzip();
        phase.strikes.extend(strikes.into_iter().flatten());
        followed.and(endings.into_iter().collect())
    }

    fn strike_and_mend(
        &self,
        case: Case,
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
        let now = clock::now();
        let mut strike =
            Strike { line: line.into(), holder, first: now, last: now, applies: Vec::new() };
        let ending = self.strike(case, &mut strike).and_then(|()| {
            sleep(strike.last + AFTERMATH - clock::now());
            self.load.wait_until_serving(line, PATIENCE)?;
            self.wait_for_spares(line)?;
            self.holder(line).map(drop)
        });
        (Some(strike), ending)
    }

    fn strike(&self, case: Case, strike: &mut Strike) -> Result<()> {
        let line = strike.line.clone();
        let present = self.rig.supervisor.processes_of(&line);
        let copies: Vec<_> = present.iter().filter(|it| it.kind == Kind::Copy).collect();
        let position = copies.iter().position(|copy| copy.id == strike.holder);
        let position = position.context("the holder is not one of the line's copies")?;
        let (holder, next) = (copies[position], copies[(position + 1) % copies.len()]);
        match case {
            Case::Handover => self.hand_over(holder, next),
            Case::RollingRestart => copies.iter().try_for_each(|copy| {
                strike.last = clock::now();
                self.inflict(&NodeFault::Terminate, &[copy], Duration::ZERO)?;
                self.load.wait_until_serving(&line, PATIENCE)
            }),
            Case::FirstNetwork | Case::SecondNetwork => {
                let network = if case == Case::FirstNetwork { 1 } else { 2 };
                let nodes = present.iter().filter(|it| it.is_node());
                let fault = NodeFault::Unplug { network, direction: Direction::Both };
                self.inflict(&fault, &Vec::from_iter(nodes), OUTAGE)
            }
            Case::OneWayNetworks => {
                let mute = NodeFault::Unplug { network: 1, direction: Direction::Out };
                let mute = self.rig.injector.inject(&Fault::Node(holder.process_id(), mute))?;
                let deaf = NodeFault::Unplug { network: 2, direction: Direction::In };
                self.inflict(&deaf, &[holder], OUTAGE).and(self.rig.injector.heal(mute))
            }
            _ if case.needs_machines() || case.writers_fault().is_some() => {
                self.strike_gateways(case, strike)
            }
            Case::Apply => self.apply(strike, |engineer| engineer.edit_blocks(0)),
            Case::ChangeCopies => {
                let (added, leavers) =
                    (MOST_COPIES - copies.len(), [holder.id.clone(), next.id.clone()]);
                if added > 0 {
                    self.apply(strike, |engineer| engineer.edit_copies(added, &[], &[]))?;
                }
                self.apply(strike, |engineer| engineer.edit_copies(0, &leavers, &[]))
            }
            _ if case.is_of_upgrade() => self.step_upgrade(case, strike),
            Case::DiskStall => self.inflict(&NodeFault::DiskStall, &[holder], OUTAGE),
            Case::DiskStallAll => self.inflict(&NodeFault::DiskStall, &copies, OUTAGE),
            Case::CatchUp => self.inflict(&NodeFault::Wipe, &[next], Duration::ZERO),
            _ => {
                self.inflict(&case.failure().expect("no other case has rounds"), &[holder], OUTAGE)
            }
        }
    }

    pub(super) fn inflict(
        &self,
        fault: &NodeFault,
        victims: &[&Process],
        span: Duration,
    ) -> Result<()> {
        let (injector, end) = (&self.rig.injector, clock::now() + span);
        let ids: Vec<ProcessId> = victims.iter().map(|victim| victim.process_id()).collect();
        let inject = |id: &ProcessId| injector.inject(&Fault::Node(id.clone(), fault.clone()));
        let injected = ids.iter().map(inject).collect::<Result<Vec<_>>>()?;
        sleep(end - clock::now());
        injected.into_iter().try_for_each(|fault| injector.heal(fault))?;
        // Even with no client to notice, their return must be seen.
        ids.iter().for_each(|id| self.load.doubt(id));
        Ok(())
    }

    /// The strike lasts until the command returns, so its gap covers every step.
    fn apply(
        &self,
        strike: &mut Strike,
        edit: impl Fn(&Engineer<'_>) -> Result<Edit>,
    ) -> Result<()> {
        let engineer = Engineer { rig: self.rig, load: &self.load, line: &strike.line };
        let edit = edit(&engineer)?;
        let attempt = engineer.start(&edit, true)?;
        let (begun, Ending { answer, said }) = (attempt.begun, engineer.finish(attempt)?);
        strike.last = clock::now();
        strike.applies.push(strike.last - begun);
        ensure!(answer == ApplyAnswer::Running, "`baton apply` failed on {}: {said}", strike.line);
        engineer.conclude(&edit, begun)
    }

    fn hand_over(&self, holder: &Process, next: &Process) -> Result<()> {
        let client = CopyClient::new(holder, &self.rig.manifest().token);
        let from = clock::now();
        let answer = self.load.block_on(client.handover(&next.id));
        let what = FaultKind::Handover(holder.id.as_str().into());
        let fault = baton_audit::Fault { from, until: clock::now(), slack_ms: 0, what };
        self.load.record_fault(&holder.line, fault);
        answer.map(drop).with_context(|| format!("{} did not hand over", holder.process_id()))
    }

    /// The copy that is driving a line, as soon as there is one.
    fn holder(&self, line: &str) -> Result<Name> {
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
