//! What clients do besides the workload, to find a plant's limits.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_audit::{Name, Record};
use futures_util::future::{join_all, try_join_all};
use tokio::time::sleep;

use super::clients::Clients;
use super::lookout::Lookout;
use super::pacer::{self, Request};
use super::{Fate, Load, Pressure};
use crate::clock;

/// How many sensors stand for all of them, when copies are compared.
const SAMPLE: usize = 1000;
const POLL: Duration = Duration::from_millis(20);

impl Load {
    /// Presses one line with writes of `size` points each, for a span of time. Returns how many
    /// writes the line saved each second.
    pub fn press(&self, line: &str, pressure: Pressure, size: usize, span: Duration) -> f64 {
        let (clients, mut rng) = (self.line(line), self.fork_rng());
        let request = Request::Write { size, is_pressure: true };
        let (mut due, end) = (clock::now(), clock::now() + span);
        let earlier = clients.tally().writes.len();
        match pressure {
            Pressure::Rate(per_second) => {
                while due < end {
                    due = pacer::await_arrival(due, per_second, &mut rng);
                    pacer::send(clients, request, due, self.runtime.handle(), rng.fork());
                }
            }
            Pressure::Clients(count) => {
                let client = |_| {
                    let (clients, mut rng) = (clients.clone(), rng.fork());
                    self.runtime.spawn(async move {
                        while clock::now() < end {
                            pacer::perform(&clients, request, clock::now(), &mut rng).await;
                        }
                    })
                };
                self.block_on(join_all((0..count).map(client)));
            }
        }
        let saved =
            clients.tally().writes[earlier..].iter().filter(|w| w.fate == Fate::Saved).count();
        saved as f64 / span.as_secs_f64()
    }

    /// Sends a line a recipe out of turn, and does not wait for the answer.
    pub fn send_recipe(&self, line: &str) {
        let (runtime, rng) = (self.runtime.handle(), self.fork_rng());
        pacer::send(self.line(line), Request::Recipe, clock::now(), runtime, rng);
    }

    /// Reads every point that the load may have written at one copy, and says whether it answered.
    pub fn probe(&self, line: &str, copy: &str) -> bool {
        let clients = self.line(line);
        let copy = clients.copies().into_iter().find(|lookout| lookout.name == copy);
        copy.is_some_and(|copy| self.block_on(clients.sweep(&copy, false)))
    }

    /// Saves one value on every line, through whichever copy will.
    pub fn set_everywhere(&self, point: &str, value: f64) -> Result<()> {
        let point = Name::from(point);
        let set = async |clients: &Clients| {
            for copy in &clients.copies() {
                if clients.write_at(copy, &[(&point, value)]).await == Fate::Saved {
                    return Ok(());
                }
            }
            anyhow::bail!("no copy of {} saved {point}", clients.line)
        };
        self.block_on(try_join_all(self.lines.iter().map(|line| set(line)))).map(drop)
    }

    /// For each line, how long until every copy shows what any of them shows now, or later values.
    pub fn time_convergence(&self, patience: Duration) -> Result<Vec<Duration>> {
        self.block_on(try_join_all(self.lines.iter().map(|line| converge(line, patience))))
    }
}

async fn converge(clients: &Clients, patience: Duration) -> Result<Duration> {
    let begun = clock::now();
    let sample: BTreeSet<_> = clients.targets.live.iter().take(SAMPLE).collect();
    let versions_at = async |copy: &Lookout| {
        let read = clients.read_at(copy, &BTreeSet::new(), &sample).await;
        let read =
            read.with_context(|| format!("{}/{} did not answer", clients.line, copy.name))?;
        let versions: Vec<_> = read.points.iter().map(|reading| reading.version.clone()).collect();
        clients.history.record(Record::Read(read));
        anyhow::Ok(versions)
    };
    let copies = clients.copies();
    let first = try_join_all(copies.iter().map(|copy| versions_at(copy))).await?;
    // A copy that started after a gateway died rightly has no value for its sensors.
    let is_behind = |shown: &[Option<Name>]| {
        first.iter().any(|other| shown.iter().zip(other).any(|(a, b)| a.is_some() && a < b))
    };
    for (copy, mut shown) in copies.iter().zip(first.clone()) {
        while is_behind(&shown) {
            let is_patient = clock::now() - begun < patience;
            ensure!(
                is_patient,
                "{}/{} is still behind after {patience:?}",
                clients.line,
                copy.name
            );
            sleep(POLL).await;
            shown = versions_at(copy).await?;
        }
    }
    Ok(clock::now() - begun)
}
