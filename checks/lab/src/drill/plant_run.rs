//! What the lines of a drill share: the plant, the load, the network and the findings.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use baton_admin::init;
use baton_audit::Time;
use fastrand::Rng;

use super::claims::Claim;
use super::line_run::LineRun;
use super::{Check, Drill, Network, Script, random};
use crate::clock;
use crate::faults::{Crash, Fault, Injected, Sandbox, Traffic};
use crate::load::{Load, Workload};
use crate::log_tails::LogTails;
use crate::machine::Ticks;
use crate::rig::Rig;

const WATCH: Duration = Duration::from_millis(100);
/// A node that ends by itself is started again after this long, as a service manager would.
const RESPAWN: Duration = Duration::from_secs(1);
const PROGRESS: Duration = Duration::from_secs(10);

pub struct PlantRun<'a> {
    pub drill: &'a Drill,
    pub rig: Rig,
    pub load: Load,
    pub log_tails: LogTails,
    pub has_network: bool,
    pub began: Time,
    progress: &'a (dyn Fn(&str) + Sync),
    findings: Mutex<Findings>,
}

/// All that a drill knows besides the records on disk.
#[derive(Default)]
pub struct Findings {
    pub span: (Time, Time),
    pub checks: Vec<Check>,
    /// With their lines.
    pub claims: Vec<(String, Claim)>,
    pub traffic: Option<Traffic>,
    pub relay_late_ms: Option<u64>,
    pub idle_percent: f64,
}

impl<'a> PlantRun<'a> {
    pub fn start(
        drill: &'a Drill,
        sandbox: &Sandbox,
        progress: &'a (dyn Fn(&str) + Sync),
    ) -> Result<Self> {
        let manifest = init::init(&drill.dir, &drill.plant, &drill.binary)?;
        let rig = Rig::start(sandbox, &drill.dir, manifest, true)?;
        rig.injector.seed(drill.seed);
        let standard = Workload::standard().with_recipe(drill.has_recipe);
        let workload = standard.with_actions().times(drill.load.into());
        Ok(Self {
            log_tails: LogTails::new(rig.manifest()),
            load: Load::start(rig.manifest(), &drill.dir, &drill.plant, workload, drill.seed)?,
            has_network: sandbox.lacks().is_none(),
            began: clock::now(),
            findings: Mutex::default(),
            drill,
            rig,
            progress,
        })
    }

    /// Takes every line through the script, lets the copies converge, and stops the plant.
    pub fn run(self) -> Result<Findings> {
        let (over, ticks) = (AtomicBool::new(false), Ticks::now());
        thread::scope(|scope| {
            let watchdog = scope.spawn(|| self.watch(&over));
            let ran = self.run_script();
            over.store(true, Ordering::Relaxed);
            ran.and(watchdog.join().expect("the watchdog does not panic"))
        })?;

        self.say("letting the copies converge");
        if let Err(error) = self.load.settle() {
            self.check("the plant", "a last read at every copy".into(), false, error.to_string());
        }
        for crash in self.rig.injector.reap().iter() {
            self.report(crash);
        }
        for (line, fault) in self.rig.injector.records() {
            self.load.record_fault(&line, fault);
        }
        let span = (self.began, clock::now());
        let mut findings = std::mem::take(&mut *self.findings());
        for (line, tally) in self.load.finish()? {
            let (expected, held) =
                ("only answers that make sense".into(), tally.nonsense.is_empty());
            let found = if held { "no others".into() } else { tally.nonsense.join("; ") };
            findings.checks.push(Check { line, t: span.1, expected, found, held });
        }
        Ok(Findings { span, idle_percent: Ticks::now().idle_percent_since(ticks), ..findings })
    }

    pub fn say(&self, text: &str) {
        (self.progress)(&format!("{:6.1} s  {text}", (clock::now() - self.began).as_secs_f64()));
    }

    pub fn check(&self, line: &str, expected: String, held: bool, found: String) {
        let check = Check { line: line.into(), t: clock::now(), expected, found, held };
        if !held {
            self.say(&format!("FAILED: {check}"));
        }
        self.findings().checks.push(check);
    }

    pub fn claim(&self, line: &str, claim: Claim) {
        self.findings().claims.push((line.into(), claim));
    }

