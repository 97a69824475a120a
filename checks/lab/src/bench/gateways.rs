//! The cases that strike a pair's writer, or a whole machine.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_admin::client::LineClient;
use baton_admin::manifest::{Manifest, ProcessId};
use baton_admin::ready;

use super::options::Case;
use super::stage::{PATIENCE, Stage};
use super::strikes::{OUTAGE, Strike};
use crate::clock;
use crate::faults::{Fault, NodeFault};

impl Stage<'_> {
    pub(super) fn strike_gateways(&self, case: Case, strike: &Strike) -> Result<()> {
        let (line, holder) = (strike.line.as_str(), strike.holder.to_string());
        let layout = &self.rig.layouts[line];
        let writers =
            self.log_tails.writers(line, layout).context("a gateway has had no command")?;
        // The moment is random, so its last digits will do to choose a pair.
        let writer = &writers[(strike.first.0 / 1000) as usize % writers.len()].gateway;
        if let Some(fault) = case.writers_fault() {
            let outage = if case == Case::WriterRestart { Duration::ZERO } else { OUTAGE };
            return self.inflict_at_once(&fault, line, std::slice::from_ref(writer), outage);
        }
        let is_meant = |nodes: &Vec<String>| match case {
            Case::HolderMachine => nodes.contains(&holder),
            Case::WriterMachine => nodes.contains(writer),
            _ => !nodes.contains(&holder) && !nodes.contains(writer),
        };
        let machine = layout.machines().into_iter().find(is_meant).context("no machine is such")?;
        self.inflict_at_once(&NodeFault::PowerCut, line, &machine, OUTAGE)
    }

    /// The next strike must find every pair whole.
    pub(super) fn wait_for_spares(&self, line: &str) -> Result<()> {
        if !self.options.plant.paired {
            return Ok(());
        }
        let present = Manifest { processes: self.rig.copies(line), ..self.rig.manifest().clone() };
        self.load
            .block_on(ready::wait_for_line(&LineClient::new(&present, line), PATIENCE))
            .map(drop)
    }

    fn inflict_at_once(
        &self,
        fault: &NodeFault,
        line: &str,
        nodes: &[String],
        span: Duration,
    ) -> Result<()> {
        let (injector, end) = (&self.rig.injector, clock::now() + span);
        let suffer = |node: &String| {
            let id = ProcessId::new(line, node);
            let injected = injector.inject(&Fault::Node(id.clone(), fault.clone()))?;
            sleep(end - clock::now());
            injector.heal(injected).inspect(|()| self.load.doubt(&id))
        };
        thread::scope(|scope| {
            let threads: Vec<_> = nodes.iter().map(|node| scope.spawn(|| suffer(node))).collect();
            threads.into_iter().try_for_each(|it| it.join().expect("striking does not panic"))
        })
    }
}
