//! Takes a line's nodes to another build of Baton and back, one at a time, as the runbook does.

use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::manifest::{Kind, Process};
use baton_admin::supervisor::Launch;
use baton_admin::upgrade::{Releases, Stage as Progress};
use baton_model::Formats;

use super::options::Case;
use super::stage::{PATIENCE, Stage};
use super::strikes::Strike;
use crate::clock;
use crate::faults::{Fault, NodeFault};

const POLL: Duration = Duration::from_millis(250);
/// A release that is to refuse a disk must do so before it has joined the line.
const REFUSAL: Duration = Duration::from_secs(10);

/// There, back, there again and finished. The last restart reads the new formats from disk.
pub(super) const WHOLE_UPGRADE: [Case; 9] = [
    Case::UpgradeCopies,
    Case::UpgradeGateways,
    Case::DowngradeGateways,
    Case::DowngradeCopies,
    // The other order must work too.
    Case::UpgradeGateways,
    Case::UpgradeCopies,
    Case::UpgradeFinish,
    Case::TooLateToGoBack,
    Case::UpgradeCopies,
];

impl Stage<'_> {
    pub(super) fn step_upgrade(&self, case: Case, strike: &mut Strike) -> Result<()> {
        let newer = self.options.upgrade_to.as_deref();
        match case {
            Case::UpgradeCopies => self.replace(Kind::Copy, newer, strike),
            Case::UpgradeGateways => self.replace(Kind::Gateway, newer, strike),
            Case::DowngradeGateways => self.replace(Kind::Gateway, None, strike),
            Case::DowngradeCopies => self.replace(Kind::Copy, None, strike),
            Case::UpgradeFinish => self.finish(strike),
            _ => self.expect_refusal(strike),
        }
    }

    /// Restarts each node of a kind from `program`, or from the one that the plant began with.
    fn replace(&self, kind: Kind, program: Option<&Path>, strike: &mut Strike) -> Result<()> {
        let (nodes, formats) =
            (self.rig.supervisor.processes_of(&strike.line), self.formats(&strike.line));
        for node in nodes.iter().filter(|node| node.kind == kind) {
            self.install(node, program);
            strike.last = clock::now();
            self.inflict(&NodeFault::Terminate, &[node], Duration::ZERO)?;
            self.await_health(&strike.line)?;
        }
        ensure!(
            self.formats(&strike.line) == formats,
            "{} has changed its formats unasked",
            strike.line
        );
        Ok(())
    }

    fn finish(&self, strike: &mut Strike) -> Result<()> {
        let words = ["upgrade", "finish", "--yes", "--line", &strike.line];
        self.operate(self.options.upgrade_to.as_deref(), &words)?;
        strike.last = clock::now();
        let Releases { line, stage, .. } = self.releases(&strike.line);
        ensure!(stage == Progress::Finished, "{line} is {stage:?} after its upgrade was finished");
        Ok(())
    }

    /// A copy is given its old release after the finish. That must stop at once, and harm nothing.
    fn expect_refusal(&self, strike: &mut Strike) -> Result<()> {
        if self.formats(&strike.line) <= Some(Formats::NEWEST) {
            return Ok(());
        }
        let (supervisor, injector) = (&self.rig.supervisor, &self.rig.injector);
        let copies = supervisor.processes_of(&strike.line).into_iter();
        let copy = copies.filter(|it| it.kind == Kind::Copy).find(|it| it.id != strike.holder);
        let copy = copy.context("the line has no standby")?;
        let down = injector.inject(&Fault::Node(copy.process_id(), NodeFault::Terminate))?;
        self.install(&copy, None);
        supervisor.start(&copy.process_id())?;
        let given_up = clock::now() + REFUSAL;
        while supervisor.pid(&copy.process_id()).is_some() {
            ensure!(clock::now() < given_up, "{} runs on the old release", copy.process_id());
            sleep(POLL);
        }
        supervisor.kill(&copy.process_id())?;
        let said = std::fs::read_to_string(supervisor.output_path(&copy.process_id()))?;
        ensure!(
            said.contains("does not speak"),
            "{} has not said why it stopped",
            copy.process_id()
        );
        self.install(&copy, self.options.upgrade_to.as_deref());
        injector.heal(down)?;
        self.load.doubt(&copy.process_id());
        strike.last = clock::now();
        self.await_health(&strike.line)
    }

    fn install(&self, node: &Process, program: Option<&Path>) {
        let launch = Launch { program: program.map(Into::into), ..Launch::default() };
        self.rig.supervisor.set_launch(&node.process_id(), launch);
    }

    /// The runbook's own command.
    fn await_health(&self, line: &str) -> Result<()> {
        let patience = format!("{}s", PATIENCE.as_secs());
        self.operate(None, &["status", "--wait", &patience, "--line", line])?;
        self.load.wait_until_serving(line, PATIENCE)
    }

    /// Runs a command on the plant, with `program` or else with this one.
    fn operate(&self, program: Option<&Path>, words: &[&str]) -> Result<()> {
        let program = program.map_or_else(std::env::current_exe, |path| Ok(path.into()))?;
        let output = Command::new(&program).args(words).arg(self.dir).output();
        let output = output.with_context(|| format!("cannot run {}", program.display()))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "baton {}: {}", words.join(" "), said.trim());
        Ok(())
    }

    fn formats(&self, line: &str) -> Option<Formats> {
        self.releases(line).formats
    }

    fn releases(&self, line: &str) -> Releases {
        self.load.block_on(Releases::of(self.rig.manifest(), line))
    }
}
