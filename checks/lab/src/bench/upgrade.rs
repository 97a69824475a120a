//! Takes a paired line to another release, one machine at a time, as the runbook does.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_admin::manifest::Process;

use super::stage::Stage;
use super::strikes::Strike;
use crate::clock;
use crate::faults::NodeFault;

impl Stage<'_> {
    /// Rounds go there and back in turn. If the last goes there, it finishes the upgrade.
    pub(super) fn upgrade(&self, round: usize, strike: &mut Strike) -> Result<()> {
        let (line, manifest) = (&*strike.line, self.rig.manifest());
        let next = self.options.next.as_deref().filter(|_| round.is_multiple_of(2));
        let nodes = manifest.nodes().filter(|node| node.line == line);
        for machine in BTreeSet::from_iter(nodes.clone().map(Process::machine)) {
            strike.cuts.push(clock::now());
            let (holder, mut copies) = (self.holder(line)?, manifest.copies(line));
            self.drain(copies.find(|it| it.id == holder).context("no copy holds it")?, &machine)?;
            let its_nodes = Vec::from_iter(nodes.clone().filter(|it| it.machine() == machine));
            for it in its_nodes.iter() {
                self.rig.supervisor.set_program(&it.process_id(), next);
            }
            let stopped = self.sustain(&NodeFault::Terminate, &its_nodes, Duration::ZERO)?;
            self.boot(stopped, &its_nodes)?;
            self.wait_until_redundant(line, clock::now())?;
        }
        if let Some(next) = next.filter(|_| round + 1 == self.options.rounds as usize) {
            let mut finish = Command::new(next);
            finish
                .args(["upgrade", "finish", "--yes", "--line", line, "--plant"])
                .arg(&self.rig.dir);
            super::rollout::run(&mut finish)?;
        }
        strike.last = clock::now();
        Ok(())
    }
}