    fn run_script(&self) -> Result<()> {
        let injector = &self.rig.injector;
        let conditions = self.drill.network.and_then(Network::conditions);
        let impaired = conditions.map(|c| injector.inject(&Fault::Network(c))).transpose()?;
        let rng = Rng::with_seed(self.drill.seed);
        match &self.drill.script {
            Script::Steps(steps) => self.on_every_line(rng, |run| run.follow(steps))?,
            Script::Random(span) => self.follow_random(rng, *span)?,
        }
        let Some(impaired) = impaired else { return Ok(()) };
        self.findings().traffic = Some(injector.traffic()?);
        self.end_bad_network(impaired)
    }

    fn follow_random(&self, mut rng: Rng, span: Duration) -> Result<()> {
        let varies = self.has_network && self.drill.network.is_none();
        if varies {
            self.rig.injector.healthy_traffic()?;
        }
        let (until, network_rng) = (clock::now() + span, rng.fork());
        thread::scope(|scope| {
            let network =
                varies.then(|| scope.spawn(move || self.vary_network(network_rng, until)));
            self.on_every_line(rng, |run| run.follow_random(until))?;
            network
                .map_or(Ok(()), |thread| thread.join().expect("varying the network does not panic"))
        })
    }

    fn on_every_line(
        &self,
        mut rng: Rng,
        script: impl Fn(&mut LineRun) -> Result<()> + Sync,
    ) -> Result<()> {
        let script = &script;
        thread::scope(|scope| {
            let start = |line| {
                let rng = rng.fork();
                scope.spawn(move || LineRun::new(self, line, rng)?.run(script))
            };
            let runs: Vec<_> = self.rig.manifest().lines().into_iter().map(start).collect();
            runs.into_iter().try_for_each(|run| run.join().expect("no line's run panics"))
        })
    }

    fn vary_network(&self, mut rng: Rng, until: Time) -> Result<()> {
        let injector = &self.rig.injector;
        while clock::now() < until {
            let (conditions, span) = random::network(&mut rng);
            let impaired = conditions.map(|c| injector.inject(&Fault::Network(c))).transpose()?;
            thread::sleep(span.min(until - clock::now()));
            impaired.map(|impaired| self.end_bad_network(impaired)).transpose()?;
        }
        Ok(())
    }

    fn end_bad_network(&self, impaired: Injected) -> Result<()> {
        let late_ms = self.rig.injector.traffic()?.relay_late_ms;
        let mut findings = self.findings();
        findings.relay_late_ms = findings.relay_late_ms.max(Some(late_ms));
        drop(findings);
        self.rig.injector.heal(impaired)
    }

    /// Restarts nodes that end by themselves, and says now and then how the plant is doing.
    fn watch(&self, over: &AtomicBool) -> Result<()> {
        let mut respawns = VecDeque::<(Time, Injected)>::new();
        let mut next_word = self.began + PROGRESS;
        while !over.load(Ordering::Relaxed) {
            thread::sleep(WATCH);
            let now = clock::now();
            for crash in self.rig.injector.reap() {
                self.report(&crash);
                respawns.push_back((now + RESPAWN, crash.down));
            }
            while let Some((_, down)) = respawns.pop_front_if(|(due, _)| *due <= now) {
                self.rig.injector.heal(down)?;
            }
            if now >= next_word {
                next_word = now + PROGRESS;
                self.say_how_it_goes(now);
            }
        }
        Ok(())
    }

    fn report(&self, Crash { exit, disk_failed, was_fenced, .. }: &Crash) {
        let path = self.rig.supervisor.output_path(&exit.id);
        let output = fs::read_to_string(&path).unwrap_or_default();
        let last_words: Vec<_> = output.lines().rev().take(3).collect();
        let last_words: String =
            last_words.iter().rev().map(|line| format!("\n\t{line}")).collect();
        // A node may give up on a disk that fails, but it may not be killed by a panic.
        let excused =
            *was_fenced || *disk_failed && exit.status.code().is_some_and(|code| code != 101);
        let expected = format!("that {} ends only if told to, or if its disk fails", exit.id.id);
        let found = format!("{} (see {}){last_words}", exit.status, path.display());
        self.check(&exit.id.line, expected, excused, found);
    }

    fn say_how_it_goes(&self, now: Time) {
        let lines = self.rig.manifest().lines();
        let is_driven =
            |line: &&&str| self.log_tails.latest(line).is_some_and(|l| now - l.t < RESPAWN);
        let driven = lines.iter().filter(is_driven).count();
        let faults = self.rig.injector.records().len();
        self.say(&format!("{driven} of {} lines driven, {faults} faults so far", lines.len()));
    }

    fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("nothing panics while it holds the findings")
    }
}
