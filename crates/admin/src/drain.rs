//! Moving every line's work off a machine, and finding whether it may then go down.
//!
//! Nodes keep no record of a drain, so a restart ends it, and the machine is back in use without anybody's help.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::client::{Job, LINES_AT_ONCE, LineClient, MachineLoss, MachineStatus, Status, Work};
use crate::machines::{agreed, nodes_on};
use crate::manifest::{Manifest, Process};

/// Each order is recorded, and takes a few cycles to show.
const POLL: Duration = Duration::from_millis(300);
/// What no drain can mend may yet be a moment's doubt, such as a handover brings.
const DOUBT: Duration = Duration::from_secs(5);

/// For each line that is not ready, why.
pub type Obstacles = BTreeMap<String, String>;

/// An order for one machine.
#[derive(Clone, Copy, Debug)]
pub struct Drain<'a> {
    /// Its plant.
    pub manifest: &'a Manifest,
    /// Its name.
    pub machine: &'a str,
    /// Whether to let it take work again instead.
    pub undo: bool,
}

struct Obstacle {
    why: String,
    will_pass: bool,
}

impl Drain<'_> {
    /// Carries it out on those of `lines` that have a node there, and returns what is still in the way after `patience`.
    pub async fn run(self, lines: &[&str], patience: Duration) -> Result<Obstacles> {
        let lines = self.concerned(lines)?;
        let (began, mut was_clear) = (Instant::now(), false);
        let mut hopeful_at = began;
        loop {
            // Every line is asked to the end, so that the verdict is of one moment.
            let step = async |line, machine| {
                Ok::<_, anyhow::Error>((line, Drain { machine, ..self }.step(line).await?))
            };
            let steps = stream::iter(&lines).map(|(line, machine)| step(line, &**machine));
            let steps = steps.buffer_unordered(LINES_AT_ONCE);
            let found: Vec<_> = steps.try_collect().await?;
            let found =
                Vec::from_iter(found.into_iter().filter_map(|(line, it)| Some((line, it?))));
            if found.iter().all(|it| it.1.will_pass) {
                hopeful_at = Instant::now();
            }
            let is_over = match found.is_empty() {
                true => was_clear,
                false => began.elapsed() >= patience || hopeful_at.elapsed() >= DOUBT,
            };
            if is_over {
                return Ok(found
                    .into_iter()
                    .map(|(line, it)| (line.name().into(), it.why))
                    .collect());
            }
            was_clear = found.is_empty();
            sleep(POLL).await;
        }
    }

    /// Each comes with its own name for the machine.
    fn concerned(self, lines: &[&str]) -> Result<Vec<(LineClient, String)>> {
        let nodes = || self.manifest.nodes().filter(|node| lines.contains(&&*node.line));
        let there = nodes_on(self.machine, &Vec::from_iter(self.manifest.nodes()));
        let there = there.into_iter().filter(|node| lines.contains(&&*node.line));
        let lines = BTreeSet::from_iter(there.map(|node| (&node.line, node.machine())));
        let known = BTreeSet::from_iter(nodes().map(Process::machine));
        let more = if known.len() > 12 { ", and more" } else { "" };
        let known = Vec::from_iter(known.into_iter().take(12)).join(", ");
        ensure!(
            !lines.is_empty(),
            "no node is on {}: the machines are {known}{more}",
            self.machine
        );
        Ok(lines
            .into_iter()
            .map(|(line, machine)| (LineClient::new(self.manifest, line), machine))
            .collect())
    }

    /// Looks at one line, and gives it the order if that is needed.
    async fn step(self, line: &LineClient) -> Result<Option<Obstacle>> {
        let answers = line.statuses().await;
        let statuses = Vec::from_iter(answers.iter().flatten());
        let machines = agreed(&statuses);
        let lasting = |why| Some(Obstacle { why, will_pass: false });
        let Some(ours) = machines.iter().find(|it| it.name == self.machine) else {
            return Ok(lasting(match answers.first() {
                None => {
                    format!("its removal is not finished: run `baton line remove {}`", line.name())
                }
                Some(Err(error)) if statuses.is_empty() => format!("no copy answers ({error})"),
                _ => "its copies know of no such machine".into(),
            }));
        };
        let rival = machines.iter().find(|it| it.name != self.machine && !it.drained.is_empty());
        if let Some(MachineStatus { name, .. }) = rival
            && !self.undo
        {
            return Ok(lasting(format!(
                "{name} is drained: reboot it, or run `baton drain {name} --undo`"
            )));
        }
        let undone = self.undone(line.name(), ours);
        if undone.is_some() {
            self.order(line, ours, &statuses).await?;
        }
        if ours.loss > MachineLoss::Pause && !self.undo {
            return Ok(ours.why.clone().and_then(lasting));
        }
        let is_settled = |it: &&Status| !it.sees_no_output() && it.log.leader.is_some();
        let is_moving = !self.undo && !statuses.iter().any(is_settled);
        let why = undone.or(is_moving.then(|| "it has no holder, or its log no leader".into()));
        Ok(why.map(|why| Obstacle { why, will_pass: true }))
    }

    /// What the order has yet to bring about.
    fn undone(self, line: &str, machine: &MachineStatus) -> Option<String> {
        let work =
            machine.work.iter().filter(|_| !self.undo).max_by_key(|it| it.does == Job::Doses);
        let work = work.map(|Work { node, does }| match does {
            Job::Holds => format!("{node} still holds the line"),
            Job::Leads => format!("{node} still leads the log"),
            Job::Writes => format!("{node} still writes for its pair"),
            Job::Doses => format!("{node} still has a dose running"),
        });
        let paired = self.manifest.sections(line).filter(|it| it.len() > 1).flatten();
        let mut nodes = self.manifest.copies(line).chain(paired).map(|node| &node.id);
        let unaware = nodes.find(|id| {
            machine.nodes.contains(id)
                && !machine.silent.contains(id)
                && machine.drained.contains(id) == self.undo
        });
        work.or(unaware.map(|node| format!("{node} has not taken the order")))
    }

    /// A copy drains only itself, but any can tell the gateways.
    async fn order(
        self,
        line: &LineClient,
        machine: &MachineStatus,
        statuses: &[&Status],
    ) -> Result<()> {
        let names = statuses.iter().map(|status| &status.copy);
        let (there, elsewhere): (Vec<_>, Vec<_>) = names.partition(|it| machine.nodes.contains(it));
        for name in if there.is_empty() { &elsewhere[..1] } else { &there } {
            match line.copy(name)?.drain(self.machine, self.undo).await {
                Err(error) if error.is_final() => bail!("{}/{name}: {error}", line.name()),
                // The next look shows whether it has worked.
                _ => {}
            }
        }
        Ok(())
    }
}
