//! One line's way through a drill, on a thread of its own.

mod expectations;

use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_admin::client::{LineClient, State, Status};
use baton_admin::manifest::{Process, ProcessId};
use baton_audit::{FaultKind, Time};
use fastrand::Rng;
use tokio::runtime::Runtime;

use super::plant_run::PlantRun;
use super::points::Wanted;
use super::random::Episodes;
use super::roles::{Roles, Who};
use super::{Grant, Step};
use crate::clock;
use crate::faults::{Far, Injected, NodeFault};
use crate::revising::revise;

/// A line that has not got there after this long is stuck.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);
/// A small part of a cycle, so that a new holder is struck before its second command.
const QUICK_POLL: Duration = Duration::from_millis(5);

pub struct LineRun<'a> {
    plant: &'a PlantRun<'a>,
    line: &'a str,
    client: LineClient,
    runtime: Runtime,
    rng: Rng,
    roles: Roles,
    /// The faults in force, with their nodes.
    in_force: Vec<(String, Injected)>,
    /// When the latest fault, grant or handover began, and when it had been applied.
    last_fault: (Time, Time),
    /// What the points must show after every recovery.
    kept: Wanted,
}

/// The line did not get where the next step needs it. That is a finding, and ends only its run.
#[derive(Debug, thiserror::Error)]
#[error("the line is stuck")]
struct Stuck;

impl<'a> LineRun<'a> {
    pub fn new(plant: &'a PlantRun<'a>, line: &'a str, rng: Rng) -> Result<Self> {
        Ok(Self {
            client: LineClient::new(plant.rig.manifest(), line),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            roles: Roles::default(),
            in_force: Vec::new(),
            last_fault: (clock::now(), clock::now()),
            kept: Wanted::default(),
            plant,
            line,
            rng,
        })
    }

    /// Runs a script, from a healthy line and back to one.
    pub fn run(mut self, script: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        let result = self.recover().and_then(|()| script(&mut self));
        let result = result.and_then(|()| self.recover());
        result.or_else(|error| if error.is::<Stuck>() { self.heal(|_| true) } else { Err(error) })
    }

    pub fn follow(&mut self, steps: &[Step]) -> Result<()> {
        steps.iter().try_for_each(|step| self.take(step))
    }

    pub fn follow_random(&mut self, until: Time) -> Result<()> {
        let (copies, gateways) = self.nodes();
        let mut episodes = Episodes::new(self.rng.fork(), copies.len(), gateways.len());
        while clock::now() < until {
            let mut episode = episodes.draw();
            episode.retain(|step| self.plant.has_network || !step.needs_sandbox());
            self.follow(&episode)?;
        }
        Ok(())
    }

    fn take(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Inject { fault, on, lasting } => self.inject(fault, on, *lasting)?,
            Step::Heal(who) => {
                let names = self.roles.names(who)?;
                self.say(&format!("heal {}", names.join(" ")));
                self.heal(|node| names.contains(node))?;
            }
            Step::Wait(span) => thread::sleep(*span),
            Step::Snapshot(who) => {
                for node in self.roles.names(who)? {
                    self.plant.rig.injector.snapshot(&ProcessId::new(self.line, &node))?;
                }
            }
            Step::Handover(to) => self.hand_over(to)?,
            Step::Drain(node) => self.drain(node)?,
            Step::Revise => self.revise()?,
            Step::ChangeCopies(steps) => self.change_copies(steps)?,
            Step::Grant(grant) => self.grant(grant)?,
            Step::Recover => self.recover()?,
            Step::Takeover => self.await_takeover()?,
            Step::Repeat { times, steps } => (0..*times).try_for_each(|_| self.follow(steps))?,
            Step::Await { state, of } => {
                let names = self.roles.names(of)?;
                let expected = format!("{} to be {state:?}", names.join(" "));
                self.wait_for(expected, POLL, || self.are(&names, *state).then_some(()))?;
            }
            Step::Probe(who) => self.probe(who)?,
            Step::Expect(expectation) => self.expect(expectation)?,
            Step::Set(values) => {
                let values: Vec<_> = values.iter().map(|(name, &value)| (name, value)).collect();
                self.runtime.block_on(self.client.any(async |copy| copy.write(&values).await))?;
            }
            Step::Reach(wanted) => self.reach(wanted)?,
            Step::Keep(wanted) => {
                self.reach(wanted)?;
                self.kept.0.extend(wanted.0.clone());
            }
            Step::Ramp { point, per_min, through } => self.ramp(point, *per_min, through)?,
        }
        Ok(())
    }

    fn inject(&mut self, fault: &NodeFault, on: &Who, lasting: Option<Duration>) -> Result<()> {
        let mut fault = fault.clone();
        if let NodeFault::Cut { from: Far::Nodes(far), .. } = &mut fault {
            *far = self.roles.names(&Who(far.join(" ")))?;
        }
        let (injector, names) = (&self.plant.rig.injector, self.roles.names(on)?);
        self.say(&format!("{}: {fault}", names.join(" ")));
        let (began, earlier) = (clock::now(), self.in_force.len());
        let ids: Vec<_> = names.iter().map(|node| ProcessId::new(self.line, node)).collect();
        self.in_force.extend(names.into_iter().zip(injector.inject_together(&ids, &fault)?));
        self.last_fault = (began, clock::now());
        let Some(lasting) = lasting else { return Ok(()) };
        thread::sleep(lasting);
        self.in_force.drain(earlier..).try_for_each(|(_, injected)| injector.heal(injected))
    }

    /// The latest first, so that a node never runs with only half of a compound fault lifted.
    fn heal(&mut self, chosen: impl Fn(&String) -> bool) -> Result<()> {
        let healed: Vec<_> = self.in_force.extract_if(.., |(node, _)| chosen(node)).collect();
        healed.into_iter().rev().try_for_each(|(_, fault)| self.plant.rig.injector.heal(fault))
    }

    fn recover(&mut self) -> Result<()> {
        self.heal(|_| true)?;
        let ((copies, _), mut since) = (self.nodes(), clock::now());
        let (timing, mut last) = (self.plant.drill.plant.timing(), None);
        // A fault that was just healed may have left an election under way, which shows within a lease.
        let settled = || {
            let is_redundant =
                |_: &_| self.runtime.block_on(self.plant.rig.has_its_spares(self.line));
            let holder = self.agreed_holder(&copies).filter(is_redundant);
            let holder = holder.filter(|(holder, _)| self.plant.rig.is_at_home(self.line, holder));
            if std::mem::replace(&mut last, holder.clone()) != holder {
                since = clock::now();
            }
            holder.filter(|_| clock::now() - since >= timing.usable_lease())
        };
        let expected = "every copy serving and every gateway driven".into();
        let (holder, _) = self.wait_for(expected, POLL, settled)?;
        // The audit excuses a lost disk until the history shows its copy serving again.
        self.plant.load.wait_until_serving(self.line, PATIENCE)?;
        self.say(&format!("whole, and held by {holder}"));
        self.give_out_roles(&holder);
        if !self.kept.0.is_empty() {
            self.check_points(&self.kept);
        }
        // The next fault lands at any phase of the cycle and of the renewals.
        thread::sleep(timing.renew.mul_f64(self.rng.f64()));
        Ok(())
    }

    fn await_takeover(&mut self) -> Result<()> {
        let old = self.roles.name(&Who("holder".into()))?;
        let successor = || {
            let latest = self.plant.log_tails.gateways(self.line).into_iter();
            let mut holders = latest.map(|latest| Some(latest?.holder.to_string()));
            let first = holders.next()?.filter(|holder| *holder != old)?;
            holders.all(|holder| holder.as_ref() == Some(&first)).then_some(first)
        };
        let expected = format!("another copy than {old} to drive every gateway");
        let holder = self.wait_for(expected, QUICK_POLL, successor)?;
        self.say(&format!("taken over by {holder}"));
        self.give_out_roles(&holder);
        Ok(())
    }

    fn give_out_roles(&mut self, holder: &str) {
        let (copies, gateways) = self.nodes();
        let nodes = self.plant.rig.manifest().nodes().filter(|node| node.line == self.line);
        self.roles = Roles::new(copies, gateways, holder);
        self.roles.writers = self.plant.log_tails.writers(self.line);
        self.roles.machines = nodes.map(|node| (node.id.clone(), node.machine())).collect();
    }

    /// The holder and its epoch, if all copies serve and agree, and it drives every gateway.
    fn agreed_holder(&self, copies: &[String]) -> Option<(String, u64)> {
        let statuses = self.statuses(copies)?;
        let (holder, epoch) = (statuses[0].holder.clone()?, statuses[0].epoch);
        let agrees = |status: &Status| {
            (status.state, status.epoch) == (State::Serving, epoch)
                && status.holder.as_ref() == Some(&holder)
        };
        let recently = clock::now() - self.plant.drill.plant.timing().max_input_age;
        let mut latest = self.plant.log_tails.gateways(self.line).into_iter();
        let obeyed = latest.all(|l| l.is_some_and(|l| l.epoch == epoch && l.t > recently));
        (obeyed && statuses.iter().all(agrees)).then_some((holder, epoch))
    }

    fn hand_over(&mut self, to: &Who) -> Result<()> {
        let (holder, to) = (self.roles.name(&Who("holder".into()))?, self.roles.name(to)?);
        let what = FaultKind::Handover(holder.as_str().into());
        self.operate(&["handover", "--to", &to, "--plant"], what, Duration::ZERO)
    }

    fn drain(&mut self, node: &Who) -> Result<()> {
        let machine = self.roles.machines[&self.roles.name(node)?].clone();
        let what = FaultKind::Handover(self.roles.name(&Who("holder".into()))?.as_str().into());
        self.operate(&["drain", &machine, "--plant"], what, Duration::ZERO)
    }

    fn revise(&mut self) -> Result<()> {
        let began = clock::now();
        let number = self.runtime.block_on(revise(
            &self.plant.drill.dir,
            self.plant.rig.manifest(),
            &self.client,
        ))?;
        self.last_fault = (began, clock::now());
        self.say(&format!("revision {number} is saved"));
        Ok(())
    }

    fn change_copies(&mut self, steps: &[Step]) -> Result<()> {
        let (plant, mut followed) = (self.plant, Ok(()));
        self.last_fault = (clock::now(), clock::now());
        let changed = plant.rig.have_guests(self.line, &plant.load, |step| {
            self.say(&step.to_string());
            if followed.is_ok() {
                // This thread is inside a runtime, and steps block on another.
                followed = thread::scope(|it| it.spawn(|| self.follow(steps)).join())
                    .expect("no step panics");
            }
        });
        let found = changed.as_ref().map_or_else(|error| format!("{error:#}"), |()| "that".into());
        plant.check(self.line, "five copies, and then its own".into(), changed.is_ok(), found);
        followed.and(changed.map_err(|_| Stuck.into()))
    }

    fn grant(&mut self, Grant { survivor, lasting, reseed }: &Grant) -> Result<()> {
        let survivor = self.roles.name(survivor)?;
        let duration = format!("{}ms", lasting.as_millis());
        let mut words =
            vec!["arbiter", "grant", "--yes", "--accept-lost-disk", "--survivor", &survivor];
        words.extend(["--duration", &duration].into_iter().chain(reseed.then_some("--reseed")));
        let survivor = survivor.as_str().into();
        self.operate(
            &words,
            FaultKind::Token { survivor, without: vec![], reseed: *reseed },
            *lasting,
        )
    }

    /// Runs the command that an operator would, with the plant's directory as its next word.
    fn operate(&mut self, words: &[&str], what: FaultKind, lasting: Duration) -> Result<()> {
        let typed = format!("baton {} {}", words.join(" "), self.plant.drill.dir.display());
        self.say(&typed);
        let (from, mut command) = (clock::now(), Command::new(&self.plant.drill.binary));
        command.args(words).arg(&self.plant.drill.dir).args(["--line", self.line]);
        let output = command.output()?;
        let done = clock::now();
        self.last_fault = (from, done);
        let slack_ms = (done - from).as_millis() as u64 + 1;
        let record = baton_audit::Fault { from, until: done + lasting, slack_ms, what };
        self.plant.load.record_fault(self.line, record);

        let succeeded = output.status.success();
        let said = String::from_utf8_lossy(if succeeded { &output.stdout } else { &output.stderr });
        self.plant.check(self.line, format!("`{typed}` to succeed"), succeeded, said.trim().into());
        ensure!(succeeded, Stuck);
        Ok(())
    }

    fn wait_for<T>(
        &self,
        expected: String,
        pause: Duration,
        mut attempt: impl FnMut() -> Option<T>,
    ) -> Result<T> {
        let began = clock::now();
        while clock::now() - began < PATIENCE {
            if let Some(found) = attempt() {
                let waited = format!("that, after {:.1?}", clock::now() - began);
                self.plant.check(self.line, expected, true, waited);
                return Ok(found);
            }
            thread::sleep(pause);
        }
        let statuses = self.runtime.block_on(self.client.statuses());
        let said = statuses.iter().map(|status| match status {
            Ok(Status { copy, state, epoch, holder, driven, waiting, .. }) => {
                let waits: Vec<_> = waiting.iter().map(|wait| &wait.reason).collect();
                let holder = holder.as_deref().unwrap_or("nobody");
                format!(
                    "\n\t{copy}: {state:?}, epoch {epoch}, {holder} drives {driven:?}, {waits:?}"
                )
            }
            Err(error) => format!("\n\t{error}"),
        });
        let found = format!("the line stuck after {PATIENCE:?}:{}", said.collect::<String>());
        self.plant.check(self.line, expected, false, found);
        Err(Stuck.into())
    }

    fn are(&self, names: &[String], state: State) -> bool {
        self.statuses(names).is_some_and(|all| all.iter().all(|status| status.state == state))
    }

    /// What these copies say, if they all answer.
    fn statuses(&self, names: &[String]) -> Option<Vec<Status>> {
        let ask = |name: &String| self.runtime.block_on(self.client.copy(name).ok()?.status()).ok();
        names.iter().map(ask).collect()
    }

    fn nodes(&self) -> (Vec<String>, Vec<String>) {
        let (manifest, name) = (self.plant.rig.manifest(), |node: &Process| node.id.clone());
        let copies = manifest.copies(self.line).map(name).collect();
        (copies, manifest.gateways(self.line).map(name).collect())
    }

    /// The first line speaks for all.
    fn say(&self, text: &str) {
        if self.plant.rig.manifest().processes[0].line == self.line {
            self.plant.say(&format!("{}: {text}", self.line));
        }
    }
}
